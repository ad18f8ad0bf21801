package dev.skipline.broker.admission;

/**
 * The capacity of the healthy storage nodes, and the load that requests meet on them.
 *
 * @param memoryBytes the query memory of all nodes
 * @param cpuLoad running and waiting tasks per core; at 1, no core is idle
 * @param diskLoad the same for disks
 * @param cpuUtilization the CPU time of the processes over their cores
 */
public record ClusterLoad(
    int nodeCount,
    int coreCount,
    long memoryBytes,
    double cpuLoad,
    double diskLoad,
    double cpuUtilization) {}
