package dev.skipline.planner.database;

import dev.skipline.core.error.SqlException;
import dev.skipline.core.error.SqlState;
import dev.skipline.core.task.Cancellation;
import java.util.concurrent.atomic.AtomicLong;

/** Cancels a statement whose scans read more than its {@code max_rows_read}. Thread-safe. */
public final class RowReadLimit {
  private final Cancellation cancellation;
  private final AtomicLong acceptedRowCount = new AtomicLong();
  private volatile long maxRowCount = Long.MAX_VALUE;
  private volatile boolean isDisabled;

  RowReadLimit(Cancellation cancellation) {
    this.cancellation = cancellation;
  }

  public void setMaxRowCount(long rowCount) {
    maxRowCount = rowCount;
  }

  /** Lifts the limit for a statement in which reaching it would reveal a row that a view hides. */
  public void disableLimit() {
    isDisabled = true;
  }

  /** Counts the rows that an accepted reply has read, and throws if they exceed the limit. */
  public void addAcceptedRows(long rowCount) {
    if (acceptedRowCount.addAndGet(rowCount) > maxRowCount && !isDisabled) {
      cancelStatement();
      cancellation.throwIfCanceled();
    }
  }

  /** Takes the total with running requests, in which a hedge counts its rows a second time. */
  void checkReportedRows(long rowCount) {
    if (rowCount / 2 > maxRowCount && !isDisabled) {
      cancelStatement();
    }
  }

  private void cancelStatement() {
    cancellation.cancel(
        SqlException.of(
            SqlState.CONFIGURATION_LIMIT_EXCEEDED,
            "the statement reads more than %d rows, the max_rows_read of its workload group",
            maxRowCount));
  }
}
