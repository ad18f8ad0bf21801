# Routing, merging and caching on many machines

The hardware and the final figures are in docs/capacity.md. Every run here is a single run, and several changes were deployed together because each restart cost minutes of JIT warm-up. Their separate gains are therefore not known. Round-robin routing was not measured on this cluster.

## Routing

A replica's cost is its reported CPU use, times a factor for requests in flight, times a penalty once its latency is twice the cluster's. The factors multiply so that the preference for a home replica is relative: an additive bonus would allow a large imbalance on a lightly loaded cluster. Latency is needed beside CPU because a node starved by another process reports little CPU use and would attract work. The busiest storage node stayed within 1.08 to 1.22 of the mean in every run of the reference mix.

Brokers are less even (1.19 to 1.46) with equal numbers of connections. The VMs' speeds differ, which may explain it; it was not investigated.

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

## Open

- Months and quarters are three quarters of all rows read, and each broker warms its own cache. Sharing entries among brokers is the largest gain left.
- Admission limits are constants. At 1,500 queries/s more queries timed out than were refused, while at 600 a burst was refused.
- A paused source stalls a distributed merge for 15 s.
- Unindexed identifier lookups contact about half the cluster.
- Not run: 30 against 300 nodes on the same data, adding nodes under traffic, 1,000 real processes, and the 250-column and production-density data sets.

## Power loss

On 36 machines, all nodes lost power, and with it their unsynced writes, about a second after the last of four loads was acknowledged. They restarted unattended with all 37,532 rows.
