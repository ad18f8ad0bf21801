package dev.skipline.planner.access;

import static java.util.Objects.requireNonNull;

import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.LoadingCache;
import dev.skipline.core.expression.AggregateCall;
import dev.skipline.core.expression.Expression;
import dev.skipline.core.expression.Expressions;
import dev.skipline.core.filter.LongDomain;
import dev.skipline.core.filter.TimeBucket;
import dev.skipline.core.filter.TimeSteps;
import dev.skipline.core.function.FunctionProperties;
import dev.skipline.core.schema.Projection;
import dev.skipline.core.type.DataType;
import dev.skipline.core.type.TimeZones;
import dev.skipline.engine.aggregate.AggregateStates;
import dev.skipline.engine.aggregate.StoredStates;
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
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Rewrites the expressions of a query over table columns into expressions over one rollup's
 * columns.
 */
public final class RollupMatcher {

  /** A joined column with more time zones is not examined. */
  private static final int MAX_ZONE_COUNT = 64;

  /**
   * Each query asks again about the same keys of the catalog's rollups. A bucket references its
   * key, so a strong value would keep the entry for ever.
   */
  private static final LoadingCache<Expression, Optional<TimeBucket>> BUCKETS_BY_KEY =
      Caffeine.newBuilder()
          .weakKeys()
          .weakValues()
          .build(key -> Optional.ofNullable(TimeBucket.of(key)));

  private final List<Expression> keys;
  private final List<AggregateCall> aggregates;
  private final List<DataType> partialTypes;

  /** The keys that are buckets of the time column, by their stored column. */
  private final Map<Expression.ColumnReference, TimeBucket> buckets = new LinkedHashMap<>();

  /** The keys that are bins or prefixes, by their stored column. Null until they are needed. */
  private @Nullable Map<Expression.ColumnReference, Coarsening> coarsenings;

  /** Bounds of the table's times, which decide what offsets a time zone can have. */
  private final long minTime;

  private final long maxTime;

  /** Null if a rewritten expression must hold for every stored row. */
  private @Nullable TimeSteps steps;

  private LongDomain validTimes = UnansweredRows.ALL_TIMES;

  public RollupMatcher(Projection.Rollup rollup, Table table) {
    this(rollup.keys(), rollup.aggregates(), table);
  }

  public RollupMatcher(List<Expression> keys, List<AggregateCall> aggregates, Table table) {
    Integer timeColumnId = table.schema().timeColumnId();
    long[] timeBounds = findCalendarBounds(table).bounds();
    minTime = timeBounds[0];
    maxTime = timeBounds[1];
    this.keys = keys;
    this.aggregates = aggregates;
    partialTypes = AggregateStates.getPartialTypes(new ScanOutput.Groups(keys, aggregates));
    for (int i = 0; i < keys.size(); i++) {
      TimeBucket bucket = requireNonNull(BUCKETS_BY_KEY.get(keys.get(i))).orElse(null);
      if (bucket != null && Objects.equals(bucket.column().column(), timeColumnId)) {
        buckets.put(getStoredColumn(i), bucket);
      }
    }
  }

  /** Returns the range of the times outside stray parts; an arbitrary time if there are none. */
  static LongDomain findCalendarBounds(Table table) {
    NavigableMap<Integer, List<Part>> days = table.getParts(Projection.BASE_ID).getCalendarDays();
    return days.isEmpty()
        ? LongDomain.ofRange(0, 0)
        : LongDomain.ofRange(
            Collections.min(days.firstEntry().getValue(), Comparator.comparingLong(Part::minTime))
                .minTime(),
            Collections.max(days.lastEntry().getValue(), Comparator.comparingLong(Part::maxTime))
                .maxTime());
  }

  /**
   * Also rewrites functions of time that change within some buckets, and returns this matcher. Its
   * results then hold only for {@link #getValidTimes}.
   */
  public RollupMatcher allowSteps(TimeSteps querySteps) {
    steps = querySteps;
    return this;
  }

  /** Returns the times of the buckets for which all rewritten expressions so far hold. */
  public LongDomain getValidTimes() {
    return validTimes;
  }

  Map<Expression.ColumnReference, TimeBucket> getBuckets() {
    return buckets;
  }

  private Expression.ColumnReference getStoredColumn(int index) {
    return new Expression.ColumnReference(index + 1, partialTypes.get(index));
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
    Expression stepped =
        isExact && call.type().hasDistinctEqualValues() ? null : rewriteOverSteps(call);
    if (stepped != null) {
      return stepped;
    }
    List<Expression> arguments =
        rewriteExpressions(
            call.arguments(), FunctionProperties.requiresExactArguments(call, isExact));
    if (arguments != null) {
      return new Expression.Call(call.function(), arguments, call.type());
    }
    Expression binned = rewriteOverBins(call);
    return binned != null ? binned : rewriteInJoinedZones(call);
  }

  /** Returns a function of time alone for the start of a bucket, and narrows the valid times. */
  private @Nullable Expression rewriteOverSteps(Expression.Call call) {
    for (var stored : buckets.entrySet()) {
      TimeBucket bucket = stored.getValue();
      LongDomain times =
          steps != null
                  && bucket.hasUtcStarts()
                  && Expressions.collectColumns(call).equals(Set.of(bucket.column()))
              ? steps.findConstantTimes(call, bucket)
              : LongDomain.EMPTY;
      Expression rewritten =
          times.isEmpty() ? null : bucket.rewriteAtStart(call, stored.getKey(), minTime, maxTime);
      if (rewritten != null) {
        validTimes = validTimes.intersect(times);
        return rewritten;
      }
    }
    return null;
  }

  /**
   * Rewrites a function of the local time in a zone that a join supplies, if it is constant within
   * the buckets in each of the joined zones.
   */
  private @Nullable Expression rewriteInJoinedZones(Expression.Call call) {
    Expression.Call zone = buckets.isEmpty() ? null : findJoinedZone(call);
    Expression storedZone = zone == null ? null : rewriteExpression(zone);
    if (zone == null
        || storedZone == null
        || !(zone.arguments().getFirst() instanceof Expression.Constant(List<?> names, _))
        || names.size() > MAX_ZONE_COUNT) {
      return null;
    }
    // No row may have an unknown zone, so that must not raise an error here.
    List<Expression> variants = new ArrayList<>();
    for (Object name : names) {
      if (name instanceof String text && TimeZones.findZone(text) != null) {
        Expression constant = new Expression.Constant(text, zone.type());
        variants.add(Expressions.rewrite(call, node -> node.equals(zone) ? constant : null));
      }
    }
    for (var stored : buckets.entrySet()) {
      TimeBucket bucket = stored.getValue();
      if (!variants.isEmpty()
          && variants.stream()
              .allMatch(
                  variant -> bucket.rewrite(variant, stored.getKey(), minTime, maxTime) != null)) {
        Expression start =
            bucket.rewriteAtStart(bucket.column(), stored.getKey(), minTime, maxTime);
        return start == null
            ? null
            : Expressions.rewrite(
                call,
                node ->
                    node.equals(zone) ? storedZone : node.equals(bucket.column()) ? start : null);
      }
    }
    return null;
  }

  /** Returns the joined zone of a local time that is an argument of {@code call}, or null. */
  private static Expression.@Nullable Call findJoinedZone(Expression.Call call) {
    for (Expression argument : call.arguments()) {
      if (argument instanceof Expression.Call local
          && local.function().equals("timezone")
          && local.arguments().getFirst() instanceof Expression.Call zone
          && zone.function().equals("subscript")
          && call.arguments().stream()
              .allMatch(other -> other.equals(local) || other instanceof Expression.Constant)) {
        return zone;
      }
    }
    return null;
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
        : indexes.stream()
            .map(index -> keys.size() + index)
            .map(index -> StoredStates.createReader(index + 1, partialTypes.get(index)))
            .toList();
  }
}
