package dev.skipline.broker.cache;

import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import dev.skipline.broker.read.PartScanner;
import dev.skipline.core.expression.AggregateCall;
import dev.skipline.core.expression.AggregateFunction;
import dev.skipline.core.expression.Expression;
import dev.skipline.core.filter.Filter;
import dev.skipline.core.filter.LongDomain;
import dev.skipline.core.filter.TimeBucket;
import dev.skipline.core.schema.Projection;
import dev.skipline.core.vector.Batch;
import dev.skipline.core.vector.LongVector;
import dev.skipline.engine.aggregate.StateType;
import dev.skipline.engine.plan.GroupSelection;
import dev.skipline.engine.plan.ScanOutput;
import dev.skipline.engine.vector.Vectors;
import dev.skipline.planner.access.PartRead;
import dev.skipline.planner.access.WindowedPredicate;
import dev.skipline.planner.database.QueryContext;
import dev.skipline.planner.database.TableQuery;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.function.ToDoubleFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Caches the final groups of each <i>period</i> of a time series: a day, or a longer bucket. That
 * serves distinct counts and percentiles, whose partials are too large to cache and whose results
 * are tiny. After a load, only the periods with new rows are computed again.
 */
public final class PeriodResults {

  private static final int MAX_PERIOD_COUNT = 400;

  private static final int MIN_SLICE_PERIOD_COUNT = 8;
  private static final long MIN_SLICE_ROWS = 1 << 28;

  /** The broker collects all groups, so more of them stay in the exchange instead. */
  private static final double MAX_GROUP_COUNT = 1 << 18;

  /** {@code unit} caches the groups of the buckets in {@code coverage}. */
  private record Period(TimeBucket.Coverage coverage, CacheUnit unit) {}

  private final PartScanner scanner;
  private final QueryContext context;
  private final ResultCache cache;
  private final TableQuery query;
  private final WindowedPredicate window;

  /** Returns all final groups of a query. */
  private final Function<TableQuery, List<Batch>> reader;

  public PeriodResults(
      PartScanner scanner,
      ResultCache cache,
      TableQuery query,
      Function<TableQuery, List<Batch>> reader) {
    this.scanner = scanner;
    this.cache = cache;
    this.reader = reader;
    context = scanner.context();
    this.query =
        query.withGroupSelection(
            new GroupSelection(query.groupSelection().conjuncts(), List.of(), ScanOutput.NO_LIMIT));
    window = WindowedPredicate.of(query.table(), query.predicate());
  }

  /** Whether an aggregate of {@code output} has a large state, and all have small results. */
  public static boolean hasLargeStates(ScanOutput output) {
    return output instanceof ScanOutput.Groups(var keys, var aggregates)
        && !keys.isEmpty()
        && aggregates.stream().anyMatch(call -> StateType.of(call).isUnbounded())
        && aggregates.stream()
            .map(AggregateCall::function)
            .noneMatch(Set.of(AggregateFunction.ARRAY_AGG, AggregateFunction.STRING_AGG)::contains);
  }

  /**
   * Returns the final groups of a query that {@link #hasLargeStates}, unless it has no whole period
   * or may have many groups.
   *
   * @param countGroups estimates the groups of some keys
   */
  public Optional<List<Batch>> readGroups(ToDoubleFunction<List<Expression>> countGroups) {
    SeriesShape shape = SeriesShape.matchQuery(query, countGroups);
    if (shape == null || shape.estimateGroupCount() > MAX_GROUP_COUNT) {
      return Optional.empty();
    }
    List<Period> periods = listPeriods(shape.bucket(), shape.times());
    return periods.isEmpty()
        ? Optional.empty()
        : Optional.of(readPeriods(periods, shape.keyIndex()));
  }

  /** Returns the disjoint periods that lie within the window and have base parts. */
  private List<Period> listPeriods(TimeBucket bucket, LongDomain storedTimes) {
    ResultCache.Plan plan = cache.createFinalPlan(new Filter.Residual(window.remainder()), query);
    List<Period> periods = new ArrayList<>();
    LongDomain listedTimes = LongDomain.EMPTY;
    LongDomain remaining = storedTimes;
    for (int count = 0; !remaining.isEmpty(); count++) {
      TimeBucket.Coverage coverage = bucket.findPeriod(remaining.bounds()[0]);
      LongDomain times = coverage.times();
      if (count == MAX_PERIOD_COUNT
          || !times.contains(remaining.bounds()[0])
          || !times.intersect(listedTimes).isEmpty()) {
        return List.of();
      }
      listedTimes = listedTimes.union(times);
      remaining = remaining.intersect(times.complement());
      List<PartRead> reads =
          scanner.pruner().listParts(Projection.BASE_ID, times).stream()
              .map(part -> new PartRead(part, Filter.ALL))
              .toList();
      if (!reads.isEmpty() && times.intersect(window.times()).equals(times)) {
        Hasher hasher = Hashing.sha256().newHasher().putBytes(plan.digest().asBytes());
        Arrays.stream(times.bounds()).forEach(hasher::putLong);
        var key = new ResultCache.Key(new ResultCache.Plan(hasher.hash()), PartRead.listIds(reads));
        periods.add(new Period(coverage, new CacheUnit(key, reads)));
      }
    }
    return periods;
  }

  private List<Batch> readPeriods(List<Period> periods, int keyIndex) {
    List<ResultCache.Entry> entries = new ArrayList<>();
    List<Batch> result = new ArrayList<>();
    long rowCount =
        periods.stream().mapToLong(period -> PartRead.sumRows(period.unit.reads())).sum();
    try {
      periods.forEach(period -> entries.add(cache.acquireEntry(period.unit.key(), rowCount)));
      computeOwnedEntries(periods, entries, keyIndex, result);
    } finally {
      entries.forEach(entry -> entry.abandon(context));
    }
    LongDomain abandonedTimes = LongDomain.EMPTY;
    for (int index = 0; index < periods.size(); index++) {
      ResultCache.Entry entry = entries.get(index);
      if (entry.isOwned()) {
        continue;
      }
      // Nodes serve a much longer series last, and under overload not at all.
      List<Batch> groups =
          entry.hasLargerOwner(CachedPartials.MAX_AWAITED_READ_RATIO * rowCount)
              ? null
              : entry.awaitResult(context);
      if (groups == null) {
        abandonedTimes = abandonedTimes.union(periods.get(index).coverage.times());
      } else {
        result.addAll(groups);
      }
    }
    result.addAll(computeGroups(abandonedTimes));
    return result;
  }

  /** Adds the groups of the owned entries, and those outside all periods, to {@code result}. */
  private void computeOwnedEntries(
      List<Period> periods, List<ResultCache.Entry> entries, int keyIndex, List<Batch> result) {
    List<CacheUnit> units =
        IntStream.range(0, periods.size())
            .filter(index -> entries.get(index).isOwned())
            .mapToObj(index -> periods.get(index).unit)
            .toList();
    SharedPartials shared =
        SharedPartials.isWorthSharing(units)
            ? SharedPartials.fetchKeys(
                scanner,
                cache.createFinalPlan(Filter.ALL, query).digest().asInt(),
                units,
                units.stream().map(CacheUnit::key).collect(Collectors.toSet()))
            : null;
    LongDomain missingTimes = window.times();
    List<Integer> missingIndexes = new ArrayList<>();
    for (int index = 0; index < periods.size(); index++) {
      Period period = periods.get(index);
      boolean isOwned = entries.get(index).isOwned();
      List<Batch> groups = isOwned && shared != null ? shared.findPartials(period.unit) : null;
      if (groups != null) {
        entries.get(index).publishResult(groups, context);
        result.addAll(groups);
      }
      if (isOwned && groups == null) {
        missingIndexes.add(index);
      } else {
        missingTimes = missingTimes.intersect(period.coverage.times().complement());
      }
    }
    // The first slice also has the times outside all periods.
    do {
      List<Integer> slice = takeSlice(periods, missingIndexes);
      LongDomain times = missingTimes;
      for (int index : missingIndexes) {
        times = times.intersect(periods.get(index).coverage.times().complement());
      }
      missingTimes = missingTimes.intersect(times.complement());
      List<Batch> computed = computeGroups(times);
      result.addAll(computed);
      for (int index : slice) {
        Period period = periods.get(index);
        List<Batch> groups = selectGroups(computed, keyIndex, period.coverage.keys());
        if (Batch.sumBytes(groups) <= cache.getMaxEntryBytes()) {
          entries.get(index).publishResult(groups, context);
          if (shared != null) {
            shared.offerPartials(period.unit, groups, 0);
          }
        }
      }
      if (shared != null) {
        shared.storeOffers();
      }
    } while (!missingIndexes.isEmpty());
  }

  /**
   * Removes and returns the periods to compute next. A long series takes several scans, so that a
   * query that times out still leaves its successors less to do.
   */
  private static List<Integer> takeSlice(List<Period> periods, List<Integer> indexes) {
    List<Integer> slice = new ArrayList<>();
    long rowCount = 0;
    while (!indexes.isEmpty()
        && (slice.size() < MIN_SLICE_PERIOD_COUNT || rowCount < MIN_SLICE_ROWS)) {
      slice.add(indexes.removeFirst());
      rowCount += PartRead.sumRows(periods.get(slice.getLast()).unit.reads());
    }
    return slice;
  }

  private static List<Batch> selectGroups(List<Batch> batches, int keyIndex, LongDomain keys) {
    List<Batch> selected = new ArrayList<>();
    for (Batch batch : batches) {
      LongVector column = (LongVector) batch.getColumn(keyIndex);
      int[] rows =
          IntStream.range(0, batch.rowCount())
              .filter(row -> !column.isNull(row) && keys.contains(column.values()[row]))
              .toArray();
      if (rows.length > 0) {
        selected.add(Vectors.compactText(batch.selectRows(rows, rows.length)));
      }
    }
    return selected;
  }

  private List<Batch> computeGroups(LongDomain times) {
    return times.isEmpty()
        ? List.of()
        : reader.apply(
            new TableQuery(
                query.table(),
                window.withTimes(times).createPredicate(),
                query.output(),
                query.groupSelection()));
  }
}
