package dev.skipline.engine.plan;

/**
 * What scans have read.
 *
 * @param rowsRead the rows of every page in which any column was read
 */
public record ScanStatistics(long chunksRead, long rowsRead, long bytesRead) {
  public static final ScanStatistics ZERO = new ScanStatistics(0, 0, 0);

  public ScanStatistics plus(ScanStatistics other) {
    return new ScanStatistics(
        chunksRead + other.chunksRead, rowsRead + other.rowsRead, bytesRead + other.bytesRead);
  }
}
