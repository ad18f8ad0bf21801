package dev.skipline.engine.aggregate;

import dev.skipline.core.type.DataType;
import dev.skipline.core.vector.Batch;
import dev.skipline.engine.memory.MemoryBudget;
import dev.skipline.engine.plan.ScanOutput;
import dev.skipline.engine.plan.SortKey;
import dev.skipline.engine.sort.Sorter;
import dev.skipline.engine.vector.Vectors;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Merges partial batches into final ones. Few groups are merged as they arrive, and many groups by
 * partition and in parallel. Not thread-safe.
 */
public final class PartialMerger implements AutoCloseable {
  /** The group count above which partitioning is cheaper than the cache misses of one table. */
  public static final int MAX_UNPARTITIONED_GROUPS = 1 << 16;

  private final Supplier<Aggregator> aggregatorFactory;
  private final ScanOutput.Groups output;
  private final MemoryBudget budget;
  private Aggregator aggregator;
  private @Nullable PartitionedPartials partitions;

  public PartialMerger(ScanOutput.Groups output, MemoryBudget budget) {
    this.output = output;
    this.budget = budget;
    aggregatorFactory = () -> new Aggregator(output, budget);
    aggregator = aggregatorFactory.get();
  }

  /** Adds a partial batch, which may be retained but is never modified. */
  public void addPartial(Batch partial) {
    if (partitions == null || !partitions.offerPartial(partial)) {
      aggregator.mergePartial(partial);
    }
    if (aggregator.getGroupCount() > MAX_UNPARTITIONED_GROUPS) {
      if (partitions == null) {
        partitions =
            new PartitionedPartials(aggregatorFactory, aggregator.getKeys().size(), budget);
      }
      partitions.drainAggregator(aggregator);
      aggregator = aggregatorFactory.get();
    }
    if (partitions != null) {
      partitions.mergeIfRepetitive();
    }
  }

  /**
   * Returns the rows added so far, in which a key may repeat. Only one build method may be called.
   */
  public List<Batch> buildPartialBatches() {
    if (partitions == null) {
      return aggregator.buildPartialBatches();
    }
    partitions.drainAggregator(aggregator);
    return partitions.listBatches();
  }

  public List<Batch> buildFinalBatches(Runnable checkCancellation) {
    return buildFinalBatches(List.of(), ScanOutput.NO_LIMIT, checkCancellation);
  }

  /**
   * Returns final batches, in any order, that include the first {@code limit} groups in {@code
   * order}.
   *
   * @param checkCancellation called from several threads; throws to abandon the merge
   */
  public List<Batch> buildFinalBatches(
      List<SortKey> order, long limit, Runnable checkCancellation) {
    if (partitions == null) {
      return aggregator.buildFinalBatches();
    }
    partitions.drainAggregator(aggregator);
    if (limit > MAX_UNPARTITIONED_GROUPS || PartialPartitioner.splitsByValue(output)) {
      partitions.mergePartitions(Aggregator::buildFinalBatches, checkCancellation);
      return partitions.listBatches();
    }
    List<DataType> types = Vectors.getTypes(output.keys());
    output.aggregates().forEach(call -> types.add(call.type()));
    try (Sorter sorter = new Sorter(types, order, limit, budget)) {
      partitions.mergePartitions(
          merged -> {
            List<Batch> batches = merged.buildFinalBatches();
            synchronized (sorter) {
              batches.forEach(sorter::addBatch);
            }
            return List.of();
          },
          checkCancellation);
      return sorter.buildBatches();
    }
  }

  @Override
  public void close() {
    aggregator.close();
    if (partitions != null) {
      partitions.close();
    }
  }
}
