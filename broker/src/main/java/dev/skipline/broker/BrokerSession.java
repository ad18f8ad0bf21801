package dev.skipline.broker;

import dev.skipline.catalog.CatalogLease;
import dev.skipline.catalog.SessionCatalog;
import dev.skipline.core.expression.Expression;
import dev.skipline.core.schema.SchemaChange;
import dev.skipline.core.schema.TableSchema;
import dev.skipline.ingest.coordinator.LoadCoordinator;
import dev.skipline.planner.database.QueryContext;
import dev.skipline.planner.database.RowSelector;
import dev.skipline.planner.database.SessionDatabase;
import dev.skipline.planner.database.Snapshot;
import dev.skipline.planner.database.TableLoad;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The tables of one session on a broker. */
record BrokerSession(
    SessionCatalog catalog, LoadCoordinator loads, Function<CatalogLease, Snapshot> createSnapshot)
    implements SessionDatabase {
  @Override
  public Snapshot openSnapshot(QueryContext context) {
    return createSnapshot.apply(catalog.readState());
  }

  @Override
  public void stageChanges(Runnable action) {
    catalog.stageChanges(action);
  }

  @Override
  public int getStagedCount() {
    return catalog.getStepCount();
  }

  @Override
  public long commitStaged(QueryContext context) {
    return loads.commitStaged(context);
  }

  @Override
  public void rollBackStaged(int stagedCount) {
    catalog.rollBackSteps(stagedCount);
  }

  @Override
  public void lockTable(TableSchema table, QueryContext context) {
    loads.lockTable(table, context);
  }

  @Override
  public long deleteRows(
      Snapshot snapshot, TableSchema table, RowSelector selector, QueryContext context) {
    return loads.deleteRows(
        ((BrokerSnapshot) snapshot).lease().getState(), table.id(), selector, context);
  }

  @Override
  public void convertColumn(
      TableSchema table, int columnId, Expression value, QueryContext context) {
    loads.convertColumn(table, columnId, value, context);
  }

  @Override
  public void setClusterColumns(TableSchema table, List<Integer> columnIds, QueryContext context) {
    loads.setClusterColumns(table, columnIds, context);
  }

  @Override
  public void changeSchema(SchemaChange change, QueryContext context) {
    catalog.changeSchema(change);
    if (change instanceof SchemaChange.CreateProjection creation) {
      loads.awaitProjection(creation.tableId(), creation.projection().name(), context);
    }
  }

  @Override
  public TableLoad beginLoad(
      TableSchema table, @Nullable String loadId, List<String> replacedLoadIds) {
    return loads.beginLoad(table, loadId, replacedLoadIds);
  }

  @Override
  public void removeLoad(TableSchema table, String loadId, QueryContext context) {
    loads.removeLoad(table, loadId, context);
  }

  @Override
  public void discardLostFiles(TableSchema table, QueryContext context) {
    loads.discardLostFiles(table, context);
  }

  @Override
  public void restoreRemoval(long removalId, QueryContext context) {
    loads.restoreRemoval(removalId, context);
  }

  @Override
  public void close() {
    catalog.close();
  }
}
