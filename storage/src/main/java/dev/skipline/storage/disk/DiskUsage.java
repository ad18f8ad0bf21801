package dev.skipline.storage.disk;

/**
 * What a request or a node has read from its disk.
 *
 * @param waitNanos the time during which at least one thread of a request waited for the disk
 */
public record DiskUsage(long byteCount, long readCount, long waitNanos) {
  public static final DiskUsage ZERO = new DiskUsage(0, 0, 0);

  public DiskUsage plus(DiskUsage other) {
    return new DiskUsage(
        byteCount + other.byteCount, readCount + other.readCount, waitNanos + other.waitNanos);
  }
}
