# K15: disk writes outlived a node's close

**Found by** CI. In `HealingTest.rebuildsWipedRolledBackAndCorruptReplicas`, a temporary file in `markers` vanished while the
directory of a stopped node was copied.

**Cause.** `RpcServer.close` ends the event loops, but blocking handlers run on a shared pool and continue. A commit is acknowledged
once a quorum has its marker, so the test could stop a node whose `marker.write` handler was still running. N158 had blamed the
announcer and the verifier, without reproducing the failure, and made `close` wait only for those two.

The same held for uploads, deletions, identity files, drive probes, the directories of write sessions, the `warm-up` file, the query log and a
catalog member's background snapshot. A real process also released `process.lock` in its shutdown hook, so a successor could open
the directory while such a write ran.

**Options.**

| Option | Verdict |
|---|---|
| Wait for each executor, as N158 did | Rejected: there are nine, and a forgotten one is this bug again. |
| `RpcServer.close` waits for its handlers | Rejected: many handlers wait for peers, for a quorum or for a throttle, and write nothing. It also misses the executors. |
| A `WriteGate` at the directory: each write holds a permit, and `close` refuses new ones and waits for the rest | Chosen. It does not depend on the thread. |

The lock file now stays open until the process ends. Spill files need no gate, since they are unlinked when opened.

**Tests.** `MarkerServiceTest.closeWaitsForMarkerWriteOfRpcHandler` closes the service when the temporary file of a 32 MiB marker
appears. Without the fix, the directory then held `.3134066592455876275.tmp`, as in CI. It replaces the test of N158, whose wait is gone.
`refusesWritesAfterClose` and both tests of `DriveCloseTest` also failed without the fix. `closeWaitsForRunningUpload` has since changed its assertion.
No test covers the snapshot, the query log or the `warm-up` file.

**Cost.** An uncontended read lock per write. A hung disk delays each close by 5 s, down from 10 s.

**A second race in that test.** Its four methods run concurrently in one JVM, and each cluster drew random ports, which it bound only
later. One run failed with `Address already in use`. The clusters now take ports from a shared counter.

**Found in review** by a model. With over 8 MiB pending, an append to a closed query log started a writer, which the gate skipped, and repeated that
without end. The append now returns. `QueryLogTest.appendAfterCloseNeitherBlocksNorWrites` timed out without that change.
