package dev.skipline.catalog.state;

import dev.skipline.core.error.SqlException;
import dev.skipline.core.error.SqlState;
import dev.skipline.storage.part.Part;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Bounds a trial application of a command that is not yet in the log. Editors report their work to
 * it. Outside a trial those calls do nothing, since a committed entry must apply alike everywhere.
 */
public final class TrialLimits {
  /** Each member and broker serves no newer state while it applies an entry. */
  public static final Duration MAX_CPU_TIME = Duration.ofSeconds(3);

  /** Bounds the heap that a trial takes before the size of its result can be checked. */
  private static final int MAX_GRANT_COUNT = 1_000_000;

  /** A large load or the removal of a large table cannot be divided, and takes time per file. */
  private static final long NANOS_PER_FILE = 10_000;

  private static final ScopedValue<TrialLimits> CURRENT = ScopedValue.newInstance();
  private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();

  /** The JVM measures the CPU time only of platform threads. */
  private static final Executor EXECUTOR =
      Executors.newCachedThreadPool(
          Thread.ofPlatform().name("catalog-trial-", 0).daemon().factory());

  private final long startNanos = System.nanoTime();
  private final long startCpuNanos = THREADS.getCurrentThreadCpuTime();
  private long maxCpuNanos;
  private long grantCount;
  private @Nullable SqlException failure;

  private TrialLimits(Duration maxCpuTime) {
    maxCpuNanos = maxCpuTime.toNanos();
  }

  /**
   * Returns the result of {@code trial}. Throws PROGRAM_LIMIT_EXCEEDED if it exceeds a limit, even
   * if it has caught that error.
   */
  public static <T> T runTrial(Duration maxCpuTime, Supplier<T> trial) {
    Supplier<T> task =
        () -> {
          TrialLimits limits = new TrialLimits(maxCpuTime);
          T result = ScopedValue.where(CURRENT, limits).call(trial::get);
          limits.checkLimits();
          return result;
        };
    return SqlException.joinFuture(CompletableFuture.supplyAsync(task, EXECUTOR));
  }

  /** Ends a trial that has used up its time. Call it in each loop whose length a user chooses. */
  static void checkTime() {
    if (CURRENT.isBound()) {
      CURRENT.get().checkLimits();
    }
  }

  /** Call it before creating {@code count} grants. */
  static void chargeGrants(long count) {
    if (CURRENT.isBound()) {
      CURRENT.get().grantCount += count;
      checkTime();
    }
  }

  /** Like {@link #checkTime}, and allows for the files that {@code commit} adds. */
  static void beginCommit(Commit commit) {
    if (CURRENT.isBound()) {
      checkTime();
      for (Part part : commit.addedParts()) {
        CURRENT.get().maxCpuNanos += NANOS_PER_FILE * (part.segments().size() + 1);
      }
    }
  }

  static void recordReleasedFiles(int fileCount) {
    if (CURRENT.isBound()) {
      CURRENT.get().maxCpuNanos += NANOS_PER_FILE * fileCount;
    }
  }

  private void checkLimits() {
    if (failure == null && grantCount > MAX_GRANT_COUNT) {
      failure =
          SqlException.of(
              SqlState.PROGRAM_LIMIT_EXCEEDED,
              "a statement or transaction may create %d grants, one per grantee, privilege and column; grant to a role that the users are members of",
              MAX_GRANT_COUNT);
    }
    // The elapsed time is an upper bound of the CPU time, and cheaper to read.
    if (failure == null
        && System.nanoTime() - startNanos > maxCpuNanos
        && THREADS.getCurrentThreadCpuTime() - startCpuNanos > maxCpuNanos) {
      failure =
          SqlException.of(
              SqlState.PROGRAM_LIMIT_EXCEEDED,
              "the catalog needs more than %d ms of CPU time to apply this statement or transaction; divide it into smaller ones",
              Duration.ofNanos(maxCpuNanos).toMillis());
    }
    if (failure != null) {
      throw failure;
    }
  }
}
