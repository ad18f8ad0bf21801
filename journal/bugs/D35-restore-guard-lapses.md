# D35: an emptied catalog served after an election

**Found by** a model, as a tester. A new leader of a catalog that awaited a restore served version 0 and accepted
`CREATE TABLE`, after which the restore was refused.

**Cause.** Only the leader's memory, for one term, knew that nodes of the old cluster had made contact. A first fix had every
member remember them for 10 s. That passed the case, but the refusal still ended at a restart or when those nodes stopped.

**Fix.** The leader records their addresses in the state. An address is removed only when a node without that cluster's
data announces itself there.

**Tests.** `RestoreHistoryTest.emptyCatalogServesOnceTheForeignNodesAreEmptied` failed with the first fix alone.
`CatalogLossTest.emptyCatalogRemembersThatItNeedsARestore` restarts real members. The case `restore_guard_lapses_at_election` passes.

**Cost.** Stopping a stray node of another cluster no longer unblocks a catalog that has no table yet. Restart that node
with an empty directory, or create the cluster again.
