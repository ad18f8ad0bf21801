package dev.skipline.planner.access;

import dev.skipline.core.expression.AggregateCall;
import dev.skipline.core.expression.Expression;
import dev.skipline.core.expression.Expressions;
import dev.skipline.core.filter.TimeBucket;
import dev.skipline.core.function.FunctionProperties;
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
import java.util.Set;
import java.util.stream.IntStream;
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

  private @Nullable List<Expression> rewriteExpressions(
      List<Expression> expressions, boolean isExact) {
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
    List<ScanOutput.StoredState> states = new ArrayList<>();
    for (AggregateCall aggregate : groups.aggregates()) {
      ScanOutput.StoredState state = rewriteAggregate(aggregate);
      if (state == null) {
        return null;
      }
      states.add(state);
    }
    return new ScanOutput.MergedGroups(groupKeys, states);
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
      return rewriteNotNullFilter(aggregate, input);
    }
    columns = findStateColumns(replaceInput(aggregate, input.values()));
    if (columns != null) {
      return new ScanOutput.StoredState(aggregate, columns, filter);
    }

    columns = deriveStates(aggregate, input, findStateColumns(AggregateCall.COUNT_ROWS));
    if (columns == null) {
      columns = selectBranchStates(aggregate, input.values());
    }
    return columns == null ? null : new ScanOutput.StoredState(aggregate, columns, filter);
  }

  /** A value that depends on the keys alone occurs once per counted row. */
  private @Nullable List<Expression> deriveStates(
      AggregateCall aggregate, AggregateInput input, @Nullable List<Expression> countColumns) {
    List<Expression> values =
        rewriteExpressions(input.values(), AggregateStates.requiresExactValues(aggregate));
    return values == null || countColumns == null
        ? null
        : AggregateStates.deriveStates(aggregate, values, countColumns.getFirst());
  }

  /**
   * Rewrites an aggregate of keys whose filter tests the keys and one {@code x IS NOT NULL}, if the
   * rollup has {@code count(x)}. The scale of a numeric sum of a CASE has this form.
   */
  private ScanOutput.@Nullable StoredState rewriteNotNullFilter(
      AggregateCall aggregate, AggregateInput input) {
    List<Expression> conjuncts = new ArrayList<>();
    List<Expression> countColumns = null;
    for (Expression conjunct : Expressions.splitConjuncts(input.filter())) {
      Expression rewritten = rewriteExpression(conjunct);
      if (rewritten == null && countColumns == null) {
        countColumns = findNotNullCount(conjunct);
        if (countColumns != null) {
          Expression zero = new Expression.Constant(0L, DataType.BIGINT);
          rewritten =
              new Expression.Call(">", List.of(countColumns.getFirst(), zero), DataType.BOOLEAN);
        }
      }
      if (rewritten == null) {
        return null;
      }
      conjuncts.add(rewritten);
    }
    List<Expression> columns = deriveStates(aggregate, input, countColumns);
    return columns == null
        ? null
        : new ScanOutput.StoredState(aggregate, columns, Expressions.combineConjuncts(conjuncts));
  }

  /** Returns the stored {@code count(x)} if {@code predicate} is {@code x IS NOT NULL}. */
  private @Nullable List<Expression> findNotNullCount(Expression predicate) {
    return predicate instanceof Expression.Call negation
            && negation.function().equals("not")
            && negation.arguments().getFirst() instanceof Expression.Call test
            && test.function().equals("is_null")
        ? findStateColumns(replaceInput(AggregateCall.COUNT_ROWS, test.arguments()))
        : null;
  }

  /**
   * Returns the states of {@code aggregate} if its one value is a CASE with conditions on the keys,
   * which select one branch for a whole stored row; null if the rollup lacks a branch's states.
   */
  private @Nullable List<Expression> selectBranchStates(
      AggregateCall aggregate, List<Expression> values) {
    if (values.size() != 1
        || !AggregateStates.isCompact(aggregate)
        || !(values.getFirst() instanceof Expression.Call call && call.function().equals("case"))) {
      return null;
    }
    List<DataType> stateTypes = AggregateStates.getStateTypes(aggregate);
    List<List<Expression>> columnsByArgument = new ArrayList<>();
    for (int index = 0; index < call.arguments().size(); index++) {
      Expression argument = call.arguments().get(index);
      if (index % 2 == 0 && index + 1 < call.arguments().size()) {
        Expression condition = rewriteExpression(argument);
        if (condition == null) {
          return null;
        }
        columnsByArgument.add(Collections.nCopies(stateTypes.size(), condition));
        continue;
      }
      ScanOutput.StoredState branch = rewriteAggregate(replaceInput(aggregate, List.of(argument)));
      if (branch == null
          || !argument.type().equals(call.type())
          || !branch.filter().equals(Expression.TRUE)
          || !branch.columns().stream().map(Expression::type).toList().equals(stateTypes)) {
        return null;
      }
      columnsByArgument.add(branch.columns());
    }
    return IntStream.range(0, stateTypes.size())
        .<Expression>mapToObj(column ->
            new Expression.Call(
                "case",
                columnsByArgument.stream().map(columns -> columns.get(column)).toList(),
                stateTypes.get(column)))
        .toList();
  }

  /** Returns {@code aggregate} over {@code values}, without its filter. */
  private static AggregateCall replaceInput(AggregateCall aggregate, List<Expression> values) {
    return new AggregateCall(
        aggregate.function(), values, aggregate.distinct(), Expression.TRUE, aggregate.type());
  }

  private @Nullable List<Expression> findStateColumns(AggregateCall aggregate) {
    List<Integer> indexes = AggregateStates.findStateColumns(aggregate, aggregates);
    return indexes == null
        ? null
        : indexes.stream().<Expression>map(index -> getStoredColumn(keys.size() + index)).toList();
  }
}
