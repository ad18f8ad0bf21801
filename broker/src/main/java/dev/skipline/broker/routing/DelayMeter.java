package dev.skipline.broker.routing;

import java.util.List;

/**
 * Finds a node that is slow now, as when its host takes the CPU away, by how long its replies wait
 * compared with those of the other nodes. Thread-safe.
 */
final class DelayMeter {
  /** The first reacts to a burst, and the second remembers a node that has many. */
  private final List<DelayAverage> averages =
      List.of(new DelayAverage(1e9, 5), new DelayAverage(8e9, 10));

  private volatile double penalty = 1;

  /** Returns the factor of the node's cost, at least 1. */
  double getPenalty() {
    return penalty;
  }

  /** Records a request that took {@code latencyNanos}, and used {@code cpuNanos} of CPU time. */
  synchronized void recordLatency(long latencyNanos, long cpuNanos, long nowNanos) {
    // A long request waits once for each share of the CPU that it gets.
    double delayNanos = (latencyNanos - cpuNanos) / (1 + cpuNanos / RoutingPolicy.DELAY_UNIT_NANOS);
    for (DelayAverage average : averages) {
      average.addDelay(Math.clamp(delayNanos, 0, RoutingPolicy.MAX_DELAY_NANOS), nowNanos);
    }
    updatePenalty(nowNanos);
  }

  private synchronized void updatePenalty(long nowNanos) {
    double excess = 0;
    for (DelayAverage average : averages) {
      excess = Math.max(excess, average.computeExcess(nowNanos));
    }
    penalty = Math.clamp(excess * excess * excess, 1, RoutingPolicy.MAX_DELAY_PENALTY);
  }

  private synchronized double computeMeanNanos(int index, long nowNanos) {
    return averages.get(index).computeMeanNanos(nowNanos);
  }

  private synchronized void setTypicalNanos(int index, double nanos) {
    averages.get(index).setTypicalNanos(nanos);
  }

  /** Makes the median of {@code meters} the measure of each. */
  static void compareMeters(List<DelayMeter> meters, long nowNanos) {
    for (int index = 0; !meters.isEmpty() && index < meters.getFirst().averages.size(); index++) {
      int averageIndex = index;
      double[] means =
          meters.stream()
              .mapToDouble(meter -> meter.computeMeanNanos(averageIndex, nowNanos))
              .sorted()
              .toArray();
      meters.forEach(meter -> meter.setTypicalNanos(averageIndex, means[(means.length - 1) / 2]));
    }
    meters.forEach(meter -> meter.updatePenalty(nowNanos));
  }
}
