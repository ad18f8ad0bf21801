package dev.skipline.formats;

import dev.skipline.core.error.SqlException;
import dev.skipline.core.error.SqlState;
import dev.skipline.formats.ValueOptions.Unit;
import java.util.Locale;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * Tells which numbers in a date or timestamp column may mean something else than a count since 1970
 * in a unit that was given for all columns. No count of the years 2002 to 2032 is among them.
 */
final class EpochNumbers {
  private static final String YEAR = "(?:19|20)\\d\\d";
  private static final String MONTH = "(?:0[1-9]|1[0-2])";
  private static final String DAY = "(?:0[1-9]|[12]\\d|3[01])";
  private static final String HOUR = "(?:[01]\\d|2[0-4])";
  private static final String MINUTE = "[0-5]\\d";

  /** Matches yyyymmdd. */
  static final Pattern COMPACT_DATE = Pattern.compile(YEAR + MONTH + DAY);

  private static final String DAY_AND_MONTH = "(?:%s|%s)".formatted(DAY + MONTH, MONTH + DAY);

  /** Dates and times without separators. */
  private static final Pattern CALENDAR_DIGITS =
      Pattern.compile(
          String.join(
              "|",
              // A date with four digits of the year, or the last or first date as a placeholder.
              "(?:%s|%s|99991231|00010101)(?:\\.?%s(?:%s(?:\\d{1,6}|\\.\\d+)?)?)?"
                  .formatted(COMPACT_DATE, DAY_AND_MONTH + YEAR, HOUR + MINUTE, MINUTE),
              // yyyy, yyyyddd, yyyymm and yyyymmddhh.
              "20\\d\\d(?:[0-3]\\d\\d|%s(?:%s)?)?".formatted(MONTH, DAY + HOUR),
              // A date with two digits of the year.
              "(?:\\d\\d%s|%s\\d\\d)(?:%s(?:%s)?)?"
                  .formatted(MONTH + DAY, DAY_AND_MONTH, HOUR + MINUTE, MINUTE)));

  /** The starts of the years 2002 and 2033. A count between them is never taken for digits. */
  private static final double MIN_TRUSTED_SECONDS = 1_009_843_200;

  private static final double MAX_TRUSTED_SECONDS = 1_988_150_400;

  /** The starts of the years 2000 and 2100. */
  private static final double MIN_CURRENT_SECONDS = 946_684_800;

  private static final double MAX_CURRENT_SECONDS = 4_102_444_800.0;

  /** Those years in days since 1970 or, as in a spreadsheet, since 1900. */
  private static final double MIN_CURRENT_DAYS = 10_957;

  private static final double MAX_CURRENT_DAYS = 73_051;

  private EpochNumbers() {}

  /** Throws if the decimal {@code number} may be calendar digits or a count in another unit. */
  static void checkUnambiguous(String number, Unit unit) {
    double count = Double.parseDouble(number);
    double seconds = convertToSeconds(count, unit);
    if (seconds >= MIN_TRUSTED_SECONDS && seconds < MAX_TRUSTED_SECONDS) {
      return;
    }
    if (CALENDAR_DIGITS.matcher(number).matches()) {
      throw createError("a calendar date", unit);
    }
    if ((count >= MIN_CURRENT_DAYS && count < MAX_CURRENT_DAYS)
        || Stream.of(Unit.values()).anyMatch(other -> other != unit && isCurrent(count, other))) {
      throw createError("a count in another unit", unit);
    }
  }

  private static boolean isCurrent(double count, Unit unit) {
    double seconds = convertToSeconds(count, unit);
    return seconds >= MIN_CURRENT_SECONDS && seconds < MAX_CURRENT_SECONDS;
  }

  private static double convertToSeconds(double count, Unit unit) {
    return count / Math.pow(10, unit.getScale());
  }

  private static SqlException createError(String otherReading, Unit unit) {
    return SqlException.of(
        SqlState.INVALID_DATETIME_FORMAT,
        "the number may be %s instead of a count in --epoch-unit; list only the columns that count"
            + " from 1970, each with its unit, as in --epoch-unit COLUMN=%s,COLUMN=s, or use --epoch-unit none",
        otherReading,
        unit.name().toLowerCase(Locale.ROOT));
  }
}
