package dev.skipline.benchmark.verify;

import java.math.BigDecimal;
import java.util.List;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Compares results of unknown column types, as different engines print them. */
public final class TextAnswers {
  /** Floating-point results depend on the order of addition. */
  private static final double RELATIVE_TOLERANCE = 1e-9;

  /** Allows for cancellation in results near zero. */
  private static final double ABSOLUTE_TOLERANCE = 1e-11;

  /** Numbers with at most this many fractional digits are exact: integers and money. */
  private static final int MAX_EXACT_SCALE = 4;

  private static final Pattern NUMBER =
      Pattern.compile("-?(0|[1-9]\\d*)(\\.\\d+)?([eE][-+]?\\d{1,3})?");
  private static final Pattern TIME =
      Pattern.compile(
          "(\\d{4}-\\d\\d-\\d\\d)(?:[ T](\\d\\d:\\d\\d)(:\\d\\d)?(?:\\.(\\d*?)0*)?(?:Z|\\+00)?)?");

  private TextAnswers() {}

  /** Describes the first difference. Unless {@code isOrdered}, rows may be in any order. */
  public static Optional<String> findDifference(
      List<List<@Nullable String>> expected,
      List<List<@Nullable String>> actual,
      boolean isOrdered) {
    if (expected.size() != actual.size()) {
      return Optional.of("expected " + expected.size() + " rows, received " + actual.size());
    }
    List<List<Value>> expectedRows = parseRows(expected, isOrdered);
    List<List<Value>> actualRows = parseRows(actual, isOrdered);
    for (int index = 0; index < expectedRows.size(); index++) {
      if (!isEqualRow(expectedRows.get(index), actualRows.get(index))) {
        return Optional.of(
            "row %d: expected %s, received %s"
                .formatted(index, expectedRows.get(index), actualRows.get(index)));
      }
    }
    return Optional.empty();
  }

  /** A canonical text, and its number if it is one. NULL has neither. */
  private record Value(@Nullable String text, @Nullable BigDecimal number) {
    @Override
    public String toString() {
      return String.valueOf(text);
    }
  }

  private static List<List<Value>> parseRows(List<List<@Nullable String>> rows, boolean isOrdered) {
    var parsed = rows.stream().map(row -> row.stream().map(TextAnswers::parseValue).toList());
    return (isOrdered ? parsed : parsed.sorted(TextAnswers::compareRows)).toList();
  }

  private static Value parseValue(@Nullable String text) {
    if (text == null) {
      return new Value(null, null);
    }
    // ClickHouse prints some booleans as numbers.
    String canonical =
        switch (text) {
          case "t", "true" -> "1";
          case "f", "false" -> "0";
          default -> text;
        };
    if (NUMBER.matcher(canonical).matches()) {
      return new Value(canonical, new BigDecimal(canonical).stripTrailingZeros());
    }
    Matcher time = TIME.matcher(text);
    if (time.matches()) {
      canonical =
          time.group(1)
              + " "
              + (time.group(2) == null ? "00:00" : time.group(2))
              + (time.group(3) == null ? ":00" : time.group(3))
              + (time.group(4) == null || time.group(4).isEmpty() ? "" : "." + time.group(4));
    }
    return new Value(canonical, null);
  }

  /** Values that differ only by rounding errors almost always compare as equal. */
  private static int compareRows(List<Value> left, List<Value> right) {
    for (int index = 0; index < Math.min(left.size(), right.size()); index++) {
      int result = getSortKey(left.get(index)).compareTo(getSortKey(right.get(index)));
      if (result != 0) {
        return result;
      }
    }
    return 0;
  }

  private static String getSortKey(Value value) {
    BigDecimal number = value.number();
    if (number == null) {
      return value.text() == null ? "" : "'" + value.text();
    }
    return number.scale() <= 0 ? number.toPlainString() : Float.toString(number.floatValue());
  }

  private static boolean isEqualRow(List<Value> left, List<Value> right) {
    boolean isEqual = left.size() == right.size();
    for (int index = 0; isEqual && index < left.size(); index++) {
      BigDecimal leftNumber = left.get(index).number();
      BigDecimal rightNumber = right.get(index).number();
      isEqual =
          (leftNumber != null && rightNumber != null)
              ? isEqualNumber(leftNumber, rightNumber)
              : left.get(index).equals(right.get(index));
    }
    return isEqual;
  }

  /** A large double also has few fractional digits, but fills its precision. */
  private static boolean isExact(BigDecimal number) {
    return number.scale() <= 0 || (number.scale() <= MAX_EXACT_SCALE && number.precision() < 15);
  }

  private static boolean isEqualNumber(BigDecimal left, BigDecimal right) {
    if (isExact(left) && isExact(right)) {
      return left.compareTo(right) == 0;
    }
    double leftValue = left.doubleValue();
    double rightValue = right.doubleValue();
    // A REAL is printed either with its shortest digits or widened to a double.
    return leftValue == (double) right.floatValue()
        || rightValue == (double) left.floatValue()
        || Math.abs(leftValue - rightValue)
            <= RELATIVE_TOLERANCE * Math.abs(leftValue) + ABSOLUTE_TOLERANCE;
  }
}
