package dev.skipline.catalog.placement;

import static java.util.Objects.requireNonNull;

import dev.skipline.catalog.state.StorageNodeInfo;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.function.ToDoubleFunction;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Chooses the nodes of new files, counting the bytes that it has placed itself. Thread-safe.
 *
 * <p>It takes the least loaded of a few random candidates. Taking the least loaded of all would
 * send every file of every concurrent writer to a node that has just joined.
 */
public final class Placement {
  private static final int CANDIDATE_COUNT = 3;
  private static final double MAX_STORED_CORRECTION = 0.05;

  private final PlacementInput input;
  private final SplittableRandom random;
  private final Copysets family;
  private final SpaceLimits limits;
  private final Map<Integer, StorageNodeInfo> nodes = new HashMap<>();
  private final Map<Set<Integer>, List<List<StorageNodeInfo>>> copysetsByExclusion =
      new HashMap<>();
  private final long[] storedBytes;
  private final long[] recentBytes;
  private double totalStoredBytes = 1;
  private double totalRecentBytes = 1;

  /** Concurrent writers must use different values of {@code seed}. */
  public Placement(PlacementInput input, long seed) {
    this.input = input;
    random = new SplittableRandom(seed);
    limits = new SpaceLimits(input);
    input.nodes().forEach(usage -> nodes.put(usage.node().id(), usage.node()));
    family =
        new Copysets(
            nodes.values().stream().filter(node -> !node.draining()).toList(),
            input.replicaCount());
    storedBytes = new long[nodes.keySet().stream().reduce(0, Math::max) + 1];
    recentBytes = new long[storedBytes.length];
    input
        .nodes()
        .forEach(usage -> addBytes(usage.node(), usage.storedBytes(), usage.recentBytes()));
  }

  /** Returns a full replica set, or throws if too few nodes are writable. */
  public List<StorageNodeInfo> chooseReplicas(long byteCount, Set<Integer> excludedNodeIds) {
    return chooseReplicas(byteCount, excludedNodeIds, null);
  }

  /** Returns a full replica set that includes {@code preferredNodeId} if a usable copyset does. */
  public synchronized List<StorageNodeInfo> chooseReplicas(
      long byteCount, Set<Integer> excludedNodeIds, @Nullable Integer preferredNodeId) {
    List<List<StorageNodeInfo>> copysets =
        copysetsByExclusion.computeIfAbsent(Set.copyOf(excludedNodeIds), this::listUsableCopysets);
    copysets = preferRoom(copysets, byteCount);
    StorageNodeInfo preferred = nodes.get(preferredNodeId);
    if (preferred != null) {
      copysets = preferMatching(copysets, copyset -> copyset.contains(preferred));
    }
    List<StorageNodeInfo> chosen =
        sampleLeastLoaded(copysets, copyset -> copyset.stream().mapToDouble(this::getLoad).sum());
    chosen.forEach(node -> addBytes(node, byteCount, byteCount));
    return chosen;
  }

  /**
   * Returns one more node for a file that {@code holderIds} hold, or null if there is none. It is
   * in a zone that the holders use least and, if possible, shares a copyset with one of them.
   */
  public synchronized @Nullable StorageNodeInfo chooseAdditionalReplica(
      long byteCount, Collection<Integer> holderIds, Set<Integer> excludedNodeIds) {
    List<StorageNodeInfo> holders =
        holderIds.stream().map(id -> requireNonNull(nodes.get(id))).toList();
    List<StorageNodeInfo> candidates =
        listUsableNodes(excludedNodeIds).stream()
            .filter(node -> !holderIds.contains(node.id()))
            .toList();
    if (candidates.isEmpty()) {
      return null;
    }
    int minZoneCount =
        candidates.stream()
            .mapToInt(node -> Copysets.countInZone(holders, node.zone()))
            .min()
            .orElseThrow();
    candidates =
        preferMatching(
            candidates, node -> Copysets.countInZone(holders, node.zone()) == minZoneCount);
    candidates = preferMatching(candidates, node -> hasRoom(node, byteCount));
    Set<Integer> partnerIds = new HashSet<>();
    holderIds.forEach(id -> partnerIds.addAll(family.getPartnerIds(id)));
    StorageNodeInfo chosen =
        sampleLeastLoaded(
            preferMatching(candidates, node -> partnerIds.contains(node.id())), this::getLoad);
    addBytes(chosen, byteCount, byteCount);
    return chosen;
  }

  /** Returns whether {@code byteCount} more bytes leave the node within its write limit. */
  public synchronized boolean hasRoom(StorageNodeInfo node, long byteCount) {
    return limits.hasRoom(node, storedBytes[node.id()] + byteCount);
  }

  /** Returns the copysets whose nodes would exceed their write limits least. */
  private List<List<StorageNodeInfo>> preferRoom(
      List<List<StorageNodeInfo>> copysets, long byteCount) {
    if (nodes.values().stream().allMatch(node -> hasRoom(node, byteCount))) {
      return copysets;
    }
    return copysets.stream()
        .collect(
            Collectors.groupingBy(
                copyset ->
                    copyset.stream()
                        .mapToDouble(
                            node -> limits.computeExcess(node, storedBytes[node.id()] + byteCount))
                        .sum(),
                TreeMap::new,
                Collectors.toList()))
        .firstEntry()
        .getValue();
  }

  private List<StorageNodeInfo> listUsableNodes(Set<Integer> excludedNodeIds) {
    return input.listWritableNodes().stream()
        .filter(node -> !excludedNodeIds.contains(node.id()))
        .toList();
  }

  /** Falls back to a family of the usable nodes alone, as when a whole zone is down. */
  private List<List<StorageNodeInfo>> listUsableCopysets(Set<Integer> excludedNodeIds) {
    input.checkWritable(excludedNodeIds);
    List<StorageNodeInfo> usable = listUsableNodes(excludedNodeIds);
    List<List<StorageNodeInfo>> copysets =
        family.streamCopysets().filter(Set.copyOf(usable)::containsAll).toList();
    return copysets.isEmpty()
        ? new Copysets(usable, input.replicaCount()).streamCopysets().toList()
        : copysets;
  }

  private static <T> List<T> preferMatching(List<T> candidates, Predicate<T> preference) {
    List<T> matching = candidates.stream().filter(preference).toList();
    return matching.isEmpty() ? candidates : matching;
  }

  private <T> T sampleLeastLoaded(List<T> candidates, ToDoubleFunction<T> getLoad) {
    return random
        .ints(CANDIDATE_COUNT, 0, candidates.size())
        .mapToObj(candidates::get)
        .min(Comparator.comparingDouble(getLoad))
        .orElseThrow();
  }

  /**
   * Returns the node's recent bytes over the mean, corrected slightly for its total bytes. A larger
   * correction would fill a new node with recent files; its share of old ones comes from
   * rebalancing.
   */
  private double getLoad(StorageNodeInfo node) {
    double storedExcess = storedBytes[node.id()] * nodes.size() / totalStoredBytes - 1;
    return recentBytes[node.id()] * nodes.size() / totalRecentBytes
        + Math.clamp(storedExcess, -MAX_STORED_CORRECTION, MAX_STORED_CORRECTION);
  }

  private void addBytes(StorageNodeInfo node, long stored, long recent) {
    storedBytes[node.id()] += stored;
    recentBytes[node.id()] += recent;
    totalStoredBytes += stored;
    totalRecentBytes += recent;
  }
}
