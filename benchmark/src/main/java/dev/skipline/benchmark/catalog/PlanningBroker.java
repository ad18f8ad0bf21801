package dev.skipline.benchmark.catalog;

import static com.google.common.base.Preconditions.checkState;

import dev.skipline.broker.cache.ResultCache;
import dev.skipline.broker.read.PartStorage;
import dev.skipline.broker.read.ScanStream;
import dev.skipline.broker.routing.Router;
import dev.skipline.broker.scan.RemotePartStorage;
import dev.skipline.broker.stage.GroupExchange;
import dev.skipline.broker.table.TableReader;
import dev.skipline.broker.topgroups.TopGroupsHistory;
import dev.skipline.catalog.CatalogClient;
import dev.skipline.catalog.CatalogLease;
import dev.skipline.core.expression.AggregateCall;
import dev.skipline.core.expression.Expression;
import dev.skipline.core.expression.ExpressionFactory;
import dev.skipline.core.memory.MemoryBudget;
import dev.skipline.core.schema.Column;
import dev.skipline.core.schema.Projection;
import dev.skipline.core.vector.BatchCursor;
import dev.skipline.engine.plan.ScanOutput;
import dev.skipline.planner.access.PartSynopses;
import dev.skipline.planner.access.ScanTask;
import dev.skipline.planner.database.QueryContext;
import dev.skipline.planner.database.TableQuery;
import dev.skipline.rpc.RpcClient;
import dev.skipline.server.node.CatalogAccess;
import dev.skipline.storage.part.Part;
import dev.skipline.storage.part.Table;
import java.io.IOException;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * A broker's path from the catalog read to the list of chunks. It counts the chunks and scans none.
 */
final class PlanningBroker implements PartStorage, AutoCloseable {
  enum Shape {
    /** The rows of some towers, from the base layout. */
    SEARCH,
    /** The rows of one key, from a learned index. */
    LOOKUP,
    /** A count by one dimension, from a learned rollup and the partial hours of the base layout. */
    REPORT
  }

  private static final int SEARCHED_TOWER_COUNT = 81;
  private static final long CACHE_BYTES = 1L << 30;

  private final RpcClient rpc;
  private final CatalogClient catalog;
  private final PartStorage manifests;
  private final ResultCache resultCache = new ResultCache(CACHE_BYTES);
  private final TopGroupsHistory topGroupsHistory = new TopGroupsHistory();
  private final ExpressionFactory expressions = new ExpressionFactory(ZoneOffset.UTC, 0);
  private final SplittableRandom random = new SplittableRandom(1);
  private long plannedChunkCount;

  PlanningBroker(CatalogAccess access) throws IOException {
    rpc = new RpcClient(access.readClusterSecret());
    Router router = new Router(rpc);
    manifests = new RemotePartStorage(router, new GroupExchange(router), CACHE_BYTES);
    catalog = new CatalogClient(rpc, access.listMembers());
    catalog.addStateListener(router::updateState);
  }

  /**
   * Plans a query of the latest hours with random constants. Returns the milliseconds after the
   * catalog read.
   */
  double planQuery(Shape shape, int hourCount) {
    try (CatalogLease lease = catalog.readState();
        MemoryBudget memory = new MemoryBudget("query", CACHE_BYTES, null)) {
      long startNanos = System.nanoTime();
      Table table = lease.getState().tables().firstEntry().getValue();
      long endTime =
          table
                  .getParts(Projection.BASE_ID)
                  .getPartsByDay()
                  .lastEntry()
                  .getValue()
                  .getLast()
                  .maxTime()
              - random.nextLong(TimeUnit.MINUTES.toMicros(59));
      Expression window =
          createRange(SyntheticLoads.TIME, endTime - TimeUnit.HOURS.toMicros(hourCount), endTime);
      TableQuery query =
          switch (shape) {
            case SEARCH ->
                createRowQuery(
                    table,
                    window,
                    SyntheticLoads.TOWER,
                    SyntheticLoads.TOWER_COUNT,
                    SEARCHED_TOWER_COUNT);
            case LOOKUP ->
                createRowQuery(
                    table, window, SyntheticLoads.KEYS.getFirst(), SyntheticLoads.KEY_COUNT, 1);
            case REPORT -> {
              Column key =
                  SyntheticLoads.DIMENSIONS.get(random.nextInt(SyntheticLoads.DIMENSIONS.size()));
              yield new TableQuery(
                  table,
                  window,
                  new ScanOutput.Groups(
                      List.of(key.toReference()), List.of(AggregateCall.COUNT_ROWS)));
            }
          };
      plannedChunkCount = 0;
      try (BatchCursor cursor =
          new TableReader(
                  query, this, resultCache, topGroupsHistory, new QueryContext(true, false, memory))
              .executeQuery()) {
        cursor.readBatch();
      }
      int dayCount = table.getParts(Projection.BASE_ID).getPartsByDay().size();
      checkState(
          plannedChunkCount >= Math.min(hourCount / 24, dayCount - 1),
          "only %s chunks in %s hours",
          plannedChunkCount,
          hourCount);
      return CatalogRun.getElapsedMillis(startNanos);
    }
  }

  /** Selects {@code width} adjacent values of {@code column}, which has {@code valueCount}. */
  private TableQuery createRowQuery(
      Table table, Expression window, Column column, int valueCount, int width) {
    int first = random.nextInt(valueCount - width);
    return new TableQuery(
        table,
        expressions.createCall("and", window, createRange(column, first, first + width)),
        new ScanOutput.Rows(
            List.of(SyntheticLoads.TOWER.toReference()), List.of(), ScanOutput.NO_LIMIT));
  }

  private Expression createRange(Column column, long from, long to) {
    return expressions.createCall(
        "and",
        expressions.createCall(
            ">=", column.toReference(), new Expression.Constant(from, column.type())),
        expressions.createCall(
            "<", column.toReference(), new Expression.Constant(to, column.type())));
  }

  long getPlannedChunkCount() {
    return plannedChunkCount;
  }

  @Override
  public List<PartSynopses> loadSynopses(
      List<Part> parts, Set<Integer> columnIds, QueryContext context) {
    return manifests.loadSynopses(parts, columnIds, context);
  }

  @Override
  public ScanStream startScan(List<ScanTask> tasks, ScanOutput output, QueryContext context) {
    tasks.forEach(task -> plannedChunkCount += task.chunks().length);
    return new ScanStream() {
      @Override
      public @Nullable Partial readPartial() {
        return null;
      }

      @Override
      public void close() {}
    };
  }

  @Override
  public void close() {
    catalog.close();
    rpc.close();
  }
}
