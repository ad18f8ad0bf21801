# Scattering rows instead of hashing them

## Problem

An average of per-subscriber totals, grouped by a dictionary text and a bigint, took two thirds of the blend's storage CPU
(blend.md), at 255 to 370 ns a row. A hand-written loop over the same segments does 700,000 groups at 20 ns and 21 million at 31,
against rooflines of 12 and 14.

Its profile was flat, with no method above 8%. Each row became a group in a table that it bypassed, then a state, then a cell with
its dictionary text in full, and was then unpacked, hashed and interned again whenever the cells were merged. About a quarter of the
samples handled text that had been a code of six bits.

## Design

| Decision | Alternative | Why |
|---|---|---|
| Rows are scattered raw, as bit-packed words, and become states only per partition. | Scatter into the columnar cells of the exchange, so that there is one format. | Cells need a histogram, a permutation and a pass per column, and have 128 rows each. Not built: by my estimate 3 ns a row more, and a set or sketch per row. |
| Partitions go through the ordinary `Aggregator`. | Loops for count, sum and extremes, as in the prototype. | Every aggregate, `FILTER` and rollup state gains, and there is no second implementation. It costs one more packing of the keys. |
| The 512 partitions and their hash are those of protocol 4. | A cheaper private hash. | The result of a partition is a bucket as it is, also for nodes of the earlier release. |
| Layouts follow the bounds seen so far. A key beyond them repacks the table, or starts a new generation of pages. | Bounds from synopses. | Expressions, merges and joins have none. Margins grow with each change, so changes are few. |
| The threads of a scan finish all their rows together. | Each finishes its own. | Four threads would each send nearly every subscriber. A thread waits at most 10 ms for the others, and otherwise leaves the work to the last. |

## Steps

CPU ns per scanned row of the storage node and the broker, without compilation. One storage node and a broker on 4 cores; 40 million
rows of 40 columns with 536,000 subscribers, page cache warm, caches off. The 32-vCPU Xeon had a load average of 25 to 45, where a
plain hash insert in the L2 cache took 7 to 12 ns. These are single runs: differences under 30% mean little, and the first two
rows had less warm-up than the others.

| Change | Per-subscriber totals, 11M rows | Subscriber and tower, 6.4M nearly unique rows | Callee numbers | Seven mixed keys |
|---|---|---|---|---|
| Before | 255 to 315 | 287 | 324 | 1,233 |
| Raw rows in pages; keys packed by bounds; text as words | 39 to 69 | 184 | 160 | 623 |
| One staging array for the open pages; a fused lookup loop | 50 | 201 to 237 | 197 to 209 | 767 to 816 |
| No allocation per partition; dictionary codes straight into and out of cells | 34 | 105 | 109 | 294 |
| Vector shuffles for the numbers of cells; an insert loop with branches | 29 | 75 | | |

- **The largest surprise was allocation.** After the first step, `growArray` for 8 bytes of counts took 11 ns a group on the broker:
  every fresh array misses the cache, and a row allocated about 110 bytes on its way. Accumulators are now cleared instead of replaced,
  and batches that are consumed at once use scratch arrays.
- **The staging array showed no gain in total.** It was kept because the scatter's share of the profile fell from 21% to 13%.
- **Branch-free insertion was a loss.** For 12,800 new keys it took 12.6 ns against 8.9 with a branch, and 8.1 against 8.2 with 4,000
  distinct ones. I first suspected that loads waited for a store with a late address; deferring that store changed nothing (12.5).
- **Finding a dictionary by shared byte ranges** took 19% of the seven-key query when cells were written that way. Cells now get the
  codes directly. Only the text interner still looks for shared ranges.
- **Splitting large buckets again** was a loss for merges: 92 ns a row against 57 for one table of 75,000 groups. A task now merges a
  bucket whole, and moves to sub-buckets only if the groups pass 24 MiB. Bytes say little about groups when many sources repeat them.
- **When to change.** With a fixed threshold of 65,536 groups, towers by direction cost 38 ns. Predicting the total from the
  share of new keys keeps that table: 24 to 33 ns.
- **Groupings above the scans** use the same operator from 131,072 groups. `EXCEPT` of a day went from 135 to 116 ns, within the noise.

## Distinct counts and first rows

| Change | Gain |
|---|---|
| Duplicates are removed by writing values to their slots and compressing the table. | In isolation, 4.3 to 6.2 ns a value became 2.3 to 4.0 with AVX-512. With AVX2 there is no change. Linear probing took 5.3 to 9.2. |
| A block of one group goes to its set in bulk. | Subscribers per day: 7.4 to 6.0 ns, together with the change above. |
| Thousands of growing sets go through the partitions. | Subscribers by tower: 95 to 73 ns. |
| A sort for the first rows of each group first drops rows by a hashed bound. | The sort's share of `DISTINCT ON` fell from 21% to 4%; the total did not measurably change. |

Sparse distinct counts remain far from half of their cost. Writing runs takes 6 ns a value, and their merge on the node is serial. A
wrong guess: finding a buffer's bounds had 12% of the samples but takes 0.3 ns a value in isolation, and when it was fused the samples
moved to the next loop over that buffer, which evidently misses the cache.

## Wide keys

`SELECT DISTINCT *` of 50,000 rows of 250 columns failed on a 1 GiB heap (K23), because one chunk is the least that a scan spills.
Slots held whole keys, and the table saw a whole chunk before its size was checked. Slots of keys over two words now hold a hash,
wide keys reach the table a few pages at a time, and text keys share one budget for dictionaries. It and `EXCEPT` now succeed there.

## Results

e02036e against 74cbc8b, three alternating runs on fresh copies, under the conditions above at a load average of 32 to 61, with learning off.
The newer build also has that day's scan kernels and packed text, so only the table above isolates this work. All answers were equal.

| Query | Before, ns a row | After |
|---|---|---|
| Average of per-subscriber totals, 7 days | 192, 182, 198 | 29, 32, 29 |
| The same, 1 day (3 rows a group) | 277, 281, 262 | 62, 71, 73 |
| Subscribers with `HAVING` and a `FILTER` | 127, 127, 116 | 28, 31, 34 |
| Subscriber and tower | 204, 169, 193 | 74, 89, 76 |
| Callee numbers | 221, 203, 191 | 69, 85, 76 |
| Seven mixed keys | 911, 843, 846 | 213, 245, 237 |
| Distinct towers by subscriber | 879, 885, 757 | 98, 107, 110 |
| Distinct subscribers by tower | 109, 112, 96 | 61, 66, 62 |
| Distinct subscribers per day | 9.7, 9.4, 7.2 | 4.8, 4.9, 5.0 |
| Distinct IMEIs per day | 34, 34, 28 | 24, 25, 24 |
| Distinct callees per day | 45, 46, 38 | 28, 30, 30 |
| Last tower of each subscriber | 271, 316, 263 | 135, 145, 143 |
| `EXCEPT` of a day's pairs | 227, 248, 213 | 96, 93, 102 |
| Region and call type | 3.9, 3.9, 3.6 | 3.7, 3.8, 2.9 |
| 50,000 towers | 8.6, 8.9, 8.7 | 7.6, 8.4, 7.6 |

Repeated keys are at 2.4 times their roofline of 12 ns, and unique ones at 5.4 times 14. Both rooflines are from a quieter machine. Unique keys
spend half of that after the scan: in the network, a second hash table and the final batches.

Three storage nodes on the same 4 cores, with 10 million new rows and 1.7 million subscribers, one run each:

| Keys | Before | After |
|---|---|---|
| Tariff and subscriber | 570 | 70 |
| Subscriber and tower, through the exchange | 563 | 118 |
| Callee numbers | 568 | 124 |
| Half NULL, a sixth one value, the rest unique | 224 | 136 |

The answers were equal, and the second stayed so when a node was killed during it. A grouping with 505 MB of cells took 2.3 s with a 3 GiB heap,
and 6.5 s with 224 MiB, where a request may use 67 MiB and one thread runs the tasks (one run each, before buckets were merged whole).

## The top-N plans and merges stay

I expected the operator to replace some of them. Each bounded plan still costs less than aggregating all groups, for which the nearest query above is
given:

| First groups | Its plan, ns a row | All groups |
|---|---|---|
| Subscribers by a sum (bucket bounds) | 9.7 | 29 |
| Callees by a sum (bucket bounds) | 33 | 69 |
| Subscribers by a maximum (extreme rows) | 10 | 29 |
| Towers by a distinct count (row counts first) | 17 | 61 |
| Towers by a count (truncated partials) | 7.7 | 7.6 |

The last one saves the broker's network at high fan-in, as does the tree merge (large-aggregations.md). One machine cannot measure that.

## Not done

- Rows for joins, windows and `DISTINCT ON` are still packed by a counting sort, with their text in full.
- A grouping above the scans spills its states in its own 32 partitions, not as cells.
- Few large sets keep their own runs, and do not use these partitions.
