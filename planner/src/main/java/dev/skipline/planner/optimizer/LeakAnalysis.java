package dev.skipline.planner.optimizer;

import dev.skipline.core.expression.Expression;
import dev.skipline.core.expression.Expression.Call;
import dev.skipline.core.expression.Expression.ColumnReference;
import dev.skipline.core.expression.Expression.Constant;
import dev.skipline.core.function.FunctionProperties;
import dev.skipline.core.type.TypeKind;
import dev.skipline.engine.plan.Plan;
import dev.skipline.engine.plan.PlanExpressions;
import java.util.BitSet;
import java.util.List;
import java.util.Set;
import java.util.function.BiPredicate;

/**
 * Finds the expressions that can reveal a row by failing. {@link FunctionProperties#canFail}
 * assumes ordinary operands, whereas a reader can choose extreme ones for just the row in question.
 */
final class LeakAnalysis {
  /** These fail at the ends of the range of timestamps. */
  private static final Set<String> TIME_FUNCTIONS =
      Set.of("date_trunc", "date_bin", "extract", "timezone");

  /** Each call can move a time by 1,000 years, and the range begins in 4714 BC. */
  private static final int MAX_TIME_CALL_DEPTH = 3;

  /** A longer constant, copied for each row of a batch, could exhaust the memory of a query. */
  private static final int MAX_COPIED_TEXT_LENGTH = 256;

  private LeakAnalysis() {}

  static boolean canLeak(Expression expression) {
    return FunctionProperties.canFail(expression) || hasExtremeOperand(expression);
  }

  private static boolean hasExtremeOperand(Expression expression) {
    if (!(expression instanceof Call call)) {
      return false;
    }
    return (TIME_FUNCTIONS.contains(call.function()) && !isNearColumn(call, MAX_TIME_CALL_DEPTH))
        || call.type().kind() == TypeKind.ARRAY
        || (call.type().kind() == TypeKind.TEXT
            && call.arguments().stream().anyMatch(LeakAnalysis::isLargeConstant))
        || call.arguments().stream().anyMatch(LeakAnalysis::hasExtremeOperand);
  }

  /** Whether at most {@code depth} casts and time functions compute it from a column. */
  private static boolean isNearColumn(Expression expression, int depth) {
    if (!(expression instanceof Call call)) {
      return expression instanceof ColumnReference;
    }
    List<Expression> variables =
        call.arguments().stream().filter(argument -> !(argument instanceof Constant)).toList();
    return depth > 0
        && (TIME_FUNCTIONS.contains(call.function()) || call.function().equals("cast"))
        && variables.size() == 1
        && isNearColumn(variables.getFirst(), depth - 1)
        // An interval as the zone, or a column as the origin, can move a time by any amount.
        && !(call.function().equals("timezone")
            && call.arguments().stream()
                .anyMatch(argument -> argument.type().kind() == TypeKind.INTERVAL))
        && !(call.function().equals("date_bin") && call.arguments().get(1) instanceof Constant);
  }

  /** Whether it is a long text, or an array, whose elements may be long. */
  static boolean isLargeConstant(Expression expression) {
    return (expression instanceof Constant(String text, _)
            && text.length() > MAX_COPIED_TEXT_LENGTH)
        || (expression instanceof Constant(List<?> elements, _)
            && elements.stream()
                .anyMatch(element ->
                    element instanceof String value && value.length() > MAX_COPIED_TEXT_LENGTH));
  }

  /** Whether {@code expression} relies on its columns holding ordinary times. */
  static boolean callsTimeFunction(Expression expression) {
    return expression instanceof Call call
        && (TIME_FUNCTIONS.contains(call.function())
            || call.arguments().stream().anyMatch(LeakAnalysis::callsTimeFunction));
  }

  /** Returns the columns of {@code view} whose computation can fail for a row that it hides. */
  static BitSet collectFallibleColumns(Plan view) {
    return collectColumns(
        view,
        (definition, columnIds) ->
            FunctionProperties.canFail(definition)
                || PlanExpressions.collectColumnIds(List.of(definition)).intersects(columnIds));
  }

  /** Returns the columns of {@code view} that fold to a constant, such as a subquery's result. */
  static BitSet collectConstantColumns(Plan view) {
    return collectColumns(
        view,
        (definition, columnIds) ->
            !(definition instanceof Constant(Object value, _) && value == null)
                && PlanExpressions.readsOnly(definition, columnIds));
  }

  private static BitSet collectColumns(Plan plan, BiPredicate<Expression, BitSet> matcher) {
    BitSet columnIds = new BitSet();
    plan.getInputs().forEach(input -> columnIds.or(collectColumns(input, matcher)));
    for (Plan input : plan.getInputs()) {
      List<? extends Expression> definitions = listDefinitions(plan, input);
      List<ColumnReference> outputs = definitions.isEmpty() ? List.of() : plan.outputs();
      for (int index = 0; index < definitions.size(); index++) {
        if (matcher.test(definitions.get(index), columnIds)) {
          columnIds.set(outputs.get(index).column());
        }
      }
    }
    return columnIds;
  }

  /** Returns what a rewrite may substitute for the leading outputs of {@code plan}. */
  static List<? extends Expression> listDefinitions(Plan plan, Plan input) {
    return switch (plan) {
      case Plan.Project project -> project.expressions();
      case Plan.Aggregate aggregate -> aggregate.groups().keys();
      case Plan.Union _ -> input.outputs();
      default -> List.of();
    };
  }
}
