# V37: long statements filled the limits that short ones needed

**Found by** a model, in an erasure on the half slice: 5,368 of 7,423 failures were the limit on active scans.

**Cause.** Half of that limit was kept for small statements, but a statement of unknown size counts as small. Long ones entered, proved long, and stayed.
The queues for request memory had faults of the same kind.

**Fix.** An arrival displaces the largest scan, and narrow statements wait only for each other's memory. [Degrading by size](../degrading-by-size.md) has every limit,
the options and the measurements.

**A fault in the fix,** found by reading. A narrow request that only its own group's `memory_percent` refused revoked the memory of other groups, which made no room for it.

**A second fault,** found on the half slice. Long statements that the limit had refused now waited, and held all connections of the client. Starved statements are now refused after 2 s.

**A third fault.** That rule also refused statements that had done a quarter of their work, which 0.2.0 promised to finish. They are exempt again;
`AdmissionTest.starvedStatementThatHasDoneAQuarterOfItsWorkIsFinished` failed without that.

**Tests.** `ScanExecutorTest.shortScanDisplacesTheLargestOfThoseThatFillTheLimit`, and the tests of narrow statements in `TaskAdmissionTest`, `MemoryQueueTest`, `AdmissionTest` and `LookupPlanningTest`.
No test with separate processes fills the limit: whether a node has sized its scans by then depends on timing.

**Cost.** Long statements may hold all of a node's scans instead of half, and under sustained overload some are refused after 2 s that would have ended in time. Each broker queue can reach two thirds of the nodes' query memory instead of half.

**Left.** Short statements are refused when they fill the limit themselves, as in the first 20 s of a new cluster at its full rate, or when a broker's own cores are overloaded.
Waiting narrow statements can still hold all connections; `ColdStartAdmissionTest` is an expected failure.

## Cold starts on one node

One storage node of four cores with 77M rows × 40 columns, no compiled code and nothing learned, got the tuning blend at 400 queries/s over 1,000 connections, with a 15 s client timeout.
The broker, the catalog and the driver shared six cores. Each figure is one run, and gives the percentage of the short queries that failed or took over 1 s, from 15 to 30 s and from 45 to 60 s.

| Build | Runs |
|---|---|
| 906d618a | 100 and 3.5; 95 and **100**; 27 and 3.1 |
| Cores for the compiler whenever it is busy | 32 and 1.7; 24 and 1.3; 100 and **96** |
| Only during a backlog of short statements ([N416](N416-compiler-takes-cores-of-long-statements.md)) | 34 and 1.9; 53 and 1.6; 96 and **100** |
| No cores for the compiler | 100 and 3.0 |
| No cores for the compiler or learning | 100 and 2.9 |
| Starved narrow statements are refused too | 100 and 1.0; without those cores, 79 and 3.0 |

Refusing starved narrow statements doubled the refusals of short queries and did not shorten the recovery, so it was not kept.

Each build also had a run that did not recover. The node's scans then used only 0.9 to 1.5 cores, against about 2.
In one further run of one of the first two builds, the broker accepted no connection afterwards. The figures of those two and the log were lost.

**The broker is what does not recover.** In 18 more starts of the current rules, at 400 or 500 queries/s, over 99% of the short queries still missed from 45 to 60 s in three, and 16 and 34% in two others.
In those three, the broker used 4.8 to 5.1 of the six cores and the driver 0.5 to 0.8. Their thread dumps had 43 to 646 threads runnable or blocked in `CpuScheduler.callScheduled` or `countNewRequests`, which take the scheduler's monitor.
Two also had 47 and 61 threads at once in `KeyRange.buildBitmap`, which has no preemption point. A statement starts without a turn, so nothing bounds such threads, and presumably they keep the monitor's holder from a core.
No broker exited. Preemption points in `JoinKeys`, and a count of waiting requests that needs no monitor, have not been tried.
