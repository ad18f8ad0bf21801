package dev.skipline.core.task;

import dev.skipline.core.memory.MemoryBudget;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Charges the calling thread's task for memory that code without access to a budget allocates, such
 * as the text that a function produces. Charges form a stack: they last until the enclosing
 * function call, {@link #callScoped} or {@link #callBound} returns. On a thread with no task,
 * nothing is charged. The methods throw as {@link MemoryBudget#reserveBytes} does.
 */
public final class TaskMemory {
  /**
   * The budget is charged in these steps and not for the first, which keeps kernels off its lock.
   */
  private static final long STEP_BYTES = 512 << 10;

  private static final ScopedValue<TaskMemory> CURRENT = ScopedValue.newInstance();
  private static final TaskMemory UNBOUND = new TaskMemory(null);

  private final @Nullable MemoryBudget budget;
  private long usedBytes;
  private long reservedBytes;
  private long pendingRetainedBytes;

  private TaskMemory(@Nullable MemoryBudget budget) {
    this.budget = budget;
  }

  /** Runs {@code work} with its charges going to {@code budget}. */
  public static <T extends @Nullable Object> T callBound(MemoryBudget budget, Supplier<T> work) {
    TaskMemory memory = new TaskMemory(budget);
    try {
      return ScopedValue.where(CURRENT, memory).call(work::get);
    } finally {
      budget.releaseBytes(memory.reservedBytes);
    }
  }

  /** Runs {@code work} and releases what it charged. */
  public static <T extends @Nullable Object> T callScoped(Supplier<T> work) {
    TaskMemory memory = getCurrent();
    long mark = memory.getUsedBytes();
    try {
      return work.get();
    } finally {
      memory.setUsedBytes(mark);
    }
  }

  /** Accounts for {@code bytes} about to be allocated. */
  public static void chargeBytes(long bytes) {
    TaskMemory memory = getCurrent();
    memory.setUsedBytes(memory.usedBytes + bytes);
  }

  /** Accounts for a buffer that has grown to {@code bytes}, in place of its earlier size. */
  public static void chargeBuffer(long bytes) {
    TaskMemory memory = getCurrent();
    memory.growReservation(memory.usedBytes + bytes);
  }

  /** Accounts for {@code bytes} that stay in use until the task's budget is closed. */
  public static void retainBytes(long bytes) {
    TaskMemory memory = getCurrent();
    if (memory.budget != null) {
      memory.pendingRetainedBytes += bytes;
      if (memory.pendingRetainedBytes >= STEP_BYTES / 8) {
        long total = memory.pendingRetainedBytes;
        memory.pendingRetainedBytes = 0;
        memory.budget.reserveBytes(total);
      }
    }
  }

  public static TaskMemory getCurrent() {
    return CURRENT.orElse(UNBOUND);
  }

  public long getUsedBytes() {
    return usedBytes;
  }

  /** Sets the total in use. An earlier {@link #getUsedBytes} releases all charges since. */
  public void setUsedBytes(long bytes) {
    if (budget == null) {
      return;
    }
    growReservation(bytes);
    usedBytes = bytes;
    if (reservedBytes - bytes > 4 * STEP_BYTES) {
      budget.releaseBytes(reservedBytes - bytes);
      reservedBytes = bytes;
    }
  }

  private void growReservation(long bytes) {
    if (budget != null && bytes > reservedBytes + STEP_BYTES) {
      budget.reserveBytes(bytes - reservedBytes);
      reservedBytes = bytes;
    }
  }
}
