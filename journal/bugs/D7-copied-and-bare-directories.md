# D7: a copied directory took over a node, and bare mount points took loads

**Found by** a model, as a tester.

**Symptom.** A process on a copy of a running node's directory replaced that node. Nodes that started without their volumes acknowledged loads that were unreadable once the volumes returned.

**Cause.** Any registration with a known identity or address was accepted.

**Fix.** A process at a new address [asks the old one](../replica-safety.md#copies-of-a-directory) first. An [empty directory](../replica-safety.md#empty-directories) takes no new files until that is known to be safe, or an operator accepts it.

**Test.** `StorageNodeIdentityTest.copyOfRunningNodeAndRemovedNodeAreNotReady` and `nodesWithoutTheirVolumesTakeNoLoads`, and `MissingVolumeTest`. There is no case script.

**Cost.** Disks that are replaced together need `admin accept-disks`.
