# The cost of a stored row of a rollup or index

## Problem

A rollup's row cost 3.5 to 4.4 µs here, and [5 to 7](rollup-building.md) with more columns. Its text keys were decoded and interned in the scan,
ranked for its run, hashed to be packed, hashed again in the merge, packed, and ranked a second time.

Figures are CPU seconds of one storage node with 4 cores, 3 GB of heap and one replica, for 40.2M rows of 40 columns in memory, after warm-up. Each rollup has six
aggregates. The machine's load average was 30 to 50, and the same build varied by up to 45%. Old (e02036e) and new ran alternately, twice each.

## Rollups

| Keys | Stored rows | Old | With the new merge and ranks | With the new scan too |
|---|---|---|---|---|
| Hour and three small keys | 60,617 | 2.0 to 2.5 | 2.2 | 1.5 to 1.8 |
| The same and region | 633,718 | 4.4 to 4.9 | 4.8, in its first run | 2.1 to 2.5 |
| Day, tower, city and region | 1.26M | 5.3 to 5.7 | | 3.5 to 4.2 |
| Day, city and four small keys | 7.73M | 29 to 32 | 21 | 9.0 to 13.1 |

The query of the first rollup takes 1.0 to 1.3 s, so its build costs under two such scans, and the old one about two. The cost of a row beyond that
scan fell from 3.6 to between 1.0 and 1.6 µs in the last rollup.

- **The merge sorts instead of hashing.** Equal keys are then adjacent. If none repeats, as after a backfill or among hourly loads, the fetched rows go straight to the encoder.
- **Keys are sorted by rank**: a text key through its dictionary, and a time divided by the width of its buckets. Four small text keys had each taken up to 63 bits of the radix sort.
- **A scan keeps only the numbers of a group's keys**, and decodes them once at the end. Up to 20 bits of numbers index an array, and up to 32 share a slot with the group's ID. States grow once per segment.

The first guess was that the merge and the sorts were the cost. After they were rewritten, half of the last rollup's samples were in the scan's search for groups.

Dropping the hash table at each new hour would keep it in the cache. It was rejected by estimate: segments of one day share their hours, and the repeated groups would cost more than the misses.

## Indexes

A third of CREATE INDEX was in the passes of the radix sort. Outside the cache, a pass is slow if it writes many streams. Nanoseconds per word, for 1.6M words:

| Key bits | Digits of 11 bits | First a partition by 5 bits | By 7 | By 11 |
|---|---|---|---|---|
| 23 | 28 | **9** | 14 | 20 |
| 43 | 37 | **21** | 26 | 30 |

`RowSorter` now partitions by 5 bits until a range fits the cache, also in loads and queries. A separate loop prefetches the strings of a chunk, which cut their gathering from 11 to 7% of the samples.

An index on a number took 12.5 to 14.0 s before and 8.8 to 11.4 after, in two alternations; a third showed no gain (11.7 and 12.5). One on a phone number showed none beyond the noise (21 to 26, and 22 to 23).
That leaves 220 to 280 ns a row, against a roofline near 30 for about ten passes over 24 bytes. The profile is now flat: a third is the run, a quarter the sort, and the rest gathers and encodes.
Sorting ties by time separately, to save the second word, was estimated at a tenth and not built.

## Loads

2.2M rows with an index and four rollups took 8.0 to 9.6 s before, and 7.1 to 8.1 after. A load still aggregates its decoded columns by hash, which is a fifth of its samples.
