package dev.skipline.core.type;

import static dev.skipline.core.type.Timestamps.MICROS_PER_HOUR;
import static dev.skipline.core.type.Timestamps.MICROS_PER_MINUTE;
import static dev.skipline.core.type.Timestamps.MICROS_PER_SECOND;

import dev.skipline.core.error.SqlException;
import dev.skipline.core.error.SqlState;
import java.time.LocalDate;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** The units of interval literals and {@code date_trunc}, from shortest to longest. */
public enum DateTimeUnit {
  MICROSECOND(0, 0, 1),
  MILLISECOND(0, 0, 1000),
  SECOND(0, 0, MICROS_PER_SECOND),
  MINUTE(0, 0, MICROS_PER_MINUTE),
  HOUR(0, 0, MICROS_PER_HOUR),
  DAY(0, 1, 0),
  WEEK(0, 7, 0),
  MONTH(1, 0, 0),
  QUARTER(3, 0, 0),
  YEAR(12, 0, 0),
  DECADE(120, 0, 0),
  CENTURY(1200, 0, 0),
  MILLENNIUM(12_000, 0, 0);

  private final int months;
  private final int days;
  private final long microseconds;

  DateTimeUnit(int months, int days, long microseconds) {
    this.months = months;
    this.days = days;
    this.microseconds = microseconds;
  }

  /** Returns the unit for any of PostgreSQL's spellings, or null. */
  public static @Nullable DateTimeUnit findByName(String name) {
    return switch (name.toLowerCase(Locale.ROOT)) {
      case "microsecond", "microseconds", "us", "usec", "usecs" -> MICROSECOND;
      case "millisecond", "milliseconds", "ms", "msec", "msecs" -> MILLISECOND;
      case "second", "seconds", "s", "sec", "secs" -> SECOND;
      case "minute", "minutes", "m", "min", "mins" -> MINUTE;
      case "hour", "hours", "h", "hr", "hrs" -> HOUR;
      case "day", "days", "d" -> DAY;
      case "week", "weeks", "w" -> WEEK;
      case "month", "months", "mon", "mons" -> MONTH;
      case "quarter", "qtr" -> QUARTER;
      case "year", "years", "y", "yr", "yrs" -> YEAR;
      case "decade", "decades", "dec" -> DECADE;
      case "century", "centuries", "c", "cent" -> CENTURY;
      case "millennium", "millennia", "mil" -> MILLENNIUM;
      default -> null;
    };
  }

  /** Like {@link #findByName}, but throws for an unknown name. */
  public static DateTimeUnit parseName(String name) {
    DateTimeUnit unit = findByName(name);
    if (unit == null) {
      throw SqlException.of(SqlState.INVALID_PARAMETER_VALUE, "unit \"%s\" not recognized", name);
    }
    return unit;
  }

  public String getSqlName() {
    return name().toLowerCase(Locale.ROOT);
  }

  public Interval getLength() {
    return new Interval(months, days, microseconds);
  }

  public boolean isShorterThanDay() {
    return microseconds != 0;
  }

  /** Returns the start of the unit that contains the local time {@code micros}. */
  public long truncate(long micros) {
    if (isShorterThanDay()) {
      return micros - Math.floorMod(micros, microseconds);
    }
    long epochDay = Timestamps.toEpochDay(micros);
    if (months == 0) {
      // Weeks start on Monday, and day -3 is a Monday.
      return (epochDay - Math.floorMod(epochDay + 3, days)) * Timestamps.MICROS_PER_DAY;
    }
    LocalDate date = LocalDate.ofEpochDay(epochDay).withDayOfMonth(1);
    int firstYear = this == CENTURY || this == MILLENNIUM ? 1 : 0;
    int monthIndex = (date.getYear() - firstYear) * 12 + date.getMonthValue() - 1;
    return date.minusMonths(Math.floorMod(monthIndex, months)).toEpochDay()
        * Timestamps.MICROS_PER_DAY;
  }
}
