package dev.skipline.ingest.worker;

import dev.skipline.core.error.SqlException;
import dev.skipline.core.error.SqlState;
import dev.skipline.rpc.NodeAddress;

/**
 * A failed node had runs that no other node can reproduce exactly. Their sources are stored, so a
 * new {@link StoredShuffle} can succeed.
 */
public final class LostRunsException extends SqlException {
  private static final long serialVersionUID = 1;

  LostRunsException(NodeAddress node) {
    super(SqlState.CLUSTER_UNAVAILABLE, "cannot fetch sorted rows from " + node);
  }
}
