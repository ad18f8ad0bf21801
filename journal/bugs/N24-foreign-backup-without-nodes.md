# N24: a forced restore accepts another cluster's backup while the storage nodes are stopped

Found by a model while testing W18's fix, in two of two runs.

Queries then fail with 58000, and the right restore is refused. `CatalogRestore.planState` knows only the nodes that announced
themselves in the last 10 s, and the durable list of foreign nodes has no cluster ID.

A forced restore is now refused while that list has nodes and none of them runs. If all are lost, the operator must empty the catalog
again. `RestoreHistoryTest.refusesUncheckedBackupWhileKnownNodesAreStopped` failed before the fix.
