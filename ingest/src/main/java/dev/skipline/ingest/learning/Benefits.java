package dev.skipline.ingest.learning;

import dev.skipline.catalog.state.CatalogState;
import dev.skipline.core.schema.LearnedProjection;
import dev.skipline.planner.access.workload.WorkloadLog;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * What each learned projection is worth: the CPU time that queries report as saved, and a credit
 * for the time before they can. Both decay. Thread-safe.
 */
final class Benefits {
  /** A projection is unused after this many half-lives without a query. */
  private static final int UNUSED_HALF_LIFE_COUNT = 24;

  /**
   * What was predicted for a projection.
   *
   * @param weight decays from 1
   */
  private record Credit(double savedNanos, double byteCount, double buildRowNanos, double weight) {}

  private final WorkloadLog log;
  private final Map<Integer, Credit> credits = new ConcurrentHashMap<>();

  /** By rollup ID, what the logged queries would cost more without it, at the last search. */
  private final Map<Integer, Double> marginalSavings = new ConcurrentHashMap<>();

  private volatile double thresholdNanos;
  private long decayNanos = System.nanoTime();

  Benefits(WorkloadLog log) {
    this.log = log;
  }

  /** Ages the log and the credits by the time since the last call. One thread calls it. */
  void applyDecay(CatalogState state) {
    long nowNanos = System.nanoTime();
    double factor =
        state.isLearning()
            ? Math.pow(0.5, (nowNanos - decayNanos) / (1e6 * state.learning().halfLifeMillis()))
            : 0;
    decayNanos = nowNanos;
    thresholdNanos = state.learning().getThresholdNanos();
    log.decayUsage(factor);
    credits.replaceAll((_, credit) ->
        new Credit(
            credit.savedNanos, credit.byteCount, credit.buildRowNanos, factor * credit.weight));
    credits
        .keySet()
        .removeIf(id -> state.tables().values().stream().noneMatch(table -> table.isLearned(id)));
    marginalSavings.keySet().retainAll(credits.keySet());
    marginalSavings.replaceAll((_, nanos) -> factor * nanos);
  }

  /** Credits a new projection, or the further days of an existing one. */
  void addCredit(int projectionId, double savedNanos, double byteCount, double buildRowNanos) {
    Credit earlier = credits.get(projectionId);
    double earlierNanos = earlier == null ? 0 : earlier.weight * earlier.savedNanos;
    credits.put(projectionId, new Credit(earlierNanos + savedNanos, byteCount, buildRowNanos, 1));
    marginalSavings.remove(projectionId);
  }

  void setMarginalSavings(Map<Integer, Double> nanosById) {
    marginalSavings.putAll(nanosById);
  }

  /** A projection of an earlier term gets a credit too, so a new leader drops none at once. */
  private Credit getCredit(LearnedProjection learned) {
    return credits.computeIfAbsent(learned.id(), _ -> new Credit(thresholdNanos, 0, 0, 1));
  }

  double getSavedNanos(LearnedProjection learned) {
    Credit credit = getCredit(learned);
    return marginalSavings.getOrDefault(
        learned.id(), log.getUsage(learned.id()).savedNanos() + credit.weight * credit.savedNanos);
  }

  /** Returns the predicted CPU time of building per base row; 0 after a change of the leader. */
  double predictBuildNanos(LearnedProjection learned) {
    return getCredit(learned).buildRowNanos;
  }

  /** Returns its size, or while it is being built the greater of that and the predicted one. */
  double predictBytes(Footprint footprint) {
    return footprint.isBuilt() || footprint.learned().isBanned()
        ? footprint.byteCount()
        : Math.max((double) footprint.byteCount(), getCredit(footprint.learned()).byteCount);
  }

  boolean isUnused(LearnedProjection learned) {
    return log.getUsage(learned.id()).queryCount() + getCredit(learned).weight
        < Math.scalb(1.0, -UNUSED_HALF_LIFE_COUNT);
  }
}
