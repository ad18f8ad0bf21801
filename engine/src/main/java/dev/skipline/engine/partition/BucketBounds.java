package dev.skipline.engine.partition;

import dev.skipline.core.vector.Batch;
import dev.skipline.core.vector.LongVector;
import dev.skipline.core.vector.TextVector;
import dev.skipline.storage.io.LittleEndian;
import it.unimi.dsi.fastutil.bytes.ByteArrays;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * For each hash bucket of a key, an upper bound on the sum of the positive weights of its rows, and
 * so on the sum of any group with a key in the bucket. Bounds are floats that are always rounded
 * up.
 */
public final class BucketBounds {
  /** Covers the rounding of a weight, of an addition and of this multiplication. */
  private static final float ROUND_UP = 1 + 0x1p-21f;

  /** A <i>level</i> is the high half of a float's bits, rounded up. Levels ascend with bounds. */
  private static final int LEVEL_SHIFT = 16;

  /** Weights are integers, so no used bucket has a lower level. */
  private static final int MIN_LEVEL = toLevel(1);

  private static final int MAX_LEVEL = toLevel(Float.POSITIVE_INFINITY);

  /** A one-byte <i>code</i> with this step rounds a bound below 2^31 up by at most an eighth. */
  private static final int COARSE_STEP_BITS = 4;

  /** Rounds by at most 1/32, but spans only a factor of 2^8. */
  private static final int FINE_STEP_BITS = 2;

  private static final int LEVELS_PER_DOUBLING = toLevel(2) - MIN_LEVEL;

  private static final int ESCAPE_CODE = 255;

  private final float[] bounds;

  /** {@code bucketCount} is a power of two from 64 to 2^20. */
  public BucketBounds(int bucketCount) {
    bounds = new float[bucketCount];
  }

  /** Sets each of the {@code flags} to whether the bucket of its hash is in {@code bitmap}. */
  public static void testMembership(long[] hashes, int count, long[] bitmap, boolean[] flags) {
    int mask = bitmap.length - 1;
    for (int row = 0; row < count; row++) {
      int bucket = toBucket(hashes[row]);
      flags[row] = ((bitmap[(bucket >>> 6) & mask] >>> bucket) & 1) != 0;
    }
  }

  /** Returns the bucket before it is reduced modulo the bucket count. */
  private static int toBucket(long hash) {
    return (int) (hash >>> 44);
  }

  /** Adds {@code count} rows of weight 1. */
  public void countRows(long[] hashes, int count) {
    float[] sums = bounds;
    int mask = sums.length - 1;
    for (int row = 0; row < count; row++) {
      int bucket = toBucket(hashes[row]) & mask;
      sums[bucket] = (sums[bucket] + 1) * ROUND_UP;
    }
  }

  public void addRows(long[] hashes, LongVector weights, float nullWeight) {
    long[] values = weights.values();
    int count = weights.size();
    float[] sums = bounds;
    int mask = sums.length - 1;
    for (int row = 0; row < count; row++) {
      int bucket = toBucket(hashes[row]) & mask;
      sums[bucket] = (sums[bucket] + (float) (values[row] & ~(values[row] >> 63))) * ROUND_UP;
    }
    boolean[] nulls = weights.nulls();
    for (int row = 0; nulls != null && nullWeight > 0 && row < count; row++) {
      if (nulls[row]) {
        addWeight(toBucket(hashes[row]) & mask, nullWeight);
      }
    }
  }

  /** {@code weight} may have been rounded to nearest. */
  public void addWeight(int bucket, float weight) {
    bounds[bucket] = (bounds[bucket] + weight) * ROUND_UP;
  }

  public void addBounds(BucketBounds other) {
    for (int bucket = 0; bucket < bounds.length; bucket++) {
      addWeight(bucket, other.bounds[bucket]);
    }
  }

  /** Serializes the bounds of one scan, which differ widely. */
  public Batch serialize() {
    return serializeLevels(MIN_LEVEL, COARSE_STEP_BITS);
  }

  /**
   * Serializes sums of serialized bounds, which are rounded already but vary less. Those below an
   * eighth of the geometric mean are raised to it.
   */
  public Batch serializeSums() {
    long levelSum = 0;
    int usedCount = 0;
    for (float bound : bounds) {
      levelSum += toLevel(bound);
      usedCount += bound > 0 ? 1 : 0;
    }
    int meanLevel = (int) (levelSum / Math.max(1, usedCount));
    return serializeLevels(
        Math.max(MIN_LEVEL, meanLevel - 3 * LEVELS_PER_DOUBLING), FINE_STEP_BITS);
  }

  /**
   * Returns one TEXT value: a long with the level of code 0 and the step, and for every 64 buckets
   * a mask of the used ones, then their codes. The level follows an escape code.
   */
  private Batch serializeLevels(int baseLevel, int stepBits) {
    byte[] bytes = new byte[bounds.length / 2];
    LittleEndian.putLong(bytes, 0, (long) stepBits << Integer.SIZE | baseLevel);
    int offset = Long.BYTES;
    for (int first = 0; first < bounds.length; first += Long.SIZE) {
      bytes = ByteArrays.grow(bytes, offset + Long.BYTES + 3 * Long.SIZE);
      long usedMask = findUsedBuckets(first);
      LittleEndian.putLong(bytes, offset, usedMask);
      offset += Long.BYTES;
      for (long mask = usedMask; mask != 0; mask &= mask - 1) {
        int level = toLevel(bounds[first + Long.numberOfTrailingZeros(mask)]);
        int code = Math.clamp(-((baseLevel - level) >> stepBits), 0, ESCAPE_CODE);
        bytes[offset++] = (byte) code;
        if (code == ESCAPE_CODE) {
          bytes[offset++] = (byte) level;
          bytes[offset++] = (byte) (level >> Byte.SIZE);
        }
      }
    }
    return new Batch(
        1,
        List.of(
            new TextVector(1, Arrays.copyOf(bytes, offset), new int[1], new int[] {offset}, null)));
  }

  private long findUsedBuckets(int first) {
    long mask = 0;
    for (int bit = 0; bit < Long.SIZE; bit++) {
      mask |= (long) (-Float.floatToRawIntBits(bounds[first + bit]) >>> 31) << bit;
    }
    return mask;
  }

  public void addSerialized(Batch serialized) {
    TextVector value = (TextVector) serialized.getColumn(0);
    byte[] bytes = value.bytes();
    int offset = value.starts()[0];
    long header = LittleEndian.getLong(bytes, offset);
    offset += Long.BYTES;
    int baseLevel = (int) header;
    int stepBits = (int) (header >>> Integer.SIZE);
    for (int first = 0; first < bounds.length; first += Long.SIZE) {
      long usedMask = LittleEndian.getLong(bytes, offset);
      offset += Long.BYTES;
      for (long mask = usedMask; mask != 0; mask &= mask - 1) {
        int code = Byte.toUnsignedInt(bytes[offset++]);
        int level = Math.min(baseLevel + (code << stepBits), MAX_LEVEL);
        if (code == ESCAPE_CODE) {
          level = Byte.toUnsignedInt(bytes[offset]) | bytes[offset + 1] << Byte.SIZE;
          offset += Short.BYTES;
        }
        addWeight(first + Long.numberOfTrailingZeros(mask), fromLevel(level));
      }
    }
  }

  /** Returns a weight that the group of the given {@code rank} probably exceeds. */
  public double estimateThreshold(int rank) {
    int[] countsByLevel = new int[MAX_LEVEL + 1];
    for (float bound : bounds) {
      countsByLevel[toLevel(bound)]++;
    }
    // The median is what the other groups of a bucket typically add.
    return 0.8
        * (findNthGreatest(countsByLevel, rank)
            - findNthGreatest(countsByLevel, bounds.length / 2));
  }

  private static double findNthGreatest(int[] countsByLevel, int rank) {
    int level = countsByLevel.length;
    for (int count = 0; count < rank && level > 0; count += countsByLevel[level]) {
      level--;
    }
    return fromLevel(level);
  }

  /**
   * Returns the gaps between the buckets whose bound is {@code threshold} or more, starting at 0,
   * or null if they are none or more than {@code maxShare} of all.
   */
  public @Nullable LongVector selectAtLeast(double threshold, double maxShare) {
    LongArrayList gaps = new LongArrayList();
    for (int bucket = 0, previous = 0; bucket < bounds.length; bucket++) {
      if (bounds[bucket] >= threshold) {
        gaps.add(bucket - previous);
        previous = bucket;
      }
    }
    return !gaps.isEmpty() && gaps.size() <= maxShare * bounds.length
        ? LongVector.of(gaps.toLongArray())
        : null;
  }

  /** Converts the result of {@link #selectAtLeast}. */
  public static long[] toBitmap(LongVector gaps, int bucketCount) {
    long[] bitmap = new long[bucketCount / Long.SIZE];
    for (int index = 0, bucket = 0; index < gaps.size(); index++) {
      bucket += (int) gaps.values()[index];
      bitmap[bucket >>> 6] |= 1L << bucket;
    }
    return bitmap;
  }

  public int getBucketCount() {
    return bounds.length;
  }

  /** Whether so few buckets have a weight that more buckets would hardly lower their bounds. */
  public boolean isSparse() {
    int usedCount = 0;
    for (int first = 0; first < bounds.length; first += Long.SIZE) {
      usedCount += Long.bitCount(findUsedBuckets(first));
    }
    return usedCount < bounds.length / 4;
  }

  private static int toLevel(float bound) {
    return (Float.floatToRawIntBits(bound) + (1 << LEVEL_SHIFT) - 1) >>> LEVEL_SHIFT;
  }

  private static float fromLevel(int level) {
    return Float.intBitsToFloat(level << LEVEL_SHIFT);
  }
}
