package dev.skipline.planner.execution;

import dev.skipline.core.vector.Batch;
import dev.skipline.core.vector.BatchCursor;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** A cursor that consumes one input and closes it with itself. */
abstract class OperatorCursor implements BatchCursor {
  /** The rows per batch of operators that can return more rows than they read. */
  static final int BATCH_ROWS = 4096;

  final BatchCursor input;

  OperatorCursor(BatchCursor input) {
    this.input = input;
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
