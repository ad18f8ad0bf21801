# K13: wrong usage figures, and unknown health that looked healthy

**Found by** a model, as a tester. A cancelled join of 125 CPU s showed 2.6, and a finished scan of 7.7 s showed 18.5.

## Usage

**Causes.**

- A request's usage travelled only in a successful reply. Running, failed, cancelled and hedged requests counted nothing.
- Its "CPU time" was the wall time for which a thread held a core of the `CpuScheduler`. That includes pauses for garbage collection, system
  calls, and the time in which the kernel ran other threads, as with several nodes on one machine. It left out the first 4 ms of blocking work.
- No figure had the broker's CPU time. The first version of the test showed that: its join of 200,000 rows ran on the broker for three minutes.

**Fix.** Each scheduled thread reads its CPU clock after a slice or at a preemption, and the sampler reads that of a thread which is blocked or cannot
be preempted. The run queue still orders by core time. A node sends a USAGE frame with a task's totals every 250 ms, and before the task ends in any way.
It sends none to a peer of protocol version 4, and a broker takes the CPU time of such a node from its reply. `broker_cpu_ms` is new.

| Option | Verdict |
|---|---|
| The broker polls nodes by query ID | Rejected: nodes must remember ended queries, and a last poll delays or outlives each statement. |
| Add the usage to FAILURE frames only | Rejected: it shows nothing while a statement runs, or after the broker cancels. |
| Omit the last frame of a successful task | Rejected: the reply of a hedge's loser crosses its cancellation, and is dropped. |
| Count the reads of repeated requests, like their CPU time | Rejected: `rows_read` also shows how well a query pruned, which a hedge does not change. |

**Measured** in seconds, one run each, on 3 storage nodes with 768 MiB heaps that shared 4 cores of a busy machine; 1.2 million cached rows, 3 replicas.
"Threads" is the CPU time of the nodes' scan and task threads in `/proc`.

| Statement | b457c9a: reported | threads | Now: reported | threads | processes |
|---|---|---|---|---|---|
| Scan, first run | 4.33 | 3.25 | 3.15 | 3.12 | 6.07 |
| Scan, third run | 1.71 | 1.45 | 1.63 | 1.64 | 2.14 |
| Scan, cancelled after 5 s | 0 | 6.22 | 5.93 | 5.91 | 10.75 |
| Join, cancelled after 8 s | 0.64 | 18.69 | 17.02 | 17.08 | 25.69 |
| Join, timed out after 4 s | 0.66 | 9.05 | 9.04 | 9.05 | 12.33 |

The rest of the processes' time was mostly compilation and garbage collection: 2.9 s and 3.9 s for the cancelled join.

**Cost.** A clock read takes 0.65 µs, and a slice of up to 1 ms needs one or two. A small request gets one more small frame, in the write of its reply.
The effect on throughput was not measured. Admission's cost model now learns from these lower, measured times. For a scan that times out it
still assumes a core per running request.

**Tests.** `CpuAccountingTest`, `UsageReportTest`, `DispatcherUsageTest` (retry, hedge, failure) and `StatementUsageTest` (running, cancelled and
shared statements, against `/proc`). A model that did not write the fix then reverted parts of it:

| Reverted | Failed |
|---|---|
| Core time in place of the thread clocks | Two of the three tests of `CpuAccountingTest`; the third checks running work, which both count |
| No report at a task's end | The three `reportPrecedes` tests of `UsageReportTest`, and all of `DispatcherUsageTest` |
| No USAGE frames | `StatementUsageTest.canceledScanShowsItsUsage`, but **not** `canceledJoinShowsItsUsage` |

That join's tasks ended within the test's timeout of 3 minutes, and their replies brought the CPU time. Its condition now hashes each pair, so none
ends, and the test failed without the frames. Loads count no `storage_cpu_ms`, as the manual says: their calls carry no task context.

## Health

**Cause.** A new leader starts with counts of zero. It did count its nodes as unverified, but the console ignored that, and the counts looked like facts.

**Fix.** The leader says whether its counts reflect every live node's inventory. Until they do, a count of zero is unknown: NULL in `system.replication`, and thus
absent from the metrics and "Unknown" in the console, and `unknown` in `admin status`. A positive count stays, so that an alert does not clear.
`unverified_node_count` alone would not do, since it stays positive while an empty disk awaits acceptance.

**Test.** `HealingTest.newLeaderNeverReportsUncheckedFilesAsAvailable` stops all storage nodes and the leader. With `areCountsCurrent` forced to true, it failed with 0 unavailable files of 5.
No test checks the console's new text.
