package dev.skipline.catalog.maintenance;

import dev.skipline.catalog.state.CatalogState;
import dev.skipline.catalog.state.StorageNodeInfo;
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
  private final Map<Integer, Set<FileId>> readOnlyFilesByNode;
  private final Map<Integer, Set<FileId>> tombstonedFilesByNode = new HashMap<>();

  /** {@code lostFilesByNode} holds the assigned files that are missing or damaged. */
  ClusterView(
      CatalogState state,
      IntFunction<Duration> getSilence,
      Map<Integer, Set<FileId>> lostFilesByNode) {
    this(state, getSilence, lostFilesByNode, Map.of());
  }

  ClusterView(
      CatalogState state,
      IntFunction<Duration> getSilence,
      Map<Integer, Set<FileId>> lostFilesByNode,
      Map<Integer, Set<FileId>> readOnlyFilesByNode) {
    this.readOnlyFilesByNode = readOnlyFilesByNode;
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

  /** Returns whether the node's copy is on a drive that takes no writes, and must leave it. */
  boolean isOnReadOnlyDrive(FileId fileId, int nodeId) {
    return !readOnlyFilesByNode.isEmpty()
        && readOnlyFilesByNode.getOrDefault(nodeId, Set.of()).contains(fileId);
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

  /** Whether moving a replica of {@code file} leaves it spread over the zones as evenly. */
  boolean keepsZones(StoredFile file, StorageNodeInfo source, StorageNodeInfo target) {
    return source.zone().equals(target.zone())
        || countInZone(file, target.zone()) < countInZone(file, source.zone());
  }

  private long countInZone(StoredFile file, String zone) {
    return file.replicas().stream()
        .filter(nodeId -> state.getNode(nodeId).zone().equals(zone))
        .count();
  }
}
