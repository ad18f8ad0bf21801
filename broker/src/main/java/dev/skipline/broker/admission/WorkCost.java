package dev.skipline.broker.admission;

/**
 * The estimated needs of one scan or stage, summed over the storage nodes.
 *
 * @param diskNanos the time of its reads on a saturated disk
 * @param memoryBytes its large state, such as join tables and groups
 */
public record WorkCost(long cpuNanos, long diskNanos, long memoryBytes) {}
