package dev.skipline.engine.plan;

import dev.skipline.storage.disk.DiskUsage;

/**
 * What scans have read.
 *
 * @param rowsRead the rows of every page in which any column was read
 */
public record ScanStatistics(long chunksRead, long rowsRead, long bytesRead, DiskUsage disk) {
  public static final ScanStatistics ZERO = new ScanStatistics(0, 0, 0);

  public ScanStatistics(long chunksRead, long rowsRead, long bytesRead) {
    this(chunksRead, rowsRead, bytesRead, DiskUsage.ZERO);
  }

  public ScanStatistics withDiskUsage(DiskUsage usage) {
    return new ScanStatistics(chunksRead, rowsRead, bytesRead, usage);
  }

  public ScanStatistics plus(ScanStatistics other) {
    return new ScanStatistics(
        chunksRead + other.chunksRead,
        rowsRead + other.rowsRead,
        bytesRead + other.bytesRead,
        disk.plus(other.disk));
  }
}
