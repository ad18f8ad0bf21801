package dev.skipline.broker.table;

import dev.skipline.broker.cache.ResultCache;
import dev.skipline.broker.read.GroupQuery;
import dev.skipline.broker.read.PartScanner;
import dev.skipline.broker.read.ScanStream;
import dev.skipline.core.error.SqlException;
import dev.skipline.core.expression.Expression;
import dev.skipline.core.expression.ExpressionEvaluator;
import dev.skipline.core.filter.Domain;
import dev.skipline.core.filter.Filter;
import dev.skipline.core.memory.MemoryBudget;
import dev.skipline.core.schema.Projection;
import dev.skipline.core.schema.TableSchema;
import dev.skipline.core.vector.Batch;
import dev.skipline.core.vector.BatchCursor;
import dev.skipline.core.vector.LongVector;
import dev.skipline.core.vector.Vector;
import dev.skipline.engine.aggregate.Aggregator;
import dev.skipline.engine.aggregate.PartialMerger;
import dev.skipline.engine.plan.ScanOutput;
import dev.skipline.engine.sort.RowSorter;
import dev.skipline.engine.vector.Vectors;
import dev.skipline.planner.access.AccessPlanner;
import dev.skipline.planner.access.Filters;
import dev.skipline.planner.access.IndexPlan;
import dev.skipline.planner.access.LookupPolicy;
import dev.skipline.planner.access.PartRead;
import dev.skipline.planner.database.TableQuery;
import dev.skipline.storage.part.Table;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Answers the lookups of a key that very many queries seek, which would all go to the nodes of one
 * bucket. The broker caches the key's rows of a covering index, and computes any window from them.
 */
record HotKeyReader(
    PartScanner scanner, ResultCache cache, TableQuery query, AccessPlanner planner) {
  /** Returns null unless the query seeks one hot key, and its rows can be cached. */
  @Nullable List<Batch> readResult(List<PartRead> baseReads) {
    Table table = query.table();
    if (!countLookup()) {
      return null;
    }
    IndexPlan plan = planner.planWithoutRollups(baseReads).indexPlan();
    if (plan == null
        || !plan.isCovering()
        || plan.probes().size() > 1
        || !plan.probes().getFirst().getKeys().isSingleValue()
        || !plan.getCoverage(table).selectUncoveredReads(baseReads).isEmpty()) {
      return null;
    }
    IndexPlan.Probe probe = plan.probes().getFirst();
    List<Integer> columnIds =
        table.schema().collectStoredColumnIds(probe.index()).stream().sorted().toList();
    try {
      Batch rows = readKeyRows(probe, columnIds);
      List<Batch> result = rows == null ? null : computeResult(rows, columnIds);
      if (result != null) {
        scanner.context().getStatistics().addProjection(probe.index().name());
      }
      return result;
    } catch (SqlException _) {
      // The cause may be a row or a file outside the query's window, so a scan decides.
      scanner.context().checkCancellation();
      return null;
    }
  }

  /** Returns whether the filter has a single value of an index's key that is hot. */
  private boolean countLookup() {
    Table table = query.table();
    for (Projection.Index index : table.listIndexes()) {
      int columnId = index.keyColumnIds().getFirst();
      Domain keys = Filters.findDomain(planner.getFilter(), columnId);
      if (keys != null && keys.isSingleValue() && !keys.includesNull()) {
        return cache.countLookup(Objects.hash(table.schema().id(), columnId, keys))
            >= LookupPolicy.MIN_HOT_LOOKUPS;
      }
    }
    return false;
  }

  /** Returns null if the key has too many rows, which the cache then holds as no batch. */
  private @Nullable Batch readKeyRows(IndexPlan.Probe probe, List<Integer> columnIds) {
    TableSchema schema = query.table().schema();
    Filter keyFilter =
        new Filter.InDomain(
            schema.getColumn(probe.getKeyColumnId()).toReference(), probe.getKeys());
    List<Expression> columns =
        columnIds.stream().<Expression>map(id -> schema.getColumn(id).toReference()).toList();
    ScanOutput.Rows output =
        new ScanOutput.Rows(columns, List.of(), LookupPolicy.MAX_HOT_KEY_ROWS + 1L);
    List<PartRead> reads = scanner.pruner().selectParts(probe.index().id(), keyFilter);
    Supplier<BatchCursor> scan =
        () -> {
          List<Batch> batches = new ArrayList<>();
          try (ScanStream stream = scanner.startScan(reads, output)) {
            long rowCount = 0;
            long byteCount = 0;
            for (ScanStream.Partial partial = stream.readPartial();
                partial != null;
                partial = stream.readPartial()) {
              batches.add(partial.batch());
              rowCount += partial.batch().rowCount();
              byteCount += partial.batch().estimateBytes();
              if (rowCount > LookupPolicy.MAX_HOT_KEY_ROWS
                  || byteCount > cache.getMaxEntryBytes() / 2) {
                return BatchCursor.of(List.of());
              }
            }
          }
          return BatchCursor.of(
              List.of(Vectors.concatenateBatches(Vectors.getTypes(columns), batches)));
        };
    try (BatchCursor cursor =
        cache.readThrough(
            new ResultCache.Key(
                cache.createPartialPlan(keyFilter, output), PartRead.listIds(reads)),
            scan,
            scanner.context())) {
      return cursor.readBatch();
    }
  }

  private List<Batch> computeResult(Batch keyRows, List<Integer> columnIds) {
    Function<Batch, IntFunction<Vector>> getColumns =
        batch -> id -> batch.getColumn(columnIds.indexOf(id));
    LongVector matches =
        (LongVector)
            ExpressionEvaluator.evaluate(
                query.predicate(), getColumns.apply(keyRows), keyRows.rowCount());
    int[] rows =
        IntStream.range(0, keyRows.rowCount())
            .filter(row -> matches.values()[row] != 0 && !matches.isNull(row))
            .toArray();
    IntFunction<Vector> columns = getColumns.apply(keyRows.selectRows(rows, rows.length));
    MemoryBudget memory = scanner.context().getMemory();
    if (query.output() instanceof ScanOutput.Groups groups) {
      try (Aggregator aggregator = new Aggregator(groups, memory);
          PartialMerger merger = new PartialMerger(groups, memory)) {
        if (rows.length > 0) {
          aggregator.addInput(columns, rows.length);
          aggregator.buildPartialBatches().forEach(merger::addPartial);
        }
        return new GroupQuery(groups, query.groupSelection())
            .buildFinalBatches(merger, scanner.context());
      }
    }
    ScanOutput.Rows output = (ScanOutput.Rows) query.output();
    int count = (int) Math.min(rows.length, output.limit());
    if (count == 0) {
      return List.of();
    }
    Batch result =
        new Batch(
            rows.length,
            output.columns().stream()
                .map(column -> ExpressionEvaluator.evaluate(column, columns, rows.length))
                .toList());
    return List.of(
        output.order().isEmpty()
            ? result.sliceRows(0, count)
            : result.selectRows(RowSorter.sortRows(result, output.order()), count));
  }
}
