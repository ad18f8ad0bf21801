# N40: the first query after all replicas resumed failed

**Found by** a model, as a tester. All three storage nodes were stopped with SIGSTOP until the catalog considered them down.
In three of seven rounds, the query right after SIGCONT failed with `58000`, "no replica of file is readable".

**Cause.** If all replicas of a file are lost, the broker probes them and waits for the first answer. It then chose by the costs
from before the probes, which were equal, and gave up if that choice was a node that had not answered yet.

**Fix.** `ReplicaChooser` skips the nodes that are lost when it chooses. That also covers a node that is lost after its cost
was computed, and makes the special cost of a lost node unnecessary.

**Test.** `DistributedScanTest.readsWhicheverLostReplicaAnswersFirst`, which fails without the fix. With it, all seven rounds on real processes succeeded.

**Cost.** None. A query still fails if no replica that the catalog considers down answers its probe within 1 s.
