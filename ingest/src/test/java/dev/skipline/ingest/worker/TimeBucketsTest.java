package dev.skipline.ingest.worker;

import static org.assertj.core.api.Assertions.assertThat;

import dev.skipline.core.type.DataType;
import dev.skipline.core.vector.LongVector;
import dev.skipline.storage.part.Part;
import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class TimeBucketsTest {
  private static final long MINUTE_MICROS = TimeUnit.MINUTES.toMicros(1);
  private static final int SEGMENT_ROW_COUNT = 200_000;
  private static final int LARGE_PART_SEGMENT_COUNT = 400;

  @Test
  void splitsLargeHourIntoQuartersAtChunkBoundaries() {
    // Before 1970, and with an empty first quarter.
    long[] times = generateTimes(SEGMENT_ROW_COUNT, -45, 0);
    TimeBuckets buckets = assignBuckets(times, LARGE_PART_SEGMENT_COUNT);

    long[] expected =
        Arrays.stream(times)
            .map(time -> (time + 60 * MINUTE_MICROS) / (15 * MINUTE_MICROS))
            .toArray();
    assertThat(buckets.bucketByRow().values()).isEqualTo(expected);
    assertThat(buckets.days()).extracting(TimeBuckets.Day::day).containsExactly(-1);
    Arrays.sort(expected);
    int firstRow = 0;
    for (int rowCount : buckets.days().getFirst().chunkRowCounts()) {
      assertThat(expected[firstRow + rowCount - 1]).isEqualTo(expected[firstRow]);
      firstRow += rowCount;
    }
    assertThat(firstRow).isEqualTo(SEGMENT_ROW_COUNT);
  }

  @Test
  void keepsSmallHourInOneBucket() {
    assertThat(countBuckets(assignBuckets(generateTimes(SEGMENT_ROW_COUNT, 0, 60), 10))).isOne();
  }

  @Test
  void keepsNullTimesInOneBucket() {
    LongVector slots = TimeSlots.fillDay(Part.NO_DAY, SEGMENT_ROW_COUNT);
    assertThat(
            countBuckets(
                TimeBuckets.assign(
                    slots,
                    LARGE_PART_SEGMENT_COUNT,
                    () -> generateTimes(SEGMENT_ROW_COUNT, 0, 60))))
        .isOne();
  }

  private static long[] generateTimes(int rowCount, int fromMinute, int toMinute) {
    return new SplittableRandom(1)
        .longs(rowCount, fromMinute * MINUTE_MICROS, toMinute * MINUTE_MICROS)
        .toArray();
  }

  private static TimeBuckets assignBuckets(long[] times, int partSegmentCount) {
    return TimeBuckets.assign(
        TimeSlots.computeSlots(LongVector.of(times), DataType.TIMESTAMP),
        partSegmentCount,
        () -> times);
  }

  private static long countBuckets(TimeBuckets buckets) {
    return Arrays.stream(buckets.bucketByRow().values()).distinct().count();
  }
}
