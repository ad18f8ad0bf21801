package dev.skipline.planner.access;

import dev.skipline.core.expression.Expression;
import dev.skipline.core.filter.Domain;
import dev.skipline.core.filter.Filter;
import dev.skipline.core.filter.TextDomain;
import dev.skipline.core.join.KeySet;
import dev.skipline.core.schema.Column;
import dev.skipline.core.schema.TableSchema;
import dev.skipline.core.type.TypeKind;
import dev.skipline.planner.database.QueryStatistics;
import dev.skipline.planner.database.QueryStatistics.Counter;
import dev.skipline.planner.database.TableQuery;
import dev.skipline.storage.encoding.ColumnChunk;
import dev.skipline.storage.part.Table;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Collects what the lookups of one table query cost or saved, for the {@link WorkloadLog}. */
final class LookupRecorder {
  private record IndexedReads(IndexPlan plan, List<PartRead> baseReads, long hitCount) {}

  private final Table table;
  private final Filter filter;
  private final WorkloadLog log;
  private final Set<Integer> keyColumnIds;
  private final Set<Integer> queryColumnIds;
  private final QueryStatistics statistics;
  private final long earlierReadRowCount;
  private final long earlierChunkCount;
  private final List<PartRead> unindexedReads = new ArrayList<>();
  private final List<IndexedReads> indexedReads = new ArrayList<>();
  private final List<WorkloadLog.TemplateUsage> templates = new ArrayList<>();
  private final Map<Integer, WorkloadLog.ProjectionUsage> projections = new HashMap<>();
  private final int[] firstDays;

  private LookupRecorder(
      TableQuery query,
      Filter filter,
      Set<Integer> keyColumnIds,
      WorkloadLog log,
      QueryStatistics statistics) {
    table = query.table();
    this.filter = filter;
    this.log = log;
    this.keyColumnIds = keyColumnIds;
    this.statistics = statistics;
    queryColumnIds = IndexReader.collectColumnIds(filter, query.output());
    earlierReadRowCount = statistics.getCount(Counter.ROWS_READ);
    earlierChunkCount = statistics.getCount(Counter.CHUNKS_AFTER_CHUNK_PRUNING);
    firstDays = WorkloadLog.findFirstDays(table);
  }

  /** Returns null if {@code filter} seeks no keys that an index could find. */
  static @Nullable LookupRecorder create(
      TableQuery query, Filter filter, WorkloadLog log, QueryStatistics statistics) {
    TableSchema schema = query.table().schema();
    Set<Integer> keyColumnIds = new HashSet<>();
    List<Integer> locatorIds = schema.listLocatorColumnIds();
    if (!schema.clusterColumnIds().isEmpty()
        && Filters.findDomain(filter, schema.clusterColumnIds().getFirst()) != null) {
      return null;
    }
    Filters.visitLeaves(
        filter,
        leaf -> {
          Expression.ColumnReference column = findKeyColumn(leaf);
          if (column != null && column.type().kind() != TypeKind.BOOLEAN) {
            keyColumnIds.add(column.column());
          }
        });
    keyColumnIds.removeAll(locatorIds);
    keyColumnIds.remove(Column.LOAD_NUMBER.id());
    return keyColumnIds.isEmpty()
        ? null
        : new LookupRecorder(query, filter, keyColumnIds, log, statistics);
  }

  /** Returns the column of a list of values, or of a text prefix or range; otherwise null. */
  private static Expression.@Nullable ColumnReference findKeyColumn(Filter leaf) {
    return switch (leaf) {
      case Filter.InDomain(var column, Domain domain) ->
          HashedKeys.countKeys(domain) > 0
                  || (domain instanceof TextDomain text && text.bounds().length == 2)
              ? column
              : null;
      case Filter.Residual(Expression predicate) -> {
        KeySet set = KeySet.match(predicate);
        yield set == null ? null : set.findColumn();
      }
      default -> null;
    };
  }

  void addUnindexedReads(List<PartRead> baseReads) {
    unindexedReads.addAll(baseReads);
  }

  /** {@code hitCount} is unspecified for a covering plan. */
  void addIndexedReads(IndexPlan plan, List<PartRead> baseReads, long hitCount) {
    indexedReads.add(new IndexedReads(plan, baseReads, hitCount));
  }

  /**
   * Logs the query. It is a lookup if it seeks few keys, or has read or returned few rows, as one
   * that has failed. The advisor ignores the columns that have few values.
   *
   * @param matchCount the number of matching rows, or -1 if it is unknown
   */
  void logLookups(long matchCount) {
    long readRowCount = statistics.getCount(Counter.ROWS_READ) - earlierReadRowCount;
    long chunkCount = statistics.getCount(Counter.CHUNKS_AFTER_CHUNK_PRUNING) - earlierChunkCount;
    long partRowCount = PartRead.sumRows(unindexedReads);
    long plannedRowCount = Math.min(partRowCount, chunkCount * ColumnChunk.MAX_ROWS);
    boolean isSelective =
        (readRowCount <= LookupPolicy.MAX_LOOKUP_READ_SHARE * plannedRowCount
            || (matchCount >= 0
                && matchCount <= LookupPolicy.MAX_LOOKUP_RESULT_SHARE * plannedRowCount));
    if (plannedRowCount > 0) {
      double cost =
          (double) plannedRowCount / LookupPolicy.PROBED_ROWS_PER_COST
              + Math.min(readRowCount, plannedRowCount);
      for (int columnId : keyColumnIds) {
        Domain keys = Filters.findDomain(filter, columnId);
        int keyCount = keys == null ? -1 : HashedKeys.countKeys(keys);
        if (isSelective || (keyCount > 0 && keyCount <= LookupPolicy.MAX_UNESTIMATED_KEYS)) {
          // Without a time or cluster column, only a covering index can help.
          addTemplate(
              columnId,
              table.schema().listLocatorColumnIds().isEmpty()
                  ? listFetchedColumns(columnId)
                  : List.of(),
              divideCost(cost, unindexedReads));
          if (isSelective && indexedReads.isEmpty()) {
            double falsePageCount =
                LookupPolicy.FALSE_PAGE_SHARE
                    * Math.max(1, keyCount)
                    * plannedRowCount
                    / ColumnChunk.PAGE_ROWS;
            long hitCount =
                matchCount >= 0
                    ? matchCount
                    : readRowCount / ColumnChunk.PAGE_ROWS - (long) falsePageCount;
            addFetchTemplate(
                columnId,
                computeFetchCost(hitCount, plannedRowCount) / keyColumnIds.size(),
                unindexedReads);
          }
        }
      }
    }
    indexedReads.forEach(
        reads -> addIndexUsage(reads, Math.max(matchCount, readRowCount / ColumnChunk.PAGE_ROWS)));
    if (!templates.isEmpty() || !projections.isEmpty()) {
      log.addReport(new WorkloadLog.Report(templates, projections));
    }
  }

  /** Returns the columns of the query that a locator on {@code keyColumnId} lacks. */
  private List<Integer> listFetchedColumns(int keyColumnId) {
    List<Integer> locatorIds = table.schema().listLocatorColumnIds();
    return queryColumnIds.stream()
        .filter(
            id -> id != keyColumnId && id != Column.LOAD_NUMBER.id() && !locatorIds.contains(id))
        .sorted()
        .toList();
  }

  private void addIndexUsage(IndexedReads reads, long estimatedHitCount) {

    long hitCount = reads.plan.isCovering() ? estimatedHitCount : reads.hitCount;
    long baseRowCount = PartRead.sumRows(reads.baseReads);
    int probeCount = reads.plan.probes().size();
    double fetchCost = computeFetchCost(hitCount, baseRowCount) / probeCount;
    double savedRows =
        (double) baseRowCount / LookupPolicy.PROBED_ROWS_PER_COST
            + (reads.plan.isCovering() ? fetchCost : 0);
    for (IndexPlan.Probe probe : reads.plan.probes()) {
      addFetchTemplate(probe.getKeyColumnId(), fetchCost, reads.baseReads);
      if (table.findLearnedProjection(probe.index().id()) != null) {
        projections.put(probe.index().id(), new WorkloadLog.ProjectionUsage(1, savedRows));
      }
    }
  }

  /** The hits of a busy key share pages, and a single hit is not worth a copy of its columns. */
  private double computeFetchCost(long hitCount, long baseRowCount) {
    return (double) Math.clamp(hitCount - 1, 0, baseRowCount / ColumnChunk.PAGE_ROWS)
        * (LookupPolicy.HIT_COST + LookupPolicy.HIT_COLUMN_COST * queryColumnIds.size());
  }

  private void addFetchTemplate(int keyColumnId, double cost, List<PartRead> reads) {
    List<Integer> columnIds = listFetchedColumns(keyColumnId);
    if (cost > 0 && !columnIds.isEmpty() && keyColumnIds.contains(keyColumnId)) {
      addTemplate(keyColumnId, columnIds, divideCost(cost, reads));
    }
  }

  private void addTemplate(int keyColumnId, List<Integer> fetchedColumnIds, double[] costs) {
    templates.add(
        new WorkloadLog.TemplateUsage(
            new LookupTemplate(table.schema().id(), keyColumnId, fetchedColumnIds),
            1,
            costs,
            new double[costs.length]));
  }

  /** Divides {@code cost} among the age classes as the rows of {@code reads} are. */
  private double[] divideCost(double cost, List<PartRead> reads) {
    double[] costs = new double[firstDays.length];
    double rowCost = cost / PartRead.sumRows(reads);
    for (PartRead read : reads) {
      costs[WorkloadLog.findAgeClass(firstDays, read.part().day())] +=
          rowCost * read.part().rowCount();
    }
    return costs;
  }
}
