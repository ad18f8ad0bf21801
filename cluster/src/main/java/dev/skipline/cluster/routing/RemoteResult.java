package dev.skipline.cluster.routing;

import dev.skipline.cluster.read.ReadProtocol;
import dev.skipline.core.error.SqlException;
import dev.skipline.core.error.SqlState;
import dev.skipline.planner.access.ScanTask;
import java.util.List;

/** The partial aggregates of {@code tasks}, held on the node that computed them. */
record RemoteResult(RoutedNode node, ReadProtocol.Held held, List<ScanTask> tasks) {
  /** The broker checks this too, because the merging nodes may be as silent as the source. */
  boolean isLost(Router router) {
    return router.getClient().getSilenceNanos(node.address)
        > ReadProtocol.MAX_SOURCE_SILENCE.toNanos();
  }

  SqlException createLossError() {
    return SqlException.of(SqlState.CLUSTER_UNAVAILABLE, "node %s is silent", node.address);
  }

  ReadProtocol.Source toSource(int resultIndex) {
    return new ReadProtocol.Source(node.address, held.resultId(), resultIndex);
  }
}
