package dev.skipline.engine.partition;

import static org.assertj.core.api.Assertions.assertThat;

import dev.skipline.core.vector.LongVector;
import java.util.BitSet;
import java.util.Random;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class BucketBoundsTest {
  private static final int BUCKET_COUNT = 1024;

  @Test
  void serializedBoundsOfManySourcesAreTightUpperBounds() {
    Random random = new Random(1);
    BucketBounds total = new BucketBounds(BUCKET_COUNT);
    long[] sums = new long[BUCKET_COUNT];
    for (int source = 0; source < 300; source++) {
      long[] hashes = new long[random.nextInt(2000)];
      long[] weights = new long[hashes.length];
      for (int row = 0; row < hashes.length; row++) {
        int bucket = random.nextInt(BUCKET_COUNT);
        hashes[row] = (long) bucket << 44;
        weights[row] = random.nextLong(-1, 2L << (bucket % 50));
        sums[bucket] += Math.max(0, weights[row]);
      }
      BucketBounds bounds = new BucketBounds(BUCKET_COUNT);
      bounds.addRows(hashes, LongVector.of(weights), 0);
      total.addSerialized(bounds.serialize());
    }
    for (int bucket = 0; bucket < BUCKET_COUNT; bucket++) {
      double sum = (double) sums[bucket];
      assertThat(isSelected(total, sum, bucket)).isTrue();
      assertThat(isSelected(total, 1.13 * sum, bucket)).isFalse();
    }
  }

  @Test
  void serializedSumsAreUpperBoundsAndTightNearTheMean() {
    Random random = new Random(1);
    long[] hashes = LongStream.range(0, BUCKET_COUNT).map(bucket -> bucket << 44).toArray();
    long[] weights = random.longs(BUCKET_COUNT, 5000, 20_000).toArray();
    weights[0] = 1;
    weights[1] = Long.MAX_VALUE;
    BucketBounds bounds = new BucketBounds(BUCKET_COUNT);
    boolean[] nulls = new boolean[BUCKET_COUNT];
    nulls[2] = true;
    bounds.addRows(hashes, new LongVector(BUCKET_COUNT, weights, nulls), Float.POSITIVE_INFINITY);
    BucketBounds total = new BucketBounds(BUCKET_COUNT);
    total.addSerialized(bounds.serializeSums());
    assertThat(isSelected(total, Double.POSITIVE_INFINITY, 2)).isTrue();
    for (int bucket = 0; bucket < BUCKET_COUNT; bucket++) {
      assertThat(isSelected(total, (double) weights[bucket], bucket)).isTrue();
      assertThat(isSelected(total, 1.04 * (double) weights[bucket], bucket))
          .isEqualTo(bucket == 0 || bucket == 2);
    }
  }

  private static boolean isSelected(BucketBounds bounds, double threshold, int bucket) {
    LongVector gaps = bounds.selectAtLeast(threshold, 1);
    return gaps != null && BitSet.valueOf(BucketBounds.toBitmap(gaps, BUCKET_COUNT)).get(bucket);
  }
}
