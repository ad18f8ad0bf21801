package dev.skipline.formats;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.skipline.core.error.SqlException;
import dev.skipline.core.error.SqlState;
import dev.skipline.storage.encoding.Species;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.Arrays;
import java.util.HexFormat;
import jdk.incubator.vector.ByteVector;
import jdk.incubator.vector.VectorSpecies;

/**
 * Splits a block of CSV or of PostgreSQL's text format into fields. Quotes and escapes are removed
 * in place, so each field is a byte range of the block. Fields accumulate across records.
 */
final class RecordTokenizer {
  private static final VectorSpecies<Byte> SPECIES = Species.BYTES;
  private static final int MAX_RECORD_FIELDS = 1 << 16;

  /** Set if a field's raw text differs from its value, and is not the NULL text. */
  private static final long ESCAPED_BIT = Long.MIN_VALUE;

  private final TextDialect dialect;
  private final byte[] nullText;
  private final byte delimiter;

  /** The byte that makes a field need unescaping: the CSV quote, or the text format's backslash. */
  private final byte special;

  private byte[] bytes = {};
  private int length;
  private int position;

  /**
   * A bit per byte of the block, set for a delimiter, line break or special byte, and at the end.
   */
  private long[] structuralBits = {};

  private int fieldCount;

  /** Each field as {@code start << 32 | end}, plus {@link #ESCAPED_BIT}. */
  private long[] fields = new long[1024];

  RecordTokenizer(TextDialect dialect) {
    this.dialect = dialect;
    nullText = dialect.nullText().getBytes(UTF_8);
    delimiter = dialect.delimiter();
    special = dialect.isCsv() ? dialect.quote() : dialect.escape();
  }

  void startBlock(byte[] block, int blockLength) {
    bytes = block;
    length = blockLength;
    position = 0;
    fieldCount = 0;
    structuralBits = findStructuralBits(block);
    skipLeadingCarriageReturn();
  }

  /** A lenient input may end its lines in LF CR. A block starts after the LF. */
  private void skipLeadingCarriageReturn() {
    if (position < length
        && bytes[position] == '\r'
        && dialect.isLenient()
        && dialect.terminator() == '\n') {
      position++;
    }
  }

  private long[] findStructuralBits(byte[] block) {
    long[] bits = LongArrays.grow(structuralBits, length / Long.SIZE + 1, 0);
    Arrays.fill(bits, 0, length / Long.SIZE + 1, 0);
    int index = 0;
    for (; index <= length - SPECIES.length(); index += SPECIES.length()) {
      ByteVector vector = ByteVector.fromArray(SPECIES, block, index);
      long matches =
          vector
              .eq(delimiter)
              .or(vector.eq(special))
              .or(vector.eq((byte) '\n'))
              .or(vector.eq((byte) '\r'))
              .toLong();
      bits[index >>> 6] |= matches << index;
    }
    for (; index <= length; index++) {
      if (index == length || block[index] == special || isSeparator(block[index])) {
        bits[index >>> 6] |= 1L << index;
      }
    }
    return bits;
  }

  boolean hasRecord() {
    return position < length;
  }

  int getPosition() {
    return position;
  }

  int getFieldCount() {
    return fieldCount;
  }

  void truncateFields(int count) {
    fieldCount = count;
  }

  /**
   * Appends every {@code stride}th field from {@code firstField}, 64 at most, to {@code column}.
   *
   * @param isNullable whether the NULL text without quotes or escapes means NULL
   * @param forcesNull whether it means NULL with them
   */
  void collectFields(
      int firstField, int stride, boolean isNullable, boolean forcesNull, FieldColumn column) {
    long[] ranges = column.reserveTile();
    int count = column.getValueCount();
    int rowCount = fieldCount / stride;
    long validity = 0;
    if (nullText.length == 0 && isNullable && !forcesNull) {
      validity = collectNonEmptyFields(fields, firstField, stride, rowCount, ranges, count);
    } else {
      for (int row = 0; row < rowCount; row++) {
        int field = firstField + row * stride;
        if (!equalsNullText(getStart(field), getEnd(field))
            || !(fields[field] < 0 ? forcesNull : isNullable)) {
          ranges[count++] = fields[field] & ~ESCAPED_BIT;
          validity |= 1L << row;
        }
      }
    }
    column.finishTile(validity);
  }

  /** Applies CSV's default rule without a branch on NULL, and returns the validity bits. */
  private static long collectNonEmptyFields(
      long[] fields, int firstField, int stride, int rowCount, long[] ranges, int offset) {
    long validity = 0;
    for (int row = 0, count = offset; row < rowCount; row++) {
      long field = fields[firstField + row * stride];
      long validBit = (field | (field - (field << Integer.SIZE))) >>> 63;
      ranges[count] = field & ~ESCAPED_BIT;
      count += (int) validBit;
      validity |= validBit << row;
    }
    return validity;
  }

  private int getStart(int field) {
    return (int) ((fields[field] & ~ESCAPED_BIT) >>> Integer.SIZE);
  }

  private int getEnd(int field) {
    return (int) fields[field];
  }

  private boolean equalsNullText(int start, int end) {
    return end - start == nullText.length
        && (start == end || Arrays.equals(bytes, start, end, nullText, 0, nullText.length));
  }

  /** Returns whether the field has neither bytes nor quotes. */
  boolean isEmpty(int field) {
    return fields[field] >= 0 && getLength(field) == 0;
  }

  /** Returns whether the field is CSV's unquoted end-of-data marker, and a byte follows it. */
  boolean isEndMarker(int field) {
    return fields[field] >= 0
        && getLength(field) == 2
        && bytes[getStart(field)] == '\\'
        && bytes[getStart(field) + 1] == '.'
        && getEnd(field) < length;
  }

  boolean isBlank(int field) {
    return isBlank(getStart(field), getEnd(field));
  }

  boolean isBlank(int start, int end) {
    return start == end || (bytes[start] == ' ' && skipSpaces(start) >= end);
  }

  /** Returns whether the field has a byte other than a space or an ASCII control character. */
  boolean hasVisibleText(int field) {
    for (int index = getStart(field); index < getEnd(field); index++) {
      if (isVisible(bytes[index])) {
        return true;
      }
    }
    return false;
  }

  static boolean isVisible(byte value) {
    return (value & 0xff) > ' ';
  }

  int getLength(int field) {
    return getEnd(field) - getStart(field);
  }

  /** Returns the unsigned first byte of a field that is not empty. */
  int getFirstByte(int field) {
    return bytes[getStart(field)] & 0xff;
  }

  String getText(int field) {
    return new String(bytes, getStart(field), getEnd(field) - getStart(field), UTF_8);
  }

  /** Appends the fields of the next record. */
  void readRecord() {
    int fieldLimit = fieldCount + MAX_RECORD_FIELDS;
    while (fieldCount < fieldLimit) {
      if (!dialect.isPadded()) {
        readPlainFields(Math.min(fields.length, fieldLimit - 1));
      }
      int start = position;
      position = findStructuralByte(start);
      if (position == length || bytes[position] != special) {
        addField(start, position, false);
      } else if (dialect.isCsv()) {
        readQuotedField(start);
      } else {
        readBackslashField(start);
      }
      if (position == length) {
        return;
      }
      byte separator = bytes[position++];
      if (separator != delimiter) {
        finishLine(separator);
        skipLeadingCarriageReturn();
        return;
      }
      if (dialect.isPadded() && position < length && bytes[position] == ' ') {
        position++;
      }
    }
    throw createError("the row has more than " + MAX_RECORD_FIELDS + " fields");
  }

  /** Appends fields while they end with a delimiter and have no special byte. */
  private void readPlainFields(int fieldLimit) {
    int count = fieldCount;
    int start = position;
    int word = start >>> 6;
    for (long bits = structuralBits[word] & (-1L << start); count < fieldLimit; bits &= bits - 1) {
      while (bits == 0) {
        bits = structuralBits[++word];
      }
      int end = word * Long.SIZE + Long.numberOfTrailingZeros(bits);
      if (end >= length || bytes[end] != delimiter) {
        break;
      }
      fields[count++] = ((long) start << Integer.SIZE) | end;
      start = end + 1;
    }
    fieldCount = count;
    position = start;
  }

  private void finishLine(byte lineBreak) {
    if (lineBreak == dialect.terminator()) {
      return;
    }
    if (lineBreak != '\r' || position == length || bytes[position] != '\n') {
      throw createError(
          (lineBreak == '\r' ? "a carriage return" : "a newline")
              + " in a value must be "
              + (dialect.isCsv() ? "quoted" : "escaped"));
    }
    position++;
  }

  /** Returns the index of the next delimiter, line break or special byte, or the block's length. */
  private int findStructuralByte(int start) {
    int word = start >>> 6;
    long bits = structuralBits[word] & (-1L << start);
    while (bits == 0) {
      bits = structuralBits[++word];
    }
    return word * Long.SIZE + Long.numberOfTrailingZeros(bits);
  }

  private boolean isSeparator(byte value) {
    return value == delimiter || value == '\n' || value == '\r';
  }

  private boolean isAtFieldEnd() {
    return position == length || isSeparator(bytes[position]);
  }

  private int skipSpaces(int start) {
    int index = start;
    while (index < length && bytes[index] == ' ' && delimiter != ' ') {
      index++;
    }
    return index;
  }

  /**
   * PostgreSQL lets quoting start anywhere in a field, so two stray quotes join the rows between
   * them. A lenient input therefore may quote only whole fields.
   */
  private void readQuotedField(int start) {
    if (dialect.isLenient()) {
      boolean isWholeField = skipSpaces(start) == position;
      if (isWholeField) {
        addField(start, copyQuotedText(start), true);
        position = skipSpaces(position);
      }
      if (!isWholeField || !isAtFieldEnd()) {
        throw createError(
            "a value that contains a quote must be quoted, with that quote doubled; use "
                + (isWholeField ? "--escape '\\' if a backslash precedes it instead, or " : "")
                + "--quote none if the file does not quote values");
      }
      return;
    }
    int end = position;
    while (!isAtFieldEnd()) {
      if (bytes[position] == special) {
        end = copyQuotedText(end);
      } else {
        bytes[end++] = bytes[position++];
      }
    }
    addField(start, end, true);
  }

  /** Moves the quoted text at the position to {@code target}, and returns the end of the copy. */
  private int copyQuotedText(int target) {
    byte escape = dialect.escape();
    int end = target;
    for (int index = position + 1; index < length; ) {
      byte value = bytes[index++];
      if (value == escape
          && index < length
          && (bytes[index] == escape || bytes[index] == special)) {
        value = bytes[index++];
      } else if (value == special) {
        position = index;
        return end;
      }
      bytes[end++] = value;
    }
    throw createError(
        "unterminated CSV quoted field"
            + (dialect.isLenient() ? "; use --quote none if the file does not quote values" : ""));
  }

  private void readBackslashField(int start) {
    while (!isAtFieldEnd()) {
      position = Math.min(length, position + (bytes[position] == special ? 2 : 1));
    }
    if (equalsNullText(start, position)) {
      addField(start, position, false);
      return;
    }
    int rawEnd = position;
    int end = start;
    position = start;
    while (position < rawEnd) {
      byte value = bytes[position++];
      if (value != special) {
        bytes[end++] = value;
      } else if (position < rawEnd) {
        bytes[end++] = (byte) readEscapeSequence(rawEnd);
      }
    }
    addField(start, end, true);
  }

  private int readEscapeSequence(int limit) {
    byte code = bytes[position++];
    return switch (code) {
      case 'b' -> '\b';
      case 'f' -> '\f';
      case 'n' -> '\n';
      case 'r' -> '\r';
      case 't' -> '\t';
      case 'v' -> 0x0b;
      case '0', '1', '2', '3', '4', '5', '6', '7' -> readDigits(code - '0', 8, limit);
      case 'x' ->
          position < limit && HexFormat.isHexDigit(bytes[position])
              ? readDigits(0, 16, limit)
              : code;
      case '.' -> throw createError("the end-of-copy marker \\. must be alone on the last line");
      default -> code;
    };
  }

  /** Appends up to two digits to {@code prefix}. */
  private int readDigits(int prefix, int radix, int limit) {
    int value = prefix;
    int end = Math.min(limit, position + 2);
    while (position < end && Character.digit(bytes[position], radix) >= 0) {
      value = value * radix + Character.digit(bytes[position++], radix);
    }
    return value;
  }

  private void addField(int start, int end, boolean isEscaped) {
    fields = LongArrays.grow(fields, fieldCount + 1);
    fields[fieldCount++] = ((long) start << Integer.SIZE) | end | (isEscaped ? ESCAPED_BIT : 0);
  }

  private static SqlException createError(String reason) {
    return new SqlException(SqlState.BAD_COPY_FILE_FORMAT, reason);
  }
}
