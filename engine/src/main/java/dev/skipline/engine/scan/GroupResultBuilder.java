package dev.skipline.engine.scan;

import dev.skipline.core.memory.MemoryBudget;
import dev.skipline.core.vector.Batch;
import dev.skipline.engine.aggregate.Aggregator;
import dev.skipline.engine.aggregate.PartialMerger;
import dev.skipline.engine.aggregate.PartitionedPartials;
import dev.skipline.engine.plan.ScanOutput;
import dev.skipline.storage.part.FileId;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Aggregates matching rows into partial batches, with one aggregator for each worker. */
final class GroupResultBuilder implements ResultBuilder {
  /** The most groups for which one large table is cheaper than partitioning repeated keys. */
  private static final int MAX_TABLE_GROUPS = 1 << 19;

  /** Larger batches hold collected values, which a merge on this node would hardly shrink. */
  private static final long MAX_MERGED_BATCH_BYTES = 32 << 20;

  private final Supplier<Aggregator> aggregatorFactory;
  private final boolean allowsPartitions;
  private final MemoryBudget memory;

  /** The groups of the workers that never partitioned theirs. */
  private final List<Batch> partials = new ArrayList<>();

  private int unpartitionedWorkerCount;
  private volatile int maxGroupCount = PartialMerger.MAX_UNPARTITIONED_GROUPS;

  /** Whether a worker has found that keys hardly repeat. */
  private volatile boolean skipsTable;

  private volatile boolean exceedsGroupLimit;
  private @Nullable PartitionedPartials partitions;

  /**
   * Creates a builder of {@code Groups} or {@code MergedGroups}. Unless {@code allowsPartitions} is
   * set, the result has unique keys and is limited as in {@link ScanOutput.LeadingGroups}.
   */
  GroupResultBuilder(ScanOutput output, boolean allowsPartitions, MemoryBudget memory) {
    aggregatorFactory =
        () ->
            output instanceof ScanOutput.Groups groups
                ? new Aggregator(groups, memory)
                : new Aggregator((ScanOutput.MergedGroups) output, memory);
    this.allowsPartitions = allowsPartitions;
    this.memory = memory;
  }

  @Override
  public Collector createCollector(ChunkReader reader) {
    return new GroupCollector(reader);
  }

  @Override
  public boolean exceedsGroupLimit() {
    return exceedsGroupLimit;
  }

  @Override
  public synchronized List<Batch> buildResult(ChunkReader reader, SegmentSource segments) {
    if (exceedsGroupLimit) {
      return List.of();
    }
    if (unpartitionedWorkerCount > 1
        && partitions == null
        && (!allowsPartitions
            || partials.stream()
                .allMatch(partial -> partial.estimateBytes() < MAX_MERGED_BATCH_BYTES))) {
      Aggregator merged = aggregatorFactory.get();
      while (!partials.isEmpty()) {
        Batch partial = partials.removeLast();
        memory.releaseBytes(partial.estimateBytes());
        merged.mergePartial(partial);
      }
      addUnpartitioned(merged);
    }
    if (partitions != null) {
      partials.addAll(partitions.getBatches());
    }
    return partials;
  }

  private void addUnpartitioned(Aggregator aggregator) {
    List<Batch> batches = aggregator.buildPartialBatches();
    aggregator.close();
    batches.forEach(batch -> memory.reserveBytes(batch.estimateBytes()));
    synchronized (this) {
      partials.addAll(batches);
      unpartitionedWorkerCount++;
    }
  }

  private synchronized PartitionedPartials getPartitions() {
    if (partitions == null) {
      partitions = new PartitionedPartials(aggregatorFactory, memory);
    }
    return partitions;
  }

  /**
   * Keeps its table small: groups that outgrow the CPU cache move to the shared partitions. If keys
   * hardly repeated until then, later rows skip the table, and each becomes a group of its own.
   */
  private final class GroupCollector implements Collector {
    private final ChunkReader reader;
    private final Aggregator aggregator = aggregatorFactory.get();
    private ChunkAggregator chunkAggregator;
    private long rowCount;

    GroupCollector(ChunkReader reader) {
      this.reader = reader;
      aggregator.allowDuplicateKeys(skipsTable);
      chunkAggregator = new ChunkAggregator(aggregator, reader);
    }

    @Override
    public void collectRows(FileId segmentId, RowSelection selection) {
      chunkAggregator.addRows(selection);
      rowCount += selection.countRows();
      int groupCount = aggregator.getGroupCount();
      if (!allowsPartitions && groupCount > ScanOutput.LeadingGroups.MAX_GROUP_COUNT) {
        exceedsGroupLimit = true;
      }
      if (!allowsPartitions || groupCount < selectGroupLimit((double) rowCount / groupCount)) {
        return;
      }
      chunkAggregator.flushStates();
      long totalGroupCount = moveToPartitions();
      if (totalGroupCount >= 0 && totalGroupCount < MAX_TABLE_GROUPS / 2) {
        maxGroupCount = MAX_TABLE_GROUPS;
      }
      skipsTable = maxGroupCount < MAX_TABLE_GROUPS && rowCount < 2L * groupCount;
      aggregator.allowDuplicateKeys(skipsTable);
      chunkAggregator = new ChunkAggregator(aggregator, reader);
      rowCount = 0;
    }

    private int selectGroupLimit(double rowsPerGroup) {
      if (rowsPerGroup > 4) {
        return MAX_TABLE_GROUPS;
      }
      // One chunk of almost unique keys is evidence enough, except in a rollup, where keys repeat
      // only from one time bucket to the next.
      return rowsPerGroup < 1.3 && !skipsTable && !aggregator.mergesInput()
          ? maxGroupCount / 2
          : maxGroupCount;
    }

    private long moveToPartitions() {
      PartitionedPartials shared = getPartitions();
      shared.drainAggregator(aggregator);
      return shared.mergeIfRepetitive();
    }

    @Override
    public void flushRows() {
      if (exceedsGroupLimit) {
        aggregator.close();
        return;
      }
      chunkAggregator.flushStates();
      if (skipsTable) {
        moveToPartitions();
      }
      addUnpartitioned(aggregator);
    }
  }
}
