package dev.skipline.planner.execution;

import dev.skipline.core.vector.Batch;
import dev.skipline.core.vector.BatchCursor;
import dev.skipline.planner.database.QueryContext;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Starts an operator at the first read and closes it once, at its end or earlier. It checks for
 * cancellation before each batch and never returns an empty one.
 */
final class LazyCursor implements BatchCursor {
  private final Supplier<BatchCursor> opener;
  private final QueryContext query;
  private @Nullable BatchCursor cursor;

  LazyCursor(Supplier<BatchCursor> opener, QueryContext query) {
    this.opener = opener;
    this.query = query;
  }

  @Override
  public @Nullable Batch readBatch() {
    while (true) {
      query.checkCancellation();
      if (cursor == null) {
        cursor = opener.get();
      }
      Batch batch = cursor.readBatch();
      if (batch == null) {
        close();
      }
      if (batch == null || batch.rowCount() > 0) {
        return batch;
      }
    }
  }

  @Override
  public void close() {
    if (cursor != null) {
      cursor.close();
    }
    cursor = () -> null;
  }
}
