# C24: shards waited 30 minutes after a permanent refusal

**Found by** a model, as a tester. Shard 0 got 23505 or 42704 and exited. The others got 58000, sent their files again
and waited for it.

**Cause.** The other shards saw only that shard 0's write had closed. A waiting shard did not check that its table
existed.

**Fix.** Shard 0 stores its error as the [outcome](D24-failed-shard-is-committed.md) of the others. A waiting shard
fails when its table is dropped or its write expires.

**Test.** `LoadOutcomeTest.everyShardReportsAPermanentRefusal` failed without the fix. Both cases pass.

**Cost.** One catalog entry per refused load.
