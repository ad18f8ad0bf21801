package dev.skipline.engine.partition;

import dev.skipline.core.vector.Batch;
import dev.skipline.core.vector.LongVector;
import dev.skipline.core.vector.TextVector;
import dev.skipline.core.vector.Vector;
import dev.skipline.engine.group.ValueHashes;
import dev.skipline.engine.vector.Vectors;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;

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

  /**
   * The buckets with the greatest bounds.
   *
   * @param bitmap one bit for each bucket
   * @param maxExcludedBound a bound on all other buckets
   * @param usedCount the number of buckets that have any weight
   */
  public record Selection(long[] bitmap, float maxExcludedBound, int usedCount) {}

  private final float[] bounds;
  private long[] hashes = {};

  /** {@code bucketCount} is a power of two, at least 64. */
  public BucketBounds(int bucketCount) {
    bounds = new float[bucketCount];
  }

  /**
   * Writes whether the bucket of each key is in {@code bitmap} to {@code values}, and returns them.
   */
  public static Vector testMembership(Vector keys, long[] bitmap, long[] values) {
    hashKeys(keys, values);
    for (int row = 0, count = keys.size(); row < count; row++) {
      values[row] = (bitmap[(int) (values[row] >>> 6) & (bitmap.length - 1)] >>> values[row]) & 1;
    }
    return new LongVector(keys.size(), values, null);
  }

  private static void hashKeys(Vector keys, long[] hashes) {
    Arrays.fill(hashes, 0, keys.size(), 0);
    ValueHashes.mixColumn(keys, keys.size(), hashes);
  }

  public void addRows(Vector keys, LongVector weights, float nullWeight) {
    hashes = LongArrays.grow(hashes, keys.size(), 0);
    hashKeys(keys, hashes);
    long[] values = weights.values();
    boolean[] nulls = weights.nulls();
    for (int row = 0, count = keys.size(); row < count; row++) {
      long positive = values[row] & ~(values[row] >> 63);
      addWeight(
          (int) hashes[row] & (bounds.length - 1),
          nulls != null && nulls[row] ? nullWeight : (float) positive);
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

  /** Selects at most {@code maxCount} buckets. */
  public Selection selectGreatest(int maxCount) {
    int[] countsByLevel = new int[toLevel(Float.POSITIVE_INFINITY) + 1];
    for (float bound : bounds) {
      countsByLevel[toLevel(bound)]++;
    }
    int excludedLevel = countsByLevel.length - 1;
    int count = countsByLevel[excludedLevel];
    while (count <= maxCount && excludedLevel > 0) {
      count += countsByLevel[--excludedLevel];
    }
    long[] bitmap = new long[bounds.length / Long.SIZE];
    for (int bucket = 0; bucket < bounds.length; bucket++) {
      if (toLevel(bounds[bucket]) > excludedLevel) {
        bitmap[bucket >>> 6] |= 1L << bucket;
      }
    }
    return new Selection(bitmap, fromLevel(excludedLevel), bounds.length - countsByLevel[0]);
  }

  private static int toLevel(float bound) {
    return (Float.floatToRawIntBits(bound) + (1 << LEVEL_SHIFT) - 1) >>> LEVEL_SHIFT;
  }

  private static float fromLevel(int level) {
    return Float.intBitsToFloat(level << LEVEL_SHIFT);
  }
}
