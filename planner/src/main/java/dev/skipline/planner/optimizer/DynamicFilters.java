package dev.skipline.planner.optimizer;

import dev.skipline.core.expression.Expression;
import dev.skipline.core.expression.Expression.ColumnReference;
import dev.skipline.core.expression.Expressions;
import dev.skipline.core.function.FunctionProperties;
import dev.skipline.engine.plan.Plan;
import dev.skipline.planner.plan.PlanContext;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/**
 * Puts the rows of a finished stage in a plan, and filters by its keys the other inputs of every
 * join above it, so that their scans prune and their own stages shrink.
 */
final class DynamicFilters {
  private final PlanContext context;
  private final RowEstimates estimates;
  private final Plan.Join stagedJoin;
  private final Plan.Rows rows;

  /**
   * @param keySources by output column, the column of the stage that holds all its values but NULL
   */
  private record Rewrite(Plan plan, Map<Expression, ColumnReference> keySources) {}

  DynamicFilters(
      PlanContext context, RowEstimates estimates, Plan.Join stagedJoin, Plan.Rows rows) {
    this.context = context;
    this.estimates = estimates;
    this.stagedJoin = stagedJoin;
    this.rows = rows;
  }

  Plan replaceStage(Plan root) {
    return rewritePlan(root).plan;
  }

  @SuppressWarnings("ReferenceEquality")
  private Rewrite rewritePlan(Plan plan) {
    Map<Expression, ColumnReference> sources = new HashMap<>();
    if (plan == stagedJoin) {
      if (!repeatsEarlierStage()) {
        rows.outputs().forEach(column -> sources.put(column, column));
      }
      return filterInputs(
          new Plan.Join(stagedJoin.kind(), stagedJoin.left(), rows, stagedJoin.conditions()),
          sources);
    }
    List<Rewrite> inputs = plan.getInputs().stream().map(this::rewritePlan).toList();
    if (IntStream.range(0, inputs.size())
        .allMatch(index -> inputs.get(index).plan == plan.getInputs().get(index))) {
      return new Rewrite(plan, sources);
    }
    Plan rewritten = plan.withInputs(inputs.stream().map(Rewrite::plan).toList());
    inputs.forEach(input -> sources.putAll(input.keySources));
    return switch (rewritten) {
      case Plan.Join join -> filterInputs(join, sources);
      case Plan.Project project ->
          new Rewrite(project, renameSources(sources, project.expressions(), project.outputs()));
      case Plan.Aggregate aggregate ->
          new Rewrite(
              aggregate, renameSources(sources, aggregate.groups().keys(), aggregate.outputs()));
      case Plan.Union _ -> new Rewrite(rewritten, Map.of());
      default -> new Rewrite(rewritten, sources);
    };
  }

  /**
   * Whether the stage only read the result of another and removed no row. Its keys have been used,
   * and using them again would let two finished stages filter each other without end.
   */
  private boolean repeatsEarlierStage() {
    Plan leaf = stagedJoin.right();
    while (leaf.getInputs().size() == 1) {
      leaf = leaf.getInputs().getFirst();
    }
    return leaf instanceof Plan.Rows earlier && earlier.rows().rowCount() <= rows.rows().rowCount();
  }

  private static Map<Expression, ColumnReference> renameSources(
      Map<Expression, ColumnReference> sources,
      List<Expression> expressions,
      List<ColumnReference> outputs) {
    Map<Expression, ColumnReference> renamed = new HashMap<>();
    for (int index = 0; index < expressions.size(); index++) {
      if (expressions.get(index) instanceof ColumnReference column && sources.containsKey(column)) {
        renamed.put(outputs.get(index), sources.get(column));
      }
    }
    return renamed;
  }

  private Rewrite filterInputs(Plan.Join join, Map<Expression, ColumnReference> sources) {
    JoinConditions conditions = JoinConditions.of(join);
    Plan left =
        join.kind().preservesLeft()
            ? join.left()
            : filterInput(join.left(), conditions.leftKeys(), conditions.rightKeys(), sources);
    Plan right =
        join.kind().preservesRight()
            ? join.right()
            : filterInput(join.right(), conditions.rightKeys(), conditions.leftKeys(), sources);
    return new Rewrite(join.withInputs(List.of(left, right)), sources);
  }

  /** Adds to {@code sources} those {@code keys} of {@code input} that equal a key with a source. */
  private Plan filterInput(
      Plan input,
      List<Expression> keys,
      List<Expression> otherKeys,
      Map<Expression, ColumnReference> sources) {
    List<Expression> filters = new ArrayList<>();
    for (int index = 0; index < keys.size(); index++) {
      Expression key = keys.get(index);
      ColumnReference source = sources.get(otherKeys.get(index));
      if (source == null || sources.containsKey(key) || FunctionProperties.canFail(key)) {
        continue;
      }
      // An expression may have other values for the NULLs of an outer join.
      if (key instanceof ColumnReference) {
        sources.put(key, source);
      }
      double keyCount = estimates.estimateGroups(rows, List.of(source));
      if (!(input instanceof Plan.Rows)
          && keyCount
              <= OptimizerPolicy.MAX_FILTER_SELECTIVITY
                  * estimates.estimateGroups(input, List.of(key))) {
        Expression filter =
            JoinKeys.createFilter(key, rows.getColumn(source), source.type(), context.getFactory());
        filters.addAll(filter == null ? List.of() : Expressions.splitConjuncts(filter));
      }
    }
    return filters.isEmpty() ? input : PredicatePushdown.pushPredicates(input, filters);
  }
}
