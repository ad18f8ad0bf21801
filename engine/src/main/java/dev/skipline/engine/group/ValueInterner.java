package dev.skipline.engine.group;

import dev.skipline.core.vector.LongVector;
import dev.skipline.core.vector.ScratchArrays;
import dev.skipline.core.vector.Vector;

/** Assigns dense IDs, in first-seen order, to the distinct values of one variable-width column. */
interface ValueInterner {
  /**
   * Writes the ID of each row to {@code ids}. NULL gets an ID like any value. Unless {@code insert}
   * is set, a value without an ID gets -1.
   */
  void mapValues(Vector values, int rowCount, boolean insert, int[] ids);

  /** Returns the IDs of {@link #mapValues} as a vector without NULLs, in scratch arrays. */
  default LongVector mapToIds(Vector values, boolean insert) {
    int[] ids = ScratchArrays.takeUninitializedInts(values.size());
    mapValues(values, values.size(), insert, ids);
    long[] longIds = ScratchArrays.takeUninitializedLongs(values.size());
    for (int row = 0; row < values.size(); row++) {
      longIds[row] = ids[row];
    }
    return new LongVector(values.size(), longIds, null);
  }

  int getValueCount();

  void clearValues();

  /** Returns the values indexed by ID, without copying them. */
  Vector getValues();
}
