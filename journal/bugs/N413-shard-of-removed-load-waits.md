# N413: the retry of one shard of a removed load gets no answer

**Open.** Found by a model, as a tester of faults.

- **Symptom.** A load of two shards was committed and then dropped. The retry of one unchanged shard had no answer after 45 s. It should fail with `23505`.
- **Cause.** `LoadExchange.findCommittedLoad` returns null for a removed load without comparing the shard's digest with the recorded ones. The shard then waits `GATHER_TIMEOUT`, which is 30 minutes, for shards that have long finished.
- **Test.** `KnownIssueTest.retryOfOneShardOfDroppedLoadIsRefused` is the expected failure.
- **Case.** The tester's `shard_retry_of_removed_load_waits`
