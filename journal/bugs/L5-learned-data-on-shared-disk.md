# L5: learned data filled a shared disk, and temporary files discarded it

**Found by** a model, in the [release comparison](../release-comparison.md): the learned data of a local cluster filled its disk, and a load was refused.
At scale, a large `DELETE` had the opposite effect once: its uncommitted rollups took 22 GB a replica, and the advisor dropped 25 learned projections.

**Cause.** A node's capacity is its committed bytes plus its free space. Nodes on one disk each counted all of that space, and anything
uncommitted lowered it. The advisor's budget followed the sum at once.

**Fix.** A heartbeat names the node's device, and the nodes with one host name and device get equal shares. The advisor admits by the current capacities, but
drops by each node's maximum of the last two to four hours, unless that node refuses files. Committed growth still counts at once. Learned builds also leave the [reserve for loads](V36-full-disks.md).

**Rejected.** Reporting temporary bytes per node would miss a broker's spills on the same disk. The kernel's boot ID would also group containers, but clones of a running machine share it.

**Tests.** `FullDiskTest.nodesOnOneDiskShareItsFreeSpace` and `learnedDataIsDroppedOnlyIfLoadsAreRefused` (both seen failing). There is no case, and the large run was not repeated.

**Cost.** A local cluster of N nodes has an Nth of its earlier disk budget. The heartbeat has a new hint.

**Limits.** Containers with their own addresses on one disk are only held back by the reserve. A new advisor knows no earlier maximum.
