# C27: a nearly full node blocked loads and repair, and elections postponed repair

**Found by** a model, as a tester.

**Symptom.** One node with 34 MiB free failed every large load, and a damaged file on it was never repaired. With an election every 20 s, a dead node's files were never repaired.

**Cause.** Placement ignored free space. Each leader counted a node's downtime from its own election.

**Fix.** [Placement by capacity](../placement.md) and [load failover](../load-failover.md) had already fixed the first part, and its two cases pass. Every catalog member now measures how long each node has been down in its applied state (`DowntimeTracker`), on its monotonic clock. A new leader uses that time once the node has also missed its heartbeats to it. A timestamp in the log was rejected, since it would compare the wall clocks of two machines. A leader whose process has restarted counts from that restart.

**Tests.** `RepairSchedulingTest.electionsDoNotRestartTheRepairDelay` and `ReplicaPlanningTest.smallNodeStaysBelowItsLimitAndItsPeersStayLevel`. Only the election's case script was seen to fail without the fix; it now passes.

**Cost.** None.
