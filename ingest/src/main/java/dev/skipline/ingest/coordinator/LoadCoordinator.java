package dev.skipline.ingest.coordinator;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Lists;
import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import dev.skipline.catalog.CatalogClient;
import dev.skipline.catalog.CatalogLease;
import dev.skipline.catalog.SessionCatalog;
import dev.skipline.catalog.state.CatalogState;
import dev.skipline.catalog.state.Commit;
import dev.skipline.catalog.state.LoadRecord;
import dev.skipline.catalog.state.Removal;
import dev.skipline.catalog.state.StorageNodeInfo;
import dev.skipline.core.error.SqlException;
import dev.skipline.core.error.SqlState;
import dev.skipline.core.expression.Expression;
import dev.skipline.core.memory.MemoryBudget;
import dev.skipline.core.schema.Column;
import dev.skipline.core.schema.Projection;
import dev.skipline.core.schema.SchemaChange;
import dev.skipline.core.schema.TableSchema;
import dev.skipline.ingest.rewrite.Backfill;
import dev.skipline.ingest.rewrite.ColumnConverter;
import dev.skipline.ingest.rewrite.Resorter;
import dev.skipline.ingest.rewrite.Retention;
import dev.skipline.ingest.rewrite.RowDeleter;
import dev.skipline.ingest.worker.SplitUploader;
import dev.skipline.ingest.worker.WriteJob;
import dev.skipline.ingest.worker.WriteProtocol;
import dev.skipline.planner.database.QueryContext;
import dev.skipline.planner.database.RowSelector;
import dev.skipline.planner.database.TableLoad;
import dev.skipline.rpc.Empty;
import dev.skipline.rpc.NodeAddress;
import dev.skipline.rpc.RpcClient;
import dev.skipline.rpc.RpcServer;
import dev.skipline.storage.part.Part;
import dev.skipline.storage.part.Table;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A broker's entry point for everything that writes rows. Thread-safe. */
public final class LoadCoordinator {
  private static final Logger LOGGER = LoggerFactory.getLogger(LoadCoordinator.class);

  /** An input's buffers take about 8 MiB, so inputs together take at most a quarter of the heap. */
  private static final int MAX_CONCURRENT_INPUTS =
      Math.clamp(Runtime.getRuntime().maxMemory() >> 25, 8, 256);

  private static final Duration RELOCATION_TIMEOUT = Duration.ofMinutes(30);
  private static final int MAX_LOAD_ID_LENGTH = 1024;
  private static final int MAX_COMMIT_ATTEMPTS = 3;
  private static final Duration LOCK_TIMEOUT = Duration.ofSeconds(30);

  final SessionCatalog catalog;
  final RpcClient client;
  final NodeAddress address;
  final Map<Long, SplitUploader> uploaders;
  final Path scratchDirectory;
  final Semaphore inputPermits;

  /**
   * Empties {@code scratchDirectory}, which nothing else may use.
   *
   * @param address the broker's advertised address, at which {@code server} listens
   */
  public LoadCoordinator(
      CatalogClient catalog,
      RpcClient client,
      RpcServer server,
      NodeAddress address,
      Path scratchDirectory)
      throws IOException {
    this.catalog = new SessionCatalog(catalog);
    uploaders = new ConcurrentHashMap<>();
    inputPermits = new Semaphore(MAX_CONCURRENT_INPUTS, true);
    this.client = client;
    this.address = address;
    server.registerBlocking(WriteProtocol.RELOCATE, this::relocateLocalRuns);
    this.scratchDirectory = Files.createDirectories(scratchDirectory);
    MoreFiles.deleteDirectoryContents(scratchDirectory, RecursiveDeleteOption.ALLOW_INSECURE);
  }

  private LoadCoordinator(LoadCoordinator shared, SessionCatalog catalog) {
    this.catalog = catalog;
    client = shared.client;
    uploaders = shared.uploaders;
    address = shared.address;
    scratchDirectory = shared.scratchDirectory;
    inputPermits = shared.inputPermits;
  }

  /**
   * Returns a coordinator that writes through {@code sessionCatalog}, within the limits of this
   * one.
   */
  public LoadCoordinator forSession(SessionCatalog sessionCatalog) {
    return new LoadCoordinator(this, sessionCatalog);
  }

  /** See {@link SessionDatabase#commitStaged}. */
  public long commitStaged(QueryContext context) {
    for (int attempt = 1; ; attempt++) {
      try {
        return catalog.commitSteps(commit ->
            WriteJob.confirmReplicas(
                catalog, client, commit, requireNonNull(commit.confirmedPosition()), context));
      } catch (SqlException failure) {
        // A storage node may have restarted between its confirmation and the commit.
        if (failure.getState() != SqlState.SERIALIZATION_FAILURE
            || attempt == MAX_COMMIT_ATTEMPTS) {
          throw failure;
        }
      }
    }
  }

  /** See {@link SessionDatabase#convertColumn}. */
  public void convertColumn(
      TableSchema table, int columnId, Expression value, QueryContext context) {
    lockTable(table, context);
    catalog.stageChanges(() ->
        new ColumnConverter(catalog, client, context).convertColumn(table.id(), columnId, value));
  }

  /** See {@link SessionDatabase#lockTable}. */
  public void lockTable(TableSchema table, QueryContext context) {
    long deadlineNanos = System.nanoTime() + LOCK_TIMEOUT.toNanos();
    for (int attempt = 1; !table.isTemporary() && !catalog.tryLockTable(table.id()); attempt++) {
      // Only a transaction that holds another lock can be in a deadlock.
      if (catalog.holdsOtherLock(table.id()) && System.nanoTime() - deadlineNanos > 0) {
        throw SqlException.of(
            SqlState.SERIALIZATION_FAILURE,
            "another transaction has locked table \"%s\" for over %d s, possibly in a deadlock; repeat this transaction",
            table.name(),
            LOCK_TIMEOUT.toSeconds());
      }
      context.awaitResult(
          new CompletableFuture<Empty>()
              .completeOnTimeout(
                  Empty.INSTANCE, Math.min(200, 10L * attempt), TimeUnit.MILLISECONDS));
    }
  }

  /** See {@link SessionDatabase#deleteRows}. The caller must hold a lease on {@code state}. */
  public long deleteRows(
      CatalogState state, long tableId, RowSelector selector, QueryContext context) {
    try (WriteJob job = new WriteJob(catalog, client, tableId, false)) {
      RowDeleter deleter = new RowDeleter(job, client, state, context);
      Map<Integer, List<Part>> candidates = deleter.findCandidates(selector.filter());
      catalog.narrowLock(tableId, candidates.keySet());
      Commit commit = deleter.prepareCommit(candidates, selector);
      if (commit == null) {
        return 0;
      }
      catalog.stageChanges(() -> job.commitWrite(commit, context));
      return requireNonNull(commit.deletion()).rowCount();
    }
  }

  /** See {@link SessionDatabase#setClusterColumns}. */
  public void setClusterColumns(TableSchema table, List<Integer> columnIds, QueryContext context) {
    List<SchemaChange> changes =
        new ArrayList<>(List.of(new SchemaChange.SetClusterColumns(table.id(), columnIds)));
    for (Projection projection : table.projections()) {
      if (projection instanceof Projection.Index) {
        changes.addFirst(new SchemaChange.DropProjection(table.id(), projection.id()));
        changes.add(new SchemaChange.CreateProjection(table.id(), projection));
      }
    }
    catalog.changeSchema(new SchemaChange.ChangeAll(changes));
    Resorter.resortTable(catalog, client, table.id(), context);
  }

  /** See {@link SessionDatabase#beginLoad}. */
  public TableLoad beginLoad(
      TableSchema table, @Nullable String loadId, List<String> replacedLoadIds) {
    if (loadId != null && loadId.length() > MAX_LOAD_ID_LENGTH) {
      throw SqlException.of(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          "a load ID may have at most %d characters",
          MAX_LOAD_ID_LENGTH);
    }
    if (loadId != null && catalog.getClient().getCachedState().findTable(table.id()) != null) {
      new LossRecovery(catalog.getClient(), client, table.id()).prepareResend(loadId);
    }
    WriteJob job = new WriteJob(catalog, client, table.id(), false);
    try {
      checkColumnsRemain(table, job.getSchema());
      new LoadIsolator(catalog, client, job).reserveLoads(replacedLoadIds, false);
    } catch (SqlException failure) {
      job.close();
      throw failure;
    }
    return new DistributedLoad(this, job, loadId, replacedLoadIds);
  }

  /** A write ignores the values of a column that its schema lacks. */
  private static void checkColumnsRemain(TableSchema bound, TableSchema current) {
    if (!Set.copyOf(Lists.transform(current.columns(), Column::id))
        .containsAll(Lists.transform(bound.columns(), Column::id))) {
      throw SqlException.of(
          SqlState.SERIALIZATION_FAILURE,
          "a column of table \"%s\" was dropped or converted concurrently; repeat the transaction",
          current.name());
    }
  }

  List<WriteProtocol.RunLocation> relocateRuns(
      NodeAddress broker, WriteProtocol.RelocateRequest request) {
    return (uploaders.containsKey(request.writeId())
            ? relocateLocalRuns(request)
            : client.callBlocking(broker, WriteProtocol.RELOCATE, request, RELOCATION_TIMEOUT))
        .runs();
  }

  private WriteProtocol.Relocation relocateLocalRuns(WriteProtocol.RelocateRequest request) {
    SplitUploader uploader = uploaders.get(request.writeId());
    StorageNodeInfo node =
        catalog.getCachedState().nodes().values().stream()
            .filter(candidate -> candidate.address().equals(request.lostNode()))
            .max(Comparator.comparingInt(StorageNodeInfo::id))
            .orElse(null);
    if (uploader == null || node == null) {
      throw SqlException.of(
          SqlState.CLUSTER_UNAVAILABLE,
          "write %d has ended, or node %s has left",
          request.writeId(),
          request.lostNode());
    }
    // Closing the write ends the sorts.
    QueryContext context = new QueryContext(false, false, new MemoryBudget("relocation", 0, null));
    return new WriteProtocol.Relocation(uploader.relocateRuns(node, context));
  }

  /** See {@link SessionDatabase#removeLoad}. */
  public void removeLoad(TableSchema table, String loadId, QueryContext context) {
    try (WriteJob job = new WriteJob(catalog, client, table.id(), false)) {
      new LoadIsolator(catalog, client, job).isolateLoads(List.of(loadId), context);
      new LoadCommitter(catalog, job, context).removeLoad(loadId);
    }
  }

  /** See {@link SessionDatabase#discardLostFiles}. */
  public void discardLostFiles(TableSchema table, QueryContext context) {
    new LossRecovery(catalog.getClient(), client, table.id()).discardLostFiles(context);
  }

  /** See {@link SessionDatabase#restoreRemoval}. */
  public void restoreRemoval(long removalId, QueryContext context) {
    Removal removal;
    List<String> successorIds;
    try (CatalogLease lease = catalog.readState()) {
      removal = lease.getState().retained().getRemoval(removalId);
      checkRestorable(removal, lease.getState());
      successorIds = Lists.transform(removal.listSuccessors(lease.getState()), LoadRecord::loadId);
    }
    if (removal.kind() == Removal.Kind.DROP_TABLE) {
      catalog.changeSchema(new SchemaChange.RestoreTable(removalId));
      return;
    }
    try (WriteJob job = new WriteJob(catalog, client, removal.schema().id(), false)) {
      new LoadIsolator(catalog, client, job).isolateLoads(successorIds, context);
      new LoadCommitter(catalog, job, context).restoreRemoval(removalId);
    }
  }

  private static void checkRestorable(Removal removal, CatalogState state) {
    Table table = state.findTable(removal.schema().id());
    if (table == null) {
      if (removal.kind() != Removal.Kind.DROP_TABLE) {
        throw SqlException.of(
            SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
            "table \"%s\" of removal %d was dropped; restore the table first",
            removal.schema().name(),
            removal.id());
      }
      return;
    }
    int retentionDays = table.schema().retentionDays();
    if (!removal.schema().notNullColumnIds().containsAll(table.schema().notNullColumnIds())) {
      throw SqlException.of(
          SqlState.NOT_NULL_VIOLATION,
          "the rows of removal %d lack a NOT NULL column that was added later",
          removal.id());
    }
    if (removal.kind() == Removal.Kind.RETENTION
        && state.retained().listParts(removal).stream()
            .allMatch(part -> Retention.hasExpired(table.schema(), part))) {
      throw SqlException.of(
          SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
          "retention_days = %d would remove the rows of removal %d again; raise it first",
          retentionDays,
          removal.id());
    }
  }

  /** Builds a new projection over the table's rows. If that fails, it drops the projection. */
  public void awaitProjection(long tableId, String projectionName, QueryContext context) {
    int projectionId;
    try (CatalogLease lease = catalog.readState()) {
      projectionId =
          lease.getState().getTable(tableId).schema().projections().stream()
              .filter(projection -> projection.name().equals(projectionName))
              .findFirst()
              .orElseThrow(() ->
                  SqlException.of(SqlState.UNDEFINED_OBJECT, "\"%s\" was dropped", projectionName))
              .id();
    }
    try {
      Backfill.buildProjection(catalog, client, tableId, projectionId, true, context);
    } catch (SqlException failure) {
      try {
        catalog.changeSchema(new SchemaChange.DropProjection(tableId, projectionId));
      } catch (SqlException dropFailure) {
        LOGGER.info("Cannot drop the incomplete {}: {}", projectionName, dropFailure.getMessage());
      }
      throw failure;
    }
  }
}
