# N14: a grouping by an unconstrained `numeric` failed with 53200

**Found by** a model, as a tester: 2.4 million groups of `id / 2.0` failed on a broker of 768 MB. f259730 answers it.

**Cause.** The size of the packed partials decides where they are merged, and these took a few bytes per group. The
broker then built all final groups at once, and each `numeric` is charged 64 bytes or more.

**Fix.** If the final groups may exceed an eighth of the statement's memory, `PartialMerger.openLargeResult` merges
and returns one partition at a time.

**Found by reading.** The counting pass of a top-N query ignored groups that were streamed instead of collected, and
would have seen none. That pass now always collects them. It was not reproduced.

**Test.** `RetainedMemoryTest.groupsThatGrowWhenDecodedAreStreamed`. The tester's script passes.

**Cost.** Such a merge uses one thread. Not measured.
