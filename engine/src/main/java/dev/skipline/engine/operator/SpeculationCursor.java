package dev.skipline.engine.operator;

import dev.skipline.core.error.SqlException;
import dev.skipline.core.vector.Batch;
import dev.skipline.core.vector.BatchCursor;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Switches to a fallback if the first read of a cursor fails because of a value. */
final class SpeculationCursor implements BatchCursor {
  private final Supplier<BatchCursor> fallback;
  private BatchCursor cursor;
  private boolean hasStarted;

  SpeculationCursor(BatchCursor cursor, Supplier<BatchCursor> fallback) {
    this.cursor = cursor;
    this.fallback = fallback;
  }

  @Override
  public @Nullable Batch readBatch() {
    if (!hasStarted) {
      hasStarted = true;
      try {
        return cursor.readBatch();
      } catch (SqlException failure) {
        if (!failure.getState().isValueError()) {
          throw failure;
        }
        cursor.close();
        cursor = fallback.get();
      }
    }
    return cursor.readBatch();
  }

  @Override
  public void close() {
    cursor.close();
  }
}
