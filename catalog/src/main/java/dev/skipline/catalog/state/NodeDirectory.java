package dev.skipline.catalog.state;

import org.jspecify.annotations.Nullable;

/**
 * The data directory with which a storage node last registered.
 *
 * @param processId identifies the process that registered
 * @param depth the number of names in the directory's path from the root of its own file system;
 *     null if the operating system does not tell
 * @param lacksVolume whether the directory is new and deeper than the node's earlier one, as it is
 *     when it lies under a mount point whose volume is not mounted
 */
public record NodeDirectory(long processId, @Nullable Integer depth, boolean lacksVolume) {
  /** Returns this directory, which began empty, as the successor of {@code earlier}. */
  NodeDirectory succeedDirectory(NodeDirectory earlier) {
    boolean isUnderMountPoint =
        depth != null
            && earlier.depth != null
            && (earlier.lacksVolume ? depth >= earlier.depth : depth > earlier.depth);
    return new NodeDirectory(processId, depth, isUnderMountPoint);
  }

  NodeDirectory markAccepted() {
    return new NodeDirectory(processId, depth, false);
  }
}
