package dev.skipline.ingest.worker;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.primitives.Bytes;
import com.google.common.primitives.Longs;
import dev.skipline.ingest.worker.WriteProtocol.Sample;
import dev.skipline.ingest.worker.WriteProtocol.Selection;
import dev.skipline.storage.part.BucketLayout;
import dev.skipline.storage.part.KeyHash;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class BuildPlannerTest {
  private static final long MAX_WEIGHT = 16 << 20;

  @ParameterizedTest
  @CsvSource({"1, 10", "7, 10", "7, 20000", "300, 20000"})
  void indexTasksCoverEveryKeyOnceAndSplitAFrequentHash(int bucketCount, int sampleCount) {
    SplittableRandom random = new SplittableRandom(bucketCount);
    List<Sample> samples = new ArrayList<>();
    for (long row = 0; row < sampleCount; row++) {
      int hash = row % 10 == 0 ? 4321 : random.nextInt(KeyHash.LIMIT);
      samples.add(
          new Sample(0, Bytes.concat(Run.encodeHash(hash), Longs.toByteArray(row)), 128 << 10));
    }

    List<BuildPlanner.Group> groups =
        BuildPlanner.planGroups(List.of(0), Set.of(), samples, false, bucketCount, 3, MAX_WEIGHT);

    assertThat(groups).hasSize(1);
    List<Selection> selections = groups.getFirst().selections();
    BucketLayout layout = groups.getFirst().buckets();
    byte[] expectedLowKey = Run.encodeHash(0);
    for (int task = 0; task < selections.size(); task++) {
      Selection selection = selections.get(task);
      int range = layout.hashRanges().get(task);
      assertThat(selection.lowKey()).isEqualTo(expectedLowKey);
      assertThat(Run.decodeHash(selection.lowKey())).isEqualTo(BucketLayout.getStartHash(range));
      assertThat(
              Arrays.compareUnsigned(
                  selection.highKey(), Run.encodeHash(BucketLayout.getEndHash(range))))
          .isNotPositive();
      assertThat(BucketLayout.computeBucket(BucketLayout.getEndHash(range) - 1, bucketCount))
          .isEqualTo(layout.getBucket(task));
      assertThat(
              samples.stream()
                  .filter(sample ->
                      Arrays.compareUnsigned(sample.key(), selection.lowKey()) >= 0
                          && Arrays.compareUnsigned(sample.key(), selection.highKey()) < 0)
                  .mapToLong(Sample::weight)
                  .sum())
          .isLessThanOrEqualTo(MAX_WEIGHT);
      expectedLowKey = selection.highKey();
    }
    assertThat(expectedLowKey).isEqualTo(Run.encodeHash(KeyHash.LIMIT));
  }
}
