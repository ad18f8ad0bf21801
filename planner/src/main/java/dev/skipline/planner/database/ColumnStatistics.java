package dev.skipline.planner.database;

/**
 * What the optimizer assumes about the values of a column.
 *
 * @param minimum a lower bound of a number, date or time, in its unscaled form; NaN if unknown
 */
public record ColumnStatistics(double distinctCount, double minimum, double maximum) {
  /** Up to this many rows, a column without statistics may well be a key. */
  private static final double MAX_ASSUMED_KEY_ROWS = 100_000;

  /** Returns the statistics of a column of which only the row count is known. */
  public static ColumnStatistics ofUnknown(double rowCount) {
    double distinctCount =
        rowCount <= MAX_ASSUMED_KEY_ROWS ? rowCount : Math.sqrt(rowCount * MAX_ASSUMED_KEY_ROWS);
    return new ColumnStatistics(Math.max(1, distinctCount), Double.NaN, Double.NaN);
  }

  public boolean hasBounds() {
    return minimum <= maximum;
  }

  public ColumnStatistics limitDistinctCount(double limit) {
    return new ColumnStatistics(Math.max(1, Math.min(distinctCount, limit)), minimum, maximum);
  }
}
