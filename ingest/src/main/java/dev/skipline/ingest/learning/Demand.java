package dev.skipline.ingest.learning;

import dev.skipline.core.expression.AggregateCall;
import dev.skipline.planner.access.Coarsening;
import dev.skipline.planner.access.workload.AgeClasses;
import dev.skipline.planner.access.workload.GroupTemplate;
import dev.skipline.planner.access.workload.WorkloadLog;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Map;

/** The logged queries of one {@link GroupTemplate}, and what they cost with the rollups so far. */
final class Demand {
  /** A rollup serves rows only if it leaves at most this share of their present cost. */
  private static final double MAX_COST_SHARE = 0.5;

  /** The cost of the whole days of one age class, or of its other hours. */
  private static final class Cost {
    final double baseNanos;

    /** The share that remains with the best rollup, and with the second best. */
    double share = 1;

    double nextShare = 1;
    int rollupId;

    Cost(double baseNanos) {
      this.baseNanos = baseNanos;
    }

    double computeSaving(double readShare) {
      return readShare <= MAX_COST_SHARE * share ? baseNanos * (share - readShare) : 0;
    }

    void addRollup(int id, double readShare) {
      nextShare = Math.min(nextShare, Math.max(share, readShare));
      if (readShare < share) {
        share = readShare;
        rollupId = id;
      }
    }
  }

  final GroupTemplate template;
  final double queryCount;

  /** The base rows of its queries, and the CPU time that each took. */
  final double rowCount;

  final double rowNanos;

  /** The numbers in {@link DemandItems}. */
  final BitSet keys;

  final BitSet aggregates;

  /** The aggregates with a set, histogram or sketch. */
  final List<AggregateCall> largeAggregates;

  final boolean canFail;

  private final Cost[] dayCosts;
  private final Cost[] hourCosts;

  Demand(WorkloadLog.TemplateUsage usage, DemandItems items) {
    template = (GroupTemplate) usage.template();
    queryCount = usage.queryCount();
    rowCount = usage.rowCount();
    rowNanos = usage.getRowNanos();
    keys = items.numberKeys(template.keys());
    aggregates = items.numberAggregates(template.aggregates());
    largeAggregates = template.aggregates().stream().filter(LearningCosts::hasLargeState).toList();
    canFail = LearningCosts.canFail(template);
    dayCosts = Arrays.stream(usage.dayNanos()).mapToObj(Cost::new).toArray(Cost[]::new);
    hourCosts = Arrays.stream(usage.hourNanos()).mapToObj(Cost::new).toArray(Cost[]::new);
  }

  private static boolean hasHours(long bucketMicros) {
    return bucketMicros <= Coarsening.HOUR_MICROS;
  }

  /**
   * Returns what a rollup would save in one age class, if it left {@code readShare} of the cost.
   */
  double computeSaving(int ageClass, long bucketMicros, double readShare) {
    return dayCosts[ageClass].computeSaving(readShare)
        + (hasHours(bucketMicros) ? hourCosts[ageClass].computeSaving(readShare) : 0);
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

  /** Lowers the costs to those with a rollup of the first {@code classCount} classes. */
  void addRollup(int id, int classCount, long bucketMicros, double readShare) {
    for (int ageClass = 0; ageClass < classCount; ageClass++) {
      dayCosts[ageClass].addRollup(id, readShare);
      if (hasHours(bucketMicros)) {
        hourCosts[ageClass].addRollup(id, readShare);
      }
    }
  }

  /** Adds to {@code nanosById} what these queries would cost more without each rollup. */
  void addMarginalSavings(Map<Integer, Double> nanosById) {
    for (Cost[] costs : List.of(dayCosts, hourCosts)) {
      for (Cost cost : costs) {
        if (cost.baseNanos > 0 && cost.share < 1) {
          nanosById.merge(
              cost.rollupId, cost.baseNanos * (cost.nextShare - cost.share), Double::sum);
        }
      }
    }
  }
}
