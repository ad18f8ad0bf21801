package dev.skipline.engine.aggregate;

import dev.skipline.core.expression.AggregateCall;
import dev.skipline.core.expression.Expression;
import dev.skipline.core.memory.MemoryBudget;
import dev.skipline.core.memory.MemoryReservation;
import dev.skipline.core.type.Representation;
import dev.skipline.core.vector.Batch;
import dev.skipline.core.vector.BatchCursor;
import dev.skipline.engine.partition.PackedRows;
import dev.skipline.engine.plan.GroupSelection;
import dev.skipline.engine.plan.ScanOutput;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Merges partial batches into final ones. Few groups are merged as they arrive, and many groups by
 * partition and in parallel. Not thread-safe.
 */
public final class PartialMerger implements AutoCloseable {
  /** The group count above which partitioning is cheaper than the cache misses of one table. */
  public static final int MAX_UNPARTITIONED_GROUPS = 1 << 16;

  /** The charge for a NUMERIC of up to 38 digits. */
  private static final long OBJECT_VALUE_BYTES = 144;

  private final Supplier<Aggregator> aggregatorFactory;
  private final ScanOutput.Groups output;
  private final MemoryBudget budget;
  private final MemoryReservation resultMemory;
  private final Aggregator aggregator;
  private @Nullable PartitionedPartials partitions;

  public PartialMerger(ScanOutput.Groups output, MemoryBudget budget) {
    this.output = output;
    this.budget = budget;
    resultMemory = new MemoryReservation(budget);
    aggregatorFactory = () -> new Aggregator(output, budget);
    aggregator = aggregatorFactory.get();
  }

  /** Adds a partial batch, which may be retained but is never modified. */
  public void addPartial(Batch partial) {
    if (aggregator.isPacked(partial)) {
      getPartitions().addPacked(partial);
    } else {
      aggregator.mergePartial(partial);
    }
    if (aggregator.getGroupCount() > 2 * MAX_UNPARTITIONED_GROUPS) {
      getPartitions().drainAggregator(aggregator);
    }
    if (partitions != null) {
      partitions.mergeIfRepetitive();
    }
  }

  /** Merges {@code cells} at once. Suits partitions whose groups together fit the CPU cache. */
  public void addCells(List<PackedRows> cells) {
    aggregator.mergeCells(cells);
  }

  /** Returns the memory of the groups that are not partitioned. */
  public long estimateTableBytes() {
    return aggregator.estimateBytes();
  }

  public int getTableGroupCount() {
    return aggregator.getGroupCount();
  }

  /** Removes all groups and results, and keeps the hash table for the next ones. */
  public void clearGroups() {
    aggregator.clearGroups();
    resultMemory.close();
    if (partitions != null) {
      partitions.close();
      partitions = null;
    }
  }

  /** Whether a key may repeat in {@link #buildPartialBatches}. */
  public boolean isPartitioned() {
    return partitions != null;
  }

  private PartitionedPartials getPartitions() {
    if (partitions == null) {
      partitions = new PartitionedPartials(aggregatorFactory, budget);
    }
    return partitions;
  }

  /**
   * Returns the rows added so far, in which a key may repeat. Only one build method may be called.
   */
  public List<Batch> buildPartialBatches() {
    if (partitions == null) {
      return aggregator.buildPartialBatches();
    }
    partitions.drainAggregator(aggregator);
    return partitions.getBatches();
  }

  /** Like {@link #buildPartialBatches}, but merges the partitions first, so that no key repeats. */
  public List<Batch> buildMergedPartialBatches(Runnable checkCancellation) {
    if (partitions == null) {
      return aggregator.buildPartialBatches();
    }
    partitions.drainAggregator(aggregator);
    try (PartitionedPartials merged = new PartitionedPartials(aggregatorFactory, budget)) {
      partitions.mergePartitions(partition -> {
        checkCancellation.run();
        merged.drainAggregator(partition);
      });
      return merged.getBatches();
    }
  }

  public List<Batch> buildFinalBatches(Runnable checkCancellation) {
    return buildFinalBatches(GroupSelection.ALL, checkCancellation);
  }

  /**
   * Returns final batches, in any order, that include the groups of {@code selection}.
   *
   * @param checkCancellation called from several threads; throws to abandon the merge
   */
  public List<Batch> buildFinalBatches(GroupSelection selection, Runnable checkCancellation) {
    long limit = selection.limit();
    GroupFilter filter = new GroupFilter(selection.conjuncts());
    boolean keepsAll = limit > MAX_UNPARTITIONED_GROUPS;
    if (partitions == null && (keepsAll || aggregator.getGroupCount() < 256 + 4 * limit)) {
      return filter.buildMatches(aggregator);
    }
    if (!keepsAll) {
      try (GroupSorter sorter = new GroupSorter(output, filter, selection.order(), limit, budget)) {
        forEachPartition(sorter::addGroups, checkCancellation);
        return sorter.buildFinalBatches();
      }
    }
    List<Batch> results = new ArrayList<>();
    forEachPartition(
        merged -> {
          List<Batch> batches = filter.buildMatches(merged);
          synchronized (this) {
            resultMemory.addBytes(Batch.sumBytes(batches));
            results.addAll(batches);
          }
        },
        checkCancellation);
    return results;
  }

  /**
   * Returns all final groups as {@link Aggregator#openTransientResults} does. Requires that they
   * are not {@link #isPartitioned}.
   */
  public BatchCursor openTransientResults() {
    return aggregator.openTransientResults();
  }

  /**
   * If the result of {@link #buildFinalBatches} may exceed {@code maxBytes}, returns a cursor that
   * builds it one partition at a time and outlives this merger. Otherwise returns null.
   */
  public @Nullable BatchCursor openLargeResult(GroupSelection selection, long maxBytes) {
    PartitionedPartials partials = partitions;
    if (partials == null || selection.limit() <= MAX_UNPARTITIONED_GROUPS) {
      return null;
    }
    partials.drainAggregator(aggregator);
    long groupBytes =
        Stream.concat(
                output.keys().stream().map(Expression::type),
                output.aggregates().stream().map(AggregateCall::type))
            .mapToLong(type ->
                type.getRepresentation() == Representation.OBJECT ? OBJECT_VALUE_BYTES : Long.BYTES)
            .sum();
    if (groupBytes * partials.getRowCount() + Batch.sumBytes(partials.getBatches()) <= maxBytes) {
      return null;
    }
    partitions = null;
    GroupFilter filter = new GroupFilter(selection.conjuncts());
    return partials.openCursor(filter::buildMatches);
  }

  private void forEachPartition(Consumer<Aggregator> consumer, Runnable checkCancellation) {
    if (partitions == null) {
      consumer.accept(aggregator);
      return;
    }
    partitions.drainAggregator(aggregator);
    partitions.mergePartitions(merged -> {
      checkCancellation.run();
      consumer.accept(merged);
    });
  }

  @Override
  public void close() {
    aggregator.close();
    resultMemory.close();
    if (partitions != null) {
      partitions.close();
    }
  }
}
