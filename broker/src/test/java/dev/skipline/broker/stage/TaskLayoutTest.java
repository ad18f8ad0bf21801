package dev.skipline.broker.stage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import dev.skipline.engine.exchange.PageRange;
import dev.skipline.engine.exchange.Partitioning;
import dev.skipline.planner.fragment.ExchangePolicy;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class TaskLayoutTest {
  private static final int CORE_COUNT = 300 * 8;

  private static long[] createEvenBuckets(long totalBytes) {
    long[] bytes = new long[Partitioning.BUCKET_COUNT];
    Arrays.fill(bytes, totalBytes / bytes.length);
    return bytes;
  }

  private static List<TaskLayout.Task> createTasks(
      List<long[]> bytesByInput, List<Integer> divisibleInputs, int sourceCount) {
    return new TaskLayout(
            bytesByInput,
            new TaskLayout.Operators(divisibleInputs, -1, true, 0),
            sourceCount,
            CORE_COUNT,
            ExchangePolicy.DEFAULT)
        .createTasks();
  }

  @Test
  void taskCountFollowsBytesAndNotNodes() {
    assertThat(createTasks(List.of(createEvenBuckets(3 << 20)), List.of(), 300)).hasSize(1);
    assertThat(createTasks(List.of(createEvenBuckets(64 << 20)), List.of(), 4)).hasSize(16);
    // 300 sources make each task pull at least 32 KiB from each.
    assertThat(createTasks(List.of(createEvenBuckets(64 << 20)), List.of(), 300))
        .hasSizeBetween(7, 8);
    // With bytes for more than 16 tasks, the pulls first grow to 128 KiB.
    assertThat(createTasks(List.of(createEvenBuckets(2L << 30)), List.of(), 300))
        .hasSizeBetween(50, 60);
    assertThat(createTasks(List.of(createEvenBuckets(64L << 30)), List.of(), 300))
        .hasSize(Partitioning.BUCKET_COUNT);
  }

  @Test
  void dividesASkewedBucketOnlyIfItsInputAllows() {
    long[] skewed = createEvenBuckets(1 << 30);
    skewed[17] = 200 << 20;
    List<long[]> inputs = List.of(createEvenBuckets(1 << 26), skewed);
    assertThat(createTasks(inputs, List.of(0, 1), 10)).allMatch(task -> task.byteCount() < 8 << 20);
    assertThat(createTasks(inputs, List.of(0), 10)).allMatch(task -> task.sliceCount() == 1);
  }

  @Test
  void tasksReadEveryBucketOfEveryInputOnce() {
    Random random = new Random(1);
    for (int round = 0; round < 200; round++) {
      int maxBits = random.nextInt(1, 30);
      Supplier<long[]> generator =
          () ->
              LongStream.generate(() -> random.nextInt(3) == 0 ? 0 : 1L << random.nextInt(maxBits))
                  .limit(Partitioning.BUCKET_COUNT)
                  .toArray();
      List<long[]> inputs = List.of(generator.get(), generator.get());
      double[] shares = new double[Partitioning.BUCKET_COUNT];
      int previousBucket = 0;
      for (TaskLayout.Task task : createTasks(inputs, List.of(0, 1).subList(0, round % 3), 10)) {
        assertThat(task.bucketBounds()).isSorted();
        PageRange range = task.getRange(Math.max(0, task.dividedInput()));
        assertThat(range.bucket()).isGreaterThanOrEqualTo(previousBucket);
        previousBucket = range.bucket();
        for (int bucket = range.bucket(); bucket < range.endBucket(); bucket++) {
          shares[bucket] += 1.0 / range.sliceCount();
        }
      }
      for (int bucket = 0; bucket < shares.length; bucket++) {
        if (inputs.getFirst()[bucket] + inputs.getLast()[bucket] > 0) {
          assertThat(shares[bucket]).isCloseTo(1, within(1e-9));
        }
      }
    }
  }
}
