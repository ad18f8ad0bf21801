# Routing, merging and caching on many machines

The hardware and the final figures are in measurements-300-machines.md. Every run here is a single run, and several changes were deployed together because each restart cost minutes of JIT warm-up. Their separate gains are therefore not known. Replica choice has its own file, routing.md.

## 30 nodes: the broker cannot merge large groupings

67 million rows over two days, 100 queries/s.

| Version | Result |
|---|---|
| All merges on the broker | 3 of 23 large groupings exceeded its 3 GB; short p99 4.2 s, with a cold JIT |
| Partials held on nodes, merged by hash partition on other nodes | No broker failure, but 6 queries exceeded a storage node's memory |
| Plus a queue of their own for groupings known to be wide, and retries on a full node | No memory failure; 7 refused; short p99 2.1 s on saturated nodes |

Whether a grouping is wide is unknown before it runs. Restarting it in a shuffle mode would double the scan, so nodes hold any large result and the broker decides from the first reply.

Two surprises had nothing to do with queries. The JIT took over 40% of a one-core process after 90 s (jvm-flags.md). And the broker's garbage collector spent more time in the kernel than outside it, probably on first-touch page faults, so later runs used pre-touched heaps.

## 300 nodes: background work first

- Compaction ran one job at a time and took 33 s for 2.7 MB. With concurrent jobs, 2,160 loads took about six minutes and had settled three minutes later.
- The rebalancer copied 238 GB during that backfill, much of it files that compaction was about to delete (placement.md).
- 300 nodes connecting at once caused eight elections. TLS handshakes ran on the event loop that also carries Raft; they now have their own threads.

## 300 nodes: bytes, not requests

At 350 queries/s the nodes were 85% busy, but the process used only 34%. The first guess was fan-out. It was wrong: a node served about 40 requests a second, which could explain 5%. The tunnels were carrying bulk data from two sources.

- **Hot-segment copies**, 78 GB in five minutes on a balanced cluster. One scan fills a one-core node for a second, which looked like overload. Overload must now last 5 s.
- **A partial per part.** To cache each day of a quarter, a node returned 14 partials instead of one. Some groupings then counted as wide, were merged remotely and were never cached. Settled days now share one cache unit per month.

| 400 queries/s, 75 s after a broker restart | Before | After |
|---|---|---|
| Short classes' p99 | 614 ms | 271 ms |
| Months and quarters, p99 | 8.9 s | 3.9 s |
| CPU per query | 411 ms | 323 ms |
| Rows read by months and quarters | 10.8% | 19.2% |

The same deployment made merge partitions four times larger and raised the preference for nodes already contacted. The latter did little: identifier lookups went from 168 nodes to 152.

The hit rate fell, probably because the first blocks were 32 days, which month windows cut at different points. Calendar months replaced them.

## 60,000 groups on every node

A quarter grouped by a column with 60,000 values was the worst query, at up to a minute. Every node has nearly every group, so each cache unit multiplied about a gigabyte of partials. A grouping that has needed a distributed merge now skips the partial cache.

| 600 queries/s | Short p99 | Months and quarters, p99 | Errors |
|---|---|---|---|
| Before, 3 minutes | 2,108 ms | 45 s | 217 of 108,210 |
| With that change and calendar months, 10 minutes, warmer caches and JIT | 354 ms | 7.3 s | 32 of 360,119 |

## Faults

- With two nodes paused, the fault harness saw one query stall for 5 s. The likely cause: the third replica had refused the task once and was never asked again. Stalled tasks are now hedged again every 200 ms, and a test covers that case.
- A merge replaced one lost source per attempt and stopped after four. A zone outage loses dozens, and 57 queries failed. It now replaces the results of all unhealthy nodes at once, and after three losses sends everything through the broker. This is tested locally only.

## Sharing work among brokers

After those changes, 600 queries/s cost 264 CPU ms each. Months and quarters were three quarters of all rows read,
and each of eight brokers warmed a cache of its own, so every report was scanned eight times. Three changes
followed, and were first measured together, on 30 nodes.

- **A shared cache.** Partial aggregates are also stored on the storage nodes, by rendezvous hashing of the key.
  Routing each query shape to one broker would have needed no new protocol, but clients choose their broker, and a
  forwarded result crosses the network twice. A cache node that is down or silent is a miss, never a wait.
- **Combiners.** When every node has the same groups, some nodes add up their peers' partials first. The broker
  then receives a few results that it can cache, where a hash-partitioned merge had bypassed the cache.
- **Hours of edge parts.** A sliding window rescanned its oldest part, up to a day, on every refresh. The whole
  hours of such a part are now cache units. Applied to every part, this doubled the rows read on sparse tables,
  where one page spans several hours, so it starts at 65,536 rows an hour.

The largest single gain was elsewhere. A node with 6.3 GB of files and 2 GB of page cache spent 330 CPU ms per
query, mostly on the kernel's read-ahead around mapped pages; reading only the needed ranges left 87
(cold-reads.md).

## Admission

Fixed queue lengths refused a burst at 600 queries/s, yet let more queries time out than be refused at 1,500. A
queue now refuses by expected wait, and only after it has not been empty for some seconds. The first version still
allowed long waits: waiting statements held every connection of the client's pool, so at three times the capacity
a refusal reached the application after 2.7 s at the median. With a target wait of 50 ms for short scans, 30 nodes
that were offered 900 queries/s completed 497.

## From 30 to 300 nodes

Commit a3271f2, 1.0 billion rows, caches on, no loads; 25 s at each rate.

| 300 nodes, 10 brokers: queries/s | Short p99, ms | Distinct counts and large groupings, p99, ms | CPU ms per query |
|---|---|---|---|
| 1,500 | 239 | 1,823 | 58 |
| 1,800 | 409 | 1,998 | 58 |
| 2,100 | 511 | 2,059 | 57 |
| 2,400 | 617 | 2,554 | 52 |
| 2,700, with a backfill starting in its last seconds | 1,055; 17 refused | 9,968 | 56 |

| 30 nodes, 1 broker: queries/s | Short p99, ms | Distinct counts and large groupings, p99, ms | CPU ms per query |
|---|---|---|---|
| 240 | 270 | 3,098 | 70 |
| 280 | 279 | 2,710 | 67 |
| 320 | 438; identifiers 1,010; 2 refused | 3,369 | 69 |
| 360 | 448; identifiers 1,062; 1 refused | 2,314 | 63 |
| 400 | 734; 134 refused | Refused | 55 |

The 30 nodes hold three times their page cache, and the 300 a third of theirs, which favours the larger cluster.

On 300 nodes, each cell is the worse of two drivers. One driver alone stalled at 944 queries/s with every class at the same 2 s
median while the nodes were 22% busy, which first looked like a cluster limit. Equal latency in all classes pointed
at the driver; its heap was growing by page faults, which are slow in these VMs.

The limit is the brokers' network. At 2,700 queries/s a broker received 85 MB/s, or 310 KB per query, and its
tunnels took a core of its four. Storage processes used about 40% of their core.

## Power loss

On 36 machines, all nodes lost power, and with it their unsynced writes, about a second after the last of four loads was acknowledged. They restarted unattended with all 37,532 rows.

## 3 billion rows with the shared cache

600 queries/s for 10 minutes (storage nodes a3271f2, brokers with the excess penalty of routing.md): no error, 90
CPU ms per query instead of 264, short p99 142 ms instead of 354, months and quarters 261 ms instead of 7.3 s. One
target was missed: the busiest broker was at 1.71 times the mean in the worst 10 s (1.32 in the median window),
at half a core. Distinct counts were then merged on the broker, and a few of them fill a window.

All nodes were then killed and restarted together at b23e026, where storage nodes merge distinct values
(large-aggregations.md). The first 30 s at 200 queries/s were very slow: 12 s at the median and 66 timeouts on one
of two drivers, with a cold JIT, an empty shared cache and TLS handshakes between all pairs of one-core nodes. The
next 30 s had no error.

| Queries/s, 25 s each | Short p99, ms | Distinct counts and large groupings, p99, ms | Busiest broker: run; worst 10 s |
|---|---|---|---|
| 1,500 | 275 | 2,230 | 1.14; 1.23 |
| 1,800 | 261 | 1,804 | 1.17; 1.24 |
| 2,100 | 334 | 1,981 | 1.15; 1.22 |
| 2,400 | 464 | 2,838 | 1.17; 1.26 |
| 6,300 | 3,450 a second completed, the rest refused after 121 ms at p50 and 1.4 s at p99 | | 1.06; 1.10 |
| 600, directly after | 155 | 776 | 1.17; 1.21 |
| 3,000, for 15 s, with a load | 2,760 a second completed, 6% refused | | 1.11 |

A run at 9,000 queries/s is void: a driver waits for its load before it changes the rate, so the two drivers were
in different intervals. The load itself took 37 s under overload, and committed. The same offset mixed the rates
with caches off: 600 alone met every limit (230 CPU ms per query), about 750 did too, and at about 1,050 some 0.2%
were refused.

The faults of measurements-300-machines.md then ran in one 350 s run at 600 queries/s: 210,285 queries, and the only 220
errors were the 220 connections of the killed broker. The zone outage, which had failed 50 queries before, failed
none. A load that was running when the zone was cut off took 61 s and committed only after the outage.

Ten nodes joined under the same traffic, while one client loaded 80 million rows in 87 s (generating them too).
For the first 90 s the new nodes received only 180 to 340 MB of their 1.9 GB; after two minutes they had at least
1.1 GB, and after under four they were within 10% of the mean.

## Production density, and nodes that are half connected

24 loads of 80 million rows went in as 8 concurrent loads of 30 shards. Under that traffic two VMs lost their
tunnels to a third or more of their peers, but not to the catalog, so they stayed `up`. Five loads then failed
and retried for five minutes, until those VMs were removed.

The mix on that table missed its limits at 50 queries/s already: short p99 1.8 s, 1,700 CPU ms per query, and 2
failed distinct counts. At 100 queries/s it was 5.6 s, with 11 failures. The storage processes used under 30% of
their cores, and four more VMs lost tunnels. A distinct count over a day now has 1.9 billion rows and sends
gigabytes between all pairs of nodes, twice a second at 100 queries/s. Whether the product or the tunnels set this
limit was not separated, and the table's cache was cold.

The 250-column table (616 loads of 2.44 million rows, about 10 minutes) also had half-connected VMs, and one
load had not committed after nine minutes and was sent again. Its mix started with 32 merges pending, so a search contacted 35 to 44 nodes instead of 5,
and the short p99 at 600 queries/s was 2.3 s. There was no budget to wait for compaction and repeat it.

## 1,000 processes

998 processes on 304 one-core VMs registered within 45 s of their start, and two more later. 48 loads took 125 s.
At 20 queries/s nothing failed, but latencies were seconds, with 8.7 CPU seconds per query on processes that had
never run one. The run was too short to warm 1,000 JITs, and ended before its answers were verified.

## Mistakes in running these tests

- An idle 300-node cluster costs as much as a busy one. A shell variable used twice and a wait loop that could not
  end cost six minutes of it, about the time that the wide table needed to finish compacting.
- The two data sets furthest from the tuned one ran last, when there was no time left to act on them. They found
  two defects, both about half-connected nodes, and should have run first.
