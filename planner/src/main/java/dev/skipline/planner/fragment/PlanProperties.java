package dev.skipline.planner.fragment;

import dev.skipline.core.expression.AggregateFunction;
import dev.skipline.core.expression.Expression;
import dev.skipline.core.join.JoinPolicy;
import dev.skipline.core.type.Representation;
import dev.skipline.engine.exchange.Fragment;
import dev.skipline.engine.plan.BrokerExpressions;
import dev.skipline.engine.plan.Plan;
import dev.skipline.engine.plan.PlanExpressions;
import dev.skipline.engine.plan.ScanOutput;
import dev.skipline.engine.plan.WindowCall;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/** The properties of operators that decide where they can run and how they are retried. */
public final class PlanProperties {
  /** The aggregates of integers and text whose results do not depend on the order of the rows. */
  private static final Set<AggregateFunction> EXACT_FUNCTIONS =
      EnumSet.of(
          AggregateFunction.COUNT,
          AggregateFunction.SUM,
          AggregateFunction.AVG,
          AggregateFunction.MIN,
          AggregateFunction.MAX,
          AggregateFunction.BOOL_AND,
          AggregateFunction.BOOL_OR);

  private PlanProperties() {}

  /** Whether the operator itself calls a function that only the broker has. */
  static boolean requiresBroker(Plan plan) {
    List<Expression> expressions =
        switch (plan) {
          case Plan.Selection selection -> selection.conjuncts();
          case Plan.Project project -> project.expressions();
          case Plan.Unnest unnest -> unnest.arrays();
          case Plan.Aggregate aggregate -> PlanExpressions.listInputs(aggregate.groups());
          case Plan.Window window -> window.call().listExpressions();
          case Plan.Values values -> values.rows().stream().flatMap(List::stream).toList();
          case Plan.HashJoin join ->
              Stream.of(join.leftKeys(), join.rightKeys(), join.conditions())
                  .flatMap(List::stream)
                  .toList();
          default -> List.of();
        };
    return expressions.stream().anyMatch(BrokerExpressions::requiresBroker);
  }

  /** Whether {@code plan} carries its rows, so that every task can have a copy. */
  static boolean isLiteral(Plan plan) {
    return switch (plan) {
      case Plan.Rows rows -> rows.rows().rowCount() <= JoinPolicy.MAX_TABLE_ROWS;
      case Plan.Values _ -> !requiresBroker(plan);
      case Plan.Project _, Plan.Selection _ ->
          !requiresBroker(plan) && isLiteral(plan.getInputs().getFirst());
      default -> false;
    };
  }

  /** Whether an aggregate lists its values in the order of the input. */
  static boolean dependsOnOrder(ScanOutput.Groups groups) {
    return groups.aggregates().stream()
        .anyMatch(call ->
            call.function() == AggregateFunction.ARRAY_AGG
                || call.function() == AggregateFunction.STRING_AGG);
  }

  /**
   * Whether a task that reads the same rows again, in any order, returns the same rows. Ties,
   * limits, floating-point sums and the choice among equal but distinct values break that.
   */
  public static boolean isDeterministic(Fragment fragment) {
    return isDeterministic(fragment.bucketPlan()) && isDeterministic(fragment.taskPlan());
  }

  private static boolean isDeterministic(Plan plan) {
    boolean isOperatorDeterministic =
        switch (plan) {
          // Partial states may differ, but their keys decide their buckets.
          case Plan.Source _,
              Plan.Rows _,
              Plan.Values _,
              Plan.Selection _,
              Plan.Project _,
              Plan.Unnest _,
              Plan.HashJoin _,
              Plan.PartialAggregate _ ->
              true;
          case Plan.Aggregate aggregate -> isDeterministic(aggregate.groups());
          case Plan.FinalAggregate aggregate -> isDeterministic(aggregate.groups());
          case Plan.Sort sort -> sort.limit() == ScanOutput.NO_LIMIT;
          case Plan.Window window ->
              window.call().kind() == WindowCall.Kind.RANK
                  || window.call().kind() == WindowCall.Kind.DENSE_RANK;
          default -> false;
        };
    return isOperatorDeterministic
        && plan.getInputs().stream().allMatch(PlanProperties::isDeterministic);
  }

  public static boolean isDeterministic(ScanOutput.Groups groups) {
    return groups.keys().stream().allMatch(PlanProperties::isExact)
        && groups.aggregates().stream()
            .allMatch(call ->
                EXACT_FUNCTIONS.contains(call.function())
                    && call.arguments().stream().allMatch(PlanProperties::isExact));
  }

  /** Whether equal values of {@code expression} are identical. */
  private static boolean isExact(Expression expression) {
    Representation representation = expression.type().getRepresentation();
    return representation == Representation.LONG || representation == Representation.TEXT;
  }
}
