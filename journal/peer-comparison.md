# Giving ClickHouse and DuckDB their best configuration

## Problem

A ratio against a badly configured peer means nothing. The peers' layouts were therefore tuned first, before Skipline could run a query.

All figures here: ClickHouse 26.7.2 (chdb 3.4.0) and DuckDB 2.0.1; 20.2 million rows of 40 columns in 48 loads; page cache warm; result caches off; CPU ms per query; one run each on a busy 32-vCPU EPYC machine. Repeats of one statement differed by up to 1.8x, so only large differences count.

## Sort key

Both peers keep each event day together. The same 300 queries per short class and 60 per long class ran on every layout.

| Engine | Order within a day | Dashboard | Search | Subscriber | Identifier | Long range | Ad hoc | High cardinality | Weighted by the mix |
|---|---|---|---|---|---|---|---|---|---|
| DuckDB | hour, tower, time | 37 | 21 | 6.4 | 344 | 160 | 152 | 540 | 76 |
| DuckDB | tower, time | 57 | 8.6 | 7.4 | 366 | 156 | 171 | 719 | 89 |
| DuckDB | **6 hours, tower, time** | 37 | 11 | 7.0 | 310 | 153 | 144 | 552 | 72 |
| ClickHouse | hour, tower, time | 93 | 34 | 15 | 32 | 269 | 402 | 734 | 118 |
| ClickHouse | tower, time | 115 | 16 | 16 | 34 | 335 | 458 | 847 | 136 |
| ClickHouse | **hour, tower, time; granules of 2,048** | 87 | 24 | 14 | 36 | 344 | 393 | 707 | 117 |

A time bucket first helps dashboards, whose windows start at any second; tower first helps searches.

## ClickHouse codecs

ClickHouse spent 20 ns on a row of a simple scan, which looked wrong. Wrong guesses, none of which changed it beyond the noise: typed time literals, `pread` or `mmap` reads, the uncompressed-block cache, single-step PREWHERE, no query condition cache. Turning PREWHERE off was about 1.7x slower. The cause was the default LZ4 codec on integer columns:

| Codec | Filtered average, 10 million rows | Filtered grouping | Bytes/row (7 columns) |
|---|---|---|---|
| LZ4 (default) | 225, 251 | 239, 255 | 12.7 |
| **T64**, with uncompressed dictionary codes | 79, 96 | 135, 136 | 10.3 |
| None | 74, 86 | 126, 132 | 24.5 |

The comparison uses T64. With the default, Skipline's lead on scans would have looked two to three times larger. The sort keys above were measured with LZ4.

## Rollups and the subscriber index

DuckDB has no rollups, and a ClickHouse aggregate projection cannot serve a filter on the raw time column. So the benchmark client rewrites each covered query into whole buckets from a summary table plus edges from the base table, as Skipline's planner does. The rewrite's CPU time is not charged to the peer.

Neither peer is given a thin index with a fetch from the base table. Each gets a subscriber-sorted copy of all 11 columns that the lookups use. That favours the peers' queries, and costs them load time and space.

## Fixed costs

`SELECT 1` costs about 2.7 ms in DuckDB and 4 ms in ClickHouse through their Node.js bindings; the main Node.js thread accounts for about 1 ms or less of each. `bench compare` prints this row so that a reader can subtract it. It matters only for the subscriber and search classes.

On an idle machine the same statement costs 0.7 and 1.1 ms, so the figures above are inflated by the machine's load.

## A DuckDB optimizer rule

At 100 million rows DuckDB's search class rose from 11 to 72 ms. Late materialization was a wrong guess. The `partitioned_execution` rule turned sorted searches into a union. With it disabled, the same 78 searches cost 13 ms instead of 49, dashboards 125 instead of 117, ad-hoc queries 250 instead of 270, and 12 long-range queries 1,318 instead of 1,119. The comparison disables it.

## Filling the caches

Production sends two million queries between loads, so caches are normally full. The comparison first sends every engine the same earlier traffic. A peer's cache is keyed by SQL text, so it runs only the earlier queries that recur among the measured ones; the result is the same. The published runs used 30,000 queries, 50 s of production traffic, which leaves Skipline's rarer saved reports uncached.

## Why the mix was at 6.5x at commit 342f763

Uncached, long-range queries are half of Skipline's 57 ms (7% × 407 ms), and that is its weakest class, at 1.9x. Ad-hoc and high-cardinality queries rarely repeat, and cost 10 ms of the mix uncached. A ratio of 10 allows 14 ms in all; the cached mix takes 22.

## Rehearsal after the decoding changes

Commit a3271f2 with batches of 2 KiB in the packed filter; 100.8 million rows of 40 columns, one replica, data in memory; 8 clients on 8 vCPUs of a machine at a load average of about 50; two alternating runs, CPU ms per query.

| | Skipline | DuckDB | Ratio |
|---|---|---|---|
| Dashboard | 5.8, 7.0 | 43, 44 | 6.8 |
| Search | 2.1, 2.1 | 10, 10 | 4.9 |
| Subscriber | 1.7, 1.9 | 5.3, 5.5 | 3.1 |
| Identifier | 2.5, 2.7 | 688, 746 | 278 |
| Long range | 72, 89 | 416, 643 | 6.6 |
| Ad hoc | 19, 22 | 204, 310 | 13 |
| High cardinality | 71, 132 | 435, 544 | 4.8 |
| Mix, caches off | 12.6, 12.8 | 116, 118 | 9.2 |
| Mix, caches on | 5.6, 8.1 | 106, 109 | 15.8 |

An earlier rehearsal, at 6eb72a0, gave only 1.3 for the subscriber class. The checks of the page cache that came with cold reads were suspected, but they are still there. That run of the class lasted 0.2 s, less than one cycle of the broker's collector; since b439207 it has 30 times the queries.

On 10.1 million rows of 250 columns, under the same conditions, the subscriber class was at 2.1 (1.4 and 1.7 ms against 3.2) and the cached mix at 10.3 (2.9 against 30). Both are decided by the fixed cost of a query.

## The fixed cost of a lookup

A profile of subscriber lookups on the wide table is flat. The broker takes 54% of the CPU, the storage node 33% and the catalog 12%. No Java method has over 3% of the broker's samples; thread wake-ups and socket calls have about a third. So the number of round trips is what can be saved. Each row is `bench compare --class subscriber` against the previous build, three alternating runs of 3,000 queries in each of two uncached passes; two identical builds differed by up to 5%.

| Change | Before, CPU ms | After | Kept |
|---|---|---|---|
| Rounds of a LIMIT sized by index hits instead of part rows: four requests per three lookups instead of six | 1.55 (1.37–1.77), 1.45 (1.41–1.48) | 1.40 (1.24–1.53), 1.36 (1.23–1.47) | Yes |
| One client event loop instead of four, for fewer wake-ups | 1.55 (1.51–1.58), 1.49 (1.26–1.65) | 1.52 (1.36–1.79), 1.33 (1.26–1.42) | No: within the noise, and one loop would limit a broker of 300 nodes |

## Result

At dc06606 on the idle machine, the cached mix is at 18.6 on 40 columns and 10.1 on 250, and the weakest class at 3.7 and 3.4. Most of the gain over 342f763 is in long-range (407 to 97 ms), ad-hoc (67 to 22) and high-cardinality queries (223 to 63), though the data seeds differ; see aggregation-kernels.md and large-aggregations.md. The wide table has a tenth of the rows, so the fixed cost of about 1 ms is a third of its mix.

One attempt at these figures timed out while loading. ClickHouse's `OPTIMIZE TABLE ... FINAL` merged one partition at a time, for some 700 CPU seconds; the comparison now merges them in parallel.

## The highest rate on one machine

Three runs at 3,000 queries/s failed while a test build used most cores. The repeat (ac3e624, seed 44, fixed 8 GB
heaps) gave these p99 of short queries, in ms. The first run began at a load average of 130, whose source was not found.

| Queries/s | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| 2,600 | 609 | 52 | 93 |
| 3,000 | 836 | 133 | 84 |
| 3,400 | 117 | 351; 180 refused | 67 |
| 3,800 | 3,191 refused | 1,950 refused | 301; 34 refused |

The refusals came from the broker's queue for medium scans, at about 23 busy cores plus the driver's.

## Lower ratios at 0.2.0

A run on a very busy machine, with new seeds and only 95 shapes, gave 0.78 for SSB, 1.03 for TPC-H, 1.09 for ClickBench and 1.41 for BI, against 1.32, 1.27, 1.35 and 2.2 at 5778508.
On an otherwise idle machine, a798404 and 5778508 then alternated, once per configuration, on 8 cores each:

| Speed of a798404 over 5778508 | SSB | TPC-H | ClickBench |
|---|---|---|---|
| Two warm-up passes | 1.04 | 1.04 | 0.99 |
| Five | 0.93 | 0.98 | 1.01 |

So the code did not get slower. With these seeds, both commits had 1.45 to 1.49 for BI, so the earlier 2.2 depended on its seeds or conditions. SSB took 54 CPU ms after two passes and 35 after five,
so warm-up may explain its ratio. The peers' runs of the three public suites timed out there, and the earlier ratios are unconfirmed. The manual gives the new, lower ones.
