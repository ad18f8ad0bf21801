package dev.skipline.core.schema;

import dev.skipline.core.codec.Tag;

/**
 * How the cluster chooses {@linkplain LearnedProjection learned projections}.
 *
 * @param budgetPercent their greatest size relative to a table's base layout
 * @param thresholdMillis the least CPU time that a new one would have saved
 * @param halfLifeMillis the time after which a query counts half
 * @param isExplicit whether an operator has set a value. They are then stored even if they equal
 *     the defaults, which a later release may change.
 */
public record LearningSettings(
    boolean isEnabled,
    long budgetPercent,
    long thresholdMillis,
    long halfLifeMillis,
    boolean isExplicit) {
  /** Below this feature level, nothing is recorded or learned. */
  public static final int FEATURE_LEVEL = 5;

  public static final LearningSettings DEFAULT =
      new LearningSettings(true, 45, 1000, 3_600_000, false);

  /** Names a component. */
  public enum Field {
    @Tag(200)
    ENABLED,
    @Tag(201)
    BUDGET,
    @Tag(202)
    THRESHOLD,
    @Tag(203)
    HALF_LIFE
  }

  /** For {@link Field#ENABLED}, {@code value} is 0 or 1. */
  public LearningSettings withValue(Field field, long value) {
    return new LearningSettings(
        field == Field.ENABLED ? value != 0 : isEnabled,
        field == Field.BUDGET ? value : budgetPercent,
        field == Field.THRESHOLD ? value : thresholdMillis,
        field == Field.HALF_LIFE ? value : halfLifeMillis,
        true);
  }

  public double getThresholdNanos() {
    return 1e6 * thresholdMillis;
  }

  /** Returns the CPU time below which a read is not recorded, however often it runs. */
  public double getMinReadNanos() {
    return getThresholdNanos() / 1000;
  }

  /**
   * Returns the row count below which a table learns nothing. The CPU time of its queries is mostly
   * that of their requests, which no projection saves.
   */
  public long getMinTableRows() {
    return 1000 * thresholdMillis;
  }
}
