package dev.skipline.cluster.routing;

import dev.skipline.cluster.read.ReadProtocol;
import dev.skipline.cluster.rpc.Empty;
import dev.skipline.cluster.rpc.NodeAddress;
import dev.skipline.cluster.rpc.RpcClient;
import dev.skipline.cluster.rpc.RpcMethod;
import java.time.Duration;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;

/** What one broker knows about a storage node's health and load. Thread-safe. */
final class RoutedNode {
  /** Reports fade at this time constant, so that a node that gets no requests is tried again. */
  private static final double REPORT_DECAY_NANOS = 4e9;

  /** Added to a node's CPU use, so that nearly idle nodes cost about the same. */
  private static final double IDLE_UTILIZATION = 0.02;

  private static final double SUSTAINED_LOAD_NANOS = 10e9;

  /** Exceeds every preference of {@link ReplicaChooser}, but not the penalty of a slow node. */
  private static final double MAX_EXCESS_PENALTY = 3;

  private static final double LATENCY_SMOOTHING = 0.05;
  private static final long PROBE_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(250);
  private static final Duration PROBE_TIMEOUT = Duration.ofSeconds(1);

  /** A node whose ping has gone unanswered this long gets no new requests if there is a choice. */
  private static final long SUSPECT_SILENCE_NANOS = TimeUnit.MILLISECONDS.toNanos(70);

  /**
   * After this long, its running requests are repeated elsewhere regardless of the hedge budget.
   */
  private static final long UNRESPONSIVE_SILENCE_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

  private static final double UNHEALTHY_COST = 1e9;

  final int id;
  final NodeAddress address;
  private final RpcClient client;
  private final AtomicInteger requestsInFlight = new AtomicInteger();
  private volatile ReadProtocol.NodeLoad load = new ReadProtocol.NodeLoad(0, 1);
  private volatile long reportNanos = System.nanoTime();
  private volatile long probeNanos = System.nanoTime();
  private volatile boolean unreachable;
  private volatile boolean down;

  /** The moving average of the logarithm of a reply's latency over the typical latency. */
  private double logSlowdown;

  private volatile double slowdownPenalty;
  private volatile double sustainedUtilization;
  private volatile double excessPenalty = 1;

  RoutedNode(int id, NodeAddress address, RpcClient client) {
    this.id = id;
    this.address = address;
    this.client = client;
  }

  void setDown(boolean down) {
    this.down = down;
  }

  int getCoreCount() {
    return load.coreCount();
  }

  boolean isHealthy() {
    return estimateCost(System.nanoTime()) < UNHEALTHY_COST;
  }

  boolean isDown() {
    return down;
  }

  /** Unlike {@link #isHealthy}, tolerates a short pause. */
  boolean isReachable() {
    return !unreachable && !isUnresponsive();
  }

  boolean isSilent() {
    return client.getSilenceNanos(address) > SUSPECT_SILENCE_NANOS;
  }

  boolean isUnresponsive() {
    return client.getSilenceNanos(address) > UNRESPONSIVE_SILENCE_NANOS;
  }

  /** Returns the relative cost of sending the node more work. Probes it if it seems unhealthy. */
  double estimateCost(long nowNanos) {
    if (unreachable || isSilent()) {
      if (nowNanos - probeNanos > PROBE_INTERVAL_NANOS) {
        probeNanos = nowNanos;
        sendProbe();
      }
      return 2 * UNHEALTHY_COST;
    }
    return down ? UNHEALTHY_COST : estimateLoadCost(nowNanos);
  }

  /** Returns the cost of a healthy node. */
  double estimateLoadCost(long nowNanos) {
    ReadProtocol.NodeLoad reported = load;
    double freshness = getFreshness(nowNanos);
    return (IDLE_UTILIZATION + reported.utilization() * freshness)
        * (1 + 0.5 * requestsInFlight.get() / reported.coreCount())
        * (1 + slowdownPenalty * freshness)
        * excessPenalty;
  }

  private double getFreshness(long nowNanos) {
    return Math.exp((reportNanos - nowNanos) / REPORT_DECAY_NANOS);
  }

  /** Advances the long moving average of the CPU use by {@code elapsedNanos} and returns it. */
  double updateSustainedUtilization(long nowNanos, long elapsedNanos) {
    double current = load.utilization() * getFreshness(nowNanos);
    double average =
        current + (sustainedUtilization - current) * Math.exp(-elapsedNanos / SUSTAINED_LOAD_NANOS);
    sustainedUtilization = average;
    return average;
  }

  /**
   * Penalizes lasting CPU use above the cluster's mean: 1.8x at 10% above it. A cost proportional
   * to the CPU use would let a node exceed its peers by the whole preference for a home replica.
   */
  void updateExcessPenalty(double meanUtilization) {
    double ratio = (IDLE_UTILIZATION + sustainedUtilization) / (IDLE_UTILIZATION + meanUtilization);
    excessPenalty = Math.clamp(Math.pow(ratio, 6), 1, MAX_EXCESS_PENALTY);
  }

  /** Opens the connection if necessary, and records whether the node answers. */
  void sendProbe() {
    var _ =
        client
            .call(address, RpcMethod.PING, Empty.INSTANCE, PROBE_TIMEOUT)
            .whenComplete((_, failure) -> unreachable = failure != null);
  }

  void beginRequest() {
    requestsInFlight.incrementAndGet();
  }

  void endRequest() {
    requestsInFlight.decrementAndGet();
  }

  void markUnreachable() {
    unreachable = true;
  }

  void recordLoad(ReadProtocol.NodeLoad reported) {
    load = reported;
    unreachable = false;
  }

  /** Records a latency, as the logarithm of its ratio to the typical latency. */
  synchronized void recordSlowdown(double logRatio, long nowNanos) {
    reportNanos = nowNanos;
    logSlowdown += LATENCY_SMOOTHING * (logRatio - logSlowdown);
    // Requests differ in size, so a slowdown below 2 is noise.
    slowdownPenalty = Math.max(0, Math.exp(2 * logSlowdown) - 4);
  }
}
