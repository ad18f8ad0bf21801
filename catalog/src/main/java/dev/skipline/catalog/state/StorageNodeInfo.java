package dev.skipline.catalog.state;

import dev.skipline.rpc.NodeAddress;
import org.jspecify.annotations.Nullable;

/**
 * A registered storage node.
 *
 * @param id never reused; it survives restarts and the loss of the disk
 * @param draining whether the node is giving up its files in order to leave the cluster
 * @param hasNewDisk whether the node began with an empty directory that is not accepted yet. That
 *     may be the mount point of a missing volume, which would later hide the files written to it.
 * @param directory null if the node last registered under a release that did not report it
 * @param capacityBytes roughly the bytes of its replicas plus its usable space; 0 if unknown
 */
public record StorageNodeInfo(
    int id,
    NodeAddress address,
    String zone,
    NodeHealth health,
    boolean draining,
    boolean hasNewDisk,
    @Nullable NodeDirectory directory,
    long capacityBytes) {
  public StorageNodeInfo(
      int id, NodeAddress address, String zone, NodeHealth health, boolean draining) {
    this(id, address, zone, health, draining, false, null, 0);
  }

  StorageNodeInfo copyWith(NodeHealth newHealth, boolean isDraining) {
    return new StorageNodeInfo(
        id, address, zone, newHealth, isDraining, hasNewDisk, directory, capacityBytes);
  }

  StorageNodeInfo withCapacity(long byteCount) {
    return new StorageNodeInfo(
        id, address, zone, health, draining, hasNewDisk, directory, byteCount);
  }

  StorageNodeInfo acceptDisk() {
    return new StorageNodeInfo(
        id,
        address,
        zone,
        health,
        draining,
        false,
        directory == null ? null : directory.markAccepted(),
        capacityBytes);
  }

  /** Returns whether the node's new disk is evidently the mount point of a missing volume. */
  public boolean lacksVolume() {
    return directory != null && directory.lacksVolume();
  }

  public boolean isLive() {
    return health != NodeHealth.DOWN;
  }

  /** Returns whether new files may be placed on the node. */
  public boolean isWritable() {
    return isRepairable() && !hasNewDisk;
  }

  /** Returns whether the node's own lost replicas may be copied back to it. */
  public boolean isRepairable() {
    return health == NodeHealth.UP && !draining;
  }
}
