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
    ColumnReader key = reader.getColumn(output.key());
    long[] buffer = new long[RowBlock.MAX_ROWS];
    return new Collector() {
      @Override
      public void collectRows(FileId segmentId, RowSelection selection) {
        selection.retainRows(block ->
            BucketBounds.testMembership(key.readTransient(block), output.buckets(), buffer));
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
