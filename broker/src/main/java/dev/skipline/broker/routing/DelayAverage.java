package dev.skipline.broker.routing;

/**
 * The moving arithmetic mean of one node's delays. Unlike a geometric mean, it shows a node that
 * answers most requests at once and stalls in bursts. Not thread-safe.
 */
final class DelayAverage {
  private final double timeConstantNanos;
  private final double priorWeight;
  private double delaySum;
  private double weightSum;
  private long updateNanos = System.nanoTime();

  /** The median of all nodes' means, toward which this one returns without samples. */
  private double typicalNanos;

  /** {@code priorWeight} is the number of samples that the typical delay counts for. */
  DelayAverage(double timeConstantNanos, double priorWeight) {
    this.timeConstantNanos = timeConstantNanos;
    this.priorWeight = priorWeight;
  }

  void addDelay(double delayNanos, long nowNanos) {
    decaySums(nowNanos);
    delaySum += delayNanos;
    weightSum++;
  }

  private void decaySums(long nowNanos) {
    if (nowNanos - updateNanos > 0) {
      double factor = Math.exp((updateNanos - nowNanos) / timeConstantNanos);
      delaySum *= factor;
      weightSum *= factor;
      updateNanos = nowNanos;
    }
  }

  double computeMeanNanos(long nowNanos) {
    decaySums(nowNanos);
    return (delaySum + priorWeight * typicalNanos) / (weightSum + priorWeight);
  }

  void setTypicalNanos(double nanos) {
    typicalNanos = nanos;
  }

  /** Returns the mean over the greatest one that is normal. */
  double computeExcess(long nowNanos) {
    return computeMeanNanos(nowNanos)
        / (RoutingPolicy.NORMAL_DELAY_FACTOR * typicalNanos + RoutingPolicy.NORMAL_DELAY_NANOS);
  }
}
