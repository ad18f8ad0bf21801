package dev.skipline.core.function;

import static dev.skipline.core.type.Timestamps.MICROS_PER_HOUR;
import static dev.skipline.core.type.Timestamps.MICROS_PER_MINUTE;
import static dev.skipline.core.type.Timestamps.MICROS_PER_SECOND;

import com.google.common.base.Ascii;
import com.google.common.base.Strings;
import dev.skipline.core.error.SqlException;
import dev.skipline.core.error.SqlState;
import dev.skipline.core.function.DateTimeTemplate.Token;
import dev.skipline.core.type.Decimals;
import dev.skipline.core.type.Interval;
import dev.skipline.core.type.Timestamps;
import dev.skipline.core.type.ZoneOffsets;
import java.time.LocalDate;
import java.time.temporal.IsoFields;
import org.jspecify.annotations.Nullable;

/**
 * Writes one timestamp or interval with a {@link DateTimeTemplate}. The fields of an interval may
 * be zero, negative or large.
 *
 * @param date null for an interval
 * @param time the microseconds of the day or of the interval
 * @param offset the UTC offset in microseconds
 */
record TemplateFormatter(
    @Nullable LocalDate date,
    int year,
    int month,
    int day,
    long time,
    long offset,
    String abbreviation) {

  static TemplateFormatter ofLocalTime(long local, long offset, String abbreviation) {
    LocalDate date = Timestamps.toLocalDate(local);
    return new TemplateFormatter(
        date,
        Timestamps.toYearOfEra(date.getYear()),
        date.getMonthValue(),
        date.getDayOfMonth(),
        Timestamps.getMicroOfDay(local),
        offset,
        abbreviation);
  }

  static TemplateFormatter ofInstant(long instant, ZoneOffsets zone) {
    long offset = zone.getOffset(instant);
    return ofLocalTime(instant + offset, offset, zone.getAbbreviation(instant));
  }

  static TemplateFormatter ofInterval(Interval interval) {
    int months = interval.months();
    return new TemplateFormatter(
        null, months / 12, months % 12, interval.days(), interval.microseconds(), 0, "");
  }

  String formatTemplate(DateTimeTemplate template) {
    StringBuilder output = new StringBuilder();
    for (Token token : template.tokens()) {
      if (token.isLiteral()) {
        output.append(token.text());
      } else if (token.getWidth() == 0) {
        output.append(formatText(token));
      } else if (month != 0 || !token.keyword().equals("Q")) {
        appendNumber(output, token, extractNumber(token));
      }
    }
    return output.toString();
  }

  private long extractNumber(Token token) {
    return switch (token.keyword()) {
      case "HH24" -> time / MICROS_PER_HOUR;
      case "HH12", "HH" -> time / MICROS_PER_HOUR % 12 == 0 ? 12 : time / MICROS_PER_HOUR % 12;
      case "MI" -> time / MICROS_PER_MINUTE % 60;
      case "SS" -> time / MICROS_PER_SECOND % 60;
      case "SSSS", "SSSSS" -> time / MICROS_PER_SECOND;
      case "YYYY", "YYY", "YY", "Y", "Y,YYY" -> shortenYear(year, token);
      case "IYYY", "IYY", "IY", "I" ->
          shortenYear(Timestamps.toYearOfEra(getDate(token).get(IsoFields.WEEK_BASED_YEAR)), token);
      case "MM" -> month;
      case "DD" -> day;
      case "DDD" -> getDayOfYear();
      case "WW" -> (getDayOfYear() - 1) / 7 + 1;
      case "W" -> (day - 1L) / 7 + 1;
      case "Q" -> (month - 1) / 3 + 1;
      case "CC" -> date == null ? year / 100 : extractField(DateTimeField.CENTURY, token);
      case "D" -> extractField(DateTimeField.DOW, token) + 1;
      case "ID" -> extractField(DateTimeField.ISODOW, token);
      case "IW" -> extractField(DateTimeField.WEEK, token);
      case "IDDD" ->
          (extractField(DateTimeField.WEEK, token) - 1) * 7
              + extractField(DateTimeField.ISODOW, token);
      case "J" -> getDate(token).toEpochDay() - Timestamps.MIN_DATE;
      case "TZM" -> getOffsetSeconds(token) / 60 % 60;
      default -> time % MICROS_PER_SECOND / Decimals.getPowerOfTen(6 - token.getWidth());
    };
  }

  private void appendNumber(StringBuilder output, Token token, long value) {
    if (token.keyword().equals("Y,YYY")) {
      output.append(value / 1000).append(',');
      appendPadded(output, value % 1000, 3);
    } else {
      appendPadded(output, value, computePaddedLength(token, value));
    }
    if (!token.ordinalSuffix().isEmpty() && !token.keyword().equals("TZM")) {
      output.append(DateTimeTemplate.formatOrdinalSuffix(value, token.ordinalSuffix()));
    }
  }

  /** Returns the least number of characters. Some fields have one more if they are negative. */
  private int computePaddedLength(Token token, long value) {
    if (token.isFraction() || token.keyword().equals("TZM")) {
      return token.getWidth();
    }
    boolean isNegative =
        switch (token.keyword()) {
          case "HH12", "HH" -> time <= -MICROS_PER_HOUR;
          case "YYYY", "YYY", "YY" -> year < 0;
          case "DD", "DDD", "WW" -> false;
          default -> value < 0;
        };
    return token.isFillMode() || token.keyword().startsWith("SSSS")
        ? 0
        : token.getWidth() + (isNegative ? 1 : 0);
  }

  /** The minus sign counts toward {@code length}. */
  private static void appendPadded(StringBuilder output, long value, int length) {
    String digits = Long.toString(Math.abs(value));
    String sign = value < 0 ? "-" : "";
    output
        .append(sign)
        .repeat('0', Math.max(0, length - digits.length() - sign.length()))
        .append(digits);
  }

  private String formatText(Token token) {
    boolean isMorning = time / MICROS_PER_HOUR % 24 < 12;
    String text =
        switch (token.keyword()) {
          case "MONTH" -> padName(getDate(token).getMonth().name(), token);
          case "MON" -> getDate(token).getMonth().name().substring(0, 3);
          case "DAY" -> padName(getDate(token).getDayOfWeek().name(), token);
          case "DY" -> getDate(token).getDayOfWeek().name().substring(0, 3);
          case "AM", "PM" -> isMorning ? "AM" : "PM";
          case "A.M.", "P.M." -> isMorning ? "A.M." : "P.M.";
          case "AD", "BC" -> getDate(token).getYear() > 0 ? "AD" : "BC";
          case "A.D.", "B.C." -> getDate(token).getYear() > 0 ? "A.D." : "B.C.";
          case "RM" -> formatRomanMonth(token);
          case "TZH", "OF" -> formatOffset(token);
          case "TZ" -> {
            getDate(token);
            yield abbreviation;
          }
          default -> "";
        };
    if (Ascii.isLowerCase(token.text().charAt(0))) {
      return Ascii.toLowerCase(text);
    }
    return Ascii.isLowerCase(token.text().charAt(1))
        ? text.charAt(0) + Ascii.toLowerCase(text.substring(1))
        : text;
  }

  /** The months of a negative interval count back from December. */
  private String formatRomanMonth(Token token) {
    if (month == 0 && year == 0) {
      return "";
    }
    int index = month > 0 ? month - 1 : month < 0 ? month + 12 : year > 0 ? 11 : 0;
    return Strings.padEnd(
        DateTimeTemplate.ROMAN_MONTHS.get(index), token.isFillMode() ? 0 : 4, ' ');
  }

  private String formatOffset(Token token) {
    long seconds = getOffsetSeconds(token);
    boolean isComplete = token.keyword().equals("OF");
    StringBuilder output = new StringBuilder(offset < 0 ? "-" : "+");
    appendPadded(output, seconds / 3600, isComplete && token.isFillMode() ? 0 : 2);
    if (isComplete && seconds % 3600 != 0) {
      appendPadded(output.append(':'), seconds / 60 % 60, 2);
    }
    return output.toString();
  }

  private static String padName(String name, Token token) {
    return token.prefix().isEmpty() ? Strings.padEnd(name, 9, ' ') : name;
  }

  private static long shortenYear(int year, Token token) {
    return token.getWidth() < 4 ? year % Decimals.getPowerOfTen(token.getWidth()) : year;
  }

  private long getDayOfYear() {
    return date == null
        ? (year * 12L + month) * Interval.DAYS_PER_MONTH + day
        : date.getDayOfYear();
  }

  private long getOffsetSeconds(Token token) {
    getDate(token);
    return Math.abs(offset) / MICROS_PER_SECOND;
  }

  private long extractField(DateTimeField field, Token token) {
    return field.extractFromDate(getDate(token).toEpochDay());
  }

  /** Throws for an interval, to which {@code token} then does not apply. */
  private LocalDate getDate(Token token) {
    if (date == null) {
      throw SqlException.of(
          SqlState.INVALID_DATETIME_FORMAT,
          "template pattern \"%s\" does not apply to an interval, which has no calendar date",
          token.text());
    }
    return date;
  }
}
