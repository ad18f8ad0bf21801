package dev.skipline.catalog.placement;

import static java.util.Objects.requireNonNull;

import dev.skipline.catalog.state.StorageNodeInfo;
import it.unimi.dsi.fastutil.HashCommon;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * A bounded family of replica sets: at most four per node, so that few combinations of simultaneous
 * failures lose a file, while a failed node still has many partners to be repaired from.
 *
 * <p>The nodes form a ring on which every zone is evenly spread. A copyset starts at one node and
 * steps by a fixed stride, each time advancing to the next node of a zone that it has used least.
 */
final class Copysets {
  private static final int[] STRIDES = {1, 4, 7, 11};

  private final List<List<StorageNodeInfo>> copysets = new ArrayList<>();
  private final Map<Integer, Set<Integer>> partnerIds = new HashMap<>();

  Copysets(List<StorageNodeInfo> nodes, int replicaCount) {
    List<StorageNodeInfo> ring = buildRing(nodes);
    Set<Set<StorageNodeInfo>> distinct = new HashSet<>();
    for (int stride : STRIDES) {
      for (int start = 0; start < ring.size() && replicaCount <= ring.size(); start++) {
        List<StorageNodeInfo> copyset = new ArrayList<>();
        for (int index = start; copyset.size() < replicaCount; index += stride) {
          index = findNextMember(ring, index, copyset);
          copyset.add(ring.get(index));
        }
        if (distinct.add(Set.copyOf(copyset))) {
          addCopyset(List.copyOf(copyset));
        }
      }
    }
  }

  private void addCopyset(List<StorageNodeInfo> copyset) {
    copysets.add(copyset);
    List<Integer> ids = copyset.stream().map(StorageNodeInfo::id).toList();
    ids.forEach(id -> partnerIds.computeIfAbsent(id, _ -> new HashSet<>()).addAll(ids));
  }

  /** Returns the members of the copysets that include {@code nodeId}. */
  Set<Integer> getPartnerIds(int nodeId) {
    return partnerIds.getOrDefault(nodeId, Set.of());
  }

  Stream<List<StorageNodeInfo>> streamCopysets() {
    return copysets.stream();
  }

  static int countInZone(Collection<StorageNodeInfo> nodes, String zone) {
    int count = 0;
    for (StorageNodeInfo node : nodes) {
      count += node.zone().equals(zone) ? 1 : 0;
    }
    return count;
  }

  private static List<StorageNodeInfo> buildRing(List<StorageNodeInfo> nodes) {
    Map<Integer, Double> ringPositions = new HashMap<>();
    for (List<StorageNodeInfo> zone :
        nodes.stream()
            .sorted(Comparator.comparingInt(node -> HashCommon.murmurHash3(node.id())))
            .collect(Collectors.groupingBy(StorageNodeInfo::zone))
            .values()) {
      for (int rank = 0; rank < zone.size(); rank++) {
        ringPositions.put(zone.get(rank).id(), (rank + 0.5) / zone.size());
      }
    }
    return nodes.stream()
        .sorted(
            Comparator.<StorageNodeInfo>comparingDouble(
                    node -> requireNonNull(ringPositions.get(node.id())))
                .thenComparing(StorageNodeInfo::zone))
        .toList();
  }

  private static int findNextMember(
      List<StorageNodeInfo> ring, int start, List<StorageNodeInfo> copyset) {
    int bestIndex = -1;
    int bestZoneCount = Integer.MAX_VALUE;
    for (int offset = 0; offset < ring.size() && bestZoneCount > 0; offset++) {
      int index = (start + offset) % ring.size();
      int zoneCount = countInZone(copyset, ring.get(index).zone());
      if (zoneCount < bestZoneCount && !copyset.contains(ring.get(index))) {
        bestIndex = index;
        bestZoneCount = zoneCount;
      }
    }
    return bestIndex;
  }
}
