# N282: three new disks were accepted without an operator

**Found by** a failure of `StorageNodeIdentityTest.indexBuildWaitsWhileNoNodeIsWritable` in a full test run. All three storage nodes restarted with new disks
within 50 ms, and 48 ms after the last was ready the leader logged `Accepting the empty disks of storage nodes [2, 3]`. The code is the same in b457c9a.

**Cause**, from the log and by reading. A new disk is accepted only if a node with its old disk has sent a heartbeat since. The maintainer reads the state,
checks inventories, and only then asks for heartbeats. Node 1 registered its new disk in between. The state still had its old disk, and the heartbeat of its new
process made it a witness. If the empty directories were mount points of missing volumes, a load could then have had all its replicas on them.

**Fix.** A heartbeat carries the position of its node's registration, and counts only for a state with that registration. Reading the state again before the
decision would only have narrowed the window.

**Test.** `FailureDetectorTest` forces the order, and failed without the fix. The integration test is unchanged.

**Independent check,** by a model. Three storage processes restarted on empty directories eight times, 0 to 1 s apart. No disk was accepted without
an operator, and a single new disk afterwards was. That run does not force the order of the failure.
