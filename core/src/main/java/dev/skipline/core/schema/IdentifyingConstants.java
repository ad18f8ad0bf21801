package dev.skipline.core.schema;

import dev.skipline.core.expression.AggregateCall;
import dev.skipline.core.expression.Expression;
import dev.skipline.core.expression.Expression.Call;
import dev.skipline.core.expression.Expression.Constant;
import dev.skipline.core.type.Interval;
import java.math.BigDecimal;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;

/**
 * Finds the constants that could identify a person or a row. No learned definition may have one,
 * because the catalog's log, snapshots and commit markers cannot be erased. The other constants are
 * short texts, round numbers, time units and zones.
 */
public final class IdentifyingConstants {
  private static final int MAX_TEXT_LENGTH = 2;
  private static final int MAX_SIGNIFICANT_DIGITS = 3;

  /** The functions whose first argument names a unit of time. */
  private static final Set<String> UNIT_FUNCTIONS = Set.of("date_trunc", "extract", "date_part");

  private IdentifyingConstants() {}

  public static boolean occurIn(List<Expression> keys, List<AggregateCall> aggregates) {
    return keys.stream().anyMatch(IdentifyingConstants::occurIn)
        || aggregates.stream().anyMatch(IdentifyingConstants::occurIn);
  }

  public static boolean occurIn(AggregateCall call) {
    return occurIn(call.filter())
        || call.arguments().stream().anyMatch(IdentifyingConstants::occurIn);
  }

  public static boolean occurIn(Expression expression) {
    return switch (expression) {
      case Constant constant -> isIdentifying(constant);
      case Call call ->
          IntStream.range(0, call.arguments().size())
              .anyMatch(
                  index -> !isUnitOrZone(call, index) && occurIn(call.arguments().get(index)));
      case Expression.ColumnReference _, Expression.Parameter _ -> false;
    };
  }

  private static boolean isUnitOrZone(Call call, int index) {
    return call.arguments().get(index) instanceof Constant(String _, _)
        && ((index == 0 && UNIT_FUNCTIONS.contains(call.function()))
            || index == RollupSemantics.findZoneIndex(call));
  }

  private static boolean isIdentifying(Constant constant) {
    return switch (constant.value()) {
      case null -> false;
      case String text ->
          constant.type().kind().isEncodedAsString()
              || text.codePointCount(0, text.length()) > MAX_TEXT_LENGTH;
      case Long number -> constant.type().kind().isDateTime() ? number != 0 : !isRound(number);
      case Double number -> Double.isFinite(number) && !isRound(BigDecimal.valueOf(number));
      case BigDecimal number -> !isRound(number);
      case Interval(int months, int days, long microseconds) ->
          !(isRound(months) && isRound(days) && isRound(microseconds));
      default -> true;
    };
  }

  private static boolean isRound(long number) {
    return isRound(BigDecimal.valueOf(number));
  }

  /** Whether its digits without the trailing zeros are few, or a power of two. */
  private static boolean isRound(BigDecimal number) {
    BigDecimal digits = number.abs().stripTrailingZeros();
    return digits.precision() <= MAX_SIGNIFICANT_DIGITS || digits.unscaledValue().bitCount() == 1;
  }
}
