# Measurements on 300 machines, up to f259730

## Measured on 300 machines

300 storage VMs with 1 core and 4 GB in three zones, 10 brokers with 4 cores, and 3 catalog members with 2 cores. Unless stated, the table has 3.0 billion rows × 40 columns over 90 days, a subscriber index, four rollups and three replicas, and caches are on. A node's data is about the size of its page cache.

Each figure is from one run, with a warm JIT. The VMs' network runs through tunnels on their own cores, and their speeds differ by up to 2x. *Short* classes are dashboards, searches and lookups. Missed targets are in bold. [The journal](scale-out.md) has every interval.

```sh
bin/skipline generate --create-schema --load --rows-per-load 1390000 --loads 2160
bin/skipline bench --rows-per-load 1390000 --rate 600 --connections 2200 --duration 600 --load-interval 120
```

### 600 queries/s for 10 minutes

Storage nodes ran commit a3271f2, and brokers also had the routing of 1084b89.

| Class | p50, ms | p99, ms | Target | Rows read | Nodes contacted |
|---|---|---|---|---|---|
| Dashboards | 19 | 134 | 250 | 0.11% | 24 |
| Tower searches | 17 | 131 | 250 | 0.003% | 4.7 |
| Subscriber lookups | 22 | 148 | 250 | 0.001% | 28 |
| Other identifiers | 41 | 201 | 250 | 0.003% | 150 |
| Months and quarters | 25 | 261 | 3,000 | 3.6% | 48 |
| Ad hoc | 34 | 216 | 3,000 | 1.8% | 101 |
| Distinct counts, large groupings | 99 | 1,529 | 3,000 | 1.1% | 81 |

None of 359,844 queries failed, and 88% of the SQL texts were distinct. Five loads committed meanwhile. 60 sampled answers were recomputed independently, and all were right.

| Balance | Measured | Target |
|---|---|---|
| Busiest storage node's CPU over the mean: run; worst 10 s | 1.06; 1.40 | 1.25; 1.5 |
| Busiest broker's | 1.18; **1.71** | 1.25; 1.5 |
| Catalog leader | 14% of a core | 30% |
| Stored bytes per node | −7% to +8% | ±10% |

Brokers merged distinct counts in this run. The runs below are at b23e026, where storage nodes do. There the busiest broker's worst 10 s were 1.21 to 1.47 times the mean at 600 queries/s, and up to 1.83 after a broker was killed or while one carried a large load.

### Higher rates

Intervals of 15 to 35 s. The limits are a p99 of 1 s for the short classes and 10 s for the others, with no error.

| Offered per second | Completed | Short p99 of those, ms | Notes |
|---|---|---|---|
| 1,800 | 1,791 | 261 | |
| 2,400 | 2,395 | 464 | The highest rate run within the limits |
| 3,000, with a load | 2,760 | 1,246 | 6% refused |
| 6,300 (**2.6x** of 2,400; the target is 3x) | 3,450 | 2,062 | The rest were refused, after 121 ms at p50 and 1.4 s at p99. Heavy classes are refused most. |
| 600, directly after that | 602 | 155 | No error |
| 600, caches off | 596 | 194 | Within the limits. At about 1,050, some were refused. |
| 600, incident mix | 600 | 59 | The busiest node used 15% of its core (target 30%), 3.3 times the mean. |

**Scaling.** With 1.0 billion rows at a3271f2, 30 nodes and one broker met the limits at 280 queries/s and missed them at 320. 300 nodes and ten brokers met them at 2,400 and missed them at 2,700. That is 8.6x (target 7x). Only the 300 nodes had the data in memory.

### Faults and changes at 600 queries/s

One run of 210,285 queries, with a load every 35 s. All 40 sampled answers were right.

| Event | Short p99, ms (target 1,000) | Failed queries |
|---|---|---|
| None | 142 | 0 |
| Storage node killed; paused; given a tenth of its time | 124; 124; 110 | 0 |
| A zone cut off for 45 s; the 38 s after | 138; 205 | 0 |
| Catalog leader killed | 532 | 0 |
| Broker killed | 139 | 220, one on each of its connections |
| Ten nodes added, and 80 million rows loaded | 175 | 0 |

- The zone outage left 10,637 files with two replicas, and 0.2 GB of 570 GB was copied. A load in progress committed only after it, and the driver paused 8 s for that load.
- The added nodes were within 10% of the mean stored bytes after under four minutes. They used 35% of a core on average after 37 s (one used **83%**), and at most 8% after 90 s. The busiest node of all was at 1.28 to 1.34 times the mean, and at **3.9** in the worst 10 s, which includes the large load.
- The 80-million-row load (40 columns) took 87 s from one client, which also generated it.

### Other data and sizes

These ran directly after loading, with cold caches. Under their traffic, three or four VMs lost their tunnels to many peers, so the figures do not separate the product's limit from the network's.

| Data | Queries/s | Short p99, ms | Others' worst p99, ms | Failed | CPU ms per query |
|---|---|---|---|---|---|
| 1.5 billion rows × 250 columns, 26 days, still compacting | 200 | **1,118** | 6,895 | 0 | 770 |
| | 600, twice | **2,374; 2,248** | **16,222; 10,644** | **3**; 0 | 373; 318 |
| 24 loads of 80 million rows × 40 columns, one day | 50 | **1,823** | **12,397** | **2** distinct counts | 1,700 |
| | 100 | **5,561** | **12,815** | **11** distinct counts | 1,700 |

Nine sampled answers on the wide table were right; none was checked on the other. The distinct counts failed because merging nodes could not reach their peers. That case is now handled and tested on small clusters, but these runs have not been repeated.

**1,000 storage processes** (three or four per VM, four brokers, cold JIT) registered within 45 s, took 48 loads of 1.4 million rows in 125 s, and answered 383 queries at 20 a second without an error. A broker planned in about 100 ms or less, but the short p99 was 21 s: up to four JVMs were compiling on each core. The catalog leader used 31% of a core during those queries and 13% after. It is the next bottleneck that grows with the node count, together with identifier lookups, which contacted 220 nodes.

**After a restart of every node** at once, queries took 12 s at the median for the first 30 s, and some timed out. A [rolling restart](../docs/operations.md#rolling-restart) keeps most of the cluster warm.

## Extrapolation to production

This section is arithmetic, not measurement. It assumes 300 nodes with 16 such cores each, 80 million rows an hour (58 times the density of the 10-minute run), and 600 queries/s.

In that run, storage nodes used 5.8 ns of CPU per row read, costs per request included, and long scans read 1.9 bytes per row. The run at production density cost about twice that per row, so treat the CPU figures as a lower bound.

| Work | Cost at production density |
|---|---|
| All classes but months and quarters | 1,300 cores |
| Months and quarters with no cache | 13,000 cores, and 14 GB/s from every node's disk |
| Left for them at 70% of 4,800 cores | 2,100 cores |
| One uncached quarter scan of 173 billion rows | 1,000 core-seconds, and 1.1 GB from every node's disk |

780 billion rows at about 230 bytes each, with three replicas, take 1.8 TB per node. Dashboards read a few columns of the last week, which fit in memory; months and quarters come from disk.

| Disk per node, 70% busy | Limit | Share of the rows of months and quarters that the cache must save | Never-seen quarter scans per second |
|---|---|---|---|
| 0.8 GB/s | Disk | 96% | 0.5 |
| 3.2 GB/s or more | CPU | 84% | 2.1 |

The cache saved about 89% in the 10-minute run. It cannot save much more, because a tenth of the reference mix's uncovered reports are new: the equivalent of 1.3 quarter scans a second. So plan for NVMe disks, or add rollups for the reports that analysts vary most.

Exact distinct counts over a whole day send gigabytes between storage nodes at this density. Use `approx_count_distinct` where 1% is close enough.
