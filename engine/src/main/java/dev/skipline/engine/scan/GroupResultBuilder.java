package dev.skipline.engine.scan;

import dev.skipline.core.memory.MemoryBudget;
import dev.skipline.core.vector.Batch;
import dev.skipline.engine.aggregate.Aggregator;
import dev.skipline.engine.aggregate.PartialMerger;
import dev.skipline.engine.aggregate.StateType;
import dev.skipline.engine.group.GroupCounts;
import dev.skipline.engine.plan.ScanOptions;
import dev.skipline.engine.plan.ScanOutput;
import dev.skipline.engine.radix.RadixAggregation;
import dev.skipline.storage.encoding.ColumnChunk;
import dev.skipline.storage.part.FileId;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Aggregates matching rows into partial batches. Each worker has a hash table, whose groups move to
 * a shared {@link RadixAggregation} when they outgrow the CPU cache. Unless the table has removed
 * most rows, all later rows go there directly.
 */
final class GroupResultBuilder implements ResultBuilder {
  /** The most groups for which one table is cheaper than partitioning their rows. */
  private static final int MAX_TABLE_GROUPS = 1 << 18;

  /** With so many rows per group, a table that is emptied now and then still pays. */
  private static final int MIN_ROWS_PER_GROUP = 6;

  /**
   * Fewer groups outgrow the cache too if their sets or lists keep most rows: when the table grows
   * by these bytes per row although few rows have new keys.
   */
  private static final int MIN_COLLECTED_ROW_BYTES = 2;

  private static final double MAX_SETTLED_NEW_SHARE = 0.25;
  private static final int MIN_LARGE_GROUPS = 2048;

  /** Sets take values as words and in bulk, which costs less than to scatter their rows. */
  private static final int MIN_LARGE_SET_GROUPS = PartialMerger.MAX_UNPARTITIONED_GROUPS;

  private static final long MIN_COLLECTED_BYTES = 4 << 20;

  /** So do wide groups that hardly repeat, at this size. */
  private static final long MAX_UNIQUE_TABLE_BYTES = 16 << 20;

  /** A table gets at most about this many key values before its size is checked. */
  private static final int MAX_PIECE_VALUES = 1 << 20;

  /** Larger batches hold collected values, which a merge on this node would hardly shrink. */
  private static final long MAX_MERGED_BATCH_BYTES = 32 << 20;

  /**
   * Nor would it shrink sets and lists of this total size, unless each worker has found repeats.
   */
  private static final long MIN_UNMERGED_BYTES = 128 << 10;

  private static final int MIN_ROWS_PER_MERGED_BYTE = 2;

  private final ScanOutput output;
  private final boolean allowsPartitions;
  private final boolean compactsText;
  private final int featureLevel;
  private final MemoryBudget memory;

  /** The groups of the workers that never partitioned theirs. */
  private final List<Batch> partials = new ArrayList<>();

  private int unpartitionedWorkerCount;
  private long unpartitionedRowCount;
  private boolean collectsValues;
  private volatile boolean exceedsGroupLimit;
  private volatile boolean skipsTables;
  private volatile @Nullable RadixAggregation partitions;

  /**
   * Creates a builder of {@code Groups} or {@code MergedGroups}. Unless {@code allowsPartitions} is
   * set, the result has unique keys and is limited as in {@link ScanOutput.LeadingGroups}.
   */
  GroupResultBuilder(ScanOutput output, boolean allowsPartitions, ScanOptions options) {
    this.output = output;
    this.allowsPartitions = allowsPartitions;
    compactsText = options.compactsText();
    featureLevel = options.featureLevel();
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
        && (!allowsPartitions || repaysMerge())) {
      Aggregator merged = createAggregator();
      while (!partials.isEmpty()) {
        Batch partial = partials.removeLast();
        memory.releaseBytes(partial.estimateBytes());
        merged.mergePartial(partial);
      }
      addUnpartitioned(merged, 0);
    }
    RadixAggregation finished = partitions;
    if (finished != null) {
      partials.addAll(finished.takeResults());
    }
    return partials;
  }

  private Aggregator createAggregator() {
    return Aggregator.create(output, memory).setFeatureLevel(featureLevel);
  }

  private boolean repaysMerge() {
    long byteCount = Batch.sumBytes(partials);
    return partials.stream().allMatch(partial -> partial.estimateBytes() < MAX_MERGED_BATCH_BYTES)
        && (!collectsValues
            || byteCount < MIN_UNMERGED_BYTES
            || byteCount < unpartitionedRowCount / MIN_ROWS_PER_MERGED_BYTE);
  }

  private void addUnpartitioned(Aggregator aggregator, long rowCount) {
    List<Batch> batches = aggregator.buildPartialBatches();
    aggregator.close();
    batches.forEach(batch -> memory.reserveBytes(batch.estimateBytes()));
    synchronized (this) {
      partials.addAll(batches);
      unpartitionedWorkerCount++;
      unpartitionedRowCount += rowCount;
      collectsValues = aggregator.hasUnboundedState();
    }
  }

  private synchronized RadixAggregation getPartitions() {
    RadixAggregation shared = partitions;
    if (shared == null) {
      shared = new RadixAggregation(output, compactsText, featureLevel, memory);
      partitions = shared;
    }
    return shared;
  }

  private final class GroupCollector implements Collector {
    private final ChunkReader reader;
    private Aggregator aggregator = createAggregator();
    private ChunkAggregator chunkAggregator;
    private @Nullable ChunkScatterer scatterer;

    /** The rows in the table, and its rows, groups and bytes when the current sample began. */
    private long rowCount;

    private long sampleStartRowCount;
    private int sampleStartGroupCount;
    private long sampleStartBytes;

    GroupCollector(ChunkReader reader) {
      this.reader = reader;
      chunkAggregator = new ChunkAggregator(aggregator, reader);
    }

    @Override
    public void collectRows(FileId segmentId, RowSelection selection) {
      int piecePageCount =
          MAX_PIECE_VALUES / ColumnChunk.PAGE_ROWS / Math.max(1, aggregator.getKeys().size());
      if (!allowsPartitions || skipsTables || piecePageCount >= Long.SIZE) {
        addRows(selection);
        return;
      }
      RowSelection piece = new RowSelection();
      for (long pages = selection.getPages(); pages != 0; ) {
        long piecePages = Long.expand(-1L >>> -Math.max(1, piecePageCount), pages);
        pages &= ~piecePages;
        piece.copyPages(selection, piecePages);
        addRows(piece);
      }
    }

    private void addRows(RowSelection selection) {
      if (skipsTables) {
        moveGroups().addRows(selection);
        return;
      }
      chunkAggregator.addRows(selection);
      rowCount += selection.countRows();
      int groupCount = aggregator.getGroupCount();
      if (!allowsPartitions) {
        if (groupCount > ScanOutput.LeadingGroups.MAX_GROUP_COUNT) {
          exceedsGroupLimit = true;
        }
      } else if (groupCount >= MIN_LARGE_GROUPS
          && rowCount < 2L * groupCount
          && aggregator.estimateBytes() >= MAX_UNIQUE_TABLE_BYTES) {
        skipsTables = true;
        moveGroups();
      } else if (rowCount - sampleStartRowCount >= GroupCounts.MIN_SAMPLE_ROWS) {
        evaluateSample();
      }
    }

    private void evaluateSample() {
      int groupCount = aggregator.getGroupCount();
      long byteCount = aggregator.estimateBytes();
      long sampleRowCount = rowCount - sampleStartRowCount;
      double newShare = (double) (groupCount - sampleStartGroupCount) / sampleRowCount;
      boolean collectsRows =
          groupCount >= (collectsOnlySets() ? MIN_LARGE_SET_GROUPS : MIN_LARGE_GROUPS)
              && newShare < MAX_SETTLED_NEW_SHARE
              && byteCount - sampleStartBytes >= MIN_COLLECTED_ROW_BYTES * sampleRowCount
              && byteCount >= MIN_COLLECTED_BYTES
              && aggregator.hasUnboundedState();
      // The keys of a rollup repeat only from one time bucket to the next.
      int minGroupCount =
          PartialMerger.MAX_UNPARTITIONED_GROUPS / (aggregator.mergesInput() ? 1 : 2);
      boolean hasManyGroups =
          groupCount >= minGroupCount
              && GroupCounts.estimateTotal(sampleStartGroupCount, groupCount, sampleRowCount)
                  >= MAX_TABLE_GROUPS;
      sampleStartRowCount = rowCount;
      sampleStartGroupCount = groupCount;
      sampleStartBytes = byteCount;
      if (collectsRows || hasManyGroups) {
        if (collectsRows || rowCount < (long) MIN_ROWS_PER_GROUP * groupCount) {
          skipsTables = true;
        }
        moveGroups();
      }
    }

    private boolean collectsOnlySets() {
      return IntStream.range(0, aggregator.getInputs().size())
          .mapToObj(aggregator::getStateType)
          .filter(StateType::isUnbounded)
          .allMatch(type -> type.kind() == StateType.Kind.DISTINCT_VALUES && !type.boxed());
    }

    /** Empties the table into the partitions, and returns their entry for further rows. */
    private ChunkScatterer moveGroups() {
      ChunkScatterer opened =
          scatterer == null ? new ChunkScatterer(getPartitions(), reader) : scatterer;
      scatterer = opened;
      if (rowCount > 0) {
        chunkAggregator.flushStates();
        opened.addGroups(aggregator);
        aggregator.close();
        aggregator = createAggregator();
        chunkAggregator = new ChunkAggregator(aggregator, reader);
        rowCount = 0;
        sampleStartRowCount = 0;
        sampleStartGroupCount = 0;
        sampleStartBytes = 0;
      }
      return opened;
    }

    @Override
    public void flushRows() {
      if (exceedsGroupLimit) {
        aggregator.close();
        return;
      }
      chunkAggregator.flushStates();
      if (partitions != null
          || (allowsPartitions
              && aggregator.getGroupCount() >= PartialMerger.MAX_UNPARTITIONED_GROUPS)) {
        moveGroups().finishRows();
      } else {
        addUnpartitioned(aggregator, rowCount);
      }
    }
  }
}
