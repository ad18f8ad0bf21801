package dev.skipline.core.filter;

import static dev.skipline.core.type.TypeKind.INTERVAL;
import static dev.skipline.core.type.TypeKind.NUMERIC;
import static java.util.Objects.requireNonNull;

import dev.skipline.core.expression.Expression;
import dev.skipline.core.expression.Expression.Call;
import dev.skipline.core.expression.Expression.Constant;
import dev.skipline.core.function.DateTimeField;
import dev.skipline.core.function.FloorQuotient;
import dev.skipline.core.type.DataType;
import dev.skipline.core.type.Interval;
import dev.skipline.core.type.Representation;
import dev.skipline.core.type.TimeZones;
import dev.skipline.core.type.TypeKind;
import dev.skipline.core.type.ZoneOffsets;
import java.math.BigDecimal;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The fact that a call, whose other arguments are constants, is monotonic in {@code operand}.
 *
 * @param zone the time zone, if any, at whose transitions the order can briefly reverse
 * @param shiftsCalendar whether the call adds months or local days, so that the order can also
 *     reverse at midnight in {@code zone} and where the result passes a transition
 */
record Monotonicity(
    Expression operand, boolean isIncreasing, @Nullable ZoneOffsets zone, boolean shiftsCalendar) {
  /** Follows NUMERIC, INTERVAL and floating-point intermediate values down to a LONG operand. */
  static @Nullable Monotonicity analyzeCall(Call call) {
    FloorQuotient quotient = FloorQuotient.matchCall(call);
    if (quotient != null) {
      return new Monotonicity(quotient.dividend(), true, null, false);
    }
    int index = findVariableIndex(call);
    int direction = index < 0 ? 0 : getDirection(call, index);
    if (direction == 0) {
      return null;
    }
    Expression operand = call.arguments().get(index);
    if (operand.type().getRepresentation() == Representation.LONG) {
      ZoneOffsets zone = findZone(call);
      boolean shiftsCalendar =
          (call.function().equals("+") || call.function().equals("-"))
              && call.arguments().size() > 1
              && call.arguments().get(1) instanceof Constant(Interval interval, _)
              && (interval.months() != 0 || (interval.days() != 0 && !zone.isFixed()));
      return new Monotonicity(
          operand, direction > 0, zone.isFixed() && !shiftsCalendar ? null : zone, shiftsCalendar);
    }
    Monotonicity inner = operand instanceof Call innerCall ? analyzeCall(innerCall) : null;
    return inner == null
        ? null
        : new Monotonicity(inner.operand, inner.isIncreasing == (direction > 0), inner.zone, false);
  }

  /**
   * Returns the index of the only argument that is not a constant; -1 if there is none, or a NULL.
   */
  static int findVariableIndex(Call call) {
    int index = -1;
    for (int i = 0; i < call.arguments().size(); i++) {
      if (call.arguments().get(i) instanceof Constant constant
          ? constant.value() == null
          : index >= 0) {
        return -1;
      }
      index = call.arguments().get(i) instanceof Constant ? index : i;
    }
    return index;
  }

  /** Returns the constant zone argument of a date and time function, or UTC if it has none. */
  static ZoneOffsets findZone(Call call) {
    Expression argument =
        call.function().equals("timezone")
            ? call.arguments().getFirst()
            : call.arguments().getLast();
    ZoneOffsets zone =
        argument instanceof Constant(String name, _) ? TimeZones.parseName(name) : ZoneOffsets.UTC;
    return call.function().equals("date_trunc") ? zone.getRegion() : zone;
  }

  /**
   * Returns 1 if the call never decreases as argument {@code index} grows, -1 if it never
   * increases, else 0.
   */
  private static int getDirection(Call call, int index) {
    TypeKind source = call.arguments().get(index).type().kind();
    TypeKind target = call.type().kind();
    if (source == INTERVAL) {
      return getIntervalDirection(call, index);
    }
    if (!source.isNumeric() && !source.isDateTime()) {
      return 0;
    }
    if (target == INTERVAL && source.isDateTime() && call.function().equals("-")) {
      return index == 0 ? 1 : -1;
    }
    return switch (call.function()) {
      case ">", ">=" -> index == 0 ? 1 : -1;
      case "<", "<=" -> index == 0 ? -1 : 1;
      case "cast" -> target.isNumeric() || target.isDateTime() ? 1 : 0;
      case "floor", "ceil", "round", "trunc", "to_timestamp" -> index == 0 ? 1 : 0;
      case "date_trunc", "date_bin", "timezone" -> index == 1 ? 1 : 0;
      case "extract", "date_part" ->
          call.arguments().getFirst() instanceof Constant(String field, _)
                  && DateTimeField.parseName(field).isMonotonic()
              ? 1
              : 0;
      case "+", "-", "*", "/" ->
          target == INTERVAL || target.isFloatingPoint() ? 0 : getArithmeticDirection(call, index);
      default -> 0;
    };
  }

  /** The only monotonic interval is a difference of timestamps, which has no months. */
  private static int getIntervalDirection(Call call, int index) {
    return switch (call.function()) {
      case ">", ">=" -> index == 0 ? 1 : -1;
      case "<", "<=" -> index == 0 ? -1 : 1;
      case "extract", "date_part" ->
          call.arguments().getFirst() instanceof Constant(String name, _)
                  && Set.of(DateTimeField.EPOCH, DateTimeField.DAY)
                      .contains(DateTimeField.parseName(name))
              ? 1
              : 0;
      default -> 0;
    };
  }

  private static int getArithmeticDirection(Call call, int index) {
    if (call.arguments().size() == 1) {
      return -1;
    }
    Object constant = ((Constant) call.arguments().get(1 - index)).value();
    if (constant instanceof Interval interval) {
      // Each field is added in a step of its own, and only the result's transitions are found.
      int fieldCount =
          Math.abs(Integer.signum(interval.months()))
              + Math.abs(Integer.signum(interval.days()))
              + Math.abs(Long.signum(interval.microseconds()));
      return fieldCount <= 1 || findZone(call).isFixed() ? 1 : 0;
    }
    int sign =
        constant instanceof BigDecimal numeric
            ? numeric.signum()
            : Long.signum((Long) requireNonNull(constant));
    return switch (call.function()) {
      case "+" -> 1;
      case "-" -> index == 0 ? 1 : -1;
      case "*" -> sign;
      default ->
          index == 0 && (call.type().kind() != NUMERIC || hasFewDigits(call.arguments().getFirst()))
              ? sign
              : 0;
    };
  }

  /**
   * The scale of a NUMERIC quotient varies, so its rounding can reorder dividends of 16 or more
   * digits.
   */
  private static boolean hasFewDigits(Expression dividend) {
    DataType type =
        dividend instanceof Call cast && cast.function().equals("cast")
            ? cast.arguments().getFirst().type()
            : dividend.type();
    return type.getIntegerDigits() + type.scale() < 16;
  }
}
