# Access paths on a running cluster

`bin/skipline bench access` measures how much each access path reads. [The measurements](measurements-one-machine.md#access-paths) has the two tables, the commands and the current figures. The first run found two faults, and limits that remain.

## Tower searches inside an hour

The [layout simulation](sort-order-and-unit-sizes.md) predicted 1.008 times the matching rows, and the cluster read 1.01. But the simulation had only whole hours. A page of 1,024 rows holds most of a typical tower's hour, so its time bounds prune little, and a window across two hours missed the goal of 1.5.

Commit 061838d sorts a segment of an hour with at least 2^24 rows by quarter-hour first. Readers rely on synopses, so neither they nor the format changed. Both layouts were loaded with the same 240 million rows:

| Rows read over rows matching: ratio of sums (median query) | Hour buckets | Quarter-hour buckets |
|---|---|---|
| 81 towers, whole hour | 1.01 (1.01) | 1.03 (1.04) |
| 81 towers, any 60 minutes | 1.54 (1.61) | 1.23 (1.25) |
| 81 towers, any 10 minutes | 4.09 (4.22) | 2.16 (2.41) |
| 10 towers, whole hour | 1.06 (1.10) | 1.16 (1.31) |
| 1 tower, whole hour | 1.09 (1.49) | 1.30 (2.74) |
| Rows read for a rollup query with two unaligned edges | 122M | 95M |
| Base bytes per row | 30.78 | 30.96 |

Quarters cost a whole-hour search about three more pages, and save an unaligned one about 43,000 rows. One quiet tower pays in ratio but not in work. Smaller hours are not split: their matches fit in a few pages, so they would mostly pay. Narrower buckets were not built; by arithmetic, five minutes would still leave the 10-minute search above 1.5 and would push 10 towers to about that.

The first version of the patch, which produced the right-hand column, split any segment of a million rows. Segments are bounded in bytes, so at 250 columns that rule would never have applied. The landed rule uses the hour's rows, and was checked to split an 80-million-row load as well.

## A sliding window invalidated its first cache block

The broker caches the settled days of a long window in blocks. When the window's start cut into a day, the first block's entry held a part too many, and all its other days were scanned again. Commit 5464754 cached a partly covered first month by part, at the cost of up to 30 more entries.

| Rows read by an 89-day average after a load of 11,515 rows | |
|---|---|
| Blocks throughout | 3,851,438 |
| First month by part | 491,475: the load, and the day that the window's start cuts |
| Calendar-month blocks throughout, since eae9c1d | 14,411,570 |

That rule was dropped when partials became [shared among brokers](scale-out.md), and groupings with large partials use blocks for the first month again. The rescan comes once a day: sliding a similar query's start through October 2 to 4 read 14.4M rows, then 0.48M within the same day, then 13.9M and 13.4M. Only the rows read were measured here, not the cost of 30 more partials on many nodes.

Compaction gives merged parts new IDs, so the next repeat scans them: 957,227 rows here, the days that received late rows. Base parts of 512 MiB or more are never merged, so on large loads this concerns only late rows.

## A match costs a page

A lookup that its index does not cover reads about 1,024 rows per match, so the share of the window depends on the key. Keys are drawn from random rows, which favors busy subscribers: 2% are machines, with about 1,200 rows in the three large loads and up to 106,000 in the 90 days of small ones.

- On the large loads, 0.01% of the window is 23 pages. Nine lookups in ten are about within that; the mean is not.
- The small loads have only 160,000 subscribers. The median device is in about 1% of the pages, and no filter can skip a page that holds the key. With 40 million subscribers, the same column reads 0.09%.
- The slowest 90-day lookups are the machines. One with 106,044 matches exceeded the hit limit, was answered by a base scan and took 320 to 375 ms.

Smaller pages would lower these shares, and a second sorted copy would remove the cost; [membership-filters.md](membership-filters.md) has the price of the copy. `INCLUDE` does the same for chosen columns.

The 90-day lookups at two commits, in ms. The earlier runs had eight cores and the later four, all shared, and each p99 rests on the few machine subscribers drawn:

| Commit | Index columns, p50 | p99 | All columns, p50 | p99 |
|---|---|---|---|---|
| 2ad6008 | 7.9 | 46, 61, 73 | 22 | 227 |
| 9b4b97c | 3.3 to 4.8 | 69, 83, 27, 122 | 14 to 19 | 246, 165, 169, 171 |

## Cost of loading each structure

One load of 80M rows × 13 columns at 2ad6008, with a warm JIT and one run each, took 15.4 s (114 storage CPU s) for the base layout with its filters, 19.9 s (146) with the index and 19.6 s (148) with the rollups instead.

## Rollup edges

A window that is not aligned to the rollup's hours reads its two partial hours from the base layout, whatever its length. That is 60% of a two-hour window, and by extrapolation 0.06% of 90 days of 80-million-row loads. On the small loads the rollup itself has 10.8% of the base's rows, since 20,000 rows an hour fall into 2,100 handset models.
