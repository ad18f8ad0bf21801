package dev.skipline.formats;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Strings;
import dev.skipline.core.error.SqlException;
import dev.skipline.core.error.SqlState;
import dev.skipline.formats.ValueOptions.DateOrder;
import java.time.Month;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * Rewrites dates and times as people and spreadsheets spell them into PostgreSQL's syntax. A
 * spelling with two readings is refused unless an option decides between them.
 */
final class DateNormalizer {
  private static final String TIME = "(?:(?:T|,? (?:at )?)(?<time>\\d.*))?";
  private static final Pattern NUMERIC_DATE =
      Pattern.compile(
          "(?<first>\\d{1,2})(?<separator>[./-] ?| )(?<second>\\d{1,2})\\k<separator>(?<year>\\d{4}|\\d{2})"
              + TIME);
  private static final List<Pattern> UNAMBIGUOUS_DATES =
      Stream.of(
              "(?<year>\\d{4})[./-](?<month>\\d{1,2})[./-](?<day>\\d{1,2})",
              "(?<year>\\d{4})(?<month>\\d{2})(?<day>\\d{2})",
              "(?<day>\\d{1,2})(?:st|nd|rd|th|\\.)?[ /-]?(?<month>[A-Za-z]{3,9})[.,]?[ /-]?(?<year>\\d{4}|\\d{2})",
              "(?<month>[A-Za-z]{3,9})\\.? (?<day>\\d{1,2})(?:st|nd|rd|th)?,? (?<year>\\d{4})")
          .map(date -> Pattern.compile(date + TIME))
          .toList();
  private static final Pattern COMPACT_TIMESTAMP =
      Pattern.compile("^(\\d{8})[T_]?(\\d{2})(\\d{2})(\\d{2})(?!\\d)");

  /** Matches yyyymmddhh, yyyymmddhhmm, and yyyymmddhhmmss with the digits of a fraction. */
  private static final Pattern OTHER_CALENDAR_DIGITS =
      Pattern.compile(EpochNumbers.COMPACT_DATE + "(?:\\d{2}|\\d{4}|\\d{7,15})");

  /** The time with dots of Oracle and Db2, after a whole date. */
  private static final Pattern DOTTED_TIME =
      Pattern.compile(
          "^(\\d{1,4}[./-]\\w{1,3}[./-]\\d{1,4})[ -](\\d{1,2})\\.([0-5]\\d)\\.([0-5]\\d)(?!\\d)");

  /** The layout of web server logs, in which a colon follows the date. */
  private static final Pattern LOG_DATE = Pattern.compile("^(\\d{2}/[A-Za-z]{3}/\\d{4}):");

  /** The zone that Java and Go write after an offset, and Go's monotonic clock. */
  private static final Pattern ZONE_AFTER_OFFSET =
      Pattern.compile(
          "(?<=[+-]\\d{2}:\\d{2}|\\dZ)\\[[\\w/+:-]+]$|(?<= [+-]\\d{4}) (?:[A-Z]{3,5}|[+-]\\d{2,4})(?: m=[+-][\\d.]+)?$");

  private static final int COMPACT_TIMESTAMP_LENGTH = "yyyymmddhhmmss".length();
  private static final Pattern CLOCK_TIME =
      Pattern.compile("(\\d{1,2})(:[\\d:.]+)(?: ?([AaPp])\\.?[Mm]\\.?)?((?:[ Z+-].*)?)");

  private static final String WEEKDAY_NAME = "(?:mon|tue|wed|thu|fri|sat|sun)[a-z]*[.,]? ";
  private static final Pattern WEEKDAY = Pattern.compile("(?i)^" + WEEKDAY_NAME);

  /** The layout of C's ctime and of date(1), in which the year follows the time. */
  private static final Pattern YEAR_AFTER_TIME =
      Pattern.compile("^([A-Za-z]{3} \\d{1,2}) (\\d{1,2}:.*) (\\d{4})$");

  /** The layout of Cisco's records: a time and its zone, then a weekday and the date. */
  private static final Pattern TIME_BEFORE_DATE =
      Pattern.compile(
          "(?i)^(\\d{1,2}:[\\d:.]+(?: [A-Z+-]\\S*){0,2}?) (?:"
              + WEEKDAY_NAME
              + ")?([A-Z]{3,9} \\d{1,2},? \\d{4}|\\d{1,4}[./-]\\w{1,3}[./-]\\d{1,4})$");

  /** Matches ddmmyyyy and mmddyyyy, whose century is no month, so that it is not yyyymmdd. */
  private static final Pattern COMPACT_YEAR_LAST =
      Pattern.compile("^(\\d{2})(\\d{2})((?:19|20)\\d{2})(?!\\d)");

  /** PostgreSQL follows POSIX and counts GMT+1 west, but programs that write it mean east. */
  private static final Pattern PREFIXED_OFFSET =
      Pattern.compile("(?i)(?<=[\\d.]|[AP]M),? ?(?:GMT|UTC?) ?([+-][\\d:]+)(?: \\(.*\\)$)?");

  private static final Pattern NAMED_OFFSET =
      Pattern.compile("(?i):\\d[^/]*?([A-Z]+[+-]?\\d[\\d:]*)");

  /** Spellings that PostgreSQL's syntax cannot misread: the year is first, or the month a name. */
  private static final Pattern UNAMBIGUOUS_FIELD_ORDER =
      Pattern.compile(
          "\\d{4,7}[./-]\\d{1,2}[./-]\\d.*|(?=.*\\d{4})(?:\\d{8}|\\d{0,4})[ ./-]*[A-Za-z]{3}.*|epoch");

  private static final Set<String> PLAIN_SUFFIXES = Set.of("UTC", "GMT", "AM", "PM");

  private DateNormalizer() {}

  /** Returns whether PostgreSQL's syntax reads the value as {@link #normalizeDate} would. */
  static boolean isPlainIso(byte[] bytes, int start, int end) {
    if (end - start < "yyyy-mm-dd".length()
        || bytes[start + 4] != '-'
        || bytes[start + 7] != '-'
        || !Character.isDigit(bytes[start])) {
      return false;
    }
    for (int index = start + "yyyy-mm-ddT".length(); index < end; index++) {
      if (bytes[index] > ':') {
        return index == end - 1
            || PLAIN_SUFFIXES.contains(new String(bytes, index, end - index, UTF_8));
      }
    }
    return true;
  }

  /** Returns {@code text} with the year before a time that has colons, and thus any zone last. */
  static String normalizeLayout(String text) {
    String value = WEEKDAY.matcher(text).replaceFirst("");
    value = DOTTED_TIME.matcher(value).replaceFirst("$1 $2:$3:$4");
    value = LOG_DATE.matcher(value).replaceFirst("$1 ");
    value = TIME_BEFORE_DATE.matcher(value).replaceFirst("$2 $1");
    value = YEAR_AFTER_TIME.matcher(value).replaceFirst("$1 $3 $2");
    return COMPACT_TIMESTAMP.matcher(value).replaceFirst("$1 $2:$3:$4");
  }

  /** Returns {@code text}, which is no count since 1970, with seconds if it is calendar digits. */
  static String completeCalendarDigits(String text) {
    if (!OTHER_CALENDAR_DIGITS.matcher(text).matches()) {
      return text;
    }
    return text.length() < COMPACT_TIMESTAMP_LENGTH
        ? Strings.padEnd(text, COMPACT_TIMESTAMP_LENGTH, '0')
        : new StringBuilder(text).insert(COMPACT_TIMESTAMP_LENGTH, '.').toString();
  }

  /**
   * Returns {@code text}, which has single spaces and none at its ends, in PostgreSQL's syntax.
   *
   * @param isOrderOfColumn whether {@code dateOrder} was given for this column, and not for all
   */
  static String normalizeDate(String text, DateOrder dateOrder, boolean isOrderOfColumn) {
    String value = ZONE_AFTER_OFFSET.matcher(normalizeLayout(text)).replaceFirst("");
    Matcher compactDate = COMPACT_YEAR_LAST.matcher(value);
    if (compactDate.lookingAt()) {
      if (dateOrder == DateOrder.AUTO) {
        throw createDateError(
            "the digits are not yyyymmdd; use --date-order dmy or mdy if the year is last");
      }
      value = compactDate.replaceFirst("$1/$2/$3");
    }
    if (text.chars().anyMatch(Character::isLetter)) {
      value = PREFIXED_OFFSET.matcher(value).replaceFirst(" $1");
      Matcher offset = NAMED_OFFSET.matcher(value);
      if (offset.find() && AmbiguousZones.hasAmbiguousSign(offset.group(1))) {
        throw createDateError(
            "the sign of " + offset.group(1) + " is ambiguous; write the offset without a name");
      }
    }
    for (Pattern pattern : UNAMBIGUOUS_DATES) {
      Matcher date = pattern.matcher(value);
      if (date.matches()) {
        return formatDate(
            date, parseMonth(date.group("month")), Integer.parseInt(date.group("day")), dateOrder);
      }
    }
    Matcher date = NUMERIC_DATE.matcher(value);
    if (!date.matches()) {
      if (UNAMBIGUOUS_FIELD_ORDER.matcher(value).matches()) {
        return value;
      }
      if (value.matches("\\d{5}(?:\\.\\d+)?")) {
        throw createDateError(
            "the number may be a spreadsheet's count of days; format the cells as dates before saving");
      }
      if (value.matches("[+-]?[\\d.]+")) {
        throw createDateError(
            "the number is not a date; use --epoch-unit s, ms, us or ns if it counts since 1970,"
                + " or --epoch-unit none if its digits are yyyymmdd and a time");
      }
      throw createDateError(
          date.lookingAt()
              ? "unrecognized text follows the date"
              : "not a known spelling of a date");
    }
    int first = Integer.parseInt(date.group("first"));
    int second = Integer.parseInt(date.group("second"));
    // Dates with dots start with the day almost wherever they are used.
    boolean hasDots = date.group("separator").startsWith(".");
    boolean hasTwoReadings = first != second && Math.max(first, second) <= 12;
    boolean isDayFirst =
        switch (dateOrder) {
          case DMY -> true;
          case MDY -> {
            if (hasDots && hasTwoReadings && !isOrderOfColumn) {
              throw createDateError(
                  "a date with dots usually starts with the day; list the columns that start with"
                      + " the month, as in --date-order COLUMN=mdy,COLUMN=mdy");
            }
            yield false;
          }
          case AUTO -> {
            if (!hasDots && hasTwoReadings) {
              throw createDateError(
                  "the day and month are ambiguous; use --date-order dmy or --date-order mdy");
            }
            yield hasDots || first > 12;
          }
        };
    return isDayFirst
        ? formatDate(date, second, first, dateOrder)
        : formatDate(date, first, second, dateOrder);
  }

  private static int parseMonth(String text) {
    if (Character.isDigit(text.charAt(0))) {
      return Integer.parseInt(text);
    }
    return Stream.of(Month.values())
        .filter(month -> month.name().startsWith(text.toUpperCase(Locale.ROOT)))
        .findFirst()
        .orElseThrow(() -> createDateError("unknown month name"))
        .getValue();
  }

  private static String formatDate(Matcher date, int month, int day, DateOrder dateOrder) {
    int year = Integer.parseInt(date.group("year"));
    if (date.group("year").length() == 2) {
      if (dateOrder == DateOrder.AUTO) {
        throw createDateError(
            "a date with a two-digit year is ambiguous; use --date-order to read it as 1970 to 2069");
      }
      year += year < 70 ? 2000 : 1900;
    }
    String time = date.group("time");
    return String.format(Locale.ROOT, "%04d-%02d-%02d", year, month, day)
        + (time == null ? "" : " " + normalizeTime(time));
  }

  private static String normalizeTime(String time) {
    Matcher clock = CLOCK_TIME.matcher(time.replace(',', '.'));
    if (!clock.matches()) {
      return time;
    }
    int hour = Integer.parseInt(clock.group(1));
    if (clock.group(3) != null) {
      if (hour > 12) {
        throw createDateError("the hour exceeds 12 in a time with AM or PM");
      }
      hour = hour % 12 + (clock.group(3).equalsIgnoreCase("p") ? 12 : 0);
    }
    return (hour < 10 ? "0" : "") + hour + clock.group(2) + clock.group(4);
  }

  private static SqlException createDateError(String reason) {
    return new SqlException(SqlState.INVALID_DATETIME_FORMAT, reason);
  }
}
