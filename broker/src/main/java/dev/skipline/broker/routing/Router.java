package dev.skipline.broker.routing;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import dev.skipline.broker.admission.Admission;
import dev.skipline.broker.read.GroupQuery;
import dev.skipline.catalog.state.CatalogState;
import dev.skipline.catalog.state.StorageNodeInfo;
import dev.skipline.core.task.CpuScheduler;
import dev.skipline.engine.plan.ScanOutput;
import dev.skipline.engine.spill.SpillSpace;
import dev.skipline.rpc.NodeAddress;
import dev.skipline.rpc.RpcClient;
import dev.skipline.storage.part.Part;
import dev.skipline.worker.read.ReadProtocol;
import it.unimi.dsi.fastutil.HashCommon;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** One broker's view of the storage nodes, shared by its queries. Thread-safe. */
public final class Router {
  public static final long MIN_WIDE_SCAN_ROWS = 1 << 23;

  private final RpcClient client;
  private final SpillSpace spillSpace;
  private final ScanCostModel costModel = new ScanCostModel();

  /** Expressions can be large, and a collision of their hashes only changes the plan. */
  private record Grouping(long tableId, int valuesHash) {
    static Grouping of(long tableId, ScanOutput.Groups groups) {
      return new Grouping(tableId, GroupQuery.listGroupingValues(groups).hashCode());
    }
  }

  /** The groupings that have had too many groups for a broker. Memory limits their concurrency. */
  private final Cache<Grouping, Boolean> wideGroupings =
      Caffeine.newBuilder().maximumSize(1000).expireAfterWrite(Duration.ofMinutes(10)).build();

  private volatile CatalogState state = CatalogState.EMPTY;
  private volatile int featureLevel;
  private volatile Map<Integer, RoutedNode> nodes = Map.of();
  private volatile Map<Integer, String> zonesByNodeId = Map.of();
  private final LoadMonitor loadMonitor = new LoadMonitor(() -> nodes.values());
  private final Admission admission = new Admission(loadMonitor, CpuScheduler.getShared());
  private double logTypicalLatencyNanos = Math.log(1e6);
  private final HedgeBudget hedgeBudget = new HedgeBudget();
  private long balanceNanos = System.nanoTime();

  public Router(RpcClient client) {
    this(client, SpillSpace.NONE);
  }

  public Router(RpcClient client, SpillSpace spillSpace) {
    this.client = client;
    this.spillSpace = spillSpace;
  }

  public int getFeatureLevel() {
    return featureLevel;
  }

  public void setFeatureLevel(int level) {
    featureLevel = level;
  }

  /** Follows the catalog; one thread calls it, in position order. */
  public void updateState(CatalogState newState) {
    if (!newState.nodes().equals(state.nodes())) {
      updateNodes(newState.nodes().values());
    }
    state = newState;
    setFeatureLevel(newState.featureLevel());
  }

  public void updateNodes(Collection<StorageNodeInfo> members) {
    Map<Integer, RoutedNode> newNodes = new HashMap<>();
    for (StorageNodeInfo info : members) {
      RoutedNode node = nodes.get(info.id());
      if (node == null || !node.getAddress().equals(info.address())) {
        node = new RoutedNode(info.id(), info.address(), client);
        node.sendProbe();
      }
      node.setDown(!info.isLive());
      newNodes.put(info.id(), node);
    }
    nodes = newNodes;
    zonesByNodeId =
        members.stream().collect(Collectors.toMap(StorageNodeInfo::id, StorageNodeInfo::zone));
  }

  public Map<Integer, String> getZonesByNodeId() {
    return zonesByNodeId;
  }

  public Admission getAdmission() {
    return admission;
  }

  public int getNodeCount() {
    return nodes.size();
  }

  public boolean isWideGrouping(long tableId, ScanOutput.Groups groups) {
    return wideGroupings.getIfPresent(Grouping.of(tableId, groups)) != null;
  }

  public void recordWideGrouping(long tableId, ScanOutput.Groups groups) {
    wideGroupings.put(Grouping.of(tableId, groups), true);
  }

  public ScanCostModel getCostModel() {
    return costModel;
  }

  public SpillSpace getSpillSpace() {
    return spillSpace;
  }

  public RpcClient getClient() {
    return client;
  }

  /** Returns the nodes that seem healthy; all nodes if none does. */
  public List<Integer> listHealthyNodeIds() {
    List<Integer> healthy =
        nodes.values().stream().filter(RoutedNode::isHealthy).map(node -> node.getId()).toList();
    return new ArrayList<>(healthy.isEmpty() ? nodes.keySet() : healthy);
  }

  /**
   * Returns the node of a shared cache partition, by rendezvous hashing; null if it is unreachable.
   */
  public @Nullable RoutedNode findCacheNode(int partition) {
    RoutedNode best = null;
    long bestWeight = Long.MIN_VALUE;
    for (RoutedNode node : nodes.values()) {
      long weight = HashCommon.murmurHash3((long) partition << Integer.SIZE | node.getId());
      if (weight > bestWeight && !node.isDown()) {
        best = node;
        bestWeight = weight;
      }
    }
    if (best != null && !best.isReachable()) {
      best.sendProbeIfDue(System.nanoTime());
      return null;
    }
    return best;
  }

  /** Returns null for a node that has left the cluster. */
  public @Nullable RoutedNode findNode(int nodeId) {
    return nodes.get(nodeId);
  }

  /** Returns {@code part} with the replicas that repair has given it since a query's snapshot. */
  public Part findCurrentPart(Part part) {
    return state.findCurrentPart(part);
  }

  /** Frees a held result early; it would expire anyway. */
  public void discardResult(NodeAddress address, UUID resultId) {
    var _ =
        client.call(
            address, ReadProtocol.DISCARD_RESULT, resultId, ReadProtocol.HELD_RESULT_TIMEOUT);
  }

  /** Returns the moving geometric mean of the latency of all requests. */
  public synchronized long getTypicalLatencyNanos() {
    return (long) Math.exp(logTypicalLatencyNanos);
  }

  /** Records a request that has used {@code cpuNanos} of CPU time since {@code startNanos}. */
  public void recordLatency(RoutedNode node, long startNanos, long cpuNanos) {
    long nowNanos = System.nanoTime();
    double logRatio =
        Math.log((double) Math.max(RoutingPolicy.MIN_LATENCY_NANOS, nowNanos - startNanos));
    synchronized (this) {
      logRatio -= logTypicalLatencyNanos;
      logTypicalLatencyNanos += RoutingPolicy.CLUSTER_LATENCY_SMOOTHING * logRatio;
    }
    node.recordLatency(nowNanos - startNanos, cpuNanos, nowNanos);
    updateExcessPenalties(nowNanos);
  }

  /**
   * Compares each node's delays and sustained CPU use with the others', at most once per interval.
   */
  synchronized void updateExcessPenalties(long nowNanos) {
    long elapsedNanos = nowNanos - balanceNanos;
    if (elapsedNanos < RoutingPolicy.BALANCE_INTERVAL_NANOS) {
      return;
    }
    balanceNanos = nowNanos;
    List<RoutedNode> liveNodes = nodes.values().stream().filter(node -> !node.isDown()).toList();
    DelayMeter.compareMeters(liveNodes.stream().map(RoutedNode::getDelayMeter).toList(), nowNanos);
    double utilizationSum = 0;
    int normalCount = 0;
    double warmthSum = 0;
    for (RoutedNode node : liveNodes) {
      double utilization = node.updateSustainedUtilization(nowNanos, elapsedNanos);
      // A slow node is avoided, and its low CPU use is no reason to penalize all others.
      if (!node.isSlow()) {
        utilizationSum += utilization;
        normalCount++;
      }
      warmthSum += node.getLoad().warmth();
    }
    for (RoutedNode node : liveNodes) {
      node.updateExcessPenalty(utilizationSum / Math.max(1, normalCount));
      node.setMeanWarmth(warmthSum / liveNodes.size());
    }
  }

  public HedgeBudget getHedgeBudget() {
    return hedgeBudget;
  }
}
