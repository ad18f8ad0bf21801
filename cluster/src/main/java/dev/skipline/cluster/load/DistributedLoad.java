package dev.skipline.cluster.load;

import com.google.common.util.concurrent.Uninterruptibles;
import dev.skipline.cluster.catalog.CatalogClient;
import dev.skipline.cluster.catalog.CatalogLease;
import dev.skipline.cluster.catalog.state.Commit;
import dev.skipline.cluster.catalog.state.LoadRecord;
import dev.skipline.cluster.input.InputOptions;
import dev.skipline.cluster.input.InputSplitter;
import dev.skipline.cluster.write.PieceUploader;
import dev.skipline.cluster.write.Shuffle;
import dev.skipline.cluster.write.WriteJob;
import dev.skipline.core.error.SqlException;
import dev.skipline.core.error.SqlState;
import dev.skipline.core.schema.Column;
import dev.skipline.planner.database.QueryContext;
import dev.skipline.planner.database.TableLoad;
import dev.skipline.storage.part.Part;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.Semaphore;
import org.jspecify.annotations.Nullable;

/** An open load on its broker, which hashes and cuts the inputs while storage nodes sort them. */
final class DistributedLoad implements TableLoad {
  private static final Duration PERMIT_TIMEOUT = Duration.ofSeconds(60);

  /** Options that do not change which rows an input holds. */
  private static final Set<String> TRANSPORT_OPTIONS =
      Set.of("file_name", "deferred", "footer_length");

  private final CatalogClient catalog;
  private final WriteJob job;
  private final String loadId;
  private final @Nullable String replacedLoadId;
  private final Path scratchDirectory;
  private final Semaphore inputPermits;
  private final Shuffle shuffle;
  private final PieceUploader uploader;
  private final List<String> inputDigests = new ArrayList<>();
  private long reportedRowCount;
  private boolean isUsable = true;

  DistributedLoad(
      CatalogClient catalog,
      WriteJob job,
      String loadId,
      @Nullable String replacedLoadId,
      Path scratchDirectory,
      Semaphore inputPermits) {
    this.catalog = catalog;
    this.job = job;
    this.loadId = loadId;
    this.replacedLoadId = replacedLoadId;
    this.scratchDirectory = scratchDirectory;
    this.inputPermits = inputPermits;
    shuffle = new Shuffle(job, job.getSchema());
    uploader = shuffle.openInput();
  }

  @Override
  public long appendInput(
      InputStream input, List<Column> columns, Map<String, String> options, QueryContext context) {
    beginOperation();
    job.checkWritable();
    InputOptions inputOptions = InputOptions.parse(options);
    Map<String, String> contentOptions = new TreeMap<>(options);
    contentOptions.keySet().removeAll(TRANSPORT_OPTIONS);
    DigestingStream content =
        new DigestingStream(
            input, contentOptions + " " + columns.stream().map(Column::id).toList());
    acquirePermit(context);
    try {
      InputSplitter.splitInput(
          content,
          InputSplitter.readFooter(input, inputOptions),
          columns.isEmpty() ? job.getSchema().columns() : columns,
          inputOptions,
          scratchDirectory,
          uploader.openSink(context));
      inputDigests.add(content.finishDigest());
    } catch (IOException failure) {
      throw SqlException.from(failure);
    } finally {
      inputPermits.release();
    }
    if (!inputOptions.isDeferred()) {
      shuffle.awaitSorts(context);
    }
    long rowCount = shuffle.getRowCount() - reportedRowCount;
    reportedRowCount += rowCount;
    isUsable = true;
    return rowCount;
  }

  @Override
  public long commit(QueryContext context) {
    beginOperation();
    shuffle.awaitSorts(context);
    Commit.NewLoad load = new Commit.NewLoad(loadId, DigestingStream.combineDigests(inputDigests));
    try (CatalogLease lease = catalog.readState()) {
      Map<String, LoadRecord> loads = lease.getState().getLoads(job.getSchema().id());
      LoadRecord original = loads.get(loadId);
      if (original != null && !original.removed() && original.digest().equals(load.digest())) {
        checkReplaced(loads);
        return original.loadVersion();
      }
    }
    List<Part> parts = shuffle.buildParts((_, _) -> List.of(job.getWriteId()), true, context);
    return new LoadCommitter(catalog, job, load, parts, replacedLoadId).commit(context);
  }

  /** A repeated load must not report success for a replacement that its first run did not make. */
  private void checkReplaced(Map<String, LoadRecord> loads) {
    if (replacedLoadId == null || replacedLoadId.equals(loadId)) {
      return;
    }
    LoadRecord replaced = loads.get(replacedLoadId);
    if (replaced == null || !replaced.removed()) {
      throw SqlException.of(
          SqlState.UNIQUE_VIOLATION,
          "load \"%s\" was already committed without replacing load \"%s\"",
          loadId,
          replacedLoadId);
    }
  }

  /** An operation that throws leaves the load unusable, so a partial input can never commit. */
  private void beginOperation() {
    if (!isUsable) {
      throw new SqlException(SqlState.IN_FAILED_SQL_TRANSACTION, "the load has failed or ended");
    }
    isUsable = false;
  }

  private void acquirePermit(QueryContext context) {
    for (int seconds = 0; seconds < PERMIT_TIMEOUT.toSeconds(); seconds++) {
      if (Uninterruptibles.tryAcquireUninterruptibly(inputPermits, Duration.ofSeconds(1))) {
        return;
      }
      context.checkCancellation();
    }
    throw new SqlException(
        SqlState.INSUFFICIENT_RESOURCES, "too many COPY statements are running on this broker");
  }

  @Override
  public void close() {
    job.close();
  }
}
