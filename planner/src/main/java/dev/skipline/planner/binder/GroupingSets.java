package dev.skipline.planner.binder;

import static dev.skipline.engine.plan.PlanExpressions.concatenate;

import com.google.common.base.Suppliers;
import dev.skipline.core.expression.AggregateCall;
import dev.skipline.core.expression.Expression;
import dev.skipline.core.expression.Expression.Call;
import dev.skipline.core.expression.Expression.ColumnReference;
import dev.skipline.core.expression.Expression.Constant;
import dev.skipline.core.task.Cancellation;
import dev.skipline.core.type.DataType;
import dev.skipline.engine.plan.BrokerExpressions;
import dev.skipline.engine.plan.JoinKind;
import dev.skipline.engine.plan.Plan;
import dev.skipline.engine.plan.PlanExpressions;
import dev.skipline.engine.plan.ScanOutput;
import dev.skipline.planner.plan.AggregateDecomposition;
import dev.skipline.planner.plan.PlanContext;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;

/**
 * Plans an aggregate over several grouping sets. If the aggregates merge, the input is grouped only
 * by the sets that no other set contains, and the other sets are computed from those groups.
 * Otherwise each set is an aggregate of its own. See journal/grouping-sets.md.
 */
final class GroupingSets {
  private final BindContext context;
  private final PlanContext plans;

  /** Each set holds indexes of keys. Sets are numbered from 1, and may repeat. */
  private final List<BitSet> sets;

  GroupingSets(BindContext context, List<BitSet> sets) {
    this.context = context;
    this.plans = context.plans;
    this.sets = sets;
  }

  /**
   * Returns the outputs of {@code aggregate} for every set, and the results of {@code groupings}.
   *
   * @param groupings by result column, the key indexes of the arguments of a grouping() call
   */
  Plan planAggregate(Plan.Aggregate aggregate, Map<ColumnReference, List<Integer>> groupings) {
    Plan plan = aggregate;
    Expression setNumber = createInteger(1);
    if (sets.size() > 1) {
      plan = planSets(aggregate);
      setNumber = plan.outputs().getFirst();
    }
    if (groupings.isEmpty()) {
      return plan;
    }
    List<Expression> values = new ArrayList<>();
    for (List<Integer> keyIndexes : groupings.values()) {
      context.countNodes(sets.size());
      List<Long> masks = sets.stream().map(set -> computeMask(keyIndexes, set)).toList();
      values.add(
          context.createCall(
              "subscript",
              List.of(new Constant(masks, DataType.ofArray(DataType.INTEGER)), setNumber)));
    }
    return Plan.Project.appendColumns(plan, values, List.copyOf(groupings.keySet()));
  }

  private static long computeMask(List<Integer> keyIndexes, BitSet set) {
    long mask = 0;
    for (int keyIndex : keyIndexes) {
      mask = mask << 1 | (set.get(keyIndex) ? 0 : 1);
    }
    return mask;
  }

  /** Returns the set number, then the outputs of {@code aggregate}. */
  private Plan planSets(Plan.Aggregate aggregate) {
    context.countNodes(sets.size() * (1 + aggregate.outputs().size()));
    boolean merges =
        aggregate.groups().aggregates().stream().allMatch(AggregateDecomposition::isAlgebraic);
    List<Integer> largestFirst =
        IntStream.range(0, sets.size())
            .boxed()
            .sorted(Comparator.comparingInt(index -> -sets.get(index).cardinality()))
            .toList();
    // The first set of each family contains the others.
    List<List<Integer>> families = new ArrayList<>();
    for (int index : largestFirst) {
      Cancellation.checkCurrent();
      families.stream()
          .filter(family ->
              merges && sets.get(index).stream().allMatch(sets.get(family.getFirst())::get))
          .findFirst()
          .ifPresentOrElse(
              family -> family.add(index), () -> families.add(new ArrayList<>(List.of(index))));
    }
    Plan.Aggregate shared =
        families.size() == 1
                || (isRepeatable(aggregate.input())
                    && aggregate.groups().keys().stream().noneMatch(BrokerExpressions::isVolatile))
            ? aggregate
            : materializeInput(aggregate);
    List<Plan> branches = new ArrayList<>();
    for (List<Integer> family : families) {
      branches.add(
          family.size() == 1
              ? planSingleSet(shared, family.getFirst())
              : planFamily(shared, family));
    }
    return new Plan.Union(
        branches,
        concatenate(List.of(plans.allocateColumn(DataType.INTEGER)), aggregate.outputs()));
  }

  private Plan planSingleSet(Plan.Aggregate aggregate, int setIndex) {
    BitSet set = sets.get(setIndex);
    List<AggregateCall> calls = aggregate.groups().aggregates();
    List<Expression> values = new ArrayList<>(List.of(createInteger(setIndex + 1)));
    aggregate.groups().keys().forEach(key -> values.add(new Constant(null, key.type())));
    List<ColumnReference> results =
        calls.stream().map(call -> plans.allocateColumn(call.type())).toList();
    Plan groups = groupBySet(aggregate, set, calls, results);
    Iterator<ColumnReference> keyColumns = groups.outputs().iterator();
    set.stream().forEach(keyIndex -> values.set(1 + keyIndex, keyColumns.next()));
    return plans.createProject(groups, concatenate(values, results));
  }

  /** Repeats each group of the family's first set for every set, and merges the repeated groups. */
  private Plan planFamily(Plan.Aggregate aggregate, List<Integer> family) {
    BitSet largestSet = sets.get(family.getFirst());
    AggregateDecomposition decomposition = new AggregateDecomposition(plans);
    List<Expression> results =
        aggregate.groups().aggregates().stream()
            .map(call -> decomposition.decomposeAggregate(call, UnaryOperator.identity()))
            .toList();
    List<ColumnReference> partials = decomposition.listLowerOutputs();
    Plan groups = groupBySet(aggregate, largestSet, decomposition.listLowerAggregates(), partials);

    // A row per set: its number, and for each key whether the set has it.
    int keyCount = aggregate.groups().keys().size();
    List<List<Expression>> setRows = new ArrayList<>();
    for (int setIndex : family) {
      List<Expression> row = new ArrayList<>(List.of(createInteger(setIndex + 1)));
      for (int keyIndex = 0; keyIndex < keyCount; keyIndex++) {
        row.add(sets.get(setIndex).get(keyIndex) ? Expression.TRUE : Expression.FALSE);
      }
      setRows.add(row);
    }
    List<ColumnReference> setColumns = plans.allocateColumns(setRows.getFirst());
    List<Expression> keys = new ArrayList<>(List.of(setColumns.getFirst()));
    Iterator<ColumnReference> keyColumns = groups.outputs().iterator();
    for (int keyIndex = 0; keyIndex < keyCount; keyIndex++) {
      DataType type = aggregate.groups().keys().get(keyIndex).type();
      Expression nullKey = new Constant(null, type);
      keys.add(
          largestSet.get(keyIndex)
              ? new Call(
                  "case", List.of(setColumns.get(1 + keyIndex), keyColumns.next(), nullKey), type)
              : nullKey);
    }
    Plan repeated =
        plans.createProject(
            new Plan.Join(JoinKind.INNER, groups, new Plan.Values(setRows, setColumns), List.of()),
            concatenate(keys, partials));

    // An empty set has a group even if the input has no row.
    List<List<Expression>> emptyGroups = new ArrayList<>();
    for (int setIndex : family) {
      if (sets.get(setIndex).isEmpty()) {
        List<Expression> row =
            PlanExpressions.mapExpressions(
                repeated.outputs(), column -> new Constant(null, column.type()));
        row.set(0, createInteger(setIndex + 1));
        emptyGroups.add(row);
      }
    }
    List<ColumnReference> upperKeys = plans.allocateColumns(keys);
    return decomposition.createUpperAggregate(
        new Plan.Union(
            List.of(
                repeated, new Plan.Values(emptyGroups, plans.allocateColumns(repeated.outputs()))),
            concatenate(upperKeys, partials)),
        List.copyOf(upperKeys),
        results,
        plans.allocateColumns(concatenate(keys, results)));
  }

  private Plan groupBySet(
      Plan.Aggregate aggregate,
      BitSet set,
      List<AggregateCall> calls,
      List<ColumnReference> results) {
    List<Expression> keys = set.stream().mapToObj(aggregate.groups().keys()::get).toList();
    return new Plan.Aggregate(
        aggregate.input(),
        new ScanOutput.Groups(keys, calls),
        concatenate(plans.allocateColumns(keys), results));
  }

  /** Whether every execution of {@code plan} on one snapshot returns the same rows. */
  private static boolean isRepeatable(Plan plan) {
    List<Expression> expressions =
        switch (plan) {
          case Plan.Scan _, Plan.Source _, Plan.Union _, Plan.Sort _ -> List.of();
          case Plan.Values values -> values.rows().stream().flatMap(List::stream).toList();
          case Plan.Selection selection -> selection.conjuncts();
          case Plan.Project project -> project.expressions();
          case Plan.Unnest unnest -> unnest.arrays();
          case Plan.Join join -> join.conditions();
          default -> null;
        };
    return expressions != null
        && expressions.stream().noneMatch(BrokerExpressions::isVolatile)
        && plan.getInputs().stream().allMatch(GroupingSets::isRepeatable);
  }

  /** Makes the aggregate read rows and keys that are computed once, so that all sets agree. */
  private Plan.Aggregate materializeInput(Plan.Aggregate aggregate) {
    ScanOutput.Groups groups = aggregate.groups();
    BitSet argumentIds =
        PlanExpressions.collectColumnIds(
            PlanExpressions.listInputs(new ScanOutput.Groups(List.of(), groups.aggregates())));
    List<ColumnReference> arguments =
        aggregate.input().outputs().stream()
            .filter(column -> argumentIds.get(column.column()))
            .toList();
    // Like a CTE, the source may read outer columns that its plan does not show.
    context.addCommonTable();
    List<ColumnReference> keys = plans.allocateColumns(groups.keys());
    Plan rows =
        new Plan.Project(
            aggregate.input(), concatenate(groups.keys(), arguments), concatenate(keys, arguments));
    return new Plan.Aggregate(
        context.plans.createSource(
            "the input of grouping sets",
            Suppliers.memoize(() -> context.retainRows(context.environment.runPlan(rows, plans))),
            rows.outputs()),
        new ScanOutput.Groups(List.copyOf(keys), groups.aggregates()),
        aggregate.outputs());
  }

  private static Expression createInteger(long value) {
    return new Constant(value, DataType.INTEGER);
  }
}
