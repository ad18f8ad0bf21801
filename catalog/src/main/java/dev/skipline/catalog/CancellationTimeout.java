package dev.skipline.catalog;

import com.google.common.base.Stopwatch;
import dev.skipline.core.error.SqlException;
import dev.skipline.core.task.Cancellation;
import java.time.Duration;

/**
 * Ends one wait for the catalog shortly after the thread's task is canceled. The delay lets a
 * working catalog report a commit's outcome, and lets a canceled statement undo its work.
 */
final class CancellationTimeout {
  private static final Duration DELAY = Duration.ofSeconds(3);

  private final Stopwatch sinceCancellation = Stopwatch.createUnstarted();

  /** Throws the reason of a cancellation that a call noticed more than {@link #DELAY} ago. */
  void checkTimeout() {
    try {
      Cancellation.checkCurrent();
    } catch (SqlException reason) {
      if (!sinceCancellation.isRunning()) {
        sinceCancellation.start();
      } else if (sinceCancellation.elapsed().compareTo(DELAY) > 0) {
        throw reason;
      }
    }
  }
}
