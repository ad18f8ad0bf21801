package dev.skipline.catalog.placement;

import static java.util.Objects.requireNonNull;

import dev.skipline.catalog.state.StorageNodeInfo;
import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;
import java.util.function.ToIntFunction;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Gives each bucket of an index its <i>home</i> nodes, which store it for every day. They follow
 * from the cluster's members alone, by rendezvous hashing with bounded loads, so writers, repair
 * and rebalancing agree without stored state; see journal/index-buckets.md. Thread-safe.
 */
public final class BucketPlacement {
  private record IndexKey(int projectionId, int bucketCount) {}

  private final PlacementInput input;

  /** Nodes that are down are members too, so that an outage changes no home. */
  private final List<StorageNodeInfo> members;

  /** The nodes above their write limit, which get a file only if its zones require that. */
  private final Set<Integer> fullNodeIds;

  private final Map<IndexKey, List<List<StorageNodeInfo>>> homes = new ConcurrentHashMap<>();

  public BucketPlacement(PlacementInput input) {
    this.input = input;
    members =
        input.nodes().stream()
            .map(PlacementInput.NodeUsage::node)
            .filter(node -> !node.draining())
            .toList();
    SpaceLimits limits = new SpaceLimits(input);
    fullNodeIds =
        input.nodes().stream()
            .filter(usage -> !limits.hasRoom(usage.node(), usage.storedBytes()))
            .map(usage -> usage.node().id())
            .collect(Collectors.toSet());
  }

  public List<StorageNodeInfo> getHomeNodes(Bucket bucket) {
    return homes
        .computeIfAbsent(new IndexKey(bucket.projectionId(), bucket.count()), this::assignHomes)
        .get(bucket.index());
  }

  /**
   * Returns a full replica set, or throws if too few nodes are writable. Each home node that cannot
   * be written has the same substitute for all files of the bucket.
   */
  public List<StorageNodeInfo> chooseReplicas(Bucket bucket, Set<Integer> excludedNodeIds) {
    input.checkWritable(excludedNodeIds);
    List<StorageNodeInfo> replicas = new ArrayList<>();
    while (replicas.size() < input.replicaCount()) {
      replicas.add(requireNonNull(chooseAdditionalReplica(bucket, replicas, excludedNodeIds)));
    }
    return replicas;
  }

  /** Returns one more node for a file that {@code holders} hold, or null if there is none. */
  public @Nullable StorageNodeInfo chooseAdditionalReplica(
      Bucket bucket, List<StorageNodeInfo> holders, Set<Integer> excludedNodeIds) {
    List<StorageNodeInfo> homeNodes = getHomeNodes(bucket);
    return findBestNode(
        bucket,
        holders,
        node -> node.isWritable() && !excludedNodeIds.contains(node.id()),
        node ->
            fullNodeIds.contains(node.id())
                ? homeNodes.size() + 1
                : homeNodes.contains(node) ? homeNodes.indexOf(node) : homeNodes.size());
  }

  private List<List<StorageNodeInfo>> assignHomes(IndexKey index) {
    int replicaCount = Math.min(input.replicaCount(), members.size());
    int capacity = Math.ceilDiv(index.bucketCount * replicaCount, Math.max(1, members.size()));
    Int2IntOpenHashMap bucketCounts = new Int2IntOpenHashMap();
    List<List<StorageNodeInfo>> assigned = new ArrayList<>();
    while (assigned.size() < index.bucketCount) {
      Bucket bucket = new Bucket(index.projectionId, assigned.size(), index.bucketCount);
      List<StorageNodeInfo> homeNodes = new ArrayList<>();
      while (homeNodes.size() < replicaCount) {
        StorageNodeInfo best =
            requireNonNull(
                findBestNode(
                    bucket, homeNodes, _ -> true, node -> bucketCounts.get(node.id()) / capacity));
        homeNodes.add(best);
        bucketCounts.addTo(best.id(), 1);
      }
      assigned.add(List.copyOf(homeNodes));
    }
    return assigned;
  }

  /** Prefers the zone that {@code holders} use least, then a low rank, then a low hash. */
  private @Nullable StorageNodeInfo findBestNode(
      Bucket bucket,
      List<StorageNodeInfo> holders,
      Predicate<StorageNodeInfo> isEligible,
      ToIntFunction<StorageNodeInfo> getRank) {
    long seed =
        HashCommon.murmurHash3((long) bucket.projectionId() << Integer.SIZE | bucket.index());
    StorageNodeInfo best = null;
    long bestCost = Long.MAX_VALUE;
    for (StorageNodeInfo node : members) {
      long cost =
          (long) Copysets.countInZone(holders, node.zone()) << 56
              | (long) getRank.applyAsInt(node) << 40
              | HashCommon.murmurHash3(seed + node.id()) >>> 24;
      if (cost < bestCost && isEligible.test(node) && !holders.contains(node)) {
        best = node;
        bestCost = cost;
      }
    }
    return best;
  }
}
