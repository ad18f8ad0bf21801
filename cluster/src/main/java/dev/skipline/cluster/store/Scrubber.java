package dev.skipline.cluster.store;

import com.google.common.util.concurrent.RateLimiter;
import dev.skipline.storage.part.FileId;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;

/** Verifies whole files: all of them in a throttled loop, and suspected ones at once. */
public final class Scrubber implements AutoCloseable {
  /** Covers 2 TB in three days. */
  private static final int BYTES_PER_SECOND = 8 << 20;

  /** Charged per file, so that many small files do not saturate a disk with seeks. */
  private static final int SEEK_COST_BYTES = 32 << 10;

  private static final Duration PASS_INTERVAL = Duration.ofSeconds(10);

  private final FileStore store;
  private final RateLimiter rateLimiter = RateLimiter.create(BYTES_PER_SECOND);
  private final Set<FileId> suspectedFiles = ConcurrentHashMap.newKeySet();
  private final ScheduledExecutorService executor =
      Executors.newScheduledThreadPool(
          2, Thread.ofPlatform().name("scrubber-", 0).daemon().factory());

  public Scrubber(FileStore store) {
    this.store = store;
    var _ =
        executor.scheduleWithFixedDelay(
            this::verifyAllFiles,
            PASS_INTERVAL.toMillis(),
            PASS_INTERVAL.toMillis(),
            TimeUnit.MILLISECONDS);
  }

  /** Schedules the verification of a file that a reader could not use. */
  public void suspectFile(FileId id) {
    if (suspectedFiles.add(id)) {
      executor.execute(() -> {
        suspectedFiles.remove(id);
        store.verifyFile(id, _ -> {});
      });
    }
  }

  private void verifyAllFiles() {
    // A random order reaches every file even if the node restarts more often than a pass takes.
    List<LocalFile> files = new ArrayList<>(store.listFiles());
    Collections.shuffle(files);
    for (LocalFile file : files) {
      if (executor.isShutdown()) {
        return;
      }
      rateLimiter.acquire(SEEK_COST_BYTES);
      if (!store.isIntactOnDisk(file, rateLimiter::acquire)) {
        store.verifyFile(file.id(), rateLimiter::acquire);
      }
    }
  }

  /** Does not interrupt, because an interrupted read would look like damage. */
  @Override
  public void close() {
    executor.shutdown();
  }
}
