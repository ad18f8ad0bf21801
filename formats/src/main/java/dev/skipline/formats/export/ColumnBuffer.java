package dev.skipline.formats.export;

import static java.util.Objects.requireNonNull;

import dev.hardwood.metadata.LogicalType;
import dev.hardwood.schema.ColumnSchema;
import dev.skipline.core.error.SqlException;
import dev.skipline.core.error.SqlState;
import dev.skipline.core.memory.MemoryReservation;
import dev.skipline.core.schema.Column;
import dev.skipline.core.task.Cancellation;
import dev.skipline.core.type.DataType;
import dev.skipline.core.type.TextFormat;
import dev.skipline.core.type.TypeKind;
import dev.skipline.core.type.Uuids;
import dev.skipline.core.type.WideDecimals;
import dev.skipline.core.vector.DoubleVector;
import dev.skipline.core.vector.LongVector;
import dev.skipline.core.vector.TextVector;
import dev.skipline.core.vector.Vector;
import dev.skipline.core.vector.VectorBuilder;
import dev.skipline.engine.vector.Vectors;
import it.unimi.dsi.fastutil.bytes.ByteArrayList;
import java.math.BigDecimal;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * One column of one row group, as Parquet's levels and values. It has an entry for each row or, in
 * an array that is not empty, for each element.
 */
final class ColumnBuffer {
  // The definition levels of an array column.
  private static final int NULL_ARRAY = 0;
  private static final int EMPTY_ARRAY = 1;
  private static final int NULL_ELEMENT = 2;
  private static final int PRESENT_ELEMENT = 3;

  final ColumnSchema schema;
  final ValueBuffer values;

  private final String name;
  private final DataType valueType;
  private final MemoryReservation memory;
  private byte[] definitionLevels = {};
  private byte[] repetitionLevels = {};
  private int entryCount;

  /** Charges {@code memory} for every array. */
  ColumnBuffer(Column column, ColumnSchema schema, MemoryReservation memory) {
    this.schema = schema;
    this.memory = memory;
    name = column.name();
    valueType = Objects.requireNonNullElse(column.type().elementType(), column.type());
    values =
        switch (schema.type()) {
          case BYTE_ARRAY, FIXED_LEN_BYTE_ARRAY -> new BinaryBuffer(schema);
          default -> new WordBuffer(schema.type());
        };
  }

  boolean isArray() {
    return schema.maxRepetitionLevel() > 0;
  }

  int getEntryCount() {
    return entryCount;
  }

  byte[] getDefinitionLevels() {
    return definitionLevels;
  }

  /** Empty unless {@link #isArray}. */
  byte[] getRepetitionLevels() {
    return repetitionLevels;
  }

  /** Returns the heap bytes of the entries, without unused capacity. */
  long getByteCount() {
    return values.getByteCount() + (isArray() ? 2L : 1L) * entryCount;
  }

  void appendRows(Vector vector, int rowCount) {
    if (isArray()) {
      for (int row = 0; row < rowCount; row++) {
        appendArray((List<?>) vector.getValue(row));
      }
      return;
    }
    definitionLevels = memory.growArray(definitionLevels, (long) entryCount + rowCount);
    for (int row = 0; row < rowCount; row++) {
      definitionLevels[entryCount++] = (byte) (vector.isNull(row) ? 0 : 1);
    }
    appendValues(vector, rowCount);
  }

  private void appendArray(@Nullable List<?> elements) {
    if (elements == null || elements.isEmpty()) {
      appendLevels(elements == null ? NULL_ARRAY : EMPTY_ARRAY, 0);
      return;
    }
    int repetitionLevel = 0;
    for (Object element : elements) {
      Cancellation.checkCurrent(entryCount);
      appendLevels(element == null ? NULL_ELEMENT : PRESENT_ELEMENT, repetitionLevel);
      repetitionLevel = 1;
      if (element != null) {
        appendElement(element);
      }
    }
  }

  private void appendElement(Object element) {
    if (values instanceof WordBuffer words) {
      words.reserveValues(1, memory);
      words.appendWord(
          element instanceof Double number ? Double.doubleToRawLongBits(number) : (Long) element);
    } else {
      appendValues(VectorBuilder.buildVector(valueType, List.of(element)), 1);
    }
  }

  private void appendLevels(int definitionLevel, int repetitionLevel) {
    definitionLevels = memory.growArray(definitionLevels, entryCount + 1L);
    repetitionLevels = memory.growArray(repetitionLevels, entryCount + 1L);
    definitionLevels[entryCount] = (byte) definitionLevel;
    repetitionLevels[entryCount++] = (byte) repetitionLevel;
  }

  private void appendValues(Vector vector, int rowCount) {
    switch (values) {
      case WordBuffer words -> appendWords(vector, rowCount, words);
      case BinaryBuffer binaries when valueType.kind() == TypeKind.TEXT ->
          appendTexts((TextVector) vector, rowCount, binaries);
      case BinaryBuffer binaries -> {
        ByteArrayList bytes = new ByteArrayList();
        for (int row = 0; row < rowCount; row++) {
          Cancellation.checkCurrent(row);
          if (!vector.isNull(row)) {
            bytes.clear();
            encodeValue(vector, row, bytes);
            binaries.reserveValues(1, bytes.size(), memory);
            binaries.appendBytes(bytes.elements(), 0, bytes.size());
          }
        }
      }
    }
  }

  private void appendWords(Vector vector, int rowCount, WordBuffer words) {
    words.reserveValues(rowCount - Vectors.countNulls(vector), memory);
    for (int row = 0; row < rowCount; row++) {
      if (!vector.isNull(row)) {
        words.appendWord(
            vector instanceof LongVector longs
                ? longs.values()[row]
                : Double.doubleToRawLongBits(((DoubleVector) vector).values()[row]));
      }
    }
  }

  private void appendTexts(TextVector texts, int rowCount, BinaryBuffer binaries) {
    binaries.reserveValues(
        rowCount - Vectors.countNulls(texts), Vectors.countTextBytes(texts), memory);
    for (int row = 0; row < rowCount; row++) {
      if (!texts.isNull(row)) {
        binaries.appendBytes(texts.bytes(), texts.starts()[row], texts.getLength(row));
      }
    }
  }

  private void encodeValue(Vector vector, int row, ByteArrayList output) {
    switch (schema.logicalType()) {
      case LogicalType.DecimalType decimal ->
          output.addElements(0, encodeDecimal(requireNonNull(vector.getValue(row)), decimal));
      case LogicalType.UuidType _ ->
          output.addElements(0, Uuids.toBinary((String) requireNonNull(vector.getValue(row))));
      default -> TextFormat.UTC.formatRow(valueType, vector, row, output);
    }
  }

  /** Returns the unscaled value in big-endian two's complement, at the column's fixed length. */
  private byte[] encodeDecimal(Object value, LogicalType.DecimalType decimal) {
    BigDecimal number =
        value instanceof String encoded
            ? WideDecimals.decodeValue(encoded, valueType.scale())
            : (BigDecimal) value;
    if (number.scale() > decimal.scale()) {
      number = number.stripTrailingZeros();
    }
    if (number.scale() > decimal.scale()
        || (number.signum() != 0
            && number.precision() - number.scale() > decimal.precision() - decimal.scale())) {
      throw SqlException.of(
          SqlState.NUMERIC_VALUE_OUT_OF_RANGE,
          "a value of column \"%s\" does not fit decimal(%d, %d); cast the result column to numeric(precision, scale) with a precision of at most 38",
          name,
          decimal.precision(),
          decimal.scale());
    }
    byte[] minimal = number.setScale(decimal.scale()).unscaledValue().toByteArray();
    byte[] bytes = new byte[schema.typeLength()];
    int paddingLength = bytes.length - minimal.length;
    Arrays.fill(bytes, 0, paddingLength, (byte) (minimal[0] >> 7));
    System.arraycopy(minimal, 0, bytes, paddingLength, minimal.length);
    return bytes;
  }
}
