package dev.skipline.ingest.worker;

import dev.skipline.core.schema.Column;
import dev.skipline.core.type.DataType;
import dev.skipline.core.vector.Batch;
import dev.skipline.core.vector.Vector;
import dev.skipline.engine.vector.Vectors;
import dev.skipline.formats.ColumnSource;
import dev.skipline.formats.VectorBuffer;
import java.util.List;

/** The rows of one day of a rollup, from partial batches. Column {@code i} has the ID i + 1. */
record BatchSource(int day, List<Batch> batches) implements ColumnSource {
  @Override
  public int getRowCount() {
    return batches.stream().mapToInt(Batch::rowCount).sum();
  }

  @Override
  public Vector readColumn(Column column, VectorBuffer buffer) {
    if (column.equals(TimeSlots.COLUMN)) {
      return TimeSlots.fillDay(day, getRowCount());
    }
    return concatenateColumn(batches, column.id() - 1, column.type());
  }

  static Vector concatenateColumn(List<Batch> batches, int index, DataType type) {
    List<Batch> splits =
        batches.stream()
            .map(batch -> new Batch(batch.rowCount(), List.of(batch.getColumn(index))))
            .toList();
    return Vectors.concatenateBatches(List.of(type), splits).getColumn(0);
  }
}
