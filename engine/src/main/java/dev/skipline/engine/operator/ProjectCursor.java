package dev.skipline.engine.operator;

import dev.skipline.core.error.SqlException;
import dev.skipline.core.error.SqlState;
import dev.skipline.core.vector.Batch;
import dev.skipline.core.vector.BatchCursor;
import dev.skipline.core.vector.BatchLimits;
import org.jspecify.annotations.Nullable;

/**
 * Evaluates a select list on as many rows at a time as give {@link #BATCH_BYTES} of output. It
 * starts with a few rows to learn their size.
 */
final class ProjectCursor extends OperatorCursor {
  private static final int ROW_GROWTH = 16;

  private final BatchEvaluator evaluator;
  private @Nullable Batch rows;
  private int nextRow;
  private int sliceRows = ROW_GROWTH;

  ProjectCursor(BatchCursor input, BatchEvaluator evaluator) {
    super(input);
    this.evaluator = evaluator;
  }

  @Override
  public @Nullable Batch readBatch() {
    Batch source = rows == null ? input.readBatch() : rows;
    if (source == null) {
      return null;
    }
    while (true) {
      int count = Math.min(sliceRows, source.rowCount() - nextRow);
      try {
        Batch output = evaluator.evaluateBatch(source.sliceRows(nextRow, count));
        long fittingRows = BATCH_BYTES * count / (output.estimateOwnBytes() + 1);
        sliceRows =
            Math.clamp(
                Math.min(fittingRows, Math.max(sliceRows, (long) ROW_GROWTH * count)), 1, 1 << 16);
        nextRow = (nextRow + count) % source.rowCount();
        rows = nextRow == 0 ? null : source;
        return output;
      } catch (SqlException failure) {
        if (count == 1
            || !(failure instanceof BatchLimits.TooLargeException
                || failure.getState() == SqlState.OUT_OF_MEMORY)) {
          throw failure;
        }
        sliceRows = Math.ceilDiv(count, ROW_GROWTH);
      }
    }
  }
}
