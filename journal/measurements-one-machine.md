# Measurements on one machine, up to f259730

Measured figures, each with its conditions. [Benchmarks](../docs/benchmarks.md) describes the data, the query mixes and the commands.

## Against ClickHouse and DuckDB

Commit dc06606, ClickHouse 26.7.2 and DuckDB 2.0.1 on an otherwise idle 32-vCPU EPYC machine, with one replica and the data in memory. Skipline has three catalog members, one broker and one storage node, and all five count. The peers are [tuned, and given equivalent rollups, indexes and caches](../docs/benchmarks.md#comparison-with-clickhouse-and-duckdb). All 164,160 pairs of answers agreed.

```sh
# The wide table: --columns 250 --rows-per-load 210000 --loads 48
bin/skipline bench compare --data-directory data/compare --seed 21 --rows-per-load 420000 --clients 24 \
  --warmup 10 --class-queries 120 --mix-queries 2400 --cache-warmup-queries 30000 \
  --jvm-option=broker:-Xmx16g --jvm-option=storage:-Xmx16g
```

Each cell is CPU ms per query: the mean of three alternating runs with new queries, then the range. Classes have caches off. The ratio is the faster peer over Skipline; the targets are 2 for a class and 10 for the mix with caches.

| 100.8M rows × 40 columns, 10 days | Skipline | ClickHouse | DuckDB | Ratio |
|---|---|---|---|---|
| Dashboard | 5.9 (4.9–6.6) | 67 (60–72) | 47 (38–54) | 7.9 |
| Search | 1.8 (1.7–1.9) | 16 (16–16) | 9.6 (9.2–9.8) | 5.4 |
| Subscriber | 1.6 (1.4–1.6) | 9.0 (8.9–9.1) | 5.7 (5.4–6.2) | 3.7 |
| Identifier | 2.4 (2.3–2.5) | 64 (60–67) | 847 (709–959) | 26.8 |
| Long range | 97 (78–109) | 1,039 (995–1,125) | 749 (692–790) | 7.7 |
| Ad hoc | 22 (20–24) | 404 (354–474) | 211 (191–235) | 9.6 |
| High cardinality | 63 (60–65) | 496 (405–549) | 513 (452–573) | 7.9 |
| Mix, caches off | 14 (13–16) | 150 (139–164) | 146 (137–157) | 10.3 |
| Mix, caches on | 6.3 (5.9–6.7) | 118 (109–126) | 126 (119–135) | 18.6 |

| 10.1M rows × 250 columns, 2 days | Skipline | ClickHouse | DuckDB | Ratio |
|---|---|---|---|---|
| Dashboard | 3.3 (3.1–3.5) | 35 (33–37) | 21 (21–22) | 6.5 |
| Search | 1.2 (1.1–1.3) | 14 (14–15) | 6.5 (5.9–6.7) | 5.5 |
| Subscriber | 1.1 (1.0–1.1) | 7.9 (7.8–8.2) | 3.6 (3.5–3.7) | 3.4 |
| Identifier | 1.2 (1.1–1.3) | 22 (21–24) | 171 (143–196) | 17.8 |
| Long range | 12 (9.8–15) | 114 (101–131) | 99 (79–122) | 8.2 |
| Ad hoc | 11 (9.0–14) | 145 (141–151) | 86 (79–90) | 7.9 |
| High cardinality | 37 (36–38) | 290 (278–311) | 298 (256–357) | 7.9 |
| Mix, caches off | 4.4 (4.1–4.7) | 47 (45–50) | 40 (36–42) | 9.0 |
| Mix, caches on | 3.3 (3.0–3.8) | 40 (39–41) | 34 (33–35) | 10.1 |

- The wide table's 10.1 is within the spread of its runs: Skipline's worst run is 8.9 times as fast as DuckDB's mean.
- The seed also determines the saved dashboards and reports. With seed 33, on another machine, Skipline's mix [cost 10 ms](#against-the-baseline) instead of 6.3; the peers were not run there.
- Both tables are shorter than a month, so a long-range query covers the whole table.
- `SELECT 1` costs 0.37, 1.16 and 0.75 ms.

| Loading such tables, one run at commit b4df2e5 | Skipline | ClickHouse | DuckDB |
|---|---|---|---|
| 40 columns: rows per core-second, without and with full compaction | 123,000; 80,000 | 79,000; 51,000 | 65,000 |
| 250 columns: the same | 38,100; 28,100 | 24,800; 13,300 | 18,900 |
| 40 columns: bytes per row (zstd Parquet: 51.6) | 63.4 | 117 | 91 |
| 250 columns: bytes per row (zstd Parquet: 200) | 226 | 592 | 366 |

These include every index and rollup, and the peers' wider subscriber copy. The peers' codecs were chosen for scan speed, not size. Skipline started with a cold JIT. [Loads](#loads) has warm figures.

## Against the baseline

The baseline, commit 7deb560, is the first version that ran the whole mix. It alternated three times with commit dc06606 on an idle 32-vCPU EPYC machine, on the same queries. The command is the one above with `--seed 33 --warmup 5 --runs 1`, and `--engines baseline --baseline-launcher FILE` or `--engines skipline`.

| CPU ms per query, 100.8M rows × 40 columns | Baseline | Now | Ratio |
|---|---|---|---|
| Dashboard | 13 (12–15) | 8.7 (7.8–9.4) | 1.5 |
| Search | 1.8 (1.7–2.0) | 1.6 (1.5–1.7) | 1.1 |
| Subscriber | 1.6 (1.4–2.0) | 1.2 (1.2–1.3) | 1.3 |
| Identifier | 2.5 (2.3–2.6) | 1.8 (1.5–2.1) | 1.4 |
| Long range | 329 (313–363) | 157 (150–167) | 2.1 |
| Ad hoc | 86 (51–136) | 44 (34–54) | 2.0 |
| High cardinality | 986 (843–1,122) | 92 (89–96) | 10.7 |
| Mix, caches off | 56 (53–60) | 20 (18–25) | 2.7 |
| Mix, caches on | 38 (32–42) | 10 (7.8–11) | 3.7 |
| That mix's p99 latency with 24 clients, ms | 1,112 to 3,677 | 71 to 100 | |

Two of the baseline's queries failed on its 1 GiB limit for a message.

## One machine at 600 queries/s

Commit dc06606 on the machine of the peer comparison, with the driver beside the cluster: one storage node, 40 columns, data in memory, caches on, 2,200 connections and a load every 10 s. The table grew from 113 to 130 million rows. Broker and storage node have [fixed heaps](../docs/deployment.md) of 8 GB.

```sh
bin/skipline cluster start --data-directory data/serve --storage-nodes 1 \
  --jvm-option={broker,storage}:{-Xms8g,-Xmx8g,-XX:+AlwaysPreTouch}
export SKIPLINE_URL=$(bin/skipline cluster url --data-directory data/serve)
bin/skipline generate --create-schema --load --loads 240 --seed 21 --rows-per-load 420000
# Then with --rate 1800,2200,2600 --duration 20
bin/skipline bench --seed 21 --rows-per-load 420000 --connections 2200 --load-interval 10 --clients 24 --rate 600
```

| p99 in ms, by run | 600 queries/s | 2,600 queries/s | 600 queries/s, default heaps |
|---|---|---|---|
| Dashboard (target 100 at 600 queries/s) | 37, 30, 36 | 47, 52, 53 | **158**, **187**, 47 |
| Search (100) | 17, 15, 21 | 37, 43, 42 | **138**, **147**, 32 |
| Subscriber (100) | 16, 14, 22 | 38, 44, 42 | **145**, **206**, 48 |
| Identifier (100) | 16, 14, 23 | 45, 47, 46 | **141**, **213**, 34 |
| Long range | 47, 39, 43 | 60, 66, 77 | 151, 191, 61 |
| Ad hoc | 65, 57, 75 | 94, 93, 101 | 221, 293, 133 |
| High cardinality | 186, 172, 173 | 204, 208, 224 | 248, 403, 214 |
| The first four, during a load | 28, 24, 23 | | 38, 125, 94 |
| The first four, in the 2 s after a commit | 37, 23, 40 | | 257, 364, 148 |
| CPU ms per query, loads and compaction included | 9.4, 8.1, 8.7 | 6.5, 7.0, 6.9 | 10.2, 9.5, 9.8 |

No query failed, 91 to 94% of the SQL texts were distinct, and all 90 answers sampled at 600 queries/s were right. Builds ran beside the third run of the first column for about 20 s.

The default heaps grow from 3 GB on demand, and missed the target in the first two runs after a start. The likely cause is this virtual machine's slow page faults: on one that keeps its memory, default heaps gave 40, 48 and 51 ms for the first four classes together.

The highest rate within the limits is 3,000 queries/s. Three more runs (commit ac3e624, `--seed 44`, 20 s per rate) met them there, with a p99 of 836, 133 and 84 ms for the first four classes; the first began at a load average of 130. At 3,400 one run had queries refused, and at 3,800 all did.

## Scan kernels

`bin/microbenchmark ScanBenchmark -wi 5 -i 6` scans 134 million rows through the storage node's executor on one core. Each ceiling is a bare loop over 16-bit arrays outside the heap; the target is half of the design figure. Three runs at commit dc06606 on an idle machine:

| Billion rows per second | Engine | Ceiling: design figure; in these runs | Share of the design figure |
|---|---|---|---|
| Range filter and count | 3.9, 3.8, 3.7 | 7.4; 5.2 to 7.5 | 50 to 53% |
| Sum and count over 2,048 groups | 0.58, 0.54, 0.57 | 1.2; 1.0 to 1.3 | **45 to 48%** |

Unlike the bare loops, the engine copies and unpacks 11-bit values, tests them for overflow and builds a row bitmap. On a second machine, under other load, the same benchmarks gave 3.0 to 6.5 and 0.52 to 0.81.

The next tables are from `bin/microbenchmark 'Encoding|BitPacking|DenseKernel' -w 1s`: one run on a shared 32-vCPU EPYC machine (AVX-512) at a load average of about 35. Each column has 524,288 generated rows, which fit the CPU caches. `bin/microbenchmark -l` lists the other kernels' benchmarks.

| Encoding | Column | Filter, ns/row | Decode, ns/row | Encode, ns/row | Open a chunk and read one row, ns |
|---|---|---|---|---|---|
| Packed, 64 bits | `call_id` | 0.23 | 0.32 | 17 | 284 |
| Common divisor | `start_time` | 0.15 | 0.33 | 3.7 | 213 |
| Run length | `tower_id` | 0.02 | 0.54 | 2.5 | 259 |
| Patched | `duration_seconds` | 0.26 | 0.38 | 3.2 | 317 |
| Sparse | `drop_cause` | 0.15 | 0.23 | 1.2 | 247 |
| Decimal floats | `signal_quality_db` | 0.07 | 0.48 | 6.0 | 161 |
| Dictionary of doubles | `packet_loss_ratio` | 0.28 | 0.63 | 2.6 | 316 |
| Text dictionary | `call_type` | 0.05 | 0.10 | 3.9 | 185 |
| Text dictionary with symbols | `service_host` | 0.21 | 0.30 | 41 | 477 |
| Text pattern | `callee_number` | 0.28 | 5.5 | 63 | 374 |

The filter tests equality. Text with a dictionary is decoded to its codes. Encoding includes synopses and membership filters.

| Kernel, in the L1 cache | ns/row |
|---|---|
| Range test on 3, 12 and 23 bits | 0.05, 0.04, 0.10 |
| Unpacking those widths: all rows; a random half | 0.06 to 0.07; 0.16 |
| Integer sum and count: one group; 2,048 groups | 0.09; 0.49 |
| Compensated sum of doubles: the same | 0.18; 1.8 |
| Maximum: the same | 0.08; 0.41 |

## Under faults

`bench history record` at commit ac3e624 on 26 virtual machines: 18 one-core storage nodes in three zones and one that joined later, three one-core catalog members, three two-core brokers and a client. Three tables of about 3 to 6 million rows had 8 columns, an index, a rollup and three replicas, and fit in memory. Loads, replacements, removals, index builds, compaction, retention and rebalancing ran throughout, and 35% of the queries had caches off. The machines talk through tunnels that use their cores, and their speeds can differ by a factor of two.

In 15 minutes, 49 faults, 692 acknowledged writes and 132,888 checked queries had **no violation** of the [guarantees](../docs/guarantees.md). Each row below is one episode at about 200 queries/s, from the fault through the recovery. Latencies leave out the one query in 300 that groups the whole table by device, which took up to 3.6 s with no fault and up to 17 s with one.

| Fault | Answered | Failed | p99, s | Longest, s (goal: 1) |
|---|---|---|---|---|
| None | 3,773 | 0 | 0.23 | **1.2** |
| Two storage nodes killed | 5,857 | 0 | 0.27 | 0.8 |
| Two paused for 10 s | 3,410 | 0 | 0.20 | 0.95 |
| Two lose power | 5,599 | 0 | 0.18 | 0.9 |
| Two return with empty disks | 4,974 | 0 | 0.39 | **5.9** |
| One is down for 45 s | 10,422 | 0 | 0.45 | **3.9** |
| One is cut off from 9 of its peers for 30 s | 9,599 | 0 | 0.13 | **1.1** |
| One joins | 4,593 | 0 | 0.29 | **2.0** |
| One is drained | 4,580 | 0 | 0.23 | **2.2** |
| 2% packet loss | 4,909 | 0 | 0.34 | **2.8** |
| Catalog leader killed | 4,285 | 0 | 0.27 | **1.05** |
| Catalog leader paused | 3,763 | 0 | 0.24 | 0.9 |
| A catalog member returns with an empty disk | 4,737 | 0 | 0.22 | **1.4** |
| A zone is cut off for 15 s | 3,526 | 25, on its broker | 0.28 | **5.3** |
| A one-way partition cuts a broker off from two catalog members | 2,362 | 26, on that broker | 3.2 | **4.3** |
| A broker is killed | 3,531 | 1,011, on that broker | 0.68 | **2.0** |
| 12 of 18 storage nodes killed | 4,077 | 2,395 | 1.2 | **6.4** |
| All catalog members lose power while their disks are slow | 3,974 | 79 | 0.40 | **1.75** |
| All servers lose power | 4,020 | 3,938 | 1.3 | **11.4** |

After the last two faults, queries succeeded again 16 and 18 s after the processes were started, with no other action. Writes recover more slowly than queries. While one node was cut off from its peers, six writes took 19 to 39 s and ended only after the partition did.

`bench faults` adds corrupt, full and rolled-back disks, clock skew and catalog restores on one machine. Five runs between commits a3271f2 and 3d12d40 had 238 faults and 201,646 checked queries, and violated no guarantee. [The journal](fault-testing.md) has every run, and [capacity](measurements-300-machines.md) has faults on 300 machines.

## Cold data

Commit b4df2e5 on four cores of a shared 32-vCPU EPYC machine at a load average of 25 to 45: 50.4M rows × 40 columns, one broker, one storage node, one replica, one client and caches off. The virtual disk gave 2.2 GB/s and 62 µs per direct read, so a slower disk will cost more. Every file is evicted before each query. Figures are means per query, over 40 queries per class in each of three runs.

```sh
bin/skipline cluster start --data-directory data/cold --storage-nodes 1
bin/skipline generate --url "$(bin/skipline cluster url --data-directory data/cold)" --create-schema --load --loads 240
bin/skipline bench cold --data-directory data/cold --duration 10 --query-seed 1   # also 2 and 3
```

| Class | `bytes_read`, MiB | From disk, MiB | Read calls | Cold ms, by run | Warm ms, by run |
|---|---|---|---|---|---|
| Dashboard | 1.9 | 4.7 | 128 | 19, 21, 20 | 8, 9, 10 |
| Search | 0.5 | 1.2 | 264 | 15, 17, 22 | 6, 7, 8 |
| Subscriber | 0.3 | 1.1 | 246 | 21, 18, 17 | 7, 7, 8 |
| Identifier | 0.6 | 3.1 | 717 | 32, 28, 33 | 7, 8, 8 |
| Long range | 28.9 | 50.0 | 545 | 59, 80, 56 | 23, 23, 21 |
| Ad hoc | 13.8 | 17.7 | 519 | 48, 46, 30 | 19, 21, 11 |
| High cardinality | 17.9 | 12.2 | 98 | 37, 40, 61 | 27, 31, 56 |

The disk is read in blocks of 4 KiB, and `bytes_read` counts a column again when a second scan reads it. All 840 cold answers equalled the warm ones.

Searches and lookups on cached files had a p99 of 15, 12 and 10 ms alone, and of 25, 17 and 18 ms beside two clients whose scans read 700 MiB/s from disk. [The journal](cold-reads.md) has the design and its limits.

## Export

`SELECT * FROM calls LIMIT 1000000` (258 MB as CSV) on the same cluster and cores, with the data in memory. The client's time includes its start, which is 0.9 s for `skipline sql`. The storage node takes 0.5 to 0.9 CPU s. Cells are the range of three runs.

| Client | Seconds | Broker CPU s | Client CPU s |
|---|---|---|---|
| psql, `COPY (query) TO STDOUT` as CSV | 1.7–2.4 | 1.4–2.2 | 0.2–0.3 |
| curl, HTTP | 2.3–3.2 | 2.0–2.8 | 0.5–0.6 |
| pgjdbc, fetch size 10,000, `getString` on every value | 3.8–4.1 | 1.7 | 3.4–3.9 |
| pgbench | 4.0–6.3 | 1.5–4.1 | 3.4–4.2 |
| psycopg, `cursor.stream` | 4.9–5.8 | 1.6–1.7 | 4.9–5.7 |
| `skipline sql --format csv` | 4.5–4.7 | 1.7–1.8 | 5.3–5.9 |
| `skipline sql --format json` or `table` | 5.3–5.8 | 1.6–1.9 | 6.0–6.4 |

Drivers are limited by their own CPU, so use `COPY` for large exports. [The journal](client-protocol.md#export) has the earlier figures.

Preparing a statement gains nothing measurable. An aggregate of six hours of a random tower took 1.2 to 1.7 ms as a simple query, 1.2 to 1.5 ms with parameters and 1.3 to 1.4 ms prepared (`pgbench -n -t 2000 -M MODE`, three alternating runs).

## Loads

### One large load

80M rows × 250 columns with a subscriber index, a rollup and three replicas, at commit 64a1a71, on separate virtual machines after a warm-up load. Their tunnelled network was the limit.

| Machines | Seconds to the acknowledgement (target 120 on 32 cores) |
|---|---|
| 4 × 8 cores | 119, 117, 104 |
| 8 × 8 cores | 61, 57, 55 |

### CPU time

The remaining figures are from commit 44bb96b on six cores of a shared 32-core EPYC machine at a load average of 13 to 80, with a warm JIT and the input in the page cache. Files come from `bin/skipline generate --columns C --rows-per-load N --first-load 57 --loads 1`.

One replica, base layout with membership filters, three alternating runs. Skipline's time is that of the catalog, the broker and one storage node. ClickHouse 26.7.2 inserts on one thread with the [comparison's](../docs/benchmarks.md#comparison-with-clickhouse-and-duckdb) sort key, codecs and four Bloom filters, and with the [cheapest settings that we found](load-speed.md#clickhouse-settings). Its merges are stopped, so it leaves 6 to 18 separately sorted parts.

| Input | Skipline, CPU s | ClickHouse, CPU s | Ratio (target 2) |
|---|---|---|---|
| Parquet, 1.5M rows × 250 columns | 8.1, 8.4, 7.9 | 17.7, 16.0, 16.1 | 2.0 |
| Parquet, 5M × 40 | 7.5, 7.0, 6.5 | 10.1, 10.4, 10.8 | **1.5** |
| CSV, 300,000 × 250 | 5.1, 5.5, 4.4 | 11.7, 12.8, 10.8 | 2.4 |
| CSV, 1.4M × 40 | 4.4, 5.1, 4.9 | 8.8, 9.7, 8.2 | **1.9** |

The client is not counted. The JVM of `bin/skipline load` took another 2.1 to 2.6 CPU s for each of these files, which would lower the Parquet ratios to 1.6 and 1.1; `psql` took 0.3 to 0.4 s for the files below. At 40 columns, sorting across the cluster and the TLS transfers, which ClickHouse does not do, cause the miss. At an earlier commit, a new cluster needed 35 CPU s for its first load of the first file.

| `\copy` in `psql` | Seconds | CPU s |
|---|---|---|
| CSV, 300,000 × 250 (323 MB) | 1.7, 1.4, 1.6 | 5.1, 4.6, 5.0 |
| CSV, 1.4M × 40 (376 MB) | 1.5, 1.4, 1.9 | 4.7, 4.5, 5.5 |
| Text, the same rows | 1.9, 2.1, 2.1 | 6.1, 6.9, 6.7 |
| Binary, the same rows | 2.3, 2.5, 2.2 | 8.8, 9.0, 8.0, of which 1.0 to 1.4 were compilation |

### Size

| Bytes per row | 1.5M rows × 250 columns | 5M × 40 |
|---|---|---|
| zstd Parquet | 200.2 | 52.1 |
| Base layout with membership filters (target 1.1x) | 217.4 (1.09x) | 54.5 (1.05x) |
| Subscriber index with three included columns | 8.2 | 8.3 |
| Four rollups | 0.6 | 0.3 |
| Total (target 1.4x) | 226.3 (1.13x) | 63.0 (1.21x) |

### Queries during a load

Two storage nodes of two cores each hold two replicas of 10M rows × 40 columns. The broker, on ZGC, shares one core with the catalog. The reference mix runs at 100 queries/s with caches on, while 9M rows × 250 columns with an index and a rollup are loaded into another table over six connections, in 19 to 22 s.

| Searches, lookups and dashboards, by run | Without the load | During it | Ratio (target 2) |
|---|---|---|---|
| p50 in ms | 5.7, 6.0, 5.5, 4.6 | 8.2, 7.1, 5.8, 5.6 | |
| p99 in ms | 37, 37, 39, 16 | 70, 50, 35, 29 | 1.9, 1.3, 0.9, 1.8 |
| p99 in ms, an earlier series with `-XX:G1ReservePercent=30` on the storage nodes | 21, 15, 13 | 67, 35, 35 | **3.2, 2.3, 2.7** |

Other work on the machine raised the first series' p99 without the load, so the target is not reliably met. During a load, G1 pauses a storage node for 5 to 25 ms about twice a second.

## Access paths

One broker, one storage node, one replica, data in memory and one client, on a shared 32-vCPU EPYC machine. The small loads were measured at commit 9b4b97c on four cores, at a load average of 25 to 40, and the large loads at 2ad6008. Caches are off unless stated. Keys come from random rows. [The journal](access-paths.md) explains the misses, which are in bold.

```sh
OPTIONS="--columns 13 --rows-per-load 80000000 --first-load 20 --loads 3"   # large: 92M, 80M, 68M rows
OPTIONS="--columns 15 --rows-per-load 20000 --loads 2160"                   # small: 43M rows, 90 days
bin/skipline generate --create-schema --load $OPTIONS
bin/skipline bench access --append $OPTIONS    # once system.compaction shows no pending merges
```

Cells of the next two tables are the total over all queries, then the median and the 99th percentile query.

| Tower search, large loads | Rows read over rows matching (goal 1.5) |
|---|---|
| 81 towers, whole hour | 1.03 (1.04, 1.06) |
| 81 towers, any 60 minutes | 1.23 (1.25, 1.34) |
| 81 towers, any 10 minutes | **2.16** (2.41, 3.15) |
| 10 towers, whole hour | 1.16 (1.31, **1.70**) |
| 1 tower, whole hour | 1.30 (**2.74**, 14.3) |

On the small loads, each of these reads one or two pages and has a p99 of at most 3.1 ms.

| Percent of the window's rows read | Goal | Large | Small |
|---|---|---|---|
| Subscriber, columns of the index | 0.01 on large | 0.0005 (0.0004, 0.0009) | 0.22 (0.21, 0.33) |
| Subscriber, all columns | 0.01 on large | **0.012** (0.0033, 0.24); **0.025** in another run | 4.4 (0.97, 73) |
| Unindexed `call_id` | 1 | 0.018 (0.017, 0.049) | 0.021 (0.019, 0.054) |
| Unindexed `imei` | 1 | 0.092 (0.044, 0.91) | **2.6** (0.90, 34) |
| Unindexed `callee_number` | 1 | Not loaded | 0.45 (0.13, **8.1**) |
| Unindexed `session_id` | 1 | Not loaded | 0.013 (0.012, 0.033) |
| Average by handset from a rollup, whole hours | 1 on large | 0.0042 over 3 hours | 10.8 |
| The same, unaligned | 1 of a quarter, on large | 60 over 2 hours; 0.06 extrapolated to 90 days | 10.9 |

| 90-day subscriber lookup, small loads, four runs | p50, ms | p99, ms (goal 50) | p99 with at most 1,000 matches |
|---|---|---|---|
| Columns of the index | 3.3–4.8 | **69, 83**, 27, **122** | 6–15 |
| All 15 columns | 14–19 | **246, 165, 169, 171** | 31–48 |

About 85% of the lookups have at most 1,000 matches; the others have up to 106,000.

| Rows read by an 89-day average by handset, no rollup, cache on | Large | Small |
|---|---|---|
| First run | 240.0M | 42.7M |
| Repeat | 0 | 0 |
| After one more load, window moved by an hour | 56.0M: the load | **14.4M**: the window lost a whole day, so its first month was scanned again |
| Again, after compaction | Not measured | **0.96M**: the merged days |

| Bytes per table row | Large | Small |
|---|---|---|
| Base layout | 23.4, and 2.53 per membership filter | 41.0 with its filters |
| Subscriber index | 7.99 | 8.59 |
| Three rollups | 0.013 | 2.47 |

## Catalog and planning

`bin/skipline bench catalog` at commits 9b4b97c and a4b961c, one run each, on four cores of a shared 32-vCPU EPYC machine at a load average of 13 to 35. Three real catalog processes have 1 GiB of heap each and their data on one disk. The 300 storage nodes are simulated on the same cores: they send heartbeats and serve real manifests, but hold no segments. The catalog has 9,500 loads, 1.4 million segments and 11.4 million chunks. A plan is a search of 81 towers, with synopses cached and no result cache.

| Figure | Measured, by run | Target |
|---|---|---|
| Commit p50, first and last 1,900 loads | 13 and 10 ms; 11 and 11 ms | Independent of size |
| Commit p99 of the worst 1,900 loads, and the longest commit | 78 ms and 1.2 s; 69 ms and 1.1 s | |
| Catalog read p99 at 600 and 1,800 a second | 1.5 and 1.8 ms; 3.8 and 4.4 ms | |
| Leader CPU at those rates | 13% and 22%; 17% and 27% of a core | Under 30% |
| Planning 7 days, p99 | 1.2; 1.1 ms | Under 2 ms |
| The same for the first query after a commit, which fetches a manifest | **4.9; 7.6 ms** | Under 2 ms |
| Planning 13 months, p99 with or without a commit, whichever is higher | 45; 35 ms | Under 50 ms |
| Broker heap for the catalog and two columns' synopses | 206; 199 MiB | Under 4 GB |
| New broker process: first answer, without manifests | 5.8; 7.3 s | Under 10 s |
| Empty caches in a warm JVM: first plan of 7 days, then of 13 months | After 1.9 and 2.7 s; 2.2 and 3.5 s | |
| Longest read after the leader is killed, 10 times in all | 0.33 to 0.68 s | Under 1 s |
| Longest read after the leader is paused, 10 times in all | 0.18 to 0.61 s | Under 1 s |
| Snapshot of 58 MB, encoded while commits continue | 0.6; 0.7 s | |
| A member with an empty disk catches up | 5.3; 5.8 s | |
| First read after all members restart | Over 20 s, when the run ended; 25 s | |

[The journal](catalog-scale.md#other-runs) has earlier runs with 114 million chunks, with 1,000 nodes, and on a slower machine that missed several targets.
