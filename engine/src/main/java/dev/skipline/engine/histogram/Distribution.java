package dev.skipline.engine.histogram;

import dev.skipline.core.vector.Vector;

/** One group's values other than NULL, as ordered-set aggregates read them. */
public interface Distribution {
  long countValues();

  /** Returns the values at the ascending, zero-based {@code ranks}. */
  Vector selectRanks(long[] ranks);

  /**
   * Returns the most frequent value; among several the least, or the greatest if {@code descending}
   * is set. There must be a value.
   */
  Object findMode(boolean descending);
}
