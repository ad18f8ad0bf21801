package dev.skipline.engine.scan;

import dev.skipline.core.vector.Batch;
import dev.skipline.engine.aggregate.Aggregator;
import dev.skipline.engine.memory.MemoryBudget;
import dev.skipline.storage.part.FileId;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;

/** Aggregates matching rows into partial batches, with one aggregator for each lane. */
final class GroupResultBuilder implements ResultBuilder {
  /** Lanes with more groups than this share few of them, so the broker alone merges them. */
  private static final int MAX_MERGED_ROWS_PER_LANE = 1 << 16;

  private final Supplier<Aggregator> aggregatorFactory;
  private final MemoryBudget memory;
  private final List<Batch> partials = new ArrayList<>();
  private int laneCount;
  private long rowCount;

  GroupResultBuilder(Supplier<Aggregator> aggregatorFactory, MemoryBudget memory) {
    this.aggregatorFactory = aggregatorFactory;
    this.memory = memory;
  }

  @Override
  public Collector createCollector(ChunkReader reader) {
    Aggregator aggregator = aggregatorFactory.get();
    ChunkAggregator chunkAggregator = new ChunkAggregator(aggregator, reader);
    return new Collector() {
      @Override
      public void collectRows(FileId segmentId, RowSelection selection) {
        chunkAggregator.addRows(selection);
      }

      @Override
      public void flushRows() {
        addPartials(drainAggregator(aggregator));
      }
    };
  }

  private List<Batch> drainAggregator(Aggregator aggregator) {
    List<Batch> batches = aggregator.buildPartialBatches();
    aggregator.close();
    batches.forEach(batch -> memory.reserveBytes(batch.estimateBytes()));
    return batches;
  }

  private synchronized void addPartials(List<Batch> batches) {
    partials.addAll(batches);
    batches.forEach(batch -> rowCount += batch.rowCount());
    laneCount++;
  }

  @Override
  public synchronized List<Batch> buildResult(ChunkReader reader, SegmentSource segments) {
    if (laneCount <= 1 || rowCount > (long) laneCount * MAX_MERGED_ROWS_PER_LANE) {
      return partials;
    }
    Aggregator merged = aggregatorFactory.get();
    while (!partials.isEmpty()) {
      Batch partial = partials.removeLast();
      merged.mergePartial(partial);
      memory.releaseBytes(partial.estimateBytes());
    }
    return drainAggregator(merged);
  }
}
