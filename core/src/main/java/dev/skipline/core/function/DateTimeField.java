package dev.skipline.core.function;

import static dev.skipline.core.type.Timestamps.MICROS_PER_HOUR;
import static dev.skipline.core.type.Timestamps.MICROS_PER_MINUTE;
import static dev.skipline.core.type.Timestamps.MICROS_PER_SECOND;

import dev.skipline.core.error.SqlException;
import dev.skipline.core.error.SqlState;
import dev.skipline.core.type.DataType;
import dev.skipline.core.type.DateTimeUnit;
import dev.skipline.core.type.Decimals;
import dev.skipline.core.type.Interval;
import dev.skipline.core.type.Timestamps;
import dev.skipline.core.type.TypeKind;
import java.math.BigDecimal;
import java.time.LocalDate;
import java.time.temporal.IsoFields;
import java.util.Locale;

/** The fields of {@code extract} and {@code date_part}. */
public enum DateTimeField {
  EPOCH,
  MICROSECOND,
  MILLISECOND,
  SECOND,
  MINUTE,
  HOUR,
  DAY,
  DOW,
  ISODOW,
  DOY,
  WEEK,
  MONTH,
  QUARTER,
  YEAR,
  ISOYEAR,
  DECADE,
  CENTURY,
  MILLENNIUM,
  TIMEZONE,
  TIMEZONE_HOUR,
  TIMEZONE_MINUTE;

  public static DateTimeField parseName(String name) {
    DateTimeUnit unit = DateTimeUnit.findByName(name);
    try {
      return valueOf(unit != null ? unit.name() : name.toUpperCase(Locale.ROOT));
    } catch (IllegalArgumentException _) {
      throw SqlException.of(SqlState.INVALID_PARAMETER_VALUE, "field \"%s\" not recognized", name);
    }
  }

  public String getSqlName() {
    return name().toLowerCase(Locale.ROOT);
  }

  /** Whether the field is part of the UTC offset rather than of the local time. */
  public boolean isZoneOffset() {
    return this == TIMEZONE || this == TIMEZONE_HOUR || this == TIMEZONE_MINUTE;
  }

  public boolean isFractional() {
    return this == EPOCH || this == SECOND || this == MILLISECOND;
  }

  /** Whether a later local time never has a smaller value. */
  public boolean isMonotonic() {
    return switch (this) {
      case EPOCH, YEAR, ISOYEAR, DECADE, CENTURY, MILLENNIUM -> true;
      default -> false;
    };
  }

  /** Returns a unit of local time within which the field does not change. */
  public DateTimeUnit getResolution() {
    return switch (this) {
      case MINUTE -> DateTimeUnit.MINUTE;
      case HOUR -> DateTimeUnit.HOUR;
      case DAY, DOW, ISODOW, DOY -> DateTimeUnit.DAY;
      case WEEK, ISOYEAR -> DateTimeUnit.WEEK;
      case MONTH -> DateTimeUnit.MONTH;
      case QUARTER -> DateTimeUnit.QUARTER;
      case YEAR, DECADE, CENTURY, MILLENNIUM -> DateTimeUnit.YEAR;
      default -> DateTimeUnit.MICROSECOND;
    };
  }

  DataType getResultType(TypeKind source) {
    boolean isInterval = source == TypeKind.INTERVAL;
    if ((isZoneOffset() && source != TypeKind.TIMESTAMPTZ)
        || (source == TypeKind.DATE && this != EPOCH && getResolution().isShorterThanDay())) {
      throw createUnsupportedError(source);
    }
    return switch (this) {
      case EPOCH ->
          isInterval ? DataType.NUMERIC : Decimals.selectType(12, source == TypeKind.DATE ? 0 : 6);
      case MILLISECOND -> DataType.ofDecimal(8, 3);
      case SECOND -> DataType.ofDecimal(8, 6);
      case MICROSECOND -> DataType.ofDecimal(8, 0);
      default -> DataType.ofDecimal(isInterval ? 10 : 5, 0);
    };
  }

  /** Returns the unscaled field of a local time or, for the zone fields, of a UTC offset. */
  long extractFromTime(long micros) {
    return switch (this) {
      case EPOCH -> micros;
      case MICROSECOND, MILLISECOND, SECOND -> Math.floorMod(micros, MICROS_PER_MINUTE);
      case MINUTE -> Math.floorMod(micros, MICROS_PER_HOUR) / MICROS_PER_MINUTE;
      case HOUR -> Timestamps.getMicroOfDay(micros) / MICROS_PER_HOUR;
      case TIMEZONE -> micros / MICROS_PER_SECOND;
      case TIMEZONE_HOUR -> micros / MICROS_PER_HOUR;
      case TIMEZONE_MINUTE -> micros / MICROS_PER_MINUTE % 60;
      default -> extractFromDate(Timestamps.toEpochDay(micros));
    };
  }

  long extractFromDate(long epochDay) {
    LocalDate date = LocalDate.ofEpochDay(epochDay);
    return switch (this) {
      case EPOCH -> epochDay * 86_400;
      case DAY -> date.getDayOfMonth();
      case DOW -> date.getDayOfWeek().getValue() % 7;
      case ISODOW -> date.getDayOfWeek().getValue();
      case DOY -> date.getDayOfYear();
      case WEEK -> date.get(IsoFields.WEEK_OF_WEEK_BASED_YEAR);
      case MONTH -> date.getMonthValue();
      case QUARTER -> (date.getMonthValue() + 2) / 3;
      case YEAR -> skipZero(date.getYear());
      case ISOYEAR -> skipZero(date.get(IsoFields.WEEK_BASED_YEAR));
      case DECADE -> Math.floorDiv(date.getYear(), 10);
      case CENTURY -> skipZero(Math.ceilDiv(date.getYear(), 100));
      case MILLENNIUM -> skipZero(Math.ceilDiv(date.getYear(), 1000));
      default -> throw createUnsupportedError(TypeKind.DATE);
    };
  }

  Object extractFromInterval(Interval interval) {
    long micros = interval.microseconds();
    long months = interval.months();
    return switch (this) {
      // A year counts 365.25 days and a month 30.
      case EPOCH ->
          BigDecimal.valueOf(micros, 6)
              .add(
                  BigDecimal.valueOf(
                      months / 12 * 31_557_600 + (months % 12 * 30 + interval.days()) * 86_400));
      case MICROSECOND, MILLISECOND, SECOND -> micros % MICROS_PER_MINUTE;
      case MINUTE -> micros / MICROS_PER_MINUTE % 60;
      case HOUR -> micros / MICROS_PER_HOUR;
      case DAY -> (long) interval.days();
      case MONTH -> months % 12;
      case QUARTER -> months % 12 / 3 + 1;
      case YEAR, DECADE, CENTURY, MILLENNIUM ->
          months / DateTimeUnit.valueOf(name()).getLength().months();
      default -> throw createUnsupportedError(TypeKind.INTERVAL);
    };
  }

  /** Converts the microseconds of a fractional field, with PostgreSQL's rounding errors. */
  double approximateMicros(long micros) {
    long seconds = micros / MICROS_PER_SECOND;
    double fraction = (double) (micros % MICROS_PER_SECOND);
    return switch (this) {
      case SECOND -> seconds + fraction / 1e6;
      case MILLISECOND -> seconds * 1e3 + fraction / 1e3;
      default -> micros / 1e6;
    };
  }

  double approximateFromInterval(Interval interval) {
    if (this != EPOCH) {
      return approximateMicros(interval.microseconds() % MICROS_PER_MINUTE);
    }
    int years = interval.months() / 12;
    return approximateMicros(interval.microseconds())
        + years * 31_557_600.0
        + interval.months() % 12 * 2_592_000.0
        + interval.days() * 86_400.0;
  }

  /** Years, centuries and millennia count down from -1 before the year 1. */
  private static long skipZero(int number) {
    return number > 0 ? number : number - 1L;
  }

  private SqlException createUnsupportedError(TypeKind source) {
    return SqlException.of(
        SqlState.FEATURE_NOT_SUPPORTED,
        "unit \"%s\" not supported for type %s",
        getSqlName(),
        source.getSqlName());
  }
}
