package dev.skipline.storage.disk;

import static com.google.common.base.Preconditions.checkArgument;

/** The rates that a node's reads stay below. Zero means no limit. */
public record DiskLimits(long readsPerSecond, long bytesPerSecond) {
  public static final DiskLimits NONE = new DiskLimits(0, 0);

  public DiskLimits {
    checkArgument(
        readsPerSecond >= 0 && bytesPerSecond >= 0,
        "disk limits must not be negative: %s reads/s, %s bytes/s",
        readsPerSecond,
        bytesPerSecond);
  }

  /** Returns the time that the reads take at these rates. */
  long computeNanos(long byteCount, int readCount) {
    return (long)
        Math.max(
            readsPerSecond == 0 ? 0 : 1e9 * readCount / readsPerSecond,
            bytesPerSecond == 0 ? 0 : 1e9 * byteCount / bytesPerSecond);
  }
}
