# B7: rollups did not answer some documented aggregates

**Found by** a model, as a tester. `sum` of a `bigint` key, `avg` of a `numeric` key, `stddev` and `approx_count_distinct`
of a key, and `sum(CASE WHEN key THEN x ELSE 0 END)` scanned the base layout. The answers were right.

**Cause.** States were derived from a key only where an expression gives them, and a `CASE` matched only without `ELSE`.

**Fix.** `RepeatedValues` gives any accumulator a value with a row count, by doubling the state of one row. For a `CASE` on
the keys, each state column selects between the states of the branches. The first attempt missed a `numeric` branch, whose
sum also needs its scale. That is an aggregate filtered by `x IS NOT NULL`, which a stored `count(x)` now answers.

The `sum` of a floating-point key is not derived, since a key stands for all equal values and the sum tells 0 from -0
([details](../rollup-matching.md#the-sum-of-a-floating-point-key)).

**Test.** `MaterializedViewTest.viewAnswersAggregatesOfKeysAndCaseBranches` compares with a full scan. Only its `numeric`
branch was seen to fail. The case `rollup_not_used_for_documented_aggregates` passes.

**Cost.** None in format.

**Expected failure** for the open part: `KnownIssueTest.viewAnswersSumOfFloatingPointKey`.
