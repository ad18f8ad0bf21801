package dev.skipline.ingest.coordinator;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Lists;
import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import dev.skipline.catalog.Catalog;
import dev.skipline.catalog.CatalogLease;
import dev.skipline.catalog.files.FileProtocol;
import dev.skipline.catalog.placement.PlacementInput;
import dev.skipline.catalog.state.CatalogCommand;
import dev.skipline.catalog.state.CatalogState;
import dev.skipline.catalog.state.Commit;
import dev.skipline.catalog.state.LoadRecord;
import dev.skipline.catalog.state.Removal;
import dev.skipline.catalog.state.StorageNodeInfo;
import dev.skipline.core.error.SqlException;
import dev.skipline.core.error.SqlState;
import dev.skipline.core.memory.MemoryBudget;
import dev.skipline.core.schema.ColumnHistory;
import dev.skipline.core.schema.Projection;
import dev.skipline.core.schema.SchemaChange;
import dev.skipline.core.schema.TableSchema;
import dev.skipline.ingest.rewrite.Backfill;
import dev.skipline.ingest.rewrite.Retention;
import dev.skipline.ingest.worker.SplitUploader;
import dev.skipline.ingest.worker.WriteJob;
import dev.skipline.ingest.worker.WriteProtocol;
import dev.skipline.planner.database.QueryContext;
import dev.skipline.planner.database.RowDeletion;
import dev.skipline.planner.database.SessionDatabase;
import dev.skipline.planner.database.TableLoad;
import dev.skipline.rpc.Empty;
import dev.skipline.rpc.NodeAddress;
import dev.skipline.rpc.RpcClient;
import dev.skipline.rpc.RpcMethod;
import dev.skipline.rpc.RpcServer;
import dev.skipline.storage.part.Part;
import dev.skipline.storage.part.Table;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A broker's entry point for everything that writes rows. Thread-safe. */
public final class LoadCoordinator {

  /** An input's buffers take about 8 MiB, so inputs together take at most a quarter of the heap. */
  private static final int MAX_CONCURRENT_INPUTS =
      Math.clamp(Runtime.getRuntime().maxMemory() >> 25, 8, 256);

  private static final Duration RELOCATION_TIMEOUT = Duration.ofMinutes(30);
  private static final int MAX_LOAD_ID_LENGTH = 1024;
  private static final long BUILD_POLL_MILLIS = 100;

  final Catalog catalog;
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
      Catalog catalog,
      RpcClient client,
      RpcServer server,
      NodeAddress address,
      Path scratchDirectory)
      throws IOException {
    this.catalog = catalog;
    uploaders = new ConcurrentHashMap<>();
    inputPermits = new Semaphore(MAX_CONCURRENT_INPUTS, true);
    this.client = client;
    this.address = address;
    server.registerBlocking(WriteProtocol.RELOCATE, this::relocateLocalRuns);
    // A storage node that reaches none of its peers has no other relay.
    client
        .getRelayRouter()
        .serveRelays(
            server,
            address,
            List.of(
                RpcMethod.PING,
                WriteProtocol.FETCH,
                WriteProtocol.CHECKSUM,
                FileProtocol.WRITE,
                FileProtocol.CHECK));
    this.scratchDirectory = Files.createDirectories(scratchDirectory);
    MoreFiles.deleteDirectoryContents(scratchDirectory, RecursiveDeleteOption.ALLOW_INSECURE);
  }

  private LoadCoordinator(LoadCoordinator shared, Catalog catalog) {
    this.catalog = catalog;
    client = shared.client;
    address = shared.address;
    uploaders = shared.uploaders;
    scratchDirectory = shared.scratchDirectory;
    inputPermits = shared.inputPermits;
  }

  /**
   * Returns a coordinator with the same resources, which reads and commits through {@code view}.
   */
  public LoadCoordinator withCatalog(Catalog view) {
    return new LoadCoordinator(this, view);
  }

  /** Returns a staged commit whose new files are still on their replicas. */
  public Commit confirmReplicas(Commit commit, QueryContext context) {
    return WriteJob.confirmReplicas(
        catalog, client, commit, requireNonNull(commit.confirmedPosition()), context);
  }

  /** See {@link SessionDatabase#beginLoad}. */
  public TableLoad beginLoad(
      TableSchema table, @Nullable String loadId, List<String> replacedLoadIds) {
    replacedLoadIds.forEach(LoadCoordinator::checkLoadId);
    RemovalTargets replacedLoads =
        RemovalTargets.resolveIds(catalog.getCachedState(), table.id(), replacedLoadIds);
    if (loadId != null) {
      checkLoadId(loadId);
      LegacyLoadIds.checkNotLoaded(
          loadId, replacedLoadIds, catalog.getCachedState().getLoads(table.id()));
      new LossRecovery(catalog, client, table.id()).prepareResend(loadId);
    }
    PlacementInput.checkAcceptsFiles(catalog.getCachedState());
    WriteJob job = new WriteJob(catalog, client, table.id(), false);
    try {
      new LoadIsolator(catalog, client, job).reserveLoads(replacedLoads.listLoadNumbers(), false);
    } catch (SqlException failure) {
      job.close();
      throw failure;
    }
    return new BufferedLoad(new DistributedLoad(this, job, loadId, replacedLoads), job.getSchema());
  }

  private static void checkLoadId(String loadId) {
    if (loadId.length() > MAX_LOAD_ID_LENGTH) {
      throw SqlException.of(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          "a load ID may have at most %d characters",
          MAX_LOAD_ID_LENGTH);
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

  /** See {@link SessionDatabase#prepareLoadRemoval}. */
  public Consumer<QueryContext> prepareLoadRemoval(TableSchema table, String loadId) {
    checkLoadId(loadId);
    RemovalTargets targets =
        RemovalTargets.resolveIds(catalog.getCachedState(), table.id(), List.of(loadId));
    return context -> {
      try (WriteJob job = new WriteJob(catalog, client, table.id(), false)) {
        new LoadIsolator(catalog, client, job).isolateLoads(targets, context);
        new LoadCommitter(catalog, job, context).removeLoads(targets);
      }
    };
  }

  /** See {@link SessionDatabase#deleteRows}. */
  public long deleteRows(TableSchema table, RowDeletion deletion, QueryContext context) {
    try (WriteJob job = new WriteJob(catalog, client, table.id(), false)) {
      return new DeleteCommitter(catalog, job, deletion, context).deleteRows();
    }
  }

  /** See {@link SessionDatabase#discardLostFiles}. */
  public void discardLostFiles(TableSchema table, QueryContext context) {
    new LossRecovery(catalog, client, table.id()).discardLostFiles(context);
  }

  /** See {@link SessionDatabase#restoreRemoval}. */
  public void restoreRemoval(long removalId, QueryContext context) {
    Removal removal;
    RemovalTargets successors;
    Set<Long> joinedLoads;
    try (CatalogLease lease = catalog.readState()) {
      removal = lease.getState().retained().getRemoval(removalId);
      checkRestorable(removal, lease.getState());
      joinedLoads =
          removal.kind().dividesDays()
              ? Part.collectLoadNumbers(lease.getState().retained().listParts(removal))
              : Set.of();
      successors =
          RemovalTargets.resolveIds(
              lease.getState(),
              removal.schema().id(),
              Lists.transform(removal.listSuccessors(lease.getState()), LoadRecord::loadId));
    }
    if (removal.kind() == Removal.Kind.DROP_TABLE || removal.kind() == Removal.Kind.DROP_COLUMN) {
      context.checkCancellation();
      catalog.changeSchema(
          removal.kind() == Removal.Kind.DROP_TABLE
              ? new SchemaChange.RestoreTable(removalId)
              : new SchemaChange.RestoreColumn(removalId),
          context.listAuthorizations());
      return;
    }
    try (WriteJob job = new WriteJob(catalog, client, removal.schema().id(), false)) {
      new LoadIsolator(catalog, client, job).isolateLoads(successors, joinedLoads, context);
      new LoadCommitter(catalog, job, context).restoreRemoval(removalId, successors);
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

  /**
   * Builds a new projection over the table's rows. It throws only if the projection is dropped, or
   * with STATEMENT_COMPLETION_UNKNOWN.
   */
  public void awaitProjection(long tableId, String projectionName, QueryContext context) {
    if (catalog.stagesChanges(tableId)) {
      // The rollback after a failure drops the projection.
      Backfill.buildProjection(
          catalog,
          client,
          tableId,
          getProjectionId(catalog.getCachedState(), tableId, projectionName),
          true,
          context);
      return;
    }
    CatalogState state = readStateOfBuild(projectionName);
    int projectionId = getProjectionId(state, tableId, projectionName);
    while (true) {
      try {
        Backfill.buildProjection(catalog, client, tableId, projectionId, true, context);
        return;
      } catch (RuntimeException failure) {
        if (abortProjection(tableId, projectionId, projectionName, failure)) {
          return;
        }
        CatalogState latest = catalog.getCachedState();
        Projection successor = findSuccessor(state.getTable(tableId), projectionId, latest);
        if (successor == null) {
          throw failure;
        }
        state = latest;
        projectionId = successor.id();
      }
    }
  }

  private CatalogState readStateOfBuild(String projectionName) {
    try (CatalogLease lease = catalog.readState()) {
      return lease.getState();
    } catch (SqlException failure) {
      throw createUnknownOutcomeError(projectionName, failure);
    }
  }

  /**
   * Drops the projection after the {@code failure} of its build, unless it is ready, since other
   * statements may then have reported that it exists. Returns whether it is ready.
   */
  private boolean abortProjection(
      long tableId, int projectionId, String projectionName, RuntimeException failure) {
    try {
      return catalog.submitCommand(new CatalogCommand.AbortProjection(tableId, projectionId)) == 1;
    } catch (SqlException abortFailure) {
      if (abortFailure.getState() != SqlState.UNDEFINED_OBJECT
          && abortFailure.getState() != SqlState.UNDEFINED_TABLE) {
        throw createUnknownOutcomeError(projectionName, SqlException.from(failure));
      }
      // A successor may be newer than the cached state.
      var _ = readStateOfBuild(projectionName);
      return false;
    }
  }

  /** Returns the index with which a change of the cluster columns has replaced one, or null. */
  private static @Nullable Projection findSuccessor(
      Table original, int projectionId, CatalogState state) {
    Table table = state.findTable(original.schema().id());
    if (table == null
        || getFirstClusteredWriteId(table) == getFirstClusteredWriteId(original)
        || !(original.findProjection(projectionId) instanceof Projection.Index replaced)) {
      return null;
    }
    return table.schema().projections().stream()
        .filter(projection ->
            projection.id() != projectionId
                && projection instanceof Projection.Index index
                && index.name().equals(replaced.name())
                && index.keyColumnIds().equals(replaced.keyColumnIds())
                && index.includedColumnIds().equals(replaced.includedColumnIds()))
        .findFirst()
        .orElse(null);
  }

  private static long getFirstClusteredWriteId(Table table) {
    ColumnHistory history = table.schema().history();
    return history == null ? 0 : history.firstClusteredWriteId();
  }

  private static int getProjectionId(CatalogState state, long tableId, String projectionName) {
    return state.getTable(tableId).schema().projections().stream()
        .filter(projection -> projection.name().equals(projectionName))
        .findFirst()
        .orElseThrow(
            () -> SqlException.of(SqlState.UNDEFINED_OBJECT, "\"%s\" was dropped", projectionName))
        .id();
  }

  private static SqlException createUnknownOutcomeError(String projectionName, SqlException cause) {
    return new SqlException(
        SqlState.STATEMENT_COMPLETION_UNKNOWN,
        "\"%s\" may or may not be completed in the background: %s"
            .formatted(projectionName, cause.getMessage()),
        cause);
  }

  /** See {@link SessionDatabase#awaitRelation}. */
  public boolean awaitRelation(String name, QueryContext context) {
    while (true) {
      try (CatalogLease lease = catalog.readState()) {
        Map<String, Table> tables = lease.getState().tables();
        Optional<Projection> projection =
            tables.values().stream()
                .flatMap(table -> table.schema().projections().stream())
                .filter(candidate -> candidate.name().equals(name))
                .findFirst();
        if (projection.isEmpty() || projection.get().ready()) {
          return projection.isPresent()
              || tables.containsKey(name)
              || lease.getState().namespace().views().containsKey(name);
        }
      }
      context.awaitResult(
          new CompletableFuture<Empty>()
              .completeOnTimeout(Empty.INSTANCE, BUILD_POLL_MILLIS, TimeUnit.MILLISECONDS));
    }
  }
}
