package dev.skipline.engine.scan;

import dev.skipline.core.memory.MemoryBudget;
import dev.skipline.core.vector.Batch;
import dev.skipline.core.vector.LongVector;
import dev.skipline.engine.partition.BucketBounds;
import dev.skipline.engine.plan.RunBuckets;
import dev.skipline.engine.plan.ScanOutput;
import dev.skipline.storage.part.FileId;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Computes {@link ScanOutput.GroupBounds}, with one array of bounds for each worker. */
final class BucketBoundsBuilder implements ResultBuilder {
  private final ScanOutput.GroupBounds output;
  private final MemoryBudget memory;
  private @Nullable BucketBounds total;

  BucketBoundsBuilder(ScanOutput.GroupBounds output, MemoryBudget memory) {
    this.output = output;
    this.memory = memory;
  }

  @Override
  public Collector createCollector(ChunkReader reader) {
    memory.reserveBytes((long) Float.BYTES * output.bucketCount());
    BucketBounds bounds = new BucketBounds(output.bucketCount());
    RunBuckets runs = output.runs();
    Consumer<RowSelection> adder =
        runs != null
            ? new RunBoundsCollector(output, runs, bounds, reader)::addRows
            : createHashAdder(bounds, reader);
    return new Collector() {
      @Override
      public void collectRows(FileId segmentId, RowSelection selection) {
        adder.accept(selection);
      }

      @Override
      public void flushRows() {
        addBounds(bounds);
      }
    };
  }

  private Consumer<RowSelection> createHashAdder(BucketBounds bounds, ChunkReader reader) {
    KeyHasher keys = new KeyHasher(output.keys(), reader);
    ChunkExpression weight = new ChunkExpression(output.weight(), reader);
    BlockSplitter splitter =
        BlockSplitter.forExpressions(
            Stream.concat(keys.listExpressions().stream(), Stream.of(weight)).toList());
    float nullWeight = output.nullsFirst() ? Float.POSITIVE_INFINITY : 0;
    boolean countsRows = output.countsRows();
    return selection -> {
      int rowCount = selection.countRows();
      keys.prepareChunk(rowCount);
      weight.prepareChunk(rowCount);
      selection.forEachBlock(
          splitter,
          block -> {
            long[] hashes = keys.hashRows(block);
            if (countsRows) {
              bounds.countRows(hashes, block.getCount());
            } else {
              bounds.addRows(hashes, (LongVector) weight.readTransient(block), nullWeight);
            }
          });
    };
  }

  private synchronized void addBounds(BucketBounds bounds) {
    if (total == null) {
      total = bounds;
    } else {
      total.addBounds(bounds);
    }
  }

  @Override
  public synchronized List<Batch> buildResult(ChunkReader reader, SegmentSource segments) {
    return total == null ? List.of() : List.of(total.serialize());
  }
}
