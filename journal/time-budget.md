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

Commit 1db30b7 had the same sizes, data seed and query seeds, on other virtual machines. It first ran the blend at 150 queries/s for 280 s from a restart with nothing learned:
55% of the short queries failed in the first 30 s, and 0.5 to 7% in each later interval. Builds were still running during the two runs below. No answer was verified, because the check timed out.
The backfill was by 601e11e. The limits are those of the first table; learned data lowers the true limit, by an amount that was not counted.

| | Backfill | Blend, 50 queries/s, 60 s | Blend, 600 queries/s, 40 s |
|---|---|---|---|
| **Result** (first table) | 519 s (552) | 0.9% timed out (3.4%). 6,390 storage CPU ms per answer with builds (5,980); the queries alone 2,000 (3,650) | 24% refused and 0.6% timed out (27% and 3.8%) |
| **Limit** | About 310 s | 8 ms; 190 CPU ms | 8 ms; 190 CPU ms |
| **Half, 90%, last** | 407, 464 and 519 s | 143 ms typical (232), 11.8 s in the slowest 1% (12.5) | **479** ms typical (360), 10.7 s in the slowest 1% (12.3) |
| **Up to 90%:** a query's mean time | | 180 ms: network and event loops 83, running on the slowest node 33, another statement's result 22, catalog 21, broker 13, node queue 4, disk 3 | 596 ms: 230, 53, 62, 133, 18, 96 and 2 |
| Storage machines: computing | 23% | 44%, of which builds and loads 16 and scans 13 | 62%, of which scans 38, and builds and loads 8 |
| Sending | 11% | 18% | 16% |
| Waiting for the disk | 0.4% | Under 0.3% | Under 0.3% |
| Waiting for the host's CPU | 11% | 10% | 9% |
| Idle, waiting for | 55%: the brokers' links | 28%: arrivals, and the slowest node of each exchange | 12% |
| Brokers: busy; waiting for the host's CPU | 42%; 13% | 20%; 15% | 63%; 19% |
| **Why the last were last** | Waiting for others: 27 of the last 30 loaders used two brokers. 39 attempts failed and were retried. No node exited. | A slower machine, now a broker: it lost 42% of its CPU to the host. Its cheap queries had a p99 of 11 s, and the other brokers' 0.5 to 1.6 s. More work: aggregates of per-subscriber aggregates took over half of the queries' CPU. | The same broker's cheap queries took 3.9 s at the median, and the others' 0.3 to 1.0 s. Failed queries took 67% of the CPU. The driver also lost 41% of its CPU. |

At 50 queries/s, distinct subscribers per day fell from 87 to 0.4 CPU s a query and a long join to the subscribers from 17 to 0.3, cache hits included. The slowest storage node of slow queries is no longer usually a
starved one: at 50 queries/s, the eight most frequent were last in 17% of them, against 29% before.

### What stands in the way

The result is far from twice the limit.

1. **Index builds do not finish.** After ten minutes the subscriber index had no day, although it was the fifth thing chosen. A wider version was chosen beside it and later dropped. Builds got 8 to 16% of the machines, and
   200 to 660 ns a row for 6 billion rows is 1,200 to 4,000 core-seconds for each index. So lookups still contacted 297 nodes, keyed groupings were not exercised, and 13 of 28 long aggregates of aggregates timed out. Why this index
   came after less useful ones was not found.
2. **The machines do not reach each other in time.** Network and event loops are the largest part of a typical query, which contacts 110 to 130 nodes. Nodes logged 17,691 times that a peer did not answer directly, and the catalog elected twice
   under load. Placing a cluster-key range on the same nodes for all days would cut the fan-out.
3. **Nothing routes around a slow broker.** Clients choose it, and its RPC threads compete with its statements.
4. **Overload still refuses short queries:** 30% in the first 30 s at 600 queries/s, and 7% in the last 10. A statement's cost is known only after it has been spent.
5. **Drill-down** names towers, hosts and handset models, for which no rollup is small. [The replay](rollup-selection.md) found no setting that removes over 39% of the templates' CPU on the half slice.

## The half slice with keyed groupings

The question: keyed groupings were merged after the last half-slice run, and their index was never built on 300 nodes. With 16M subscribers on 30 nodes, do they remove
the aggregates of per-subscriber aggregates, and what then keeps the blend from 600 queries/s?

Commit 67429c3 ran on the same sizes with data seed 7421: 240 s at 300 queries/s from nothing learned, then 100 s and 90 s at 600. No answer was verified.

| Traffic | Failed | Short p99, ms | Storage CPU ms per answer: processes; queries alone | Broker CPU ms |
|---|---|---|---|---|
| 300/s | 82% in the first 30 s, 1.0% in the last | Failures | 354; 140 | 31 |
| 600/s | 3.2% | 12,925 | 148; 89 | 18 |
| 600/s again | 2.0% | 6,346 | 143; 84 | 16 |

In the second run, the storage machines scanned for 24% of the time, ran exchanges and RPCs for 27% and tunnels for 7%, built and loaded for 10%, waited for the host for 6% and were idle for 10%.
A typical query took 71 ms, of which 32 were on the network. The slowest 1% took 10.7 s: 5.7 in a node's queue, 2.5 for an identical query and 1.8 on the broker.

- **Keyed groupings gained nothing.** On the idle cluster, a week of per-subscriber aggregates took 21.6 CPU s and 2.1 s from the index, and another week 16.9 CPU s and 0.7 s through the exchange.
  One machine with few subscribers had shown 10 ns a row; here it was 64.
- **Short statements waited about 4 s for exchange threads** that long ones held.
- **A join took the [wrong side](join-tables.md#a-fact-table-read-as-the-small-input)** as its small input, which it had not in the earlier run.
- **After the cold start,** nodes refused most queries for a minute, because 384 scans were active.

## The half slice after the second round

The question: with the join fixed, builds in the order of demand, reserved exchange slots and refusals by backlog, does 600 queries/s hold, and what is the next largest cost?

Commit 4cc5233 ran the same sequence on the same data and query seeds, on other virtual machines. No answer was verified.

| Traffic | Failed | Short p99, ms | Storage CPU ms per answer: processes; queries alone | Broker CPU ms |
|---|---|---|---|---|
| 300/s | 40% in the first 30 s, none in the last 60 | Failures | 325; 134 | 27 |
| 600/s | 0.24%, all long | 547 | 141; 108 | 11 |
| 600/s again | 0.06%, all long | 496 | 139; 109 | 11 |

In the third run, the storage machines scanned for 36% of the time, ran exchange tasks for 17% and RPCs and tunnels for 8%, built and loaded for 6%, waited for the host for 9% and were idle for 15%.
A typical query took 40 ms: 13 for the catalog, 13 on the network and 5 running on a node. The slowest 1% took 7.8 s, of which 5.4 were in a node's queue. Three machines that lost 32 to 53%
of their CPU to the host were last in a third of the slowest tenth. The queries' own CPU time rose because the costliest ones now finished: long aggregates of per-subscriber aggregates took 21%, and
long drill-down queries 32%. Half of the nodes had a G1 pause target of 30 ms: 6 pauses exceeded 100 ms instead of 12, but all pauses together took 40% longer.

## The wide slice

The question: with 250 columns and three times as much data as the page cache holds, on disks of 2,000 reads/s and 125 MiB/s, what rate do the reference mix and the blend hold, and
do they wait for disks or for cores? One machine cannot give 30 nodes a disk and a page cache each.

Commit 4cc5233 ran on 30 nodes of 2 cores and 8 GB and three brokers, with 1M rows an hour × 250 columns for 20 days: 480M rows, and 10 GB a node beside a page cache of 4 GB. Some machines
lacked AVX-512. The backfill took 13 minutes. The runs followed each other from nothing learned, each once, and no answer was verified.

| Traffic | Failed | Short p99, ms | Storage CPU ms per answer: processes; queries alone |
|---|---|---|---|
| Reference, 200/s, 150 s | 83% in the first 30 s, none in the last | Failures | 329; 98 |
| Reference, 600/s, 60 s | 1.2% | 5,571 | 83; 45 |
| Blend, 150/s, 150 s | 9.3% in the first 30 s, none in the last | 1,910 | 276; 117 |
| Blend, 300/s, 60 s | 0 | 331 | 105; 78 |

## 300 storage nodes, third run

The question: with builds in the order of demand, fewer pings and a smaller fan-out, is the subscriber index built within minutes on 300 nodes, what rate does the blend then hold,
are its answers right, and does a load commit in time beside it?

The sizes and the data seed are those of the first table, so this is again an eighth of production's cores. Commit 0a6b254 loaded the rows and learned for nine minutes. All nodes then restarted on
e6775d9, which ran the blend at 150, 300 and 600 queries/s, each once, on the tuning templates. Afterwards 82 fresh queries had the answers of `skipline.pruning = off`, and none differed.

| | Backfill | Blend, 300 queries/s, 150 s | Blend, 600 queries/s, 90 s |
|---|---|---|---|
| **Result** (second run) | 433 s (519) | 0.2% timed out; short p99 1.9 s. 1,114 storage CPU ms per answer with builds; the queries alone 355 | 0.5% timed out (25% failed); short p99 4.1 s. 614 ms; the queries alone 387 |
| **Limit** | About 310 s | 8 ms; 39 CPU ms | 8 ms; 46 CPU ms |
| How it was counted | As in the first table | Four round trips. The mean query read 0.19 GB, at an assumed 5 GB/s a core | 0.23 GB |
| **Half, 90%, last** | 277, 334 and 433 s | 102 ms typical, 6.8 s in the slowest 1% | 150 ms typical (479), 9.3 s in the slowest 1% |
| **Up to 90%:** a query's mean time | | 127 ms: network and event loops 47, running on the slowest node 27, catalog 23, another statement's result 15, broker 7, node queue 5, disk 2 | 203 ms: 71, 20, 61, 24, 12, 14 and 2 |
| Storage machines: scans and exchange tasks; builds and loads; GC and compilation | | 19%; 19%; 7% | 38%; 4%; 5% |
| Sending: RPC threads and tunnels | 8% | 14% | 11% |
| Waiting for the disk | 0.4% | Under 0.3% | Under 0.3% |
| Waiting for the host's CPU | 8% | 10% | 8% |
| Idle, waiting for | 53%: the brokers' links | 19%: arrivals | 24%: arrivals, and the slowest node of each stage |
| Brokers: busy; waiting for the host's CPU | 34%; 10% | 32%; 14% | 57%; 11% |
| **Why the last were last** | No attempt failed. A third of the last 30 loaders used one broker. | More work: the slowest 1% used 10 CPU s and 246 nodes each, and waited 3.3 s in node queues. | The same, with 1.7 s for an identical query. Aggregates of per-subscriber aggregates were 187 of the 273 timeouts. |

The subscriber index had 16 days after six minutes, and its lookups contacted 3.6 nodes instead of 297. The mean query contacted 47 nodes instead of 110 to 130. The busiest node used 1.15 and 1.18 times the mean CPU.
A load of 10M rows took 22 to 51 s beside the traffic. No catalog leader resigned. Learned data reached 587 GB a replica. Brokers took 35 ms a query, against 11 on the half slice.

### What stands in the way

1. **A query's own CPU time is eight to nine times the limit of its bytes.** The costliest 1% take about half of it: per-subscriber groupings, exact distinct counts and drill-down, at several ns a row.
2. **Round trips are slow under load.** The catalog read and the network are two thirds of a typical query at 600 queries/s, although the catalog's machines were at most 35% busy. Brokers lost up to 30% of their CPU to their hosts.
   Starting a statement on the cached state, and confirming its version meanwhile, would hide the read.
3. **A cold cluster is overloaded for minutes.** At 100 queries/s with nothing learned, 19% failed in the first 30 s and under 1% after 150 s.

## The half slice on the final code

The question: what is the highest rate that holds, are its answers right, and what do a killed node, a paused node and a catalog election cost at peak traffic? No fault had been injected on many machines.

Commit a798404 ran on data seed 7451 and the held-back templates; [the manual](../docs/performance.md#at-production-density) has each run. This is the second run at 600 queries/s.

| | Backfill | Blend, 600 queries/s, 120 s |
|---|---|---|
| **Result** | 243 s | 8 of 71,772 timed out; short p99 599 ms. 116 storage CPU ms per answer; the queries alone 76 |
| **Limit** | Not counted | 8 ms, for four round trips; 9 CPU ms, for the mean query's 46 MB at an assumed 5 GB/s a core |
| **Half, 90%, last** | 196, 229 and 243 s | 51 ms typical, 3.7 s in the slowest 1% |
| **Up to 90%:** a query's mean time | | 62 ms: network and event loops 23, running on the slowest node 12, catalog 10, another statement's result 7, broker 4, node queue 3, disk 2 |
| Storage machines: scans, reads ahead and exchange tasks; builds and loads | | 45%; 4% |
| Sending: RPC threads and tunnels | 14% | 10% |
| Waiting for the disk; for the host's CPU; idle | 0.6%; 7%; 23% | 1.7%; 11%; 22% |
| **Why the last were last** | No attempt failed | More work: the slowest 1% used 1.9 CPU s each and waited 2.2 s in node queues. The two nodes most often last waited 14% for the disk and 38% for the host. |

600 queries/s nearly holds: 7 of 80 templates were outside their limit, five of them short care or history queries. 900 does not. A query's own CPU time is eight times the limit of its bytes, and
the costliest 1% take 41% of it. The held-back templates were not examined.

The kill came 1 s into the run at 420 queries/s, the pause at 31 s, and the leader's kill at 70 s. No query failed, and the slowest took 10.0 s.
