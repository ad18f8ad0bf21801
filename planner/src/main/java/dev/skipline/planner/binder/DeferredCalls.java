package dev.skipline.planner.binder;

import dev.skipline.core.expression.AggregateCall;
import dev.skipline.core.expression.Expression;
import dev.skipline.core.expression.Expression.ColumnReference;
import dev.skipline.engine.plan.Plan;
import dev.skipline.engine.plan.ScanOutput;
import dev.skipline.engine.plan.SortKey;
import dev.skipline.engine.plan.WindowCall;
import dev.skipline.planner.plan.PlanContext;
import dev.skipline.sql.SqlErrors;
import dev.skipline.sql.WindowDefinition;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The calls of one SELECT that need an operator of their own, and the columns of their results. */
final class DeferredCalls {
  final Map<String, WindowDefinition> namedWindows;
  final Set<@Nullable String> usedWindowNames = new HashSet<>();
  final Map<AggregateCall, ColumnReference> aggregates = new LinkedHashMap<>();
  final Map<WindowCall, ColumnReference> windows = new LinkedHashMap<>();

  /** The element column of each array that a set-returning function expands. */
  final Map<Expression, ColumnReference> sets = new LinkedHashMap<>();

  /** The result column for the arguments of each grouping() call. */
  final Map<List<Expression>, ColumnReference> groupings = new LinkedHashMap<>();

  private List<Expression> aggregateOrderKeys = List.of();
  private List<SortKey> aggregateOrder = List.of();

  DeferredCalls(Map<String, WindowDefinition> namedWindows) {
    this.namedWindows = namedWindows;
  }

  /** Makes the aggregates read their input in {@code order}, which indexes into {@code keys}. */
  void requireAggregateOrder(List<Expression> keys, List<SortKey> order) {
    if (!aggregateOrder.isEmpty()
        && !(aggregateOrder.equals(order) && aggregateOrderKeys.equals(keys))) {
      throw SqlErrors.createUnsupportedError("more than one ORDER BY among a query's aggregates");
    }
    aggregateOrderKeys = keys;
    aggregateOrder = order;
  }

  Plan sortAggregateInput(Plan input, PlanContext plans) {
    if (aggregateOrder.isEmpty()) {
      return input;
    }
    List<ColumnReference> keys = plans.allocateColumns(aggregateOrderKeys);
    return new Plan.Sort(
        Plan.Project.appendColumns(input, aggregateOrderKeys, keys),
        aggregateOrder.stream()
            .map(key ->
                new SortKey(keys.get(key.column()).column(), key.descending(), key.nullsFirst()))
            .toList(),
        ScanOutput.NO_LIMIT);
  }

  /** Calls with the same partition and order are adjacent, so they see ties in the same order. */
  List<Map.Entry<WindowCall, ColumnReference>> listWindowsByOrder() {
    if (windows.isEmpty()) {
      return List.of();
    }
    Map<List<List<?>>, List<Map.Entry<WindowCall, ColumnReference>>> byOrder =
        new LinkedHashMap<>();
    for (Map.Entry<WindowCall, ColumnReference> entry : windows.entrySet()) {
      WindowCall call = entry.getKey();
      byOrder
          .computeIfAbsent(
              List.of(call.partitionKeys(), call.orderKeys(), call.order()), _ -> new ArrayList<>())
          .add(entry);
    }
    return byOrder.values().stream().flatMap(List::stream).toList();
  }
}
