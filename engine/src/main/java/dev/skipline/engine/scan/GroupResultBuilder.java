package dev.skipline.engine.scan;

import dev.skipline.core.memory.MemoryBudget;
import dev.skipline.core.vector.Batch;
import dev.skipline.engine.aggregate.Aggregator;
import dev.skipline.engine.aggregate.PartialMerger;
import dev.skipline.engine.plan.ScanOptions;
import dev.skipline.engine.plan.ScanOutput;
import dev.skipline.engine.radix.RadixAggregation;
import dev.skipline.storage.part.FileId;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Aggregates matching rows into partial batches. Each worker has a hash table, until the groups of
 * one outgrow the CPU cache. From then on, all workers share a {@link RadixAggregation}.
 */
final class GroupResultBuilder implements ResultBuilder {
  /** The most groups for which one large table is cheaper than partitioning repeated keys. */
  private static final int MAX_TABLE_GROUPS = 1 << 19;

  /** Larger batches hold collected values, which a merge on this node would hardly shrink. */
  private static final long MAX_MERGED_BATCH_BYTES = 32 << 20;

  private final ScanOutput output;
  private final boolean allowsPartitions;
  private final boolean compactsText;
  private final MemoryBudget memory;

  /** The groups of the workers that never partitioned theirs. */
  private final List<Batch> partials = new ArrayList<>();

  private int unpartitionedWorkerCount;
  private volatile boolean exceedsGroupLimit;
  private volatile @Nullable RadixAggregation partitions;

  /**
   * Creates a builder of {@code Groups} or {@code MergedGroups}. Unless {@code allowsPartitions} is
   * set, the result has unique keys and is limited as in {@link ScanOutput.LeadingGroups}.
   */
  GroupResultBuilder(ScanOutput output, boolean allowsPartitions, ScanOptions options) {
    this.output = output;
    this.allowsPartitions = allowsPartitions;
    compactsText = options.compactsText();
    memory = options.memory();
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
      Aggregator merged = Aggregator.create(output, memory);
      while (!partials.isEmpty()) {
        Batch partial = partials.removeLast();
        memory.releaseBytes(partial.estimateBytes());
        merged.mergePartial(partial);
      }
      addUnpartitioned(merged);
    }
    RadixAggregation finished = partitions;
    if (finished != null) {
      partials.addAll(finished.takeResults());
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

  private synchronized RadixAggregation getPartitions() {
    RadixAggregation shared = partitions;
    if (shared == null) {
      shared = new RadixAggregation(output, compactsText, memory);
      partitions = shared;
    }
    return shared;
  }

  private final class GroupCollector implements Collector {
    private final ChunkReader reader;
    private final Aggregator aggregator = Aggregator.create(output, memory);
    private final ChunkAggregator chunkAggregator;
    private @Nullable ChunkScatterer scatterer;
    private long rowCount;

    GroupCollector(ChunkReader reader) {
      this.reader = reader;
      chunkAggregator = new ChunkAggregator(aggregator, reader);
    }

    @Override
    public void collectRows(FileId segmentId, RowSelection selection) {
      if (partitions != null || hasOutgrownTable()) {
        moveToPartitions().addRows(selection);
        return;
      }
      chunkAggregator.addRows(selection);
      rowCount += selection.countRows();
      if (!allowsPartitions
          && aggregator.getGroupCount() > ScanOutput.LeadingGroups.MAX_GROUP_COUNT) {
        exceedsGroupLimit = true;
      }
    }

    private boolean hasOutgrownTable() {
      int groupCount = aggregator.getGroupCount();
      return allowsPartitions && groupCount >= selectGroupLimit((double) rowCount / groupCount);
    }

    private int selectGroupLimit(double rowsPerGroup) {
      if (rowsPerGroup > 4) {
        return MAX_TABLE_GROUPS;
      }
      // One chunk of almost unique keys is evidence enough, except in a rollup, where keys repeat
      // only from one time bucket to the next.
      return PartialMerger.MAX_UNPARTITIONED_GROUPS
          / (rowsPerGroup < 1.3 && !aggregator.mergesInput() ? 2 : 1);
    }

    private ChunkScatterer moveToPartitions() {
      if (scatterer == null) {
        scatterer = new ChunkScatterer(getPartitions(), reader);
        chunkAggregator.flushStates();
        scatterer.addGroups(aggregator);
        aggregator.close();
      }
      return scatterer;
    }

    @Override
    public void flushRows() {
      if (exceedsGroupLimit) {
        aggregator.close();
      } else if (partitions != null || hasOutgrownTable()) {
        moveToPartitions().finishRows();
      } else {
        chunkAggregator.flushStates();
        addUnpartitioned(aggregator);
      }
    }
  }
}
