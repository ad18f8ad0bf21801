package dev.skipline.storage.part;

import it.unimi.dsi.fastutil.HashCommon;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/**
 * A segment or manifest, and the storage nodes that hold it.
 *
 * @param checksum CRC32C of the whole file
 * @param replicas storage node IDs
 */
public record StoredFile(FileId id, long byteCount, int checksum, List<Integer> replicas) {
  /** Returns the index of the replica that readers prefer, so that only one caches the file. */
  public int getHomeIndex() {
    return Math.floorMod(HashCommon.mix(id.hashCode()), Math.max(1, replicas.size()));
  }

  /** Returns this file with its replicas rotated so that {@code nodeId} is the home replica. */
  public StoredFile withHomeReplica(int nodeId) {
    List<Integer> rotated = new ArrayList<>(replicas);
    Collections.rotate(rotated, getHomeIndex() - replicas.indexOf(nodeId));
    return withReplicas(rotated);
  }

  public StoredFile withReplicas(List<Integer> nodeIds) {
    return new StoredFile(id, byteCount, checksum, List.copyOf(nodeIds));
  }
}
