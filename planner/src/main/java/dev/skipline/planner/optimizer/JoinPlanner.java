package dev.skipline.planner.optimizer;

import static dev.skipline.planner.plan.PlanExpressions.collectColumnIds;

import dev.skipline.core.error.SqlException;
import dev.skipline.core.error.SqlState;
import dev.skipline.core.expression.Expression;
import dev.skipline.core.expression.Expression.Call;
import dev.skipline.core.expression.Expression.ColumnReference;
import dev.skipline.core.expression.Expression.Constant;
import dev.skipline.core.type.DataType;
import dev.skipline.core.type.TypeKind;
import dev.skipline.core.vector.Batch;
import dev.skipline.engine.vector.Vectors;
import dev.skipline.planner.execution.BatchEvaluator;
import dev.skipline.planner.execution.PlanExecutor;
import dev.skipline.planner.plan.Plan;
import dev.skipline.planner.plan.PlanContext;
import dev.skipline.planner.plan.PlanExpressions;
import dev.skipline.planner.sql.JoinKind;
import dev.skipline.planner.sql.SqlLimits;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;

/**
 * Orders joins and reads their small inputs. The result is a chain of hash joins over the largest
 * input, which is filtered by the small inputs' keys so that they prune its chunks.
 */
final class JoinPlanner {
  /** A wider input could exhaust the statement's memory before it proves to be too large. */
  private static final int MAX_UNCOUNTED_COLUMNS = 4;

  private final PlanContext context;
  private final PlanExecutor executor;
  private final BiFunction<Plan, BitSet, Plan> optimizer;

  /** {@code optimizer} returns an executable plan that has the given columns. */
  JoinPlanner(
      PlanContext context, PlanExecutor executor, BiFunction<Plan, BitSet, Plan> optimizer) {
    this.context = context;
    this.executor = executor;
    this.optimizer = optimizer;
  }

  /** Replaces the joins at the root of {@code plan}; the streamed input is not yet optimized. */
  Plan resolveJoins(Plan plan, BitSet required) {
    if (!(plan instanceof Plan.Join join)) {
      return plan;
    }
    if (!isReorderable(join)) {
      BitSet columns = collectColumnIds(join.conditions(), required);
      return RowEstimates.SMALLEST_FIRST.compare(join.left(), join.right()) >= 0
          ? joinInputs(join.kind(), join.left(), join.right(), join.conditions(), columns)
          : joinInputs(
              join.kind().swapSides(), join.right(), join.left(), join.conditions(), columns);
    }
    List<Plan> inputs = new ArrayList<>();
    List<Expression> conditions = new ArrayList<>();
    flattenJoins(join, inputs, conditions);
    return joinAll(inputs, conditions, collectColumnIds(conditions, required));
  }

  private static boolean isReorderable(Plan.Join join) {
    return join.kind() == JoinKind.INNER
        && join.conditions().stream().noneMatch(PlanContext::isVolatile);
  }

  private static void flattenJoins(Plan plan, List<Plan> inputs, List<Expression> conditions) {
    if (plan instanceof Plan.Join join && isReorderable(join)) {
      flattenJoins(join.left(), inputs, conditions);
      flattenJoins(join.right(), inputs, conditions);
      conditions.addAll(join.conditions());
    } else {
      inputs.add(plan);
    }
  }

  /**
   * Joins the largest input with each connected group of the others. A group is joined within
   * itself first, so that a filter on any of its tables narrows the keys that prune the largest.
   */
  private Plan joinAll(List<Plan> inputs, List<Expression> conditions, BitSet required) {
    inputs.sort(RowEstimates.SMALLEST_FIRST.reversed());
    Plan result = inputs.removeFirst();
    while (!inputs.isEmpty()) {
      Plan group = inputs.removeLast();
      for (int index = findConnectedInput(group, inputs, conditions);
          index >= 0;
          index = findConnectedInput(group, inputs, conditions)) {
        Plan next = inputs.remove(index);
        group =
            new Plan.Join(JoinKind.INNER, group, next, extractConditions(conditions, group, next));
      }
      result =
          joinInputs(
              JoinKind.INNER,
              result,
              group,
              extractConditions(conditions, result, group),
              required);
    }
    return result;
  }

  /** Returns the index of an input that a condition relates to {@code group}, or -1. */
  private static int findConnectedInput(
      Plan group, List<Plan> inputs, List<Expression> conditions) {
    for (int index = 0; index < inputs.size(); index++) {
      if (!extractConditions(new ArrayList<>(conditions), group, inputs.get(index)).isEmpty()) {
        return index;
      }
    }
    return -1;
  }

  private static List<Expression> extractConditions(
      List<Expression> conditions, Plan left, Plan right) {
    return PredicatePushdown.extractCovered(
        conditions, PlanExpressions.concatenate(left.outputs(), right.outputs()));
  }

  /** Uses {@code right} as the small input, or else {@code left}. */
  private Plan joinInputs(
      JoinKind kind, Plan left, Plan right, List<Expression> conditions, BitSet required) {
    Plan join = tryHashJoin(kind, left, right, conditions, required);
    if (join == null) {
      join = tryHashJoin(kind.swapSides(), right, left, conditions, required);
    }
    if (join == null) {
      throw SqlException.of(
          SqlState.FEATURE_NOT_SUPPORTED,
          "a join of two large tables is not supported: both inputs have more than %d rows; filter or aggregate one of them",
          SqlLimits.MAX_SMALL_INPUT_ROWS);
    }
    return join;
  }

  /** Returns null if {@code build} has too many rows. */
  private @Nullable Plan tryHashJoin(
      JoinKind kind, Plan probe, Plan build, List<Expression> conditions, BitSet required) {
    List<ColumnReference> buildColumns =
        ScanFolding.retainRequired(build.outputs(), build.outputs(), required);
    if (buildColumns.size() > MAX_UNCOUNTED_COLUMNS && hasTooManyRows(build)) {
      return null;
    }
    Plan buildPlan = Plan.Project.selectColumns(optimizer.apply(build, required), buildColumns);
    Batch rows = executor.tryCollectRows(buildPlan, SqlLimits.MAX_SMALL_INPUT_ROWS);
    if (rows == null) {
      return null;
    }
    if (kind == JoinKind.INNER && rows.rowCount() == 1) {
      return PredicatePushdown.pushPredicates(
          appendConstants(probe, buildColumns, rows), conditions);
    }
    List<Expression> probeKeys = new ArrayList<>();
    List<Expression> buildKeys = new ArrayList<>();
    List<Expression> remaining = splitKeys(conditions, probe, buildPlan, probeKeys, buildKeys);
    Batch keys = new BatchEvaluator(buildKeys, buildColumns, context).evaluateBatch(rows);
    var buildSide = new Plan.BuildSide(buildPlan, rows, keys, Vectors.getTypes(buildKeys));
    Plan filtered =
        kind.preservesLeft()
            ? probe
            : PredicatePushdown.pushPredicates(probe, createKeyFilters(probeKeys, buildSide));
    return new Plan.HashJoin(
        kind, resolveJoins(filtered, required), probeKeys, buildSide, remaining);
  }

  /** Counts rows without transferring any column. */
  private boolean hasTooManyRows(Plan plan) {
    return RowEstimates.mayBeLarge(plan)
        && executor.tryCollectRows(
                Plan.Project.selectColumns(optimizer.apply(plan, new BitSet()), List.of()),
                SqlLimits.MAX_SMALL_INPUT_ROWS)
            == null;
  }

  /** Adds the operands of equalities to the key lists, and returns the other conditions. */
  private List<Expression> splitKeys(
      List<Expression> conditions,
      Plan probe,
      Plan build,
      List<Expression> probeKeys,
      List<Expression> buildKeys) {

    BitSet probeColumns = collectColumnIds(probe.outputs());
    BitSet buildColumns = collectColumnIds(build.outputs());
    List<Expression> remaining = new ArrayList<>();
    for (Expression condition : conditions) {
      if (condition instanceof Call call
          && call.function().equals("=")
          && !PlanContext.isVolatile(call)) {
        List<Expression> operands =
            PlanExpressions.readsOnly(call.arguments().getFirst(), probeColumns)
                ? call.arguments()
                : call.arguments().reversed();
        if (PlanExpressions.readsOnly(operands.getFirst(), probeColumns)
            && PlanExpressions.readsOnly(operands.getLast(), buildColumns)) {
          probeKeys.add(operands.getFirst());
          buildKeys.add(operands.getLast());
          continue;
        }
      }
      remaining.add(condition);
    }
    return remaining;
  }

  private List<Expression> createKeyFilters(List<Expression> probeKeys, Plan.BuildSide build) {
    List<Expression> filters = new ArrayList<>();
    for (int index = 0; index < probeKeys.size(); index++) {
      Expression key = probeKeys.get(index);
      List<Object> values =
          Vectors.boxValues(build.keys().getColumn(index)).stream()
              .filter(Objects::nonNull)
              .distinct()
              .limit(BroadcastJoin.MAX_ROWS + 1L)
              .toList();
      if (values.size() <= BroadcastJoin.MAX_ROWS
          && key.type().kind() != TypeKind.ARRAY
          && !PlanContext.requiresBroker(key)) {
        filters.add(
            context
                .getFactory()
                .createCall(
                    "any",
                    List.of(
                        key, new Constant(values, DataType.ofArray(build.keyTypes().get(index))))));
      }
    }
    return filters;
  }

  /** Joins a single row as constants, so that conditions of any kind on it can prune. */
  private static Plan appendConstants(Plan input, List<ColumnReference> columns, Batch row) {
    List<Expression> expressions = new ArrayList<>();
    for (int index = 0; index < columns.size(); index++) {
      expressions.add(new Constant(row.getColumn(index).getValue(0), columns.get(index).type()));
    }
    return Plan.Project.appendColumns(input, expressions, columns);
  }
}
