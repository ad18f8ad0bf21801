package dev.skipline.catalog.marker;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;

import dev.skipline.catalog.state.CatalogState;
import dev.skipline.catalog.state.StorageNodeInfo;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;

/** Chooses the storage nodes that keep the commit markers, and defines their quorums. */
final class MarkerHolders {
  /** Two per zone, so that both quorums survive the loss of one of three zones. */
  private static final int MAX_HOLDER_COUNT = 6;

  /** As many as a file has, so that a marker survives the loss of two storage disks. */
  static final int COPY_COUNT = 3;

  /** The holder count of the release that recorded no holder sets. */
  private static final int UNRECORDED_HOLDER_COUNT = 5;

  private MarkerHolders() {}

  /** Returns how many holders of a set must store an acknowledged entry. */
  static int getWriteQuorum(List<Integer> holders) {
    return Math.min(COPY_COUNT, holders.size());
  }

  /** Returns how many holders of a set a recovery must read. */
  static int getReadQuorum(List<Integer> holders) {
    return holders.size() / 2 + 1;
  }

  /**
   * Returns how many holders of a set must store its successor: half, which meets every read
   * quorum. A set of two needs both, so that the change survives the loss of either disk.
   */
  static int getChangeQuorum(List<Integer> holders) {
    return holders.size() == 2 ? 2 : (holders.size() + 1) / 2;
  }

  /**
   * Returns whether the present nodes are a majority, and include a holder of every entry that was
   * marked on {@link #COPY_COUNT} nodes, whichever set those were in.
   */
  static boolean areNearlyAllPresent(CatalogState state, Predicate<Integer> isPresent) {
    long absentCount = state.nodes().keySet().stream().filter(isPresent.negate()).count();
    return absentCount < COPY_COUNT && 2 * absentCount < state.nodes().size();
  }

  /**
   * Returns whether an absent node could have the last copy of an entry that empty holders lost.
   */
  static boolean canHideEntry(
      CatalogState state, List<Integer> holders, Set<Integer> answeredIds, Set<Integer> intactIds) {
    long absentCount =
        state.nodes().keySet().stream().filter(id -> !answeredIds.contains(id)).count();
    long emptyCount = holders.stream().filter(id -> !intactIds.contains(id)).count();
    return absentCount > 0 && absentCount + emptyCount >= COPY_COUNT;
  }

  /**
   * Returns how many of {@code nodes} must answer a verification, so that one has the newest member
   * list although two disks are old. If enough nodes remain after an outage, of two nodes or of one
   * of several zones, the count also allows for those that missed the list in such an outage. With
   * three nodes or fewer it is 0, since two old disks look like a restart with one node down.
   */
  static int getMemberListQuorum(List<StorageNodeInfo> nodes) {
    if (nodes.size() <= COPY_COUNT) {
      return 0;
    }
    Collection<Long> zoneSizes =
        nodes.stream().collect(groupingBy(StorageNodeInfo::zone, counting())).values();
    int outageSize = (int) Math.max(2, zoneSizes.size() > 1 ? Collections.max(zoneSizes) : 0);
    return nodes.size() - outageSize >= outageSize + COPY_COUNT
        ? outageSize + COPY_COUNT
        : COPY_COUNT;
  }

  static boolean areNearlyAllLive(CatalogState state) {
    return areNearlyAllPresent(state, nodeId -> isLive(state, nodeId));
  }

  static boolean isLive(CatalogState state, int nodeId) {
    StorageNodeInfo node = state.nodes().get(nodeId);
    return node != null && node.isLive();
  }

  /** Returns writable nodes, and other live ones while those are too few; by ascending ID. */
  static List<Integer> selectHolders(CatalogState state) {
    List<Integer> holders =
        new ArrayList<>(selectNodes(state, StorageNodeInfo::isWritable, MAX_HOLDER_COUNT));
    selectNodes(state, node -> node.isLive() && !node.isWritable(), MAX_HOLDER_COUNT).stream()
        .limit(Math.max(0, COPY_COUNT - holders.size()))
        .forEach(holders::add);
    return holders.stream().sorted().toList();
  }

  /** Returns the recorded sets, or for a state of a release without any those that it chose. */
  static List<List<Integer>> getHolderSets(CatalogState state) {
    if (!state.recovery().memberSets().isEmpty() || state.nodes().isEmpty()) {
      return state.recovery().holderSets();
    }
    List<Integer> holders =
        selectNodes(state, StorageNodeInfo::isWritable, UNRECORDED_HOLDER_COUNT);
    return List.of(
        holders.isEmpty() ? selectNodes(state, _ -> true, UNRECORDED_HOLDER_COUNT) : holders);
  }

  /** Returns the oldest eligible nodes, taken from each zone in turn. */
  private static List<Integer> selectNodes(
      CatalogState state, Predicate<StorageNodeInfo> isEligible, int maxCount) {
    Map<String, Integer> countsByZone = new HashMap<>();
    NavigableMap<Integer, List<Integer>> nodeIdsByRank = new TreeMap<>();
    for (StorageNodeInfo node : state.nodes().values()) {
      if (isEligible.test(node)) {
        int rankInZone = countsByZone.merge(node.zone(), 1, Integer::sum);
        nodeIdsByRank.computeIfAbsent(rankInZone, _ -> new ArrayList<>()).add(node.id());
      }
    }
    return nodeIdsByRank.values().stream().flatMap(List::stream).limit(maxCount).sorted().toList();
  }
}
