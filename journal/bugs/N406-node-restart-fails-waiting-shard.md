# N406: the restart of a storage node failed a waiting shard a minute later

Found by a model, as a tester of faults.

- **Symptom.** One shard of two was waiting for the other when a storage node restarted. It failed 60 s later, on a healthy cluster. The second shard, which arrived after that, waited for the first. Nothing was committed.
- **Cause.** A waiting shard has a `GATHER` call pending on each of three storage nodes. When one failed, a timer failed all three, because that node might already have answered the other shards.
- **Fix.** A shard repeats a failed call every second. Shards that were answered cannot commit without its confirmation, so they fail after 20 s, and their retry meets it.
- **Unchanged.** The streams of one command keep the timer, since they have no confirmation. The command repeats the load.
- **Test.** `KnownFaultTest.waitingShardOutlastsRestartsOfAllStorageNodes` replaces the expected failure, which could pass only by waiting two minutes. It restarts all three nodes, and requires the commit.
- **Case.** The tester's `waiting_shard_fails_after_node_restart` was not rerun.
