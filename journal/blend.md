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

The last section has the conditions and totals. Loading 600 hourly loads and compacting them took under 4 minutes. Per class, three runs at 100 queries/s:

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

## Cost of the fixes after b457c9a

A first comparison suggested that the fixes cost the broker a third more CPU per query. A second one, on one shared data directory, did not reproduce
that, so no code was changed. The cause of the first result is unknown.

Each comparison ran on an otherwise idle machine of 32 cores (AMD EPYC, 128 GiB): three runs per build, alternating, release first. Both builds used the
newer build's driver and `SKIPLINE_DATA_SEED=5203`. "Short p99" is the driver's figure for searches, lookups and dashboards.

### First comparison: 0fb099b, one data directory per build

```sh
bin/rehearsal run DIRECTORY --rate 50 --duration 90 --warmup 40 --verify 8 --timeout 30 --query-seed 7
```

| Figure | b457c9a | 0fb099b |
|---|---|---|
| Broker CPU ms per query | 8.93, 9.96, 8.38 | 14.60, 12.05, 11.05 |
| Storage CPU ms per query | 148, 194, 166 | 189, 149, 141 |
| Short p99 ms | 203, 177, 130 | 355, 240, 261 |
| Short p99 ms, worst 10 s window | 931, 317, 311 | 1,037, 486, 802 |
| p50 ms of reference.dashboard | 11, 14, 11 | 13, 10, 11 |

No run had an error in its 4,582 queries or a wrong answer among the 8 verified. The ranges of broker CPU and short p99 do not overlap. The suspects were
the separate directories, JIT compilation, a few heavy queries merging on the broker, the new CPU accounting (ebf3390, 31a875a), access planning, the
binder, and noise.

### Second comparison: 7a47ce0, one data directory for both

7a47ce0 contains 0fb099b. The release loaded the directory, and the upgrade was never finalized.

```sh
bin/rehearsal run DIRECTORY --rate 50 --duration 50 --warmup 30 --verify 0 --timeout 30 --query-seed 7
```

Java Flight Recorder ran in both builds' brokers. Thread CPU comes from `/proc/PID/task/*/stat`, over 45 s that start 33 s after the driver does.

| Figure | b457c9a | 7a47ce0 |
|---|---|---|
| Broker CPU ms per query | 18.43, 14.56, 15.91 | 17.43, 14.26, 14.80 |
| Storage CPU ms per query | 175, 168, 190 | 180, 171, 156 |
| Short p99 ms | 396, 302, 276 | 333, 262, 286 |
| Short p99 ms, worst 10 s window | 1,295, 363, 1,161 | 509, 748, 403 |
| Broker CPU s, whole process | 43.0, 33.9, 37.5 | 40.5, 33.8, 33.1 |
| Session threads | 16.4, 13.6, 15.5 | 15.4, 13.5, 13.0 |
| JIT compiler threads | 10.5, 7.2, 6.1 | 8.5, 5.8, 6.9 |
| RPC client threads, query and bulk | 6.6, 6.0, 7.3 | 6.9, 6.5, 5.8 |
| G1 concurrent and worker threads | 4.3, 2.8, 4.4 | 4.4, 3.7, 3.2 |
| `cpu-sampler` thread | 0.67, 0.61, 0.68 | 0.71, 0.60, 0.58 |

- **The ranges overlap in every row.** The median broker CPU is 14.8 ms against the release's 15.9, which is no gain either: one build's runs differ by up to 27%.
- **The profiles agree.** Grouped by the innermost Skipline class, `Batch` and `KeyRange` lead all six recordings, with 67 to 101 of 1,211 to 1,463 samples each.
  `KeyRange`, in the optimizer, has 67, 92 and 101 in the release and 75, 73 and 81 in 7a47ce0.
- JIT compilation still takes 16 to 24% of the broker's CPU after the warm-up, and varies by 4 s between runs of the release.
- **What this does not show.** The second comparison also changed the commit, the warm-up, the duration and the verification, and added the recorder. The release
  itself cost 15.9 ms instead of 8.9, so the two tables cannot be compared, and the separate directories are not proven to be the cause. A regression
  in a rare query that only the longer run sends, or in fully compiled code, could be missed. The test for that is the first command on one shared directory.
- A local cluster's broker runs G1, while `server --role broker` selects ZGC. The rehearsal's tail latencies therefore include pauses that a deployed broker may not have.

## After learning, radix aggregation, encoded text and narrow scans

The next section has b457c9a against 5778508 on the held-back templates. Each change's own gain is in learned-rollups.md, radix-aggregation.md, encoded-text.md,
narrow-scans.md and fixed-costs.md. The baseline above, on the tuning templates, was:

| b457c9a | 100 queries/s | 300 queries/s |
|---|---|---|
| Storage CPU ms per answered query, loads included | 137, 122, 146 | 53, 52, 54 |
| Broker CPU ms per answered query | 10.1, 8.3, 9.6 | 7.1, 6.1, 9.6 |
| Failed queries | 0.61%, 0.26%, 0.07% | 5.8%, 3.6%, 4.2% |
| Short queries' p99, ms | 813, 376, 263 | failed, 5,209, failed |
| CPU share of the costliest 1% | 71%, 70%, 71% | 67%, 70%, 47% |

That was an AMD EPYC virtual machine with data seed 4101, query seed 7, runs of 60 s and a 15 s timeout. All 60 sampled answers were right.

- **The held-back half costs the release half as much as the tuning half,** 63 against 122 to 146 ms, with another data seed. The largest gain, six times on
  `aggregate_of_aggregates`, is on a tuning template, so the tuning half overstates the progress.
- **The queries' own CPU halved, and the processes' did not.** Work outside the queries was 8 to 11 ms a query on the release and 11 to 31 now. Builds of learned
  data are the likely cause; the run was not profiled.
- **600 queries/s fail about as often as before,** although the storage processes used 19 to 25 ms a query instead of 26 to 28, and so 11 to 14 of their 16 cores.
  Nearly all failures were refusals for overload. The costliest 1% of the queries now take 65% of the CPU. Admission and those queries come next.
- The comparison should have had a third side with learning off, which became the default after it began.

Broker CPU was within 18% of the release's in every pair of runs, on either side, so the rise of a third in the first comparison above has not recurred.

## Commit 5778508 on the held-back templates

Release b457c9a and commit 5778508 on the [rehearsal](../docs/benchmarks.md#the-rehearsal), on an otherwise idle machine of 32 cores: 160 million rows × 40 columns, three
replicas in the page cache, result caches on, loads committing, the held-back templates and data seed 6307. The builds took turns, three runs each, with query
seeds 901 to 903. All 48 sampled answers were right.

```sh
bin/rehearsal run DIRECTORY --templates held-back --rate 100,600 --duration 40 --warmup 35 --timeout 15 --verify 4 --query-seed SEED
```

5778508 had [learning](../docs/learning.md) on, with looser limits than 70493c4's. Its first run began with nothing learned, and each run includes builds.

| | b457c9a | 5778508 |
|---|---|---|
| **100 queries/s:** storage CPU ms per query, loads and builds included | 63, 63, 63 | 63, 35, 42 |
| The queries' own share of that | 55, 53, 53 | 32, 25, 28 |
| Broker CPU ms per query | 8.9, 6.7, 7.6 | 9.4, 5.7, 6.3 |
| Short queries' p99, ms; no query failed | 207, 257, 200 | 163, 83, 135 |
| **600 queries/s:** failed queries of about 24,000; **no run met the limits** | 1,291, 1,463, 1,469 | 1,650, 609, 1,212 |
| One backfill of all rows, s | 169 | 141 |
| All replicas after the runs, GiB | 25.1 | 29.7 |

## Release f259730 at production density

Commit f259730: 60 storage machines of 4 cores, five brokers, 3.7 billion rows × 40 columns at production's rows per hour
and core, three replicas, a subscriber index, two rollups and caches on. These are single runs of 25 to 50 s, with data and queries from
outside this project. The p99 limits are 1 s for short queries and 10 s for long ones.

| Traffic | Within the limits | Outside them | CPU ms per query |
|---|---|---|---|
| Like the reference mix | 600 queries/s, once warm | 1,200/s | 150 |
| Care and fraud lookups | 300/s | **600/s: 20% failed** | 490 |
| Drill-down | At no rate tried | **30/s: a long p99 of 14 s; 300/s: 4% failed** | 820 to 950 |
| BI | At no rate tried | **30/s: memory errors and a timeout; 300/s: 6% failed** | 1,000 to 2,600 |

## Commit 70493c4 with learning off

On one directory that b457c9a had loaded, with the held-back templates and three alternating runs of 25 s, storage CPU at 100 queries/s fell from 62, 68 and 73 ms to 42, 51 and 44.
At 300 queries/s, refusals among 7,500 queries went from 259, 64 and 69 to **117, 120 and 265**, with only half of the cores busy. [admission.md](admission.md) traces that to routing.
