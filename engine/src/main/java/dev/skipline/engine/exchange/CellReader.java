package dev.skipline.engine.exchange;

import dev.skipline.core.task.Cancellation;
import dev.skipline.core.type.DataType;
import dev.skipline.core.vector.BatchCursor;
import dev.skipline.engine.partition.PackedRows;
import dev.skipline.engine.partition.RowUnpacker;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A task's share of the outputs of another stage. One thread reads it, by ascending bucket. */
public interface CellReader extends AutoCloseable {
  /** Returns an unread cell of a bucket before {@code endBucket}, or null if there is none. */
  @Nullable PackedRows readCell(int endBucket);

  @Override
  default void close() {}

  /**
   * Returns the unread rows of the buckets from {@code firstBucket} to before {@code endBucket}.
   */
  default BatchCursor openRows(List<DataType> types, int firstBucket, int endBucket) {
    int minBatchRows = 4096;
    long maxBatchBytes = 1 << 20;
    return () -> {
      Cancellation.checkCurrent();
      List<PackedRows> cells = new ArrayList<>();
      int rowCount = 0;
      long byteCount = 0;
      while (rowCount < minBatchRows && byteCount < maxBatchBytes) {
        PackedRows cell = readCell(endBucket);
        if (cell == null) {
          break;
        }
        // An operator that ended early has left cells of earlier buckets.
        if (cell.getPartition() >= firstBucket) {
          cells.add(cell);
          rowCount += cell.getRowCount();
          byteCount += cell.getByteCount();
        }
      }
      return cells.isEmpty() ? null : RowUnpacker.unpackBatch(types, cells);
    };
  }
}
