package dev.skipline.planner.execution;

import dev.skipline.core.type.DataType;
import dev.skipline.core.vector.Batch;
import dev.skipline.core.vector.BatchCursor;
import dev.skipline.core.vector.ObjectVector;
import dev.skipline.core.vector.TextVector;
import dev.skipline.core.vector.Vector;
import dev.skipline.core.vector.VectorBuilder;
import dev.skipline.engine.memory.MemoryBudget;
import dev.skipline.engine.vector.Vectors;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Reads results into broker memory. */
public final class RowCollector {
  /** A value's array slots, allowing for the spare capacity of growing arrays. */
  private static final int BYTES_PER_VALUE = 16;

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

  /** Returns all rows as one batch charged to {@code memory}, or null if they exceed the limit. */
  static @Nullable Batch tryCollectRows(
      BatchCursor cursor, List<DataType> types, int maxRowCount, MemoryBudget memory) {
    List<VectorBuilder> builders = types.stream().map(type -> new VectorBuilder(type, 0)).toList();
    int rowCount = 0;
    long reservedBytes = 0;
    for (Batch batch = cursor.readBatch(); batch != null; batch = cursor.readBatch()) {
      if (batch.rowCount() > maxRowCount - rowCount) {
        memory.releaseBytes(reservedBytes);
        return null;
      }
      rowCount += batch.rowCount();
      for (int column = 0; column < builders.size(); column++) {
        long bytes = estimateCopyBytes(batch.getColumn(column));
        memory.reserveBytes(bytes);
        reservedBytes += bytes;
        builders.get(column).appendVector(batch.getColumn(column));
      }
    }
    return new Batch(rowCount, builders.stream().map(VectorBuilder::build).toList());
  }

  private static long estimateCopyBytes(Vector vector) {
    long bytes =
        vector instanceof ObjectVector
            ? vector.estimateBytes()
            : (long) BYTES_PER_VALUE * vector.size();
    return bytes + (vector instanceof TextVector text ? 2 * Vectors.countTextBytes(text) : 0);
  }
}
