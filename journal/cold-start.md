# A node that has just started

## Problem

On a slice, 35% of the reference mix at 600/s failed just after a full restart, and the same processes served it later.

`OverloadSoakTest` had shown the same thing under another name. Its slowest short query took 6.4 to 7.4 s in runs of 10 and
30 minutes, and slow scan slices were blamed. That the figure did not grow with the run's length was the clue. In a 240 s
run that logged every slow query, the two slowest (3.5 and 3.7 s) were each client's first grouping, in the first seconds,
with 1.1 to 1.3 s of storage CPU for a scan that later takes 20 ms. After the first ten seconds the slowest took 1.4 s,
beside G1 pauses of up to 0.96 s in the broker's 1 GB heap, at load average 60.

## Options

| Option | Verdict |
|---|---|
| A synthetic workload at start | Not built. It would compile the wrong shapes, read no hot data, and cost every test cluster. |
| Replay the broker's query log | Not built. It does nothing for one restarted storage node. |
| **Each node replays a sample of its own recent requests** | Chosen. One mechanism compiles, reloads data and opens connections. A node without traffic has no samples and starts at once. |
| **Slow start in routing** | Also chosen, for nodes that are new or still replaying. An idle node reported no CPU use, and so attracted more than its share. Not measured by itself. |

A node serves while it replays, since it may hold the only reachable copy of a file. Only its readiness waits.

## Result

Five storage nodes of two processors and one broker of four, 1.2 GB heaps, 7.8M rows × 40 columns in the page cache, caches
on, learning off. The whole cluster was restarted with and without its sample files, alternately, and then got the
reference mix at 200/s for 15 s with fresh literals. The machine was shared.

| Round | Start | Load average | Ready after | Refused of about 3,000 | Short p99 | CPU ms per query |
|---|---|---|---|---|---|---|
| 1 | Cold | 42 | 11 s | 828 | | 73 |
| 1 | Replay | 74 | 50 s | 0 | 218 ms | 22 |
| 2 | Cold | 63 | 10 s | 1,153 | | 86 |
| 2 | Replay | 63 | 39 s | 0 | 83 ms | 20 |
| 3 | Cold | 48 | 10 s | 1,325 | | 93 |
| 3 | Replay | 98 | 51 s | **1,230** | | 37 |

In the last run the broker refused queries for lack of its own CPU, with three runnable threads per core on the machine.
In the first, every replay ran to the 30 s limit, and the broker got through its 755 samples only 1.3 times.

## The JDK's ahead-of-time cache

A cache per role (49 and 59 MB, with method profiles) was trained on the replay and 15 s of the mix. The same restart without
samples, with and without it, alternately, at load averages of 57 to 123:

| Start | Ready after | Failed of about 3,000 | CPU ms per query |
|---|---|---|---|
| With the cache | 15 s; 14 s | 1,273; 1,392 | 93; 101 |
| Without | 26 s; 16 s | 1,600; 1,302 | 153; 104 |

In JDK 25 it holds classes and profiles but no machine code, so the compiler still has all its work to do. It needs a training
run for each build and JVM, and was not adopted.

Heap and collector settings were not changed; see jvm-flags.md.
