# C13: commands with different --shards hung

**Found by** a model, as a tester. They waited without a message.

**Cause.** The shard count and the replaced ID were part of the key under which shards meet.

**Fix.** The key omits them, and all commands fail with an error that names both values.

**Test.** `LoadTest.combinesShardsOfSeparateCommands` passes.

**Cost.** None.
