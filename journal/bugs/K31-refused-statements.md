# K31: valid statements were refused

**Found by** models, as testers, mostly with the regression suites of other databases.

## A cursor's idle time counted toward `statement_timeout`

A cursor or portal is one running statement, whose timer started at `DECLARE`. The timer now stops when the result is suspended, and starts anew with the next fetch.
A group's `max_statement_timeout` still covers the whole life of the cursor, since it bounds what a member can hold. After the first suspension, requests to
storage nodes carry only that deadline. A request that was sent before it keeps the first one. A model, as a tester, then found that a fetch ignored a later `SET`; it now reads the current setting.

**Test.** `SessionSemanticsTest.statementTimeoutAppliesToEachFetch`. The case `cursor-idle-time-counts-toward-timeout-a` failed before.
`BrokerMemoryTest.cancelAndTimeoutReleaseIdleResults` expected `statement_timeout` to free an idle portal, and failed in CI. It now sets the same 5 s as `max_statement_timeout`,
with the same assertions.

**Cost.** An idle portal keeps its memory until that timeout, the stall timeout, or another statement's need for the memory.

## Forms that the binder refused

| Form | Cause | Fix |
|---|---|---|
| An outer query's aggregate in a subquery | Only column names were resolved in outer queries. | The call is resolved like an outer column, by the innermost query whose columns it reads. |
| `outer.*` in a subquery | A star was expanded only in its own `FROM`. | It expands to outer columns. |
| An outer column in `LIMIT` | The attempt to bind a join evaluated its placeholder. | That attempt now fails over to a query per value. |
| A subquery beside an aggregate, which reads only a further outer query | It became a join below the aggregate. | It becomes a join only if it reads its own query's rows. |
| `unnest` as a grouping key | Set-returning functions ran only after the grouping. | Those of the keys run before it. |
| `percentile_cont` of intervals | The accumulator interpolates only doubles. | `IntervalPercentiles` interpolates in a sorted `array_agg`, so that no node needs a new function. |
| `sum`, `avg` and `percentile_cont` of `time` | The implicit cast to `interval` was missing. | Added. |

**Tests.** Queries in `subqueries.sql`, `grouping-sets.sql` and `time-and-char.sql` are compared with PostgreSQL. The seven cases failed on the earlier build.

**Still refused with `0A000`,** as the manual says: an outer aggregate that has a subquery or returns `char(n)` values, and a set-returning key among several grouping sets.
