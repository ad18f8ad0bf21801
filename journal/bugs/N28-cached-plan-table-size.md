# N28: a cached plan reported an empty table

Found by a model, in a benchmark report that showed `NaN` for the share of chunks read. The release does not have it.

- **Cause.** Only a table scan recorded `chunks_total` and `rows_total`. A hit in the cache of whole plans or of join inputs starts
  none, so `EXPLAIN ANALYZE` and `system.queries` showed 0. Answers were right.
- **Wrong guess.** That the planner had folded a filter to false. No generated query had such a filter.
- **Fix.** Both caches record the table's size on a hit.
- **Test.** `CachedStatisticsTest`, seen failing without the fix. It does not cover join inputs.
- **Cost.** None.
