package dev.skipline.formats;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.math.LongMath;
import dev.hardwood.metadata.PhysicalType;
import dev.skipline.core.error.SqlException;
import dev.skipline.core.error.SqlState;
import dev.skipline.core.type.DataType;
import dev.skipline.core.type.Decimals;
import dev.skipline.core.type.Representation;
import dev.skipline.core.type.TextFormat;
import dev.skipline.core.type.TimeZones;
import dev.skipline.core.type.Timestamps;
import dev.skipline.core.type.TypeKind;
import dev.skipline.core.type.ZoneOffsets;
import dev.skipline.core.vector.DoubleVector;
import dev.skipline.core.vector.LongVector;
import dev.skipline.core.vector.TextVector;
import dev.skipline.core.vector.Vector;
import dev.skipline.core.vector.VectorBuilder;
import dev.skipline.formats.ParquetField.Kind;
import dev.skipline.storage.io.LittleEndian;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.time.Instant;
import java.time.LocalTime;
import java.time.format.DateTimeFormatter;
import java.time.temporal.ChronoUnit;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.UUID;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Converts a Parquet column's physical values to its table column's type. Matching types are
 * checked and converted in place. Every other case, and any column with a bad value, goes through
 * each value's text, so it follows the rules of a CSV load and gives the same errors.
 */
final class ParquetConverter {
  private final String fileName;
  private final ValueOptions options;
  private final Consumer<DecodeFindings> findings;
  private final boolean refusesRepeatedTimes;
  private final ZoneOffsets zone;
  private final TextFormat textFormat;
  private final ParquetField field;
  private final DataType type;
  private final long firstRow;
  private final ParquetPageReader.Values values;
  private final VectorBuffer buffer;
  private final long[] words;
  private final int rowCount;
  private boolean @Nullable [] nulls;

  ParquetConverter(
      InputContext input,
      ParquetField field,
      long firstRow,
      ParquetPageReader.Values values,
      VectorBuffer buffer,
      Consumer<DecodeFindings> findings) {
    this.findings = findings;
    this.field = field;
    this.firstRow = firstRow;
    this.values = values;
    this.buffer = buffer;
    fileName = input.fileName();
    options = input.valueOptions();
    refusesRepeatedTimes = input.isNamedFile();
    zone = TimeZones.parseName(options.timeZone());
    textFormat = new TextFormat(zone);
    type = field.column().type();
    words = values.words();
    rowCount = values.rowCount();
    nulls = values.nulls();
  }

  /** Returns false if findings need the rows of values, which dictionary entries do not have. */
  static boolean convertsEntries(ParquetField field) {
    return field.kind() != Kind.TEXT || !field.column().type().kind().isNumeric();
  }

  Vector convertValues() {
    Vector converted =
        switch (field.kind()) {
          case BOOLEAN ->
              type.kind() == TypeKind.BOOLEAN ? new LongVector(rowCount, words, nulls) : null;
          case NUMBER, UNSIGNED_INTEGER -> convertNumbers();
          case FLOATING_POINT -> convertDoubles();
          case DATE ->
              type.kind() == TypeKind.DATE ? checkRange(words, Timestamps::checkDate) : null;
          case LOCAL_TIMESTAMP, UTC_TIMESTAMP -> convertTimestamps();
          case TEXT -> convertText();
          case UUID, HALF_FLOAT, TIME -> null;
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
    return new LongVector(rowCount, numbers, nulls);
  }

  private @Nullable Vector convertNumbers() {
    if (!(type.kind().isInteger() || type.kind() == TypeKind.DECIMAL)
        || field.scale() > type.scale()
        || field.scale() < 0) {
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
        (DoubleVector) buffer.convertWords(Representation.DOUBLE, words, rowCount, nulls);
    double[] doubles = vector.values();
    if (type.kind() == TypeKind.REAL && field.physicalType() == PhysicalType.DOUBLE) {
      for (int row = 0; row < rowCount; row++) {
        double rounded = (float) doubles[row];
        if (rounded != doubles[row] && (rounded == 0 || Double.isInfinite(rounded))) {
          return null;
        }
        doubles[row] = rounded;
      }
    } else if (type.kind() == TypeKind.DOUBLE && field.physicalType() == PhysicalType.FLOAT) {
      // The float 19.99 becomes the double 19.99, not 19.989999771118164.
      for (int row = 0; row < rowCount; row++) {
        doubles[row] = Double.parseDouble(Float.toString((float) doubles[row]));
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
    boolean needsNoZone = type.equals(getTimestampType()) || zone.isUtc();
    return needsNoZone && type.kind().isDateTime() && type.kind() != TypeKind.DATE
        ? checkRange(words, Timestamps::checkTimestamp)
        : null;
  }

  private DataType getTimestampType() {
    return field.kind() == Kind.UTC_TIMESTAMP ? DataType.TIMESTAMPTZ : DataType.TIMESTAMP;
  }

  private Vector convertText() {
    String nullText = options.nullText();
    if (nullText != null) {
      byte[] expected = nullText.getBytes(UTF_8);
      for (int row = 0; row < rowCount; row++) {
        if (Arrays.equals(
            values.bytes(), getStart(row), getEnd(row), expected, 0, expected.length)) {
          setNull(row);
        }
      }
    }
    if (type.kind() != TypeKind.TEXT) {
      return parseText();
    }
    TextVector vector =
        (TextVector) buffer.convertWords(Representation.TEXT, words, rowCount, nulls);
    for (int row = 0; !values.isPlainText() && row < rowCount; row++) {
      try {
        vector.ends()[row] = TextFormat.checkText(type, values.bytes(), getStart(row), getEnd(row));
      } catch (SqlException failure) {
        throw createValueError(row, failure);
      }
    }
    return vector;
  }

  private Vector parseText() {
    ValueParser parser = new ValueParser(field.column(), options, refusesRepeatedTimes);
    VectorBuilder builder = new VectorBuilder(type, rowCount);
    DecodeFindings.AmbiguousNumber ambiguousNumber = null;
    for (int row = 0; row < rowCount; row++) {
      if (isBlank(row)) {
        builder.appendNull();
        continue;
      }
      try {
        parser.parseInto(values.bytes(), getStart(row), getEnd(row), builder);
        if (ambiguousNumber == null && parser.hasAmbiguousPoint()) {
          ambiguousNumber =
              new DecodeFindings.AmbiguousNumber(
                  firstRow + row,
                  createValueError(row, NumberNormalizer.createSeparatorError()).getMessage());
        }

      } catch (SqlException failure) {
        throw createValueError(row, failure);
      }
    }
    findings.accept(DecodeFindings.ofNumbers(ambiguousNumber, parser.hasDecimalComma(), false));
    return builder.build();
  }

  private boolean isBlank(int row) {
    int position = getStart(row);
    while (position < getEnd(row) && values.bytes()[position] == ' ') {
      position++;
    }
    return position == getEnd(row);
  }

  private void setNull(int row) {
    if (nulls == null) {
      nulls = new boolean[rowCount];
    }
    nulls[row] = true;
    words[row] = 0;
  }

  private Vector convertThroughText() {
    // A number has no spelling of its own, but may be a compact date or count from 1970.
    ValueParser parser =
        type.kind().isDateTime()
                && (field.kind() == Kind.NUMBER
                    || field.kind() == Kind.UNSIGNED_INTEGER
                    || field.kind() == Kind.FLOATING_POINT)
            ? new ValueParser(field.column(), options, refusesRepeatedTimes)
            : null;
    VectorBuilder builder = new VectorBuilder(type, rowCount);
    for (int row = 0; row < rowCount; row++) {
      try {
        if (nulls != null && nulls[row]) {
          builder.appendNull();
        } else if (parser != null) {
          byte[] text = formatValue(row).getBytes(UTF_8);
          builder.appendLong(parser.parseWord(text, 0, text.length));
        } else {
          checkConversion(row);
          builder.appendValue(textFormat.parseValue(type, formatValue(row)));
        }
      } catch (SqlException failure) {
        throw createValueError(row, failure);
      }
    }
    return builder.build();
  }

  /** Refuses a value whose text would parse, but not to what the file's writer meant. */
  private void checkConversion(int row) {
    if (field.kind() == Kind.LOCAL_TIMESTAMP || field.kind() == Kind.UTC_TIMESTAMP) {
      Timestamps.checkTimestamp(words[row]);
    } else if (field.kind() == Kind.DATE) {
      Timestamps.checkDate(words[row]);
    }
    if (refusesRepeatedTimes
        && field.kind() == Kind.LOCAL_TIMESTAMP
        && type.kind() == TypeKind.TIMESTAMPTZ) {
      AmbiguousZones.checkNotRepeated(words[row], zone);
    }
    double value = Double.longBitsToDouble(words[row]);
    if (field.kind() == Kind.FLOATING_POINT
        && (type.kind() == TypeKind.TEXT
            || (type.kind().isNumeric() && !type.kind().isFloatingPoint()))
        && Double.isFinite(value)
        && !hasExactIntegerPart(value)) {
      throw new SqlException(
          SqlState.NUMERIC_VALUE_OUT_OF_RANGE,
          "a float or double of this size has lost its last digits; write the column as an integer or a string");
    }
  }

  private boolean hasExactIntegerPart(double value) {
    return Math.abs(value) < (field.physicalType() == PhysicalType.FLOAT ? 0x1p24 : 0x1p53);
  }

  private String formatValue(int row) {
    long word = words[row];
    return switch (field.kind()) {
      case BOOLEAN -> Boolean.toString(word != 0);
      case NUMBER, UNSIGNED_INTEGER ->
          field.hasByteValues() ? formatDecimal(readBigInteger(row)) : formatNumber(word);
      case FLOATING_POINT -> formatDouble(Double.longBitsToDouble(word));
      case HALF_FLOAT ->
          formatDouble(
              Float.float16ToFloat((short) PackedBits.readInt(values.bytes(), getStart(row))));
      case TIME -> formatTime(word);
      case DATE ->
          word < Timestamps.MIN_DATE || word > Timestamps.MAX_DATE
              ? word + " days since 1970"
              : textFormat.formatValue(DataType.DATE, word);
      case LOCAL_TIMESTAMP, UTC_TIMESTAMP -> formatTimestamp(word);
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

  private String formatTimestamp(long micros) {
    try {
      return textFormat.formatValue(getTimestampType(), Timestamps.checkTimestamp(micros));
    } catch (SqlException _) {
      return Instant.EPOCH.plus(micros, ChronoUnit.MICROS).toString();
    }
  }

  /** Tables have no type for a time of day, so it is stored as text. */
  private String formatTime(long time) {
    long nanos = LongMath.saturatedMultiply(time, Decimals.getPowerOfTen(9 - field.scale()));
    if (nanos < 0 || nanos > TimeUnit.DAYS.toNanos(1)) {
      throw InputErrors.createFileError(
          fileName, "column \"" + field.column().name() + "\" has the invalid time of day " + time);
    }
    return nanos == TimeUnit.DAYS.toNanos(1)
        ? "24:00:00"
        : DateTimeFormatter.ISO_LOCAL_TIME.format(LocalTime.ofNanoOfDay(nanos));
  }

  /** pandas writes an integer column that has NULLs as doubles, identifiers included. */
  private String formatDouble(double value) {
    if (!type.kind().isFloatingPoint() && value == Math.rint(value) && hasExactIntegerPart(value)) {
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
