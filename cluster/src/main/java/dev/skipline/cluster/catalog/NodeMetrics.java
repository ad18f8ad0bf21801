package dev.skipline.cluster.catalog;

/**
 * What a storage node reports about itself.
 *
 * @param cpuNanos the CPU time of the process since it started
 * @param cpuCores the cores that the process used, on average, since its previous report
 * @param usableBytes the disk space left for new files
 */
public record NodeMetrics(
    long cpuNanos, double cpuCores, int processorCount, long usableBytes, int damagedFileCount) {}
