package dev.skipline.storage.synopsis;

import dev.skipline.core.filter.LongDomain;

/**
 * Binary searches in domains. The <i>position</i> of a value is the number of range boundaries
 * before it: {@code 2i + 1} inside range {@code i}, and {@code 2i} in the gap before that range.
 */
public final class DomainSearch {
  private DomainSearch() {}

  /** Returns the first of {@code rangeCount} inclusive ranges that ends at or after {@code key}. */
  public static int findRange(long[] bounds, int rangeCount, long key) {
    if (rangeCount == 1) {
      return bounds[1] < key ? 1 : 0;
    }
    int low = 0;
    int high = rangeCount;
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (bounds[2 * middle + 1] < key) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }

  public static int findPosition(LongDomain domain, long key) {
    long[] bounds = domain.bounds();
    int position = 2 * findRange(bounds, bounds.length / 2, key);
    return position < bounds.length && bounds[position] <= key ? position + 1 : position;
  }

  public static boolean isInside(int position) {
    return (position & 1) != 0;
  }
}
