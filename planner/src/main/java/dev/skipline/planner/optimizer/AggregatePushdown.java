package dev.skipline.planner.optimizer;

import static dev.skipline.planner.plan.PlanExpressions.collectColumnIds;
import static dev.skipline.planner.plan.PlanExpressions.concatenate;
import static dev.skipline.planner.plan.PlanExpressions.mapExpressions;

import com.google.common.base.Ascii;
import dev.skipline.core.expression.AggregateCall;
import dev.skipline.core.expression.Expression;
import dev.skipline.core.expression.Expression.ColumnReference;
import dev.skipline.core.expression.Expression.Constant;
import dev.skipline.core.expression.ExpressionFactory;
import dev.skipline.core.expression.Expressions;
import dev.skipline.core.type.DataType;
import dev.skipline.engine.plan.ScanOutput;
import dev.skipline.planner.plan.Plan;
import dev.skipline.planner.plan.PlanContext;
import dev.skipline.planner.plan.PlanExpressions;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Splits an aggregate over joins or a UNION ALL in two: storage nodes aggregate each large table,
 * and the broker joins or concatenates their groups and aggregates those again.
 */
final class AggregatePushdown {
  private final PlanContext context;
  private final ExpressionFactory factory;

  /** The columns that the lower aggregate can read. */
  private final BitSet lowerColumns;

  /** Whether an outer join adds rows in which all of {@code lowerColumns} are NULL. */
  private final boolean nullExtended;

  private final Map<Expression, ColumnReference> lowerKeys = new LinkedHashMap<>();
  private final Map<AggregateCall, ColumnReference> lowerAggregates = new LinkedHashMap<>();
  private final Map<AggregateCall, ColumnReference> upperAggregates = new LinkedHashMap<>();

  private AggregatePushdown(PlanContext context, Plan lowerInput, boolean nullExtended) {
    this.context = context;
    this.factory = context.getFactory();
    this.lowerColumns = collectColumnIds(lowerInput.outputs());
    this.nullExtended = nullExtended;
  }

  /** Returns null if the aggregate cannot be split or gains nothing from it. */
  static @Nullable Plan splitAggregate(Plan.Aggregate aggregate, PlanContext context) {
    return switch (aggregate.input()) {
      case Plan.HashJoin join -> splitOverJoins(aggregate, join, context);
      case Plan.Union union -> splitOverUnion(aggregate, union, context);
      default -> null;
    };
  }

  private static @Nullable Plan splitOverUnion(
      Plan.Aggregate aggregate, Plan.Union union, PlanContext context) {
    AggregatePushdown split = new AggregatePushdown(context, union, false);
    if (union.branches().stream().noneMatch(BroadcastJoin::runsOnStorageNodes)
        || !split.isDecomposable(aggregate)) {
      return null;
    }
    List<Expression> keys = split.extractKeys(aggregate.groups().keys());
    List<Expression> results =
        aggregate.groups().aggregates().stream().map(split::decomposeAggregate).toList();
    if (!split.preservesEmptyInput(keys)) {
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

  private static @Nullable Plan splitOverJoins(
      Plan.Aggregate aggregate, Plan.HashJoin top, PlanContext context) {
    List<Plan.HashJoin> joins = new ArrayList<>();
    Plan table = top;
    while (table instanceof Plan.HashJoin join) {
      joins.addFirst(join);
      table = join.input();
    }
    AggregatePushdown split =
        new AggregatePushdown(
            context, table, joins.stream().anyMatch(join -> join.kind().preservesRight()));
    if (!BroadcastJoin.runsOnStorageNodes(table) || !split.isDecomposable(aggregate)) {
      return null;
    }
    joins.replaceAll(join ->
        new Plan.HashJoin(
            join.kind(),
            join.input(),
            split.extractKeys(join.keys()),
            join.build(),
            split.extractKeys(join.conditions())));
    List<Expression> keys = split.extractKeys(aggregate.groups().keys());
    // A broadcast is cheaper if further keys multiply the groups per join key, or if the joins only
    // filter; see journal/joins.md.
    boolean prefersBroadcast =
        split.lowerKeys.size() > 1
            || aggregate.groups().keys().stream().allMatch(split::isLowerExpression);
    if (split.lowerKeys.isEmpty() || (prefersBroadcast && BroadcastJoin.isApplicable(top))) {
      return null;
    }
    List<Expression> results =
        aggregate.groups().aggregates().stream().map(split::decomposeAggregate).toList();
    Plan input = new Plan.Aggregate(table, split.getLowerGroups(), split.getLowerOutputs());
    for (Plan.HashJoin join : joins) {
      input = join.withInput(input);
    }
    return split.createUpperAggregate(input, keys, results, aggregate.outputs());
  }

  private boolean isDecomposable(Plan.Aggregate aggregate) {
    for (AggregateCall call : aggregate.groups().aggregates()) {
      boolean isAlgebraic =
          switch (call.function()) {
            case MIN, MAX -> true;
            case COUNT, SUM, AVG -> !call.distinct() && call.type().kind().isNumeric();
            default -> false;
          };
      if (!isAlgebraic
          || !PlanExpressions.listInputs(call).stream().allMatch(this::isLowerExpression)
          || (nullExtended
              && !(call.filter().equals(Expression.TRUE) && call.arguments().isEmpty())
              && !ignoresNullRow(call))) {
        return false;
      }
    }
    return true;
  }

  /** A lower aggregate without keys returns a row for no input, which must not become a group. */
  private boolean preservesEmptyInput(List<Expression> upperKeys) {
    return upperKeys.isEmpty() || !lowerKeys.isEmpty();
  }

  private boolean isLowerExpression(Expression expression) {
    return PlanExpressions.readsOnly(expression, lowerColumns)
        && !PlanContext.requiresBroker(expression);
  }

  private static boolean ignoresNullRow(AggregateCall call) {
    return PlanExpressions.listInputs(call).stream().anyMatch(AggregatePushdown::isNullForNullRow);
  }

  private static boolean isNullForNullRow(Expression expression) {
    return Substitution.substituteNulls(expression) instanceof Constant constant
        && constant.value() == null;
  }

  /** Makes each largest subexpression over the lower columns a key of the lower aggregate. */
  private List<Expression> extractKeys(List<Expression> expressions) {
    return mapExpressions(
        expressions, expression -> Expressions.rewrite(expression, this::findLowerKey));
  }

  private @Nullable Expression findLowerKey(Expression node) {
    return isLowerExpression(node)
            && !collectColumnIds(List.of(node)).isEmpty()
            && (!nullExtended || isNullForNullRow(node))
        ? lowerKeys.computeIfAbsent(node, key -> context.allocateColumn(key.type()))
        : null;
  }

  /** Returns the value of {@code call} in terms of upper aggregates. */
  private Expression decomposeAggregate(AggregateCall call) {
    Expression result =
        switch (call.function()) {
          case COUNT ->
              factory.createCall(
                  "coalesce",
                  List.of(
                      combineGroups("count", "sum", call.arguments(), call),
                      new Constant(0L, DataType.BIGINT)));
          case AVG -> {
            // The sum of REAL values would be rounded to REAL.
            Expression argument = call.arguments().getFirst();
            Expression addend =
                argument.type().equals(DataType.REAL)
                    ? factory.createCast(argument, DataType.DOUBLE)
                    : argument;
            yield factory.createCall(
                "/",
                List.of(
                    combineGroups("sum", "sum", List.of(addend), call),
                    combineGroups("count", "sum", call.arguments(), call)));
          }
          default -> {
            String name = Ascii.toLowerCase(call.function().name());
            yield combineGroups(name, name, call.arguments(), call);
          }
        };
    return factory.createCast(result, call.type());
  }

  private Expression combineGroups(
      String lowerName, String upperName, List<Expression> arguments, AggregateCall original) {
    Expression partial =
        addAggregate(
            lowerAggregates,
            factory.createAggregate(lowerName, arguments, false, original.filter()));
    if (nullExtended && !ignoresNullRow(original)) {
      partial = factory.createCall("coalesce", List.of(partial, new Constant(1L, DataType.BIGINT)));
    }
    return addAggregate(
        upperAggregates,
        factory.createAggregate(upperName, List.of(partial), false, Expression.TRUE));
  }

  private Expression addAggregate(
      Map<AggregateCall, ColumnReference> aggregates, AggregateCall call) {
    return aggregates.computeIfAbsent(call, _ -> context.allocateColumn(call.type()));
  }

  private ScanOutput.Groups getLowerGroups() {
    return new ScanOutput.Groups(
        List.copyOf(lowerKeys.keySet()), List.copyOf(lowerAggregates.keySet()));
  }

  private List<ColumnReference> getLowerOutputs() {
    return concatenate(List.copyOf(lowerKeys.values()), List.copyOf(lowerAggregates.values()));
  }

  private Plan createUpperAggregate(
      Plan input, List<Expression> keys, List<Expression> results, List<ColumnReference> outputs) {
    List<ColumnReference> keyColumns = context.allocateColumns(keys);
    Plan aggregate =
        new Plan.Aggregate(
            input,
            new ScanOutput.Groups(keys, List.copyOf(upperAggregates.keySet())),
            concatenate(keyColumns, List.copyOf(upperAggregates.values())));
    return new Plan.Project(aggregate, concatenate(keyColumns, results), outputs);
  }
}
