package dev.skipline.planner.plan;

import com.google.common.base.Ascii;
import dev.skipline.core.expression.AggregateCall;
import dev.skipline.core.expression.Expression;
import dev.skipline.core.expression.Expression.ColumnReference;
import dev.skipline.core.expression.Expression.Constant;
import dev.skipline.core.expression.ExpressionFactory;
import dev.skipline.core.type.DataType;
import dev.skipline.engine.plan.Plan;
import dev.skipline.engine.plan.PlanExpressions;
import dev.skipline.engine.plan.ScanOutput;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiFunction;
import java.util.function.UnaryOperator;

/** Splits aggregates into lower ones over rows, and upper ones that merge the lower results. */
public final class AggregateDecomposition {
  private final PlanContext context;
  private final ExpressionFactory factory;
  private final Map<AggregateCall, ColumnReference> lowerAggregates = new LinkedHashMap<>();
  private final Map<AggregateCall, ColumnReference> upperAggregates = new LinkedHashMap<>();

  public AggregateDecomposition(PlanContext context) {
    this.context = context;
    this.factory = context.getFactory();
  }

  public static boolean isAlgebraic(AggregateCall call) {
    return switch (call.function()) {
      case MIN, MAX, BOOL_AND, BOOL_OR -> true;
      case COUNT, SUM, AVG -> !call.distinct() && call.type().kind().isNumeric();
      default -> false;
    };
  }

  /**
   * Returns the value of the algebraic {@code call} in terms of upper aggregates.
   *
   * @param partialAdapter converts the result of a lower aggregate to the upper one's argument
   */
  public Expression decomposeAggregate(
      AggregateCall call, UnaryOperator<Expression> partialAdapter) {
    BiFunction<String, List<Expression>, Expression> combiner =
        (name, arguments) -> {
          Expression partial =
              addAggregate(
                  lowerAggregates, factory.createAggregate(name, arguments, false, call.filter()));
          return addAggregate(
              upperAggregates,
              factory.createAggregate(
                  name.equals("count") ? "sum" : name,
                  List.of(partialAdapter.apply(partial)),
                  false,
                  Expression.TRUE));
        };
    Expression result =
        switch (call.function()) {
          case COUNT ->
              factory.createCall(
                  "coalesce",
                  combiner.apply("count", call.arguments()),
                  new Constant(0L, DataType.BIGINT));
          case AVG -> {
            // The sum of REAL values would be rounded to REAL.
            Expression argument = call.arguments().getFirst();
            Expression addend =
                argument.type().equals(DataType.REAL)
                    ? factory.createCast(argument, DataType.DOUBLE)
                    : argument;
            yield factory.createCall(
                "/",
                combiner.apply("sum", List.of(addend)),
                combiner.apply("count", call.arguments()));
          }
          default -> combiner.apply(Ascii.toLowerCase(call.function().name()), call.arguments());
        };
    return factory.createCast(result, call.type());
  }

  public List<AggregateCall> listLowerAggregates() {
    return List.copyOf(lowerAggregates.keySet());
  }

  public List<ColumnReference> listLowerOutputs() {
    return List.copyOf(lowerAggregates.values());
  }

  /**
   * Groups {@code input}, which has the lower outputs, and returns {@code keys} and then {@code
   * results} as {@code outputs}.
   */
  public Plan createUpperAggregate(
      Plan input, List<Expression> keys, List<Expression> results, List<ColumnReference> outputs) {
    List<ColumnReference> keyColumns = context.allocateColumns(keys);
    Plan aggregate =
        new Plan.Aggregate(
            input,
            new ScanOutput.Groups(keys, List.copyOf(upperAggregates.keySet())),
            PlanExpressions.concatenate(keyColumns, List.copyOf(upperAggregates.values())));
    return new Plan.Project(aggregate, PlanExpressions.concatenate(keyColumns, results), outputs);
  }

  private Expression addAggregate(
      Map<AggregateCall, ColumnReference> aggregates, AggregateCall call) {
    return aggregates.computeIfAbsent(call, _ -> context.allocateColumn(call.type()));
  }
}
