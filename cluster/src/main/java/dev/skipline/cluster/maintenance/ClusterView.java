package dev.skipline.cluster.maintenance;

import dev.skipline.cluster.catalog.state.CatalogState;
import dev.skipline.storage.part.FileId;
import dev.skipline.storage.part.StoredFile;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntFunction;

/** A catalog state together with what the leader has observed of the nodes and their files. */
final class ClusterView {
  private final CatalogState state;
  private final Outage[] outages;
  private final Map<Integer, Set<FileId>> lostFilesByNode;
  private final Map<Integer, Set<FileId>> tombstonedFilesByNode = new HashMap<>();

  /** {@code lostFilesByNode} holds the assigned files that are missing or damaged. */
  ClusterView(
      CatalogState state,
      IntFunction<Duration> getSilence,
      Map<Integer, Set<FileId>> lostFilesByNode) {
    this.state = state;
    this.lostFilesByNode = lostFilesByNode;
    outages = Outage.classifyNodes(state, getSilence);
  }

  CatalogState getState() {
    return state;
  }

  Outage getOutage(int nodeId) {
    return outages[nodeId];
  }

  boolean hasSameNodes(ClusterView other) {
    return state.nodes().equals(other.state.nodes()) && Arrays.equals(outages, other.outages);
  }

  List<Integer> listIntactReplicas(StoredFile file) {
    List<Integer> intact = new ArrayList<>(file.replicas().size());
    for (Integer nodeId : file.replicas()) {
      if (outages[nodeId] == Outage.NONE
          && !lostFilesByNode.getOrDefault(nodeId, Set.of()).contains(file.id())) {
        intact.add(nodeId);
      }
    }
    return intact;
  }

  /**
   * A node with a pending tombstone for a file must not receive it: it would delete the new copy.
   */
  boolean isTombstoned(FileId fileId, int nodeId) {
    return tombstonedFilesByNode
        .computeIfAbsent(nodeId, _ -> state.getNodeFiles(nodeId).collectTombstonedFiles())
        .contains(fileId);
  }
}
