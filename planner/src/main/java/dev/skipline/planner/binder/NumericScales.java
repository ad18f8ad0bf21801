package dev.skipline.planner.binder;

import dev.skipline.core.expression.AggregateCall;
import dev.skipline.core.expression.Expression;
import dev.skipline.core.expression.Expression.Call;
import dev.skipline.core.expression.Expression.ColumnReference;
import dev.skipline.core.expression.Expression.Constant;
import dev.skipline.core.type.DataType;
import dev.skipline.engine.plan.Plan;
import java.math.BigDecimal;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Finds an upper bound of the fraction digits of results whose type is NUMERIC without modifiers.
 */
public final class NumericScales {
  /** The scale of a quotient or an average, which depends on the values. */
  public static final int UNBOUNDED = Short.MAX_VALUE;

  private final Map<Integer, Integer> scalesByColumnId = new HashMap<>();

  public NumericScales(Plan plan) {
    collectScales(plan);
  }

  private void collectScales(Plan plan) {
    plan.getInputs().forEach(this::collectScales);
    List<ColumnReference> outputs = plan.outputs();
    switch (plan) {
      case Plan.Project project -> addRow(project.expressions(), outputs);
      case Plan.Values values -> values.rows().forEach(row -> addRow(row, outputs));
      case Plan.Union union ->
          union.branches().forEach(branch -> addRow(branch.outputs(), outputs));
      case Plan.Aggregate(_, var groups, _) -> {
        addRow(groups.keys(), outputs);
        for (int index = 0; index < groups.aggregates().size(); index++) {
          addScale(
              outputs.get(groups.keys().size() + index),
              computeScale(groups.aggregates().get(index)));
        }
      }
      case Plan.Window(_, var call, var result) ->
          addScale(
              result,
              call.aggregate() != null
                  ? computeScale(call.aggregate())
                  : computeMaxScale(call.arguments()));
      default -> {}
    }
  }

  private void addRow(List<? extends Expression> values, List<ColumnReference> outputs) {
    for (int index = 0; index < values.size(); index++) {
      addScale(outputs.get(index), computeScale(values.get(index)));
    }
  }

  private void addScale(ColumnReference column, int scale) {
    scalesByColumnId.merge(column.column(), scale, Math::max);
  }

  private int computeScale(AggregateCall call) {
    return switch (call.function()) {
      case SUM, MIN, MAX, MODE, PERCENTILE_DISC, ARG_MIN, ARG_MAX ->
          computeScale(call.arguments().getFirst());
      default -> UNBOUNDED;
    };
  }

  /** Returns the bound for a value over the plan's columns, or {@link #UNBOUNDED}. */
  public int computeScale(Expression value) {
    DataType type = value.type();
    if (!type.equals(DataType.NUMERIC)) {
      return type.kind().isNumeric() && !type.kind().isFloatingPoint() ? type.scale() : UNBOUNDED;
    }
    return switch (value) {
      case ColumnReference reference ->
          scalesByColumnId.getOrDefault(reference.column(), UNBOUNDED);
      case Constant constant ->
          constant.value() instanceof BigDecimal number ? Math.max(0, number.scale()) : 0;
      case Call call -> computeCallScale(call.function(), call.arguments());
      default -> UNBOUNDED;
    };
  }

  private int computeCallScale(String function, List<Expression> arguments) {
    return switch (function) {
      case "cast" -> computeScale(arguments.getFirst());
      case "+", "-", "%", "negate", "abs", "case", "coalesce", "nullif", "greatest", "least" ->
          computeMaxScale(arguments);
      case "*" -> Math.min(UNBOUNDED, arguments.stream().mapToInt(this::computeScale).sum());
      case "ceil", "ceiling", "floor", "sign", "div" -> 0;
      case "round", "trunc" -> {
        if (arguments.size() == 1) {
          yield 0;
        }
        yield arguments.getLast() instanceof Constant(Long digitCount, _)
            ? Math.clamp(digitCount, 0, UNBOUNDED)
            : UNBOUNDED;
      }
      default -> UNBOUNDED;
    };
  }

  /** Ignores the arguments that are no numbers, such as the conditions of CASE. */
  private int computeMaxScale(List<Expression> arguments) {
    return arguments.stream()
        .filter(argument -> argument.type().kind().isNumeric())
        .mapToInt(this::computeScale)
        .max()
        .orElse(UNBOUNDED);
  }
}
