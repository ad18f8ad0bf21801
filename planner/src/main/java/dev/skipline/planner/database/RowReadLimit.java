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

  RowReadLimit(Cancellation cancellation) {
    this.cancellation = cancellation;
  }

  public void setMaxRowCount(long rowCount) {
    maxRowCount = rowCount;
  }

  /** Counts the rows that an accepted reply has read, and throws if they exceed the limit. */
  public void addAcceptedRows(long rowCount) {
    if (acceptedRowCount.addAndGet(rowCount) > maxRowCount) {
      cancelStatement();
      cancellation.throwIfCanceled();
    }
  }

  /** Takes the total with running requests, in which a hedge counts its rows a second time. */
  void checkReportedRows(long rowCount) {
    if (rowCount / 2 > maxRowCount) {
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
