# N413: the retry of one shard of a removed load got no answer

Found by a model, as a tester of faults.

- **Symptom.** A load of two shards was committed and then dropped. The retry of one unchanged shard had no answer after 45 s. It should fail with `23505`.
- **Cause.** The ID of a removed load is free for other content, so the shard waited 30 minutes for shards that had long finished.
- **Fix.** An unchanged shard of a removed load waits 20 s, and then only for the writes of its table that are open at that time. It then fails with `23505`. Such shards reserve the removed load, so that they do not wait for each other.
- **Not chosen.** Refusing it at once, as the expected failure required with its timeout of 3 s. A dropped load could then not be sent again with one corrected file, and the changed shard would wait 30 minutes for the refused ones.
- **Test.** `LoadOutcomeTest.unchangedShardsOfARemovedLoadWaitOnlyForRunningWrites` has two retried shards, and a correction whose last shard takes over 20 s.
- **Cost.** Such a correction fails if its changed shards begin over 20 s after an unchanged one has finished. It then needs a new ID.
- **Case.** The tester's `shard_retry_of_removed_load_waits` was not rerun.
