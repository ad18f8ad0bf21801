package dev.skipline.core.function;

import com.google.common.base.Predicates;
import dev.skipline.core.expression.Expression;
import dev.skipline.core.expression.Expression.Call;
import dev.skipline.core.expression.Expression.Constant;
import dev.skipline.core.expression.TypeRules;
import dev.skipline.core.type.DataType;
import dev.skipline.core.type.Interval;
import dev.skipline.core.type.TypeKind;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Predicate;

/**
 * What a rewrite may assume about a built-in function. A function that declares nothing gets the
 * assumptions that allow no rewrite. Every built-in function is immutable; volatile functions exist
 * only on the broker.
 *
 * @param canFail whether a call can raise an error for some rows and not for others
 * @param distinguishesEqualValues whether equal arguments, such as 0 and -0, 1.0 and 1.00, or '1
 *     month' and '30 days', can give unequal results
 */
public record FunctionProperties(
    Predicate<Call> canFail, Predicate<Call> distinguishesEqualValues) {
  private static final Predicate<Call> ALWAYS = Predicates.alwaysTrue();
  private static final Predicate<Call> NEVER = Predicates.alwaysFalse();
  private static final Interval MAX_SAFE_STRIDE = new Interval(12 * 1000, 0, 0);
  private static final FunctionProperties UNDECLARED = new FunctionProperties(ALWAYS, ALWAYS);
  private static final Map<String, FunctionProperties> BY_FUNCTION = new HashMap<>();

  static {
    declareFunctions(
        new FunctionProperties(NEVER, NEVER),
        "and or case coalesce = <> < <= > >= in any not is_null is_true is_false is_distinct"
            + " nullif greatest least"
            + " array subscript array_position sign floor ceil # length lower upper left right"
            + " starts_with strpos floor_element in_set lookup search_position"
            + " <<= >>= && host masklen family network broadcast netmask hostmask");
    // Two addresses may differ in their family.
    declareFunctions(
        new FunctionProperties(call -> call.type().kind() == TypeKind.INET, NEVER), "& |");
    declareFunctions(
        new FunctionProperties(FunctionProperties::canOverflow, FunctionProperties::hasTimeResult),
        "+ - * abs round trunc");
    declareFunctions(
        new FunctionProperties(
            FunctionProperties::canDivisionFail,
            // The scale of a numeric quotient depends on those of the operands.
            call -> !call.type().kind().isInteger() && !call.type().kind().isFloatingPoint()),
        "/");
    declareFunctions(new FunctionProperties(FunctionProperties::canDivisionFail, NEVER), "%");
    declareFunctions(
        new FunctionProperties(FunctionProperties::canCastFail, FunctionProperties::hasTextResult),
        "cast");
    // With a constant unit or zone, these fail only at the two ends of the range of timestamps.
    declareFunctions(
        new FunctionProperties(call -> hasSeveralVariables(call) || hasLongStride(call), ALWAYS),
        "date_trunc date_bin extract timezone");
  }

  public static FunctionProperties of(Call call) {
    return BY_FUNCTION.getOrDefault(call.function(), UNDECLARED);
  }

  /** Whether the evaluation of {@code expression} can fail for some row. */
  public static boolean canFail(Expression expression) {
    return expression instanceof Call call
        && (of(call).canFail.test(call)
            || call.arguments().stream().anyMatch(FunctionProperties::canFail));
  }

  /**
   * Whether the arguments of {@code call} must keep their exact form, so that equal values cannot
   * replace them.
   *
   * @param requiresExactResult whether an equal value cannot replace the result of {@code call}
   */
  public static boolean requiresExactArguments(Call call, boolean requiresExactResult) {
    return (requiresExactResult && call.type().hasDistinctEqualValues())
        || of(call).distinguishesEqualValues.test(call);
  }

  /** Whether replacing column values by equal values can give an unequal result. */
  public static boolean distinguishesEqualValues(Expression expression) {
    return readsExactValue(expression, false);
  }

  private static boolean readsExactValue(Expression expression, boolean requiresExactResult) {
    if (expression instanceof Call call) {
      boolean requiresExactArguments = requiresExactArguments(call, requiresExactResult);
      return call.arguments().stream()
          .anyMatch(argument -> readsExactValue(argument, requiresExactArguments));
    }
    return requiresExactResult
        && expression instanceof Expression.ColumnReference
        && expression.type().hasDistinctEqualValues();
  }

  private static void declareFunctions(FunctionProperties properties, String names) {
    List.of(names.split(" ")).forEach(name -> BY_FUNCTION.put(name, properties));
  }

  /** The declared digits of a DECIMAL result hold every value. */
  private static boolean canOverflow(Call call) {
    return call.type().kind() != TypeKind.DECIMAL;
  }

  private static boolean canDivisionFail(Call call) {
    return !(call.type().kind().isInteger()
        && call.arguments().getLast() instanceof Constant(Long divisor, _)
        && divisor > 0);
  }

  private static boolean canCastFail(Call call) {
    DataType source = call.arguments().getFirst().type();
    DataType target = call.type();
    boolean isFixedPoint = source.kind().isInteger() || source.kind() == TypeKind.DECIMAL;
    return !(TypeRules.isBinaryCompatible(source, target)
        || target.kind() == TypeKind.TEXT
        || (source.kind() == TypeKind.TIMESTAMP
            && (target.kind() == TypeKind.DATE || target.kind() == TypeKind.TIME))
        || (source.kind() == TypeKind.DATE && target.kind() == TypeKind.TIMESTAMP)
        || ((isFixedPoint || source.kind() == TypeKind.WIDE_DECIMAL)
            && (target.equals(DataType.NUMERIC) || target.kind().isFloatingPoint()))
        || (isFixedPoint
            && target.kind() == TypeKind.DECIMAL
            && source.scale() <= target.scale()
            && source.getIntegerDigits() <= target.getIntegerDigits()));
  }

  private static boolean hasSeveralVariables(Call call) {
    return call.arguments().stream().filter(argument -> !(argument instanceof Constant)).count()
        > 1;
  }

  /** The bin of an ordinary time can then start before the range of timestamps. */
  private static boolean hasLongStride(Call call) {
    return call.arguments().getFirst() instanceof Constant(Interval stride, _)
        && stride.compareTo(MAX_SAFE_STRIDE) > 0;
  }

  private static boolean hasTimeResult(Call call) {
    return !call.type().kind().isNumeric();
  }

  private static boolean hasTextResult(Call call) {
    return Objects.requireNonNullElse(call.type().elementType(), call.type()).kind()
        == TypeKind.TEXT;
  }
}
