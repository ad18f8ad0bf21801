package dev.skipline.broker.stage;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import dev.skipline.storage.part.BucketLayout;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;

/**
 * Spreads the buckets of an index evenly over the nodes that store them, by bipartite matching.
 * With one bucket per node, {@link BucketLayout#chooseHomeNode} alone leaves a third of the nodes
 * idle. The result is deterministic, so that later queries find the same files in the page cache.
 */
final class BucketAssignment {
  private final List<Set<Integer>> holderIdsByBucket;
  private final ListMultimap<Integer, Integer> bucketsByNodeId = ArrayListMultimap.create();
  private final long maxBucketsPerNode;

  private BucketAssignment(List<Set<Integer>> holderIdsByBucket) {
    this.holderIdsByBucket = holderIdsByBucket;
    maxBucketsPerNode =
        Math.ceilDiv(
            holderIdsByBucket.size(),
            Math.max(1, holderIdsByBucket.stream().flatMap(Set::stream).distinct().count()));
  }

  /** Returns the node ID of each bucket. One is absent if all its holders have their share. */
  static Map<Integer, Integer> assignBuckets(List<Set<Integer>> holderIdsByBucket) {
    BucketAssignment assignment = new BucketAssignment(holderIdsByBucket);
    for (int bucket = 0; bucket < holderIdsByBucket.size(); bucket++) {
      assignment.tryAssignBucket(bucket, new HashSet<>());
    }
    Map<Integer, Integer> nodeIds = new HashMap<>();
    assignment.bucketsByNodeId.forEach((nodeId, bucket) -> nodeIds.put(bucket, nodeId));
    return nodeIds;
  }

  /** Searches for an augmenting path that avoids {@code visitedNodeIds}. */
  private boolean tryAssignBucket(int bucket, Set<Integer> visitedNodeIds) {
    Set<Integer> holderIds = new TreeSet<>(holderIdsByBucket.get(bucket));
    holderIds.removeAll(visitedNodeIds);
    List<Integer> freeIds =
        holderIds.stream()
            .filter(nodeId -> bucketsByNodeId.get(nodeId).size() < maxBucketsPerNode)
            .toList();
    if (!freeIds.isEmpty()) {
      return bucketsByNodeId.put(BucketLayout.chooseHomeNode(bucket, freeIds), bucket);
    }
    visitedNodeIds.addAll(holderIds);
    for (int nodeId : holderIds) {
      List<Integer> buckets = bucketsByNodeId.get(nodeId);
      for (int index = 0; index < buckets.size(); index++) {
        if (tryAssignBucket(buckets.get(index), visitedNodeIds)) {
          buckets.set(index, bucket);
          return true;
        }
      }
    }
    return false;
  }
}
