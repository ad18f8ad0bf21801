# Differential tests

## Problem

A pruning bug returns fewer rows and no error. Comparing pruning on with pruning off cannot find a fault
that both share, such as a kernel that rounds differently from PostgreSQL. So table queries run four
ways: on PostgreSQL 15, and on a real cluster as a full scan, with pruning, and with pruning and caches.
The full scan does not translate its predicate, so it also checks `FilterTranslator`.

## Design

| Question | Choice | Reason |
|---|---|---|
| Oracle | PostgreSQL, not DuckDB | It defines the semantics, so text, type OIDs, column names and SQLSTATEs can be compared exactly. |
| Tolerance | None, except in columns named `key...` or `approximate...` | A general tolerance would hide wrong scales and lost microseconds. |
| Errors | Productions that can fail are tested one row at a time; table queries use only those that cannot | SQL leaves evaluation order open. Accepting an error on either side would let any failure pass. |
| Vacuous passes | The tests assert how many queries returned rows and used an index or a rollup | Agreement proves nothing about a path that was not taken. |

## Findings

Three differences, all in scalar functions: `date()` was missing, `nullif(1, 1.5)` returned `1.0`, and
`age` took its sign from local times where PostgreSQL takes it from the instants, which differs in a
repeated hour. `RandomQueryDifferentialTest` found no difference with seed 1 at scale 1, seed 2 at scale
2, and seeds 11 and 12 at scale 4; a unit of scale is about 3,000 queries.

The first byte-count assertions failed although pruning worked. A scan reads other columns only for
matching rows, so a full scan cost little more than the well-compressed filter column. The queries now
start with a conjunct on an incompressible column.

## Planted faults

| Fault | Random queries, seed 1 | `PruningHazardTest` |
|---|---|---|
| Rollup matching ignores the query's zone offsets | 15 queries differ | Not run |
| `IS NOT TRUE` of a residual predicate drops its NULL rows | 18 differ | 11 differ |
| A part is skipped when a time range starts at its last timestamp | **Missed** | **Missed** |

Random literals are rarely a part's exact extreme, and the boundary tests used only ordinary columns,
which the broker's time pruning does not see. `theFirstAndLastTimeOfAPartAreInclusive` was added and
catches the third fault.

## Sliding windows

A random query is rarely repeated, so the cached mode mostly tested a cold cache. `SlidingWindowDifferentialTest`
repeats eight shapes over twelve windows each, on hours dense enough to be split at the window's edges, while a
load is added and another removed. It found no difference in 384 queries (seed 1, scale 4). At scale 1:

| Planted fault | Queries that differ, of 96 |
|---|---|
| `EdgeSplitter` omits a part's last microsecond | 4 |
| Reread top-N candidates are accepted without comparing them with the omitted groups' bound | 5 |

## After the rewrite of large aggregations

| Commit | Seed and scale | Tests | Result |
|---|---|---|---|
| `af379f0` | 101, 4 | Random queries, large tables | No difference. |
| `53b74b8` | 102, 4 | Those, sliding windows, relational queries and access paths | No difference. |
| `b532466` | 103, 10 | Large tables, now with HAVING | No wrong answer in 500 queries. One failed with `53200`: `array_agg` and `percentile_disc` by a timestamp over 405,000 rows exceeded a test node's 230 MiB. |

## Running more cases

```sh
bin/test RandomQueryDifferentialTest -Ddifferential.seed=7 -Ddifferential.scale=10
```
