package dev.skipline.core.type;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.google.common.base.Joiner;
import com.google.common.base.Utf8;
import dev.skipline.core.error.SqlException;
import dev.skipline.core.error.SqlState;
import dev.skipline.core.vector.DoubleVector;
import dev.skipline.core.vector.LongVector;
import dev.skipline.core.vector.ObjectVector;
import dev.skipline.core.vector.TextVector;
import dev.skipline.core.vector.Vector;
import dev.skipline.core.vector.VectorBuilder;
import it.unimi.dsi.fastutil.bytes.ByteArrayList;
import java.math.BigDecimal;
import java.util.List;

/** PostgreSQL's text input and output for every type, in one time zone. Thread-safe. */
public final class TextFormat {
  public static final TextFormat UTC = new TextFormat(ZoneOffsets.UTC);

  /** The space needed to write any value of a LONG or DOUBLE type, filler included. */
  static final int MAX_NUMBER_BYTES = 48;

  private final ZoneOffsets zone;

  public TextFormat(ZoneOffsets zone) {
    this.zone = zone;
  }

  /** Parses {@code bytes[start..end)} and appends the value, or throws and appends nothing. */
  public void parseInto(DataType type, byte[] bytes, int start, int end, VectorBuilder output) {
    switch (type.getRepresentation()) {
      case LONG -> output.appendLong(parseWord(type, bytes, start, end));
      case DOUBLE ->
          output.appendDouble(Double.longBitsToDouble(parseWord(type, bytes, start, end)));
      case TEXT -> parseString(type, bytes, start, end, output);
      case OBJECT -> {
        int first = skipLeadingSpaces(bytes, start, end);
        output.appendValue(parseObject(type, bytes, first, skipTrailingSpaces(bytes, first, end)));
      }
    }
  }

  private static void parseString(
      DataType type, byte[] bytes, int start, int end, VectorBuilder output) {
    switch (type.kind()) {
      case UUID -> {
        byte[] text = Uuids.parseText(bytes, start, end);
        output.appendText(text, 0, text.length);
      }
      case INET ->
          output.appendValue(
              NetworkText.parseValue(type, new String(bytes, start, end - start, UTF_8))
                  .encodeValue());
      case WIDE_DECIMAL -> {
        int first = skipLeadingSpaces(bytes, start, end);
        output.appendValue(
            WideDecimals.encodeValue(
                NumberParser.parseNumeric(bytes, first, skipTrailingSpaces(bytes, first, end)),
                type));
      }
      default -> output.appendText(bytes, start, checkText(type, bytes, start, end));
    }
  }

  /** Whether the TEXT representation of {@code type} is also its output. */
  static boolean isStoredAsOutput(DataType type) {
    return type.kind() != TypeKind.INET && type.kind() != TypeKind.WIDE_DECIMAL;
  }

  /** Parses {@code bytes[start..end)} into a LONG value, or into the bits of a DOUBLE value. */
  public long parseWord(DataType type, byte[] bytes, int start, int end) {
    int first = skipLeadingSpaces(bytes, start, end);
    int limit = skipTrailingSpaces(bytes, first, end);
    return type.getRepresentation() == Representation.LONG
        ? parseLong(type, bytes, first, limit)
        : Double.doubleToRawLongBits(
            NumberParser.parseFloatingPoint(type.kind(), bytes, first, limit));
  }

  private static int skipLeadingSpaces(byte[] bytes, int start, int end) {
    while (start < end && AsciiText.isSpace(bytes[start])) {
      start++;
    }
    return start;
  }

  private static int skipTrailingSpaces(byte[] bytes, int start, int end) {
    while (start < end && AsciiText.isSpace(bytes[end - 1])) {
      end--;
    }
    return end;
  }

  /** Returns the boxed value of {@code text}. */
  public Object parseValue(DataType type, String text) {
    byte[] bytes = text.getBytes(UTF_8);
    VectorBuilder builder = new VectorBuilder(type, 1);
    parseInto(type, bytes, 0, bytes.length, builder);
    return requireNonNull(builder.build().getValue(0));
  }

  /**
   * Checks that {@code bytes[start..end)} is UTF-8 without a zero byte and fits {@code type}.
   *
   * @return the end of the value, which omits trailing spaces in a CHAR(n), and beyond the limit of
   *     a VARCHAR(n)
   */
  public static int checkText(DataType type, byte[] bytes, int start, int end) {
    if (!Utf8Text.isPlainAscii(bytes, start, end)) {
      checkEncoding(bytes, start, end);
    }
    if (type.precision() == 0) {
      return end;
    }
    int limit = Utf8Text.skipCharacters(bytes, start, end, type.precision());
    for (int i = limit; i < end; i++) {
      if (bytes[i] != ' ') {
        throw new SqlException(
            SqlState.STRING_DATA_RIGHT_TRUNCATION, "value too long for type " + type);
      }
    }
    while (type.hasBlankPadding() && limit > start && bytes[limit - 1] == ' ') {
      limit--;
    }
    return limit;
  }

  /** Appends the UTF-8 text of a row that is not NULL. */
  public void formatRow(DataType type, Vector vector, int row, ByteArrayList output) {
    switch (vector) {
      case LongVector longs -> {
        int start = output.size();
        byte[] bytes = AsciiText.extendOutput(output, MAX_NUMBER_BYTES);
        output.size(writeLong(type, longs.values()[row], bytes, start));
      }
      case DoubleVector doubles -> {
        int start = output.size();
        byte[] bytes = AsciiText.extendOutput(output, MAX_NUMBER_BYTES);
        output.size(
            NumberPrinter.writeFloatingPoint(
                bytes, start, doubles.values()[row], type.kind() == TypeKind.REAL));
      }
      case TextVector text when !isStoredAsOutput(type) -> {
        String value = requireNonNull(text.getValue(row));
        AsciiText.appendString(
            output,
            type.kind() == TypeKind.INET
                ? NetworkText.formatValue(
                    NetworkAddress.decodeValue(value), type.equals(DataType.CIDR))
                : WideDecimals.decodeValue(value, type.scale()).toPlainString());
      }
      case TextVector text ->
          output.addElements(output.size(), text.bytes(), text.starts()[row], text.getLength(row));
      case ObjectVector objects -> formatObject(type, objects.values()[row], output);
    }
  }

  /** Writes the text of a LONG value at {@code offset} and returns its end. */
  int writeLong(DataType type, long value, byte[] bytes, int offset) {
    if (type.kind() == TypeKind.BOOLEAN) {
      bytes[offset] = (byte) (value != 0 ? 't' : 'f');
      return offset + 1;
    }
    if (type.kind() == TypeKind.TIME) {
      return DateTimePrinter.writeTime(bytes, offset, value);
    }
    return type.kind().isDateTime()
        ? DateTimePrinter.writeDateTime(bytes, offset, type.kind(), value, zone)
        : NumberPrinter.writeDecimal(bytes, offset, value, type.scale());
  }

  /** Returns the text of a boxed value. */
  public String formatValue(DataType type, Object value) {
    ByteArrayList output = new ByteArrayList(32);
    formatRow(type, VectorBuilder.buildVector(type, List.of(value)), 0, output);
    return new String(output.elements(), 0, output.size(), UTF_8);
  }

  private long parseLong(DataType type, byte[] bytes, int start, int end) {
    return switch (type.kind()) {
      case BOOLEAN -> NumberParser.parseBoolean(bytes, start, end);
      case DECIMAL -> NumberParser.parseDecimal(type, bytes, start, end);
      case TIME -> DateTimeParser.parseTime(bytes, start, end);
      case DATE, TIMESTAMP, TIMESTAMPTZ ->
          DateTimeParser.parseDateTime(type.kind(), bytes, start, end, zone);
      default -> NumberParser.parseInteger(type.kind(), bytes, start, end);
    };
  }

  private Object parseObject(DataType type, byte[] bytes, int start, int end) {
    return switch (type.kind()) {
      case NUMERIC -> NumberParser.parseNumeric(bytes, start, end);
      case INTERVAL -> IntervalParser.parseInterval(new String(bytes, start, end - start, UTF_8));
      default ->
          ArrayText.parseArray(
              new String(bytes, start, end - start, UTF_8),
              element -> parseValue(requireNonNull(type.elementType()), element));
    };
  }

  private void formatObject(DataType type, Object value, ByteArrayList output) {
    switch (value) {
      case Interval interval -> DateTimePrinter.appendInterval(output, interval);
      case List<?> numbers when type.equals(DataType.INT2_VECTOR) ->
          AsciiText.appendString(output, Joiner.on(' ').join(numbers));
      case List<?> elements ->
          AsciiText.appendString(
              output,
              ArrayText.formatArray(
                  elements, element -> formatValue(requireNonNull(type.elementType()), element)));
      default -> AsciiText.appendString(output, ((BigDecimal) value).toPlainString());
    }
  }

  private static void checkEncoding(byte[] bytes, int start, int end) {
    boolean valid = Utf8.isWellFormed(bytes, start, end - start);
    for (int i = start; i < end; i++) {
      valid &= bytes[i] != 0;
    }
    if (!valid) {
      throw new SqlException(
          SqlState.CHARACTER_NOT_IN_REPERTOIRE,
          "invalid byte sequence for encoding \"UTF8\": "
              + AsciiText.quoteInput(bytes, start, end));
    }
  }
}
