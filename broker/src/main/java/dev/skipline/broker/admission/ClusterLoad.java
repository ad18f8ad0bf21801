package dev.skipline.broker.admission;

/**
 * The capacity and load of the reachable storage nodes.
 *
 * @param memoryBytes the query memory of all nodes
 * @param busyCpuShare the share of their cores that is in use now and has been for seconds
 * @param busyDiskShare the same for their disks
 */
public record ClusterLoad(
    int nodeCount, int coreCount, long memoryBytes, double busyCpuShare, double busyDiskShare) {}
