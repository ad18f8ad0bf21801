package dev.skipline.engine.aggregate;

import dev.skipline.core.error.SqlException;
import dev.skipline.core.memory.MemoryBudget;
import dev.skipline.core.memory.MemoryReservation;
import dev.skipline.core.task.Cancellation;
import dev.skipline.core.vector.Batch;
import dev.skipline.core.vector.BatchCursor;
import dev.skipline.engine.partition.PackedRows;
import dev.skipline.engine.partition.RowPacker;
import dev.skipline.engine.vector.Vectors;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Packed partial batches, which are merged one partition at a time within the CPU cache. Several
 * threads may call {@link #drainAggregator}.
 */
final class PartitionedPartials implements AutoCloseable {
  private static final int MIN_SAMPLED_ROWS = 1 << 20;
  private static final int ROWS_PER_WORKER = 1 << 20;

  private final Supplier<Aggregator> aggregatorFactory;
  private final MemoryBudget budget;
  private List<Batch> batches = new ArrayList<>();
  private final MemoryReservation memory;
  private long rowCount;
  private long nextSampleRowCount = MIN_SAMPLED_ROWS;

  PartitionedPartials(Supplier<Aggregator> aggregatorFactory, MemoryBudget budget) {
    this.aggregatorFactory = aggregatorFactory;
    this.budget = budget;
    memory = new MemoryReservation(budget);
  }

  /** Moves the groups of {@code aggregator} here, which leaves it empty. */
  void drainAggregator(Aggregator aggregator) {
    for (Batch partial : aggregator.buildPartialBatches(4 * Vectors.MAX_OUTPUT_ROWS)) {
      addPacked(RowPacker.packBatch(partial, aggregator.getKeys().size()));
    }
    aggregator.clearGroups();
  }

  synchronized void addPacked(Batch packed) {
    memory.addBytes(packed.estimateBytes());
    batches.add(packed);
    PackedRows.listAll(packed).forEach(rows -> rowCount += rows.getRowCount());
  }

  /**
   * Merges equal keys if a sample shows that it would remove most rows, so that memory follows the
   * groups and not the input.
   */
  void mergeIfRepetitive() {
    if (rowCount < nextSampleRowCount) {
      return;
    }
    List<List<PackedRows>> partitions = listPartitions();
    AtomicLong groupCount = new AtomicLong();
    mergeEach(
        new ArrayDeque<>(partitions.subList(0, 1)),
        sample -> groupCount.set((long) sample.getGroupCount() * partitions.size()));
    if (rowCount > 5 * groupCount.get()) {
      try (PartitionedPartials merged = new PartitionedPartials(aggregatorFactory, budget)) {
        mergePartitions(merged::drainAggregator);
        memory.close();
        batches = new ArrayList<>();
        rowCount = 0;
        merged.batches.forEach(this::addPacked);
      }
    }
    nextSampleRowCount =
        Math.max(MIN_SAMPLED_ROWS, Math.max(rowCount + rowCount / 4, 6 * groupCount.get()));
  }

  List<Batch> getBatches() {
    return batches;
  }

  /**
   * Merges each partition and passes it to {@code consumer}, in parallel if there are many rows.
   */
  void mergePartitions(Consumer<Aggregator> consumer) {
    Queue<List<PackedRows>> partitions = new ConcurrentLinkedQueue<>(listPartitions());
    Runnable worker = () -> mergeEach(partitions, consumer);
    CompletableFuture<?>[] workers =
        new CompletableFuture<?>
            [Math.clamp(rowCount / ROWS_PER_WORKER, 1, Runtime.getRuntime().availableProcessors())];
    // The caller is the last worker, so a small merge needs no other thread.
    Arrays.setAll(
        workers,
        i ->
            i + 1 < workers.length
                ? CompletableFuture.runAsync(worker)
                : CompletableFuture.runAsync(worker, Runnable::run));
    SqlException.joinFuture(CompletableFuture.allOf(workers));
  }

  long getRowCount() {
    return rowCount;
  }

  /**
   * Returns what {@code builder} makes of each merged partition. Closing the cursor closes this.
   */
  BatchCursor openCursor(Function<Aggregator, List<Batch>> builder) {
    Iterator<List<PackedRows>> partitions = listPartitions().iterator();
    Queue<Batch> results = new ArrayDeque<>();
    Aggregator aggregator = aggregatorFactory.get();
    return new BatchCursor() {
      @Override
      public @Nullable Batch readBatch() {
        while (results.isEmpty() && partitions.hasNext()) {
          Cancellation.checkCurrent();
          aggregator.clearGroups();
          aggregator.mergeCells(partitions.next());
          results.addAll(builder.apply(aggregator));
        }
        return results.poll();
      }

      @Override
      public void close() {
        aggregator.close();
        PartitionedPartials.this.close();
      }
    };
  }

  private void mergeEach(Queue<List<PackedRows>> partitions, Consumer<Aggregator> consumer) {
    try (Aggregator aggregator = aggregatorFactory.get()) {
      for (List<PackedRows> rows = partitions.poll(); rows != null; rows = partitions.poll()) {
        aggregator.mergeCells(rows);
        consumer.accept(aggregator);
        aggregator.clearGroups();
      }
    }
  }

  private List<List<PackedRows>> listPartitions() {
    List<List<PackedRows>> partitions =
        Stream.<List<PackedRows>>generate(ArrayList::new)
            .limit(PackedRows.PARTITION_COUNT)
            .toList();
    for (Batch packed : batches) {
      PackedRows.listAll(packed).forEach(rows -> partitions.get(rows.getPartition()).add(rows));
    }
    return partitions.stream().filter(partition -> !partition.isEmpty()).toList();
  }

  @Override
  public void close() {
    memory.close();
  }
}
