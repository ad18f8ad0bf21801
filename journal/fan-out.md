# Fan-out and the cost of waiting

## Problem

On the half slice a query contacted 12 of 30 nodes, and on 300 nodes 80 to 130. "Network and event loops" was the largest part of a typical query on both. On 300
nodes the catalog leader was 60 to 70% busy and lost its term once. See [time-budget.md](time-budget.md).

The figures below that name no cluster are from four cores of a machine at load average 70 to 80.

## Who contacts the nodes

Shares of all contacts, from `system.queries` of commit 1db30b7 on 300 nodes (50,000 answered queries) and of 67429c3b on the half slice (39,000):

| Rows read | 300 nodes: share; nodes a query | Half slice |
|---|---|---|
| Under a million: lookups, searches and small rollups | 42%; 100 | 50%; 11 |
| One to ten million: the partial hours of a window, and rollups | 14%; 87 | 31%; 20 |
| More | 43%; 173 | 19%; 26 |

## The set cover was off whenever a disk was in use

A planned cover should hold 46 small tasks on 11 of 30 nodes, but such queries contacted 19 to 24. The preference for the home replica of cold data rose linearly
to 50 at a disk utilization of 5%, so from 0.1% it outweighed the preference for a planned node. Real clusters ran at 3 to 7%, and the simulation that chose the cover had no disk.
Tasks of over 140,000 rows also stayed at home on idle disks, because the factors were interpolated by size.

A query now compares the requests that its cover saves with the tasks that it moves, each weighted by twice the disk utilization and by up to 2 for its size.
The weight is a guess. It limits itself: more misses raise the utilization, and at 50% nothing moves, as before.

The simulation in `ReplicaChooserTest`, 30 nodes. Each cell is nodes per query, and the busiest node over the mean:

| Disk utilization; rows a task | 8 tasks, before | After | 46 tasks, before | After | 500 tasks, before | After |
|---|---|---|---|---|---|---|
| 0; 1,000 | 4.8; 1.02 | 4.8; 1.02 | 11.0; 1.02 | 11.0; 1.02 | 11.0; 1.05 | 11.0; 1.05 |
| 0; 150,000 | 6.5; 1.06 | 4.8; 1.06 | 21.1; 1.02 | 11.2; 1.03 | 30.0; 1.04 | 11.9; 1.04 |
| 2%; 1,000 | 7.1; 1.26 | 4.8; 1.08 | 23.3; 1.20 | 11.1; 1.03 | 29.8; 1.20 | 11.3; 1.06 |
| 7%; 150,000 | 7.1; 1.25 | 5.0; 1.10 | 23.3; 1.20 | 11.1; 1.03 | 30.0; 1.20 | 30.0; 1.20 |
| 20%; 1,000 | 7.1; 1.50 | 6.7; 1.44 | 23.3; 1.20 | 13.7; 1.04 | 29.8; 1.20 | 29.8; 1.20 |
| 60%; 1,000 | 7.1; 1.51 | 7.1; 1.51 | 23.5; 1.32 | 23.5; 1.32 | 29.8; 1.20 | 29.8; 1.20 |

The simulation does not model the page cache. The last cell of its second row was a loss: 75M rows on 12 nodes take much longer, to save 18 requests. A cover must now also save
one request for each 2M rows. And rows count by their measured cost, down to 40%, since the segments at a window's edge had 300,000 rows at 2 to 4 ns each.

On the half slice, commit 4cc5233b had the first form of this rule and the placement below. With the blend at 600/s and the disks 9% busy, a query contacted 10.1 nodes instead of 12.5, and one that read
under 100,000 base rows 6 instead of 8. Queries of one to ten million rows only went from 22 to 20, which led to the weighting by cost. Other changes were in that run too.

## Every node received all hits of an index

In that run a broker sent 10 to 15 MB/s, with bursts of up to 350 MB/s, during which all its queries waited 0.4 to 1 s for the network. The first guess was join tables. The queries that
overlapped the bursts filtered on a frequent value of an index that lacks their columns. Their hits become a filter for each hour. An hour had six segments, so each filter counted as
common and went into the prefix that every request carries: up to 500,000 hits, in 30 requests and 30 to 150 steals. On one machine an hour is one segment, which hid it.

- The prefix now holds only the predicates of more tasks than a quarter of the nodes.
- An hour's hits are divided into ranges of the cluster key, so that pruning leaves each segment its own.

That cause follows from the overlap and the code. `SharedFiltersTest` shows the smaller prefix, but the bytes of a whole query were not compared on hours of several segments.

The index was also the wrong path. CPU ms of one aggregate on 40M warm rows, with 12 storage nodes and one replica; the last two of six runs:

| Hits | Through the index: nodes; broker | Without the index |
|---|---|---|
| 72,000 | 285, 268; 43, 41 | 88, 80; 5, 5 |
| 18,000 | 167, 172; 25, 24 | 76, 66; 5, 6 |
| 4,500 | 103, 126; 16, 17 | 72, 69; 8, 6 |
| 1,000 | 92, 72; 14, 12 | 38, 37; 6, 6 |

Both paths decode the same pages, so the index saves only the filter's 1 ns a row, and a hit costs about 3.5 µs. From 4,096 hits on, the limit is now one hit per 4,096 rows instead of 512.
For this dictionary column the index lost at every density. A wide or cold column favors it more, which the planner does not know.

## Placement

| Option | Verdict |
|---|---|
| Days of a learned rollup share nodes up to 8 MiB | The earlier rule. On the half slice, the most used rollups had 2 to 16 MB a day, so it seldom applied, and a load's small part went to other nodes than its day. |
| **Up to 64 MiB, by the size of the rollup's largest day** | Chosen. A week of 5 MB days is on one or two replica sets instead of seven. Not measured by itself. |
| A range of the cluster key stays on the same nodes for all days | Not built. Queries of a tower range made an estimated 6 to 8% of the contacts on 300 nodes. A popular range would load a few nodes, with no single segment hot enough for extra replicas. |
| Brokers scan tiny parts themselves | Not built. The base rows of a window's edges would still need the nodes. |

## Pings grew with the square of the cluster

| Source | Before | Now |
|---|---|---|
| Any connection with a pending call, such as a build's or an exchange's | A ping after 50 ms of silence, and a timer of its own every 25 ms | 500 ms, unless a router or Raft reads the silence. Then a quarter of the newest call's age, from 50 to 500 ms. One timer for each event loop. |
| Each write with a slow call | A ping to every node four times a second: 1,200 calls a second for each build on the catalog leader, and for each load on its broker | The writes of a process share their pings. Builds and compactions ping every 2.7 s. |
| Load probes while statements wait | Every node without a recent reply, five times a second from each broker | At most 32, or a tenth of the nodes, every 100 ms |
| A node that was silent for 200 ms, as in a garbage collection | All its requests were repeated, however old | A request waits for a third of its age, up to 2 s |

A write that found a relay while its peer was only paused kept it for two minutes, which doubled that traffic. A late answer to the direct ping now ends it.

The leader lost its term to one collection of 270 ms. G1's default target of 200 ms equals the shortest election timeout, so catalog members now ask for 40 ms. That was not measured. On the half slice, every second storage node
ran with a target of 30 ms: 6 pauses over 100 ms against 12, but 40% more pause time in all. Storage nodes keep the default.

On the wide slice, the leader [resigned four times](bugs/N70-leader-cannot-call-storage-nodes.md#resignations-under-overload). It also pinged before the followers did, so a node that recovered in between
counted against it. It now pings last. That cause is from reading the code, and was not confirmed on the slice.

## Wake-ups

A round trip between two event loops of one process, on four cores with threads that only compute. Two alternating rounds of 500 calls, in ms:

| Computing threads | Default slice: mean; p99 | 100 µs slice |
|---|---|---|
| 4 | 0.39, 0.25; 4.5, 4.0 | 0.19, 0.16; 2.1, 0.6 |
| 8 | 0.54, 0.18; 7.9, 3.4 | 0.10, 0.13; 0.2, 1.7 |

A query waits for the slowest of its round trips, so event loops ask Linux for the short slice. A negative nice value would need privileges, and a positive one for scans would
give their CPU to other processes.

A query's thread woke for every reply. It now wakes when as many replies are queued as are still expected.

## Native TLS gains too little

One client and server in a process, CPU µs per call on the client's and the server's event loop, two alternating rounds after a warm-up:

| Reply | The JDK | BoringSSL |
|---|---|---|
| 2 KB | 68 + 42, 78 + 50 | 64 + 39, 79 + 52 |
| 30 KB | 102 + 74, 87 + 64 | 82 + 56, 81 + 57 |
| 1 MB | 806 + 759, 735 + 649 | 433 + 545, 484 + 600 |
| A new connection, whole process | 24,000, 20,000 | 7,800, 7,800 |

Event loops were under 5% of a storage node's Java samples on the half slice, so a native library was not added. The wrong guess was that the 13 to 26% of "RPC threads" were
transport: most of it was exchange tasks, which ran on threads of that name.

## What stands in the way

- A broker of one storage node takes 4.8 ms for a query of the blend, and its profile is flat: system calls and wake-ups 21%, parsing and planning 12%, and no method of ours over 3%. On the half slice it took 10.6 ms at
  commit 4cc5233b, against a target of 8.
- The catalog read was 13 ms of a typical 40 there. A statement waits for the running read and then for its own, and the members lost 17% of their CPU to the host. Running the statement
  on the cached state meanwhile would hide it, and was not built.
- A window's partial hour needs every segment of that hour, since segments divide it by the cluster key.
