# N406: the restart of a storage node fails a waiting shard a minute later

**Open.** Found by a model, as a tester of faults.

- **Symptom.** One shard of two was waiting for the other when a storage node restarted. It failed 60 s later, on a healthy cluster. The second shard, which arrived after that, waited for the first. Nothing was committed.
- **Cause.** A waiting shard has a `GATHER` call pending on each of three storage nodes. When one fails, `GatherCalls.callNode` starts a timer of `TIMEOUT_AFTER_FAILURE` that fails the result of all three, although the other two would be answered. The timer exists because the failed node may already have answered the other shards.
- **Test.** `KnownFaultTest.waitingShardOutlastsRestartOfStorageNode` is an expected failure. It waits for that timer.
- **Case.** The tester's `waiting_shard_fails_after_node_restart`
