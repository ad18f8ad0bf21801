package dev.skipline.engine.operator;

import dev.skipline.core.vector.Batch;
import dev.skipline.core.vector.BatchCursor;
import dev.skipline.engine.vector.Vectors;
import org.jspecify.annotations.Nullable;

/** Applies OFFSET and LIMIT. */
final class LimitCursor extends OperatorCursor {
  private long rowsToSkip;
  private long rowsToReturn;

  LimitCursor(BatchCursor input, long offset, long count) {
    super(input);
    this.rowsToSkip = offset;
    this.rowsToReturn = count;
  }

  @Override
  public @Nullable Batch readBatch() {
    Batch batch = rowsToReturn == 0 ? null : input.readBatch();
    if (batch == null) {
      return null;
    }
    int start = (int) Math.min(rowsToSkip, batch.rowCount());
    int count = (int) Math.min(rowsToReturn, batch.rowCount() - start);
    rowsToSkip -= start;
    rowsToReturn -= count;
    return count == batch.rowCount()
        ? batch
        : batch.selectRows(Vectors.createSequence(start, count), count);
  }
}
