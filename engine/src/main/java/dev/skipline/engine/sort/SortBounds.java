package dev.skipline.engine.sort;

import dev.skipline.core.filter.Domain;
import dev.skipline.core.filter.LongDomain;
import dev.skipline.core.filter.TextDomain;
import dev.skipline.core.vector.TextVector;
import dev.skipline.core.vector.Vector;
import dev.skipline.engine.plan.SortKey;
import dev.skipline.engine.vector.Vectors;

/** Turns the N-th row of a top-N into a filter on its first sort key. */
public final class SortBounds {
  private SortBounds() {}

  /**
   * Returns the values that sort before row 0 of {@code bound}, a vector of a storable type, and
   * with {@code inclusive} that value too.
   */
  public static Domain createDomain(SortKey key, Vector bound, boolean inclusive) {
    if (bound.isNull(0)) {
      Domain none =
          bound instanceof TextVector
              ? new TextDomain(new byte[0][], false)
              : LongDomain.ofRange(1, 0);
      return (key.nullsFirst() ? none : none.complement()).withNull(inclusive);
    }
    Domain upper = createUpperDomain(bound, inclusive == key.descending());
    return (key.descending() ? upper : upper.complement()).withNull(key.nullsFirst());
  }

  private static Domain createUpperDomain(Vector bound, boolean inclusive) {
    if (bound instanceof TextVector text) {
      byte[] low = new byte[text.getLength(0) + (inclusive ? 0 : 1)];
      System.arraycopy(text.bytes(), text.starts()[0], low, 0, text.getLength(0));
      return new TextDomain(new byte[][] {low}, false);
    }
    long key = Vectors.toSortKeys(bound)[0];
    return inclusive
        ? LongDomain.ofRange(key, Long.MAX_VALUE)
        : LongDomain.ofRange(Long.MIN_VALUE, key).complement();
  }
}
