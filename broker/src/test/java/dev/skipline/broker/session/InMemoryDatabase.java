package dev.skipline.broker.session;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Splitter;
import com.google.common.collect.Lists;
import dev.skipline.core.error.SqlException;
import dev.skipline.core.expression.Expression;
import dev.skipline.core.expression.ExpressionEvaluator;
import dev.skipline.core.memory.MemoryBudget;
import dev.skipline.core.schema.Column;
import dev.skipline.core.schema.Projection;
import dev.skipline.core.schema.SchemaChange;
import dev.skipline.core.schema.TableSchema;
import dev.skipline.core.schema.User;
import dev.skipline.core.schema.WorkloadSettings;
import dev.skipline.core.type.DataType;
import dev.skipline.core.type.TextFormat;
import dev.skipline.core.vector.Batch;
import dev.skipline.core.vector.BatchCursor;
import dev.skipline.core.vector.Vector;
import dev.skipline.engine.aggregate.Aggregator;
import dev.skipline.engine.operator.RowCollector;
import dev.skipline.engine.plan.ScanOutput;
import dev.skipline.engine.sort.Sorter;
import dev.skipline.engine.vector.Vectors;
import dev.skipline.planner.database.QueryContext;
import dev.skipline.planner.database.RowDeletion;
import dev.skipline.planner.database.SessionDatabase;
import dev.skipline.planner.database.Snapshot;
import dev.skipline.planner.database.TableLoad;
import dev.skipline.planner.database.TableQuery;
import dev.skipline.storage.part.FileId;
import dev.skipline.storage.part.Part;
import dev.skipline.storage.part.PartSet;
import dev.skipline.storage.part.StoredFile;
import dev.skipline.storage.part.Table;
import java.io.ByteArrayInputStream;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** A database in this process that scans every row and records the table queries it receives. */
final class InMemoryDatabase implements SessionDatabase {
  static final User ADMIN = new User("admin", 0, "", Set.of(User.Privilege.ADMIN));

  final List<TableQuery> queries = new CopyOnWriteArrayList<>();
  final List<String> committedLoadIds = new ArrayList<>();
  final AtomicInteger openResourceCount = new AtomicInteger();

  /** The outcome of optimistic snapshots; null to open none. */
  @Nullable CompletableFuture<Boolean> validation;

  Runnable queryListener = () -> {};

  private final Map<String, Table> tables = new HashMap<>();
  private final Map<String, List<Batch>> batchesByTable = new HashMap<>();

  @Override
  public WorkloadSettings getWorkloadSettings() {
    return WorkloadSettings.EMPTY;
  }

  @Override
  public Snapshot openSnapshot(QueryContext context) {
    return openCachedSnapshot();
  }

  @Override
  public @Nullable OptimisticSnapshot openOptimisticSnapshot() {
    return validation == null ? null : new OptimisticSnapshot(openCachedSnapshot(), validation);
  }

  @Override
  public Snapshot openCachedSnapshot() {
    openResourceCount.incrementAndGet();
    return new Snapshot() {
      @Override
      public long getLoadVersion() {
        return committedLoadIds.size();
      }

      @Override
      public Map<String, Table> getTables() {
        return tables;
      }

      @Override
      public Map<String, User> getUsers() {
        return Map.of(ADMIN.name(), ADMIN);
      }

      @Override
      public BatchCursor executeQuery(TableQuery query, QueryContext queryContext) {
        queries.add(query);
        queryListener.run();
        return BatchCursor.of(scanTable(query, queryContext.getMemory()));
      }

      @Override
      public List<String> explainQuery(TableQuery query, QueryContext queryContext) {
        return List.of();
      }

      @Override
      public void close() {
        openResourceCount.decrementAndGet();
      }
    };
  }

  private List<Batch> scanTable(TableQuery query, MemoryBudget memory) {
    List<Batch> matches = new ArrayList<>();
    for (Batch batch : batchesByTable.get(query.table().schema().name())) {
      Vector passes = evaluateAll(List.of(query.predicate()), batch).getColumn(0);
      int[] rows =
          IntStream.range(0, batch.rowCount())
              .filter(row -> Objects.equals(passes.getValue(row), 1L))
              .toArray();
      matches.add(batch.selectRows(rows, rows.length));
    }
    if (query.output() instanceof ScanOutput.Rows rows) {
      if (rows.limit() == ScanOutput.NO_LIMIT) {
        return matches.stream().map(batch -> evaluateAll(rows.columns(), batch)).toList();
      }
      Sorter sorter =
          new Sorter(Vectors.getTypes(rows.columns()), rows.order(), rows.limit(), memory);
      matches.forEach(batch -> sorter.addBatch(evaluateAll(rows.columns(), batch)));
      return sorter.buildBatches();
    }
    Aggregator aggregator = new Aggregator((ScanOutput.Groups) query.output(), memory);
    matches.forEach(batch -> aggregator.addInput(id -> batch.getColumn(id - 1), batch.rowCount()));
    return aggregator.buildFinalBatches();
  }

  private static Batch evaluateAll(List<Expression> expressions, Batch batch) {
    return new Batch(
        batch.rowCount(),
        expressions.stream()
            .map(each ->
                ExpressionEvaluator.evaluate(each, id -> batch.getColumn(id - 1), batch.rowCount()))
            .toList());
  }

  @Override
  public void changeSchema(SchemaChange change, QueryContext context) {
    TableSchema table = ((SchemaChange.CreateTable) change).table();
    TableSchema schema =
        new TableSchema(
            tables.size(), table.name(), 0, table.columns(), null, List.of(), List.of(), 0);
    tables.put(table.name(), new Table(schema, Map.of()));
    batchesByTable.put(table.name(), new ArrayList<>());
  }

  void dropTables() {
    tables.clear();
    batchesByTable.clear();
  }

  /** Declares {@code rollup} as the only projection of a table. No scan reads it. */
  void declareRollup(String tableName, Projection.Rollup rollup) {
    Table table = tables.get(tableName);
    TableSchema schema =
        new TableSchema(
            table.schema().id(),
            tableName,
            0,
            table.schema().columns(),
            null,
            List.of(),
            List.of(rollup),
            0);
    tables.put(
        tableName,
        new Table(schema, Map.of(Projection.BASE_ID, table.getParts(Projection.BASE_ID))));
  }

  /** Loads unquoted comma-separated values, where an empty one is NULL. */
  @Override
  public TableLoad beginLoad(TableSchema table, String loadId, List<String> replacedLoadIds) {
    openResourceCount.incrementAndGet();
    List<DataType> types = Lists.transform(table.columns(), Column::type);
    List<List<Object>> rows = new ArrayList<>();
    return new TableLoad() {
      @Override
      public long appendRows(BatchCursor cursor, List<Column> columns, QueryContext context) {
        throw new UnsupportedOperationException("appendRows");
      }

      @Override
      public long appendInput(
          InputStream input,
          List<Column> columns,
          Map<String, String> options,
          QueryContext context) {
        List<String> lines =
            new String(((ByteArrayInputStream) input).readAllBytes(), UTF_8).lines().toList();
        for (String line : lines) {
          List<Object> row = new ArrayList<>();
          for (String field : Splitter.on(',').split(line)) {
            row.add(
                field.isEmpty() ? null : TextFormat.UTC.parseValue(types.get(row.size()), field));
          }
          rows.add(row);
        }
        return lines.size();
      }

      @Override
      public long commit(QueryContext context) {
        addRows(table, RowCollector.buildBatch(types, rows));
        committedLoadIds.add(loadId);
        return committedLoadIds.size();
      }

      @Override
      public void close() {
        openResourceCount.decrementAndGet();
      }
    };
  }

  private void addRows(TableSchema table, Batch rows) {
    batchesByTable.get(table.name()).add(rows);
    StoredFile manifest = new StoredFile(new FileId(committedLoadIds.size(), 0), 0, 0, List.of());
    Part part =
        new Part(
            Projection.BASE_ID,
            Part.NO_DAY,
            0,
            0,
            rows.rowCount(),
            1,
            List.of(),
            manifest,
            List.of());
    PartSet parts =
        tables
            .get(table.name())
            .getParts(Projection.BASE_ID)
            .replaceParts(List.of(), List.of(part));
    tables.put(table.name(), new Table(table, Map.of(Projection.BASE_ID, parts)));
  }

  @Override
  public long deleteRows(TableSchema table, RowDeletion deletion, QueryContext context) {
    throw new UnsupportedOperationException("deleteRows");
  }

  @Override
  public void discardLostFiles(TableSchema table, QueryContext context) {
    throw new UnsupportedOperationException("discardLostFiles");
  }

  @Override
  public Consumer<QueryContext> prepareLoadRemoval(TableSchema table, String loadId) {
    throw new UnsupportedOperationException("prepareLoadRemoval");
  }

  @Override
  public boolean awaitRelation(String name, QueryContext context) {
    return tables.containsKey(name);
  }

  @Override
  public void restoreRemoval(long removalId, QueryContext context) {
    throw new UnsupportedOperationException("restoreRemoval");
  }

  @Override
  public Map<String, User> getCachedUsers() {
    return Map.of(ADMIN.name(), ADMIN);
  }

  @Override
  public SessionDatabase openSession(Consumer<SqlException> terminateSession, MemoryBudget memory) {
    return this;
  }

  /** Acts like a cluster whose upgrade has not ended. */
  @Override
  public boolean supportsStaging() {
    return false;
  }

  @Override
  public int getStagedCount() {
    return 0;
  }

  @Override
  public void rollBackStagedChanges(int stagedCount) {}

  @Override
  public void dropTemporaryTables() {}

  @Override
  public void stageChanges(long loadVersion, Runnable action) {
    throw new UnsupportedOperationException("stageChanges");
  }

  @Override
  public void checkMove(TableSchema table) {
    throw new UnsupportedOperationException("checkMove");
  }

  @Override
  public void checkMissingName(String localName) {}

  @Override
  public void recordCopy(TableSchema table, Snapshot snapshot) {
    throw new UnsupportedOperationException("recordCopy");
  }

  @Override
  public TableSchema getLastCreatedTable() {
    throw new UnsupportedOperationException("getLastCreatedTable");
  }

  @Override
  public long commitStagedChanges(QueryContext context) {
    throw new UnsupportedOperationException("commitStagedChanges");
  }
}
