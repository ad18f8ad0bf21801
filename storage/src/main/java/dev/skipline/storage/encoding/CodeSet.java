package dev.skipline.storage.encoding;

import dev.skipline.storage.synopsis.DomainSearch;
import it.unimi.dsi.fastutil.booleans.BooleanArrays;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.Arrays;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** A set of codes, as ascending, disjoint, non-adjacent inclusive ranges. */
public final class CodeSet {
  private static final int MIN_TABLE_WIDTH = 17;
  private static final int MAX_TABLE_WIDTH = 22;

  /** With 32 to 64 buckets per range, few codes outside the set need a binary search. */
  private static final int WIDTH_PER_RANGE = 5;

  private static final int MAX_HASHED_RANGE_LENGTH = 16;

  private long[] bounds = new long[4];
  private int boundCount;

  /** One bit per bucket of {@code 2^tableShift} codes, set if the bucket has a member. */
  private long @Nullable [] table;

  private int tableShift;

  /**
   * Whether a bucket is a hash of a code instead, which suits single codes that lie in clusters.
   */
  private boolean isHashed;

  private int[] bits = {};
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

  boolean hasBitmap(int codeCount) {
    return bits.length > codeCount / Integer.SIZE;
  }

  /** Like {@link #getFlags}, with a bit for each code. */
  int[] getBitmap(int codeCount) {
    if (!hasBitmap(codeCount)) {
      bits = new int[codeCount / Integer.SIZE + 1];
      long lastCode = (long) bits.length * Integer.SIZE - 1;
      for (int range = findRange(0);
          range < getRangeCount() && getLow(range) <= lastCode;
          range++) {
        int first = (int) Math.max(0, getLow(range));
        int last = (int) Math.min(lastCode, getHigh(range));
        int mask = -1 << first;
        for (int word = first >>> 5; word < last >>> 5; word++) {
          bits[word] |= mask;
          mask = -1;
        }
        bits[last >>> 5] |= mask & (-1 >>> ~last);
      }
    }
    return bits;
  }

  /** Returns a bit for each of {@code codes[from..from + 64)}. The set must not be empty. */
  long findMembers(long[] codes, int from) {
    long[] buckets = table == null ? buildTable() : table;
    if (isHashed) {
      return findHashedMembers(codes, from, buckets);
    }
    long first = bounds[0];
    int shift = tableShift;
    long emptyBucket = (long) buckets.length * Long.SIZE - 1;
    long members = 0;
    for (int i = 0; i < Long.SIZE; i++) {
      long distance = (codes[from + i] - first) >>> shift;
      int bucket = (int) Math.min(distance + Long.MIN_VALUE, emptyBucket + Long.MIN_VALUE);
      members |= ((buckets[bucket >>> 6] >>> bucket) & 1) << i;
    }
    return shift == 0 ? members : removeNonMembers(codes, from, members);
  }

  private long findHashedMembers(long[] codes, int from, long[] buckets) {
    long candidates = 0;
    for (int i = 0; i < Long.SIZE; i++) {
      int bucket = findBucket(codes[from + i]);
      candidates |= ((buckets[bucket >>> 6] >>> bucket) & 1) << i;
    }
    return removeNonMembers(codes, from, candidates);
  }

  private int findBucket(long code) {
    return (int) ((code * 0x9E3779B97F4A7C15L) >>> tableShift);
  }

  private long removeNonMembers(long[] codes, int from, long candidates) {
    long members = candidates;
    for (long rest = candidates; rest != 0; rest &= rest - 1) {
      if (!contains(codes[from + Long.numberOfTrailingZeros(rest)])) {
        members ^= Long.lowestOneBit(rest);
      }
    }
    return members;
  }

  private long[] buildHashedTable(int width) {
    isHashed = true;
    tableShift = Long.SIZE - width;
    long[] buckets = new long[(1 << width) / Long.SIZE];
    for (int range = 0; range < getRangeCount(); range++) {
      for (long offset = getHigh(range) - getLow(range); offset >= 0; offset--) {
        int bucket = findBucket(getLow(range) + offset);
        buckets[bucket >>> 6] |= 1L << bucket;
      }
    }
    table = buckets;
    return table;
  }

  private long[] buildTable() {
    long span = bounds[boundCount - 1] - bounds[0];
    int width =
        Math.clamp(
            Integer.SIZE - Integer.numberOfLeadingZeros(getRangeCount()) + WIDTH_PER_RANGE,
            MIN_TABLE_WIDTH,
            MAX_TABLE_WIDTH);
    tableShift = Math.max(0, Long.SIZE - Long.numberOfLeadingZeros(span) - width);
    if (tableShift > 0
        && IntStream.range(0, getRangeCount())
            .allMatch(range ->
                Long.compareUnsigned(getHigh(range) - getLow(range), MAX_HASHED_RANGE_LENGTH)
                    < 0)) {
      return buildHashedTable(width);
    }
    int bucketCount = (int) (span >>> tableShift) + 1;
    long[] buckets = new long[bucketCount / Long.SIZE + 1];
    for (int range = 0; range < getRangeCount(); range++) {
      int first = (int) ((getLow(range) - bounds[0]) >>> tableShift);
      int last = (int) ((getHigh(range) - bounds[0]) >>> tableShift);
      long mask = -1L << first;
      for (int word = first >>> 6; word < last >>> 6; word++) {
        buckets[word] |= mask;
        mask = -1L;
      }
      buckets[last >>> 6] |= mask & (-1L >>> ~last);
    }
    table = buckets;
    return table;
  }
}
