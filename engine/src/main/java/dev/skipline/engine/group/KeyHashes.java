package dev.skipline.engine.group;

import dev.skipline.core.vector.LongVector;
import dev.skipline.core.vector.ObjectVector;
import dev.skipline.core.vector.TextVector;
import dev.skipline.core.vector.UnboxedDecimals;
import dev.skipline.core.vector.Vector;
import dev.skipline.engine.collect.NumericText;
import dev.skipline.engine.vector.TextHashes;
import it.unimi.dsi.fastutil.HashCommon;
import java.math.BigDecimal;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Cheap hashes of keys under SQL equality. They are equal on all nodes but never stored, and only
 * their high bits are well mixed.
 */
public final class KeyHashes {
  private static final long MULTIPLIER = 0x9E3779B97F4A7C15L;

  private KeyHashes() {}

  /** Returns the hash of each of the first {@code rowCount} rows of {@code columns}. */
  public static long[] hashRows(List<Vector> columns, int rowCount) {
    long[] hashes = new long[rowCount];
    long[] buffer = new long[rowCount];
    for (Vector column : columns) {
      mixWords(toWords(column, rowCount, buffer), rowCount, hashes);
    }
    return hashes;
  }

  /** Reduces each value to one word. The result is {@code buffer} or the column's own array. */
  public static long[] toWords(Vector column, int rowCount, long[] buffer) {
    if (column instanceof TextVector text) {
      TextHashes.hashTexts(text, rowCount, buffer);
      return ValueHashes.replaceNulls(buffer, text, rowCount, buffer);
    }
    if (column instanceof ObjectVector objects) {
      boolean isUnboxed = UnboxedDecimals.find(objects) != null;
      for (int row = 0; row < rowCount; row++) {
        long key =
            isUnboxed && !objects.isNull(row)
                ? NumericKeys.computeKey(objects, row)
                : NumericKeys.NO_KEY;
        buffer[row] =
            key == NumericKeys.NO_KEY
                ? hashObject(objects.getValue(row))
                : HashCommon.murmurHash3(key);
      }
      return buffer;
    }
    return ValueHashes.toWords(column, rowCount, buffer);
  }

  /** Like {@link #toWords}, for the strings that {@link NumericText} has packed. */
  public static long[] hashPackedText(LongVector packed, long[] buffer) {
    long[] values = packed.values();
    for (int row = 0, count = packed.size(); row < count; row++) {
      buffer[row] = NumericText.hashText(values[row]);
    }
    return ValueHashes.replaceNulls(buffer, packed, packed.size(), buffer);
  }

  private static long hashObject(@Nullable Object value) {
    long key =
        value instanceof BigDecimal number ? NumericKeys.computeKey(number) : NumericKeys.NO_KEY;
    return key == NumericKeys.NO_KEY ? ValueHashes.hashObject(value) : HashCommon.murmurHash3(key);
  }

  /** Updates {@code hashes}, which start as zeros, with the words of one more column. */
  public static void mixWords(long[] words, int count, long[] hashes) {
    for (int row = 0; row < count; row++) {
      long product = (hashes[row] + words[row]) * MULTIPLIER;
      hashes[row] = product ^ (product >>> 32);
    }
  }
}
