package dev.skipline.engine.scan;

import dev.skipline.core.expression.Expression;
import dev.skipline.core.memory.MemoryBudget;
import dev.skipline.core.task.Cancellation;
import dev.skipline.core.vector.Batch;
import dev.skipline.core.vector.Vector;
import dev.skipline.engine.plan.ScanOutput;
import dev.skipline.engine.vector.Vectors;
import dev.skipline.storage.part.FileId;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Collects matching rows in any order, up to a limit in rows and one in bytes. At the byte limit,
 * it leaves the rest of a chunk in its selection.
 */
final class RowResultBuilder implements ResultBuilder {
  private static final long BLOCK_BYTES = 3 << 20;

  /** Rows of a collector's first block, which shows how large its rows are. */
  private static final int FIRST_BLOCK_ROWS = 16;

  private final List<Expression> columns;
  private final MemoryBudget memory;
  private final AtomicLong resultBytes;
  private final long maxResultBytes;
  private final AtomicLong remainingRows;
  private final Queue<Batch> batches = new ConcurrentLinkedQueue<>();

  /** Adds the size of each batch to {@code resultBytes}. */
  RowResultBuilder(
      ScanOutput.Rows output, MemoryBudget memory, AtomicLong resultBytes, long maxResultBytes) {
    this.memory = memory;
    this.resultBytes = resultBytes;
    this.maxResultBytes = maxResultBytes;
    columns = output.columns();
    remainingRows = new AtomicLong(output.limit());
  }

  @Override
  public Collector createCollector(ChunkReader reader) {
    return new RowCollector(ChunkExpression.compileAll(columns, reader));
  }

  private final class RowCollector implements Collector {
    private final List<ChunkExpression> expressions;
    private final BlockSplitter splitter;
    private int blockRows = FIRST_BLOCK_ROWS;

    RowCollector(List<ChunkExpression> expressions) {
      this.expressions = expressions;
      splitter = BlockSplitter.forExpressions(expressions);
    }

    @Override
    public void collectRows(FileId segmentId, RowSelection selection) {
      long pageRows = Math.max(1, maxResultBytes / (Long.BYTES * (columns.size() + 1L)));
      int rowCount = Math.clamp(Math.min(remainingRows.get(), pageRows), 0, selection.countRows());
      expressions.forEach(expression -> expression.prepareChunk(rowCount));
      do {
        Cancellation.checkCurrent();
        collectBlock(selection.takeBlock(splitter, blockRows));
        if (isComplete()) {
          selection.retainPages(0);
        }
      } while (!selection.isEmpty() && resultBytes.get() < maxResultBytes);
    }

    private void collectBlock(RowBlock block) {
      int count = Math.clamp(remainingRows.getAndAdd(-block.getCount()), 0, block.getCount());
      if (count == 0) {
        return;
      }
      RowBlock taken =
          count == block.getCount()
              ? block
              : RowBlock.ofRows(Arrays.copyOf(block.listRows(), count));
      List<Vector> vectors = new ArrayList<>(expressions.size());
      long byteCount = 0;
      long chargedBytes = 0;
      for (ChunkExpression expression : expressions) {
        vectors.add(Vectors.compactText(expression.readVector(taken)));
        byteCount += vectors.getLast().estimateBytes();
        if (byteCount - chargedBytes > BLOCK_BYTES || vectors.size() == expressions.size()) {
          memory.reserveBytes(byteCount - chargedBytes);
          chargedBytes = byteCount;
        }
      }
      resultBytes.addAndGet(byteCount);
      batches.add(new Batch(count, vectors));
      blockRows = Math.clamp(BLOCK_BYTES * count / (byteCount + 1), 1, RowBlock.MAX_ROWS);
    }
  }

  @Override
  public boolean isComplete() {
    return remainingRows.get() <= 0;
  }

  @Override
  public List<Batch> buildResult(ChunkReader reader, SegmentSource segments) {
    return List.copyOf(batches);
  }
}
