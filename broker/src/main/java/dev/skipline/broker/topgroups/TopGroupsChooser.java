package dev.skipline.broker.topgroups;

import dev.skipline.broker.cache.ResultCache;
import dev.skipline.broker.cache.SeriesShape;
import dev.skipline.broker.read.GroupQuery;
import dev.skipline.broker.read.PartScanner;
import dev.skipline.core.expression.Expression;
import dev.skipline.core.expression.Expressions;
import dev.skipline.core.vector.Batch;
import dev.skipline.engine.aggregate.AggregateStates;
import dev.skipline.engine.aggregate.GroupFilter;
import dev.skipline.engine.plan.ScanOutput;
import dev.skipline.planner.access.PartRead;
import dev.skipline.planner.access.RollupPlan;
import dev.skipline.planner.access.WindowedPredicate;
import dev.skipline.planner.database.TableQuery;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.BiFunction;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Tries the plans that find the first groups of a query without building all others.
 *
 * @param reads the rows that {@code rollups} leave
 * @param baseReadSource returns the reads that would answer the query without rollups
 * @param reader returns the final batches of an auxiliary query, which may use the given plans
 */
public record TopGroupsChooser(
    PartScanner scanner,
    ResultCache cache,
    TopGroupsHistory history,
    KeyCardinality cardinality,
    RollupPlan rollups,
    List<PartRead> reads,
    Supplier<List<PartRead>> baseReadSource,
    BiFunction<TableQuery, Plans, List<Batch>> reader) {
  /** The limits of {@link #isSmallSeries}. Each segment of a bucket may return all its groups. */
  private static final long MIN_SERIES_ROWS = 1 << 18;

  private static final int MAX_SERIES_BUCKET_GROUPS = 1 << 14;
  private static final int MIN_SERIES_GROUP_ROWS = 32;

  /** Among fewer groups the first hold most rows, so finding them first saves no collecting. */
  private static final int MAX_GROUPS_PER_RESULT = 64;

  /**
   * With so few groups for each value of the cluster key, all those of its candidates are built.
   */
  private static final int MAX_GROUPS_PER_VALUE = 1024;

  /** So many groups of ranges are merged whole, which avoids the risk of a second scan. */
  private static final int MAX_RANGED_GROUPS = 1 << 15;

  /** A session that widens its window sends a query about this often to one broker. */
  private static final int MAX_UNCACHED_REPEATS = 2;

  /** Rollups that leave more than one row in this many do not keep a query from any plan. */
  private static final int MAX_ROWS_PER_REMAINING_ROW = 3;

  /** The top-N plans that a query may use. */
  public enum Plans {
    NONE,
    /** For the rows that {@link RunBoundedGroupsReader} has already selected. */
    WITHOUT_RUN_BOUNDS,
    ALL
  }

  /** Returns final batches that include the first groups, unless all must be merged. */
  public Optional<List<Batch>> readGroups(TableQuery query, Plans plans) {
    if (plans == Plans.NONE) {
      return Optional.empty();
    }
    GroupQuery groups = new GroupQuery((ScanOutput.Groups) query.output(), query.groupSelection());
    TopGroupsQuery top = TopGroupsQuery.matchQuery(groups);
    if (top == null) {
      return rollups.steps().isEmpty()
          ? new ExtremeRowGroupsReader(
                  scanner,
                  history,
                  reads,
                  query.predicate(),
                  groups,
                  restriction -> readRestricted(query, restriction, Plans.NONE))
              .readGroups()
          : Optional.empty();
    }
    if (top.hasMinimumCount()) {
      return readGroups(query.withGroupSelection(top.removeHaving().query().selection()), plans)
          .map(new GroupFilter(groups.selection().conjuncts())::selectGroups);
    }
    SeriesShape series =
        PartRead.sumRows(reads) < MIN_SERIES_ROWS
            ? null
            : SeriesShape.matchQuery(query, cardinality::estimateGroups);
    boolean isCompact = groups.groups().aggregates().stream().allMatch(AggregateStates::isCompact);
    List<PartRead> baseReads = findBaseReads();
    Optional<List<Batch>> result = Optional.empty();
    if (!baseReads.isEmpty() && plans == Plans.ALL) {
      result = readRunBoundedGroups(query, top, series, baseReads);
    }
    if (!baseReads.isEmpty() && result.isEmpty()) {
      result = readRangedGroups(query, top, series, baseReads);
    }
    if (result.isPresent() || (isCompact ? isSmallSeries(series) : hasFewGroups(groups))) {
      return result;
    }
    return new TopGroupsReader(
            scanner,
            cache,
            history,
            rollups,
            reads,
            top,
            series == null ? 1 : series.countBuckets(),
            other -> readOther(query, other, plans),
            restriction -> readRestricted(query, restriction, Plans.NONE))
        .readGroups();
  }

  /** Returns reads of all the query's rows; none if they are few or mostly in rollups. */
  private List<PartRead> findBaseReads() {
    if (!cardinality.hasLargeBaseReads(KeyCardinality.MIN_BOUNDED_ROWS)) {
      return List.of();
    }
    if (rollups.steps().isEmpty()) {
      return reads;
    }
    List<PartRead> allReads = baseReadSource.get();
    long minRowCount = PartRead.sumRows(allReads) / MAX_ROWS_PER_REMAINING_ROW;
    return PartRead.sumRows(reads) >= minRowCount
            && scanner.pruner().estimateRows(reads) >= minRowCount
        ? allReads
        : List.of();
  }

  private Optional<List<Batch>> readRunBoundedGroups(
      TableQuery query,
      TopGroupsQuery top,
      @Nullable SeriesShape series,
      List<PartRead> baseReads) {
    List<Expression> otherKeys = new ArrayList<>(top.query().groups().keys());
    if (!otherKeys.remove(cardinality.findClusterKey(otherKeys))
        || (series == null && repaysCachedPartials(query, top))) {
      return Optional.empty();
    }
    Plans plans =
        series == null && cardinality.estimateGroups(otherKeys) <= MAX_GROUPS_PER_VALUE
            ? Plans.NONE
            : Plans.WITHOUT_RUN_BOUNDS;
    return new RunBoundedGroupsReader(
            scanner,
            history,
            cardinality,
            baseReads,
            query.predicate(),
            top,
            series,
            restriction -> readRestricted(query, restriction, plans))
        .readGroups();
  }

  /** Run bounds are not cached, so a query that recurs takes truncated partials if they fit. */
  private boolean repaysCachedPartials(TableQuery query, TopGroupsQuery top) {
    List<Object> planKey = top.createPlanKey(query.table());
    Expression predicate = WindowedPredicate.of(query.table(), query.predicate()).remainder();
    List<Object> queryKey = List.of(planKey, top.query().hashCode(), predicate.hashCode());
    return scanner.context().isCacheEnabled()
        && top.query().groups().aggregates().stream().allMatch(AggregateStates::isCompact)
        && top.query().selection().conjuncts().isEmpty()
        && history.queryCounts.asMap().merge(queryKey, 1, Integer::sum) > MAX_UNCACHED_REPEATS
        && history.overflowRowCounts.getIfPresent(planKey) == null;
  }

  private Optional<List<Batch>> readRangedGroups(
      TableQuery query,
      TopGroupsQuery top,
      @Nullable SeriesShape series,
      List<PartRead> baseReads) {
    return new RangedGroupsReader(
            scanner,
            cache,
            history,
            cardinality,
            baseReads,
            WindowedPredicate.of(query.table(), query.predicate()).remainder(),
            top,
            series,
            other ->
                readOther(
                    query,
                    other,
                    cardinality.estimateGroups(other.groups().keys()) <= MAX_RANGED_GROUPS
                        ? Plans.NONE
                        : Plans.WITHOUT_RUN_BOUNDS))
        .readGroups();
  }

  /**
   * Whether the groups are a time series that is cheap to merge. Most nodes lack each of its
   * groups, so their truncated partials prove no group complete, and a top-N plan would scan at
   * least twice.
   */
  private boolean isSmallSeries(@Nullable SeriesShape series) {
    return series != null
        && series.groupsPerBucket() <= MAX_SERIES_BUCKET_GROUPS
        && series.estimateGroupCount() * MIN_SERIES_GROUP_ROWS
            <= scanner.pruner().estimateRows(reads);
  }

  private boolean hasFewGroups(GroupQuery groups) {
    return cardinality.estimateGroups(groups.groups().keys())
        <= (double) MAX_GROUPS_PER_RESULT * groups.selection().limit();
  }

  private List<Batch> readOther(TableQuery query, GroupQuery other, Plans plans) {
    return reader.apply(
        new TableQuery(query.table(), query.predicate(), other.groups(), other.selection()), plans);
  }

  private List<Batch> readRestricted(TableQuery query, Expression restriction, Plans plans) {
    Expression predicate = Expressions.combineConjuncts(List.of(query.predicate(), restriction));
    return reader.apply(
        new TableQuery(query.table(), predicate, query.output(), query.groupSelection()), plans);
  }
}
