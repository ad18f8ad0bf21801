package dev.skipline.ingest.learning;

import dev.skipline.core.expression.Expression;
import dev.skipline.core.expression.Expressions;
import dev.skipline.planner.access.Coarsening;
import dev.skipline.planner.access.workload.AgeClasses;
import dev.skipline.planner.access.workload.GroupTemplate;
import dev.skipline.planner.access.workload.WorkloadLog;
import java.util.Arrays;
import java.util.List;
import java.util.Set;

/** The logged queries of one {@link GroupTemplate}, and what they cost with the rollups so far. */
final class Demand {
  /** A rollup serves rows only if it leaves at most this share of their present cost. */
  private static final double MAX_COST_SHARE = 0.5;

  final GroupTemplate template;
  final WorkloadLog.TemplateUsage usage;
  final Set<Expression.ColumnReference> keyColumns;

  /** The share of the cost that remains, by age class. */
  private final double[] dayShares = new double[AgeClasses.COUNT];

  private final double[] hourShares = new double[AgeClasses.COUNT];

  Demand(WorkloadLog.TemplateUsage usage) {
    this.usage = usage;
    template = (GroupTemplate) usage.template();
    keyColumns = Expressions.collectColumns(template.keys(), List.of());
    Arrays.fill(dayShares, 1);
    Arrays.fill(hourShares, 1);
  }

  private static boolean hasHours(long bucketMicros) {
    return bucketMicros <= Coarsening.HOUR_MICROS;
  }

  /**
   * Returns what a rollup would save in one age class, if it left {@code readShare} of the cost.
   */
  double computeSaving(int ageClass, long bucketMicros, double readShare) {
    return computeSaving(usage.dayNanos()[ageClass], dayShares[ageClass], readShare)
        + (hasHours(bucketMicros)
            ? computeSaving(usage.hourNanos()[ageClass], hourShares[ageClass], readShare)
            : 0);
  }

  private static double computeSaving(double nanos, double presentShare, double readShare) {
    return readShare <= MAX_COST_SHARE * presentShare ? nanos * (presentShare - readShare) : 0;
  }

  /** Returns the same for the first {@code classCount} classes. */
  double sumSaving(int classCount, long bucketMicros, double readShare) {
    double sum = 0;
    for (int ageClass = 0; ageClass < classCount; ageClass++) {
      sum += computeSaving(ageClass, bucketMicros, readShare);
    }
    return sum;
  }

  /** Returns the cost that remains. */
  double sumRemainingNanos() {
    return sumSaving(AgeClasses.COUNT, Coarsening.HOUR_MICROS, 0);
  }

  /** Returns the number of age classes up to the last one in which it has a cost. */
  int countClasses() {
    int count = AgeClasses.COUNT;
    while (count > 1 && computeSaving(count - 1, Coarsening.HOUR_MICROS, 0) == 0) {
      count--;
    }
    return count;
  }

  /** Lowers the costs to those with a rollup of the first {@code classCount} classes. */
  void addRollup(int classCount, long bucketMicros, double readShare) {
    for (int ageClass = 0; ageClass < classCount; ageClass++) {
      dayShares[ageClass] = Math.min(dayShares[ageClass], readShare);
      if (hasHours(bucketMicros)) {
        hourShares[ageClass] = Math.min(hourShares[ageClass], readShare);
      }
    }
  }
}
