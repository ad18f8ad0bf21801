# N80: A surplus replica stalled repair

**Found by** a model, as a tester. It was never released: the fix of D28 (37c183f) introduced it.

**Symptom.** With 300 surplus replicas, 46 of 50 files were still under-replicated 90 s after a disk was replaced,
and the leader had logged 402 `NullPointerException`s.

**Cause.** A task that only drops a replica has no target. `CopyScheduler` put that null into `List.of`, and the
exception ended the batch before any copy was committed. A leader drops no surplus replica in its first two minutes,
and a single drop still got through with the next plan, so no test failed.

**Fix.** The scheduler counts the same two nodes as busy that it releases when the task ends.

**Test.** `RepairSchedulingTest.dropsSurplusReplicasWithoutAbortingMaintenance` fails without the fix.
In the tester's script, repair now takes 1 s.

**Cost.** None.
