package dev.skipline.engine.operator;

import static java.util.Objects.requireNonNullElse;

import dev.skipline.core.task.Cancellation;
import dev.skipline.core.vector.Batch;
import dev.skipline.core.vector.BatchCursor;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * Reads a sequence of cursors, each of which is opened once the one before it is closed. It also
 * closes the resources that they share.
 */
abstract class ChainedCursor implements BatchCursor {
  private final List<Runnable> closers = new ArrayList<>();
  private BatchCursor current = () -> null;
  private boolean hasEnded;

  static ChainedCursor ofCursors(int count, IntFunction<BatchCursor> opener) {
    return new ChainedCursor() {
      private int index;

      @Override
      @Nullable BatchCursor openNextCursor() {
        return index < count ? opener.apply(index++) : null;
      }
    };
  }

  /** Returns null after the last cursor. */
  abstract @Nullable BatchCursor openNextCursor();

  final void addCloser(Runnable closer) {
    closers.add(closer);
  }

  @Override
  public final @Nullable Batch readBatch() {
    while (!hasEnded) {
      Cancellation.checkCurrent();
      Batch batch = current.readBatch();
      if (batch == null) {
        closeCurrent();
        BatchCursor next = openNextCursor();
        hasEnded = next == null;
        current = requireNonNullElse(next, current);
      } else if (batch.rowCount() > 0) {
        return batch;
      }
    }
    return null;
  }

  private void closeCurrent() {
    current.close();
    current = () -> null;
  }

  @Override
  public final void close() {
    hasEnded = true;
    closeCurrent();
    closers.forEach(Runnable::run);
    closers.clear();
  }
}
