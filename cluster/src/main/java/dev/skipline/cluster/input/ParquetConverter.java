package dev.skipline.cluster.input;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.math.LongMath;
import dev.hardwood.metadata.PhysicalType;
import dev.skipline.cluster.input.ParquetField.Kind;
import dev.skipline.core.error.SqlException;
import dev.skipline.core.type.DataType;
import dev.skipline.core.type.Decimals;
import dev.skipline.core.type.Representation;
import dev.skipline.core.type.TextFormat;
import dev.skipline.core.type.Timestamps;
import dev.skipline.core.type.TypeKind;
import dev.skipline.core.vector.DoubleVector;
import dev.skipline.core.vector.LongVector;
import dev.skipline.core.vector.TextVector;
import dev.skipline.core.vector.Vector;
import dev.skipline.core.vector.VectorBuilder;
import dev.skipline.storage.io.LittleEndian;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.UUID;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Converts a Parquet column's physical values to its table column's type. Matching types are
 * checked and converted in place. Every other case, and any column with a bad value, goes through
 * each value's text, so it follows the rules of a CSV load and gives the same errors.
 */
final class ParquetConverter {
  private final String fileName;
  private final ZoneId zone;
  private final TextFormat textFormat;
  private final ParquetField field;
  private final DataType type;
  private final long firstRow;
  private final ParquetPageReader.Values values;
  private final VectorBuffer buffer;
  private final long[] words;
  private final int rowCount;

  ParquetConverter(
      ParquetPiece piece,
      ParquetField field,
      long firstRow,
      ParquetPageReader.Values values,
      VectorBuffer buffer) {
    this.field = field;
    this.firstRow = firstRow;
    this.values = values;
    this.buffer = buffer;
    fileName = piece.fileName();
    zone = ZoneId.of(piece.timeZone());
    textFormat = new TextFormat(zone);
    type = field.column().type();
    words = values.words();
    rowCount = values.rowCount();
  }

  Vector convertValues() {
    Vector converted =
        switch (field.kind()) {
          case BOOLEAN ->
              type.kind() == TypeKind.BOOLEAN
                  ? new LongVector(rowCount, words, values.nulls())
                  : null;
          case NUMBER, UNSIGNED_INTEGER -> convertNumbers();
          case FLOATING_POINT -> convertDoubles();
          case DATE ->
              type.kind() == TypeKind.DATE ? checkRange(words, Timestamps::checkDate) : null;
          case LOCAL_TIMESTAMP, UTC_TIMESTAMP -> convertTimestamps();
          case TEXT -> convertText();
          case UUID -> null;
        };
    return converted != null ? converted : convertThroughText();
  }

  /** Returns {@code numbers} as a vector, or null if {@code check} throws for their extremes. */
  private @Nullable Vector checkRange(long[] numbers, LongConsumer check) {
    long min = 0;
    long max = 0;
    for (int row = 0; row < rowCount; row++) {
      min = Math.min(min, numbers[row]);
      max = Math.max(max, numbers[row]);
    }
    try {
      check.accept(min);
      check.accept(max);
    } catch (SqlException _) {
      return null;
    }
    return new LongVector(rowCount, numbers, values.nulls());
  }

  private @Nullable Vector convertNumbers() {
    if (!(type.kind().isInteger() || type.kind() == TypeKind.DECIMAL)
        || field.scale() > type.scale()) {
      return null;
    }
    long[] numbers = field.hasByteValues() ? decodeBigEndian() : words;
    if (numbers == null) {
      return null;
    }
    Vector vector =
        checkRange(numbers, number -> textFormat.parseValue(type, formatNumber(number)));
    if (vector == null
        || (field.kind() == Kind.UNSIGNED_INTEGER
            && Arrays.stream(numbers, 0, rowCount).anyMatch(number -> number < 0))) {
      return null;
    }
    long factor = Decimals.getPowerOfTen(type.scale() - field.scale());
    for (int row = 0; factor > 1 && row < rowCount; row++) {
      numbers[row] *= factor;
    }
    return vector;
  }

  /** Returns the two's complement values, or null if one is longer than 8 bytes. */
  private long @Nullable [] decodeBigEndian() {
    long[] numbers = new long[rowCount];
    for (int row = 0; row < rowCount; row++) {
      int length = getEnd(row) - getStart(row);
      if (length > Long.BYTES) {
        return null;
      }
      if (length > 0) {
        numbers[row] =
            Long.reverseBytes(LittleEndian.getLong(values.bytes(), getStart(row)))
                >> (Long.SIZE - Byte.SIZE * length);
      }
    }
    return numbers;
  }

  private @Nullable Vector convertDoubles() {
    if (!type.kind().isFloatingPoint()) {
      return null;
    }
    DoubleVector vector =
        (DoubleVector) buffer.convertWords(Representation.DOUBLE, words, rowCount, values.nulls());
    double[] doubles = vector.values();
    if (type.kind() == TypeKind.REAL && field.physicalType() == PhysicalType.DOUBLE) {
      for (int row = 0; row < rowCount; row++) {
        double rounded = (float) doubles[row];
        if (rounded != doubles[row] && (rounded == 0 || Double.isInfinite(rounded))) {
          return null;
        }
        doubles[row] = rounded;
      }
    }
    return vector;
  }

  /** Leaves microseconds in {@code words}, whatever it returns. */
  private @Nullable Vector convertTimestamps() {
    for (int row = 0; field.scale() != 6 && row < rowCount; row++) {
      words[row] =
          field.scale() == 3
              ? LongMath.saturatedMultiply(words[row], 1000)
              : Math.floorDiv(words[row], 1000);
    }
    boolean needsNoZone =
        type.equals(getTimestampType()) || zone.normalized().equals(ZoneOffset.UTC);
    return needsNoZone && type.kind().isDateTime() && type.kind() != TypeKind.DATE
        ? checkRange(words, Timestamps::checkTimestamp)
        : null;
  }

  private DataType getTimestampType() {
    return field.kind() == Kind.UTC_TIMESTAMP ? DataType.TIMESTAMPTZ : DataType.TIMESTAMP;
  }

  private @Nullable Vector convertText() {
    if (type.kind() != TypeKind.TEXT) {
      return null;
    }
    TextVector vector =
        (TextVector) buffer.convertWords(Representation.TEXT, words, rowCount, values.nulls());
    for (int row = 0; !values.isPlainText() && row < rowCount; row++) {
      try {
        vector.ends()[row] = TextFormat.checkText(type, values.bytes(), getStart(row), getEnd(row));
      } catch (SqlException failure) {
        throw createValueError(row, failure);
      }
    }
    return vector;
  }

  private Vector convertThroughText() {
    VectorBuilder builder = new VectorBuilder(type, rowCount);
    boolean[] nulls = values.nulls();
    for (int row = 0; row < rowCount; row++) {
      try {
        if (nulls != null && nulls[row]) {
          builder.appendNull();
        } else if (field.kind() == Kind.TEXT) {
          textFormat.parseInto(type, values.bytes(), getStart(row), getEnd(row), builder);
        } else {
          builder.appendValue(textFormat.parseValue(type, formatValue(row)));
        }
      } catch (SqlException failure) {
        throw createValueError(row, failure);
      }
    }
    return builder.build();
  }

  private String formatValue(int row) {
    long word = words[row];
    return switch (field.kind()) {
      case BOOLEAN -> Boolean.toString(word != 0);
      case NUMBER, UNSIGNED_INTEGER ->
          field.hasByteValues() ? formatDecimal(readBigInteger(row)) : formatNumber(word);
      case FLOATING_POINT -> formatDouble(Double.longBitsToDouble(word));
      case DATE -> textFormat.formatValue(DataType.DATE, word);
      case LOCAL_TIMESTAMP, UTC_TIMESTAMP -> textFormat.formatValue(getTimestampType(), word);
      case TEXT -> new String(values.bytes(), getStart(row), getEnd(row) - getStart(row), UTF_8);
      case UUID ->
          HexFormat.of()
              .formatHex(values.bytes(), getStart(row), getEnd(row))
              .replaceFirst("(.{8})(.{4})(.{4})(.{4})", "$1-$2-$3-$4-");
    };
  }

  private BigInteger readBigInteger(int row) {
    int length = getEnd(row) - getStart(row);
    if (length == 0 || length > 64) {
      throw InputErrors.createRowError(
          fileName,
          firstRow + row,
          "column \"" + field.column().name() + "\" has a decimal of " + length + " bytes");
    }
    return new BigInteger(values.bytes(), getStart(row), length);
  }

  private String formatNumber(long number) {
    if (field.kind() == Kind.NUMBER) {
      return formatDecimal(BigInteger.valueOf(number));
    }
    return field.physicalType() == PhysicalType.INT32
        ? Integer.toUnsignedString((int) number)
        : Long.toUnsignedString(number);
  }

  private String formatDecimal(BigInteger unscaled) {
    BigDecimal value = new BigDecimal(unscaled, field.scale());
    return (type.kind().isInteger() ? value.stripTrailingZeros() : value).toPlainString();
  }

  /** pandas writes an integer column that has NULLs as doubles. */
  private String formatDouble(double value) {
    if (type.kind().isInteger() && value == Math.rint(value) && Math.abs(value) <= 0x1p53) {
      return Long.toString((long) value);
    }
    return textFormat.formatValue(
        field.physicalType() == PhysicalType.FLOAT ? DataType.REAL : DataType.DOUBLE, value);
  }

  private SqlException createValueError(int row, SqlException cause) {
    return InputErrors.createValueError(
        fileName, firstRow + row, field.column(), formatValue(row), cause);
  }

  private int getStart(int row) {
    return (int) (words[row] >>> Integer.SIZE);
  }

  private int getEnd(int row) {
    return (int) words[row];
  }
}
