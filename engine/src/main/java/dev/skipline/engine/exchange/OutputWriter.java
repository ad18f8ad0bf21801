package dev.skipline.engine.exchange;

import dev.skipline.core.expression.Expression.ColumnReference;
import dev.skipline.core.memory.MemoryReservation;
import dev.skipline.core.task.Cancellation;
import dev.skipline.core.type.DataType;
import dev.skipline.core.vector.Batch;
import dev.skipline.core.vector.BatchCursor;
import dev.skipline.engine.operator.OperatorContext;
import dev.skipline.engine.partition.PackedRows;
import dev.skipline.engine.vector.Vectors;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Collects one thread's batches, and adds them to a {@link TaskOutput} in large packed batches. */
public final class OutputWriter implements AutoCloseable {
  /** They outweigh the cell's header, and a batch of them for each bucket fits the CPU cache. */
  private static final int ROWS_PER_CELL = 128;

  private static final int UNPARTITIONED_ROWS = 1 << 13;
  private static final long MAX_BUFFER_BYTES = 3 << 20;

  private final TaskOutput output;
  private final List<DataType> types;
  private final RowPartitioner partitioner;
  private final @Nullable RowFilterEvaluator filter;
  private final int maxRowCount;
  private final MemoryReservation memory;
  private final List<Batch> buffer = new ArrayList<>();
  private int rowCount;

  public OutputWriter(
      TaskOutput output,
      List<ColumnReference> columns,
      Partitioning partitioning,
      OperatorContext context) {
    this.output = output;
    types = Vectors.getTypes(columns);
    partitioner = new RowPartitioner(partitioning, columns, context);
    maxRowCount =
        switch (partitioning) {
          case Partitioning.Single _ -> UNPARTITIONED_ROWS;
          case Partitioning.SubBuckets split ->
              Math.max(UNPARTITIONED_ROWS, ROWS_PER_CELL << split.bitCount());
          default -> ROWS_PER_CELL * Partitioning.BUCKET_COUNT;
        };
    filter =
        partitioning instanceof Partitioning.Hash(var keys, _, RowFilter rowFilter, _)
                && rowFilter != null
            ? new RowFilterEvaluator(rowFilter, keys, columns, context)
            : null;
    memory = new MemoryReservation(context.memory());
  }

  /** Writes and closes {@code cursor}. A batch that is packed already keeps its buckets. */
  public void writeAll(BatchCursor cursor) {
    try (cursor) {
      for (Batch batch = cursor.readBatch(); batch != null; batch = cursor.readBatch()) {
        if (PackedRows.isPacked(batch, types)) {
          output.addPacked(batch);
        } else {
          addBatch(filter == null ? batch : filter.filterRows(batch));
        }
      }
    }
    flushBuffer();
  }

  private void addBatch(Batch batch) {
    for (int start = 0, count; start < batch.rowCount(); start += count) {
      Cancellation.checkCurrent();
      count = Math.min(batch.rowCount() - start, maxRowCount);
      long byteCount = batch.estimateCopyBytes(start, count);
      while (count > 1 && byteCount > 2 * MAX_BUFFER_BYTES) {
        count /= 2;
        byteCount = batch.estimateCopyBytes(start, count);
      }
      if (rowCount + count > maxRowCount + maxRowCount / 2) {
        flushBuffer();
      }
      memory.addBytes(byteCount);
      buffer.add(batch.sliceRows(start, count));
      rowCount += count;
      if (rowCount >= maxRowCount || memory.getUsedBytes() >= MAX_BUFFER_BYTES) {
        flushBuffer();
      }
    }
  }

  private void flushBuffer() {
    if (rowCount == 0) {
      return;
    }
    // The concatenation and the packed batch.
    memory.addBytes(2 * memory.getUsedBytes());
    Batch packed =
        partitioner.packRows(
            buffer.size() == 1 ? buffer.getFirst() : Vectors.concatenateBatches(types, buffer));
    buffer.clear();
    rowCount = 0;
    memory.setBytes(0);
    output.addPacked(packed);
  }

  @Override
  public void close() {
    if (filter != null) {
      filter.close();
    }
    memory.close();
  }
}
