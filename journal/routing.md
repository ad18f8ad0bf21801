# Choosing a replica

## Problem

Each segment has three replicas, and three goals pull in different directions. Even CPU asks for the least
loaded replica. Few requests ask for a node that the query already uses. And a page cache that is smaller than
the data asks for the same replica every time, since reading all three triples the working set.

## The cost of a node

A replica's cost is its reported CPU use, times a factor for requests in flight, times a penalty once its
latency is twice the cluster's. The factors multiply so that a preference is relative: an additive bonus would
allow a large imbalance on a lightly loaded cluster. Latency is needed beside CPU because a node starved by
another process reports little CPU use and would attract work. [work-stealing.md](work-stealing.md) has the later form of that penalty.

## Four policies

30 one-core storage VMs and one 4-core broker; 1.0 billion rows × 40 columns over 30 days, three replicas.
A node holds 6.3 GB and has about 2 GB of page cache. The reference mix ran at 150 queries/s with caches on, for
30 s per policy, in three alternating rounds. Commit 681ed83 has all four behind a session setting.

| Policy | CPU ms per query | Busiest node / mean | Short classes' p99, ms | Nodes per identifier lookup |
|---|---|---|---|---|
| A random replica | 87.8, 84.8, 83.6 | 1.39, 1.33, 1.25 | 543, 456, 513 | 29.5 |
| Always the home replica, chosen by hash | 69.2, 67.0, 56.7 | 1.45, 1.31, 1.36 | 612, 527, 449 | 28.5 |
| Lowest cost; ×1.1 away from home, ×1.8 for one more node | 74.0, 73.1, 68.0 | 1.13, 1.17, 1.18 | 196, 531, 394 | 20.6 |
| **The same for small tasks; ×1.5 and ×1.2 from 200,000 rows** | 62.1, 62.2, 66.5 | 1.14, 1.21, 1.19 | 246, 403, 323 | 20.7 |

Neither policy that ignores load meets the target of 1.25, as DESIGN.md's simulation predicted. The third was
the first design. It saved requests, but a scan that follows the nodes already contacted reads a different
replica in every query, and so paid for most of random routing's page cache misses. A request costs a fixed
amount while a miss costs in proportion to the rows, so the last policy interpolates by task size. Commit
536cd7d removed the others.

The p99 column is noisy: each figure rests on about 37 queries.

## Affinity made a hot spot on 300 nodes

On 300 nodes the chosen policy left the busiest node at 1.27 to 1.32 times the mean, in each of nine intervals
between 600 and 2,700 queries/s (1.0 billion rows). The arithmetic explains it: with a cost proportional to CPU
use, a home replica keeps its work until it is 1.5 times as busy as the others, and among 300 nodes some node
always gets near that. On 30 nodes each node holds ten times as many segments, which averages out.

| Option | Verdict |
|---|---|
| Lower the preference to 1.1 again | Balanced, but it is the third policy above, with 13% more CPU. |
| Raise the 2 s average to a power | Not built. That average jumps with each large scan, so affinity would be lost to noise. |
| Multiply by a power of a 10 s average | Not built. A starved node reports little CPU, and would become cheaper by more than its latency penalty. |
| **Penalize only a 10 s average above the cluster's mean: the ratio to the sixth power, at most 3** | 1.06 to 1.14 in four intervals of 400 to 1,000 queries/s; 1.13 to 1.31 in the worst 10 s. |

The second measurement has 3.0 billion rows, so some of the gain may come from three times as many segments. Most
queries read the last week, which is the same size in both.

## Planned rows are not rows read

Membership filters are on the storage nodes, so to a broker an identifier lookup looked like a scan of its whole
window. It was routed as a large task, queued behind quarter scans and refused with them. Brokers now learn, per
shape of filter, which share of the planned rows gets read (now `ScanCostModel`).

## Faults and membership changes on one machine

Five storage nodes of two processors, 8M rows, the reference mix at 100/s with a load every 4 s, warm, on a shared machine at
load average 60 to 90. One run each; no query or load failed. The figures are of searches, lookups and dashboards, in the
worst 5 s.

| Event | p99, ms | Slowest, ms |
|---|---|---|
| Two storage nodes paused for 12 s | 117 | 202 |
| Two storage nodes killed | 102 | 119 |
| The catalog leader paused as well | 594 | 624 |
| A node joins | 70 | 127 |
| A node is killed and returns empty | 160 | 211 |
| A node drains | 56 | 158 |

The stalls of 2 to 6 s that such events once caused did not appear, so their cause was not isolated. A cold JVM that attracted
requests by its idle CPU is the likely one, and slow start now prevents that. This cluster has little to copy.

On the slice, two of four runs at 600/s had a stall whose percentiles fit one of the two brokers stopping for 2 s. Collector pauses
were far shorter. Every statement wrote its query log line under one lock, and rotation synced the file under it, so a slow file
system would do exactly that. Lines now wait in memory for the thread that syncs them. Whether that was the cause is not known: a
profiler also started on one broker every minute.
