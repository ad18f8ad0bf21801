package dev.skipline.cluster.load;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import dev.skipline.cluster.catalog.CatalogClient;
import dev.skipline.cluster.catalog.CatalogLease;
import dev.skipline.cluster.rewrite.Backfill;
import dev.skipline.cluster.rpc.RpcClient;
import dev.skipline.cluster.write.WriteJob;
import dev.skipline.core.error.SqlException;
import dev.skipline.core.error.SqlState;
import dev.skipline.core.schema.SchemaChange;
import dev.skipline.core.schema.TableSchema;
import dev.skipline.planner.database.QueryContext;
import dev.skipline.planner.database.TableLoad;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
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

  private static final int MAX_LOAD_ID_LENGTH = 1024;

  final CatalogClient catalog;
  final RpcClient client;
  final String host;
  final Path scratchDirectory;
  final Semaphore inputPermits = new Semaphore(MAX_CONCURRENT_INPUTS, true);

  /**
   * Empties {@code scratchDirectory}, which nothing else may use.
   *
   * @param host the broker's advertised host
   */
  public LoadCoordinator(
      CatalogClient catalog, RpcClient client, String host, Path scratchDirectory)
      throws IOException {
    this.catalog = catalog;
    this.client = client;
    this.host = host;
    this.scratchDirectory = Files.createDirectories(scratchDirectory);
    MoreFiles.deleteDirectoryContents(scratchDirectory, RecursiveDeleteOption.ALLOW_INSECURE);
  }

  /** See {@link Database#beginLoad}. */
  public TableLoad beginLoad(
      TableSchema table, @Nullable String loadId, @Nullable String replacedLoadId) {
    if (loadId != null && loadId.length() > MAX_LOAD_ID_LENGTH) {
      throw SqlException.of(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          "a load ID may have at most %d characters",
          MAX_LOAD_ID_LENGTH);
    }
    WriteJob job = new WriteJob(catalog, client, table.id(), false);
    return new DistributedLoad(this, job, loadId, replacedLoadId);
  }

  /** See {@link Database#removeLoad}. */
  public void removeLoad(TableSchema table, String loadId, QueryContext context) {
    try (WriteJob job = new WriteJob(catalog, client, table.id(), false)) {
      new LoadCommitter(catalog, job, null, List.of(), loadId).commit(context);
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
      Backfill.buildProjection(catalog, client, tableId, projectionId, context);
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
