package dev.skipline.core.task;

import com.google.common.base.Throwables;
import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/** Runs file I/O on another thread, so that a task can stop waiting for a disk that hangs. */
public final class CancelableIo {
  /** A blocking call. */
  public interface Operation<T extends @Nullable Object> {
    T call() throws IOException;
  }

  private CancelableIo() {}

  /**
   * Returns the result of {@code operation}, or throws once this thread's task is canceled. The
   * abandoned operation may then still access its buffer, which the caller must not reuse.
   */
  public static <T extends @Nullable Object> T callOn(Executor executor, Operation<T> operation)
      throws IOException {
    CompletableFuture<T> result =
        CompletableFuture.supplyAsync(
            () -> {
              try {
                return operation.call();
              } catch (IOException failure) {
                throw new CompletionException(failure);
              }
            },
            executor);
    Cancellation.awaitCurrent(result.handle((_, _) -> true));
    if (result.isCompletedExceptionally()) {
      Throwables.throwIfInstanceOf(result.exceptionNow(), IOException.class);
      Throwables.throwIfUnchecked(result.exceptionNow());
    }
    return result.join();
  }
}
