package dev.skipline.planner.access;

import dev.skipline.core.expression.AggregateCall;
import dev.skipline.core.expression.Expression;
import dev.skipline.core.expression.Expressions;
import dev.skipline.core.schema.Projection;
import dev.skipline.engine.plan.ScanOutput;
import dev.skipline.planner.database.TableQuery;
import dev.skipline.planner.plan.PlanFormatter;
import dev.skipline.storage.part.Table;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntFunction;

/** Explains why a grouping query does not read a rollup of its table. */
final class UnusedRollups {
  private UnusedRollups() {}

  /** Returns a line per rollup that is not in {@code plan}, with the first reason that applies. */
  static List<String> describeRollups(TableQuery query, RollupPlan plan, boolean isPruningEnabled) {
    List<String> lines = new ArrayList<>();
    for (Projection projection : query.table().schema().projections()) {
      if (projection instanceof Projection.Rollup rollup
          && query.output() instanceof ScanOutput.Groups groups
          && plan.steps().stream().noneMatch(step -> step.rollup().id() == rollup.id())) {
        String reason =
            isPruningEnabled ? findReason(query, groups, rollup, plan) : "skipline.pruning is off";
        lines.add("Unused rollup %s: %s".formatted(rollup.name(), reason));
      }
    }
    return lines;
  }

  private static String findReason(
      TableQuery query, ScanOutput.Groups groups, Projection.Rollup rollup, RollupPlan plan) {
    Table table = query.table();
    if (!rollup.ready()) {
      return "it is being built";
    }
    if (rollup.isOutdated()) {
      return "a function or time zone rule has changed since it was built";
    }
    WindowedPredicate window = WindowedPredicate.of(table, query.predicate());
    RollupMatcher matcher = new RollupMatcher(rollup, table).allowSteps(window.createSteps(table));
    IntFunction<String> names = id -> table.schema().getColumn(id).name();
    for (Expression key : groups.keys()) {
      if (matcher.rewriteExpression(key) == null) {
        return "its keys do not determine the key " + PlanFormatter.formatExpression(key, names);
      }
    }
    Expression predicate = window.remainder();
    if (matcher.rewriteExpression(predicate) == null) {
      Expression unmatched =
          Expressions.splitConjuncts(predicate).stream()
              .filter(conjunct -> matcher.rewriteExpression(conjunct) == null)
              .findFirst()
              .orElse(predicate);
      return "its keys do not determine the condition "
          + PlanFormatter.formatExpression(unmatched, names);
    }
    for (AggregateCall call : groups.aggregates()) {
      if (matcher.rewriteGroups(new ScanOutput.Groups(List.of(), List.of(call))) == null) {
        return "its aggregates do not determine " + PlanFormatter.formatAggregate(call, names);
      }
    }
    return plan.steps().isEmpty()
        ? "it has no whole bucket in the time range"
        : "it has no whole bucket in the time range that smaller rollups leave";
  }
}
