package dev.skipline.engine.group;

import dev.skipline.core.vector.LongVector;
import dev.skipline.core.vector.Vector;
import dev.skipline.engine.vector.Vectors;

/** Assigns dense IDs, in first-seen order, to the distinct values of one variable-width column. */
interface ValueInterner {
  /**
   * Writes the ID of each row to {@code ids}. NULL gets an ID like any value. Unless {@code insert}
   * is set, a value without an ID gets -1.
   */
  void mapValues(Vector values, int rowCount, boolean insert, int[] ids);

  /** Returns the IDs of {@link #mapValues} as a vector without NULLs. */
  default LongVector mapToIds(Vector values, boolean insert) {
    int[] ids = new int[values.size()];
    mapValues(values, ids.length, insert, ids);
    return LongVector.of(Vectors.widenToLongs(ids));
  }

  /** Returns the values of {@code ids}. */
  default Vector selectValues(LongVector ids) {
    long[] longIds = ids.values();
    int[] rows = new int[ids.size()];
    for (int row = 0; row < rows.length; row++) {
      rows[row] = (int) longIds[row];
    }
    return getValues().selectRows(rows, rows.length);
  }

  int getValueCount();

  void clearValues();

  /** Returns the values indexed by ID, without copying them. */
  Vector getValues();
}
