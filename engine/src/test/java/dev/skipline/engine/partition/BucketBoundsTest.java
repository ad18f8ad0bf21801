package dev.skipline.engine.partition;

import static org.assertj.core.api.Assertions.assertThat;

import dev.skipline.core.vector.LongVector;
import java.util.BitSet;
import java.util.Random;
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
      total.addSerialized(bounds.serialize(source % 4 == 0));
    }
    for (int bucket = 0; bucket < BUCKET_COUNT; bucket++) {
      double sum = (double) sums[bucket];
      assertThat(isSelected(total, sum, bucket)).isTrue();
      assertThat(isSelected(total, 1.13 * sum, bucket)).isFalse();
    }
  }

  private static boolean isSelected(BucketBounds bounds, double threshold, int bucket) {
    LongVector gaps = bounds.selectAtLeast(threshold, 1);
    return gaps != null && BitSet.valueOf(BucketBounds.toBitmap(gaps, BUCKET_COUNT)).get(bucket);
  }
}
