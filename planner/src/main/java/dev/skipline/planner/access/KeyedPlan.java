package dev.skipline.planner.access;

import dev.skipline.core.expression.Expression;
import dev.skipline.core.expression.Expression.ColumnReference;
import dev.skipline.core.filter.Filter;
import dev.skipline.core.filter.LongDomain;
import dev.skipline.core.schema.Projection;
import dev.skipline.core.schema.TableSchema;
import dev.skipline.core.type.Representation;
import dev.skipline.engine.aggregate.KeyedScan;
import dev.skipline.engine.plan.ScanOutput;
import dev.skipline.planner.database.TableQuery;
import dev.skipline.planner.fragment.FragmentConstants;
import dev.skipline.storage.part.FileId;
import dev.skipline.storage.part.Part;
import dev.skipline.storage.part.PartSet;
import dev.skipline.storage.part.Table;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A grouping that reads an index on one of its keys, bucket by bucket. Each bucket's node finishes
 * its groups, so only the rows that the index lacks go through the exchange. See
 * journal/keyed-groupings.md.
 *
 * @param indexReads parts that all have {@link #getBucketCount} buckets, without NULL keys
 * @param otherReads the other matching rows
 */
public record KeyedPlan(
    Projection.Index index,
    ColumnReference key,
    List<PartRead> indexReads,
    List<PartRead> otherReads) {

  private static final long MIN_ROW_COUNT = 1 << 14;

  /**
   * An index is pruned by little but its days. It may have this many times the rows to read, or the
   * second number if a row is cheap: a filter may remove it, or it only enters a set.
   */
  private static final int MAX_ROW_RATIO = 12;

  public static final int MAX_CHEAP_ROW_RATIO = 3;

  /** With fewer nodes, the sets of filtered rows cost less to merge than the index does to scan. */
  private static final int MIN_FILTERED_COUNT_BUCKETS = 64;

  /** Late rows keep adding smaller parts to a day. */
  private static final int MAX_SETTLED_DAY_PARTS = 8;

  /** The cached groups of one day cost about as much to merge as its rows do to read. */
  private static final int MIN_SETTLED_PART_COUNT = 2;

  /** A row that the index lacks costs six times as much as in a plan with partial aggregates. */
  private static final double MAX_UNCOVERED_SHARE = 1.0 / 6;

  /** The most rows of {@link #otherReads}: as a share of all, and per bucket, which holds them. */
  private static final double MAX_OTHER_SHARE = 1.0 / 3;

  private static final long MAX_OTHER_BUCKET_ROWS = 4 << 20;

  public int getBucketCount() {
    return indexReads.getFirst().part().getBucketCount();
  }

  /**
   * Returns the parts of {@link #indexReads} that the same query would read alike in a later time
   * window: the main parts of the days that lie inside it, except the newest day.
   */
  public Set<FileId> collectSettledPartIds(Table table) {
    Integer timeColumnId = table.schema().timeColumnId();
    PartSet parts = table.getParts(index.id());
    Set<FileId> ids = new HashSet<>();
    for (PartRead read : indexReads) {
      Part part = read.part();
      if (timeColumnId != null
          && Filters.findDomain(read.filter(), timeColumnId) == null
          && parts.getCalendarDays().higherKey(part.day()) != null
          && MAX_SETTLED_DAY_PARTS * part.rowCount() >= parts.countDayRows(part.day())) {
        ids.add(part.getId());
      }
    }
    return ids.size() < MIN_SETTLED_PART_COUNT ? Set.of() : ids;
  }

  /** Returns the columns whose index could serve {@code groups}. */
  public static List<ColumnReference> listKeys(TableSchema schema, ScanOutput.Groups groups) {
    return KeyedScan.listInputColumns(groups).stream()
        .filter(column -> groups.keys().contains(column) || KeyedScan.countsKey(groups, column))
        .filter(key ->
            key.type().getRepresentation() == Representation.LONG
                && !Objects.equals(key.column(), schema.timeColumnId())
                && !schema.clusterColumnIds().contains(key.column()))
        .toList();
  }

  /** Returns null if no index serves {@code query}, or if {@code plan} is cheaper. */
  static @Nullable KeyedPlan choosePlan(
      TableQuery query, PartPruner pruner, Filter filter, AccessPlan plan) {
    Table table = query.table();
    if (!(query.output() instanceof ScanOutput.Groups groups)
        || table.listIndexes().isEmpty()
        || plan.indexPlan() != null
        || !pruner.context().isPruningEnabled()) {
      return null;
    }
    List<ColumnReference> keys = listKeys(table.schema(), groups);
    if (keys.isEmpty()
        || FragmentConstants.hasLargeArrays(
            Stream.concat(Stream.of(query.predicate()), groups.streamExpressions()).toList())) {
      return null;
    }
    Set<Integer> columnIds = AccessPlanner.collectColumnIds(filter, groups);
    List<KeyedPlan> candidates = new ArrayList<>();
    for (Projection.Index index : table.listIndexes()) {
      ColumnReference key = table.schema().getColumn(index.keyColumnIds().getFirst()).toReference();
      if (keys.contains(key)
          && index.storesAllRows()
          && table.schema().collectStoredColumnIds(index).containsAll(columnIds)) {
        candidates.add(divideRows(index, key, pruner, filter, plan));
      }
    }
    return candidates.stream()
        .filter(KeyedPlan::hasEqualBuckets)
        .min(
            Comparator.<KeyedPlan>comparingLong(
                    candidate -> pruner.estimateRows(candidate.otherReads))
                .thenComparingInt(candidate -> candidate.index.includedColumnIds().size()))
        .filter(candidate -> candidate.isCheaper(query, pruner, plan))
        .orElse(null);
  }

  /** A row whose key is NULL may be in any bucket. */
  private static KeyedPlan divideRows(
      Projection.Index index,
      ColumnReference key,
      PartPruner pruner,
      Filter filter,
      AccessPlan plan) {
    Table table = pruner.table();
    LoadCoverage coverage =
        table.isLearned(index.id()) ? LoadCoverage.of(table, index.id()) : LoadCoverage.COMPLETE;
    List<PartRead> covered = coverage.selectCoveredReads(pruner.selectParts(index.id(), filter));
    List<PartRead> otherReads =
        new ArrayList<>(coverage.selectUncoveredReads(plan.matchingReads()));
    otherReads.addAll(restrictKeys(covered, key, LongDomain.NOT_NULL.complement()));
    return new KeyedPlan(index, key, restrictKeys(covered, key, LongDomain.NOT_NULL), otherReads);
  }

  private static List<PartRead> restrictKeys(
      List<PartRead> reads, ColumnReference key, LongDomain keys) {
    Filter keyFilter = new Filter.InDomain(key, keys);
    return reads.stream()
        .map(read -> new PartRead(read.part(), Filter.allOf(List.of(keyFilter, read.filter()))))
        .toList();
  }

  private boolean hasEqualBuckets() {
    return !indexReads.isEmpty()
        && indexReads.stream()
            .map(PartRead::part)
            .allMatch(part -> part.buckets() != null && part.getBucketCount() == getBucketCount());
  }

  private boolean isCheaper(TableQuery query, PartPruner pruner, AccessPlan plan) {
    long plannedRowCount =
        pruner.estimateRows(plan.remainingReads())
            + plan.rollups().steps().stream()
                .mapToLong(step -> pruner.estimateRows(step.reads()))
                .sum();
    if (plannedRowCount < MIN_ROW_COUNT
        || KeyLists.seeksRareValues(pruner, plan.indexFilter(), plan.remainingReads())) {
      return false;
    }
    boolean hasFilter =
        !WindowedPredicate.of(query.table(), query.predicate()).remainder().equals(Expression.TRUE);
    boolean countsKey = KeyedScan.countsKey((ScanOutput.Groups) query.output(), key);
    if (countsKey && hasFilter && getBucketCount() < MIN_FILTERED_COUNT_BUCKETS) {
      return false;
    }
    long otherRowCount = pruner.estimateRows(otherReads);
    List<PartRead> uncoveredReads =
        otherReads.stream().filter(read -> read.part().projectionId() != index.id()).toList();
    return otherRowCount <= MAX_OTHER_SHARE * plannedRowCount
        && pruner.estimateRows(uncoveredReads) <= MAX_UNCOVERED_SHARE * plannedRowCount
        && otherRowCount <= MAX_OTHER_BUCKET_ROWS * getBucketCount()
        && pruner.estimateRows(indexReads)
            <= (hasFilter || countsKey ? MAX_CHEAP_ROW_RATIO : MAX_ROW_RATIO) * plannedRowCount;
  }
}
