package dev.skipline.core.filter;

import com.google.common.math.LongMath;
import dev.skipline.core.codec.Tag;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;

/**
 * A domain over {@linkplain dev.skipline.core.type.SortKeys sort keys}, for LONG and DOUBLE
 * columns.
 *
 * @param bounds range {@code i} is {@code bounds[2i]} to {@code bounds[2i + 1]}, both inclusive
 */
@Tag(1)
public record LongDomain(long[] bounds, boolean includesNull) implements Domain {
  public static final LongDomain EMPTY = new LongDomain(new long[0], false);
  public static final LongDomain NOT_NULL = ofRange(Long.MIN_VALUE, Long.MAX_VALUE);

  public static LongDomain ofRange(long low, long high) {
    return new LongDomain(low <= high ? new long[] {low, high} : new long[0], false);
  }

  /** Returns the set of {@code keys}, which may repeat and be in any order. */
  public static LongDomain ofKeys(long... keys) {
    return ofRanges(keys, keys);
  }

  /** Returns the union of the nonempty ranges {@code lows[i]..highs[i]}, given in any order. */
  public static LongDomain ofRanges(long[] lows, long[] highs) {
    // Sorting the two ends separately changes the ranges but not their union.
    long[] sortedLows = lows.clone();
    long[] sortedHighs = highs.clone();
    Arrays.sort(sortedLows);
    Arrays.sort(sortedHighs);
    long[] merged = new long[2 * lows.length];
    int length = 0;
    for (int i = 0; i < lows.length; i++) {
      long low = sortedLows[i];
      if (length == 0 || (low > merged[length - 1] && low - 1 != merged[length - 1])) {
        merged[length] = low;
        length += 2;
      }
      merged[length - 1] = sortedHighs[i];
    }
    return new LongDomain(Arrays.copyOf(merged, length), false);
  }

  @Override
  public int getRangeCount() {
    return bounds.length / 2;
  }

  @Override
  public boolean isSingleValue() {
    return bounds.length == 2 && bounds[0] == bounds[1];
  }

  public boolean contains(long key) {
    return overlapsRange(key, key);
  }

  /** Whether any key from {@code low} to {@code high}, inclusive, is in the domain. */
  public boolean overlapsRange(long low, long high) {
    int index = findRangeStart(low);
    return index < bounds.length && bounds[index] <= high;
  }

  /** Whether every key from {@code low} to {@code high}, inclusive, is in the domain. */
  public boolean containsRange(long low, long high) {
    int index = findRangeStart(low);
    return index < bounds.length && bounds[index] <= low && high <= bounds[index + 1];
  }

  @Override
  public LongDomain withNull(boolean includesNull) {
    return new LongDomain(bounds, includesNull);
  }

  @Override
  public LongDomain complement() {
    LongArrayList gaps = new LongArrayList(bounds.length + 2);
    for (int i = 0; i <= bounds.length; i += 2) {
      boolean isFirst = i == 0;
      boolean isLast = i == bounds.length;
      if ((isFirst || bounds[i - 1] != Long.MAX_VALUE) && (isLast || bounds[i] != Long.MIN_VALUE)) {
        addRange(
            gaps,
            isFirst ? Long.MIN_VALUE : bounds[i - 1] + 1,
            isLast ? Long.MAX_VALUE : bounds[i] - 1);
      }
    }
    return new LongDomain(gaps.toLongArray(), !includesNull);
  }

  @Override
  public LongDomain intersect(Domain other) {
    long[] otherBounds = ((LongDomain) other).bounds;
    LongArrayList common = new LongArrayList();
    int i = 0;
    int j = 0;
    while (i < bounds.length && j < otherBounds.length) {
      addRange(
          common, Math.max(bounds[i], otherBounds[j]), Math.min(bounds[i + 1], otherBounds[j + 1]));
      if (bounds[i + 1] < otherBounds[j + 1]) {
        i += 2;
      } else {
        j += 2;
      }
    }
    return new LongDomain(common.toLongArray(), includesNull && other.includesNull());
  }

  @Override
  public LongDomain union(Domain other) {
    return complement().intersect(other.complement()).complement();
  }

  /**
   * Returns the aligned intervals of {@code unit} keys that it contains whole; open ends stay open.
   */
  public LongDomain retainWholeUnits(long unit) {
    LongArrayList whole = new LongArrayList();
    for (int i = 0; i < bounds.length; i += 2) {
      long low = bounds[i];
      long high = bounds[i + 1];
      low = low == Long.MIN_VALUE ? low : LongMath.saturatedAdd(low, Math.floorMod(-low, unit));
      high =
          high == Long.MAX_VALUE
              ? high
              : LongMath.saturatedSubtract(high, Math.floorMod(high + 1, unit));
      if (low < high) {
        addRange(whole, low, high);
      }
    }
    return new LongDomain(whole.toLongArray(), includesNull);
  }

  /** Returns the approximate number of keys. */
  public double measureLength() {
    double length = 0;
    for (int index = 0; index < bounds.length; index += 2) {
      length += (double) bounds[index + 1] - (double) bounds[index] + 1;
    }
    return length;
  }

  /** Returns the index in {@code bounds} of the first range that ends at or after {@code key}. */
  private int findRangeStart(long key) {
    int index = Arrays.binarySearch(bounds, key);
    return (index >= 0 ? index : ~index) & ~1;
  }

  private static void addRange(LongArrayList bounds, long low, long high) {
    if (low <= high) {
      bounds.add(low);
      bounds.add(high);
    }
  }

  @Override
  public boolean equals(Object other) {
    return other instanceof LongDomain domain
        && includesNull == domain.includesNull
        && Arrays.equals(bounds, domain.bounds);
  }

  @Override
  public int hashCode() {
    return 31 * Arrays.hashCode(bounds) + Boolean.hashCode(includesNull);
  }

  @Override
  public String toString() {
    return Arrays.toString(bounds) + (includesNull ? " or NULL" : "");
  }
}
