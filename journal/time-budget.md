# Where the time goes

## The questions

One machine cannot answer these, because it has four storage nodes and no network:

- With Hiberline's 300 storage nodes, what limits the blend: the scans, the fixed cost of each request, the network, the brokers or the slowest node?
- Does learning work at that width, and how long does it take?

## Commit 70493c4 on 300 storage nodes

**This is not the full size.** Production has 4,800 storage cores, and the machines available to us had 2,048 cores at most, for half an hour. This run has all 300
nodes with 2 cores and 8 GB each, and production's rows per hour and core: 10M rows an hour × 40 columns for 25 days, which is 6.0 billion rows on three replicas,
and 40M subscribers. It has six brokers of 8 cores, 2,200 connections, caches on, nothing declared, learning off, the tuning templates and a 15 s client timeout.
A node's files are about as large as its page cache. The machines are virtual: traffic passes through tunnels on their own cores, a round trip takes at least 2 ms,
and a fixed loop took 0.26 to 0.74 s of CPU on them. Each column is one run. No answer was verified.

Machine shares come from `/proc/stat`, each thread's CPU time and `/proc/diskstats`, every 5 s. A query's times come from `system.queries`.

| | Backfill, 300 loaders | Blend, 50 queries/s, 60 s | Blend, 600 queries/s, 40 s |
|---|---|---|---|
| **Result** | 552 s | 3.4% timed out. 5,980 storage CPU ms per answer | 27% refused and 3.8% timed out; 407 answers/s |
| **Limit** | About 310 s | 8 ms for a query; 190 CPU ms | 8 ms; 190 CPU ms, which is 3,100 queries/s |
| How it was counted | 312 GB of Parquet through six brokers, at the 170 MB/s that the best interval showed | Four round trips: client, leader, followers and scan. The mean query read 0.93 GB, at an assumed 5 GB/s a core | The same queries |
| **Half, 90%, last** | Loaders ended at 405, 509 and 552 s | Answered queries: 232 ms typical, 12.5 s in the slowest 1% | 360 ms typical, 12.3 s in the slowest 1% |
| **Up to 90%:** a query's mean time | | 332 ms: slowest node 182, catalog read 46, planning and manifests 17, admission 1, other stages and the broker 86 | 447 ms: 228, 77, 14, 27 and 101 |
| Storage machines: computing | 22% | 39%, of which scans 25, compilation 4 and GC 2 | 68%, of which scans 51, GC 6 and compilation 3 |
| Sending: RPC threads and tunnels | 11% | 15% | 14% |
| Waiting for the disk | 0.4% | Under 0.3%; the disk was busy for 3% | The same |
| Waiting for the host's CPU | 10% | 10% | 7% |
| Idle, waiting for | 56%: the brokers, whose links carried 134 MB/s each | 35%: arrivals, and the slowest node of each exchange | 11% |
| Brokers: busy; waiting for the host's CPU | 37%; 17% | 20%; 27% | 64%; 12% |
| **Why the last were last** | Waiting for others: 23 of the last 30 loaders used one broker. 41 attempts failed and were retried, and [one node ran out of memory](bugs/N300-unsent-shuffle-responses.md). | More work: queries that timed out took 63% of the CPU. A slower machine: the seven nodes that were most often last lost 39 to 55% of their CPU to the host, and the median node 6%. | Queries that failed took 84% of the CPU. The eight nodes most often last lost 25 to 41%, and the median node 4%. |

`EXPLAIN ANALYZE` shows only a stage's slowest nodes, so the half and 90% marks of the nodes within one query were not measured.

### What one machine had hidden

The rehearsal's 30 ms a query would be 1,100 ms here. It was 3,650 by the queries' own accounting.

- **Work per subscriber.** The rehearsal has 2M subscribers on four nodes, so a node's partial aggregate is much smaller than its input. Here a node sees a 300th of
  a day and almost no key twice. On the idle cluster, an aggregate of per-subscriber aggregates over one day took 11 CPU s to scan and 19 to merge, with 2 GB
  in 223 × 256 fetches. Distinct subscribers per day took 85 CPU s for nine days, and 3.4 of its 4.2 s came after the scan. A join to the subscribers shuffled
  all 40M of them for each query.
- **A query that times out leaves nothing behind,** so the next refresh of its panel spends the same again.
- **Fan-out.** The mean query contacted 129 nodes, and a lookup about 290 at 0.5 CPU ms each. Some node among so many is always slow. With the reference mix alone at 200
  queries/s and the cores 54% busy, the short p99 was 2.5 s. The blend's queries were hedged 60 times on average, and looking for calls to hedge was 11% of a broker's profile.
- **Overload hurt the wrong queries.** At 600 queries/s, 24% of the short queries failed while the doomed ones kept the cores.
- **Learning**, turned on for 110 s at 60 queries/s, built ten rollups and no index, with 2.4% of the cores while 32% were idle. Timeouts fell from 13% to 3 to 5% of the long queries. A
  1.7 GB rollup of distinct subscribers did not end them.

So the machines were busy with work that can be avoided, and the tail was the slow machines. Scan kernels were not the first problem: copying verified blocks was 8% of a node's samples.

## The half slice

The question: with learning on and its builds included, what rate does the blend hold on 30 nodes of 4 cores, and what takes the CPU once learning has settled? The
rehearsal has too few subscribers per node and too few nodes to say.

Commit 3c8f6cc, with the first round of changes: learning on, work stealing, scheduling by statement size, joins to cached lookup tables and cheaper distinct counts.
It ran on 30 storage nodes of 4 cores and 16 GB and four brokers of 8 cores, with 2M rows an hour × 40 columns for 40 days (1.9 billion rows, 16M subscribers), the
tuning templates and a load every minute. The runs followed each other on one cluster, each once. Afterwards, 150 fresh queries of the blend had the answers of `skipline.pruning = off`.

| Traffic | Failed | Short p99, ms | Storage CPU ms per answer: processes; queries alone | Broker CPU ms |
|---|---|---|---|---|
| Blend, 300/s, 240 s from nothing learned | 31% in the first 30 s, 1.9% in the last | Failures | 310; 137 in the last 40,000 | 19 |
| Blend, 300/s, the next 170 s | 1.2% | 1,365 | 249; 164 | 17 |
| Care, 900/s, 50 s | 0.04% | 1,277 | 60; 37 | 9.8 |
| Reference, 900/s, 50 s | 0 | 370 | 62; 48 | 6.8 |

The backfill took 284 s, and half of the loaders had ended at 216 s and 90% at 240 s.

In the second run, the storage machines computed for 52% of the time, sent for 18%, waited for the host for 7% and were idle for 23%. A typical query took 42 ms: 18 on the
network, 9 for the catalog, 6 on the slowest node, 5 for another broker's result and 3 on the broker. The slowest 1% of the answered ones took 4.8 s, of which 2.4 were in a node's queue and 1.5 waited for an identical query.

- **One template decided the result.** An aggregate of per-subscriber aggregates took 46% of the CPU, and 84% of its long forms failed. Long drill-down queries took 30%.
- **Refusals came late.** The failed queries had used 41% of all CPU, while the nodes were idle for 23% of the time.
- **One slow machine,** which lost 37% of its CPU to the host, was the last node of a quarter of the slowest tenth of the queries.
- **Lookups still contacted 14 to 27 nodes** although their indexes were built.

## 300 storage nodes again

The question: on the same machines and data, do learning, keyed groupings, work stealing and the new scheduler remove what the first table showed, and what is left?
