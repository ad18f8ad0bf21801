package dev.skipline.planner.database;

import dev.skipline.core.error.SqlException;
import dev.skipline.core.error.SqlState;
import dev.skipline.core.task.Cancellation;
import java.util.concurrent.CompletableFuture;

/**
 * Decides whether the work of a statement on an <i>optimistic</i> snapshot counts. That is the
 * broker's cached state, which the catalog has not yet confirmed. Until the validation succeeds,
 * the work must reach neither the client nor another statement. If it fails, the work is canceled
 * and the statement restarts. Any other snapshot is valid from the start. Thread-safe.
 */
public final class SnapshotValidation {
  private static final CompletableFuture<Boolean> VALID = CompletableFuture.completedFuture(true);

  private final Cancellation cancellation;
  private final ElapsedTime elapsedTime;
  private volatile CompletableFuture<Boolean> isValid = VALID;

  SnapshotValidation(Cancellation cancellation, ElapsedTime elapsedTime) {
    this.cancellation = cancellation;
    this.elapsedTime = elapsedTime;
  }

  /** Makes it pending until {@link #completeValidation} or a cancellation. */
  public void beginValidation() {
    isValid = new CompletableFuture<>();
    cancellation.addListener(_ -> isValid.complete(false));
  }

  /** Has no effect unless it is pending. */
  public void completeValidation(boolean isCurrent) {
    if (isValid.complete(isCurrent) && !isCurrent) {
      cancelWork();
    }
  }

  private void cancelWork() {
    cancellation.cancel(
        new SqlException(SqlState.QUERY_CANCELED, "the cached catalog state was not confirmed"));
  }

  public boolean isPending() {
    return !isValid.isDone();
  }

  public boolean hasFailed() {
    return !isValid.getNow(true);
  }

  /** Waits while it is pending, and returns whether it has succeeded. */
  public boolean awaitOutcome() {
    return isPending()
        ? elapsedTime.measureWait(ElapsedTime.Wait.CATALOG, isValid::join)
        : isValid.join();
  }

  /** Like {@link #awaitOutcome}, but throws the reason of the cancellation if it has failed. */
  public void awaitSuccess() {
    if (!awaitOutcome()) {
      // The completing thread may not have canceled the work yet.
      cancelWork();
      cancellation.throwIfCanceled();
    }
  }
}
