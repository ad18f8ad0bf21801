package dev.skipline.planner.optimizer;

import static dev.skipline.engine.plan.PlanExpressions.collectColumnIds;
import static dev.skipline.engine.plan.PlanExpressions.concatenate;

import dev.skipline.core.expression.Expression;
import dev.skipline.core.expression.Expression.ColumnReference;
import dev.skipline.core.expression.ExpressionEvaluator;
import dev.skipline.core.expression.ExpressionFactory;
import dev.skipline.core.expression.Expressions;
import dev.skipline.core.function.FunctionProperties;
import dev.skipline.core.task.TaskMemory;
import dev.skipline.core.type.DataType;
import dev.skipline.core.vector.Batch;
import dev.skipline.core.vector.LongVector;
import dev.skipline.core.vector.Vector;
import dev.skipline.engine.plan.BrokerExpressions;
import dev.skipline.engine.plan.JoinComparison;
import dev.skipline.engine.plan.JoinKind;
import dev.skipline.engine.plan.Plan;
import dev.skipline.engine.plan.RowLayout;
import dev.skipline.planner.plan.PlanContext;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.BiFunction;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Turns ordered joins into a chain of hash joins over the streamed input. If the rows of a build
 * input are known, its keys filter that input and its ranges become keys.
 */
final class JoinPlanner {
  private final PlanContext context;
  private final BiFunction<Plan, BitSet, Plan> optimizer;

  /** {@code optimizer} returns an executable plan that has the given columns. */
  JoinPlanner(PlanContext context, BiFunction<Plan, BitSet, Plan> optimizer) {
    this.context = context;
    this.optimizer = optimizer;
  }

  /** Replaces the joins at the root of {@code plan}; the streamed input is not yet optimized. */
  Plan resolveJoins(Plan plan, BitSet required) {
    if (!(plan instanceof Plan.Join join)) {
      return plan;
    }
    BitSet columns = RequiredColumns.collectInputColumns(join, required);
    JoinConditions conditions = JoinConditions.of(join);
    Plan build = filterKnownRows(join.right());
    List<ColumnReference> buildColumns =
        ScanFolding.retainRequired(build.outputs(), build.outputs(), columns);
    if (build instanceof Plan.Rows rows
        && conditions.rightKeys().stream().noneMatch(BrokerExpressions::requiresBroker)) {
      return joinKnownRows(join, rows, conditions, columns);
    }
    return new Plan.HashJoin(
        join.kind(),
        resolveJoins(join.left(), columns),
        build instanceof Plan.Rows rows
            ? hideRows(rows)
            : Plan.Project.selectColumns(optimizer.apply(build, columns), buildColumns),
        conditions.leftKeys(),
        conditions.rightKeys(),
        conditions.residuals());
  }

  /** Applies the key filters of other joins to known rows, which then stay known. */
  private static Plan filterKnownRows(Plan plan) {
    if (!(plan instanceof Plan.Selection(Plan.Rows rows, var conjuncts))
        || conjuncts.stream()
            .anyMatch(conjunct ->
                BrokerExpressions.requiresBroker(conjunct)
                    || FunctionProperties.canFail(conjunct))) {
      return plan;
    }
    var matches =
        (LongVector)
            evaluateOnRows(List.of(Expressions.combineConjuncts(conjuncts)), rows).getColumn(0);
    int[] kept =
        IntStream.range(0, rows.rows().rowCount())
            .filter(row -> matches.values()[row] != 0 && !matches.isNull(row))
            .toArray();
    if (kept.length == rows.rows().rowCount()) {
      return rows;
    }
    Batch selected = rows.rows().selectRows(kept, kept.length);
    TaskMemory.retainBytes(selected.estimateBytes());
    return new Plan.Rows(rows.stageId(), selected, rows.outputs());
  }

  private Plan joinKnownRows(
      Plan.Join join, Plan.Rows build, JoinConditions conditions, BitSet required) {
    ExpressionFactory factory = context.getFactory();
    BitSet probeIds = collectColumnIds(join.left().outputs());
    BitSet buildIds = collectColumnIds(build.outputs());
    List<Expression> probeKeys = conditions.leftKeys();
    List<Expression> buildKeys = new ArrayList<>();
    List<Expression> residuals = conditions.residuals();
    Plan.Rows rows = build;
    for (Expression key : conditions.rightKeys()) {
      if (key instanceof ColumnReference) {
        buildKeys.add(key);
      } else {
        rows = appendColumn(rows, evaluateOnRows(List.of(key), build).getColumn(0), key.type());
        buildKeys.add(rows.outputs().getLast());
      }
    }
    List<Expression> filters = new ArrayList<>();
    JoinRanges ranges =
        build.rows().rowCount() > OptimizerPolicy.MAX_RANGE_JOIN_ROWS
            ? null
            : JoinRanges.findRanges(
                residuals.stream()
                    .filter(condition -> !BrokerExpressions.requiresBroker(condition))
                    .toList(),
                probeIds,
                buildIds,
                bounds -> evaluateOnRows(bounds, build));
    UnaryOperator<Plan> probeAdapter = UnaryOperator.identity();
    if (ranges != null) {
      filters.addAll(ranges.listFilters(factory));
    }
    // Beside other keys, the ranges of many keys would make needless buckets.
    if (ranges != null && (probeKeys.isEmpty() || ranges.areDisjoint())) {
      residuals.removeIf(
          condition -> ranges.isBound(JoinComparison.match(condition, probeIds, buildIds)));
      Expression bucketKey = ranges.createBucketKey(factory);
      if (ranges.areDisjoint()) {
        rows = appendColumn(rows, ranges.buildKeys(), bucketKey.type());
        probeKeys.add(bucketKey);
        buildKeys.add(rows.outputs().getLast());
      } else {
        ColumnReference bucket = context.allocateColumn(bucketKey.type());
        residuals.addAll(0, ranges.listConditions(bucket));
        probeAdapter =
            plan -> Plan.Project.appendColumns(plan, List.of(bucketKey), List.of(bucket));
      }
    }
    Plan probe = join.left();
    if (!join.kind().returnsRightColumns()
        && probeKeys.size() == 1
        && residuals.isEmpty()
        && ranges == null) {
      Expression test =
          createMembershipTest(
              probeKeys.getFirst(), rows, buildKeys.getFirst(), join.kind() == JoinKind.SEMI);
      if (test != null) {
        return resolveJoins(
            PredicatePushdown.pushPredicates(probe, Expressions.splitConjuncts(test)), required);
      }
    }
    boolean isFiltered = true;
    if (!join.kind().preservesLeft()) {
      for (int index = 0; index < probeKeys.size(); index++) {
        Expression key = buildKeys.get(index);
        Expression filter =
            JoinKeys.createFilter(probeKeys.get(index), rows.getColumn(key), key.type(), factory);
        isFiltered &= filter != null;
        filters.addAll(filter == null ? List.of() : Expressions.splitConjuncts(filter));
      }
      probe = PredicatePushdown.pushPredicates(probe, filters);
    }
    return distributeOverUnion(
        new Plan.HashJoin(
            join.kind(),
            probeAdapter.apply(resolveJoins(probe, required)),
            isFiltered ? rows : hideRows(rows),
            probeKeys,
            buildKeys,
            residuals));
  }

  /** Joins each branch of a probed UNION ALL by itself, if that moves the join into a scan. */
  private static Plan distributeOverUnion(Plan.HashJoin join) {
    Plan.Union union = pullUpUnion(join.left());
    if (union == null) {
      return join;
    }
    List<Plan.HashJoin> joins =
        union.branches().stream()
            .map(branch ->
                join.withLeft(
                    new Plan.Project(branch, List.copyOf(branch.outputs()), union.outputs())))
            .toList();
    return joins.stream().anyMatch(ScanJoin::isApplicable)
            && join.conditions().stream().noneMatch(BrokerExpressions::isVolatile)
        ? new Plan.Union(List.copyOf(joins), join.outputs())
        : join;
  }

  /** Returns {@code plan} as a union, if it is one below any projections. */
  private static Plan.@Nullable Union pullUpUnion(Plan plan) {
    if (!(plan instanceof Plan.Project project)) {
      return plan instanceof Plan.Union union ? union : null;
    }
    Plan.Union union = pullUpUnion(project.input());
    return union == null
        ? null
        : new Plan.Union(
            union.branches().stream()
                .map(branch ->
                    project.withInputs(
                        List.of(
                            new Plan.Project(
                                branch, List.copyOf(branch.outputs()), union.outputs()))))
                .toList(),
            project.outputs());
  }

  /**
   * Returns the predicate that replaces a semi or anti join on one key, or null if there is none.
   */
  private @Nullable Expression createMembershipTest(
      Expression probeKey, Plan.Rows rows, Expression buildKey, boolean keepsMatches) {
    ExpressionFactory factory = context.getFactory();
    Expression test =
        JoinKeys.createFilter(probeKey, rows.getColumn(buildKey), buildKey.type(), factory);
    return keepsMatches || test == null
        ? test
        : factory.createCall(
            "or", factory.createCall("is_null", probeKey), factory.createCall("not", test));
  }

  /** Keeps the join out of the scan, where an inner join relies on the filter by its keys. */
  private static Plan hideRows(Plan.Rows rows) {
    return new Plan.Project(rows, List.copyOf(rows.outputs()), rows.outputs());
  }

  private Plan.Rows appendColumn(Plan.Rows rows, Vector values, DataType type) {
    return new Plan.Rows(
        rows.stageId(),
        new Batch(rows.rows().rowCount(), concatenate(rows.rows().columns(), List.of(values))),
        concatenate(rows.outputs(), List.of(context.allocateColumn(type))));
  }

  /** Folds {@code expressions} for each of the constant {@code rows}. */
  private static Batch evaluateOnRows(List<Expression> expressions, Plan.Rows rows) {
    RowLayout layout = new RowLayout(rows.outputs());
    int rowCount = rows.rows().rowCount();
    return new Batch(
        rowCount,
        expressions.stream()
            .map(expression ->
                ExpressionEvaluator.evaluate(
                    expression, id -> rows.rows().getColumn(layout.getIndex(id)), rowCount))
            .toList());
  }
}
