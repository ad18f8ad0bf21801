package dev.skipline.broker;

import dev.skipline.broker.admission.Admission;
import dev.skipline.broker.admission.Permit;
import dev.skipline.broker.admission.WorkCost;
import dev.skipline.catalog.OptimisticRead;
import dev.skipline.catalog.SessionCatalog;
import dev.skipline.catalog.state.CatalogCommand;
import dev.skipline.core.error.SqlException;
import dev.skipline.core.memory.MemoryBudget;
import dev.skipline.core.schema.SchemaChange;
import dev.skipline.core.schema.TableSchema;
import dev.skipline.core.schema.User;
import dev.skipline.core.schema.WorkloadSettings;
import dev.skipline.ingest.coordinator.LoadCoordinator;
import dev.skipline.planner.database.QueryContext;
import dev.skipline.planner.database.RowDeletion;
import dev.skipline.planner.database.SessionDatabase;
import dev.skipline.planner.database.Snapshot;
import dev.skipline.planner.database.TableLoad;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The tables of one session on a broker. */
record BrokerSession(Broker broker, SessionCatalog catalog, LoadCoordinator loads)
    implements SessionDatabase {
  @Override
  public Snapshot openSnapshot(QueryContext context) {
    return broker.createSnapshot(catalog.readStateUnlessCanceled());
  }

  @Override
  public Snapshot openCachedSnapshot() {
    return broker.createSnapshot(catalog.leaseCachedState());
  }

  @Override
  public @Nullable OptimisticSnapshot openOptimisticSnapshot() {
    OptimisticRead read = catalog.startOptimisticRead();
    return read == null
        ? null
        : new OptimisticSnapshot(broker.createSnapshot(read.lease()), read.isCurrent());
  }

  @Override
  public WorkloadSettings getWorkloadSettings() {
    return broker.getWorkloadSettings();
  }

  @Override
  public Map<String, User> getCachedUsers() {
    return broker.getCachedUsers();
  }

  @Override
  public SessionDatabase openSession(Consumer<SqlException> terminateSession, MemoryBudget memory) {
    return broker.openSession(terminateSession, memory);
  }

  @Override
  public boolean supportsStaging() {
    return catalog.supportsSteps();
  }

  @Override
  public void stageChanges(long loadVersion, Runnable action) {
    catalog.stageChanges(loadVersion, action);
  }

  @Override
  public void recordCopy(TableSchema table, Snapshot snapshot) {
    catalog.recordCopy(table.id(), ((BrokerSnapshot) snapshot).lease());
  }

  @Override
  public void checkMove(TableSchema table) {
    catalog.checkMove(table.id());
  }

  @Override
  public void checkMissingName(String localName) {
    catalog.checkMissingName(localName);
  }

  @Override
  public int getStagedCount() {
    return catalog.getStepCount();
  }

  @Override
  public TableSchema getLastCreatedTable() {
    return catalog.getLastCreatedTable();
  }

  @Override
  public long commitStagedChanges(QueryContext context) {
    return catalog.commitSteps(
        commit -> loads.confirmReplicas(commit, context), context::checkCancellation);
  }

  @Override
  public void rollBackStagedChanges(int stagedCount) {
    catalog.rollBackSteps(stagedCount);
  }

  @Override
  public Map<Long, User> getTemporaryOwners() {
    return catalog.getTemporaryOwners();
  }

  @Override
  public void dropTemporaryTables() {
    catalog.dropTemporaryTables();
  }

  @Override
  public void changeSchema(SchemaChange change, QueryContext context) {
    changeSchema(new CatalogCommand.ChangeSchema(change), context);
  }

  @Override
  public Consumer<QueryContext> prepareChange(SchemaChange change, Snapshot snapshot) {
    CatalogCommand.ChangeSchema command =
        SessionCatalog.bindChange(change, ((BrokerSnapshot) snapshot).lease().getState());
    return context -> changeSchema(command, context);
  }

  private void changeSchema(CatalogCommand.ChangeSchema command, QueryContext context) {
    context.checkCancellation();
    catalog.changeSchema(command, context.listAuthorizations());
    if (command.change() instanceof SchemaChange.CreateProjection creation) {
      loads.awaitProjection(creation.tableId(), creation.projection().name(), context);
    }
  }

  @Override
  public TableLoad beginLoad(
      TableSchema table, @Nullable String loadId, List<String> replacedLoadIds) {
    return loads.beginLoad(table, loadId, replacedLoadIds);
  }

  @Override
  public Consumer<QueryContext> prepareLoadRemoval(TableSchema table, String loadId) {
    return loads.prepareLoadRemoval(table, loadId);
  }

  @Override
  public boolean awaitRelation(String name, QueryContext context) {
    return loads.awaitRelation(name, context);
  }

  @Override
  public long deleteRows(TableSchema table, RowDeletion deletion, QueryContext context) {
    Admission admission = broker.getAdmission();
    admission.checkAdmission(context);
    // The size is unknown, so the nodes' usage reports decide whether an overload refuses it.
    try (Permit _ = admission.acquirePermit(context, WorkCost.ofState(0))) {
      return loads.deleteRows(table, deletion, context);
    }
  }

  @Override
  public void discardLostFiles(TableSchema table, QueryContext context) {
    loads.discardLostFiles(table, context);
  }

  @Override
  public void restoreRemoval(long removalId, QueryContext context) {
    loads.restoreRemoval(removalId, context);
  }
}
