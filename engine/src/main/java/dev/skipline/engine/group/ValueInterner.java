package dev.skipline.engine.group;

import dev.skipline.core.vector.Vector;

/** Assigns dense IDs, in first-seen order, to the distinct values of one variable-width column. */
interface ValueInterner {
  /**
   * Writes the ID of each row to {@code ids}. NULL gets an ID like any value. Unless {@code insert}
   * is set, a value without an ID gets -1.
   */
  void mapValues(Vector values, int rowCount, boolean insert, int[] ids);

  int getValueCount();

  void clearValues();

  /** Returns the values indexed by ID, without copying them. */
  Vector getValues();
}
