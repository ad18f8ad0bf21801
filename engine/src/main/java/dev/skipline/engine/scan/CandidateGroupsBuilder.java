package dev.skipline.engine.scan;

import dev.skipline.core.vector.Batch;
import dev.skipline.engine.partition.BucketBounds;
import dev.skipline.engine.plan.ScanOutput;
import dev.skipline.storage.part.FileId;
import java.util.List;

/** Passes {@code groups} only the rows whose key is in one of the selected hash buckets. */
record CandidateGroupsBuilder(ScanOutput.CandidateGroups output, ResultBuilder groups)
    implements ResultBuilder {
  @Override
  public Collector createCollector(ChunkReader reader) {
    Collector collector = groups.createCollector(reader);
    long[] buckets = BucketBounds.toBitmap(output.bucketGaps(), output.bucketCount());
    KeyHasher keys = new KeyHasher(output.groups().keys(), reader);
    BlockSplitter splitter = BlockSplitter.forExpressions(keys.listExpressions());
    boolean[] flags = new boolean[RowBlock.MAX_ROWS + Long.SIZE];
    ScanWorkerMemory.Charge charge = reader.getMemory().createCharge();
    return new Collector() {
      @Override
      public void collectRows(FileId segmentId, RowSelection selection) {
        charge.declareBytes((long) Long.BYTES * buckets.length);
        keys.prepareChunk(selection.countRows());
        selection.retainFlaggedRows(
            splitter,
            block -> {
              BucketBounds.testMembership(keys.hashRows(block), block.getCount(), buckets, flags);
              return flags;
            });
        if (!selection.isEmpty()) {
          collector.collectRows(segmentId, selection);
        }
      }

      @Override
      public void flushRows() {
        collector.flushRows();
      }
    };
  }

  @Override
  public List<Batch> buildResult(ChunkReader reader, SegmentSource segments) {
    return groups.buildResult(reader, segments);
  }
}
