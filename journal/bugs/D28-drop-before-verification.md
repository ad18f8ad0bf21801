# D28: replicas were dropped before the remaining ones were verified

**Found by** a model, as a tester.

**Symptom.** `admin set-replicas 1` kept a truncated copy and deleted the two intact ones.

**Cause.** The leader took every replica that no node had reported as damaged for intact. The [check before a deletion](../replica-safety.md) already made the case pass, but it read only one remaining replica whole, and only after the catalog had stopped routing queries to the dropped one.

**Fix.**
- A node deletes its copy of a live file only after the replica count of other nodes have read theirs whole from the disk. Repair, rebalancing, draining, hot replicas and a lower count all delete through this check.
- The leader commits a drop that has no copy only after a remaining replica has been verified, so the file stays readable meanwhile.
- A drained node is removed only after an inventory check that began when its tombstones were cleared. An earlier check skipped a kept file as still tombstoned. This race was found by reading and has no test.

**Test.** `TombstoneExecutorTest.copyIsKeptIfAnyRemainingReplicaIsDamaged`, which was not run without the fix. The case script passes.

**Cost.** A move reads three copies whole instead of one, and a drop one more.
