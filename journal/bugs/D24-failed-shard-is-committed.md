# D24: a shard reported failure, and its rows were committed

**Found by** a model, as a tester. A waiting shard was cancelled (57014) or lost the catalog (58000), and shard 0
committed its rows.

**Cause.** The commit checked only shard 0's write. The other shards and streams could stop waiting without preventing
it.

**Fix.** The catalog keeps one outcome per write (`PendingWrite.outcome`). A commit requires that no included write
has one, and sets them all. A shard or stream that fails first tries to set its own, and reports whichever outcome
won. Without an answer from the catalog it reports 40003. Any failure of a catalog submission other than its size
check is now 40003 too, as is a `DISCARD LOST FILES` that fails after its first commit; these two have no test.

**Test.** `LoadOutcomeTest.cancelledShardIsNotCommitted` failed without the fix. Its first version passed there,
because the cancelled shard's runs were deleted before shard 0 read them. Both cases pass.

**Cost.** A new catalog command. A shard that fails after its rows were read now fails the load. Without a catalog,
its error takes up to 30 s longer.
