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

  private LoadReserve() {}

  /**
   * Throws DISK_FULL if a consumer that has written {@code usedBytes} to the file system of {@code
   * directory} must stop. A small one may continue, so that a disk that loads have filled still
   * serves the statements that free it.
   */
  public static void checkSpace(Path directory, long usedBytes) {
    File file = directory.toFile();
    long freeBytes = file.getUsableSpace();
    if (usedBytes > freeBytes / SMALL_USE_DIVISOR) {
      checkFreeBytes(file, freeBytes);
    }
  }

  /** Throws DISK_FULL if only the reserve is free in the file system of {@code directory}. */
  public static void checkReserveIntact(Path directory) {
    File file = directory.toFile();
    checkFreeBytes(file, file.getUsableSpace());
  }

  private static void checkFreeBytes(File file, long freeBytes) {
    // Both sizes are 0 for a missing directory, whose writes report their own errors.
    long totalBytes = file.getTotalSpace();
    long reservedBytes =
        MIN_BYTES
            + Math.clamp(
                DEFAULT_BYTES, totalBytes / MIN_SIZE_DIVISOR, totalBytes / MAX_SIZE_DIVISOR);
    if (totalBytes > 0 && freeBytes < reservedBytes) {
      throw SqlException.of(
          SqlState.DISK_FULL,
          "the disk is nearly full: %d MiB are free, and the last %d MiB are reserved for loads",
          freeBytes >> 20,
          reservedBytes >> 20);
    }
  }
}
