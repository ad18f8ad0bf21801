package dev.skipline.storage.io;

import com.google.common.util.concurrent.Uninterruptibles;
import dev.skipline.core.error.SqlException;
import dev.skipline.core.error.SqlState;
import java.io.FileOutputStream;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * Finds out on demand whether a disk hangs. The result only makes writes and clients prefer other
 * nodes, so it has a much shorter timeout than the state of a drive, which starts repair.
 * Thread-safe.
 */
public final class DiskStallProbe {
  private static final Duration PROBE_INTERVAL = Duration.ofSeconds(5);
  private static final Duration STALL_TIMEOUT = Duration.ofSeconds(10);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(100);

  /** An access that blocks while the disk hangs. */
  public interface DiskAccess {
    void run() throws IOException;
  }

  private final String description;
  private final DiskAccess access;

  // Guarded by this.
  private @Nullable Thread prober;

  /** When {@link #prober} started, or {@link #recordProgress} was last called. */
  private long progressNanos = System.nanoTime();

  /**
   * @param description names {@code access} in an error, as in "writing FILE"
   */
  public DiskStallProbe(String description, DiskAccess access) {
    this.description = description;
    this.access = access;
  }

  /** Returns a probe that writes and syncs {@code probeFile}. */
  public static DiskStallProbe createForWrites(Path probeFile, WriteGate writeGate) {
    return new DiskStallProbe(
        "writing " + probeFile,
        () -> {
          try (var _ = writeGate.acquirePermit();
              FileOutputStream output = new FileOutputStream(probeFile.toFile())) {
            output.write(1);
            output.getFD().sync();
          }
        });
  }

  /**
   * Starts a probe if one is due, without blocking. Returns whether neither the running probe nor
   * an access like it has finished within {@link #STALL_TIMEOUT}.
   */
  public synchronized boolean checkStall() {
    long idleNanos = System.nanoTime() - progressNanos;
    if (prober != null && prober.isAlive()) {
      return idleNanos > STALL_TIMEOUT.toNanos();
    }
    if (idleNanos > PROBE_INTERVAL.toNanos()) {
      progressNanos = System.nanoTime();
      prober = Thread.ofPlatform().name("drive-stall-probe").daemon().start(this::runAccess);
    }
    return false;
  }

  /** Starts a probe if one is due, waits for the running one, and throws if the disk hangs. */
  public void awaitProbe() {
    while (!checkStall()) {
      Thread running = findRunningProber();
      if (running == null) {
        return;
      }
      Uninterruptibles.joinUninterruptibly(running, POLL_INTERVAL);
    }
    throw SqlException.of(
        SqlState.CLUSTER_UNAVAILABLE,
        "the disk hangs: %s has not finished in %d s",
        description,
        STALL_TIMEOUT.toSeconds());
  }

  private synchronized @Nullable Thread findRunningProber() {
    return prober != null && prober.isAlive() ? prober : null;
  }

  /** Call it when an access like the probe's has finished. */
  public synchronized void recordProgress() {
    progressNanos = System.nanoTime();
  }

  private void runAccess() {
    try {
      access.run();
    } catch (IOException _) {
      // A disk that returns an error does not hang.
    }
  }
}
