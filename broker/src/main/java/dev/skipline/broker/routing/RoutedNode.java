package dev.skipline.broker.routing;

import dev.skipline.core.error.SqlException;
import dev.skipline.core.error.SqlState;
import dev.skipline.rpc.Empty;
import dev.skipline.rpc.NodeAddress;
import dev.skipline.rpc.RpcClient;
import dev.skipline.worker.read.ReadProtocol;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.LongSupplier;

/** What one broker knows about a storage node's health and load. Thread-safe. */
public final class RoutedNode {
  private static final double UNHEALTHY_COST = 1e9;

  private final int id;
  private final NodeAddress address;

  /** The address as text. */
  private final String name;

  private final RpcClient client;
  private final LongSupplier silenceNanos;
  private final DelayMeter delayMeter = new DelayMeter();
  private final AtomicInteger requestsInFlight = new AtomicInteger();
  private volatile ReadProtocol.NodeLoad load = ReadProtocol.NodeLoad.UNKNOWN;
  private volatile long loadNanos = System.nanoTime();
  private volatile long failureNanos;
  private volatile long reportNanos = System.nanoTime();
  private volatile long probeNanos = System.nanoTime();
  private volatile boolean unreachable;
  private volatile boolean down;
  private long nextStallHedgeNanos = System.nanoTime();
  private volatile double sustainedUtilization;
  private volatile double excessPenalty = 1;
  private volatile double meanUtilization;
  private volatile double meanWarmth;

  RoutedNode(int id, NodeAddress address, RpcClient client) {
    this.id = id;
    this.address = address;
    name = address.toString();
    this.client = client;
    silenceNanos = client.createSilenceSupplier(address);
  }

  public String getName() {
    return name;
  }

  public int getId() {
    return id;
  }

  public NodeAddress getAddress() {
    return address;
  }

  public void setDown(boolean down) {
    this.down = down;
  }

  public int getCoreCount() {
    return load.coreCount();
  }

  public ReadProtocol.NodeLoad getLoad() {
    return load;
  }

  double getDiskUtilization(long nowNanos) {
    return load.diskUtilization() * getFreshness(nowNanos);
  }

  /** Returns whether the node's data does not fit in its memory. */
  public boolean readsFromDisk() {
    return getDiskUtilization(System.nanoTime()) >= RoutingPolicy.COLD_DISK_UTILIZATION;
  }

  long getLoadAgeNanos(long nowNanos) {
    return nowNanos - loadNanos;
  }

  /** Returns whether the catalog considers the node down and this broker has just failed too. */
  public boolean isLost() {
    return down
        && unreachable
        && System.nanoTime() - failureNanos < RoutingPolicy.PROBE_VALIDITY_NANOS;
  }

  public boolean isHealthy() {
    return estimateCost(System.nanoTime()) < UNHEALTHY_COST;
  }

  public boolean isDown() {
    return down;
  }

  /** Unlike {@link #isHealthy}, tolerates a short pause. */
  public boolean isReachable() {
    return !unreachable && !isUnresponsive();
  }

  /** See {@link RpcClient#getSilenceNanos}. */
  public long getSilenceNanos() {
    return silenceNanos.getAsLong();
  }

  /**
   * Returns whether the node's replies wait far longer than those of the others, or its code is
   * cold.
   */
  public boolean isSlow() {
    return delayMeter.getPenalty() >= RoutingPolicy.SLOW_NODE_PENALTY || load.isReplaying();
  }

  public boolean isSilent() {
    return getSilenceNanos() > RoutingPolicy.SUSPECT_SILENCE_NANOS;
  }

  public boolean isUnresponsive() {
    return getSilenceNanos() > RoutingPolicy.UNRESPONSIVE_SILENCE_NANOS;
  }

  /** Returns the relative cost of sending the node more work. Probes it if it seems unhealthy. */
  public double estimateCost(long nowNanos) {
    if (unreachable || isSilent()) {
      sendProbeIfDue(nowNanos);
      return 2 * UNHEALTHY_COST;
    }
    if ((delayMeter.getPenalty() > 1 || load.isReplaying()) && tryBeginProbe(nowNanos)) {
      // It gets few requests, so probes must show whether it still is.
      var _ =
          startProbe()
              .thenRun(() ->
                  delayMeter.recordLatency(System.nanoTime() - nowNanos, 0, System.nanoTime()));
    }
    return down ? UNHEALTHY_COST : estimateLoadCost(nowNanos) * drawSlowStartPenalty();
  }

  /**
   * Keeps most queries from a node that is colder than the others, and lets the rest warm it. One
   * that replays its own samples needs none.
   */
  double drawSlowStartPenalty() {
    if (load.isReplaying()) {
      return RoutingPolicy.SLOW_START_PENALTY;
    }
    double mean = meanWarmth;
    double share = RoutingPolicy.MIN_SLOW_START_SHARE + load.warmth() / mean;
    return mean >= RoutingPolicy.MIN_MEAN_WARMTH && ThreadLocalRandom.current().nextDouble() > share
        ? RoutingPolicy.SLOW_START_PENALTY
        : 1;
  }

  void setMeanWarmth(double warmth) {
    meanWarmth = warmth;
  }

  /** Returns the cost of a healthy node. */
  double estimateLoadCost(long nowNanos) {
    ReadProtocol.NodeLoad reported = load;
    double freshness = getFreshness(nowNanos);
    double delayPenalty = delayMeter.getPenalty();
    // A slow node's CPU use is low because it is starved or avoided.
    double utilization =
        Math.max(
            reported.utilization() * freshness, meanUtilization * Math.min(1, delayPenalty - 1));
    return (RoutingPolicy.IDLE_UTILIZATION + utilization)
        * (1 + 0.5 * requestsInFlight.get() / reported.coreCount())
        * delayPenalty
        * excessPenalty;
  }

  private double getFreshness(long nowNanos) {
    return Math.exp((reportNanos - nowNanos) / RoutingPolicy.REPORT_DECAY_NANOS);
  }

  /** Advances the long moving average of the CPU use by {@code elapsedNanos} and returns it. */
  double updateSustainedUtilization(long nowNanos, long elapsedNanos) {
    double current = load.utilization() * getFreshness(nowNanos);
    double average =
        current
            + (sustainedUtilization - current)
                * Math.exp(-elapsedNanos / RoutingPolicy.SUSTAINED_LOAD_NANOS);
    sustainedUtilization = average;
    return average;
  }

  /**
   * Penalizes lasting CPU use above the cluster's mean: 1.8x at 10% above it. A cost proportional
   * to the CPU use would let a node exceed its peers by the whole preference for a home replica.
   */
  void updateExcessPenalty(double meanUtilization) {
    this.meanUtilization = meanUtilization;
    double ratio =
        (RoutingPolicy.IDLE_UTILIZATION + sustainedUtilization)
            / (RoutingPolicy.IDLE_UTILIZATION + meanUtilization);
    excessPenalty = Math.clamp(Math.pow(ratio, 6), 1, RoutingPolicy.MAX_EXCESS_PENALTY);
  }

  /** Returns whether the node is slow, or a hot spot whose cores are far busier than the disks. */
  boolean isShortOfCpu(double diskUtilization) {
    return (excessPenalty >= RoutingPolicy.MAX_EXCESS_PENALTY || isSlow())
        && Math.max(sustainedUtilization, meanUtilization) > 2 * diskUtilization;
  }

  /** Opens the connection if necessary, and records whether the node answers, and its load. */
  public void sendProbe() {
    var _ = startProbe();
  }

  /** Like {@link #sendProbe}, at most once per interval. */
  void sendProbeIfDue(long nowNanos) {
    if (tryBeginProbe(nowNanos)) {
      sendProbe();
    }
  }

  private boolean tryBeginProbe(long nowNanos) {
    boolean isDue = nowNanos - probeNanos > RoutingPolicy.PROBE_INTERVAL_NANOS;
    if (isDue) {
      probeNanos = nowNanos;
    }
    return isDue;
  }

  /** Like {@link #sendProbe}; the result completes normally once the outcome is recorded. */
  public CompletableFuture<?> startProbe() {
    return client
        .call(address, ReadProtocol.GET_LOAD, Empty.INSTANCE, RoutingPolicy.PROBE_TIMEOUT)
        .thenAccept(this::recordLoad)
        .exceptionally(_ -> {
          markUnreachable();
          return null;
        });
  }

  /** Records the failure of a request, or rethrows it if it would recur on every node. */
  public void recordFailure(SqlException failure) {
    if (!ReadProtocol.isNodeFailure(failure)) {
      throw failure;
    }
    if (failure.getState() == SqlState.CLUSTER_UNAVAILABLE) {
      markUnreachable();
    } else if (failure.getState() == SqlState.INTERNAL_ERROR) {
      // Another role may listen at the address.
      sendProbe();
    }
  }

  /** Limits the hedges of requests that may be hung, since they may as well be merely long. */
  public synchronized boolean tryAcquireStallHedge(long nowNanos) {
    if (nowNanos - nextStallHedgeNanos < 0) {
      return false;
    }
    nextStallHedgeNanos = nowNanos + RoutingPolicy.MIN_STALL_NANOS;
    return true;
  }

  /** Lifts that limit once, after another replica has answered a hedged request first. */
  public synchronized void allowStallHedge() {
    nextStallHedgeNanos = System.nanoTime();
  }

  public void beginRequest() {
    requestsInFlight.incrementAndGet();
  }

  public void endRequest() {
    requestsInFlight.decrementAndGet();
  }

  public void markUnreachable() {
    failureNanos = System.nanoTime();
    unreachable = true;
  }

  public void recordLoad(ReadProtocol.NodeLoad reported) {
    load = reported;
    loadNanos = System.nanoTime();
    unreachable = false;
  }

  /** Records the latency of a request that has used {@code cpuNanos} of CPU time. */
  void recordLatency(long latencyNanos, long cpuNanos, long nowNanos) {
    reportNanos = nowNanos;
    delayMeter.recordLatency(latencyNanos, cpuNanos, nowNanos);
  }

  DelayMeter getDelayMeter() {
    return delayMeter;
  }
}
