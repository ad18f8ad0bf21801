package dev.skipline.core.error;

import java.lang.management.ManagementFactory;
import java.lang.management.MemoryPoolMXBean;
import java.lang.management.MemoryType;
import java.lang.management.MemoryUsage;
import java.time.Duration;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Ends a node's process after a failure that may have left it half working, so that its peers take
 * over and its supervisor restarts it. See journal/fatal-errors.md.
 */
public final class FatalErrors {
  public static final int EXIT_STATUS = 3;

  /** With more of the heap live, an allocation may have failed in any thread. */
  private static final double EXHAUSTED_HEAP_RATIO = 0.8;

  /** Bounds the wait for the log, which may be on a hung disk. */
  private static final Duration EXIT_TIMEOUT = Duration.ofSeconds(10);

  private static final Logger LOGGER = LoggerFactory.getLogger(FatalErrors.class);

  /** False in client commands and in tests that embed a node. */
  private static volatile boolean isExitEnabled;

  private FatalErrors() {}

  /** Makes fatal errors end this process, including any that no thread catches. */
  public static void enableExit() {
    // Loads the classes of the check while there is memory for them.
    var _ = isHeapExhausted();
    ExitTimer.installHandler();
    isExitEnabled = true;
    Thread.setDefaultUncaughtExceptionHandler((thread, failure) -> {
      if (failure instanceof OutOfMemoryError) {
        exitProcess(failure);
      }
      exitIfFatal(failure);
      LOGGER.error("Thread {} failed", thread.getName(), failure);
    });
  }

  /**
   * Returns only if {@code failure} affects nothing but the operation that threw it. Code that
   * catches an {@link Error} must call this, or {@link SqlException#from}, which does.
   */
  public static void exitIfFatal(Throwable failure) {
    // A class whose initialization has failed stays unusable.
    if (failure instanceof LinkageError
        || (failure instanceof OutOfMemoryError && isHeapExhausted())) {
      exitProcess(failure);
    }
  }

  /** Halts without shutdown hooks, which may need memory or a thread that has died. */
  public static void exitProcess(Throwable failure) {
    try {
      if (isExitEnabled) {
        ExitTimer.startTimer(EXIT_TIMEOUT);
      }
      LOGGER.error("Fatal error in thread {}", Thread.currentThread().getName(), failure);
    } finally {
      if (isExitEnabled) {
        Runtime.getRuntime().halt(EXIT_STATUS);
      }
    }
  }

  /** Returns a builder of a daemon thread whose failure ends the process. */
  public static Thread.Builder buildEssentialThread(String name) {
    return Thread.ofPlatform()
        .name(name)
        .daemon()
        .uncaughtExceptionHandler((_, failure) -> exitProcess(failure));
  }

  /**
   * Wraps a task for a scheduled executor, which would silently cancel it at its first failure. An
   * exception is logged and the task runs again; an {@link Error} ends the process.
   */
  public static Runnable guardPeriodicTask(Runnable task) {
    return () -> {
      try {
        task.run();
      } catch (RuntimeException failure) {
        LOGGER.warn("A periodic task failed and will run again", failure);
      } catch (Error failure) {
        exitProcess(failure);
      }
    };
  }

  /** Tests the heap use after the last collection, which precedes every OutOfMemoryError. */
  private static boolean isHeapExhausted() {
    try {
      long liveBytes = 0;
      for (MemoryPoolMXBean pool : ManagementFactory.getMemoryPoolMXBeans()) {
        MemoryUsage usage = pool.getCollectionUsage();
        if (pool.getType() == MemoryType.HEAP && usage != null) {
          liveBytes += usage.getUsed();
        }
      }
      return liveBytes > EXHAUSTED_HEAP_RATIO * Runtime.getRuntime().maxMemory();
    } catch (OutOfMemoryError _) {
      return true;
    }
  }
}
