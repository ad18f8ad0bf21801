# V9: GROUP BY queries leaked the heap of brokers and of the leader

**Found by** a model, as a tester. Each logged query with a time bucket retained 1.6 to 10 KB.

**Cause.** `RollupMatcher.BUCKETS_BY_KEY` had weak keys, and each value references its key, so no entry was ever collected.

**Fix.** The values are weak too. A rollup's bucket is now computed again after a garbage collection.

**Not chosen.** A size limit would keep the literals of finished queries, which an erasure must clear.

**The same mistake elsewhere.** We read every other cache with weak keys (`Coarsening`, `StateMeaning`, `LoadCoverage`, `JoinKeys`, `DistinctCounts`,
`ErasableCaches`, `DefinitionLimits`, `ConstantEvaluator`, `ArrayFunctions`): no strong value references its key. The other caches have a size or an expiry,
and the static maps are keyed by types, function names, time zones or data directories. `Compactor.failureCounts` kept the days of dropped tables, and now forgets them.

**Test.** `RollupMatcherTest.matcherRetainsNoKeyAfterItsUse` failed without the fix. The case is `time_bucket_cache_leaks_broker_heap`.

**Cost.** One analysis of each rollup key per garbage collection; not measured.

**A million queries.** A model, as a tester, sent 1,000,000 distinct aggregate queries to 46f3c488, with one catalog member and one storage node. The broker's live heap was 31 MiB at first, 313 MiB after 200,000,
and 307 MiB from 300,000 to the end. The leader's stayed between 24 and 28 MiB, with about 2,000 templates. No rollup was learned in that run.
