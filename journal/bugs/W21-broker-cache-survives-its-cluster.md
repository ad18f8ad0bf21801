# W21: a broker answered from the cache of a lost history

**Found by** a model, as a tester. A broker that kept running while the cluster was created again, or restored a second time
with `--accept-data-loss`, returned the former rows.

**Cause.** Cache keys are part IDs, which the other history used again, and the broker accepted any state with a high enough load version.

**Fix.** A broker follows only a descendant of the incarnation that it has read (`CatalogState.mayFollow`), and a descendant reuses
no ID; [D27](D27-forced-restore-reuses-generation.md) closed the case in which it could.

**Test.** `RestoreHistoryTest.clientFollowsNeitherASiblingRestoreNorAnotherCluster`, written after the fix. The case
`broker_cache_survives_new_cluster` passes. `broker_cache_survives_forced_restore` fails its set-up, because emptied storage
disks now need `admin accept-disks`; a copy that runs it passes.

**Cost.** Such a broker fails statements until it is restarted.
