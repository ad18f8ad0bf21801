# V32: one crashed or paused node failed or delayed a rewrite

Found by models, as testers of recorded histories and of recovery.

**Symptoms.**
- The crash of one of six storage nodes failed an overwrite, a `DELETE` or a restore with `58000`.
- A paused node held a `DELETE` for a minute, while a query and an `INSERT` took seconds.
- After the drain of a dead node, `DELETE` and `CREATE INDEX` failed with `42704` on the temporary tables that it had held.

**Causes.** Rewrites used the shuffle of loads without its recovery: `RunRecovery` had no `Owners`, so a lost run ended the write.
Their stall detector waited 30 s, and the reads of manifests and deletion vectors bypassed it. Five places resolved a file's replicas
with a lookup that throws for a removed node.

**Fix.**
- `Owners` is now required. `StoredShuffle` sorts a lost node's segments again on other replicas, under the same run IDs, so the
  segments that are already built stay, as in a load.
- The runs of a rollup's scan depend on which segments one node has, so no other node can reproduce them. `RewritePlan` repeats that
  shuffle, at most six times.
- Each write that a client waits for has the stall detector of loads. It also pings nodes that take no files, since they hold sources.
- Each read of a rewrite goes through `WriteJob.readFile`. If no replica is left, it reads the catalog again, readmits the file's
  nodes and changes to the detector of background writes. A node that is merely slow therefore fails no statement, even with one replica.
- `MissingFile`, which a restore and a resend call, asks the next replica after 1.5 s. It waits in full only for files that no other replica confirms.
- `CatalogState.listLiveReplicas` replaces the lookups.

**Rejected.** Repeating the whole shuffle after every loss needs less code, but short stalls on a large cluster would restart a long build for ever.

**Tests.** `KnownFaultTest.temporaryTableIsIndexedAfterDrainOfDeadNode` was the expected failure. `LoadFailoverTest` has
`rewritesSurviveCrashOfNodeWithSortedRows` and `deleteContinuesWithoutPausedNode`.

**Cases.** `range_overwrite_depends_on_one_storage_node`, `delete_waits_for_silent_storage_node` and
`temporary_table_writes_fail_after_dead_node_drain` pass.

**Cost.** A rewrite that a client waits for pings the storage nodes during each call of over 250 ms. A file without an intact copy is tried twice before the error.
