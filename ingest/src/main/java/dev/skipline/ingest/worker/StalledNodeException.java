package dev.skipline.ingest.worker;

import dev.skipline.core.error.SqlException;
import dev.skipline.core.error.SqlState;
import dev.skipline.rpc.NodeAddress;

/** A call was abandoned because it depends on a node that its write has just excluded. */
final class StalledNodeException extends SqlException {
  private static final long serialVersionUID = 1;

  StalledNodeException(NodeAddress node) {
    super(
        SqlState.CLUSTER_UNAVAILABLE, "node " + node + " does not answer pings, or its disk hangs");
  }
}
