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

  private final Path probeFile;
  private final WriteGate writeGate;

  // Guarded by this.
  private @Nullable Thread writer;

  /** When {@link #writer} started, or a file last became durable. */
  private long progressNanos = System.nanoTime();

  public DiskStallProbe(Path probeFile, WriteGate writeGate) {
    this.writeGate = writeGate;
    this.probeFile = probeFile;
  }

  /**
   * Starts a probe if one is due, without blocking. Returns whether neither the running probe nor
   * any file has finished within {@link #STALL_TIMEOUT}.
   */
  public synchronized boolean checkStall() {
    long idleNanos = System.nanoTime() - progressNanos;
    if (writer != null && writer.isAlive()) {
      return idleNanos > STALL_TIMEOUT.toNanos();
    }
    if (idleNanos > PROBE_INTERVAL.toNanos()) {
      progressNanos = System.nanoTime();
      writer = Thread.ofPlatform().name("drive-stall-probe").daemon().start(this::syncProbeFile);
    }
    return false;
  }

  /** Starts a probe if one is due, waits for the running one, and throws if the disk hangs. */
  public void awaitProbe() {
    while (!checkStall()) {
      Thread running = findRunningWriter();
      if (running == null) {
        return;
      }
      Uninterruptibles.joinUninterruptibly(running, POLL_INTERVAL);
    }
    throw SqlException.of(
        SqlState.CLUSTER_UNAVAILABLE,
        "the disk hangs: writing %s has not finished in %d s",
        probeFile,
        STALL_TIMEOUT.toSeconds());
  }

  private synchronized @Nullable Thread findRunningWriter() {
    return writer != null && writer.isAlive() ? writer : null;
  }

  public synchronized void recordDurableWrite() {
    progressNanos = System.nanoTime();
  }

  private void syncProbeFile() {
    try (var _ = writeGate.acquirePermit();
        FileOutputStream output = new FileOutputStream(probeFile.toFile())) {
      output.write(1);
      output.getFD().sync();
    } catch (IOException _) {
      // A disk that returns an error does not hang.
    }
  }
}
