package dev.skipline.core.join;

import dev.skipline.core.type.SortKeys;
import dev.skipline.core.vector.DoubleVector;
import dev.skipline.core.vector.LongVector;
import dev.skipline.core.vector.ObjectVector;
import dev.skipline.core.vector.TextVector;
import dev.skipline.core.vector.Vector;
import dev.skipline.core.vector.VectorList;

/** Finds values in a list of keys that ascend strictly and are not NULL. Thread-safe. */
public abstract sealed class KeyIndex implements VectorList.Index
    permits NumberKeyIndex, TextKeyIndex, ObjectKeyIndex {
  public static KeyIndex of(VectorList keys) {
    return keys.getIndex(KeyIndex.class, KeyIndex::buildIndex);
  }

  private static KeyIndex buildIndex(Vector keys) {
    return switch (keys) {
      case LongVector _, DoubleVector _ -> NumberKeyIndex.create(getSortKeys(keys), keys.size());
      case TextVector text -> new TextKeyIndex(text);
      case ObjectVector objects -> new ObjectKeyIndex(objects);
    };
  }

  /** Writes the 1-based position of each value among the keys, or 0 if it is absent or NULL. */
  public final void findPositions(Vector values, int[] positions) {
    probeValues(values, positions);
    boolean[] nulls = values.nulls();
    for (int row = 0; nulls != null && row < values.size(); row++) {
      positions[row] = nulls[row] ? 0 : positions[row];
    }
  }

  /** Writes whether each value is a key. The flag of a NULL is unspecified. */
  public void findMembers(Vector values, boolean[] flags) {
    int[] positions = new int[values.size()];
    probeValues(values, positions);
    for (int row = 0; row < positions.length; row++) {
      flags[row] = positions[row] != 0;
    }
  }

  /** Like {@link #findPositions}, with any valid position or 0 for a NULL. */
  abstract void probeValues(Vector values, int[] positions);

  static long[] getSortKeys(Vector numbers) {
    if (numbers instanceof LongVector longs) {
      return longs.values();
    }
    double[] values = ((DoubleVector) numbers).values();
    long[] keys = new long[numbers.size()];
    for (int row = 0; row < keys.length; row++) {
      keys[row] = SortKeys.fromDouble(values[row]);
    }
    return keys;
  }

  /** Returns the size of a hash table that {@code keyCount} keys fill at most half. */
  static int countSlots(int keyCount) {
    return Integer.highestOneBit(Math.max(16, 2 * keyCount - 1)) * 2;
  }
}
