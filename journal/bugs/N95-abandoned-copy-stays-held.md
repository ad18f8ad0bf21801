# N95: the result of a canceled task held memory until it expired

**Found by** `StageRecoveryTest.lossBeforeReplicationCostsARetryAndLeavesNoCopy`, which failed twice on a busy machine, with 16 and 8 KiB still held.

**Cause.** A reply that crosses its cancellation is dropped. The broker never learns the ID of that result, so it stays for 30 s.

**Failed attempt.** Replication waited for its running tasks before it gave up. The test failed again: a stage that loses a
source cancels its tasks too, and so does every hedge.

**Fix.** The client sends CANCEL for every response that reaches no caller. The server remembers for 30 s which calls left a
result, and discards it on a CANCEL or a failure of the call. No message changes. A discard request now has 30 s to leave
instead of 1 s, after which it was dropped.

**Test.** `TaskAdmissionTest.reportsLossOnlyOfResponseThatCrossesItsCancellation` forces the crossing, and failed without the
change to the connections. The first test is unchanged.

**Cost.** A map entry per held result.
