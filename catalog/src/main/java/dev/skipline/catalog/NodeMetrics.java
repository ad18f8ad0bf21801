package dev.skipline.catalog;

import dev.skipline.core.codec.Tag;

/**
 * What a node reports about itself.
 *
 * @param cpuNanos the CPU time of the process since it started
 * @param cpuCores the cores that the process used, on average, since its previous report
 * @param usableBytes the disk space left for new files
 * @param clockNanos the monotonic clock of the process
 * @param protocolVersion the latest that the process speaks
 * @param failedDriveCount the drives that have failed or are read-only
 * @param deviceId identifies, on the node's host, the file system of a storage node; 0 if unknown
 * @param isShortOfMarkerSpace whether a storage node is using up its reserve for commit markers
 */
public record NodeMetrics(
    long cpuNanos,
    double cpuCores,
    int processorCount,
    long usableBytes,
    int damagedFileCount,
    long clockNanos,
    int protocolVersion,
    int failedDriveCount,
    @Tag(Tag.FIRST_HINT) long deviceId,
    boolean isShortOfMarkerSpace) {
  public NodeMetrics(
      long cpuNanos,
      double cpuCores,
      int processorCount,
      long usableBytes,
      int damagedFileCount,
      long clockNanos,
      int protocolVersion) {
    this(
        cpuNanos,
        cpuCores,
        processorCount,
        usableBytes,
        damagedFileCount,
        clockNanos,
        protocolVersion,
        0,
        0,
        false);
  }

  public NodeMetrics withDrive(boolean hasFailed, long newDeviceId, boolean lacksMarkerSpace) {
    return new NodeMetrics(
        cpuNanos,
        cpuCores,
        processorCount,
        usableBytes,
        damagedFileCount,
        clockNanos,
        protocolVersion,
        hasFailed ? 1 : 0,
        newDeviceId,
        lacksMarkerSpace);
  }
}
