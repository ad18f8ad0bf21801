package dev.skipline.storage.encoding;

import dev.skipline.storage.synopsis.DomainSearch;
import it.unimi.dsi.fastutil.booleans.BooleanArrays;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.Arrays;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/** A set of codes, as ascending, disjoint, non-adjacent inclusive ranges. */
public final class CodeSet {
  private static final int MAX_TABLE_WIDTH = 17;

  private long[] bounds = new long[4];
  private int boundCount;

  /** One bit per bucket of {@code 2^tableShift} codes, set if the bucket has a member. */
  private long @Nullable [] table;

  private int tableShift;
  private boolean[] flags = BooleanArrays.EMPTY_ARRAY;

  /** Adds a range, unless it is empty. Neither bound may be below that of an earlier range. */
  public void addRange(long low, long high) {
    if (low > high) {
      return;
    }
    if (boundCount == 0 || (low > bounds[boundCount - 1] && low - 1 != bounds[boundCount - 1])) {
      bounds = LongArrays.grow(bounds, boundCount + 2);
      bounds[boundCount] = low;
      boundCount += 2;
    }
    bounds[boundCount - 1] = high;
  }

  int getRangeCount() {
    return boundCount / 2;
  }

  long getLow(int range) {
    return bounds[2 * range];
  }

  long getHigh(int range) {
    return bounds[2 * range + 1];
  }

  /** Returns the first range that ends at or after {@code code}, or the range count. */
  int findRange(long code) {
    return DomainSearch.findRange(bounds, boundCount / 2, code);
  }

  boolean intersects(long low, long high) {
    int range = findRange(low);
    return range < getRangeCount() && getLow(range) <= high;
  }

  boolean containsAll(long low, long high) {
    int range = findRange(high);
    return range < getRangeCount() && getLow(range) <= low;
  }

  boolean contains(long code) {
    return intersects(code, code);
  }

  /** Returns whether each code from 0 to at least {@code codeCount} (exclusive) is a member. */
  boolean[] getFlags(int codeCount) {
    if (flags.length < codeCount) {
      flags = new boolean[Math.max(codeCount, 2 * flags.length)];
      for (int range = findRange(0);
          range < getRangeCount() && getLow(range) < flags.length;
          range++) {
        Arrays.fill(
            flags,
            (int) Math.max(0, getLow(range)),
            (int) Math.min(flags.length - 1L, getHigh(range)) + 1,
            true);
      }
    }
    return flags;
  }

  /** Returns a bit for each of {@code codes[from..from + 64)}. The set must not be empty. */
  long findMembers(long[] codes, int from) {
    long[] buckets = table == null ? buildTable() : table;
    long first = bounds[0];
    int shift = tableShift;
    long emptyBucket = (long) buckets.length * Long.SIZE - 1;
    long members = 0;
    for (int i = 0; i < Long.SIZE; i++) {
      long distance = (codes[from + i] - first) >>> shift;
      int bucket = (int) Math.min(distance + Long.MIN_VALUE, emptyBucket + Long.MIN_VALUE);
      members |= ((buckets[bucket >>> 6] >>> bucket) & 1) << i;
    }
    for (long rest = shift == 0 ? 0 : members; rest != 0; rest &= rest - 1) {
      if (!contains(codes[from + Long.numberOfTrailingZeros(rest)])) {
        members ^= Long.lowestOneBit(rest);
      }
    }
    return members;
  }

  private long[] buildTable() {
    long span = bounds[boundCount - 1] - bounds[0];
    tableShift = Math.max(0, Long.SIZE - Long.numberOfLeadingZeros(span) - MAX_TABLE_WIDTH);
    int bucketCount = (int) (span >>> tableShift) + 1;
    BitSet buckets = new BitSet(bucketCount);
    for (int range = 0; range < getRangeCount(); range++) {
      buckets.set(
          (int) ((getLow(range) - bounds[0]) >>> tableShift),
          (int) ((getHigh(range) - bounds[0]) >>> tableShift) + 1);
    }
    table = Arrays.copyOf(buckets.toLongArray(), bucketCount / Long.SIZE + 1);
    return table;
  }
}
