package dev.skipline.core.type;

import static dev.skipline.core.type.DateTimeUnit.DAY;
import static dev.skipline.core.type.DateTimeUnit.HOUR;
import static dev.skipline.core.type.DateTimeUnit.MICROSECOND;
import static dev.skipline.core.type.DateTimeUnit.MILLISECOND;
import static dev.skipline.core.type.DateTimeUnit.MINUTE;
import static dev.skipline.core.type.DateTimeUnit.MONTH;
import static dev.skipline.core.type.DateTimeUnit.SECOND;
import static dev.skipline.core.type.DateTimeUnit.WEEK;
import static dev.skipline.core.type.DateTimeUnit.YEAR;
import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import com.google.common.base.Ascii;
import com.google.common.math.LongMath;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Parses intervals in PostgreSQL's format ({@code 1 day 02:00 ago}) and ISO 8601's ({@code
 * P1DT2H}).
 */
final class IntervalParser {
  private static final String NUMBER = "(?:\\d{1,18}(?:\\.\\d{1,30})?|(?<![+-])\\.\\d{1,30})";

  /** Only some units may touch the next number, as in {@code 1h30m}. */
  private static final String FIELD_END = "(?=[\\s,]|\\z|(?<=[\\d\\s](?:[hmsdy]|mon))\\d)";

  private static final Pattern FIELD =
      Pattern.compile(
          "[\\s,@]*+(?<sign>(?:[+-]\\s*+(?=\\d))?)(?:"
              + "(?<hours>\\d{1,10}):(?<minutes>[0-5]?\\d)(?::(?<seconds>[0-5]?\\d(?:\\.\\d{1,30})?))?"
              + "|(?<years>\\d{1,9})-(?<months>1[01]|0?\\d)"
              + "|(?<number>%s)(?:\\s*+(?<unit>[a-z]++))?+)".formatted(NUMBER)
              + FIELD_END);

  /** After a number without a unit, these make it days. */
  private static final Pattern HOURS_FIELD =
      Pattern.compile("[\\s,]++(?:[+-]\\s*+)?(?:\\d++:|[\\d.]++\\s*+(?:h|hrs?|hours?)\\b)");

  private static final Pattern ISO_FORMAT =
      Pattern.compile(
          "P(?=.)(?:(N)Y)?(?:(N)M)?(?:(N)W)?(?:(N)D)?(?:T(?:(N)H)?(?:(N)M)?(?:(N)S)?)?"
              .replace("N", "-?\\d{1,15}(?:\\.\\d{1,30})?"));
  private static final List<DateTimeUnit> ISO_UNITS =
      List.of(YEAR, MONTH, WEEK, DAY, HOUR, MINUTE, SECOND);

  private final String text;
  private final Set<DateTimeUnit> seenUnits = EnumSet.noneOf(DateTimeUnit.class);
  private boolean hasClockField;
  private Interval total = Interval.ZERO;

  private IntervalParser(String text) {
    this.text = text;
  }

  /** Parses {@code text} that has no surrounding white space. */
  static Interval parseInterval(String text) {
    IntervalParser parser = new IntervalParser(text);
    return text.startsWith("P") ? parser.readIsoFormat() : parser.readFields();
  }

  private Interval readIsoFormat() {
    Matcher matcher = ISO_FORMAT.matcher(text);
    checkSyntax(matcher.matches());
    for (int i = 0; i < ISO_UNITS.size(); i++) {
      String number = matcher.group(i + 1);
      if (number != null) {
        // PostgreSQL splits the double that is nearest to the whole number.
        double quantity = Double.parseDouble(number);
        total = total.add(multiplyUnit(ISO_UNITS.get(i), (long) quantity, quantity % 1));
      }
    }
    return total;
  }

  private Interval readFields() {
    String lowerCase = Ascii.toLowerCase(text);
    boolean isNegated = lowerCase.endsWith(" ago");
    String fields = lowerCase.substring(0, text.length() - (isNegated ? 4 : 0)).stripTrailing();
    Matcher matcher = FIELD.matcher(fields);
    int position = 0;
    do {
      checkSyntax(matcher.region(position, fields.length()).lookingAt());
      position = matcher.end();
      if (matcher.group("hours") != null) {
        reserveUnits(MILLISECOND, MICROSECOND);
        addField(matcher, "hours", HOUR);
        addField(matcher, "minutes", MINUTE);
        addField(matcher, "seconds", SECOND);
        hasClockField = true;
      } else if (matcher.group("years") != null) {
        addField(matcher, "years", YEAR);
        addField(matcher, "months", MONTH);
      } else if (matcher.group("unit") != null) {
        DateTimeUnit unit = DateTimeUnit.findByName(requireNonNull(matcher.group("unit")));
        checkSyntax(unit != null && unit != DateTimeUnit.QUARTER);
        addQuantity(matcher, requireNonNull(unit));
      } else if (position == fields.length()) {
        checkSyntax(!isNegated);
        addQuantity(matcher, SECOND);
      } else {
        checkSyntax(HOURS_FIELD.matcher(fields).region(position, fields.length()).lookingAt());
        addQuantity(matcher, DAY);
      }
    } while (position < fields.length());
    return isNegated ? total.negate() : total;
  }

  private void addQuantity(Matcher matcher, DateTimeUnit unit) {
    if (requireNonNull(matcher.group("number")).contains(".")) {
      // PostgreSQL would drop the hours of a fraction that follows a clock field.
      checkSyntax(!hasClockField);
      if (unit == SECOND) {
        reserveUnits(MILLISECOND, MICROSECOND);
      }
    }
    addField(matcher, "number", unit);
  }

  private void addField(Matcher matcher, String groupName, DateTimeUnit unit) {
    reserveUnits(unit);
    String number = "0" + requireNonNullElse(matcher.group(groupName), "");
    int point = number.contains(".") ? number.indexOf('.') : number.length();
    double fraction = Double.parseDouble("0" + number.substring(point));
    long whole = Long.parseLong(number, 0, point, 10);
    Interval field =
        groupName.equals("seconds")
            ? multiplyUnit(unit, whole, 0).add(Interval.of(0, 0, (long) Math.rint(fraction * 1e6)))
            : multiplyUnit(unit, whole, fraction);
    total =
        total.add(requireNonNull(matcher.group("sign")).startsWith("-") ? field.negate() : field);
  }

  private void reserveUnits(DateTimeUnit... units) {
    for (DateTimeUnit unit : units) {
      checkSyntax(seenUnits.add(unit));
    }
  }

  /** A fraction of a year rounds to whole months; one of a shorter unit carries downward. */
  private static Interval multiplyUnit(DateTimeUnit unit, long whole, double fraction) {
    Interval length = unit.getLength();
    Interval wholePart =
        Interval.of(
            LongMath.saturatedMultiply(whole, length.months()),
            LongMath.saturatedMultiply(whole, length.days()),
            LongMath.saturatedMultiply(whole, length.microseconds()));
    if (length.months() >= 12) {
      double years = fraction * (length.months() / 12.0);
      return wholePart.add(Interval.of((long) Math.rint(years * 12), 0, 0));
    }
    double days = fraction * (double) length.getTotalDays();
    double micros =
        unit.isShorterThanDay()
            ? fraction * (double) length.microseconds()
            : days % 1 * Timestamps.MICROS_PER_DAY;
    return wholePart.add(Interval.of(0, (long) days, (long) micros + (long) Math.rint(micros % 1)));
  }

  private void checkSyntax(boolean isValid) {
    if (!isValid) {
      throw AsciiText.createSyntaxError(TypeKind.INTERVAL, text);
    }
  }
}
