package dev.skipline.planner.optimizer;

import static dev.skipline.engine.plan.PlanExpressions.collectColumnIds;
import static dev.skipline.engine.plan.PlanExpressions.concatenate;
import static dev.skipline.engine.plan.PlanExpressions.mapExpressions;

import dev.skipline.core.expression.AggregateCall;
import dev.skipline.core.expression.Expression;
import dev.skipline.core.expression.Expression.Call;
import dev.skipline.core.expression.Expression.ColumnReference;
import dev.skipline.core.expression.Expression.Constant;
import dev.skipline.core.function.FunctionProperties;
import dev.skipline.core.type.DataType;
import dev.skipline.core.type.TypeKind;
import dev.skipline.engine.plan.BrokerExpressions;
import dev.skipline.engine.plan.JoinKind;
import dev.skipline.engine.plan.Plan;
import dev.skipline.engine.plan.PlanExpressions;
import dev.skipline.engine.plan.ScanOutput;
import dev.skipline.planner.plan.AggregateDecomposition;
import dev.skipline.planner.plan.DependentKeys;
import dev.skipline.planner.plan.PlanContext;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Splits an aggregate over joins or a UNION ALL in two: storage nodes aggregate each large table,
 * and the broker joins or concatenates their groups and aggregates those again.
 */
final class AggregatePushdown {
  private final PlanContext context;
  private final AggregateDecomposition decomposition;

  /** The columns that the lower aggregate can read. */
  private final BitSet lowerColumns;

  /** Whether an outer join adds rows in which all of {@code lowerColumns} are NULL. */
  private final boolean nullExtended;

  /** Set when an expression needs the exact form of a column, which a grouping would lose. */
  private boolean losesExactValues;

  private final Map<Expression, ColumnReference> lowerKeys = new LinkedHashMap<>();

  private AggregatePushdown(PlanContext context, Plan lowerInput, List<Plan.HashJoin> joins) {
    this.context = context;
    this.decomposition = new AggregateDecomposition(context);
    this.lowerColumns = collectColumnIds(lowerInput.outputs());
    this.nullExtended = joins.stream().anyMatch(join -> join.kind().preservesRight());
  }

  /**
   * @param canFail whether the lower aggregate can raise an error, possibly for a row that a join,
   *     a CASE or an OR would have excluded
   */
  record Split(Plan plan, boolean canFail) {}

  /** Returns null if the aggregate cannot be split or gains nothing from it. */
  static @Nullable Split splitAggregate(
      Plan.Aggregate aggregate, PlanContext context, RowEstimates estimates) {
    return switch (aggregate.input()) {
      case Plan.HashJoin join -> splitOverJoins(aggregate, join, context, estimates);
      case Plan.Union union -> splitOverUnion(aggregate, union, context);
      default -> null;
    };
  }

  private static @Nullable Split splitOverUnion(
      Plan.Aggregate aggregate, Plan.Union union, PlanContext context) {
    AggregatePushdown split = new AggregatePushdown(context, union, List.of());
    if (union.branches().stream().noneMatch(AggregatePushdown::streamsTable)
        || !split.isDecomposable(aggregate)) {
      return null;
    }
    List<Expression> keys = split.extractKeys(aggregate.groups().keys());
    List<Expression> results =
        aggregate.groups().aggregates().stream().map(split::decomposeAggregate).toList();
    if (split.losesExactValues || !split.preservesEmptyInput(keys)) {
      return null;
    }
    List<Plan> branches = new ArrayList<>();
    for (Plan branch : union.branches()) {
      Substitution substitution = new Substitution(union.outputs(), branch.outputs());
      branches.add(
          new Plan.Aggregate(
              branch,
              PlanExpressions.mapInputs(split.getLowerGroups(), substitution::rewriteExpression),
              context.allocateColumns(split.getLowerOutputs())));
    }
    return split.createUpperAggregate(
        new Plan.Union(branches, split.getLowerOutputs()), keys, results, aggregate.outputs());
  }

  /** Whether {@code plan} filters, extends or probes with the rows of a stored table. */
  private static boolean streamsTable(Plan plan) {
    return switch (plan) {
      case Plan.Scan _ -> true;
      case Plan.Selection _, Plan.Project _, Plan.Binary _ ->
          streamsTable(plan.getInputs().getFirst());
      default -> false;
    };
  }

  private static @Nullable Split splitOverJoins(
      Plan.Aggregate aggregate, Plan.HashJoin top, PlanContext context, RowEstimates estimates) {
    List<Plan.HashJoin> joins = new ArrayList<>();
    Plan table = top;
    while (table instanceof Plan.HashJoin join) {
      joins.addFirst(join);
      table = join.left();
    }

    table =
        extractScanJoins(table, joins, join -> isCheaperAfterGrouping(join, aggregate, estimates));
    AggregatePushdown split = new AggregatePushdown(context, table, joins);
    if (joins.isEmpty()
        || !ScanJoin.runsOnStorageNodes(table)
        || !split.isDecomposable(aggregate)
        || joins.stream().anyMatch(join -> !join.kind().returnsLeftColumns())
        || joins.stream()
            .flatMap(join -> join.conditions().stream())
            .anyMatch(BrokerExpressions::isVolatile)) {
      return null;
    }
    joins.replaceAll(join ->
        new Plan.HashJoin(
            join.kind(),
            join.left(),
            join.right(),
            split.extractKeys(join.leftKeys()),
            join.rightKeys(),
            split.extractKeys(join.conditions())));
    List<Expression> keys = split.extractKeys(aggregate.groups().keys());
    boolean hasLargeInput =
        joins.stream()
            .anyMatch(
                join -> estimates.estimateRows(join.right()) > OptimizerPolicy.MAX_STAGE_ROWS);
    if (split.losesExactValues
        || split.lowerKeys.isEmpty()
        || hasNearlyUniqueKey(table, split.lowerKeys.keySet(), estimates)
        || identifiesEvents(table, split.lowerKeys.keySet(), estimates)
        || (hasLargeInput
            && 2 * estimates.estimateGroups(table, List.copyOf(split.lowerKeys.keySet()))
                > estimates.estimateRows(table))) {
      return null;
    }
    List<Expression> results =
        aggregate.groups().aggregates().stream().map(split::decomposeAggregate).toList();
    Plan input = new Plan.Aggregate(table, split.getLowerGroups(), split.getLowerOutputs());
    for (Plan.HashJoin join : joins) {
      input = join.withLeft(input);
    }
    return split.createUpperAggregate(input, keys, results, aggregate.outputs());
  }

  /**
   * Only the counts of integers are reliable enough to give up a grouping, and with it any rollup.
   */
  private static boolean hasNearlyUniqueKey(
      Plan table, Set<Expression> keys, RowEstimates estimates) {
    return estimates.estimateRows(table) >= OptimizerPolicy.MIN_DEFERRED_JOIN_ROWS
        && keys.stream()
            .anyMatch(key ->
                key instanceof ColumnReference
                    && key.type().kind().isInteger()
                    && 2 * estimates.estimateGroups(table, List.of(key))
                        > estimates.estimateRows(table));
  }

  /**
   * Whether {@code keys} have a stored timestamp and a column with many values, as in a join of a
   * subscriber's events by their times. Few rows agree in both.
   */
  private static boolean identifiesEvents(
      Plan table, Set<Expression> keys, RowEstimates estimates) {
    Map<Boolean, List<Expression>> columnsByIsTimestamp =
        keys.stream()
            .filter(ColumnReference.class::isInstance)
            .collect(
                Collectors.partitioningBy(key ->
                    key.type().kind() == TypeKind.TIMESTAMP
                        || key.type().kind() == TypeKind.TIMESTAMPTZ));
    return !columnsByIsTimestamp.getOrDefault(true, List.of()).isEmpty()
        && columnsByIsTimestamp.getOrDefault(false, List.of()).stream()
            .anyMatch(key ->
                estimates.estimateGroups(table, List.of(key))
                    >= OptimizerPolicy.MIN_DEFERRED_JOIN_ROWS);
  }

  /**
   * Returns {@code table} with those of {@code joins} that its scan can evaluate, and removes them.
   */
  private static Plan extractScanJoins(
      Plan table, List<Plan.HashJoin> joins, Predicate<Plan.HashJoin> isDeferred) {
    Plan lower = table;
    for (int index = 0; index < joins.size() && !joins.get(index).kind().readsBuildMatches(); ) {
      Plan.HashJoin join = joins.get(index);
      Plan.HashJoin moved = join.withLeft(lower);
      BitSet columnIds = collectColumnIds(moved.outputs());
      // Below another join, it sees rows that the other would have removed.
      boolean skipsJoin = index > 0;
      if (PlanExpressions.listExpressions(join).stream()
              .allMatch(operand ->
                  PlanExpressions.readsOnly(operand, columnIds)
                      && !(skipsJoin && FunctionProperties.canFail(operand)))
          && ScanJoin.isApplicable(moved)
          && !isDeferred.test(join)) {
        lower = moved;
        joins.remove(index);
      } else {
        index++;
      }
    }
    return lower;
  }

  /**
   * Whether the join supplies several group keys that nearly identify its rows, such as a
   * customer's names. Grouping by the join key instead hashes one column per row.
   */
  private static boolean isCheaperAfterGrouping(
      Plan.HashJoin join, Plan.Aggregate aggregate, RowEstimates estimates) {
    BitSet buildIds = collectColumnIds(join.right().outputs());
    BitSet keyIds = collectColumnIds(aggregate.groups().keys());
    List<ColumnReference> keys =
        ScanFolding.retainRequired(join.right().outputs(), join.right().outputs(), keyIds);
    double buildRows = estimates.estimateRows(join.right());
    List<Expression> otherKeys =
        aggregate.groups().keys().stream()
            .filter(key -> !collectColumnIds(List.of(key)).intersects(buildIds))
            .toList();
    return keys.size() > 1
        && !isGroupedByJoinKey(join, aggregate)
        && buildRows >= OptimizerPolicy.MIN_DEFERRED_JOIN_ROWS
        && !collectColumnIds(
                PlanExpressions.listInputs(
                    new ScanOutput.Groups(List.of(), aggregate.groups().aggregates())))
            .intersects(buildIds)
        && buildRows * estimates.estimateGroups(aggregate.input(), otherKeys)
            <= estimates.estimateRows(aggregate.input())
        && keys.stream()
            .anyMatch(key -> 2 * estimates.estimateGroups(join.right(), List.of(key)) > buildRows);
  }

  /** The scan then groups by that key alone; see {@link DependentKeys}. */
  private static boolean isGroupedByJoinKey(Plan.HashJoin join, Plan.Aggregate aggregate) {
    return join.kind() == JoinKind.INNER
        && !Collections.disjoint(
            aggregate.groups().keys(), concatenate(join.leftKeys(), join.rightKeys()));
  }

  private boolean isDecomposable(Plan.Aggregate aggregate) {
    for (AggregateCall call : aggregate.groups().aggregates()) {
      if (!AggregateDecomposition.isAlgebraic(call)
          || !PlanExpressions.listInputs(call).stream().allMatch(this::isLowerExpression)
          || (nullExtended
              && !(call.filter().equals(Expression.TRUE) && call.arguments().isEmpty())
              && !ignoresNullRow(call))) {
        return false;
      }
    }
    // The upper aggregate would evaluate a volatile key once per lower group.
    return aggregate.groups().keys().stream().noneMatch(BrokerExpressions::isVolatile);
  }

  /** A lower aggregate without keys returns a row for no input, which must not become a group. */
  private boolean preservesEmptyInput(List<Expression> upperKeys) {
    return upperKeys.isEmpty() || !lowerKeys.isEmpty();
  }

  private boolean isLowerExpression(Expression expression) {
    return PlanExpressions.readsOnly(expression, lowerColumns)
        && !BrokerExpressions.requiresBroker(expression);
  }

  private static boolean ignoresNullRow(AggregateCall call) {
    return PlanExpressions.listInputs(call).stream().anyMatch(AggregatePushdown::isNullForNullRow);
  }

  private static boolean isNullForNullRow(Expression expression) {
    return Substitution.substituteNulls(expression) instanceof Constant constant
        && constant.value() == null;
  }

  private List<Expression> extractKeys(List<Expression> expressions) {
    return mapExpressions(expressions, expression -> extractKeys(expression, false));
  }

  /**
   * Makes each largest subexpression over the lower columns a key of the lower aggregate.
   *
   * @param isExact whether an equal value cannot replace the value of {@code node}
   */
  private Expression extractKeys(Expression node, boolean isExact) {
    if (isLowerExpression(node)
        && !collectColumnIds(List.of(node)).isEmpty()
        && (!nullExtended || isNullForNullRow(node))
        && !(isExact && node.type().hasDistinctEqualValues())) {
      return lowerKeys.computeIfAbsent(node, key -> context.allocateColumn(key.type()));
    }
    if (!(node instanceof Call call)) {
      losesExactValues |= node instanceof ColumnReference && isLowerExpression(node);
      return node;
    }
    boolean requiresExactArguments = FunctionProperties.requiresExactArguments(call, isExact);
    List<Expression> arguments =
        mapExpressions(call.arguments(), argument -> extractKeys(argument, requiresExactArguments));
    return new Call(call.function(), arguments, call.type());
  }

  /** Returns the value of {@code call} in terms of upper aggregates. */
  private Expression decomposeAggregate(AggregateCall call) {
    // A row that an outer join adds counts as one.
    return decomposition.decomposeAggregate(
        call,
        partial ->
            nullExtended && !ignoresNullRow(call)
                ? context
                    .getFactory()
                    .createCall("coalesce", partial, new Constant(1L, DataType.BIGINT))
                : partial);
  }

  private ScanOutput.Groups getLowerGroups() {
    return new ScanOutput.Groups(
        List.copyOf(lowerKeys.keySet()), decomposition.listLowerAggregates());
  }

  private List<ColumnReference> getLowerOutputs() {
    return concatenate(List.copyOf(lowerKeys.values()), decomposition.listLowerOutputs());
  }

  private Split createUpperAggregate(
      Plan input, List<Expression> keys, List<Expression> results, List<ColumnReference> outputs) {
    return new Split(
        decomposition.createUpperAggregate(input, keys, results, outputs),
        PlanExpressions.listInputs(getLowerGroups()).stream()
            .anyMatch(FunctionProperties::canFail));
  }
}
