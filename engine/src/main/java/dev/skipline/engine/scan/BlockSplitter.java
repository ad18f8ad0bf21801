package dev.skipline.engine.scan;

import dev.skipline.core.task.Cancellation;
import dev.skipline.storage.encoding.ColumnChunk;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;

/** Splits the blocks in which some columns have more text than should be decoded at once. */
record BlockSplitter(List<ColumnChunk.RangeEstimator> textColumns) {
  /** The input column, an intermediate vector and the result, with their slack. */
  private static final long BUFFER_BYTES_PER_VALUE = 32;

  /** Like {@link #forExpressions}, and also bounds the buffers that very many expressions reuse. */
  static BlockSplitter forBufferedExpressions(List<ChunkExpression> expressions) {
    List<ColumnChunk.RangeEstimator> estimators =
        new ArrayList<>(forExpressions(expressions).textColumns);
    long rowBytes = BUFFER_BYTES_PER_VALUE * expressions.size();
    if (rowBytes * RowBlock.MAX_ROWS > ColumnChunk.MAX_READ_BYTES) {
      estimators.add((from, to) -> rowBytes * (to - from));
    }
    return new BlockSplitter(estimators);
  }

  static BlockSplitter forExpressions(List<ChunkExpression> expressions) {
    List<ColumnChunk.RangeEstimator> columns = new ArrayList<>();
    expressions.forEach(expression -> columns.addAll(expression.getTextColumns()));
    return new BlockSplitter(columns);
  }

  /** Visits {@code block}, or consecutive pieces of it, and stops if the scan is canceled. */
  void forEachPiece(RowBlock block, Consumer<RowBlock> visitor) {
    Cancellation.checkCurrent();
    if (isSmall(block)) {
      visitor.accept(block);
      return;
    }
    int[] rows = block.listRows();
    // Starting near the last size keeps the search from estimating the whole rest each time.
    for (int first = 0, count = RowBlock.MAX_ROWS; first < block.getCount(); first += count) {
      Cancellation.checkCurrent();
      int end = Math.min(block.getCount(), first + 2 * count);
      count = ColumnChunk.countReadableRows(rows, first, end, this::estimateTextBytes);
      visitor.accept(RowBlock.ofRows(Arrays.copyOfRange(rows, first, first + count)));
    }
  }

  /** Returns the rows of the first piece of {@code block}. */
  int countLeadingRows(RowBlock block) {
    return isSmall(block)
        ? block.getCount()
        : ColumnChunk.countReadableRows(
            block.listRows(), 0, block.getCount(), this::estimateTextBytes);
  }

  private boolean isSmall(RowBlock block) {
    return textColumns.isEmpty()
        || block.getCount() <= 1
        || estimateTextBytes(block.getFirstRow(), block.getLastRow() + 1)
            <= ColumnChunk.MAX_READ_BYTES;
  }

  private long estimateTextBytes(int from, int to) {
    long byteCount = 0;
    for (ColumnChunk.RangeEstimator column : textColumns) {
      byteCount += column.estimateTextBytes(from, to);
    }
    return byteCount;
  }
}
