package dev.skipline.storage.part;

import com.google.common.collect.Interner;
import com.google.common.collect.Interners;
import it.unimi.dsi.fastutil.HashCommon;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;

/**
 * How the rows of an index part are divided among its segments by {@link KeyHash}. The hashes form
 * {@code bucketCount} equal ranges, and a bucket is on the same nodes in every part. An empty
 * bucket has no segment, and a large one has several.
 *
 * @param hashRanges for each segment its {@linkplain #packRange range}, which is within one bucket.
 *     They ascend, and two overlap only if both are the same single hash.
 */
public record BucketLayout(int bucketCount, List<Integer> hashRanges) {
  private static final Interner<List<Integer>> RANGE_LISTS = Interners.newWeakInterner();

  public BucketLayout {
    hashRanges = RANGE_LISTS.intern(List.copyOf(hashRanges));
  }

  /** Returns the range of hashes from {@code startHash} inclusive to {@code endHash} exclusive. */
  public static int packRange(int startHash, int endHash) {
    return startHash << Short.SIZE | endHash;
  }

  public static int getStartHash(int range) {
    return range >>> Short.SIZE;
  }

  public static int getEndHash(int range) {
    return (char) range;
  }

  /** Returns the least hash of {@code bucket}, which may equal {@code bucketCount}. */
  public static int computeStartHash(int bucket, int bucketCount) {
    return Math.ceilDiv(bucket * KeyHash.LIMIT, bucketCount);
  }

  public static int computeBucket(int hash, int bucketCount) {
    return hash * bucketCount / KeyHash.LIMIT;
  }

  /** Returns the one of {@code nodeIds} that reads all days of {@code bucket} if it can. */
  public static int chooseHomeNode(int bucket, Collection<Integer> nodeIds) {
    long seed = HashCommon.murmurHash3((long) bucket);
    return Collections.min(
        nodeIds, Comparator.comparingLong(nodeId -> HashCommon.murmurHash3(seed + nodeId)));
  }

  public int getBucket(int segment) {
    return computeBucket(getStartHash(hashRanges.get(segment)), bucketCount);
  }

  /**
   * Returns the first segment whose range ends after {@code hash}; the segment count if none does.
   */
  public int findSegment(int hash) {
    int low = 0;
    int high = hashRanges.size();
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (getEndHash(hashRanges.get(middle)) <= hash) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }
}
