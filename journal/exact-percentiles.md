# Exact percentiles

An exact percentile of 16 million rows took 17 s on a busy cluster, and one of 60 million timed out. Each call had every value cast to a double, shipped at 8 bytes a row, and sorted. Three percentiles of one column shipped and sorted it three times. Rollups could not hold the state.

Figures are CPU milliseconds per query of the broker and two storage nodes, without JIT compiler threads: 12 million rows of 40 columns, warm page cache, result caches and learning off. Commit `f259730` and the new code ran alternately, three times. The 32-vCPU machine had a load average of 50 to 170, and one build varied by up to 4x between runs, so only large differences mean anything. Nothing was measured at 60 million rows or on separate machines.

## Options

| Design | Why, or why not |
|---|---|
| A hash table or dense array per group | Hundreds of groups exceed the CPU cache, so each row would miss it. Not built. |
| Sorted runs with delta coding | By my estimate a sort costs 15 ns a row for unique doubles, and saves only a third of their bytes. Not built. |
| Two scans: coarse buckets, then the values of one bucket | The only design whose traffic is small for unique values. It is no mergeable state, so caches and rollups cannot hold it. Not built, and still needed for such columns. |
| **Append per group, count in bulk in one shared table, select without sorting** | Appends are sequential, and the table is in the cache while it is used. Unique values degrade to packed integers. |

`percentile_cont` now keeps its argument's integer or decimal type and converts only the selected values, which keeps the order. That makes values 2 or 3 bytes wide, and lets `percentile_disc` and `mode` share the state.

A second call on the same argument gets no state columns at all. Empty placeholder columns would have kept the layout simpler, but two nodes that disagreed on the sharing would then give a wrong answer instead of failing.

## Results

| Query | Distinct values | `f259730` | First version | Final |
|---|---|---|---|---|
| p95 of duration | 7,748 | 460, 860, 2,096 | 146, 157, 180 | 164, 173, 195 |
| Three percentiles of duration by region | 7,748 | 2,199, 3,760, 4,203 | 167, 177, 230 | 181, 185, 243 |
| Median charge by 3,000 handsets | 12,035 | 1,123, 1,517, 1,530 | 850, 850, 1,707 | 653, 884, 1,052 |
| p99 of a double by network type (6.2 million values) | 2,087 | 349, 358, 514 | 126, 150, 169 | 105, 121, 144 |
| Median of bytes (3.4 million values) | 1.7 million | 347, 394, 505 | 461, 642, 1,118 | 190, 236, 238 |
| Median setup time by 50,000 towers | 3,005 | 1,930, 2,577, 3,287 | 3,232, 3,537, 5,316 | 860, 2,389, 2,689 |

The first version was slower than the old code on the last two shapes. Half of the samples for bytes were in the counting table: every scan thread compacted at 4,096, 65,536 and a million entries and gained little. Four changes followed, which were not measured apart:

- The few repeats of a compaction estimate how many values are possible, and the next one waits for twice that many entries.
- Small groups skip the compaction before they are sent if others of their size gained under half.
- The table inserts without a branch, and uses a value's low bits as its slot when the range fits. I expected that to halve the first two rows. It changed nothing measurable.
- A merge copies sections instead of decoding them.

With 50,000 small groups the result is a tie at best: another series gave 2,834 to 3,570 against 1,462 to 2,043. Every scan thread has a few values of most groups, and garbage collection of their small objects took a third of the storage nodes' CPU. One arena for all groups should fix that.

The roofline is about 1.5 ns a row, for decoding and one increment. The first row is at 14 ns, so counting dictionary codes in the scan, as sums do, has most of a factor of ten left. A learned rollup that held the histogram answered the same query in 11 to 21 ms.

## In rollups

Sets and histograms are stored as the bytes that nodes already exchange. That makes their layouts and the sets' partition hash part of the file format, which `StoredSetFormatTest` and `GroupHistogramsTest` pin. I feared that one key with a huge set would exhaust a builder's memory, but rows with equal keys are already divided among segments by size, and scans merge them.

## Regressions and argument extremes

PostgreSQL 15's updates give a constant such as 0.1 a tiny variance, so a slope over it is NULL or noise depending on the order of rows. With caches and rollups that order varies, so the state also records whether each variable is constant. For the same reason `arg_max` breaks ties by the value.
