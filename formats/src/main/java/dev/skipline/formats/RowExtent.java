package dev.skipline.formats;

/**
 * The number and the event times of some rows of an input.
 *
 * @param minTime in the unit of the time column; greater than {@code maxTime} if no row has a time
 * @param mainDay an event day with many of the rows
 * @param mainDayRowCount a lower bound of the rows of {@code mainDay}
 */
public record RowExtent(
    long rowCount, long minTime, long maxTime, int mainDay, long mainDayRowCount) {
  public static final RowExtent EMPTY = ofRowCount(0);

  /** Returns the extent of rows that add no event time. */
  public static RowExtent ofRowCount(long rowCount) {
    return new RowExtent(rowCount, Long.MAX_VALUE, Long.MIN_VALUE, 0, 0);
  }

  public boolean hasTimes() {
    return minTime <= maxTime;
  }

  public RowExtent merge(RowExtent other) {
    RowExtent main = other.mainDayRowCount > mainDayRowCount ? other : this;
    return new RowExtent(
        rowCount + other.rowCount,
        Math.min(minTime, other.minTime),
        Math.max(maxTime, other.maxTime),
        main.mainDay,
        main.mainDayRowCount);
  }
}
