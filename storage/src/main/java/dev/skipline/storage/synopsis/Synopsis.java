package dev.skipline.storage.synopsis;

import dev.skipline.core.vector.TextVector;
import dev.skipline.storage.io.ByteCursor;
import dev.skipline.storage.io.ByteSink;
import dev.skipline.storage.io.LittleEndian;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableSet;
import java.util.TreeSet;

/**
 * The summary of one column in one unit while files are written. {@link SynopsisTable} is the form
 * that queries use.
 *
 * @param values ascending in unsigned byte order; a number is its sort key in the eight bytes of
 *     {@link #encodeKey}
 */
public record Synopsis(Kind kind, List<byte[]> values, long nullCount) {
  public static final int MAX_SET_SIZE = 32;

  /** Longer strings are truncated. */
  public static final int MAX_TEXT_BYTES = 64;

  /** What the values are. The order of the constants is part of the file format. */
  public enum Kind {
    /** A lower and an upper bound, which need not occur in the data. */
    BOUNDS,
    /** The minimum and the maximum. */
    EXTREMES,
    /** Every distinct non-NULL value. */
    VALUE_SET
  }

  private static final List<Kind> KINDS = List.of(Kind.values());

  /**
   * Returns whether the set of {@code distinctCount} values is small next to {@code rowCount} rows.
   */
  public static boolean keepsValueSet(int distinctCount, int rowCount) {
    return distinctCount <= Math.clamp(rowCount / 16, 2, MAX_SET_SIZE);
  }

  public static Synopsis ofNulls(long nullCount) {
    return new Synopsis(Kind.VALUE_SET, List.of(), nullCount);
  }

  public static Synopsis ofKeyRange(long minKey, long maxKey, long nullCount) {
    return new Synopsis(Kind.EXTREMES, List.of(encodeKey(minKey), encodeKey(maxKey)), nullCount);
  }

  /** Returns the synopsis of the ascending {@code sortKeys}, which may repeat. */
  public static Synopsis ofKeySet(long[] sortKeys, long nullCount) {
    List<byte[]> values = new ArrayList<>(sortKeys.length);
    for (int i = 0; i < sortKeys.length; i++) {
      if (i == 0 || sortKeys[i] != sortKeys[i - 1]) {
        values.add(encodeKey(sortKeys[i]));
      }
    }
    return new Synopsis(Kind.VALUE_SET, values, nullCount);
  }

  /** Returns the extremes of {@code text}, which has at least one row and no NULL. */
  public static Synopsis ofTextRange(TextVector text, long nullCount) {
    int minRow = 0;
    int maxRow = 0;
    for (int row = 1; row < text.size(); row++) {
      if (text.compareRows(row, maxRow) > 0) {
        maxRow = row;
      } else if (text.compareRows(row, minRow) < 0) {
        minRow = row;
      }
    }
    boolean isExact = Math.max(text.getLength(minRow), text.getLength(maxRow)) <= MAX_TEXT_BYTES;
    return new Synopsis(
        isExact ? Kind.EXTREMES : Kind.BOUNDS,
        List.of(copyPrefix(text, minRow, MAX_TEXT_BYTES), createUpperBound(text, maxRow)),
        nullCount);
  }

  /** Returns the set of the distinct strings {@code text}, or their bounds if one is too long. */
  public static Synopsis ofTextSet(TextVector text, long nullCount) {
    List<byte[]> values = new ArrayList<>(text.size());
    for (int row = 0; row < text.size(); row++) {
      if (text.getLength(row) > MAX_TEXT_BYTES) {
        return ofTextRange(text, nullCount);
      }
      values.add(copyPrefix(text, row, MAX_TEXT_BYTES));
    }
    values.sort(Arrays::compareUnsigned);
    return new Synopsis(Kind.VALUE_SET, values, nullCount);
  }

  /** Returns the synopsis of the union of the units of {@code synopses}. */
  public static Synopsis merge(List<Synopsis> synopses) {
    NavigableSet<byte[]> values = new TreeSet<>(Arrays::compareUnsigned);
    Kind kind = Kind.VALUE_SET;
    long nullCount = 0;
    for (Synopsis synopsis : synopses) {
      nullCount += synopsis.nullCount;
      values.addAll(synopsis.values);
      if (synopsis.kind.compareTo(kind) < 0) {
        kind = synopsis.kind;
      } else if (kind == Kind.VALUE_SET && values.size() > MAX_SET_SIZE) {
        kind = Kind.EXTREMES;
      }
      if (kind != Kind.VALUE_SET && values.size() > 2) {
        values.subSet(values.first(), false, values.last(), false).clear();
      }
    }
    return new Synopsis(
        kind,
        kind == Kind.VALUE_SET ? List.copyOf(values) : List.of(values.first(), values.last()),
        nullCount);
  }

  public void writeTo(ByteSink sink) {
    sink.writeByte(KINDS.indexOf(kind));
    sink.writeVarLong(values.size());
    for (byte[] value : values) {
      sink.writeVarLong(value.length);
      sink.writeBytes(value, 0, value.length);
    }
    sink.writeVarLong(nullCount);
  }

  public static Synopsis readFrom(ByteCursor cursor) {
    Kind kind = KINDS.get(cursor.readVarInt(KINDS.size() - 1));
    byte[][] values = new byte[cursor.readVarInt(MAX_SET_SIZE)][];
    Arrays.setAll(values, _ -> cursor.readBytes(cursor.readVarInt()));
    return new Synopsis(kind, Arrays.asList(values), cursor.readVarLong());
  }

  /** Returns {@code sortKey} in big-endian order with its sign bit flipped. */
  static byte[] encodeKey(long sortKey) {
    byte[] bytes = new byte[Long.BYTES];
    LittleEndian.putLong(bytes, 0, Long.reverseBytes(sortKey ^ Long.MIN_VALUE));
    return bytes;
  }

  static long decodeKey(byte[] bytes) {
    return Long.reverseBytes(LittleEndian.getLong(bytes, 0)) ^ Long.MIN_VALUE;
  }

  private static byte[] copyPrefix(TextVector text, int row, int maxLength) {
    int start = text.starts()[row];
    return Arrays.copyOfRange(
        text.bytes(), start, start + Math.min(maxLength, text.getLength(row)));
  }

  /**
   * Returns the string itself if it is short, and otherwise a prefix with its last byte
   * incremented.
   */
  private static byte[] createUpperBound(TextVector text, int row) {
    int length = MAX_TEXT_BYTES;
    while (length < text.getLength(row)
        && text.bytes()[text.starts()[row] + length - 1] == (byte) 0xFF) {
      length++;
    }
    byte[] bound = copyPrefix(text, row, length);
    if (length < text.getLength(row)) {
      bound[length - 1]++;
    }
    return bound;
  }
}
