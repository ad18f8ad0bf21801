package dev.skipline.broker.transaction;

import dev.skipline.broker.statement.StatementResult;
import dev.skipline.core.error.SqlException;
import dev.skipline.core.error.SqlState;
import dev.skipline.core.vector.Batch;
import dev.skipline.core.vector.BatchCursor;
import dev.skipline.sql.SqlLimits;
import dev.skipline.sql.SqlStatement;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The cursors that a session has declared. Each is a running query at its own load version. */
public final class SessionCursors {
  private static final int MAX_CURSOR_COUNT = 100;

  private final Runnable resultSuspender;
  private final Map<String, Cursor> cursors = new HashMap<>();
  private long declarationCount;

  /** {@code resultSuspender} marks the session's open results as waiting for its next fetch. */
  public SessionCursors(Runnable resultSuspender) {
    this.resultSuspender = resultSuspender;
  }

  private static final class Cursor {
    final StatementResult.Rows rows;
    final boolean isHoldable;
    final long declarationIndex;
    boolean isCommitted;
    boolean hasEnded;
    @Nullable Batch batch;
    int nextRow;

    Cursor(StatementResult.Rows rows, boolean isHoldable, long declarationIndex) {
      this.declarationIndex = declarationIndex;
      this.rows = rows;
      this.isHoldable = isHoldable;
    }

    @Nullable Batch readRows(long maxRowCount) {
      while (!hasEnded && (batch == null || nextRow == batch.rowCount())) {
        batch = rows.cursor().readBatch();
        nextRow = 0;
        hasEnded = batch == null;
      }
      if (batch == null) {
        return null;
      }
      int count = (int) Math.min(maxRowCount, batch.rowCount() - nextRow);
      nextRow += count;
      return batch.sliceRows(nextRow - count, count);
    }
  }

  public void declareCursor(
      SqlStatement.DeclareCursor command, Supplier<StatementResult.Rows> query) {
    if (cursors.containsKey(command.name())) {
      throw SqlException.of(
          SqlState.DUPLICATE_CURSOR, "cursor \"%s\" already exists", command.name());
    }
    SqlLimits.checkCount(cursors.size() + 1L, MAX_CURSOR_COUNT, "cursors");
    cursors.put(command.name(), new Cursor(query.get(), command.isHoldable(), declarationCount++));
    resultSuspender.run();
  }

  public StatementResult fetchRows(SqlStatement.FetchRows command) {
    Cursor cursor = getCursor(command.name());
    BatchCursor rows =
        new BatchCursor() {
          private long remainingCount = command.rowCount();

          @Override
          public @Nullable Batch readBatch() {
            Batch batch = remainingCount == 0 ? null : cursor.readRows(remainingCount);
            remainingCount -= batch == null ? 0 : batch.rowCount();
            return batch;
          }

          // A cancel request between fetches concerns another statement.
          @Override
          public void close() {
            resultSuspender.run();
          }
        };
    if (!command.discardsRows()) {
      return new StatementResult.Rows("FETCH", cursor.rows.columns(), cursor.rows.origins(), rows);
    }
    try (rows) {
      long rowCount = 0;
      for (Batch batch = rows.readBatch(); batch != null; batch = rows.readBatch()) {
        rowCount += batch.rowCount();
      }
      return new StatementResult.Command("MOVE " + rowCount);
    }
  }

  public StatementResult.Rows getRows(String name) {
    return getCursor(name).rows;
  }

  public boolean hasCursor(String name) {
    return cursors.containsKey(name);
  }

  public boolean isEmpty() {
    return cursors.isEmpty();
  }

  /** A null {@code name} closes all. */
  public void closeCursor(@Nullable String name) {
    Cursor named = name == null ? null : getCursor(name);
    closeCursors(cursor -> named == null || cursor.equals(named));
  }

  long getDeclarationCount() {
    return declarationCount;
  }

  /** Closes the cursors declared since {@link #getDeclarationCount} returned {@code count}. */
  void closeLaterCursors(long count) {
    closeCursors(cursor -> cursor.declarationIndex >= count);
  }

  void endTransaction(boolean hasCommitted) {
    closeCursors(cursor -> !cursor.isHoldable || !(hasCommitted || cursor.isCommitted));
    cursors.values().forEach(cursor -> cursor.isCommitted = true);
  }

  private void closeCursors(Predicate<Cursor> condition) {
    cursors.values().stream().filter(condition).forEach(cursor -> cursor.rows.close());
    cursors.values().removeIf(condition);
  }

  private Cursor getCursor(String name) {
    Cursor cursor = cursors.get(name);
    if (cursor == null) {
      throw SqlException.of(SqlState.INVALID_CURSOR_NAME, "cursor \"%s\" does not exist", name);
    }
    return cursor;
  }
}
