package dev.skipline.cluster.routing;

import dev.skipline.storage.part.StoredFile;
import it.unimi.dsi.fastutil.HashCommon;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Chooses replicas for one query. It prefers a file's home replica, whose page cache holds it, and
 * nodes that the query already uses, as long as their load is close to the lowest.
 */
final class ReplicaChooser {
  private static final double AWAY_FROM_HOME_FACTOR = 1.1;
  private static final double NEW_NODE_FACTOR = 1.8;

  /** A large task loses more by a page cache miss than by a request; see journal/routing.md. */
  private static final double LARGE_TASK_ROWS = 200_000;

  static final double LARGE_AWAY_FROM_HOME_FACTOR = 1.5;
  private static final double LARGE_NEW_NODE_FACTOR = 1.2;
  private static final double AVOIDED_NODE_FACTOR = 1e4;

  /** Rows per core that one query can assign to a node before the node's cost has doubled. */
  private static final double DOUBLING_ROWS = 1 << 23;

  private static final class Candidate {
    final RoutedNode node;
    final double cost;
    long assignedRows;

    Candidate(RoutedNode node, double cost) {
      this.node = node;
      this.cost = cost;
    }
  }

  private final Router router;
  private final Set<Integer> avoidedNodeIds;
  private final Map<Integer, Candidate> candidates = new HashMap<>();
  private final long nowNanos = System.nanoTime();

  /** Creates a chooser that uses {@code avoidedNodeIds} only for files with no other replica. */
  ReplicaChooser(Router router, Set<Integer> avoidedNodeIds) {
    this.router = router;
    this.avoidedNodeIds = avoidedNodeIds;
  }

  /**
   * Returns the node that should read {@code rowCount} rows of {@code file}, or null if none is
   * left.
   */
  @Nullable RoutedNode chooseReplica(StoredFile file, long rowCount, IntPredicate excluded) {
    double size = Math.min(1, rowCount / LARGE_TASK_ROWS);
    double awayFactor = AWAY_FROM_HOME_FACTOR * (1 - size) + LARGE_AWAY_FROM_HOME_FACTOR * size;
    double newNodeFactor = NEW_NODE_FACTOR * (1 - size) + LARGE_NEW_NODE_FACTOR * size;
    Candidate best = null;
    double bestCost = Double.POSITIVE_INFINITY;
    int homeIndex =
        Math.floorMod(HashCommon.mix(file.id().hashCode()), Math.max(1, file.replicas().size()));
    for (int i = 0; i < file.replicas().size(); i++) {
      Integer nodeId = file.replicas().get(i);
      Candidate candidate =
          excluded.test(nodeId) ? null : candidates.computeIfAbsent(nodeId, this::createCandidate);
      if (candidate == null) {
        continue;
      }
      double cost =
          candidate.cost
              * (i == homeIndex ? 1 : awayFactor)
              * (candidate.assignedRows == 0
                  ? newNodeFactor
                  : 1 + candidate.assignedRows / DOUBLING_ROWS / candidate.node.getCoreCount());

      if (best == null || cost < bestCost) {
        best = candidate;
        bestCost = cost;
      }
    }
    if (best == null) {
      return null;
    }
    best.assignedRows += Math.max(1, rowCount);
    return best.node;
  }

  private @Nullable Candidate createCandidate(int nodeId) {
    RoutedNode node = router.findNode(nodeId);
    return node == null
        ? null
        : new Candidate(
            node,
            node.estimateCost(nowNanos)
                * (avoidedNodeIds.contains(nodeId) ? AVOIDED_NODE_FACTOR : 1));
  }
}
