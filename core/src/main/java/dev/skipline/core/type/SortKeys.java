package dev.skipline.core.type;

/**
 * Maps doubles to longs whose signed order is PostgreSQL's order: -0.0 equals 0.0, and NaN equals
 * itself and exceeds every other value. A LONG value is its own sort key. Synopses, domains,
 * hashing and sorting all use sort keys, so none of them has a case for NaN or -0.0.
 */
public final class SortKeys {
  private SortKeys() {}

  public static long fromDouble(double value) {
    return fromDoubleWithSignedZero(value + 0.0);
  }

  /** Like {@link #fromDouble}, but -0.0 precedes 0.0, so that {@link #toDouble} restores it. */
  public static long fromDoubleWithSignedZero(double value) {
    long bits = Double.doubleToLongBits(value);
    return bits ^ ((bits >> 63) >>> 1);
  }

  public static double toDouble(long key) {
    return Double.longBitsToDouble(key ^ ((key >> 63) >>> 1));
  }
}
