# Scheduling the builds of learned data

## Problem

On 300 nodes of 2 cores with 6 billion rows, the subscriber's index had no day ten minutes after it was chosen ([time-budget.md](time-budget.md)). A step that was planned
as 2 CPU s a node took 45 to 170 s. The leader's log and the machines' samples show six causes.

| Observation | Cause | Now |
|---|---|---|
| The index was chosen to save 913 s for 1,870 s of building. 15 s later it was extended, and its priority fell from 0.49 to 0.06. | The extension's credit replaced the first, and all days had one priority. | `BuildOrder` ranks each age class by the logged cost of the templates that the index covers. |
| After an election, three indexes that saved under 3 s were built, and this one was not. | Every credit restarted at the threshold, so the cheapest build came first. | The same: the log refills in seconds. |
| A wider version for four days got those days, with a tiny credit. On 30 nodes, the narrow index then got no new loads, and a keyed grouping reads only one index. | An index got no day that a wider one was to cover. | Only a wider index with at least as many days replaces it. |
| For a minute with no queries, four steps ran, the machines were 53 to 69% idle, and one node was at 99%, mostly in RPC threads. | A fetch that had waited 1 s sent a ping and then 32 relayed pings to its source, every second. All builders wait for the slowest node, so it got thousands of pings a second. Its fetches ran at low priority beneath them. | One check per node pair every 2 s, with four relays first. Fetches run at the normal priority. |
| Build threads used 1% of the machines for half a minute while three or four steps ran. | Each step was in its last tasks: a merge of large distinct sets, or a node that lost half of its CPU to the host. Tasks were bound to nodes in advance. | Up to ten steps share `NodeSlots`, granted by priority to whichever replica is free. `TaskHedger` repeats overdue tasks. Indexes have steps of their own. |
| The advisor paused for up to 49 s. | Each sample waited behind builds on up to 128 nodes, once per key. | Samples do not queue behind builds, are hedged, and have all keys at once. |

The election itself followed garbage collections of 250 ms on the leader. By count, one step of a narrow index kept a million samples of 80 bytes there. An index now
takes a quarter of the samples per row, and half of the rows per step. The pauses were not measured again.

## Measured

Twelve storage processes with 12.9M rows on three replicas shared three cores of a busy machine, and rebuilt 21 pinned projections with no traffic. The slow node shared
a fourth core with 14 busy loops. Runs before the JIT compiler had settled are left out: the first four after the new version's restart took 89, 31, 37 and 45 s.

| Seconds until all days are built | Before | After |
|---|---|---|
| No slow node | 16, 12 | 13, 14, 13 |
| One slow node | 29, 36 | 25, 26, 21, 21 |

That build is one or two steps, so it shows only the slots and the hedging, together. The order and the pings need hundreds of nodes, and were not measured here.

On 30 nodes of 4 cores with 1.9 billion rows, in one run of the blend at 300 queries/s from nothing learned, the subscriber's index was chosen after 49 s. It had all 43 days
when the run ended 200 s later, across an election. In the run before these changes, only 16 days were chosen in eight minutes. Other changes were in that run too.

The selection changed with it. An index may displace other projections, where it had to fit the free space. The days beyond a wide index can get a narrow one, and a keyed
grouping logs the days that its index lacks.

## The cost of an index row

It was not lowered. Warm, on one node with 16M rows, the subscriber's index took 181 to 218 ns a row with two included columns, and 435 to 480 with ten.
A row of the first is 48 decoded bytes, which two sorts, two gathers and the coding move about twelve times. At 10 GB/s a core, that is 60 ns. The profile has sorting at 27%,
gathering at 22%, encoding at 20% and packing at 12%. The whole index thus costs 400 CPU s for 1.9 billion rows, once. Six minutes into the 30-node run, rollups took three quarters of the build threads.

## Not built

- **Ranking tasks on the storage nodes** would need no shared slots, but a task that waits on a node cannot move to another replica.
- **Storing the predicted saving in the catalog** would survive an election, but not follow the traffic.
