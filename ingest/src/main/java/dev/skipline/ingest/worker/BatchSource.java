package dev.skipline.ingest.worker;

import dev.skipline.core.schema.Column;
import dev.skipline.core.type.DataType;
import dev.skipline.core.type.Representation;
import dev.skipline.core.vector.Batch;
import dev.skipline.core.vector.LongVector;
import dev.skipline.core.vector.TextVector;
import dev.skipline.core.vector.Vector;
import dev.skipline.engine.vector.Vectors;
import dev.skipline.formats.CodedColumn;
import dev.skipline.formats.ColumnSource;
import dev.skipline.formats.VectorBuffer;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** The rows of one day of a rollup, from partial batches. Column {@code i} has the ID i + 1. */
final class BatchSource implements ColumnSource {
  private final int day;
  private final int keyCount;
  private final List<Batch> batches;

  /** The sort and the run share the codes of a text key. */
  private final Map<Column, Optional<CodedColumn>> codesByKey = new HashMap<>();

  BatchSource(int day, int keyCount, List<Batch> batches) {
    this.day = day;
    this.keyCount = keyCount;
    this.batches = batches;
  }

  @Override
  public int getRowCount() {
    return batches.stream().mapToInt(Batch::rowCount).sum();
  }

  @Override
  public Vector readColumn(Column column, VectorBuffer buffer) {
    if (column.equals(TimeSlots.COLUMN)) {
      return TimeSlots.fillDay(day, getRowCount());
    }
    if (column.type().getRepresentation() == Representation.LONG
        && batches.stream().allMatch(batch -> batch.getColumn(column.id() - 1).nulls() == null)) {
      long[] values = buffer.getLongs(getRowCount());
      int rowCount = 0;
      for (Batch batch : batches) {
        LongVector part = (LongVector) batch.getColumn(column.id() - 1);
        System.arraycopy(part.values(), 0, values, rowCount, batch.rowCount());
        rowCount += batch.rowCount();
      }
      return new LongVector(rowCount, values, null);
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

  @Override
  public @Nullable CodedColumn readCodes(Column column, VectorBuffer buffer) {
    return column.type().getRepresentation() == Representation.TEXT && column.id() <= keyCount
        ? codesByKey.computeIfAbsent(column, this::assignCodes).orElse(null)
        : null;
  }

  private Optional<CodedColumn> assignCodes(Column key) {
    TextCoder coder = new TextCoder(getRowCount() / 2);
    long[] codes = new long[getRowCount()];
    int firstRow = 0;
    for (Batch batch : batches) {
      TextVector text = (TextVector) batch.getColumn(key.id() - 1);
      long[] batchCodes = new long[text.size()];
      if (!coder.assignCodes(text, batchCodes)) {
        return Optional.empty();
      }
      for (int row = 0; row < batch.rowCount(); row++) {
        codes[firstRow++] = text.isNull(row) ? 0 : batchCodes[row];
      }
    }
    return Optional.ofNullable(CodedColumn.narrowCodes(LongVector.of(codes), coder.getEntries()));
  }
}
