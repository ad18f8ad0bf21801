# D33 and L2: changes were acknowledged or read without a marker

**Found by** a model, as a tester. A leader that reached no storage node acknowledged a load, and a restore lost it. L2 was
documented: schema changes were acknowledged likewise, and a query could see a change before its marker.

**Cause.** The holders were computed from the live nodes, and an empty set counted as having stored everything.

**Fix.** The holder set is part of the state and never shrinks to none, and reads see only marked states; see
[the protocol's design](../catalog-protocol.md). One empty set remained, found by reading: that of a forced restore with no
storage node up. Such a catalog now serves the restored state, and its changes wait for a node.

**Tests.** `RestoreHistoryTest.changeWithoutMarkerIsNotAcknowledgedAndItsBackupIsNotExtended`,
`CatalogRestoreTest.commitIsInvisibleUntilItIsMarked`, and `RestoreHistoryTest.nodesJoinASecondRestoreThatRanWithoutThem`, which
failed without the last fix. The case `load_acknowledged_without_marker` passes.

**Cost.** Schema changes fail while all storage nodes are down. A catalog in which none has ever registered still accepts them.
