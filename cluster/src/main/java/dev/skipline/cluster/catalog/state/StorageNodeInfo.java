package dev.skipline.cluster.catalog.state;

import dev.skipline.cluster.rpc.NodeAddress;

/**
 * A registered storage node.
 *
 * @param id never reused; it survives restarts and the loss of the disk
 * @param draining whether the node is giving up its files in order to leave the cluster
 */
public record StorageNodeInfo(
    int id, NodeAddress address, String zone, NodeHealth health, boolean draining) {
  public boolean isLive() {
    return health != NodeHealth.DOWN;
  }

  /** Returns whether new files may be placed on the node. */
  public boolean isWritable() {
    return health == NodeHealth.UP && !draining;
  }
}
