# Millions of groups and exact distinct counts

These queries are 2% of the reference mix. In the first cluster profile they took most of the storage nodes' CPU, a quarter of it in garbage collection, and 26 of 69 groupings exceeded a 360 MiB query limit.

Unless stated otherwise, figures are CPU nanoseconds per scanned row from `ScanStudy`: 6.3 million generated rows of 40 columns in a warm page cache, six scans and one merge, median of five rounds. The 32-vCPU EPYC machine was shared (load average 12 to 150), and the same code varied by up to 2x between runs. Columns marked "side by side" ran at the same time; only large differences mean anything elsewhere.

A random access to a 128 MB array cost 18 to 29 ns even with overlapping misses, against 2 to 3 ns within 1 MB. Every design below tries to stay in the cache.

## Groups

| Design | Commit | By subscriber | By callee number (text) | By tower and handset |
|---|---|---|---|---|
| One growing table per thread; the broker partitions | `6f7982d` | 1,036 | 970 | 582 |
| Bounded table, skipped if keys do not repeat; 256 partitions as small batches | `dfd669d` | 224 | 296 | 289 |
| 512 partitions packed by column; reused tables; branch-free insert (side by side with the row above) | | 127 | 176 | 189 |
| A partition's columns adjacent in one cell | `e19a719` | 95 | 167 | 180 |

The second design kept 256 x 7 objects per chunk alive and was charged 40 bytes per group. Packed rows take 5 to 8 bytes for integer keys and one array per chunk. The third still missed the cache about 20 times for every 128 rows, which the fourth fixed. The three parts of the third row were not measured apart.

Skipping the table would let memory grow with the input, so one partition is merged as a sample whenever the rows grow by a quarter, and all are merged if that would remove four fifths.

What remains is spread over about 15 passes, none above 6% of the profile.

## Top-N groups without building the groups

On a cluster of 71 million rows the groupings still averaged 1,366 ms, 11 of the mix's 43 ms per query. Each returns 100 groups.

`TopGroupsReader` (commit `d96985f`) first adds each row's positive weight to one of up to 2^20 hash buckets, rounding up. A bucket bounds every group in it. A second scan aggregates only the best buckets, and the result is exact if its N-th group exceeds every other bucket. Otherwise the full plan runs, so uniform data pays for two extra scans.

The bucket count matters. In six hours of data the 100th subscriber had 22,000 seconds and the 100th callee 10,600, at 111 seconds per row. With 65,536 buckets a day's buckets average 17,000, which separates subscribers but not callees. At 16 to 32 rows per bucket both work.

| Mean CPU of the same 12 queries on one storage node | ms |
|---|---|
| Full plan | 1,366 |
| Two passes, 1/64 of the buckets as candidates | 439 |
| 1/512 of the buckets, reused hash buffers, and `-Xms1g` with 16 MB G1 regions and huge pages | 231 |

The last row changes three things at once; garbage collection alone fell from 15% to 1% of the samples. Text keys are now bound by decoding and hashing each string twice.

Pruning by such bounds only inside the merge would need no second scan, but could save at most the merge's half of the cost. It was not built.

## Distinct counts

| Design | Commit | Subscribers | IMEIs by segment | Callees by segment | Handsets by region |
|---|---|---|---|---|---|
| One log of (group, value), sorted by group; text interned first | `6f7982d` | 135 | 127 | 834 | 89 |
| Pages per group in wire form; first occurrences only for dictionary codes | `dfd669d` | 29 | 38 | 157 | 5.6 |
| Bitmaps for dense integers (side by side with the row above) | `e19a719` | 21 | 33 | 141 | 5.2 |

The study draws from 40 million subscribers, so its bitmaps exceed the L2 cache and gain less than I expected.

## Garbage collectors

Side by side with a 2 GB heap:

| Flags | IMEIs | Distinct callees | By subscriber | By callee |
|---|---|---|---|---|
| G1 defaults | 35.5 | 118 | 99 | 178 |
| G1, 32 MB regions, huge pages | 27.8 | 125 | 98 | 153 |
| Parallel, huge pages | 32.4 | 141 | 104 | 162 |

The study understates the effect. On a node with 2 MB regions, 643 young collections came with 416 concurrent-cycle pauses, probably because arrays of 1 MB count as humongous.

## No spilling

Partitions would make spilling simple, but a day of subscribers packs into under 100 MB, and larger merges are spread over the storage nodes. A query past its memory limit fails with SQLSTATE 53200.
