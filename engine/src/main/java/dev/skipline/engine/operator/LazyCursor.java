package dev.skipline.engine.operator;

import dev.skipline.core.task.Cancellation;
import dev.skipline.core.vector.Batch;
import dev.skipline.core.vector.BatchCursor;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Starts an operator at the first read and closes it once, at its end or earlier. It checks for
 * cancellation before each batch and never returns an empty one.
 */
public final class LazyCursor implements BatchCursor {
  private final Supplier<BatchCursor> opener;
  private final Cancellation cancellation;
  private @Nullable BatchCursor cursor;

  public LazyCursor(Supplier<BatchCursor> opener, Cancellation cancellation) {
    this.opener = opener;
    this.cancellation = cancellation;
  }

  @Override
  public @Nullable Batch readBatch() {
    while (true) {
      cancellation.throwIfCanceled();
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
