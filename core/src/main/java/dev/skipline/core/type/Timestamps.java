package dev.skipline.core.type;

import dev.skipline.core.error.SqlException;
import dev.skipline.core.error.SqlState;
import java.time.DateTimeException;
import java.time.LocalDate;

/**
 * The range and calendar of dates and timestamps. The range is 4714-11-24 BC to 29999-12-31, so a
 * timestamp has at most 18 digits and the difference of two cannot overflow.
 */
public final class Timestamps {
  public static final long MICROS_PER_SECOND = 1_000_000;
  public static final long MICROS_PER_MINUTE = 60 * MICROS_PER_SECOND;
  public static final long MICROS_PER_HOUR = 60 * MICROS_PER_MINUTE;
  public static final long MICROS_PER_DAY = 24 * MICROS_PER_HOUR;

  public static final long MIN_DATE = LocalDate.of(-4713, 11, 24).toEpochDay();
  public static final long MAX_DATE = LocalDate.of(29_999, 12, 31).toEpochDay();
  public static final long MIN_TIMESTAMP = MIN_DATE * MICROS_PER_DAY;
  public static final long MAX_TIMESTAMP = (MAX_DATE + 1) * MICROS_PER_DAY - 1;

  /** PostgreSQL counts from 2000-01-01, which decides how it rounds. */
  public static final long POSTGRES_EPOCH = 946_684_800 * MICROS_PER_SECOND;

  private Timestamps() {}

  /** Returns {@code micros}, or throws if it is out of range. */
  public static long checkTimestamp(long micros) {
    if (micros < MIN_TIMESTAMP || micros > MAX_TIMESTAMP) {
      throw new SqlException(SqlState.DATETIME_FIELD_OVERFLOW, "timestamp out of range");
    }
    return micros;
  }

  /** Returns {@code epochDay}, or throws if it is out of range. */
  public static long checkDate(long epochDay) {
    if (epochDay < MIN_DATE || epochDay > MAX_DATE) {
      throw new SqlException(SqlState.DATETIME_FIELD_OVERFLOW, "date out of range");
    }
    return epochDay;
  }

  /** Rounds to {@code precision} fraction digits; a half goes away from the year 2000. */
  public static long roundToPrecision(long micros, int precision) {
    long unit = Decimals.getPowerOfTen(6 - precision);
    return checkTimestamp(
        Decimals.divideHalfUp(micros - POSTGRES_EPOCH, unit) * unit + POSTGRES_EPOCH);
  }

  public static long toEpochDay(long micros) {
    return Math.floorDiv(micros, MICROS_PER_DAY);
  }

  /** Returns the day number of a validated date. Year 0 is 1 BC. */
  public static long toEpochDay(int year, int month, int day) {
    try {
      return checkDate(LocalDate.of(year, month, day).toEpochDay());
    } catch (DateTimeException e) {
      throw new SqlException(
          SqlState.DATETIME_FIELD_OVERFLOW,
          "date field value out of range: " + year + "-" + month + "-" + day,
          e);
    }
  }

  public static LocalDate toLocalDate(long micros) {
    return LocalDate.ofEpochDay(toEpochDay(micros));
  }

  public static long getMicroOfDay(long micros) {
    return Math.floorMod(micros, MICROS_PER_DAY);
  }

  /** Returns the microseconds of a validated time of day; 24:00:00 and second 60 are valid. */
  public static long toMicroOfDay(long hour, long minute, long microOfMinute) {
    long micros = hour * MICROS_PER_HOUR + minute * MICROS_PER_MINUTE + microOfMinute;
    if ((hour | minute | microOfMinute) < 0
        || minute > 59
        || microOfMinute >= 61 * MICROS_PER_SECOND
        || micros > MICROS_PER_DAY) {
      throw SqlException.of(
          SqlState.DATETIME_FIELD_OVERFLOW,
          "time field value out of range: %d:%02d:%02d",
          hour,
          minute,
          microOfMinute / MICROS_PER_SECOND);
    }
    return micros;
  }

  /** Returns the year counted within its era: 1 for both 1 AD and 1 BC. */
  public static int toYearOfEra(int year) {
    return year > 0 ? year : 1 - year;
  }
}
