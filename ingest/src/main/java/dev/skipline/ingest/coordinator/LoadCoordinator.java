package dev.skipline.ingest.coordinator;

import com.google.common.collect.Lists;
import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import dev.skipline.catalog.CatalogClient;
import dev.skipline.catalog.CatalogLease;
import dev.skipline.catalog.state.CatalogState;
import dev.skipline.catalog.state.LoadRecord;
import dev.skipline.catalog.state.Removal;
import dev.skipline.catalog.state.StorageNodeInfo;
import dev.skipline.core.error.SqlException;
import dev.skipline.core.error.SqlState;
import dev.skipline.core.memory.MemoryBudget;
import dev.skipline.core.schema.SchemaChange;
import dev.skipline.core.schema.TableSchema;
import dev.skipline.ingest.rewrite.Backfill;
import dev.skipline.ingest.rewrite.Retention;
import dev.skipline.ingest.worker.SplitUploader;
import dev.skipline.ingest.worker.WriteJob;
import dev.skipline.ingest.worker.WriteProtocol;
import dev.skipline.planner.database.Database;
import dev.skipline.planner.database.QueryContext;
import dev.skipline.planner.database.TableLoad;
import dev.skipline.rpc.NodeAddress;
import dev.skipline.rpc.RpcClient;
import dev.skipline.rpc.RpcServer;
import dev.skipline.storage.part.Table;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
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

  final CatalogClient catalog;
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
    this.catalog = catalog;
    uploaders = new ConcurrentHashMap<>();
    inputPermits = new Semaphore(MAX_CONCURRENT_INPUTS, true);
    this.client = client;
    this.address = address;
    server.registerBlocking(WriteProtocol.RELOCATE, this::relocateLocalRuns);
    this.scratchDirectory = Files.createDirectories(scratchDirectory);
    MoreFiles.deleteDirectoryContents(scratchDirectory, RecursiveDeleteOption.ALLOW_INSECURE);
  }

  /** See {@link Database#beginLoad}. */
  public TableLoad beginLoad(
      TableSchema table, @Nullable String loadId, List<String> replacedLoadIds) {
    if (loadId != null && loadId.length() > MAX_LOAD_ID_LENGTH) {
      throw SqlException.of(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          "a load ID may have at most %d characters",
          MAX_LOAD_ID_LENGTH);
    }
    if (loadId != null) {
      new LossRecovery(catalog, client, table.id()).prepareResend(loadId);
    }
    WriteJob job = new WriteJob(catalog, client, table.id(), false);
    try {
      new LoadIsolator(catalog, client, job).reserveLoads(replacedLoadIds, false);
    } catch (SqlException failure) {
      job.close();
      throw failure;
    }
    return new DistributedLoad(this, job, loadId, replacedLoadIds);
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

  /** See {@link Database#removeLoad}. */
  public void removeLoad(TableSchema table, String loadId, QueryContext context) {
    try (WriteJob job = new WriteJob(catalog, client, table.id(), false)) {
      new LoadIsolator(catalog, client, job).isolateLoads(List.of(loadId), context);
      new LoadCommitter(catalog, job, context).removeLoad(loadId);
    }
  }

  /** See {@link Database#discardLostFiles}. */
  public void discardLostFiles(TableSchema table, QueryContext context) {
    new LossRecovery(catalog, client, table.id()).discardLostFiles(context);
  }

  /** See {@link Database#restoreRemoval}. */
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
