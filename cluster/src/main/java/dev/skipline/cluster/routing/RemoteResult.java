package dev.skipline.cluster.routing;

import dev.skipline.cluster.read.ReadProtocol;
import dev.skipline.planner.access.ScanTask;
import java.util.List;

/** The partial aggregates of {@code tasks}, held on the node that computed them. */
record RemoteResult(RoutedNode node, ReadProtocol.Held held, List<ScanTask> tasks) {
  ReadProtocol.Source toSource(int resultIndex) {
    return new ReadProtocol.Source(node.address, held.resultId(), resultIndex);
  }
}
