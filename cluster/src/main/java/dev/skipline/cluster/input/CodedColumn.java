package dev.skipline.cluster.input;

import dev.skipline.core.vector.DoubleVector;
import dev.skipline.core.vector.LongVector;
import dev.skipline.core.vector.ObjectVector;
import dev.skipline.core.vector.TextVector;
import dev.skipline.core.vector.Vector;

/**
 * A column with few distinct values, at two bytes per row instead of the nine of a vector.
 *
 * @param codes {@link ShortCodes}: 0 for NULL, or else 1 plus an index of {@code entries}
 * @param entries has no NULL, but may have duplicates and unused values
 */
public record CodedColumn(int rowCount, byte[] codes, Vector entries) {
  public static final int MAX_ENTRY_COUNT = Character.MAX_VALUE;

  /** Returns the codes as numbers, which are cheaper to group by than text. */
  public LongVector widenCodes() {
    long[] values = new long[rowCount];
    for (int row = 0; row < rowCount; row++) {
      values[row] = ShortCodes.getCode(codes, row);
    }
    return LongVector.of(values);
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
