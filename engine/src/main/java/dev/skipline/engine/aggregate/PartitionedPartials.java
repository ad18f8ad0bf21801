package dev.skipline.engine.aggregate;

import dev.skipline.core.error.SqlException;
import dev.skipline.core.vector.Batch;
import dev.skipline.engine.memory.MemoryBudget;
import dev.skipline.engine.vector.Vectors;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Partial batches, radix-partitioned by key hash so that each partition can be merged within the
 * CPU cache. Storage nodes and brokers partition alike, so a batch is scattered only once. Several
 * threads may call {@link #drainAggregator} and {@link #mergeIfRepetitive}.
 */
public final class PartitionedPartials implements AutoCloseable {

  private static final int PARTITION_COUNT = RowPartitions.FINEST_COUNT;
  private static final int MIN_SCATTERED_ROWS = 64 * PARTITION_COUNT;

  private final Supplier<Aggregator> aggregatorFactory;
  private final int keyCount;
  private final MemoryBudget budget;
  private final AtomicLong reservedBytes = new AtomicLong();
  private final List<List<Batch>> partitions =
      Stream.<List<Batch>>generate(ArrayList::new).limit(PARTITION_COUNT).toList();
  private long rowCount;
  private long nextSampleRowCount = 1 << 20;

  /** The group count of the last merged partition, which estimates that of every other. */
  private volatile int partitionGroupCount;

  public PartitionedPartials(
      Supplier<Aggregator> aggregatorFactory, int keyCount, MemoryBudget budget) {
    this.aggregatorFactory = aggregatorFactory;
    this.keyCount = keyCount;
    this.budget = budget;
  }

  /** Moves the groups of {@code aggregator} here, and closes it. */
  public void drainAggregator(Aggregator aggregator) {
    try (aggregator) {
      for (Batch partial : aggregator.buildPartialBatches(4 * Vectors.MAX_OUTPUT_ROWS)) {
        addRows(RowPartitions.of(partial, keyCount, PARTITION_COUNT));
      }
    }
  }

  /** Adds {@code partial}, unless it would split into batches too small to be worth keeping. */
  boolean offerPartial(Batch partial) {
    RowPartitions rows = RowPartitions.of(partial, keyCount, PARTITION_COUNT);
    if (partial.rowCount() < MIN_SCATTERED_ROWS && !rows.isSinglePartition()) {
      return false;
    }
    addRows(rows);
    return true;
  }

  /**
   * Merges equal keys if a sample shows that it would remove most rows, so that memory follows the
   * groups and not the input. Returns the number of groups if it merged, and otherwise -1.
   */
  public synchronized long mergeIfRepetitive() {
    if (rowCount < nextSampleRowCount) {
      return -1;
    }
    // A node that merges its share of a distributed merge uses only some of the partitions.
    int[] used =
        IntStream.range(0, PARTITION_COUNT)
            .filter(index -> !partitions.get(index).isEmpty())
            .toArray();
    mergePartition(used[0], Aggregator::buildPartialBatches);
    long groupCount = (long) partitionGroupCount * used.length;
    boolean isRepetitive = rowCount > 4 * groupCount;
    if (isRepetitive) {
      mergePartitions(Aggregator::buildPartialBatches, () -> {});
      rowCount = groupCount;
    }
    nextSampleRowCount = Math.max(1 << 20, Math.max(rowCount + rowCount / 4, 5 * groupCount));
    return isRepetitive ? groupCount : -1;
  }

  public List<Batch> listBatches() {
    return partitions.stream().flatMap(List::stream).toList();
  }

  /** Replaces the batches of each partition by the {@code output} of their merge, in parallel. */
  void mergePartitions(Function<Aggregator, List<Batch>> output, Runnable checkCancellation) {
    AtomicInteger nextPartition = new AtomicInteger();
    Runnable worker =
        () -> {
          for (int index = nextPartition.getAndIncrement();
              index < PARTITION_COUNT;
              index = nextPartition.getAndIncrement()) {
            checkCancellation.run();
            mergePartition(index, output);
          }
        };
    CompletableFuture<?>[] workers = new CompletableFuture<?>[Math.clamp(rowCount >> 19, 1, 32)];
    // The caller is the last worker, so a small merge needs no other thread.
    Arrays.setAll(
        workers,
        i ->
            i + 1 < workers.length
                ? CompletableFuture.runAsync(worker)
                : CompletableFuture.runAsync(worker, Runnable::run));
    try {
      CompletableFuture.allOf(workers).join();
    } catch (CompletionException failure) {
      throw SqlException.from(failure);
    }
  }

  private void mergePartition(int index, Function<Aggregator, List<Batch>> output) {
    if (partitions.get(index).isEmpty()) {
      return;
    }
    try (Aggregator aggregator = aggregatorFactory.get()) {
      aggregator.reserveGroups(partitionGroupCount + partitionGroupCount / 8);
      long freedBytes = 0;
      for (Batch partial : partitions.get(index)) {
        aggregator.mergePartial(partial);
        freedBytes += partial.estimateBytes();
      }
      partitions.get(index).clear();
      reservedBytes.addAndGet(-freedBytes);
      budget.releaseBytes(freedBytes);
      partitionGroupCount = aggregator.getGroupCount();
      output.apply(aggregator).forEach(batch -> retainBatch(index, batch));
    }
  }

  private void addRows(RowPartitions rows) {
    rows.forEachBatch(this::addBatch);
  }

  private synchronized void addBatch(int partition, Batch batch) {
    retainBatch(partition, batch);
    rowCount += batch.rowCount();
  }

  private void retainBatch(int partition, Batch batch) {
    long byteCount = batch.estimateBytes();
    budget.reserveBytes(byteCount);
    reservedBytes.addAndGet(byteCount);
    partitions.get(partition).add(batch);
  }

  @Override
  public void close() {
    budget.releaseBytes(reservedBytes.getAndSet(0));
  }
}
