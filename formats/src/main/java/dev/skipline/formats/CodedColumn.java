package dev.skipline.formats;

import dev.skipline.core.vector.DoubleVector;
import dev.skipline.core.vector.LongVector;
import dev.skipline.core.vector.ObjectVector;
import dev.skipline.core.vector.TextVector;
import dev.skipline.core.vector.Vector;
import org.jspecify.annotations.Nullable;

/**
 * A column with few distinct values, at two bytes per value instead of a vector's nine per row.
 *
 * @param codes {@link ShortCodes}: for each row that is not NULL, 1 plus an index of {@code
 *     entries}
 * @param entries has no NULL, but may have duplicates and unused values
 */
public record CodedColumn(Validity validity, byte[] codes, Vector entries) {
  public static final int MAX_ENTRY_COUNT = Character.MAX_VALUE;

  /** Returns a code for each row, 0 for NULL. They are cheaper to group by than text. */
  public LongVector widenCodes() {
    long[] values = new long[validity.getRowCount()];
    for (int row = 0, index = 0; row < values.length; row++) {
      int validBit = (int) (validity.getWords()[row >>> 6] >>> row) & 1;
      values[row] = ShortCodes.getCode(codes, index) & -validBit;
      index += validBit;
    }
    return LongVector.of(values);
  }

  /** Inverts {@link #widenCodes}. Returns null if every row is NULL. */
  public static @Nullable CodedColumn narrowCodes(LongVector wideCodes, Vector entries) {
    int rowCount = wideCodes.size();
    long[] values = wideCodes.values();
    byte[] codes = new byte[ShortCodes.computeCapacity(rowCount)];
    byte[] bitmap = new byte[rowCount / Byte.SIZE + Long.BYTES];
    int valueCount = 0;
    for (int row = 0; row < rowCount; row++) {
      int validBit = values[row] == 0 ? 0 : 1;
      ShortCodes.putCode(codes, valueCount, (int) values[row]);
      bitmap[row >>> 3] |= (byte) (validBit << (row & 7));
      valueCount += validBit;
    }
    Validity validity = new Validity(rowCount);
    validity.appendRows(rowCount, valueCount, bitmap, 0);
    return valueCount == 0 ? null : new CodedColumn(validity, codes, entries);
  }

  /** Returns the values for which {@code wideCodes} stand. */
  public Vector decodeValues(LongVector wideCodes) {
    return decodeValues(entries, wideCodes);
  }

  /** Does the same for the codes of other {@code entries}. */
  public static Vector decodeValues(Vector entries, LongVector wideCodes) {
    int count = wideCodes.size();
    int[] indexes = new int[count];
    boolean[] nulls = new boolean[count];
    for (int row = 0; row < count; row++) {
      nulls[row] = wideCodes.values()[row] == 0;
      indexes[row] = Math.max(0, (int) wideCodes.values()[row] - 1);
    }
    return switch (entries.selectRows(indexes, count)) {
      case LongVector longs -> new LongVector(count, longs.values(), nulls);
      case DoubleVector doubles -> new DoubleVector(count, doubles.values(), nulls);
      case TextVector text ->
          new TextVector(count, text.bytes(), text.starts(), text.ends(), nulls);
      case ObjectVector _ -> throw new IllegalArgumentException("object vectors are not stored");
    };
  }
}
