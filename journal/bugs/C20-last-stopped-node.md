# C20: a restart needed the storage node that stopped last

**Found by** a model, as a tester. After the nodes were stopped one by one, the cluster served nothing without the last, although
every file had two copies and all catalog disks were current.

**Cause.** The holder set had shrunk to that node, and a restarted catalog needed a majority of the set.

**Fix.** A log that is on every member is also verified by a majority of all storage nodes that lacks at most two, and a set
with no live holder can be replaced under the same condition. [The protocol](../../docs/internals/catalog-protocol.md#holders) has the rules.

**Test.** `MarkerHolderTest.servesWithoutTheNodeThatStoppedLast`. The case `restart_needs_last_stopped_node` passes.

**Cost.** None. With a catalog member down too, the catalog still waits.
