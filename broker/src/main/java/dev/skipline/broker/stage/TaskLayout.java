package dev.skipline.broker.stage;

import com.google.common.math.LongMath;
import dev.skipline.engine.exchange.PageRange;
import dev.skipline.engine.exchange.Partitioning;
import dev.skipline.planner.fragment.ExchangePolicy;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.math.RoundingMode;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;

/** Divides the buckets of a stage's inputs among tasks by their bytes. */
final class TaskLayout {
  /** A bucket of over this many times the mean size is divided if its largest input allows it. */
  private static final int SKEW_FACTOR = 4;

  /** Two tasks per core let the cores end together. */
  private static final int TASKS_PER_CORE = 2;

  private static final int MAX_SLICE_COUNT = 256;

  /** Partitioning a bucket again pays off if it holds this many times the bytes of a run. */
  private static final int MIN_SPLIT_RATIO = 3;

  /** A run's input is at least this many times the literal rows that it must hash. */
  private static final int BYTES_PER_LITERAL_BYTE = 4;

  /**
   * A pull of the least size costs about as much in messages as in bytes. From {@link
   * #MIN_CONSUMER_NODE_COUNT} tasks on, pulls grow to this multiple before tasks are added.
   */
  private static final int PREFERRED_PULL_FACTOR = 4;

  /** A stage may always use this many nodes. */
  private static final int MIN_CONSUMER_NODE_COUNT = 16;

  /**
   * Two nodes exchange at least so much on average, which costs about as much as their TLS
   * handshake.
   */
  private static final long MIN_BYTES_PER_CONNECTION = 256 << 10;

  /**
   * The buckets of one task.
   *
   * @param bucketBounds the first bucket of each run, and then the end of the last run
   * @param splitBits as in {@link FragmentRunner.Runs}
   * @param dividedInput the input of which the task reads one of {@code sliceCount} slices, or -1
   */
  record Task(
      int[] bucketBounds,
      int splitBits,
      long byteCount,
      int dividedInput,
      int slice,
      int sliceCount) {
    static Task ofBuckets(long byteCount, int... bucketBounds) {
      return new Task(bucketBounds, 0, byteCount, -1, 0, 1);
    }

    PageRange getRange(int input) {
      int endBucket = bucketBounds[bucketBounds.length - 1];
      return input == dividedInput
          ? new PageRange(bucketBounds[0], 0, endBucket, slice, sliceCount)
          : PageRange.ofBuckets(bucketBounds[0], endBucket);
    }
  }

  /**
   * What the layout must know of the fragment.
   *
   * @param streamedInput the input that takes no room in the CPU cache, or -1
   * @param canSplitBuckets whether the inputs are partitioned by hash
   */
  record Operators(
      List<Integer> divisibleInputs,
      int streamedInput,
      boolean canSplitBuckets,
      long literalBytes) {}

  private final List<long[]> bytesByInput;
  private final Operators operators;
  private final ExchangePolicy policy;
  private final int coreCount;
  private final long totalBytes;
  private final long runBytes;
  private final long taskBytes;
  private final List<Task> tasks = new ArrayList<>();

  /** {@code bytesByInput} has the size of each bucket of each input. */
  TaskLayout(
      List<long[]> bytesByInput,
      Operators operators,
      int sourceCount,
      int coreCount,
      ExchangePolicy policy) {
    this.bytesByInput = bytesByInput;
    this.operators = operators;
    this.policy = policy;
    this.coreCount = coreCount;
    totalBytes = bytesByInput.stream().flatMapToLong(Arrays::stream).sum();
    runBytes = Math.max(policy.runBytes(), BYTES_PER_LITERAL_BYTE * operators.literalBytes);
    long minPulledBytes = policy.minPullBytes() * sourceCount;
    long pulledBytes =
        Math.clamp(
            totalBytes / MIN_CONSUMER_NODE_COUNT,
            minPulledBytes,
            PREFERRED_PULL_FACTOR * minPulledBytes);
    long minBytes = Math.max(Math.max(policy.minTaskBytes(), runBytes), pulledBytes);
    taskBytes =
        Math.clamp(
            totalBytes / ((long) TASKS_PER_CORE * coreCount),
            minBytes,
            Math.max(minBytes, policy.maxTaskBytes()));
  }

  /** Returns the most nodes that should each connect to all {@code sourceNodeCount} producers. */
  static int countConsumerNodes(long byteCount, int sourceNodeCount) {
    return Math.clamp(
        byteCount / MIN_BYTES_PER_CONNECTION / Math.max(1, sourceNodeCount),
        MIN_CONSUMER_NODE_COUNT,
        Integer.MAX_VALUE);
  }

  /** Returns the number of tasks for inputs that can be divided evenly in any way. */
  int countEvenTasks() {
    return Math.clamp(Math.ceilDiv(totalBytes, taskBytes), 1, Partitioning.BUCKET_COUNT);
  }

  /** Returns tasks that cover every bucket with rows, in the order of the buckets. */
  List<Task> createTasks() {
    long evenBytes = Math.ceilDiv(totalBytes, countEvenTasks());
    IntArrayList bounds = IntArrayList.of(0);
    long byteCount = 0;
    long runByteCount = 0;
    for (int bucket = 0; bucket < Partitioning.BUCKET_COUNT; bucket++) {
      List<Task> slices = divideBucket(bucket);
      long bucketBytes = slices.isEmpty() ? sumBucketBytes(bucket) : 0;
      boolean endsTask =
          !slices.isEmpty() || (byteCount > 0 && byteCount + bucketBytes / 2 > evenBytes);
      long heldBytes = slices.isEmpty() ? sumRetainedBytes(bucket) : 0;
      if (endsTask || (runByteCount > 0 && runByteCount + heldBytes > runBytes)) {
        bounds.add(bucket);
        runByteCount = 0;
      }
      if (endsTask) {
        addTask(bounds, byteCount);
        tasks.addAll(slices);
        bounds = IntArrayList.of(slices.isEmpty() ? bucket : bucket + 1);
        byteCount = 0;
      }
      byteCount += bucketBytes;
      runByteCount += heldBytes;
    }
    bounds.add(Partitioning.BUCKET_COUNT);
    addTask(bounds, byteCount);
    return tasks;
  }

  private void addTask(IntArrayList bounds, long byteCount) {
    if (byteCount > 0) {
      int[] bucketBounds = bounds.toIntArray();
      tasks.add(new Task(bucketBounds, countSplitBits(bucketBounds), byteCount, -1, 0, 1));
    }
  }

  private int countSplitBits(int[] bucketBounds) {
    int runCount = bucketBounds.length - 1;
    long ratio =
        IntStream.range(bucketBounds[0], bucketBounds[runCount])
                .mapToLong(this::sumRetainedBytes)
                .sum()
            / runCount
            / runBytes;
    return operators.canSplitBuckets && ratio >= MIN_SPLIT_RATIO
        ? LongMath.log2(Math.min(ratio, Partitioning.BUCKET_COUNT), RoundingMode.CEILING)
        : 0;
  }

  private long sumRetainedBytes(int bucket) {
    return sumBucketBytes(bucket)
        - (operators.streamedInput < 0 ? 0 : bytesByInput.get(operators.streamedInput)[bucket]);
  }

  private long sumBucketBytes(int bucket) {
    return bytesByInput.stream().mapToLong(bytes -> bytes[bucket]).sum();
  }

  /** Returns the tasks that divide {@code bucket}; none unless it is skewed and can be divided. */
  private List<Task> divideBucket(int bucket) {
    int input =
        operators.divisibleInputs.stream()
            .max(Comparator.comparingLong(index -> bytesByInput.get(index)[bucket]))
            .orElse(-1);
    long inputBytes = input < 0 ? 0 : bytesByInput.get(input)[bucket];
    long meanBytes = totalBytes / Partitioning.BUCKET_COUNT;
    long otherBytes = sumBucketBytes(bucket) - inputBytes;
    // A key that is frequent in both inputs costs their product, so slices are smaller than tasks.
    int sliceCount =
        Math.clamp(
            inputBytes / Math.max(policy.minSliceBytes(), meanBytes),
            1,
            Math.min(MAX_SLICE_COUNT, TASKS_PER_CORE * coreCount));
    if (inputBytes <= SKEW_FACTOR * meanBytes || 2 * inputBytes < otherBytes || sliceCount == 1) {
      return List.of();
    }
    return IntStream.range(0, sliceCount)
        .mapToObj(slice ->
            new Task(
                new int[] {bucket, bucket + 1},
                0,
                inputBytes / sliceCount + otherBytes,
                input,
                slice,
                sliceCount))
        .toList();
  }
}
