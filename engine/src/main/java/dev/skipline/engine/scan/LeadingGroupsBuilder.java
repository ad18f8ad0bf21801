package dev.skipline.engine.scan;

import dev.skipline.core.vector.Batch;
import dev.skipline.engine.aggregate.TruncatedPartials;
import dev.skipline.engine.plan.GroupRanking;
import java.util.List;

/** Computes {@link ScanOutput.LeadingGroups} from all {@code groups}, whose keys must be unique. */
record LeadingGroupsBuilder(GroupRanking ranking, ResultBuilder groups, long rowCount)
    implements ResultBuilder {
  @Override
  public Collector createCollector(ChunkReader reader) {
    return groups.createCollector(reader);
  }

  @Override
  public List<Batch> buildResult(ChunkReader reader, SegmentSource segments) {
    return TruncatedPartials.truncatePartials(
        groups.buildResult(reader, segments), ranking, rowCount);
  }

  @Override
  public boolean exceedsGroupLimit() {
    return groups.exceedsGroupLimit();
  }
}
