# A check of mixed releases, usage figures and two fault test failures

A model that wrote none of the code ran these checks. Each node was a process in its own network namespace, and all shared 8 cores of a
busy machine. Five writers, four readers and a DDL client recorded their requests, and a checker compared the answers with DuckDB's. It reported all
12 errors that were planted in a copy of a record.

## Rolling upgrade from b457c9a

Three members, four storage nodes and two brokers were upgraded one at a time. Half of them then returned to b457c9a and were upgraded again, before
`finalize-upgrade`. With half of the nodes on each release, both brokers repeated 11 queries, including joins through the exchange. Users, an index, two rollups
and a removal from b457c9a were intact afterwards, and the removal was restored.

| Run | Restarts | Compared answers | Wrong | Found |
|---|---|---|---|---|
| Before the fixes | 19 | 1,718 | 0 | The two bugs below. Two replacements took 23 s just after `finalize-upgrade`. The client's HTTP requests all failed, since it did not use TLS. |
| After | 19 | 2,240 | 0 | One query took 14.5 s, against a limit of 10 s, and loads up to 50 s. Several nodes logged pauses of up to 0.8 s without a collection, which suggests starved CPUs; that is not proven. |

**`system.queries` failed on an old broker** with `XX000` if it had a new peer. New brokers accepted rows of any width, but old ones fail on the added column
`broker_cpu_ms`. A request now says, in a hint, whether it accepts later columns (`PeerListingTest`). Waiting for the feature level would also work, but would hide
the column between new brokers until then.

**`write.supersede` had been removed,** although old brokers call it for every shard. They ignore the reply, so loads succeeded, but new storage nodes logged
96 internal errors in one run. The call is answered again, and does nothing (`SupersedeCallTest`). No test had noticed, because the pinned schema was edited with the removal.

## Guarantees under faults

| Seed | Faults | Successful load requests | Compared answers | Violations |
|---|---|---|---|---|
| 9101 | 10: kills, a kill of all nodes, partitions, a paused broker, two empty storage disks, a drain | 294 | 1,805 | 0 |
| 9102 | 7: empty and old member disks, kills of all members, replaced members | 236 | 860 | 0 |

These cover 14 of the harness's 30 kinds of fault, one at a time.

## Usage, health and shutdown

Seconds of CPU time, one run each, over 3 million rows. "Threads" is the time of the storage nodes' scan and task threads in `/proc`.

| Statement | `storage_cpu_ms` | Threads |
|---|---|---|
| Scan | 9.6 | 9.6 |
| Join, cancelled | 7.6 | 7.6 |
| Join, timed out | 7.3 | 7.3 |
| Scan that divides by zero | 7.6 | 7.6 |
| Scan, while a node is paused for 3 s | 11.1 | 11.1 |
| Join, likewise | 18.0 | 18.1 |
| Four equal groupings that share their work, the first cancelled | 9.5 | 9.8 |
| `COPY` and its commit | **0** | 6.0 in the write threads |

Loads are not accounted. With two of four storage nodes down, two elections showed NULL counts and then the right ones, never a healthy cluster.
Under two endless joins, an open `COPY` and an unread result, SIGTERM ended a storage node and a broker in 15.4 s each, and the leader in 0.2 s, all with status 143.

## Two failures of `FaultInjectionTest` on starved CPUs

A distributed join failed with "file N is not on this node", and the checker blamed the episode in which it began. Both joins had outlasted that episode.

| Join | Blamed episode | Next episode |
|---|---|---|
| 66.7 to 80.2 s | Files of two nodes overwritten, until 68.6 s | From 69.6 s, the volumes of all six nodes were hidden, so no answer was possible. |
| 148.9 to 159.6 s | One node wiped and one rolled back, healed at 153.0 s | From 153.1 s, nodes 2 and 4 were paused. The file was on those and on node 3, the wiped one. |

In the second run, every live and retained file had three intact copies at 153.0 s, yet node 3 lacked this one. No compaction ran during the join, but two removals
committed at 151 s. The likely cause is that one of them rewrote the part before repair reached it: the lease keeps such a file, but repair ignores it.
The catalog's log of that time was not kept, so this is an inference. Four nodes failed during that statement, and the guarantees now state this limit.

The other candidate was a real bug: a query looked for moved replicas only among live parts, although repair also moves retained ones
(`PartRelocationTest`). It fits less well, since repair rebuilds a wiped node's files on that node.

Repeating the statement on a new snapshot would have saved the second join but not the first, and was not built. The checker is unchanged: it requires an
answer from any query that begins during a tolerated fault, so it fails whenever a slow query reaches an episode that the cluster need not tolerate.
