# Millions of groups and exact distinct counts

The scan of many groups has since been replaced (radix-aggregation.md).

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

### Bucket counts on many nodes

The bucket count was divided by the node count, to bound what the broker receives. On 300 nodes that left 65,536 buckets, which cannot separate the first groups of a day, so the full merge ran after both scans. Since `e75bebc` a bound travels as one byte and the count ignores the nodes. It starts at 65,536, which fit the CPU cache, and grows fourfold after a failure.

The broker remembers failed counts by table and keys. At first it remembered every failure, so one query with only zero weights made all later ones use the most buckets for an hour. It now remembers a failure only when a higher count then succeeds (`933edf2`).

## Top-N of 60,000 groups that every node has

On 300 nodes the worst query was a quarter grouped by such a column (scale-out.md): every node returned nearly every group, for each cache unit.

Since `965de3c` a node omits the groups below an eighth of its N-th weight and reports that bound. The bounds travel in two extra count columns, so truncated partials merge and are cached like any others. The broker then knows the most weight that each group can be missing:

- If no candidate misses any, the answer is exact after one scan.
- Otherwise a second scan reads only the candidates' keys. That is the usual case for a clustered key, where the filter prunes well.
- If a group that every node omitted could be among the first, the full plan runs.

The measurements of this change, and of `b191ff5` and `82ccdcc` below, were lost in a shutdown, so their separate gains are not known.

## Distinct counts

| Design | Commit | Subscribers | IMEIs by segment | Callees by segment | Handsets by region |
|---|---|---|---|---|---|
| One log of (group, value), sorted by group; text interned first | `6f7982d` | 135 | 127 | 834 | 89 |
| Pages per group in wire form; first occurrences only for dictionary codes | `dfd669d` | 29 | 38 | 157 | 5.6 |
| Bitmaps for dense integers (side by side with the row above) | `e19a719` | 21 | 33 | 141 | 5.2 |

The study draws from 40 million subscribers, so its bitmaps exceed the L2 cache and gain less than I expected.

Later changes:

| Commit | Problem | Change |
|---|---|---|
| `b191ff5` | Sparse sets were copied and partitioned again at every step | Values are hash-partitioned once, into runs with as few bytes as their range needs. Numeric strings of up to 16 characters become longs. |
| `82ccdcc` | Text keys and grouped sets were bound by memory latency | Their cache misses overlap. |
| `a3271f2` | A node's share of a day's subscribers is too sparse for a bitmap and took 3 bytes a value | Gaps of one or two bytes. 150 sources send 32 MB instead of 96, or 64 instead of 128 with 40 groups. Nodes spend up to 6 ns more per row. |

A set can be a buffer, a bitmap or runs, and reading it may convert it. That caused a wrong answer: listing the values converted twice, the second conversion could move the runs to a bitmap, and the list was then all zeros. Counts were right; `sum(DISTINCT)` and the like were not. A seeded test near the density thresholds found it at seed 833.

## Merging on storage nodes

| Commit | Problem | Change |
|---|---|---|
| `e93ec77`, `015548f` | Distinct counts were always split by value. That repeats every key in every partition, and millions of small groups exceeded the broker's memory. | They are split by key unless a node reports a large group, which may have one row in each of 90 partials. |
| `d8d62a4` | Only merging nodes reported silent sources. If they were paused or cut off too, the query waited 15 s or more. | The broker also watches the sources, and replaces one after 2 s of silence. |
| `ed1f8a7` | After three lost sources all partials went through the broker, which turned a fault into a memory error. | They do so only if they fit. Finished partitions are kept, and the twelfth loss ends the query with a retryable error. |

### The broker's network is the limit

On 300 one-core nodes at 2,400 queries/s, the slowest queries were distinct counts over one day (36 million rows, about 100 nodes): 3.4 s for subscribers by 40 tariffs, and 1.5 to 2.6 s for callees. A broker received 85 MB/s and a node 30 MB/s. I had tuned for CPU, and three thresholds were wrong for that network:

- Results under 1 MiB came inline, so 100 of them could still put 100 MB through one broker.
- The combiner took 64 MiB per node and then sent the sets on to the broker anyway.
- Partitions of 24 MiB used 5 of 300 nodes. They are now 4 MiB, unless a fetch would fall below 32 KiB.

The broker now gives each request an inline limit. Distinct counts are merged by partition, bucket bounds are added up in bundles, and the candidate buckets are sent as gaps instead of a bitmap.

To measure this on one machine, a temporary patch sent every four chunks as a request of their own, which gives a day about 200 sources. 12 storage processes shared 6 cores, with 100 million rows of 40 columns, one replica and caches off. Single runs after a short warm-up:

| Query over one day | Broker's traffic before, MB | After | Storage CPU before, ms | After |
|---|---|---|---|---|
| Distinct callees | 136 | 0.9 | 1,230 | 2,810 |
| Distinct subscribers by vendor | 65 | 0.2 | 1,500 | 3,960 |
| Top 100 subscribers | 37 | 11 | 810 | 1,030 |
| Top 100 callees | 82 | 29 | 4,490 | 4,900 |
| Mean of 50 queries of the class, any window | 27 | 3.7 | 740 | 1,137 |

The broker's mean CPU fell from 107 to 60 ms. Where the network is free, as here, this is a loss (mean latency 224 to 279 ms), so scans with fewer than 16 sources keep the old limits.

Two later steps, measured the same way:

- Combined bounds were sent in two bytes, so as not to be rounded twice. One byte on a finer scale around their geometric mean cut the top callees from 29 to 17 MB and the top subscribers from 11 to 7 MB.
- Other groupings are held too if they exceed 48 MiB in all and 2 bytes per scanned row. That is the full plan after a failed top-N, as when every sum is 0, which sent 41 MB. The class's mean fell from 3.7 to 2.8 MB, and with the first step to 2.1 MB.

Dashboards' partials still go straight to the broker. Combining them would cut its traffic but add a round trip to short queries, and I could not measure that trade-off on one machine.

On the real 300 nodes (scale-out.md) the trade-off was as emulated. The busiest broker's worst 10 s fell from 1.71 to 1.21 times the mean. But the class's median rose from 125-310 ms to 400-520 ms at 1,200 to 2,400 queries/s, and storage CPU per query of the whole mix from about 55 to 75 ms; other commits were deployed with it.

That CPU has no single cause. For a day's distinct subscribers from 100 emulated sources, the scan is 25% of it, the network 18%, the merge 15%, sorting into gaps 16% and splitting them 11%. A split by hash nearly doubles the gaps' size, so a split by value range would be cheaper, by my estimate a fifth. It needs the range from every source and is uneven for skewed values; it was not built.

Merges also connect every pair of storage nodes. On one core, a new JVM took 1.3 s for its first 32 TLS handshakes, 0.5 s for the next and 0.17 s for the tenth 32. A slower core would pass the 2 s limit and report healthy sources as lost, which may have contributed to the 12 s medians after a restart of all 300 nodes. A merging node now waits 5 s for a source, and only the broker keeps the 2 s limit. That was not measured on the cluster, and the handshakes' CPU remains.

### Broken links between storage nodes

With 1.9 billion rows in one day on 308 nodes, merges saturated the VMs' tunnels, and three or four nodes lost their links to many peers while brokers still reached them. At 100 queries/s, 11 of 41 large groupings failed after 12 attempts. The code had four faults:

| Fault | Change |
|---|---|
| One failed fetch ended the whole attempt and blamed the source, even if the merging node reached nobody. | Only that partition is repeated, on another node. A source is blamed when merging nodes for an eighth of the partitions, at least two, report it, or when a partition has failed three times. |
| The repeated scan could run on the same node, which looked healthy to the broker. | Blamed nodes are avoided for the rest of the query. |
| Each attempt also scanned again for every source that had been silent for 200 ms, which adds load under congestion. | The broker asks all sources, and replaces those that fail, have lost the result or are silent for 2 s. |
| Attempts counted toward the limit even if they merged partitions. | Only attempts without progress count. |

A node's merges also share one limit of 32 fetches, with at least 4 each. That bounds the queue in front of short queries, but not the total traffic.

A test on six nodes, two of which peers cannot reach and two of which reach no peer, failed with the same error before. It then passed 12 runs, which was too few: 5 of the next 50 failed. The likely cause: the two isolated nodes together got healthy sources blamed, and were then preferred as merging nodes. A merging node now says whether it reached any peer. If it did not, it is avoided and its report does not count against the source. That passed 100 of 100 runs.

None of this was run at full size. A broken link still costs every query up to 5 s, because brokers do not remember it.

### Tests for wrong answers

`GroupingUnderFaultsTest` compares top-N, HAVING and distinct counts over 7 million rows with a sort-based reference, while nodes are paused or killed and connections reset. 20 seeds of 8 queries found no wrong answer. Its default four seeds caught two of three deliberate bugs. They missed one that treats truncated candidates as complete, so `TruncatedPartialsTest` now checks those bounds directly.

### Tens of millions of groups

On the same processes, with 900 MB heaps, no node died. 100 million groups of `call_id` and its distinct count succeeded; wide keys and a sketch per subscriber failed with 53200. Two defects showed:

- `HAVING` ran above the scan, so finding duplicate call IDs exceeded the broker's memory. It is now applied to each merged partition: that query over 100 million groups takes 4.5 s and sends the broker 0.2 MB.
- An ungrouped median put 800 MB in one partition, and 16 unreserved fetches exhausted the merging node's heap. A fetch above 2 MiB now needs a reservation, and the query fails with 53200 before it allocates.

Four clients then ran 32 such queries at once: 16 were answered, 13 got the retryable 53000, 3 got 53200, and no process ran out of heap. An aggregate over a subquery with tens of millions of groups still needs them all on the broker, and fails there.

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
