package dev.skipline.engine.partition;

import dev.skipline.core.vector.Batch;
import dev.skipline.core.vector.LongVector;
import dev.skipline.core.vector.TextVector;
import dev.skipline.core.vector.Vector;
import dev.skipline.engine.vector.Vectors;
import java.nio.ByteBuffer;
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

  private final float[] bounds;

  /** {@code bucketCount} is a power of two from 64 to 2^20. */
  public BucketBounds(int bucketCount) {
    bounds = new float[bucketCount];
  }

  /** Replaces each of the {@code hashes} by whether its bucket is in {@code bitmap}. */
  public static Vector testMembership(long[] hashes, int count, long[] bitmap) {
    int mask = bitmap.length - 1;
    for (int row = 0; row < count; row++) {
      int bucket = toBucket(hashes[row]);
      hashes[row] = (bitmap[(bucket >>> 6) & mask] >>> bucket) & 1;
    }
    return new LongVector(count, hashes, null);
  }

  /** Returns the bucket before it is reduced modulo the bucket count. */
  private static int toBucket(long hash) {
    return (int) (hash >>> 44);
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

  private void addWeight(int bucket, float weight) {
    bounds[bucket] = (bounds[bucket] + weight) * ROUND_UP;
  }

  public void addBounds(BucketBounds other) {
    for (int bucket = 0; bucket < bounds.length; bucket++) {
      addWeight(bucket, other.bounds[bucket]);
    }
  }

  /** Returns one TEXT value: for every 64 buckets, a mask of the used ones, then their levels. */
  public Batch serialize() {
    byte[] bytes = new byte[bounds.length / Byte.SIZE + bounds.length * Short.BYTES];
    ByteBuffer buffer = ByteBuffer.wrap(bytes);
    for (int first = 0; first < bounds.length; first += Long.SIZE) {
      int maskOffset = buffer.position();
      long mask = 0;
      buffer.putLong(mask);
      for (int bucket = first; bucket < first + Long.SIZE; bucket++) {
        if (bounds[bucket] > 0) {
          mask |= 1L << bucket;
          buffer.putShort((short) toLevel(bounds[bucket]));
        }
      }
      buffer.putLong(maskOffset, mask);
    }
    return Vectors.compactText(
        new Batch(
            1, List.of(new TextVector(1, bytes, new int[1], new int[] {buffer.position()}, null))));
  }

  public void addSerialized(Batch serialized) {
    TextVector value = (TextVector) serialized.getColumn(0);
    ByteBuffer buffer = ByteBuffer.wrap(value.bytes(), value.starts()[0], value.getLength(0));
    for (int first = 0; first < bounds.length; first += Long.SIZE) {
      for (long mask = buffer.getLong(); mask != 0; mask &= mask - 1) {
        addWeight(first + Long.numberOfTrailingZeros(mask), fromLevel(buffer.getShort()));
      }
    }
  }

  /** Returns a weight that the group of the given {@code rank} probably exceeds. */
  public double estimateThreshold(int rank) {
    int[] countsByLevel = new int[toLevel(Float.POSITIVE_INFINITY) + 1];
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
   * Returns a bitmap of the buckets whose bound is {@code threshold} or more, or null if they are
   * none or more than {@code maxShare} of those with any weight.
   */
  public long @Nullable [] selectAtLeast(double threshold, double maxShare) {
    long[] bitmap = new long[bounds.length / Long.SIZE];
    int selectedCount = 0;
    int usedCount = 0;
    for (int bucket = 0; bucket < bounds.length; bucket++) {
      usedCount += -Float.floatToRawIntBits(bounds[bucket]) >>> 31;
      if (bounds[bucket] >= threshold) {
        bitmap[bucket >>> 6] |= 1L << bucket;
        selectedCount++;
      }
    }
    return selectedCount > 0 && selectedCount <= maxShare * usedCount ? bitmap : null;
  }

  private static int toLevel(float bound) {
    return (Float.floatToRawIntBits(bound) + (1 << LEVEL_SHIFT) - 1) >>> LEVEL_SHIFT;
  }

  private static float fromLevel(int level) {
    return Float.intBitsToFloat(level << LEVEL_SHIFT);
  }
}
