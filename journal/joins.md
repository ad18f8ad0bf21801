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

The optimizer now prefers the third way, as a [cached join table](join-tables.md), wherever it applies.

## Wrong guesses

- Only aggregation by key was expected to reach rollups. A lookup is an expression of `tower_id`, so the
  rollup matcher accepts it too: both forms read 139,474 rows for an average by area.
- The small side was first chosen by row estimates alone. A subquery grouped by tower and hour was
  estimated below the 50,000 towers, exceeded a million rows, and was scanned a second time as the large
  side: 48 million rows read, 1,325 to 1,969 ms. An input that is known to be small now goes first.
- A predicate on the large table's join key did not filter the small table, so a search of 81 towers read
  and broadcast all 50,000: 48 to 74 ms. Comparisons now transfer across join equalities: 17 to 34 ms.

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

## Keys hidden in OR, in ranges and in EXISTS

- **A key in every branch of an OR** made a cross product. Common conjuncts are now factored out, and
  each input gets the OR of its own conjuncts as a filter. A conjunct that can fail is moved only if
  nothing that stays behind preceded it.
- **A condition between two small tables**, such as `a.area <> b.area`, made them one group, whose cross
  product was slow or exceeded a million rows. Tables that each have a key to the largest input now stay
  in separate groups. The loss: a filter on one no longer narrows the other's keys.
- **A range join** was a nested loop over streamed rows. The bounds of all ranges cut the values into
  buckets within which the conditions do not change. With disjoint ranges the bucket is a hash key, so
  all three join methods apply. With overlapping ones, as `BETWEEN h AND h + '1 hour'` gives, the loop
  runs on the groups. Repeating a range per bucket was rejected, because an outer join would then see it as
  unmatched several times. A regular grid uses `date_bin`, which rollups and time encodings know.
- **A correlated EXISTS** already read all keys after one call, but still streamed the outer table. On
  tables of up to a million rows it now becomes an `IN` list during binding. For larger tables the choice
  stays lazy, since the outer query may have three rows.

The runs below had 10 million rows of 6 columns in memory, 50,000 towers, and three storage nodes with
three replicas; caches off, three alternating rounds. The machine's load average was 90 to 180 on 32
cores. Figures are CPU ms per query, as broker + storage nodes. The new build had other changes too.

| Query | Previous release | Now |
|---|---|---|
| `EXISTS` on 2,500 towers | 1,400 to 1,980 + 810 to 950 | 23 to 30 + 37 to 56 |
| 24 hourly ranges, left join | 340 to 370 + 600 to 865 | 16 to 21 + 13 to 26 |
| `ROLLUP` of two keys | Refused | 21 to 27 + 148 to 184 (plain grouping: 14 to 16 + 94 to 110) |

A single range that ended in the year 9999 made `date_bin` fail, since the bin before it began before
the earliest timestamp. Only steps of up to a year use it now.

## The cost of a join table per query

A profile of a half-hour scan joined to all towers put most of the broker's time into boxing: a list of
distinct keys, a set to test uniqueness, 50,000 constants that every rewrite copied, and their encoding.
Storage nodes then looked up boxed keys. With 89,000 keys in an `IN` list, 65% of their time went to the
membership test, mostly because its bitmap of 2^17 bits left nearly every row to a binary search.

| Change | Query | Before | After |
|---|---|---|---|
| Arrays stay vectors, runs of integer keys become ranges, lookups use a primitive map | Half an hour by area and kind | 30 to 36 + 28 to 38 | 18 to 30 + 23 to 36 |
| | Towers joined twice | 100 to 125 + 3,240 to 5,635 | 63 to 88 + 1,792 to 1,803 |
| | All rows by area, grouped by key | 34 to 46 + 86 to 113 | 34 to 38 + 99 to 124: no gain |
| The bitmap grows with the list, up to 2^22 bits | `IN` 89,000 keys | 85 to 330 + 5,190 to 6,970 | 108 to 290 + 1,075 to 2,700 |
| The bitmap is built by words | The same | 50 to 120 + 2,230 to 4,715 (neither change) | 152 to 180 + 945 to 1,060 |

With all changes, all rows by area and kind took 34 to 69 + 278 to 312, against 34 to 39 + 246 to 264
before: no gain, and possibly a loss. The two builds also differed in the expression evaluator.

Dense keys also index an array instead of a map; its own gain was not measured. What remains of the `IN`
list is its translation to each chunk's codes, which is linear in the keys.

Storage nodes now cache join tables: see [join-tables.md](join-tables.md).

## A self-join by key and time

A self-join of one day cost 8 times the CPU of the cheaper peer; that statement's text was not at hand. In one by subscriber within some minutes, the optimizer first grouped one side by subscriber and time, which merges almost no rows,
and for large inputs exchanged those groups twice. Only integer keys counted as nearly unique. A stored timestamp beside a column of 10,000 values or more now does too.
That [gained 1.5 times](either-column-lookups.md#measurements), so most of the gap remains.

The profile of the rest is flat: probing 16% (the range search 10%), building 16%, packing 15%, unpacking 8%, and the scan 4%. On the busy development machine, 2.4 million rows a side cost about 1,600 CPU ms,
against 600 for a join on the unique call ID. A join on two text columns is still grouped first. Their distinct counts are unknown, and the grouping prevents a huge result if they are few.
