package dev.skipline.benchmark.data;

import static com.google.common.base.Preconditions.checkArgument;

import java.time.LocalDate;
import java.util.List;
import java.util.stream.IntStream;

/**
 * An unbounded sequence of hourly loads of call records, fully determined by these parameters.
 *
 * @param columnCount the table has this many leading fields of {@link CallFields#ALL}
 * @param rowsPerLoad the mean over a day; the volume follows a daily cycle
 * @param startDate load 0 covers the first hour of this day
 */
public record Dataset(long seed, int columnCount, int rowsPerLoad, LocalDate startDate) {
  public static final long HOUR_MILLIS = 3_600_000;
  public static final long DAY_MILLIS = 24 * HOUR_MILLIS;

  /** A row's time precedes the start of its load's hour by at most this. */
  public static final long MAX_LATENESS_MILLIS = 36 * HOUR_MILLIS;

  public static final int MIN_COLUMN_COUNT = 12;
  private static final int MAX_ROWS_PER_LOAD = 1_000_000_000;
  static final int BLOCK_ROW_COUNT = 4096;

  public Dataset {
    checkArgument(
        columnCount >= MIN_COLUMN_COUNT && columnCount <= CallFields.ALL.size(),
        "the column count must be between %s and %s: %s",
        MIN_COLUMN_COUNT,
        CallFields.ALL.size(),
        columnCount);
    checkArgument(
        rowsPerLoad >= 10 && rowsPerLoad <= MAX_ROWS_PER_LOAD,
        "rows per load must be between 10 and %s: %s",
        MAX_ROWS_PER_LOAD,
        rowsPerLoad);
  }

  public List<Field> getFields() {
    return CallFields.ALL.subList(0, columnCount);
  }

  /** The population grows with the volume, up to the production figure of 40 million. */
  int getSubscriberCount() {
    return Math.clamp(8L * rowsPerLoad, 10_000, 40_000_000);
  }

  /** Returns the start of the hour that a load covers, in epoch milliseconds. */
  public long getStartMillis(int loadIndex) {
    return startDate.toEpochDay() * DAY_MILLIS + loadIndex * HOUR_MILLIS;
  }

  /** Ranges from 0.4 x the mean at 03:00 to 1.6 x at 15:00, and is the mean at 09:00 and 21:00. */
  public int getRowCount(int loadIndex) {
    double phase = 2 * Math.PI * (loadIndex % 24 - 9) / 24;
    return (int) Math.round(rowsPerLoad * (1 + 0.6 * StrictMath.sin(phase)));
  }

  /** Returns the number of rows in loads [0, loadCount). */
  public long countRows(int loadCount) {
    return IntStream.range(0, loadCount).mapToLong(this::getRowCount).sum();
  }

  /** Returns a load ID such as {@code calls-2026-10-01T09}. */
  public String getLoadId(String table, int loadIndex) {
    return table + "-" + startDate.atStartOfDay().plusHours(loadIndex).toString().substring(0, 13);
  }

  public int getBlockCount(int loadIndex) {
    return Math.ceilDiv(getRowCount(loadIndex), BLOCK_ROW_COUNT);
  }

  public GeneratedBlock createBlock(int loadIndex, int blockIndex) {
    int firstRow = blockIndex * BLOCK_ROW_COUNT;
    int rowCount = Math.min(BLOCK_ROW_COUNT, getRowCount(loadIndex) - firstRow);
    return new GeneratedBlock(this, loadIndex, firstRow, rowCount);
  }
}
