# Figures that the manual gave before 0.2.0

The performance page now has only the figures of the final code. These are the ones that it replaced.

## The blend

Release b457c9a and commit 1717cad on the [rehearsal](../docs/benchmarks.md#the-rehearsal), on an otherwise idle machine of 32 cores: 160 million rows × 40 columns, three
replicas in the page cache, result caches on, loads committing, the held-back templates and data seed 9127. The builds took turns, three runs each, with query
seeds 911 to 913. All 36 sampled answers were right.

```sh
bin/rehearsal run DIRECTORY --templates held-back --rate 300,600 --duration 65 --warmup 20 --timeout 15 --load-interval 60 --verify 3 --query-seed SEED
```

1717cad began with nothing [learned](../docs/learning.md), kept what it learned between its runs, and was still building in the last. **No run of either build was free of errors.**

| | 300 queries/s: b457c9a | 1717cad | 600 queries/s: b457c9a | 1717cad |
|---|---|---|---|---|
| Failed queries, of about 19,500 and 39,000 | 1,114, 101, 188 | 103, 1, 27 | 3,655, 1,199, 1,705 | 1,189, 269, 123 |
| Short queries' p99, ms | failed, 427, 690 | 306, 143, 174 | failed, 1,394, 2,824 | 341, 198, 136 |
| Storage CPU ms per answer, loads and builds included | 46, 45, 50 | **52**, 43, 46 | 27, 27, 26 | 27, 26, 23 |
| The queries' own share of that | 43, 39, 46 | 25, 26, 30 | 27, 26, 26 | 17, 19, 18 |
| Broker CPU ms per answer | 8.0, 6.1, 7.3 | **9.2, 7.4, 7.9** | 4.4, 4.7, 4.3 | **6.2, 5.6, 5.0** |

One backfill took 228 s on the release and 174 s on 1717cad. After the runs, their directories had 25 and **44** GiB.

## At production density

These clusters have production's 16,700 rows an hour per storage core, 40 columns, three replicas, nothing declared, caches and learning on, and 2,200 connections.
They ran the tuning templates with a 15 s timeout and a load every minute, on virtual machines of which some lost half of their CPU to their hosts.
Each row is one run, after four minutes or more of learning. `journal/time-budget.md` shows where the time went.

| Cluster | Traffic | Failed | Short p99, ms | Storage CPU ms per answer |
|---|---|---|---|---|
| 30 nodes of 4 cores, 1.9 billion rows, commit 3c8f6cc | Reference, 900/s | 0 | 370 | 62 |
| | Care, 900/s | **0.04%** | **1,277** | 60 |
| | Blend, 300/s | **1.2%** | **1,365** | 249 |
| 300 nodes of 2 cores, 6.0 billion rows, commit 1db30b7 | Blend, 50/s | **0.9%** | **10,561** | 6,392 |
| | Blend, 600/s | **25%** | **failed** | 1,084 |

The CPU time includes builds, which were still running. On 300 nodes, groupings by subscriber took the most CPU, and one slow broker had the slowest queries.

## Cost of the correctness fixes

Release f259730 and commit 975de37, three runs each in turn, on one otherwise idle machine of 32 cores: six storage nodes, three replicas and
20M rows × 40 columns in the page cache, with caches on. Each run starts a new cluster, runs `generate --seed 71 --create-schema --load --loads 96`
and then `bench --seed 71 --rate 600 --duration 45`. No query failed, and all 600 sampled answers were right.

| | f259730 | 975de37 |
|---|---|---|
| CPU ms per query, all nodes | 9.8, 9.9, 10.1 | 9.0, 9.8, 9.3 |
| Short queries' p99, ms | 26, 32, 32 | 27, 32, 34 |
| The same in the worst 10 s | 29, 43, 39 | 42, 42, 67 |
| Slowest query, ms | 301, 271, 301 | 522, 495, 321 |
| A load during the queries, s | 0.42, 0.35, 0.34 | 0.46, 0.45, 0.43 |
| CPU seconds of the whole run | 1,353, 1,293, 1,281 | 1,399, 1,384, 1,368 |

The first run of 975de37 includes a rebuild. The cheapest full scans take up to 1.7 times as long, because every read verifies its checksums.

## Query shapes

A ratio is the CPU time of the cheaper of ClickHouse and DuckDB over Skipline's, from the median of three alternating runs. Commit 5778508 ran on 8 cores of a
busy machine, with one replica in memory, caches and learning off, 15M call records × 40 columns and scale factor 1. All answers were equal.

```sh
bin/skipline bench shapes --data-directory DIRECTORY --seed 8819 --query-seed 4242 --loads 72 --templates held-back --warmup-passes 2 \
  --jvm-option storage:-Xmx6g --shape '^(ssb|tpch|clickbench|random|derived|relational|bi|drill-down)[.]'
```

| Suite | Geometric mean | Shapes under 0.7 | Worst |
|---|---|---|---|
| Random aggregates with small keys | 5.4 | 0 of 48 | 0.77 |
| The same with a computed or joined key | 5.5 | 0 of 20 | 0.71 |
| Joins, windows and subqueries | 4.1 | 0 of 33 | 0.80 |
| Held-back BI templates | 2.2 | **1** of 13 | 0.59 |
| Held-back drill-down templates | 3.3 | 0 of 4 | 2.6 |
| ClickBench's shapes, on generated data | 1.35 | **8** of 43 | 0.17 |
| SSB | 1.32 | **1** of 13 | 0.64 |
| TPC-H | 1.27 | **1** of 22 | 0.61 |
| Every function, operator and aggregate; one run on 40M rows at commit de8fe03 | 3.6 | **128** of 597 | 0.024 |

Only the held-back rows are free of tuning: the engine was profiled on the other suites, with other data and seeds.

## Release f259730

These have not been repeated on the current code. The reference mix is the traffic that the engine was tuned on, and
`bench compare` now gives ClickHouse faster settings than it had here.

| Figure | Conditions | Result |
|---|---|---|
| Reference mix, CPU of the cheaper of ClickHouse and DuckDB over Skipline's | `bench compare`; 32 cores, 101M rows × 40 columns in memory, one replica, three alternating runs | 18.6; 10.3 with caches off |
| The same | 10M rows × 250 columns | 10.1; 9.0 with caches off |
| Reference mix at 600 queries/s, p99 of searches, lookups and dashboards | 300 one-core machines, 3.0 billion rows × 40 columns, three replicas, loads committing, one run of 10 minutes | 131 to 201 ms; the busiest node used 1.06 times the mean CPU |
| Its highest rate within the limits | The same, for 15 to 35 s | 2,400 queries/s; 600 with caches off |
| The same mix at production's 80M rows an hour | The same machines, one day of data, cold caches | **Limits missed at 50 queries/s** |
| One load of 80M rows × 250 columns | An index, a rollup and three replicas; three runs | 104 to 119 s on 32 cores; 55 to 61 s on 64 |
| Bytes per row, with an index and four rollups | 40 columns; 250 columns | 63; 226, which is 1.21 and 1.13 times zstd Parquet |
| Export of 1M rows × 40 columns by `COPY TO` | Four cores, three runs | 1.7 to 2.4 s. Drivers take 4 to 6 s of their own CPU, so use `COPY`. |
| Planning a 7-day search, p99 | `bench catalog`; 11.4M chunks, simulated storage nodes, two runs | 1.2 ms; 5 to 8 ms just after a commit |
| Longest query with two storage nodes down | 26 machines, about 200 queries/s | 0.8 to 5.9 s |
| Restart of all 300 nodes at once | | A median of 12 s per query for the first 30 s. Prefer a [rolling restart](../docs/operations.md#rolling-restart). |
