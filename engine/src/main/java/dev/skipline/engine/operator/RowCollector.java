package dev.skipline.engine.operator;

import dev.skipline.core.memory.MemoryBudget;
import dev.skipline.core.type.DataType;
import dev.skipline.core.vector.Batch;
import dev.skipline.core.vector.BatchCursor;
import dev.skipline.core.vector.Vector;
import dev.skipline.core.vector.VectorBuilder;
import dev.skipline.engine.spill.RowBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Reads results into memory. */
public final class RowCollector {
  private RowCollector() {}

  /** Returns rows of boxed values as a batch. */
  public static Batch buildBatch(List<DataType> types, List<List<@Nullable Object>> rows) {
    List<Vector> columns = new ArrayList<>(types.size());
    for (int column = 0; column < types.size(); column++) {
      VectorBuilder builder = new VectorBuilder(types.get(column), rows.size());
      for (List<@Nullable Object> row : rows) {
        builder.appendValue(row.get(column));
      }
      columns.add(builder.build());
    }
    return new Batch(rows.size(), columns);
  }

  /** Returns all rows as one batch charged to {@code memory}, or null if they exceed a limit. */
  public static @Nullable Batch tryCollectRows(
      BatchCursor cursor,
      List<DataType> types,
      int maxRowCount,
      long maxBytes,
      MemoryBudget memory) {
    Batch rows;
    try (RowBuffer buffer = new RowBuffer(types, memory)) {
      for (Batch batch = cursor.readBatch(); batch != null; batch = cursor.readBatch()) {
        if (buffer.getRowCount() + batch.rowCount() > maxRowCount) {
          return null;
        }
        buffer.addBatch(batch);
        if (buffer.getByteCount() > maxBytes) {
          return null;
        }
      }
      rows = buffer.drainRows();
    }
    memory.reserveBytes(rows.estimateBytes());
    return rows;
  }

  /** Passes each remaining batch of {@code cursor} to {@code consumer}, and closes it. */
  static void consumeBatches(BatchCursor cursor, Consumer<Batch> consumer) {
    try (cursor) {
      for (Batch batch = cursor.readBatch(); batch != null; batch = cursor.readBatch()) {
        consumer.accept(batch);
      }
    }
  }
}
