# Staged planning

## Problem

The binder ran subqueries and the optimizer read join inputs, so a plan held rows and lambdas and could not
be sent to a storage node. EXPLAIN read tables. Join order came from fixed guesses (1% for an equality, 50%
for anything else), one input had to fit in a million rows, and a correlated subquery ran once per outer
value. TPC-H took about 17 times the CPU of the cheaper peer.

Reading a small input early is also what makes a join fast here: its keys prune the other table, and the scan
evaluates the join. A pure optimizer had to keep that.

## Options

| Option | Why not, or why |
|---|---|
| One static plan with filter slots that the executor fills | Whether a join can run inside a scan depends on its keys being unique, and range joins on the ranges being disjoint. Only the rows tell. The plan would need both alternatives at each join. Not built. |
| Placeholders for subquery results, substituted after binding | The binder folds constants and picks overloads by them (`date_trunc`'s unit, a percentile's fraction, `LIMIT`). Substitution would have to repeat that logic. Not built. |
| **A loop outside the planner** | Chosen. `StagedPlan` names the next input to read, the broker reads it and hands back `Plan.Rows`, and the joins are ordered again. The binder only requests subquery results; the broker runs them and binds again. |

Without ANALYZE, EXPLAIN therefore shows the plan for the estimates, which is correct but not always the one
that runs.

## Join order

Dynamic programming over up to 9 inputs, after greedy merging of more. Equalities form classes, so the
optimizer can join tables that the query connects only through a third. The statistics are the row count, and
the bounds or value set of a column in up to ten parts. They are crude, and mostly decide only which input is
read first; after that the sizes are exact. An underestimate costs one abandoned read of at most 4M rows, and
an overestimate costs a partitioned join, so the guesses lean low.

Keys filter every input above the stage that has a column of their class, also through aggregates and outer
joins. That is what makes decorrelation safe for an outer query of a few rows: the inner aggregate reads only
their keys, as the per-row execution did.

## Measurements

`bench shapes`, scale factor 1, one storage node and one broker limited to 4 processors and 3 GB heaps, caches
off, CPU time of all nodes against single-threaded DuckDB. The machine was shared, with a load average of 35
to 120 on 32 cores. The first row of results is one timed run after one warm-up, and the second the median of
three, so both include compilation.

| Build | TPC-H, equal answers | Speed | TPC-DS, equal answers | Speed |
|---|---|---|---|---|
| First staged planner | 20 of 22 | 0.61 | 102 of 103; one named a column that the generator lacks | 0.61 |
| With the changes below | 22 of 22 | 0.67 | 103 of 103 | 0.69 |

Speed is the geometric mean of DuckDB's CPU time over Skipline's. The worst are TPC-DS 39 (0.02), 75, 60, 72,
15 and 78 (0.24 to 0.25), and TPC-H 7 (0.27). Both builds include the join tables of scans, and the second
also the exchange, so the means are not the planner's gain alone.

Each change below was measured on the queries named, as the best of three runs, in CPU ms of broker and
storage node together. All were applied in one build, so a query that two changes affect shows both.

| Change | Query | Before | After | DuckDB |
|---|---|---|---|---|
| A cast of a date to a timestamp cannot fail, so the subquery becomes a join | TPC-H 20 | 14,540 | 930 | 115 |
| A dimension that supplies several near-unique keys is joined after grouping, and a large CTE is inlined | TPC-DS 4 | 5,600 | 2,590 | 490 |
| | TPC-DS 11 | 2,590 | 960 | 410 |
| A small CTE runs once, and an aggregate is split over union branches that are joins | TPC-DS 14a | 2,900 | 880 | 470 |
| Unboxed numerics, and sliding extremes of numerics | TPC-DS 51 | 6,420 | 780 | 570 |

## What went wrong

- TPC-H 18 ran out of memory. HAVING was estimated to keep 30% of 6M groups, so the 57 groups were joined last.
  It is now 2%. The rows of finished stages also stayed charged after a later stage had replaced them.
- An abandoned attempt to decorrelate had already requested a nested subquery, which read a CTE with
  placeholders for the outer columns. A correlated subquery that defines a CTE is now not attempted.
- A subquery that can fail is not decorrelated, because the join would evaluate it for keys that no outer row
  has. TPC-H 20 shows the price of a wrong "can fail".
- Joining after grouping made TPC-DS 23b slower (1,550 to 2,210), because its other key left a group per row.
  It now needs an estimate of fewer groups than rows.
- Review found that a join key's values were passed upward also for an expression, which `coalesce` makes
  wrong above an outer join. No generated query had shown it.
- Inlining a large CTE did not help TPC-DS 47 and 57, whose windows make it run once, and TPC-DS 39 remains
  about 40 times DuckDB's CPU: an exact standard deviation of 540,000 groups is computed in arbitrary precision.
