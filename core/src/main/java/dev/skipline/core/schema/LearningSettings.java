package dev.skipline.core.schema;

/**
 * How the cluster chooses {@linkplain LearnedProjection learned projections}.
 *
 * @param budgetPercent their greatest size relative to a table's base layout; 0 turns learning off
 * @param thresholdRows the fewest row reads that a new rollup would have saved
 * @param halfLifeMillis the time after which a query counts half
 * @param cpuPercent the share of each storage node's cores that building may use
 */
public record LearningSettings(
    long budgetPercent, long thresholdRows, long halfLifeMillis, long cpuPercent) {
  private static final int DEFAULT_CPU_PERCENT = 50;

  public static final LearningSettings DEFAULT =
      new LearningSettings(45, 200_000_000, 3_600_000, DEFAULT_CPU_PERCENT);

  private static final int MAX_QUERIES_PER_THRESHOLD = 1000;

  /** Names a component. */
  public enum Field {
    BUDGET,
    THRESHOLD,
    HALF_LIFE,
    CPU
  }

  /** Settings that were stored without {@code cpuPercent} decode with 0. */
  public LearningSettings {
    cpuPercent = cpuPercent == 0 ? DEFAULT_CPU_PERCENT : cpuPercent;
  }

  public LearningSettings withValue(Field field, long value) {
    return new LearningSettings(
        field == Field.BUDGET ? value : budgetPercent,
        field == Field.THRESHOLD ? value : thresholdRows,
        field == Field.HALF_LIFE ? value : halfLifeMillis,
        field == Field.CPU ? value : cpuPercent);
  }

  public boolean isEnabled() {
    return budgetPercent > 0;
  }

  /** Returns the row count below which a scan is too cheap to count, however often it runs. */
  public long getMinScanRows() {
    return Math.ceilDiv(thresholdRows, MAX_QUERIES_PER_THRESHOLD);
  }
}
