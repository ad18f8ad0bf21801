# Where the time goes during an erasure

## One machine, before the changes

The rehearsal's layout with 12 days: 32 cores, four storage nodes of 4 cores and a broker of 8, 77M rows × 40 columns on three replicas in the page cache, 2.1M subscribers,
2,200 connections, the tuning templates and a 15 s client timeout. Each build learned once, for 130 s at 300 queries/s. Each run began from a copy of that state, sent 600 queries/s
for 120 s with a load a minute, and erased 1,000 subscribers (35,320 rows) at 30 s. The builds alternated. After each run, 20 fresh queries equalled `skipline.pruning = off`.

| | 906d618a | 46f3c488 |
|---|---|---|
| **Result:** short p99 before the erasure, ms | 209, 97, 91 | 180, 78, 77 |
| Short queries failed, of 51,400 | 7,329, 3,728, 2,099 | 132, 199, 146 |
| Long queries failed, of 20,800 | 5,129, 4,234, 3,706 | 2,608, 4,511, 3,892 |
| Learned index days; rollup days: before | 50; 306 to 326 | 36; 280 to 298 |
| 20 s after the commit | 3; 19 | 2; 18 to 19 |
| 90 s after it, with 9 or 10 of 13 days unpurged | 10 to 17; 63 to 86 | 9 to 21; 79 to 97 |
| **Limit:** the mean query's bytes at an assumed 5 GB/s a core, CPU ms | 1.2 to 1.4 | 1.3 to 1.4 |
| Its own storage CPU ms | 22, 17, 16 | 20, 17, 19 |
| Storage cores busy, of 4 | 3.5 to 3.7 | 3.5 to 3.6 |
| **The fastest 90%,** third run: mean ms | 37: node run 9, network 7, broker 7, node queue 6, catalog 5 | 80: node queue 28, node run 15, network 11, broker 10, an identical statement 8, catalog 7 |
| **The slowest 1%,** third run | 15.2 s, all failed: node queues 9.8, an identical statement 5.2 | 15.2 s, all failed: node queues 7.3, an identical statement 7.7 |
| **Why the last were last** | Waiting for others: they had used 97 CPU ms | The same: 81 ms |

The statement figures cover the last 10,000 statements of a run. The host took much more CPU in the first pair of runs, in which the broker fell seconds behind.
Why 46f3c488, which has only bug fixes, refused fewer short queries was not found. It had learned less, in its one period of learning.

A profile of one storage node, from 15 to 55 s after the erasure was sent, in all six runs:

| Threads | Share of the samples | Hottest methods, as shares of all samples |
|---|---|---|
| Scans | 55 to 63% | `ChecksummedFile.copyBlocks` 9 to 11%, `UnpackKernels.selectInts` 5 to 7%, and no other above 2.1% |
| Rewrites: the purge, builds and loads | 28 to 31% | |
| RPC | 7 to 10% | |

The nodes were busy, and the profile is flat. They scanned the base layout for what they had learned a minute before, and spent nearly a third of their time building it again
for days that the purge then rewrote. So the work is to give them less to do, not a faster kernel.

## The half slice

The questions, which one machine cannot answer because it has an eighth of the rows and subscribers and no network: at 600 queries/s on 30 nodes, do short queries now pass
a cold start and an erasure, does the erasure complete and leave no trace, and what rate holds?

Both passes had 30 storage nodes of 4 cores and 16 GB, four brokers of 8 cores, 2M rows an hour × 40 columns for 40 days (1.9 billion rows, 16M subscribers, three replicas), 2,200 connections,
a load a minute and a 15 s client timeout. The machines are virtual, with tunnelled traffic, and lost 1 to 40% of their CPU to their hosts. Each row is one run.

### First pass: e2f13495, the tuning templates

The backfill took 401 s; half of the loaders ended at 300 s and 90% at 332 s. All nodes then restarted, so the first run had cold JVMs and nothing learned.

| 600 queries/s | Short: failed; p99 per 30 s | Long: failed or over 10 s, per 30 s | Storage CPU ms per answer |
|---|---|---|---|
| From nothing learned, 210 s | 84%, 52%, 30%, 29%, 30%, 6%, 2% | 100% for 150 s, then 69% and 29% | 274 |
| The next 120 s | 42 of 51,837; 1.2 to 5.5 s | 4.5 to 7.7% | 163 |
| 240 s, with an erasure sent at 20 s that took 272 s to commit | 0 of 104,013; 279 to 894 ms | 0 to 1.2% for 90 s, then 3.4 to 5.6% | 144 |
| 120 s of its purge | 205 of 51,570; 3.1 to 11.6 s | 6.8 to 10.1% | 140, with the next row |
| The 30 s after the purge | 0 of 12,946; 650 ms | 0.5% | |

No traffic ran between the last 50 s of the statement and the first 150 s of the purge. The erasure was complete 394 s after its commit. Afterwards 40 fresh queries equalled full scans.

- **The cold start collapsed in the clients.** Long statements arrive at 170 a second, and waited up to 15 s, so they held all 2,200 connections. Of 50,870 failures, 23,388 found no idle connection.
- **Learned data survived the erasure:** 107 index days and 1,365 rollup days before it, 67 and 1,278 just after its commit, and 87 and 1,561 after another 46 s.
- **The purge did not yield enough.** Without traffic, it used 1.2 cores a node in rewrites, and about 0.7 more in transfers and tunnels, which the scheduler does not count.

### Second pass: 02818008, the held-back templates

This section was written again from a summary, since its first text and the runs' logs were lost. The summary has no phases or profile.

| Run | Result | Target |
|---|---|---|
| 600 queries/s from nothing learned, 180 s | 39% of the short and 66% of the long queries failed, in a collapse of 150 s. 906d618a was not run cold at this rate. | Missed |
| 600, after five minutes | 0 of 54,379 failed; p99 285 ms and 2.8 s | |
| 1,800 | 8.2% failed. a798404 had 3.9% on other machines, so the new admission rules may have made it worse. | Missed |
| An erasure at 600 | 1,088 of 331,038 short and 11,918 of 136,823 long queries failed. It was complete after 655 s, and a planted value went from 19 files to 0. | Missed, except for the traces |
| The costliest 1% | 7.5 to 9 times the limit of their bytes | Missed: 4 |
| 300 nodes | Not run. With round trips of 20 ms on one machine, the median dashboard query went from 73 to 44 ms. | Not measured |

Afterwards 90 answers equalled full scans.

## What stands in the way

| Target | Obstacle | Measurement |
|---|---|---|
| An erasure | The statement computes every learned rollup of every day again, instead of its affected groups. | It took 263 s, against 14 s for a `DELETE` of 906d618a. |
| | Its uncommitted rollups shrink the free disk, and with it the advisor's budget. This is inferred from the log and the code. | They took 22 GB a replica. The advisor dropped 25 projections, and no index day was left. |
| | The purge's transfers are outside the scheduler's share. | 0.7 cores a node, in the first pass |
| A cold start | Without learned data, 600 queries/s need more CPU than the nodes have, and waiting long statements hold the clients' connections. | 274 storage CPU ms an answer, of 200 available; 23,388 of 50,870 failures found no connection, in the first pass |
| 1,800 queries/s | The blend's CPU per query | 120 cores afford 67 ms. The first pass used 144 to 163 at 600 queries/s, with builds. |
| The costliest 1% | Distinct counts of numbers and per-key groupings gained little. | No gain, and 1.0 to 1.5 times |

## The table again: 9ec51f9e, the held-back templates

The same machines, with 16 days (768M rows) instead of 40, so that they fit disks of 7.8 GB that can lose power. It is therefore easier than the passes above, and learned data filled its budget, 15 GB a replica. Each row is one run.

| Queries/s | Short: failed; p99 | Long: failed; p99 |
|---|---|---|
| 600 from nothing learned, per 30 s | 18%, 1.4%, 4 of 12,700, then none; 17 s, 14 s, 528 ms, then at most 233 ms | 64%, 32%, 7.5%, then none; 4.2 s in the fourth window |
| 600, after five minutes | 0 of 38,109; 151 ms | 0 of 15,939; 383 ms |
| 1,800, for 45 s | 2 of 57,186; 461 ms | 472 of 23,953 |

The last 40,000 statements of a run, by the product's own figures. The limit is a statement's bytes at an assumed 5 GB/s a core. At 600 queries/s the median took 13 ms, 90% took up to 54 ms, and 99% up to 237 ms.

| Statements | Mean ms | Of which | Storage CPU ms | Limit |
|---|---|---|---|---|
| 600/s: all | 28 | Nodes 8, network 8, broker 5, an identical statement 4 | 54 | 8.2 |
| The fastest 90% | 15 | Network 6, nodes 3, broker 3, an identical statement 2, catalog 1 | 13 | 2.8 |
| The slowest 1% | 582 | Nodes 285, broker 118, an identical statement 102, node queues 41 | 1,795 | 85 |
| The costliest 1% | 405 | Nodes 284, broker 51, node queues 37 | 2,352 | 183 |
| 1,800/s: the fastest 90% | 58 | Network 21, node queues 11, nodes 8 | 14 | 2.7 |
| The slowest 1% | 14,175 | Node queues 7,970, an identical statement 5,961 | 895 | 85 |

At 600 queries/s the last were last because they had more work: the costliest 1% took 44% of the CPU, at 13 times their limit. At 1,800 they waited for cores. The nodes then used 3.0 of 4 cores, and the busiest 1.04 times the mean.
