package dev.skipline.core.task;

import dev.skipline.core.error.SqlException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The request to stop one task. Thread-safe. A task binds it to its threads, and every loop whose
 * duration grows with input calls {@link #checkCurrent} at least every few milliseconds.
 */
public final class Cancellation {
  private static final ScopedValue<Cancellation> CURRENT = ScopedValue.newInstance();
  private static final Cancellation NEVER = new Cancellation();

  private final CompletableFuture<SqlException> reason = new CompletableFuture<>();

  /**
   * Throws the reason if the task of this thread is canceled, and waits if the {@link CpuScheduler}
   * has preempted the thread. Costs a few nanoseconds otherwise.
   */
  public static void checkCurrent() {
    Cancellation current = CURRENT.orElse(NEVER);
    CpuScheduler.checkPreemption(current);
    current.throwIfCanceled();
  }

  /** Calls {@link #checkCurrent} in one of 1,024 iterations, for loops with a very cheap body. */
  public static void checkCurrent(long iteration) {
    if ((iteration & 1023) == 0) {
      checkCurrent();
    }
  }

  /** Calls {@link #awaitResult} with the cancellation of this thread's task. */
  public static void awaitCurrent(CompletableFuture<?> future) {
    if (isBound()) {
      var _ = CURRENT.get().awaitResult(future);
    } else {
      var _ = SqlException.joinFuture(future);
    }
  }

  /**
   * Runs a blocking {@code read} that ignores cancellation, and stops waiting for it if this
   * thread's task is canceled. Its result then goes to {@code disposer}.
   */
  public static <T> T awaitBlockingRead(Supplier<T> read, Consumer<T> disposer) {
    if (!isBound()) {
      return read.get();
    }
    CompletableFuture<T> result = CompletableFuture.supplyAsync(read, Thread::startVirtualThread);
    try {
      return CURRENT.get().awaitResult(result);
    } catch (SqlException failure) {
      var _ = result.thenAccept(disposer);
      throw failure;
    }
  }

  /** Returns whether this thread runs a task. */
  public static boolean isBound() {
    return CURRENT.isBound();
  }

  /**
   * Returns a task that runs {@code task} with the calling thread's cancellation, on any thread.
   */
  public static Runnable propagateTo(Runnable task) {
    ScopedValue.Carrier binding = ScopedValue.where(CURRENT, CURRENT.orElse(NEVER));
    return () -> binding.run(task);
  }

  /** Runs {@code work} with this as the cancellation of the calling thread. */
  public <T extends @Nullable Object> T callBound(Supplier<T> work) {
    return ScopedValue.where(CURRENT, this).call(work::get);
  }

  /** Fails the task with {@code error}, unless it is already canceled. */
  public void cancel(SqlException error) {
    reason.complete(error);
  }

  public boolean isCanceled() {
    return reason.isDone();
  }

  public void throwIfCanceled() {
    if (reason.isDone()) {
      throw reason.join();
    }
  }

  /** Runs {@code listener} on the canceling thread, or at once if the task is already canceled. */
  public void addListener(Consumer<SqlException> listener) {
    var _ = reason.thenAccept(listener);
  }

  /** Waits for {@code future}, and throws its failure or the reason of a cancellation. */
  public <T> T awaitResult(CompletableFuture<T> future) {
    try {
      if (!future.isDone()) {
        CompletableFuture.anyOf(future, reason).join();
      }
      throwIfCanceled();
      return future.join();
    } catch (CompletionException failure) {
      throw SqlException.from(failure);
    }
  }
}
