package dev.skipline.storage.io;

import dev.skipline.core.error.SqlException;
import dev.skipline.core.error.SqlState;
import java.io.File;
import java.nio.file.Path;

/** The free space of a file system that spills, rewrites and query results leave to loads. */
public final class LoadReserve {
  /** Covers the free space below which a storage node accepts no files. */
  private static final long MIN_BYTES = 32 << 20;

  private static final long DEFAULT_BYTES = 2L << 30;
  private static final int MAX_SIZE_DIVISOR = 20;
  private static final int MIN_SIZE_DIVISOR = 100;

  /** A consumer of at most this fraction of the free space may use the reserve. */
  private static final int SMALL_USE_DIVISOR = 16;

  /** In the lower half of the reserve it must also be this small, since small uses add up. */
  private static final long MAX_TINY_USE_BYTES = 1 << 20;

  private LoadReserve() {}

  /**
   * Throws DISK_FULL if a consumer that has written {@code usedBytes} to the file system of {@code
   * directory} must stop. A small one may continue, so that a disk that loads have filled still
   * serves the statements that free it.
   */
  public static void checkSpace(Path directory, long usedBytes) {
    File file = directory.toFile();
    long freeBytes = file.getUsableSpace();
    boolean isSmall = usedBytes <= freeBytes / SMALL_USE_DIVISOR;
    if (!isSmall || usedBytes > MAX_TINY_USE_BYTES) {
      checkFreeBytes(file, freeBytes, isSmall ? 2 : 1);
    }
  }

  /** Throws DISK_FULL if only the reserve is free in the file system of {@code directory}. */
  public static void checkReserveIntact(Path directory) {
    File file = directory.toFile();
    checkFreeBytes(file, file.getUsableSpace(), 1);
  }

  private static void checkFreeBytes(File file, long freeBytes, int reserveDivisor) {
    // Both sizes are 0 for a missing directory, whose writes report their own errors.
    long totalBytes = file.getTotalSpace();
    long reservedBytes =
        MIN_BYTES
            + Math.clamp(
                DEFAULT_BYTES, totalBytes / MIN_SIZE_DIVISOR, totalBytes / MAX_SIZE_DIVISOR);
    if (totalBytes > 0 && freeBytes < reservedBytes / reserveDivisor) {
      throw SqlException.of(
          SqlState.DISK_FULL,
          "the disk is nearly full: %d MiB are free, and the last %d MiB are reserved for loads",
          freeBytes >> 20,
          reservedBytes >> 20);
    }
  }
}
