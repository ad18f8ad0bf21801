package dev.skipline.storage.io;

import dev.skipline.storage.disk.DiskPolicy;
import dev.skipline.storage.disk.DiskScheduler;
import dev.skipline.storage.disk.ProbationQueue;
import java.io.IOException;
import java.nio.file.Path;

/** Keeps new files from delaying the reads of queries, and from filling the page cache. */
public final class WrittenFiles {
  private WrittenFiles() {}

  /**
   * While queries read from the disk, writes a file back in turns of the maintenance share. An
   * fsync alone would queue all of it in the device, ahead of every later read.
   */
  public static void writeBackInTurns(
      Path path, long offset, long byteCount, DiskScheduler scheduler) throws IOException {
    long end = offset + byteCount;
    for (long start = offset;
        end - start > DiskPolicy.MAX_READ_BYTES && scheduler.hasRecentQueryReads(); ) {
      long length = Math.min(end - start, scheduler.getBatchCost());
      try (var _ = scheduler.getMaintenanceAccount().acquireWritePermit(length)) {
        if (!PageCache.writeRange(path, start, length)) {
          throw new IOException("cannot write " + path + " at offset " + start + " to its device");
        }
      }
      start += length;
    }
  }

  /** Puts a synced file on probation. Its eviction spares the pages that queries have mapped. */
  public static void putOnProbation(Path path, long byteCount, ProbationQueue queue) {
    if (byteCount > DiskPolicy.MAX_READ_BYTES) {
      queue.addRange(
          path.hashCode(),
          Math.clamp(byteCount, 0, 1 << 30),
          () -> PageCache.evictRange(path, 0, byteCount));
    }
  }
}
