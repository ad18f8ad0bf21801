# D3: one member's old disk reverted or forked the catalog

**Found by** a model, as a tester. A member with a disk from before a restore served an older version, and one whose disk named it as
the only member served beside the real group.

**Cause.** All Raft logs had one group ID, so unrelated logs matched by term and index, and a member believed its stored membership.

**Fix.** Each log has its own ID, and a member with another one sets its log aside. The members are recorded in the markers, and a member
without a leader needs answers from most of its `--catalog`. See [the protocol's design](../catalog-protocol.md).

**Tests.** `CatalogRestoreTest.memberDiskFromBeforeTheRestoreIsSuperseded` and `CatalogMemberTest.oldDiskOfASingleMemberDoesNotServeAlone`.
`CatalogSimulationTest` fails with the old rules `SHARED_LOG_ID` and `TRUSTED_STORED_MEMBERS`. Durability cases 02 and 07 pass.

**Cost.** Raft messages and reads carry the log ID.
