package dev.skipline.core.type;

import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.EnumSet;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Parses intervals in PostgreSQL's format ({@code 1 day 02:00 ago}) and ISO 8601's ({@code
 * P1DT2H}).
 */
final class IntervalParser {
  private static final String NUMBER =
      "(?<number>\\d{1,18}(?:\\.\\d{0,30})?|\\.\\d{1,30})(?![\\d.])";
  private static final Pattern FIELD =
      Pattern.compile(
          "[\\s,@]*+(?<sign>[+-]?)\\s*+(?:"
              + "(?<hours>\\d{1,10}):(?<minutes>[0-5]?\\d)(?::(?<seconds>[0-5]?\\d(?:\\.\\d{0,30})?))?(?![\\d.])"
              + "|(?<years>\\d{1,9})-(?<months>1[01]|0?\\d)(?![\\d.])"
              + "|"
              + NUMBER
              + "\\s*+(?<unit>[a-z]*+))");
  private static final Pattern ISO_FIELD =
      Pattern.compile("(?<time>t?)(?<sign>-?)" + NUMBER + "(?<unit>[ymwdhs])");

  private IntervalParser() {}

  /** Parses lower-case {@code text} that has no surrounding white space. */
  static Interval parseInterval(String text) {
    boolean isIso = text.startsWith("p");
    boolean negated = !isIso && text.endsWith(" ago");
    String fields =
        text.substring(isIso ? 1 : 0, text.length() - (negated ? 4 : 0)).stripTrailing();
    Matcher matcher = (isIso ? ISO_FIELD : FIELD).matcher(fields);
    Interval total = Interval.ZERO;
    Set<DateTimeUnit> seenUnits = EnumSet.noneOf(DateTimeUnit.class);
    boolean inIsoDate = isIso;
    int position = 0;
    do {
      if (!matcher.region(position, fields.length()).lookingAt()) {
        throw AsciiText.createSyntaxError(TypeKind.INTERVAL, text);
      }
      position = matcher.end();
      inIsoDate = inIsoDate && "".equals(matcher.group("time"));
      String unitName = matcher.group("unit");
      Map<DateTimeUnit, String> groups;
      if (unitName != null) {
        DateTimeUnit unit =
            unitName.isEmpty()
                ? (position < fields.length() ? DateTimeUnit.DAY : DateTimeUnit.SECOND)
                : DateTimeUnit.findByName(inIsoDate && unitName.equals("m") ? "month" : unitName);
        if (unit == null) {
          throw AsciiText.createSyntaxError(TypeKind.INTERVAL, text);
        }
        groups = Map.of(unit, "number");
      } else if (matcher.group("years") != null) {
        groups = Map.of(DateTimeUnit.YEAR, "years", DateTimeUnit.MONTH, "months");
      } else {
        groups =
            Map.of(
                DateTimeUnit.HOUR,
                "hours",
                DateTimeUnit.MINUTE,
                "minutes",
                DateTimeUnit.SECOND,
                "seconds");
      }
      for (Map.Entry<DateTimeUnit, String> group : groups.entrySet()) {
        if (!seenUnits.add(group.getKey())) {
          throw AsciiText.createSyntaxError(TypeKind.INTERVAL, text);
        }
        Interval field =
            multiplyUnit(
                group.getKey(), Objects.requireNonNullElse(matcher.group(group.getValue()), "0"));
        total = total.add("-".equals(matcher.group("sign")) ? field.negate() : field);
      }
    } while (position < fields.length());
    return negated ? total.negate() : total;
  }

  private static Interval multiplyUnit(DateTimeUnit unit, String number) {
    Interval length = unit.getLength();
    BigDecimal quantity = new BigDecimal(number);
    if (unit.isShorterThanDay()) {
      BigDecimal micros = quantity.multiply(BigDecimal.valueOf(length.microseconds()));
      return Interval.of(
          0,
          0,
          micros
              .setScale(0, RoundingMode.HALF_EVEN)
              .min(BigDecimal.valueOf(Long.MAX_VALUE))
              .longValue());
    }
    // A fraction of a year rounds to whole months; one of a shorter unit carries downward.
    return length.months() >= 12
        ? Interval.of((long) Math.rint(quantity.doubleValue() * length.months()), 0, 0)
        : length.multiply(quantity.doubleValue());
  }
}
