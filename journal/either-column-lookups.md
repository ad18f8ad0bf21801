# Lookups by either of two columns

## Problem

`WHERE caller = x OR callee = x` was the second costliest kind of statement on 30 nodes. No plan or profile of those statements was kept, so their cause there is not known.

## What already worked

Three nodes, 16.8 million rows of 41 columns, caches off, on a busy machine.

| Guess | Finding |
|---|---|
| One column's membership filter is not used | Wrong. The OR read 65,536 rows, the sum of its operands' 59,392 and 6,144. So did `x IN (a, b)`. Two lists of 20 keys read no more than the busier one. |
| The advisor learns nothing from an OR | Wrong. With a threshold of 200 ms, it chose a covering index on each column within 107 lookups. The mean rows read fell from 83,000 to 9,200. |

## What was wrong

An index answered its operand only if **both** indexes stored every column and covered the load. With a locator on one column, all hits of both were fetched. With no index on one, as while it
is built or beyond its days, neither was used. A busy caller is in most pages, and read 11.3 million rows beside an index that had them together.

By reading, a range on any indexed column, such as `AND callee IS NOT NULL`, also hid the OR from the planner.

| Option | Verdict |
|---|---|
| Plan each operand as a query of its own | Not built. Two locators would need two round trips, and two searches would scan each segment twice. |
| **Covering is a property of each probe** | Chosen. A covering index returns the rows of its keys. The base reads exclude those keys, so a row that matches both operands counts once. |
| Use a locator beside a search too | Not built. It adds a round trip, and saves no fetch. |

The base layout is searched beside an index only for a few values of a column with many. Any other operand scans all rows, and would lose the cached partial aggregates.
That search is still logged, so the advisor learns the second index. `LookupTest.coveringIndexAnswersItsOperandOfAnOr` checks that, and compares with `skipline.pruning = off` through
a `DELETE`, an erasure and a lost file. It and the other new tests were not run against the earlier code.

With a covering index on the caller only, 100 callers read a mean of 9,800 rows instead of 165,400, and the busy one 35,390.

## Measurements

These runs also cover [large offsets](large-offsets.md), [self-joins](joins.md#a-self-join-by-key-and-time) and [division](unboxed-values.md#limits-in-simd-lanes).
An idle machine of 32 cores, three storage nodes, three replicas, 18 million rows of 41 columns over three days (seed 8841), page cache warm, caches and learning off, and
`CREATE INDEX ON calls (caller_number) INCLUDE (callee_number, duration_seconds)`. The builds alternated on one data directory, each on newly started nodes. A figure is the CPU ms of the storage
nodes and the broker without their compiler threads, averaged over 2 to 15 repetitions after as many unmeasured ones. All answers were equal in all six runs.

| Statement | 906d618a | 7ca1a0e9 | Ratio of medians |
|---|---|---|---|
| 300 lookups of `count` and `sum` by caller or callee | 1,495, 1,595, 1,415 | 770, 795, 580 | 1.9 |
| Control: the same by caller alone | 913, 810, 693 | 666, 646, 460 | 1.3 |
| `ORDER BY duration_seconds DESC, call_id LIMIT 100 OFFSET 200000` | 1,910, 1,052, 1,300 | 146, 116, 98 | 11 |
| By `callee_number`, offset 1,000,000 | 16,810, 14,286, 12,393 | 870, 793, 810 | 18 |
| By `start_time`, four columns, offset 5,000,000 | 14,280, 11,083, 10,083 | 396, 250, 233 | 44 |
| One day's dropped calls, joined to the subscriber's calls of the next 5 minutes | 292, 207, 207 | 158, 138, 140 | 1.5 |
| All of the day's calls, joined likewise on another tower | 3,810, 3,060, 3,170 | 2,063, 1,976, 2,073 | 1.5 |
| `avg(charge_amount / nullif(duration_seconds, 0))` | 836, 778, 794 | 722, 720, 666 | 1.1 |

**The control improved too**, although its plan is unchanged. 7ca1a0e9 has all other work since the release, so this change's own gain for lookups may be only 1.5.
The nodes' warm-up after their start may also be in the figures. Loads were not measured; no code of theirs changed.

## What remains

- Without an index on one column, its membership filters are still probed in every segment of the time range. Nothing here was measured on 30 nodes.
- By reading: a list of some tens of text keys without a `LIMIT` can be estimated at over 16 MiB on a large table. If it is then distributed, its scan logs no lookup and uses learned indexes only as locators.
