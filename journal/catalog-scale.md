# The catalog at production size

## Problem

Every statement needs a linearizable catalog read, while the leader stays under 30% of a core and fails
over within a second. The catalog holds 9,500 loads and 1.4 million files. All figures are from
`bench catalog`, one run each, on a shared machine whose load average varied from 10 to 110. They show large
effects only. Except in the section on 1,000 nodes, the benchmark had no learned parts or deletion vectors yet.

## Reads

Ratis's read index has the leader send heartbeats and then answer: two round trips, and at least two calls
on the leader. Here the broker asks the leader and one follower at once, and checks that the follower knows no
later term. That is one round trip and one call on the leader. Leader leases would save the second call but
depend on clocks. Only the chosen design was built.

## What went wrong at first

| Symptom | Cause | Change | Before | After |
|---|---|---|---|---|
| Over 30 elections with no fault | Three objects per file gave G1 pauses of 0.6 to 1.3 s. The leader also held a second copy for compaction. | Segment lists are packed into arrays, and the copy shares the leader's state. | New broker 12.8 s; empty member 31 s | 3.2 s; 5.8 s |
| Leader at 39% of a core at any read rate | Besides collection, each inventory check read the whole catalog, for as little as one node. | The above, and checks in rounds of 64 nodes. | 39.5% at 600/s | 27.5% |
| The compaction poll took 5.5% | It summed every segment's size each second. | A part keeps its total. | 27.5% | 14 to 23% |
| Failover after a pause took up to 5.4 s | See below. | `DetachedAppender` | 2 of 12 over 2 s | 0 of 12; longest 0.46 s |

Two guesses about the slow failovers were wrong. TLS handshakes from 300 nodes do stall the event loop, but moving
them off it and connecting in advance left stalls of 2.6 and 4.7 s. Failing a vote request as soon as the peer misses
a ping left 2 of 12 over 2 s. The election logs then showed that the *previous* leader, just resumed, spent 5 s
stepping down with its lock held, and could not vote. Both other changes were kept.

## Planning

| Step | 7 days, p50 | 13 months, p50 / p99 |
|---|---|---|
| First version | 2.8 ms | 94 / 125 ms |
| Skip days before the window, share the residual filter, binary-search sorted segment synopses | 0.6 to 1.3 ms | 84 / 133 ms |
| Look up and prune slices of 1,024 parts on 8 cores, on a quieter machine | Not used | 16 / 40 ms |

The binary search was expected to fix long ranges and hardly mattered. A profile put 40% of the time in the
synopsis cache's lookups and spread the rest over first touches of small objects. A part costs 4.6 µs when 450 are
planned and 8.5 µs when 9,900 are, so the limit is memory latency. Parallel pruning cuts the wait but not the CPU
time. One flat array of segment bounds per day and column would cut both; it was not built.

## Other runs

At d724a38, with the catalog on tmpfs, eight cores for planning and a load average of 10 to 60, the leader used 15% and
22% of a core, failovers took 0.23 to 0.84 s, and all members restarted in 15 s. With a commit before every 50th query,
planning p99 over all queries was 3.7 ms for 7 days and 40 ms for 13 months. These runs are from about the same time:

- **On a real disk**, commits took 16 to 26 ms at the median, and up to 1.7 s on the 32-core machine and 4.0 s on the VM below.
- **On a slower 8-core VM**, at commit 984dbc5, before long ranges were pruned in parallel, several targets were missed. The leader used 33% and 43% of a core, planning p99 was 6.0 ms and 215 ms, a new broker answered after 12.1 s, and one of ten failovers took 1.5 s.
- **114 million chunks** (`--chunks-per-segment 80 --storage-nodes 6`): planning 7 days took 0.64 ms at p50 and 1.8 ms at p99, or 4.7 and 8.0 ms right after a commit. The first 13-month plan came after 18 s, and the broker then held 1,079 MiB. Repeated 13-month plans were not timed: the run was stopped during that phase. Their synopses probably exceed the benchmark's 1 GiB cache.
- **1,000 simulated nodes** with 200 loads (`--storage-nodes 1000 --loads 200`): they registered in 10 s, and six failovers took 0.28 to 0.54 s. The leader used 29% and 41% of a core.

On four cores shared with the 300 simulated nodes, a restart of all members went through four terms in about ten
seconds, and the leader was still checking commit markers when the benchmark's one read timed out. The benchmark now
repeats that read, and the next run recovered in 25 s. Starvation by 300 reconnecting nodes is the likely cause; it was
not profiled.

## 1,000 nodes with learned parts and deletion vectors

```sh
SKIPLINE_JAVA_OPTIONS="-Xmx10g -XX:ActiveProcessorCount=3 -Djava.io.tmpdir=/dev/shm" \
  taskset -c 16-19 bin/skipline bench catalog --storage-nodes 1000 --failovers 3
```

One run of 11 minutes. Three members with 2 GiB heaps, the brokers and all simulated nodes shared four cores of a machine
whose load average fell from 156 to 34. The catalog was on tmpfs. It held 9,500 hourly loads (11.4 million chunks), a
deletion vector on every base part, and a part per day of 40 learned rollups and of 3 learned indexes with 1,000 buckets.
Planning is timed after the catalog read, with warm synopses and no result cache.

| Measurement | Result |
|---|---|
| Size | 26,528 parts, 2.6 million segments; 113 MiB of heap; a snapshot of 110 MB, encoded in 1.2 s |
| A broker's state and synopses | 605 MiB; its first 7-day plan after 5.0 s; a new process answers after 7.4 s |
| Commit of a load, p50 / p99 | 6 / 41 ms; with learned parts 6 to 10 / 10 to 87 ms |
| Commit of a day's 43 learned parts | 24 to 29 / 43 to 307 ms |
| `DELETE` from all 9,500 parts | 57 MB in 48 commands, 12.4 s. **Reads stalled for up to 3.0 s.** |
| Planning a 7-day search | 0.97 / 4.2 ms; after a commit 3.3 / 19 ms |
| A 7-day lookup | 0.10 / 0.53 ms; after a commit 7.2 / 15 ms |
| A 13-month lookup | 2.2 / 6.8 ms; after a commit 10 / 13 ms |
| A quarter from a rollup | 2.8 / 8.9 ms; after a commit 6.2 / 12 ms |
| A quarter's search | 8.7 / 24 ms; after a commit 13 / 17 ms |
| A 13-month search | 37 / 157 ms; after a commit 44 / 75 ms |
| Longest read in a failover | Kill: 0.60, 0.57 and **1.21 s**. Pause: 0.20, 0.21 and 0.13 s. |
| Leader CPU at 600 and 1,800 reads/s | **37% and 51%** of a core |
| A lost node | Down after 3.9 s. Once drained, the first copy starts after 20 s, and 8,186 instant copies are committed after 79 s. |
| Recovery | A member with an empty disk: 5.5 s. All members restarted: 38 s. |

The bold figures miss a target or stall queries. The advisor's thread used about 1 CPU second in 113 s, but only for its
check of sizes: its search needs samples of real segments, and was not measured. Nor were real builds.

The profiles below applied commands in one process to a snapshot of an earlier run with 2.15 million files.

**The `DELETE` was the first bottleneck.** Each member and broker applies it while its reads wait. Half of that time went to
hashing and repacking the 1.4 million segments that it keeps, and a quarter to tombstones for the learned files that it discards.
Now a part shares its packed list, and tombstones are packed too. Three alternating runs measured both changes together:

| Applying the `DELETE` | First time | Repeated | Repeated, CPU |
|---|---|---|---|
| Before | 1.19 to 1.52 s | 0.68 to 1.02 s | 0.46 to 0.72 s |
| After | 0.71 to 0.80 s | 0.32 to 0.48 s | 0.27 to 0.43 s |

Before the change, the cluster run failed here: all nodes were marked down, there were two elections, and reads timed out. That is
not all the change's gain. In that run the brokers also occupied the carrier threads of the simulated heartbeats, and the leader kept
retrying builds; the benchmark now avoids both. What remains is the commit's size, since it repeats every segment of each part
(naming only the new vector needs a new stored form), and that all learned parts of 13 months must be built again.

**A repair pass** takes 1.3 to 1.4 s of CPU after a node's loss, and 0.8 to 1.0 s with none, mostly in `findReplicaToReplace` for
healthy files. A rebalancing pass adds 0.7 to 1.1 s. The leader waits eight times a pass's CPU time between passes of 2,048 copies,
which explains the 20 s and 79 s above. It was not changed.

**The first lookup after a commit** probably pays for `LoadCoverage`, which is recomputed for all days. It was not profiled.

## Next bottleneck

The leader spends about 0.1 ms per call. At 1,000 nodes, heartbeats alone are 1,000 calls a second, and the leader
reaches 41% of a core at 1,800 reads a second. A heartbeat interval that grows with the cluster would trade that for
slower failure detection.

The figures of the DELETE were measured with commit 4018f3a, which shares segment lists and packs tombstones. It changes which files a commit releases, and came after the
[final fault record](fault-testing.md), so it was reverted until it has had an independent test on running processes. Without it, applying that DELETE takes about twice as long.
The shared lists [have since returned](learned-parts-and-deletes.md), and the commit omits the segments.
