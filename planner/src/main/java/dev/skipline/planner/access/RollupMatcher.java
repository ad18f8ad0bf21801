package dev.skipline.planner.access;

import dev.skipline.core.expression.AggregateCall;
import dev.skipline.core.expression.Expression;
import dev.skipline.core.expression.Expressions;
import dev.skipline.core.filter.TimeBucket;
import dev.skipline.core.function.FunctionProperties;
import dev.skipline.core.schema.Projection;
import dev.skipline.core.type.DataType;
import dev.skipline.engine.aggregate.AggregateStates;
import dev.skipline.engine.plan.PlanExpressions;
import dev.skipline.engine.plan.ScanOutput;
import dev.skipline.storage.part.Part;
import dev.skipline.storage.part.Table;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Rewrites the expressions of a query over table columns into expressions over one rollup's
 * columns.
 */
public final class RollupMatcher {

  private final List<Expression> keys;
  private final List<AggregateCall> aggregates;
  private final List<DataType> storedTypes;

  /** The keys that are buckets of the time column, by their stored column. */
  private final Map<Expression.ColumnReference, TimeBucket> buckets = new LinkedHashMap<>();

  /** The keys that are bins or prefixes, by their stored column. Null until they are needed. */
  private @Nullable Map<Expression.ColumnReference, Coarsening> coarsenings;

  /** Bounds of the table's times, which decide what offsets a time zone can have. */
  private final long minTime;

  private final long maxTime;

  public RollupMatcher(Projection.Rollup rollup, Table table) {
    this(rollup.keys(), rollup.aggregates(), table);
  }

  public RollupMatcher(List<Expression> keys, List<AggregateCall> aggregates, Table table) {
    Integer timeColumnId = table.schema().timeColumnId();
    NavigableMap<Integer, List<Part>> days = table.getParts(Projection.BASE_ID).getCalendarDays();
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
    this.keys = keys;
    this.aggregates = aggregates;
    storedTypes = AggregateStates.getPartialTypes(new ScanOutput.Groups(keys, aggregates));
    for (int i = 0; i < keys.size(); i++) {
      TimeBucket bucket = TimeBucket.of(keys.get(i));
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
  public @Nullable Expression rewriteExpression(Expression expression) {
    return rewriteExpression(expression, false);
  }

  /** A stored key stands for all equal values, so it cannot serve where {@code isExact} is set. */
  private @Nullable Expression rewriteExpression(Expression expression, boolean isExact) {
    if (expression instanceof Expression.Constant) {
      return expression;
    }
    int keyIndex = keys.indexOf(expression);
    if (keyIndex >= 0 && !(isExact && expression.type().hasDistinctEqualValues())) {
      return getStoredColumn(keyIndex);
    }
    if (!(expression instanceof Expression.Call call)) {
      return null;
    }
    for (var bucket : buckets.entrySet()) {
      Expression coarsened = bucket.getValue().rewrite(call, bucket.getKey(), minTime, maxTime);
      if (coarsened != null) {
        return coarsened;
      }
    }
    List<Expression> arguments =
        rewriteExpressions(
            call.arguments(), FunctionProperties.requiresExactArguments(call, isExact));
    return arguments == null
        ? rewriteOverBins(call)
        : new Expression.Call(call.function(), arguments, call.type());
  }

  /** Returns {@code call} over a bin or prefix of its column in which it is constant, or null. */
  private @Nullable Expression rewriteOverBins(Expression.Call call) {
    if (coarsenings == null) {
      coarsenings = new LinkedHashMap<>();
      for (int i = 0; i < keys.size(); i++) {
        Coarsening parsed =
            keys.get(i) instanceof Expression.Call ? Coarsening.parseKey(keys.get(i)) : null;
        if (parsed != null) {
          coarsenings.put(getStoredColumn(i), parsed);
        }
      }
    }
    Set<Expression.ColumnReference> columns = Expressions.collectColumns(call);
    for (var stored : coarsenings.entrySet()) {
      Expression.ColumnReference column = stored.getValue().column();
      Coarsening required = columns.contains(column) ? Coarsening.matchCall(call) : null;
      if (required != null && stored.getValue().refines(required)) {
        return Expressions.rewrite(call, node -> node.equals(column) ? stored.getKey() : null);
      }
    }
    return null;
  }

  @Nullable List<Expression> rewriteExpressions(List<Expression> expressions, boolean isExact) {
    List<Expression> rewritten = new ArrayList<>(expressions.size());
    for (Expression expression : expressions) {
      Expression result = rewriteExpression(expression, isExact);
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
  public ScanOutput.@Nullable MergedGroups rewriteGroups(ScanOutput.Groups groups) {
    List<Expression> groupKeys = rewriteExpressions(groups.keys(), false);
    if (groupKeys == null) {
      return null;
    }
    AggregateMatcher matcher = new AggregateMatcher(this, aggregates);
    List<ScanOutput.StoredState> states = new ArrayList<>();
    for (AggregateCall aggregate : groups.aggregates()) {
      ScanOutput.StoredState state = matcher.rewriteAggregate(aggregate);
      if (state == null) {
        return null;
      }
      states.add(state);
    }
    return new ScanOutput.MergedGroups(groupKeys, states);
  }

  /** Whether the keys and aggregates read every column of {@code expressions}. */
  boolean readsColumns(List<Expression> expressions) {
    BitSet missing = PlanExpressions.collectColumnIds(expressions);
    missing.andNot(
        PlanExpressions.collectColumnIds(
            PlanExpressions.listInputs(new ScanOutput.Groups(keys, aggregates))));
    return missing.isEmpty();
  }

  /** Returns the stored columns of an aggregate with the same input and state, or null. */
  @Nullable List<Expression> findStateColumns(AggregateCall aggregate) {
    List<Integer> indexes = AggregateStates.findStateColumns(aggregate, aggregates);
    return indexes == null
        ? null
        : indexes.stream().<Expression>map(index -> getStoredColumn(keys.size() + index)).toList();
  }
}
