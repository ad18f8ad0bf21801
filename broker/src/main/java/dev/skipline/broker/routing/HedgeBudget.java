package dev.skipline.broker.routing;

/**
 * Limits one broker's hedges to a share of its requests, and to the same share of their CPU time. A
 * hedge may overdraw either balance, which then allows none until replies have repaid it.
 * Thread-safe.
 */
public final class HedgeBudget {
  private double requestCount;
  private double cpuNanos;

  /** Earns the share of one reply, whose request took {@code usedCpuNanos}. */
  public synchronized void recordReply(long usedCpuNanos) {
    requestCount =
        Math.min(RoutingPolicy.MAX_HEDGE_BURST, requestCount + RoutingPolicy.HEDGE_RATIO);
    cpuNanos =
        Math.min(
            RoutingPolicy.MAX_HEDGE_BURST_CPU_NANOS,
            cpuNanos + RoutingPolicy.HEDGE_RATIO * usedCpuNanos);
  }

  /** A debt of CPU time does not hold up the hedges of short requests. */
  public synchronized boolean allowsHedge(long expectedCpuNanos) {
    return requestCount >= 1
        && (cpuNanos > 0 || expectedCpuNanos <= RoutingPolicy.MAX_SHORT_HEDGE_CPU_NANOS);
  }

  /** Charges one hedge, whose tasks went to {@code sentCount} nodes. */
  public synchronized void chargeHedge(int sentCount, long expectedCpuNanos) {
    requestCount -= sentCount;
    cpuNanos -= expectedCpuNanos;
  }
}
