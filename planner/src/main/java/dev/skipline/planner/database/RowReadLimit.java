package dev.skipline.planner.database;

import dev.skipline.core.error.SqlException;
import dev.skipline.core.error.SqlState;
import dev.skipline.core.task.Cancellation;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/** Cancels a statement whose scans read more than its {@code max_rows_read}. Thread-safe. */
public final class RowReadLimit {
  private final Cancellation cancellation;
  private final AtomicLong acceptedRowCount = new AtomicLong();
  private volatile long maxRowCount = Long.MAX_VALUE;
  private final Set<Long> exemptTableIds = ConcurrentHashMap.newKeySet();

  RowReadLimit(Cancellation cancellation) {
    this.cancellation = cancellation;
  }

  public void setMaxRowCount(long rowCount) {
    maxRowCount = rowCount;
  }

  public boolean isSet() {
    return maxRowCount != Long.MAX_VALUE;
  }

  /**
   * Ignores the scans of a table, since reaching the limit would reveal a row that a view hides.
   */
  public void exemptTable(long tableId) {
    exemptTableIds.add(tableId);
  }

  /** Counts all {@code rowCount} rows of a table once, instead of those that its scans read. */
  public void chargeTable(long tableId, long rowCount) {
    if (exemptTableIds.add(tableId)) {
      addAcceptedRows(rowCount);
    }
  }

  /** Like {@link #addAcceptedRows}, for a scan. A null {@code tableId} may be any table. */
  public void addScannedRows(@Nullable Long tableId, long rowCount) {
    if (tableId == null ? exemptTableIds.isEmpty() : !exemptTableIds.contains(tableId)) {
      addAcceptedRows(rowCount);
    }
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
    if (rowCount / 2 > maxRowCount && exemptTableIds.isEmpty()) {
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
