# V35: a catalog that lost its disks during an upgrade could not be rebuilt

**Found by** a model, as a tester. The empty catalog served an empty database, and `admin restore` failed while the storage nodes ran the old release.

**Cause.** An empty catalog begins at the latest feature level, and refused the connections of older nodes before they could announce themselves.

**Fix.** While its state is unused, a member accepts those connections, but only for announcements. Other calls are refused until a restore
has lowered the level, so an old node cannot join a new cluster. Beginning at the oldest level was rejected, since every new cluster would need `finalize-upgrade`.

**Test.** `RollingUpgradeTest.emptyCatalogOfTheNextBuildIsRestoredFromOldStorageNodes` was an expected failure, and now also restores and queries.
`rebuild_refuses_old_storage_nodes_before_finalize` passes with b457c9a.

**Cost.** None.
