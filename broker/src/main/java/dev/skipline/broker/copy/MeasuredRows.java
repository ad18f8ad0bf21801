package dev.skipline.broker.copy;

import dev.skipline.core.error.SqlException;
import dev.skipline.core.error.SqlState;
import dev.skipline.core.schema.Column;
import dev.skipline.core.type.DataType;
import dev.skipline.core.type.WideDecimals;
import dev.skipline.core.vector.Batch;
import dev.skipline.core.vector.BatchCursor;
import dev.skipline.core.vector.Vector;
import dev.skipline.core.vector.VectorBuilder;
import dev.skipline.engine.spill.SpillFile;
import dev.skipline.engine.vector.Vectors;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;

/**
 * A query's rows in a spill file, and column types that hold them exactly. The scale of a quotient
 * depends on its operands, so the type of its column is known only after the last row.
 */
final class MeasuredRows {
  /** Later INSERT statements are rounded to the column's scale. */
  static final int MIN_SCALE = 16;

  private final List<Column> columns;
  private final SpillFile file;
  private final List<SpillFile.Block> blocks = new ArrayList<>();
  private final int[] maxScales;
  private final int[] maxIntegerDigits;

  /** Reads all {@code rows}, and measures the {@code columns} of type NUMERIC. */
  MeasuredRows(BatchCursor rows, List<Column> columns, SpillFile file) {
    this.columns = columns;
    this.file = file;
    maxScales = new int[columns.size()];
    maxIntegerDigits = new int[columns.size()];
    for (Batch batch = rows.readBatch(); batch != null; batch = rows.readBatch()) {
      for (int index = 0; index < columns.size(); index++) {
        if (isMeasured(columns.get(index))) {
          measureValues(batch.getColumn(index), batch.rowCount(), index);
        }
      }
      blocks.add(file.appendBatch(batch));
    }
  }

  static boolean isMeasured(Column column) {
    return column.type().equals(DataType.NUMERIC);
  }

  private void measureValues(Vector values, int rowCount, int index) {
    for (int row = 0; row < rowCount; row++) {
      if (values.getValue(row) instanceof BigDecimal number) {
        maxScales[index] = Math.max(maxScales[index], number.scale());
        maxIntegerDigits[index] =
            Math.max(maxIntegerDigits[index], number.precision() - number.scale());
      }
    }
    if (maxIntegerDigits[index] + maxScales[index] > WideDecimals.MAX_PRECISION) {
      throw SqlException.of(
          SqlState.NUMERIC_VALUE_OUT_OF_RANGE,
          "the values of column \"%s\" have %d integer and %d fraction digits, but a column holds %d digits; round them, or cast them to double precision",
          columns.get(index).name(),
          maxIntegerDigits[index],
          maxScales[index],
          WideDecimals.MAX_PRECISION);
    }
  }

  DataType chooseType(int index) {
    return isMeasured(columns.get(index))
        ? DataType.ofWideDecimal(
            WideDecimals.MAX_PRECISION,
            Math.clamp(
                MIN_SCALE, maxScales[index], WideDecimals.MAX_PRECISION - maxIntegerDigits[index]))
        : columns.get(index).type();
  }

  /** Returns the rows with the {@linkplain #chooseType chosen types}. */
  BatchCursor openCursor() {
    BatchCursor rows = file.openCursor(blocks);
    return () -> {
      Batch batch = rows.readBatch();
      if (batch == null) {
        return null;
      }
      List<Vector> vectors = new ArrayList<>(batch.columns());
      for (int index = 0; index < columns.size(); index++) {
        if (isMeasured(columns.get(index))) {
          vectors.set(index, encodeValues(vectors.get(index), chooseType(index)));
        }
      }
      return new Batch(batch.rowCount(), vectors);
    };
  }

  private static Vector encodeValues(Vector values, DataType type) {
    VectorBuilder builder = new VectorBuilder(type, values.size());
    for (Object value : Vectors.boxValues(values)) {
      builder.appendValue(
          value instanceof BigDecimal number ? WideDecimals.encodeValue(number, type) : null);
    }
    return builder.build();
  }
}
