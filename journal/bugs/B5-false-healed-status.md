# B5: the cluster was reported as healed while files lacked replicas

**Found by** a model, as a tester.

**Symptom.** Right after `admin set-replicas` raised the count, the status showed no under-replicated file and no unverified node.

**Cause.** The counts came from the last repair plan, and a new replica count did not outdate it. The same window followed a node's failure, and an inventory check that found missing files.

**Fix.** The leader keeps the state for which it counted. If the replica count or a node's liveness differs in the current state, or files were lost or found since, the nodes count as unverified until a new plan is made.

**Test.** `RepairSchedulingTest.clusterIsNotHealedBeforeItHasTheRaisedReplicaCount`. Only the case script was seen to fail without the fix. That check now passes; its other two checks concern a broker's metrics.

**Cost.** None.
