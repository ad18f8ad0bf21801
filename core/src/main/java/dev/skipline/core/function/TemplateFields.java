package dev.skipline.core.function;

import static dev.skipline.core.type.Timestamps.MICROS_PER_DAY;
import static dev.skipline.core.type.Timestamps.MICROS_PER_MINUTE;
import static dev.skipline.core.type.Timestamps.MICROS_PER_SECOND;

import dev.skipline.core.error.SqlException;
import dev.skipline.core.error.SqlState;
import dev.skipline.core.function.DateTimeTemplate.Token;
import dev.skipline.core.type.Timestamps;
import dev.skipline.core.type.ZoneOffsets;
import java.time.DayOfWeek;
import java.time.LocalDate;
import java.util.Locale;
import java.util.Set;

/**
 * The fields that {@link TemplateParser} has read, and the time that they denote. As in PostgreSQL,
 * a field of 0 counts as absent, and the default date is January 1 of 1 BC.
 */
final class TemplateFields {
  private static final int MAX_YEAR = 29_999;
  private static final Set<String> GREGORIAN_KEYWORDS =
      Set.of(
          "Y,YYY", "YYYY", "YYY", "YY", "Y", "MONTH", "MON", "MM", "RM", "WW", "W", "DDD", "DD",
          "D");

  enum Field {
    ERA,
    CENTURY,
    YEAR,
    MONTH,
    WEEK_OF_YEAR,
    WEEK_OF_MONTH,
    JULIAN_DAY,
    DAY_OF_YEAR,
    DAY_OF_MONTH,
    /** Sunday is 1. */
    DAY_OF_WEEK,
    HALF_DAY,
    HOUR,
    MINUTE,
    SECOND_OF_DAY,
    SECOND,
    MILLISECOND,
    MICROSECOND,
    OFFSET_HOUR,
    OFFSET_MINUTE;

    static Field fromKeyword(String keyword) {
      return switch (keyword) {
        case "CC" -> CENTURY;
        case "MM" -> MONTH;
        case "WW", "IW" -> WEEK_OF_YEAR;
        case "W" -> WEEK_OF_MONTH;
        case "J" -> JULIAN_DAY;
        case "DDD", "IDDD" -> DAY_OF_YEAR;
        case "DD" -> DAY_OF_MONTH;
        case "D" -> DAY_OF_WEEK;
        case "HH24" -> HOUR;
        case "MI" -> MINUTE;
        case "SSSS", "SSSSS" -> SECOND_OF_DAY;
        case "SS" -> SECOND;
        default -> throw new IllegalArgumentException("no field for keyword " + keyword);
      };
    }

    String getDisplayName() {
      return name().toLowerCase(Locale.ROOT).replace('_', ' ');
    }
  }

  private static final int FIELD_COUNT = Field.values().length;

  private final long[] values = new long[FIELD_COUNT];
  private boolean usesGregorianFields;
  private boolean usesIsoFields;
  private boolean usesTwelveHours;
  private int yearWidth;
  private int offsetSign;
  private int precision = 6;

  void noteCalendar(Token token) {
    usesIsoFields |= token.keyword().startsWith("I");
    usesGregorianFields |= GREGORIAN_KEYWORDS.contains(token.keyword());
    if (usesIsoFields && usesGregorianFields) {
      throw new SqlException(
          SqlState.INVALID_DATETIME_FORMAT,
          "a template must not mix Gregorian and ISO week date patterns");
    }
  }

  /** Throws if {@code field} already has another value. */
  void setField(Field field, long value) {
    if (getField(field) != 0 && getField(field) != value) {
      throw SqlException.of(
          SqlState.INVALID_DATETIME_FORMAT,
          "conflicting values for the %s",
          field.getDisplayName());
    }
    replaceField(field, value);
  }

  /** A year of under 4 characters, read by a pattern that short, is the one nearest to 2020. */
  void setYear(int year, int patternWidth, int length) {
    setField(Field.YEAR, year);
    yearWidth = patternWidth;
    if (patternWidth < 4 && length < 4) {
      replaceField(
          Field.YEAR, year + (year >= 520 ? 1000 : year >= 70 && year < 100 ? 1900 : 2000));
    }
  }

  void setWeekday(int daysAfterSunday) {
    setField(Field.DAY_OF_WEEK, daysAfterSunday);
    replaceField(Field.DAY_OF_WEEK, daysAfterSunday + 1);
  }

  void setIsoWeekday(int weekday) {
    setField(Field.DAY_OF_WEEK, weekday);
    replaceField(Field.DAY_OF_WEEK, weekday >= 7 ? 1 : weekday + 1);
  }

  void setHalfDay(int index) {
    setField(Field.HALF_DAY, index);
    usesTwelveHours = true;
  }

  void setTwelveHourClockHour(int hour) {
    setField(Field.HOUR, hour);
    usesTwelveHours = true;
  }

  void setFraction(Field field, int digits, long scale) {
    setField(field, digits);
    replaceField(field, digits * scale);
  }

  /** Sets the number of fraction digits to which {@link #getInstant} rounds. */
  void setPrecision(int digitCount) {
    precision = digitCount;
  }

  void setOffsetHours(boolean isNegative, int hours) {
    setField(Field.OFFSET_HOUR, hours);
    offsetSign = isNegative ? -1 : 1;
  }

  void setOffsetMinutes(int minutes) {
    setField(Field.OFFSET_MINUTE, minutes);
    offsetSign = offsetSign == 0 ? 1 : offsetSign;
  }

  long getInstant(ZoneOffsets zone) {
    long local = computeMicroOfDay() + computeEpochDay() * MICROS_PER_DAY;
    long offset = computeOffset();
    return Timestamps.roundToPrecision(
        offsetSign == 0 ? zone.toInstant(local) : local - offset, precision);
  }

  /** The time and offset must be valid although they have no effect. */
  long getEpochDay() {
    computeMicroOfDay();
    computeOffset();
    return computeEpochDay();
  }

  private long computeOffset() {
    return offsetSign
        * (checkField(Field.OFFSET_HOUR, 15) * 60 + checkField(Field.OFFSET_MINUTE, 59))
        * MICROS_PER_MINUTE;
  }

  private long computeMicroOfDay() {
    long seconds = checkField(Field.SECOND_OF_DAY, 86_399);
    long hour = getOrDefault(checkField(Field.HOUR, 23), seconds / 3600);
    if (usesTwelveHours) {
      if (hour < 1 || hour > 12) {
        throw SqlException.of(
            SqlState.INVALID_DATETIME_FORMAT, "hour \"%d\" is invalid for the 12-hour clock", hour);
      }
      hour = hour % 12 + 12 * getField(Field.HALF_DAY);
    }
    long fraction =
        checkField(Field.MILLISECOND, 999) * 1000 + checkField(Field.MICROSECOND, 999_999);
    return Timestamps.toMicroOfDay(
        hour,
        getOrDefault(checkField(Field.MINUTE, 59), seconds / 60 % 60),
        getOrDefault(checkField(Field.SECOND, 59), seconds % 60) * MICROS_PER_SECOND
            + checkValue(Field.MICROSECOND, fraction, 0, 999_999));
  }

  /** Each more specific field overrides what the ones before it imply. */
  private long computeEpochDay() {
    LocalDate date =
        LocalDate.of((int) checkValue(Field.YEAR, computeYear(), -4713, MAX_YEAR), 1, 1);
    if (getField(Field.JULIAN_DAY) != 0) {
      date = toDate(Timestamps.MIN_DATE + getField(Field.JULIAN_DAY));
    }
    long week = checkField(Field.WEEK_OF_YEAR, 99);
    long dayOfYear = checkField(Field.DAY_OF_YEAR, 999);
    if (week != 0 && usesIsoFields) {
      long weekday = getOrDefault(checkField(Field.DAY_OF_WEEK, 7), 2);
      date = toDate(findIsoYearStart(date.getYear()) + (week - 1) * 7 + (weekday + 5) % 7);
    } else if (week != 0) {
      dayOfYear = week * 7 - 6;
    }
    long weekOfMonth = checkField(Field.WEEK_OF_MONTH, 5);
    long day =
        weekOfMonth != 0
            ? weekOfMonth * 7 - 6
            : getOrDefault(checkField(Field.DAY_OF_MONTH, 31), date.getDayOfMonth());
    long month = getOrDefault(checkField(Field.MONTH, 12), date.getMonthValue());
    if (dayOfYear != 0 && (month == 1 || day == 1)) {
      if (date.getYear() == 0 && getField(Field.ERA) == 0) {
        throw new SqlException(
            SqlState.INVALID_DATETIME_FORMAT,
            "cannot calculate day of year without year information");
      }
      if (usesIsoFields) {
        return Timestamps.checkDate(findIsoYearStart(date.getYear()) + dayOfYear - 1);
      }
      LocalDate ordinalDate =
          date.withDayOfYear(
              (int) checkValue(Field.DAY_OF_YEAR, dayOfYear, 1, date.lengthOfYear()));
      month = month == 1 ? ordinalDate.getMonthValue() : month;
      day = day == 1 ? ordinalDate.getDayOfMonth() : day;
    }
    return Timestamps.toEpochDay(date.getYear(), (int) month, (int) day);
  }

  /** Returns the year, in which 0 is 1 BC. A century applies only to a year of 1 or 2 digits. */
  private long computeYear() {
    int sign = getField(Field.ERA) == 0 ? 1 : -1;
    long century = sign * getField(Field.CENTURY);
    long year = sign * getField(Field.YEAR);
    if (century != 0 && year == 0) {
      return (century > 0 ? century - 1 : century) * 100 + 1;
    }
    if (century != 0 && yearWidth <= 2) {
      long yearOfCentury = getOrDefault(getField(Field.YEAR) % 100, 100);
      year = Long.signum(century) * ((Math.abs(century) - 1) * 100 + yearOfCentury);
    }
    return year < 0 ? year + 1 : year;
  }

  /** The first ISO week contains January 4. */
  private static long findIsoYearStart(int year) {
    return LocalDate.of(year, 1, 4).with(DayOfWeek.MONDAY).toEpochDay();
  }

  private static LocalDate toDate(long epochDay) {
    return LocalDate.ofEpochDay(Timestamps.checkDate(epochDay));
  }

  private static long getOrDefault(long value, long defaultValue) {
    return value != 0 ? value : defaultValue;
  }

  private long checkField(Field field, long max) {
    return checkValue(field, getField(field), 0, max);
  }

  private static long checkValue(Field field, long value, long min, long max) {
    if (value < min || value > max) {
      throw SqlException.of(
          SqlState.DATETIME_FIELD_OVERFLOW,
          "date/time field value out of range: %s %d",
          field.getDisplayName(),
          value);
    }
    return value;
  }

  @SuppressWarnings("EnumOrdinal")
  private long getField(Field field) {
    return values[field.ordinal()];
  }

  @SuppressWarnings("EnumOrdinal")
  private void replaceField(Field field, long value) {
    values[field.ordinal()] = value;
  }
}
