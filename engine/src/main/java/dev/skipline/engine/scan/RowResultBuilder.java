package dev.skipline.engine.scan;

import dev.skipline.core.expression.Expression;
import dev.skipline.core.vector.Batch;
import dev.skipline.core.vector.Vector;
import dev.skipline.engine.memory.MemoryBudget;
import dev.skipline.engine.plan.ScanOutput;
import dev.skipline.engine.vector.Vectors;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicLong;

/** Collects matching rows in any order, up to a limit. */
final class RowResultBuilder implements ResultBuilder {
  private final List<Expression> columns;
  private final MemoryBudget memory;
  private final AtomicLong resultBytes;
  private final AtomicLong remainingRows;
  private final Queue<Batch> batches = new ConcurrentLinkedQueue<>();

  /** Adds the size of each batch to {@code resultBytes}. */
  RowResultBuilder(ScanOutput.Rows output, MemoryBudget memory, AtomicLong resultBytes) {
    this.memory = memory;
    this.resultBytes = resultBytes;
    columns = output.columns();
    remainingRows = new AtomicLong(output.limit());
  }

  @Override
  public Collector createCollector(ChunkReader reader) {
    List<ChunkExpression> expressions = ChunkExpression.compileAll(columns, reader);
    return (_, selection) -> {
      int rowCount = Math.clamp(remainingRows.get(), 0, selection.countRows());
      expressions.forEach(expression -> expression.prepareChunk(rowCount));
      selection.forEachBlock(block -> collectBlock(expressions, block));
    };
  }

  private void collectBlock(List<ChunkExpression> expressions, RowBlock block) {
    int count = Math.clamp(remainingRows.getAndAdd(-block.getCount()), 0, block.getCount());
    if (count == 0) {
      return;
    }
    RowBlock taken =
        count == block.getCount() ? block : RowBlock.ofRows(Arrays.copyOf(block.listRows(), count));
    List<Vector> vectors = new ArrayList<>(expressions.size());

    for (ChunkExpression expression : expressions) {
      vectors.add(expression.readVector(taken));
    }
    Batch batch = Vectors.compactText(new Batch(count, vectors));
    long byteCount = batch.estimateBytes();
    memory.reserveBytes(byteCount);
    resultBytes.addAndGet(byteCount);
    batches.add(batch);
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
