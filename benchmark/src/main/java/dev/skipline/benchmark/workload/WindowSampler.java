package dev.skipline.benchmark.workload;

import static dev.skipline.benchmark.data.Dataset.DAY_MILLIS;
import static dev.skipline.benchmark.data.Dataset.HOUR_MILLIS;

import dev.skipline.benchmark.data.Dataset;
import dev.skipline.benchmark.query.TimeWindow;
import java.time.LocalDate;
import java.time.temporal.IsoFields;
import java.util.SplittableRandom;

/**
 * Draws the time range of one query. 80% of the ranges end in the last seven days, and the others
 * anywhere in the older data.
 */
public final class WindowSampler {
  private static final long WEEK_MILLIS = 7 * DAY_MILLIS;

  private final SplittableRandom random;
  private final long dataStartMillis;
  private final long dataEndMillis;

  public WindowSampler(Dataset dataset, int loadCount, SplittableRandom random) {
    this.random = random;
    dataStartMillis = dataset.getStartMillis(0);
    dataEndMillis = dataset.getStartMillis(loadCount);
  }

  /** A recent window ends at the wall clock, within an hour after the data; 70% are unaligned. */
  public TimeWindow sampleSlidingWindow(long lengthMillis) {
    long end = isRecent() ? dataEndMillis + random.nextLong(HOUR_MILLIS) : sampleOlderTime();
    end -= end % (random.nextDouble() < 0.7 ? 1000 : HOUR_MILLIS);
    return new TimeWindow(end - lengthMillis, end);
  }

  /** A recent window lies within the last seven days; its bounds are multiples of the alignment. */
  public TimeWindow sampleFixedWindow(long lengthMillis, long alignmentMillis) {
    long slack = Math.min(WEEK_MILLIS, dataEndMillis - dataStartMillis) - lengthMillis;
    long end = isRecent() ? dataEndMillis - random.nextLong(Math.max(1, slack)) : sampleOlderTime();
    end = Math.ceilDiv(end, alignmentMillis) * alignmentMillis;
    return new TimeWindow(end - lengthMillis, end);
  }

  /** The window ends at the first midnight after a time in the older half of the data. */
  public TimeWindow sampleOldWindow(long lengthMillis) {
    long time = dataStartMillis + random.nextLong((dataEndMillis - dataStartMillis) / 2);
    long end = (time / DAY_MILLIS + 1) * DAY_MILLIS;
    return new TimeWindow(end - lengthMillis, end);
  }

  /** The trailing 30 or 90 days, the current quarter, or a calendar month that has data. */
  TimeWindow sampleLongWindow() {
    return switch (random.nextInt(4)) {
      case 0 -> sampleSlidingWindow(30 * DAY_MILLIS);
      case 1 -> sampleSlidingWindow(90 * DAY_MILLIS);
      case 2 -> createMonths(toDate(dataEndMillis - 1).with(IsoFields.DAY_OF_QUARTER, 1), 3);
      default ->
          createMonths(
              toDate(isRecent() ? dataEndMillis - 1 : sampleOlderTime()).withDayOfMonth(1), 1);
    };
  }

  private boolean isRecent() {
    return random.nextDouble() < 0.8 || dataEndMillis - dataStartMillis <= WEEK_MILLIS + DAY_MILLIS;
  }

  private long sampleOlderTime() {
    return random.nextLong(dataStartMillis + DAY_MILLIS, dataEndMillis - WEEK_MILLIS);
  }

  private static TimeWindow createMonths(LocalDate firstDay, int monthCount) {
    return new TimeWindow(
        firstDay.toEpochDay() * DAY_MILLIS,
        firstDay.plusMonths(monthCount).toEpochDay() * DAY_MILLIS);
  }

  private static LocalDate toDate(long millis) {
    return LocalDate.ofEpochDay(millis / DAY_MILLIS);
  }
}
