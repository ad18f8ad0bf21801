package dev.skipline.cluster.catalog.marker;

import dev.skipline.cluster.catalog.state.CatalogState;
import dev.skipline.cluster.catalog.state.StorageNodeInfo;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/** Chooses the storage nodes that keep the commit markers; writers and readers need a majority. */
final class MarkerHolders {
  private static final int MAX_HOLDER_COUNT = 5;

  private MarkerHolders() {}

  /** Returns the oldest writable nodes, taken from each zone in turn. */
  static List<StorageNodeInfo> selectHolders(CatalogState state) {
    Map<String, Integer> countsByZone = new HashMap<>();
    NavigableMap<Integer, List<StorageNodeInfo>> nodesByRank = new TreeMap<>();
    for (StorageNodeInfo node : state.nodes().values()) {
      if (node.isWritable()) {
        int rankInZone = countsByZone.merge(node.zone(), 1, Integer::sum);
        nodesByRank.computeIfAbsent(rankInZone, _ -> new ArrayList<>()).add(node);
      }
    }
    return nodesByRank.values().stream().flatMap(List::stream).limit(MAX_HOLDER_COUNT).toList();
  }
}
