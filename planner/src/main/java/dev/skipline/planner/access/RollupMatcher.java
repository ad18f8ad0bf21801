package dev.skipline.planner.access;

import dev.skipline.core.expression.AggregateCall;
import dev.skipline.core.expression.Expression;
import dev.skipline.core.filter.TimeBucket;
import dev.skipline.core.schema.Projection;
import dev.skipline.core.type.DataType;
import dev.skipline.engine.aggregate.AggregateInput;
import dev.skipline.engine.aggregate.AggregateStates;
import dev.skipline.engine.plan.ScanOutput;
import dev.skipline.storage.part.Part;
import dev.skipline.storage.part.Table;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Rewrites the expressions of a query over table columns into expressions over one rollup's
 * columns.
 */
final class RollupMatcher {

  private final Projection.Rollup rollup;
  private final List<DataType> storedTypes;

  /** The keys that are buckets of the time column, by their stored column. */
  private final Map<Expression.ColumnReference, TimeBucket> buckets = new LinkedHashMap<>();

  /** Bounds of the table's times, which decide what offsets a time zone can have. */
  private final long minTime;

  private final long maxTime;

  RollupMatcher(Projection.Rollup rollup, Table table) {
    Integer timeColumnId = table.schema().timeColumnId();
    NavigableMap<Integer, List<Part>> days =
        table.getParts(rollup.id()).getPartsByDay().tailMap(Part.NO_DAY, false);
    minTime =
        days.isEmpty()
            ? 0
            : Collections.min(days.firstEntry().getValue(), Comparator.comparingLong(Part::minTime))
                .minTime();
    maxTime =
        days.isEmpty()
            ? 0
            : Collections.max(days.lastEntry().getValue(), Comparator.comparingLong(Part::maxTime))
                .maxTime();
    this.rollup = rollup;
    storedTypes =
        AggregateStates.getPartialTypes(new ScanOutput.Groups(rollup.keys(), rollup.aggregates()));
    for (int i = 0; i < rollup.keys().size(); i++) {
      TimeBucket bucket = TimeBucket.of(rollup.keys().get(i));
      if (bucket != null && Objects.equals(bucket.column().column(), timeColumnId)) {
        buckets.put(getStoredColumn(i), bucket);
      }
    }
  }

  Map<Expression.ColumnReference, TimeBucket> getBuckets() {
    return buckets;
  }

  private Expression.ColumnReference getStoredColumn(int index) {
    return new Expression.ColumnReference(index + 1, storedTypes.get(index));
  }

  /** Returns an equal-valued expression over the rollup's keys, or null if there is none. */
  @Nullable Expression rewriteExpression(Expression expression) {
    int keyIndex = rollup.keys().indexOf(expression);
    if (keyIndex >= 0) {
      return getStoredColumn(keyIndex);
    }
    if (expression instanceof Expression.ColumnReference) {
      return null;
    }
    if (!(expression instanceof Expression.Call call)) {
      return expression;
    }
    for (var bucket : buckets.entrySet()) {
      Expression coarsened = bucket.getValue().rewrite(call, bucket.getKey(), minTime, maxTime);
      if (coarsened != null) {
        return coarsened;
      }
    }
    List<Expression> arguments = rewriteExpressions(call.arguments());
    return arguments == null ? null : new Expression.Call(call.function(), arguments, call.type());
  }

  private @Nullable List<Expression> rewriteExpressions(List<Expression> expressions) {
    List<Expression> rewritten = new ArrayList<>(expressions.size());
    for (Expression expression : expressions) {
      Expression result = rewriteExpression(expression);
      if (result == null) {
        return null;
      }
      rewritten.add(result);
    }
    return rewritten;
  }

  /**
   * Returns the scan output that gives the partials of {@code groups}, or null if there is none.
   */
  ScanOutput.@Nullable MergedGroups rewriteGroups(ScanOutput.Groups groups) {
    List<Expression> keys = rewriteExpressions(groups.keys());
    if (keys == null) {
      return null;
    }
    List<ScanOutput.StoredState> states = new ArrayList<>();
    for (AggregateCall aggregate : groups.aggregates()) {
      ScanOutput.StoredState state = rewriteAggregate(aggregate);
      if (state == null) {
        return null;
      }
      states.add(state);
    }
    return new ScanOutput.MergedGroups(keys, states);
  }

  private ScanOutput.@Nullable StoredState rewriteAggregate(AggregateCall aggregate) {
    List<Expression> columns = findStateColumns(aggregate);
    if (columns != null) {
      return new ScanOutput.StoredState(aggregate, columns, Expression.TRUE);
    }

    // A FILTER or CASE condition on the keys selects whole stored rows.
    AggregateInput input = AggregateInput.of(aggregate);
    Expression filter = rewriteExpression(input.filter());
    if (filter == null) {
      return null;
    }
    columns =
        findStateColumns(
            new AggregateCall(
                aggregate.function(),
                input.values(),
                aggregate.distinct(),
                Expression.TRUE,
                aggregate.type()));
    if (columns != null) {
      return new ScanOutput.StoredState(aggregate, columns, filter);
    }

    // A value that depends on the keys alone occurs once per counted row.
    List<Expression> values = rewriteExpressions(input.values());
    List<Expression> rowCount = findStateColumns(AggregateCall.COUNT_ROWS);
    columns =
        values == null || rowCount == null
            ? null
            : AggregateStates.deriveStates(aggregate, values, rowCount.getFirst());
    return columns == null ? null : new ScanOutput.StoredState(aggregate, columns, filter);
  }

  private @Nullable List<Expression> findStateColumns(AggregateCall aggregate) {
    List<Integer> indexes = AggregateStates.findStateColumns(aggregate, rollup.aggregates());
    return indexes == null
        ? null
        : indexes.stream()
            .<Expression>map(index -> getStoredColumn(rollup.keys().size() + index))
            .toList();
  }
}
