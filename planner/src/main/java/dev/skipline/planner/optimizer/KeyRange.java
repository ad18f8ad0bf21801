package dev.skipline.planner.optimizer;

import dev.skipline.core.join.CodeArray;
import dev.skipline.core.join.JoinPolicy;
import dev.skipline.core.vector.LongVector;
import dev.skipline.core.vector.Vector;
import dev.skipline.engine.vector.Vectors;
import org.jspecify.annotations.Nullable;

/** The {@code length} integers from the least to the greatest of {@code keyCount} keys. */
record KeyRange(long first, int length, int keyCount) {
  /** Returns null unless the keys of {@code column} that are not NULL suit a bitmap. */
  static @Nullable KeyRange of(Vector column) {
    if (!(column instanceof LongVector keys)) {
      return null;
    }
    long minimum = Long.MAX_VALUE;
    long maximum = Long.MIN_VALUE;
    long[] values = keys.values();
    boolean[] nulls = keys.nulls();
    for (int row = 0; row < keys.size(); row++) {
      if (nulls == null || !nulls[row]) {
        minimum = Math.min(minimum, values[row]);
        maximum = Math.max(maximum, values[row]);
      }
    }
    int keyCount = keys.size() - Vectors.countNulls(keys);
    return keyCount > 0 && JoinPolicy.prefersBitmap(maximum - minimum, keyCount)
        ? new KeyRange(minimum, (int) (maximum - minimum) + 1, keyCount)
        : null;
  }

  /** Returns the words of a {@link CodeArray} of width 1 that marks {@code keys}. */
  long[] buildBitmap(LongVector keys) {
    long[] words = CodeArray.createWords(length, 1);
    for (int row = 0; row < keys.size(); row++) {
      if (!keys.isNull(row)) {
        CodeArray.setCode(words, 1, (int) (keys.values()[row] - first), 1);
      }
    }
    return words;
  }

  /** Returns a row of each distinct key, in key order. */
  int[] sortRows(LongVector keys, long[] bitmap) {
    int[] ranks = new int[bitmap.length + 1];
    for (int word = 0; word < bitmap.length; word++) {
      ranks[word + 1] = ranks[word] + Long.bitCount(bitmap[word]);
    }
    int[] rows = new int[ranks[bitmap.length]];
    for (int row = 0; row < keys.size(); row++) {
      if (!keys.isNull(row)) {
        int offset = (int) (keys.values()[row] - first);
        rows[ranks[offset >>> 6] + Long.bitCount(bitmap[offset >>> 6] << ~offset) - 1] = row;
      }
    }
    return rows;
  }

  /**
   * Whether an array of {@code width} bits for each integer is smaller than lists of keys and
   * codes.
   */
  boolean prefersCodeArray(int width) {
    return keyCount > JoinPolicy.MAX_LISTED_KEYS
        && (long) length * width <= (long) JoinPolicy.MAX_DIRECT_BITS_PER_KEY * keyCount;
  }
}
