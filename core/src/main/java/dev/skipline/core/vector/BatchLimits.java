package dev.skipline.core.vector;

import dev.skipline.core.error.SqlException;
import dev.skipline.core.error.SqlState;
import dev.skipline.core.task.TaskMemory;
import java.util.function.Supplier;

/** Bounds the bytes that one function call computes, whatever the number of rows. */
public final class BatchLimits {
  public static final long MAX_VALUE_BYTES = 64 << 20;
  private static final long MAX_SLICE_BYTES = 8 << 20;
  private static final long MIN_CHARGED_BYTES = 64 << 10;

  /** A buffer that doubles holds both copies while it grows. */
  public static final int GROWTH_FACTOR = 3;

  private static final ScopedValue<Boolean> IS_SINGLE_ROW = ScopedValue.newInstance();

  private BatchLimits() {}

  /** Tells a caller that can do so to repeat the work with fewer rows. */
  public static final class TooLargeException extends SqlException {
    public TooLargeException() {
      super(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          "function result exceeds " + (MAX_VALUE_BYTES >> 20) + " MiB");
    }
  }

  /** Runs {@code work} on a single row, which may be larger than a batch that can be split. */
  public static <T> T callForSingleRow(Supplier<T> work) {
    return ScopedValue.where(IS_SINGLE_ROW, true).call(work::get);
  }

  /** Throws {@link TooLargeException} unless the current call may hold {@code bytes}. */
  public static void checkBytes(long bytes) {
    if (bytes > MAX_SLICE_BYTES && (bytes > MAX_VALUE_BYTES || !IS_SINGLE_ROW.isBound())) {
      throw new TooLargeException();
    }
  }

  /** Like {@link #checkBytes}, and charges the task for a buffer that grows to {@code bytes}. */
  public static void reserveBuffer(long bytes) {
    if (bytes > MIN_CHARGED_BYTES) {
      checkBytes(bytes);
      TaskMemory.chargeBuffer(GROWTH_FACTOR * bytes);
    }
  }
}
