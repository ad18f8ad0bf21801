package dev.skipline.planner.optimizer;

import static dev.skipline.engine.plan.PlanExpressions.collectColumnIds;
import static dev.skipline.engine.plan.PlanExpressions.mapExpressions;

import com.google.common.collect.Iterables;
import dev.skipline.core.expression.Expression;
import dev.skipline.core.expression.Expression.Constant;
import dev.skipline.core.function.FunctionProperties;
import dev.skipline.engine.plan.BrokerExpressions;
import dev.skipline.engine.plan.JoinKind;
import dev.skipline.engine.plan.Plan;
import dev.skipline.planner.plan.PlanContext;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Reorders the joins of a plan by cost, so that the right input of each is the one to build on. */
final class JoinOrder {
  private final PlanContext context;
  private final RowEstimates estimates;

  JoinOrder(PlanContext context, RowEstimates estimates) {
    this.context = context;
    this.estimates = estimates;
  }

  /** Returns a plan with the same rows. The order of a join's columns may change. */
  Plan orderJoins(Plan plan) {
    if (!(plan instanceof Plan.Join join)) {
      return plan.mapInputs(this::orderJoins);
    }
    if (!isReorderable(join) && !isFilter(join)) {
      return orderInputs(join);
    }
    List<Plan> inputs = new ArrayList<>();
    List<Expression> conditions = new ArrayList<>();
    List<Plan.Join> filters = new ArrayList<>();
    flattenJoins(join, inputs, conditions, filters);
    if (inputs.size() > JoinGraph.MAX_INPUTS) {
      return orderInputs(join);
    }
    Plan folded = foldSingleRow(inputs, conditions, filters);
    if (folded != null) {
      return orderJoins(folded);
    }
    inputs.replaceAll(this::orderJoins);
    filters.replaceAll(filter ->
        new Plan.Join(
            filter.kind(), filter.left(), orderJoins(filter.right()), filter.conditions()));
    filters.removeIf(filter -> attachFilter(filter, inputs));
    Plan result =
        inputs.size() == 1
            ? inputs.getFirst()
            : new JoinGraph(inputs, conditions, estimates, context.getFactory()).findBestPlan();
    for (Plan.Join filter : filters) {
      result = chooseSides(filter.kind(), result, filter.right(), filter.conditions());
    }
    return result;
  }

  /** Keeps {@code join} at the root. */
  private Plan orderInputs(Plan.Join join) {
    return chooseSides(
        join.kind(), orderJoins(join.left()), orderJoins(join.right()), join.conditions());
  }

  private static boolean isReorderable(Plan.Join join) {
    return join.kind() == JoinKind.INNER && !hasVolatileCondition(join);
  }

  /** Whether the join only removes rows of one input, and so commutes with inner joins. */
  private static boolean isFilter(Plan.Join join) {
    return join.kind().returnsLeftColumns() != join.kind().returnsRightColumns()
        && !hasVolatileCondition(join);
  }

  private static boolean hasVolatileCondition(Plan.Join join) {
    return join.conditions().stream().anyMatch(BrokerExpressions::isVolatile);
  }

  /** The {@code filters} are semi and anti joins, of which only the right input counts. */
  private static void flattenJoins(
      Plan plan, List<Plan> inputs, List<Expression> conditions, List<Plan.Join> filters) {
    if (plan instanceof Plan.Join join && isReorderable(join)) {
      flattenJoins(join.left(), inputs, conditions, filters);
      flattenJoins(join.right(), inputs, conditions, filters);
      conditions.addAll(join.conditions());
    } else if (plan instanceof Plan.Join join && isFilter(join)) {
      Plan.Join filter =
          join.kind().returnsLeftColumns()
              ? join
              : new Plan.Join(
                  join.kind().swapSides(), join.right(), join.left(), join.conditions());
      flattenJoins(filter.left(), inputs, conditions, filters);
      filters.add(filter);
    } else {
      inputs.add(plan);
    }
  }

  /**
   * Joins an input of exactly one row as constants, so that conditions of any kind on it can prune.
   */
  private static @Nullable Plan foldSingleRow(
      List<Plan> inputs, List<Expression> conditions, List<Plan.Join> filters) {
    int index =
        Iterables.indexOf(
            inputs, input -> input instanceof Plan.Rows rows && rows.rows().rowCount() == 1);
    if (index < 0 || inputs.size() == 1) {
      return null;
    }
    Plan.Rows row = (Plan.Rows) inputs.remove(index);
    List<Expression> constants =
        mapExpressions(
            row.outputs(),
            column -> new Constant(row.getColumn(column).getValue(0), column.type()));
    Plan rest =
        inputs.stream()
            .reduce((left, right) -> new Plan.Join(JoinKind.INNER, left, right, List.of()))
            .orElseThrow();
    List<Plan.Join> later = new ArrayList<>();
    for (Plan.Join filter : filters) {
      if (collectColumnIds(filter.conditions()).intersects(collectColumnIds(row.outputs()))) {
        later.add(filter);
      } else {
        rest = filter.withInputs(List.of(rest, filter.right()));
      }
    }
    Plan result =
        PredicatePushdown.pushPredicates(
            Plan.Project.appendColumns(rest, constants, row.outputs()), conditions);
    for (Plan.Join filter : later) {
      result = filter.withInputs(List.of(result, filter.right()));
    }
    return result;
  }

  /**
   * Applies {@code filter} to the one input that it reads, unless its right input is the larger.
   */
  private boolean attachFilter(Plan.Join filter, List<Plan> inputs) {
    BitSet columnIds = collectColumnIds(filter.conditions());
    columnIds.andNot(collectColumnIds(filter.right().outputs()));
    double filterRows = estimates.estimateRows(filter.right());
    for (int index = 0; index < inputs.size(); index++) {
      Plan input = inputs.get(index);
      if (columnIds.stream().allMatch(collectColumnIds(input.outputs())::get)
          && filterRows
              <= Math.min(
                  OptimizerPolicy.MAX_STAGE_ROWS,
                  estimates.estimateRows(input) / OptimizerPolicy.MIN_PROBE_RATIO)
          && filter.conditions().stream().noneMatch(FunctionProperties::canFail)) {
        inputs.set(index, new Plan.Join(filter.kind(), input, filter.right(), filter.conditions()));
        return true;
      }
    }
    return false;
  }

  private Plan chooseSides(JoinKind kind, Plan left, Plan right, List<Expression> conditions) {
    return estimates.estimateBuildRows(right) <= estimates.estimateBuildRows(left)
        ? new Plan.Join(kind, left, right, conditions)
        : new Plan.Join(kind.swapSides(), right, left, conditions);
  }
}
