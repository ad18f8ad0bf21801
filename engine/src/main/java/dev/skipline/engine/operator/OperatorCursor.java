package dev.skipline.engine.operator;

import dev.skipline.core.vector.Batch;
import dev.skipline.core.vector.BatchCursor;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** A cursor that consumes one input and closes it with itself. */
abstract class OperatorCursor implements BatchCursor {
  /** The size that operators aim at if they can return more than they read. */
  static final long BATCH_BYTES = 2 << 20;

  private static final int MAX_BATCH_ROWS = 4096;

  final BatchCursor input;

  OperatorCursor(BatchCursor input) {
    this.input = input;
  }

  /** Returns the rows per batch of an operator that repeats rows without copying their text. */
  static int chooseBatchRows(int columnCount) {
    return Math.clamp(BATCH_BYTES / (Long.BYTES * (columnCount + 1L)), 1, MAX_BATCH_ROWS);
  }

  static BatchCursor mapBatches(BatchCursor source, UnaryOperator<Batch> mapper) {
    return new OperatorCursor(source) {
      @Override
      public @Nullable Batch readBatch() {
        Batch batch = input.readBatch();
        return batch == null ? null : mapper.apply(batch);
      }
    };
  }

  @Override
  public void close() {
    input.close();
  }
}
