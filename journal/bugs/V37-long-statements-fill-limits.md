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
