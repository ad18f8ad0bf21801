# Joins, subqueries and windows

## Problem

Analysts join call records to small tables (towers, handsets) and group by their columns. Storage nodes
run one operator, a filtered scan that returns rows, top rows or groups, and the pruner, the rollup
matcher and the caches all depend on that. A join must not send the large table through the broker, and
should not complicate the scan.

## Planning by running the small parts first

The binder runs uncorrelated subqueries, and the optimizer reads the small input of each join, on the
statement's snapshot. Their results become constants in the large table's query. Join keys are then an
ordinary `IN` list, so pruning, indexes, rollups and cache keys need no knowledge of joins. The price is
that `EXPLAIN` runs those parts too, and that they run one after another.

A correlated subquery is bound again for each distinct outer value, which costs tens of microseconds
before its scan. That suits the catalog queries of psql and the drivers, their main source.
Decorrelation was not built.

## Three ways to join

1. **Stream** the large side to a hash join on the broker. Always possible.
2. **Aggregate by the join key** on the storage nodes; join and aggregate again on the broker. Needs
   `count`, `sum`, `avg`, `min` or `max` of the large table's columns, but allows duplicate keys, several
   key columns and every outer join.
3. **Broadcast** the small side as `values[array_position(keys, key)]` over constant arrays. Needs one
   unique key and an inner or left join, but allows any aggregate, filter or top-N.

All three are in the code, and each can be forced by the way a query is written, which is how they were
compared. 24 million rows of 12 columns in memory, 50,000 towers in 20 areas, three storage nodes of two
threads each with three replicas, caches off; three alternating runs after two warm-ups. The 32-core
machine was busy with other work (load average near 50), so only the large ratios mean anything.

| `max(duration_seconds)` by | Stream | Aggregate by key | Broadcast |
|---|---|---|---|
| area | 2,933 to 3,999 ms | 189 to 221 ms | 136 to 166 ms |
| area and hour | 3,413 to 5,084 ms | 754 to 1,046 ms | 192 to 219 ms |

The same grouping computed from `tower_id` without a join took 66 to 113 ms. In an earlier set of runs
the last two methods tied for the first query (116 to 217 ms against 144 to 223 ms).

The optimizer aggregates by key if the join key is the only key that the storage nodes would group by, or
if a broadcast is impossible. Otherwise it broadcasts, and it streams only as a last resort. A broadcast
that reads no column of the small table leaves just the `IN` filter.

## Wrong guesses

- Only aggregation by key was expected to reach rollups. A lookup is an expression of `tower_id`, so the
  rollup matcher accepts it too: both forms read 139,474 rows for an average by area.
- The small side was first chosen by row estimates alone. A subquery grouped by tower and hour was
  estimated below the 50,000 towers, exceeded a million rows, and was scanned a second time as the large
  side: 48 million rows read, 1,325 to 1,969 ms. An input that is known to be small now goes first.
- A predicate on the large table's join key did not filter the small table, so a search of 81 towers read
  and broadcast all 50,000: 48 to 74 ms. Comparisons now transfer across join equalities: 17 to 34 ms.

## Remaining cost

Reading an unfiltered 50,000-row table and building its `IN` list takes 15 to 45 ms on the broker, for
every query and even when the result is cached. The arrays are also sent to every node with every request.
Neither was measured beyond three nodes.

## CTEs

Inlining every reference gives the best pruning, but
`WITH t AS (SELECT k, sum(x) s ...) SELECT k FROM t WHERE s = (SELECT max(s) FROM t)` could then return no
row, since two floating-point sums may differ in the last digit. `LIMIT` and `row_number()` may likewise
break ties differently. A CTE with several references and such an operator, directly or through another
CTE, runs once on the broker.

## Window aggregates

Frames are evaluated with a segment tree whose nodes are the engine's partial aggregate states. Every
aggregate thus works as a window function in O(n log n) with the same arithmetic as in `GROUP BY`.
Removable accumulators would be O(n) for sums, but need a second implementation of each aggregate.
