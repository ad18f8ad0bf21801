package dev.skipline.cluster.routing;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import dev.skipline.cluster.catalog.state.CatalogState;
import dev.skipline.cluster.catalog.state.StorageNodeInfo;
import dev.skipline.cluster.read.ReadProtocol;
import dev.skipline.cluster.rpc.NodeAddress;
import dev.skipline.cluster.rpc.RpcClient;
import dev.skipline.core.expression.Expression;
import dev.skipline.engine.plan.ScanOutput;
import dev.skipline.planner.access.GroupQuery;
import dev.skipline.planner.database.QueryContext;
import dev.skipline.storage.part.Part;
import it.unimi.dsi.fastutil.HashCommon;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** One broker's view of the storage nodes, shared by its queries. Thread-safe. */
public final class Router {
  private static final double LATENCY_SMOOTHING = 0.002;

  /** Hedges allowed per request sent, and in one burst. */
  private static final double HEDGE_RATIO = 0.03;

  private static final double MAX_HEDGE_BURST = 100;

  private static final long BALANCE_INTERVAL_NANOS = Duration.ofMillis(500).toNanos();

  static final long MIN_WIDE_SCAN_ROWS = 1 << 23;

  private final RpcClient client;
  private final ReadShares readShares = new ReadShares();
  private final AdmissionQueue shortScans =
      new AdmissionQueue(48, Duration.ofSeconds(3), Duration.ofMillis(50));
  private final AdmissionQueue mediumScans =
      new AdmissionQueue(16, Duration.ofSeconds(3), Duration.ofMillis(400));
  private final AdmissionQueue longScans =
      new AdmissionQueue(8, Duration.ofSeconds(5), Duration.ofSeconds(5));
  private final AdmissionQueue wideScans =
      new AdmissionQueue(6, Duration.ofSeconds(10), Duration.ofSeconds(5));

  /** The groupings that have had too many groups for a broker. Memory limits their concurrency. */
  private final Cache<List<Expression>, Boolean> wideGroupings =
      Caffeine.newBuilder().maximumSize(1000).expireAfterWrite(Duration.ofMinutes(10)).build();

  private volatile CatalogState state = CatalogState.EMPTY;
  private volatile Map<Integer, RoutedNode> nodes = Map.of();
  private double logTypicalLatencyNanos = Math.log(1e6);
  private double hedgeTokens;
  private long balanceNanos = System.nanoTime();

  public Router(RpcClient client) {
    this.client = client;
  }

  /** Follows the catalog; one thread calls it, in position order. */
  public void updateState(CatalogState newState) {
    if (!newState.nodes().equals(state.nodes())) {
      updateNodes(newState.nodes().values());
    }
    state = newState;
  }

  void updateNodes(Collection<StorageNodeInfo> members) {
    Map<Integer, RoutedNode> newNodes = new HashMap<>();
    for (StorageNodeInfo info : members) {
      RoutedNode node = nodes.get(info.id());
      if (node == null || !node.address.equals(info.address())) {
        node = new RoutedNode(info.id(), info.address(), client);
        node.sendProbe();
      }
      node.setDown(!info.isLive());
      newNodes.put(info.id(), node);
    }
    nodes = newNodes;
  }

  /**
   * Returns the queue for a scan of {@code rowCount} rows, so that long scans cannot crowd out
   * short ones.
   */
  AdmissionQueue getAdmissionQueue(long rowCount, ScanOutput output) {
    if (rowCount >= MIN_WIDE_SCAN_ROWS
        && output instanceof ScanOutput.Groups groups
        && isWideGrouping(groups)) {
      return wideScans;
    }
    long rowsPerNode = rowCount / Math.max(1, nodes.size());
    return rowsPerNode < 1 << 20 ? shortScans : rowsPerNode < 1 << 26 ? mediumScans : longScans;
  }

  int getNodeCount() {
    return nodes.size();
  }

  AdmissionQueue getMergeQueue() {
    return wideScans;
  }

  /** Refuses a statement if even short scans are being refused. */
  void checkAdmission(QueryContext context) {
    shortScans.checkAdmission(context);
  }

  boolean isWideGrouping(ScanOutput.Groups groups) {
    return wideGroupings.getIfPresent(GroupQuery.listGroupingValues(groups)) != null;
  }

  void recordWideGrouping(ScanOutput.Groups groups) {
    wideGroupings.put(GroupQuery.listGroupingValues(groups), true);
  }

  ReadShares getReadShares() {
    return readShares;
  }

  RpcClient getClient() {
    return client;
  }

  /** Returns the nodes that seem healthy; all nodes if none does. */
  List<Integer> listHealthyNodeIds() {
    List<Integer> healthy =
        nodes.values().stream().filter(RoutedNode::isHealthy).map(node -> node.id).toList();
    return new ArrayList<>(healthy.isEmpty() ? nodes.keySet() : healthy);
  }

  /**
   * Returns the node of a shared cache partition, by rendezvous hashing; null if it is unreachable.
   */
  @Nullable RoutedNode findCacheNode(int partition) {
    RoutedNode best = null;
    long bestWeight = Long.MIN_VALUE;
    for (RoutedNode node : nodes.values()) {
      long weight = HashCommon.murmurHash3((long) partition << Integer.SIZE | node.id);
      if (weight > bestWeight && !node.isDown()) {
        best = node;
        bestWeight = weight;
      }
    }
    return best != null && best.isReachable() ? best : null;
  }

  /** Returns null for a node that has left the cluster. */
  @Nullable RoutedNode findNode(int nodeId) {
    return nodes.get(nodeId);
  }

  /** Returns {@code part} with the replicas that repair has given it since a query's snapshot. */
  Part findCurrentPart(Part part) {
    return state.tables().values().stream()
        .flatMap(table ->
            table
                .getParts(part.projectionId())
                .getPartsByDay()
                .getOrDefault(part.day(), List.of())
                .stream())
        .filter(current -> current.getId().equals(part.getId()))
        .findAny()
        .orElse(part);
  }

  /** Frees a held result early; it would expire anyway. */
  void discardResult(NodeAddress address, UUID resultId) {
    var _ = client.call(address, ReadProtocol.DISCARD_RESULT, resultId, Duration.ofSeconds(1));
  }

  /** Returns the moving geometric mean of the latency of all requests. */
  synchronized long getTypicalLatencyNanos() {
    return (long) Math.exp(logTypicalLatencyNanos);
  }

  void recordLatency(RoutedNode node, long startNanos) {
    long nowNanos = System.nanoTime();
    double logRatio = Math.log(nowNanos - startNanos + 1.0);
    synchronized (this) {
      logRatio -= logTypicalLatencyNanos;
      logTypicalLatencyNanos += LATENCY_SMOOTHING * logRatio;
      hedgeTokens = Math.min(MAX_HEDGE_BURST, hedgeTokens + HEDGE_RATIO);
    }
    node.recordSlowdown(logRatio, nowNanos);
    updateExcessPenalties(nowNanos);
  }

  /** Compares each node's sustained CPU use with the mean, at most once per interval. */
  synchronized void updateExcessPenalties(long nowNanos) {
    long elapsedNanos = nowNanos - balanceNanos;
    if (elapsedNanos < BALANCE_INTERVAL_NANOS) {
      return;
    }
    balanceNanos = nowNanos;
    List<RoutedNode> liveNodes = nodes.values().stream().filter(node -> !node.isDown()).toList();
    double utilizationSum = 0;
    for (RoutedNode node : liveNodes) {
      utilizationSum += node.updateSustainedUtilization(nowNanos, elapsedNanos);
    }
    for (RoutedNode node : liveNodes) {
      node.updateExcessPenalty(utilizationSum / liveNodes.size());
    }
  }

  synchronized boolean tryAcquireHedge() {
    if (hedgeTokens < 1) {
      return false;
    }
    hedgeTokens--;
    return true;
  }
}
