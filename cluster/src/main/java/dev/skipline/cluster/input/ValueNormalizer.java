package dev.skipline.cluster.input;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.skipline.core.error.SqlException;
import dev.skipline.core.error.SqlState;
import dev.skipline.core.type.DataType;
import java.time.Month;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Rewrites numbers and dates as people and spreadsheets spell them into PostgreSQL's syntax. A
 * spelling with two readings is refused unless an option decides between them.
 */
final class ValueNormalizer {
  private static final Pattern SPACES = Pattern.compile("[\\s\\p{Z}]+");
  private static final Pattern DECIMAL_POINT = compileNumber("[, '\u2019]", "\\.");
  private static final Pattern DECIMAL_COMMA = compileNumber("[. '\u2019]", ",");
  private static final Pattern ONE_GROUP = Pattern.compile("[+-]?[1-9]\\d{0,2}[.,]\\d{3}");
  private static final String TIME = "(?:(?:T|,? (?:at )?)(?<time>\\d.*))?";
  private static final Pattern NUMERIC_DATE =
      Pattern.compile(
          "(?<first>\\d{1,2})(?<separator>[./-])(?<second>\\d{1,2})\\k<separator>(?<year>\\d{4}|\\d{2})"
              + TIME);
  private static final List<Pattern> UNAMBIGUOUS_DATES =
      Stream.of(
              "(?<year>\\d{4})[./-](?<month>\\d{1,2})[./-](?<day>\\d{1,2})",
              "(?<year>\\d{4})(?<month>\\d{2})(?<day>\\d{2})",
              "(?<day>\\d{1,2})(?:st|nd|rd|th)?[ -](?<month>[A-Za-z]{3,9})[.,]?[ -](?<year>\\d{4}|\\d{2})",
              "(?<month>[A-Za-z]{3,9})\\.? (?<day>\\d{1,2})(?:st|nd|rd|th)?,? (?<year>\\d{4})")
          .map(date -> Pattern.compile(date + TIME))
          .toList();
  private static final Pattern COMPACT_TIMESTAMP =
      Pattern.compile("^(\\d{8})T?(\\d{2})(\\d{2})(\\d{2})(?!\\d)");
  private static final Pattern CLOCK_TIME =
      Pattern.compile("(\\d{1,2})(:[\\d:.]+)(?: ?([AaPp])\\.?[Mm]\\.?)?((?:[ Z+-].*)?)");

  private final TextDialect dialect;
  private boolean hasSeenDecimalComma;

  ValueNormalizer(TextDialect dialect) {
    this.dialect = dialect;
  }

  /** Returns whether PostgreSQL's syntax could accept the value with another meaning. */
  boolean mustNormalize(DataType type, byte[] bytes, int start, int end) {
    if (type.kind().isDateTime()) {
      return end - start < "yyyy-mm-dd".length()
          || bytes[start + 4] != '-'
          || bytes[start + 7] != '-';
    }
    return type.kind().isNumeric() && dialect.decimalSeparator().equals(",");
  }

  /** Returns whether some number has shown that the input's decimal separator is a comma. */
  boolean hasSeenDecimalComma() {
    return hasSeenDecimalComma;
  }

  /** Returns whether the value is a number such as 1.234, whose point may group digits instead. */
  boolean hasAmbiguousPoint(DataType type, byte[] bytes, int start, int end) {
    return end - start > 4
        && end - start <= 8
        && bytes[end - 4] == '.'
        && bytes[start] != '0'
        && type.kind().isNumeric()
        && dialect.decimalSeparator().isEmpty()
        && ONE_GROUP.matcher(new String(bytes, start, end - start, UTF_8).strip()).matches();
  }

  static SqlException createSeparatorError() {
    return new SqlException(
        SqlState.INVALID_TEXT_REPRESENTATION,
        "the number could have a fraction or grouped digits; use --decimal-separator");
  }

  /** Returns {@code text} in PostgreSQL's syntax if its spelling is known, otherwise trimmed. */
  String normalizeValue(DataType type, String text) {
    String value = SPACES.matcher(text).replaceAll(" ").strip();
    if (type.kind().isDateTime()) {
      return normalizeDate(value);
    }
    return type.kind().isNumeric() ? normalizeNumber(type, value.replace('\u2212', '-')) : value;
  }

  private static Pattern compileNumber(String groupSeparator, String decimalSeparator) {
    return Pattern.compile(
        "(?<whole>[+-]?(?:[1-9]\\d{0,2}(?<group>"
            + groupSeparator
            + ")\\d{3}(?:\\k<group>\\d{3}){0,11}|\\d*))(?:"
            + decimalSeparator
            + "(?<fraction>\\d*))?(?<exponent>(?:[eE][+-]?\\d+)?)");
  }

  private String normalizeNumber(DataType type, String value) {
    String separator = dialect.decimalSeparator();
    String withPoint = separator.equals(",") ? null : readNumber(DECIMAL_POINT, type, value);
    // A lone point is a decimal point, as in PostgreSQL. In an integer it may group digits.
    boolean allowsComma =
        separator.equals(",")
            || (separator.isEmpty() && (value.contains(",") || type.kind().isInteger()));
    String withComma = allowsComma ? readNumber(DECIMAL_COMMA, type, value) : null;

    if (separator.isEmpty() && allowsComma && ONE_GROUP.matcher(value).matches()) {
      throw createSeparatorError();
    }
    hasSeenDecimalComma |= withPoint == null && withComma != null;
    if (withComma == null && separator.equals(",") && value.contains(".")) {
      throw new SqlException(
          SqlState.INVALID_TEXT_REPRESENTATION, "not a number with the decimal separator \",\"");
    }
    return withPoint != null ? withPoint : Objects.requireNonNullElse(withComma, value);
  }

  /** Returns the reading of {@code value} under {@code pattern}, if {@code type} can hold it. */
  private static @Nullable String readNumber(Pattern pattern, DataType type, String value) {
    Matcher number = pattern.matcher(value);
    if (!number.matches()) {
      return null;
    }
    String whole = number.group("whole").replaceAll("[^\\d+-]", "");
    String fraction = Objects.requireNonNullElse(number.group("fraction"), "");
    String exponent = number.group("exponent");
    if (type.kind().isInteger()) {
      // An exponent in an integer is the mark of an identifier that a spreadsheet has rounded.
      return fraction.matches("0*") && exponent.isEmpty() ? whole : null;
    }
    return whole + (fraction.isEmpty() ? "" : "." + fraction) + exponent;
  }

  private String normalizeDate(String text) {
    String value = COMPACT_TIMESTAMP.matcher(text).replaceFirst("$1 $2:$3:$4");
    for (Pattern pattern : UNAMBIGUOUS_DATES) {
      Matcher date = pattern.matcher(value);
      if (date.matches()) {
        return formatDate(
            date, parseMonth(date.group("month")), Integer.parseInt(date.group("day")));
      }
    }
    Matcher date = NUMERIC_DATE.matcher(value);
    if (!date.matches()) {
      if (date.lookingAt()) {
        throw createDateError("unrecognized text follows the date");
      }
      return value;
    }
    int first = Integer.parseInt(date.group("first"));
    int second = Integer.parseInt(date.group("second"));
    boolean isDayFirst =
        switch (dialect.dateOrder()) {
          case DMY -> true;
          case MDY -> false;
          case AUTO -> {
            // Dates with dots start with the day wherever they are used.
            boolean hasDots = date.group("separator").equals(".");
            if (!hasDots && first != second && Math.max(first, second) <= 12) {
              throw createDateError(
                  "the day and month are ambiguous; use --date-order dmy or --date-order mdy");
            }
            yield hasDots || first > 12;
          }
        };
    return isDayFirst ? formatDate(date, second, first) : formatDate(date, first, second);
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

  private String formatDate(Matcher date, int month, int day) {
    int year = Integer.parseInt(date.group("year"));
    if (date.group("year").length() == 2) {
      if (dialect.dateOrder() == TextDialect.DateOrder.AUTO) {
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
