package dev.skipline.ingest.learning;

import dev.skipline.planner.access.workload.AgeClasses;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;

/**
 * What a rollup can be expected to save on as many new queries as were logged. It was designed for
 * the logged ones, so a demand counts only as far as other queries have needed each of its keys and
 * aggregates: a rollup that was designed without it would then have served it too.
 */
final class Savings {
  final double[] nanosByClass = new double[AgeClasses.COUNT];
  private double rowCount;
  private double baseNanos;
  private double sumOfSquares;

  /** Takes the demands whose keys and aggregates the rollup has. */
  Savings(RollupGrain grain, List<Demand> served, DemandItems items) {
    double[] keyCounts = new double[items.keys.size()];
    double[] stateCounts = new double[items.aggregates.size()];
    for (Demand demand : served) {
      addCount(keyCounts, demand.keys, demand.queryCount);
      addCount(stateCounts, demand.aggregates, demand.queryCount);
    }
    for (Demand demand : served) {
      double count =
          Math.min(
              findMinCount(keyCounts, demand.keys), findMinCount(stateCounts, demand.aggregates));
      if (count > 1) {
        addDemand(grain, demand, 1 - 1 / count);
      }
    }
  }

  private static void addCount(double[] counts, BitSet items, double count) {
    for (int item = items.nextSetBit(0); item >= 0; item = items.nextSetBit(item + 1)) {
      counts[item] += count;
    }
  }

  private static double findMinCount(double[] counts, BitSet items) {
    double minCount = Double.POSITIVE_INFINITY;
    for (int item = items.nextSetBit(0); item >= 0; item = items.nextSetBit(item + 1)) {
      minCount = Math.min(minCount, counts[item]);
    }
    return minCount;
  }

  private void addDemand(RollupGrain grain, Demand demand, double weight) {
    double readShare = grain.estimateReadShare(demand);
    double sumNanos = 0;
    for (int ageClass = 0; ageClass < AgeClasses.COUNT; ageClass++) {
      double nanos = weight * demand.computeSaving(ageClass, grain.bucketMicros, readShare);
      nanosByClass[ageClass] += nanos;
      sumNanos += nanos;
    }
    if (sumNanos > 0) {
      sumOfSquares += sumNanos * sumNanos / demand.queryCount;
      rowCount += demand.rowCount;
      baseNanos += demand.rowCount * demand.rowNanos;
    }
  }

  /**
   * Returns the number of equal queries that would predict the saving as reliably (Kish's effective
   * sample size). It is small if a few queries make up most of the saving.
   */
  double computeEffectiveCount() {
    return sumOfSquares == 0 ? 0 : Math.pow(Arrays.stream(nanosByClass).sum(), 2) / sumOfSquares;
  }

  /** Returns the CPU time per base row of the queries that would gain. */
  double getBaseRowNanos() {
    return baseNanos / Math.max(1, rowCount);
  }
}
