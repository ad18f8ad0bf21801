# N95: an abandoned copy of a result held memory until it expired

Found by `StageRecoveryTest.lossBeforeReplicationCostsARetryAndLeavesNoCopy`, which failed once on a busy machine with 16 KiB still held.

- **Cause,** by reading. After a lost original, the broker canceled the other copy tasks. A reply that crosses its cancellation is
  dropped, so the broker never discards that result, which expires after 30 s.
- **Fix.** Replication waits for its running tasks before it gives up. Other canceled tasks still rely on the expiry.
- **Test.** That test, unchanged. The race was not reproduced on demand.
- **Cost.** Such a recovery starts up to 10 s later if a copy task hangs.
