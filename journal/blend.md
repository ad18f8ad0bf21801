# The blend and its baseline

## Problem

The headline figure is the p99 per class of all traffic at once, but the driver could only send one mix at a time. One or two queries in a
hundred were known to take about half of the CPU, and the report could not show which.

## Decisions

| Question | Options | Choice |
|---|---|---|
| How to interleave the mixes | Draw a mix per query and pass the global index on; or shuffle blocks of 100 and give each mix consecutive indexes | Blocks. Drill-down sessions and repeated BI texts are relations between nearby indexes, and a mix that sees one index in eight loses them. Not measured: it follows from the definitions. |
| Where per-query CPU comes from | The one query in 20 sent as EXPLAIN ANALYZE; polling `system.queries`; reading it once after the run | Once after the run. 1% of a 5% sample is three queries in a minute, and polling would add broker CPU to the figures. The price is that only the last 10,000 statements of a broker count. |
| How to match statements to templates | A comment in the SQL; a hash of the text | The hash, so that the server sees the texts that a tool would send. |
| One query list for two builds | | The index of the first measured query depended on how many queries the closed-loop warm-up had completed, so the faster build got other queries under the same seed. Each interval now has a fixed range of indexes. |

## Baseline: b457c9a on the rehearsal

docs/performance.md has the conditions and totals. Loading 600 hourly loads and compacting them took under 4 minutes. Per class, three runs at 100 queries/s:

| Class | Queries | Errors | p99 ms | Storage CPU ms |
|---|---|---|---|---|
| reference.dashboard | 1,206 | 3, 0, 0 | 1,180, 359, 232 | 19, 15, 17 |
| reference.search | 553 | 0 | 44, 48, 50 | 3.2, 2.8, 3.7 |
| reference.subscriber | 334 | 0 | 134, 80, 69 | 8.1, 6.8, 8.6 |
| reference.identifier | 152 | 0 | 239, 43, 63 | 6.1, 4.9, 6.4 |
| reference.long_range | 213 | 23, 9, 0 | failed, failed, 2,105 | 400, 385, 379 |
| reference.ad_hoc | 207 | 0 | 1,376, 950, 396 | 43, 38, 41 |
| reference.high_cardinality | 57 | 1, 0, 0 | failed, 776, 395 | 45, 46, 52 |
| bi.short | 726 | 4, 3, 0 | 3,509, 2,545, 2,026 | 66, 62, 65 |
| bi.long | 788 | 3, 1, 4 | 9,222, 6,677, 13,125 | 550, 447, 511 |
| drill-down.short | 320 to 334 | 0 | 425, 230, 208 | 19, 13, 18 |
| drill-down.long | 392 to 406 | 3, 2, 0 | 10,357, 4,490, 1,448 | 90, 92, 97 |
| care.short | 587 | 0 | 412, 252, 292 | 17, 14, 18 |
| care.long | 20 | 0, 1, 0 | 2,260, failed, 935 | 278, 251, 298 |
| wide.short | 222 | 0 | 206, 218, 105 | 13, 10, 15 |
| wide.long | 23 | 0 | 2,899, 1,872, 620 | 231, 237, 210 |
| history.short | 228 | 0 | 87, 61, 62 | 4.4, 3.9, 4.9 |
| history.long | 14 | 0 | 377, 21, 46 | 39, 0.5, 2.3 |

The errors were refusals for overload (53000) and client timeouts.

- **A wrong guess:** earlier rehearsals of single mixes cost 42 to 47 ms a query, so 100 queries/s was expected to use a third of the 16 cores. It used
  12 to 14. About 50 queries of `aggregate_of_aggregates` take 66 to 68% of the accounted CPU, roughly 12 core-seconds for each long one. Without them the blend
  would cost about 35 accounted ms. That shape comes first in any speed work, and until it is fixed, builds should be compared at 50 queries/s or less.
- **CPU per query is misleading under overload.** At 300 queries/s it falls to 53 ms, because the costliest queries are refused.
- `system.queries` accounted for 95 to 111 of the 122 to 146 ms that the processes used. The rest includes loads, compilation, garbage collection and
  cancelled work. On a machine with more runnable threads than cores, the same build's accounting overstated instead: 261 against 223 ms.
- The same queries cost 122 to 146 ms in three runs, so a gain under 20% needs more runs than that.
