package dev.skipline.worker.store;

import com.google.common.util.concurrent.RateLimiter;
import com.google.common.util.concurrent.Uninterruptibles;
import dev.skipline.catalog.files.LocalFile;
import dev.skipline.core.error.FatalErrors;
import dev.skipline.storage.disk.DiskScheduler;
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

/**
 * Verifies whole files: all of them in a throttled loop, suspected ones at once, and damaged ones
 * again in a loop of their own, because a read error may be temporary.
 */
public final class Scrubber implements AutoCloseable {

  /** Covers 2 TB in three days. */
  private static final int BYTES_PER_SECOND = 8 << 20;

  /** While queries use the disk for this share of the time, a pass may take that long. */
  private static final double BUSY_DISK_UTILIZATION = 0.2;

  private static final Duration SLOW_PASS_TIME = Duration.ofDays(3);
  private static final int MIN_BYTES_PER_SECOND = 1 << 20;

  /** Charged per file, so that many small files do not saturate a disk with seeks. */
  private static final int SEEK_COST_BYTES = 32 << 10;

  private static final Duration PASS_INTERVAL = Duration.ofSeconds(10);

  private final FileStore store;
  private final RateLimiter rateLimiter = RateLimiter.create(BYTES_PER_SECOND);
  private final Set<FileId> suspectedFiles = ConcurrentHashMap.newKeySet();
  private final ScheduledExecutorService executor =
      Executors.newScheduledThreadPool(
          3, Thread.ofPlatform().name("scrubber-", 0).daemon().factory());

  public Scrubber(FileStore store) {
    this.store = store;
    schedulePasses(this::verifyAllFiles);
    schedulePasses(this::verifyDamagedFiles);
  }

  private void schedulePasses(Runnable pass) {
    var _ =
        executor.scheduleWithFixedDelay(
            FatalErrors.guardPeriodicTask(pass),
            PASS_INTERVAL.toMillis(),
            PASS_INTERVAL.toMillis(),
            TimeUnit.MILLISECONDS);
  }

  /** Schedules the verification of a file that a reader could not use. */
  public void suspectFile(FileId id) {
    if (!store.isDamaged(id) && suspectedFiles.add(id)) {
      executor.execute(() -> {
        suspectedFiles.remove(id);
        store.verifySuspectedFile(id);
      });
    }
  }

  private void verifyAllFiles() {
    // A random order reaches every file even if the node restarts more often than a pass takes.
    List<LocalFile> files = new ArrayList<>(store.listFiles());
    Collections.shuffle(files);
    long storedBytes = files.stream().mapToLong(LocalFile::byteCount).sum();
    int slowRate =
        Math.clamp(
            storedBytes / SLOW_PASS_TIME.toSeconds(), MIN_BYTES_PER_SECOND, BYTES_PER_SECOND);
    for (LocalFile file : files) {
      if (executor.isShutdown()) {
        return;
      }
      rateLimiter.acquire(SEEK_COST_BYTES);
      store.verifyFile(
          file.id(),
          byteCount -> awaitTurn(byteCount, slowRate),
          DiskScheduler.SHARED.getScrubAccount());
    }
  }

  private void awaitTurn(int byteCount, int slowRate) {
    long startNanos = System.nanoTime();
    long busyNanos = DiskScheduler.SHARED.getBusyNanos();
    rateLimiter.acquire(byteCount);
    busyNanos = DiskScheduler.SHARED.getBusyNanos() - busyNanos;
    if (busyNanos > BUSY_DISK_UTILIZATION * (System.nanoTime() - startNanos)) {
      Uninterruptibles.sleepUninterruptibly(
          Duration.ofSeconds(byteCount)
              .dividedBy(slowRate)
              .minusNanos(System.nanoTime() - startNanos));
    }
  }

  private void verifyDamagedFiles() {
    for (FileId id : store.listDamagedFiles()) {
      if (!executor.isShutdown()) {
        store.verifyFile(id, rateLimiter::acquire, DiskScheduler.SHARED.getScrubAccount());
      }
    }
  }

  @Override
  public void close() {
    executor.shutdown();
  }
}
