# D5: a returning node deleted the last intact copy

**Found by** a model, as a tester.

**Symptom.** A node's files were moved while it was down, and the new copies were then lost. On its return it deleted its own.

**Cause.** A tombstone records that other copies existed when it was written, perhaps days ago.

**Fix.** The node [asks the current replicas](../replica-safety.md#deleting-a-copy-of-a-live-file) just before it deletes. Since [D28](D28-drop-before-verification.md), each of them reads its copy whole.

**Test.** `StorageNodeIdentityTest.returningNodeRestoresTheLastCopyInsteadOfDeletingIt`. The case script passes.

**Cost.** Those reads, and a pass over the catalog.
