package dev.skipline.ingest.worker;

import com.google.common.collect.Maps;
import dev.skipline.catalog.state.StorageNodeInfo;
import dev.skipline.core.error.SqlException;
import dev.skipline.core.error.SqlState;
import dev.skipline.core.schema.Projection;
import dev.skipline.core.schema.TableSchema;
import dev.skipline.ingest.worker.WriteProtocol.RowSource;
import dev.skipline.ingest.worker.WriteProtocol.SortRequest;
import dev.skipline.ingest.worker.WriteProtocol.SortResult;
import dev.skipline.planner.database.QueryContext;
import dev.skipline.storage.part.Part;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A distributed sort that turns input splits or stored segments into durable, uncommitted parts.
 * Storage nodes first sort each split by itself. Then, with key ranges chosen from samples of all
 * runs, one replica of each new segment fetches its range from every run. One thread drives it.
 */
public final class Shuffle {
  private static final Logger LOGGER = LoggerFactory.getLogger(Shuffle.class);
  private static final int MAX_BUILD_PHASE_COUNT = 3;

  /** Gives {@link Part#loadNumbers} of the new parts. */
  public interface LoadNumbers {
    List<Long> getLoadNumbers(int projectionId, int day);
  }

  private final WriteJob job;
  private final TableSchema schema;
  private final TaskGroup sorts;
  private final Map<Integer, RunSet> runsByProjection = new TreeMap<>();
  private final AtomicLong rowCount = new AtomicLong();
  private final RunRecovery.Owners owners;

  /**
   * @param owners replace the runs of a node that fails
   */
  public Shuffle(WriteJob job, TableSchema schema, RunRecovery.Owners owners) {
    this.job = job;
    this.schema = schema;
    this.owners = owners;
    sorts = new TaskGroup(job.getMaxTaskCount());
  }

  /** Returns a sink whose splits become rows of the base layout and of every projection. */
  public SplitUploader openInput(Path spoolDirectory) {
    return new SplitUploader(job, this, spoolDirectory);
  }

  /** Returns the number of source rows sorted so far. */
  public long getRowCount() {
    return rowCount.get();
  }

  void checkFailure() {
    sorts.checkFailure();
  }

  void startSort(Runnable sort, QueryContext context) {
    sorts.startTask(sort, context);
  }

  /**
   * Sorts a split that was uploaded to {@code node}, and then releases the node.
   *
   * @param canFailOver whether to give up if the node stalls
   */
  SortResult sortInput(StorageNodeInfo node, int splitId, RowSource rows, boolean canFailOver) {
    List<Integer> projectionIds =
        Stream.concat(
                Stream.of(Projection.BASE_ID), schema.projections().stream().map(Projection::id))
            .toList();
    return callSort(
        job,
        node,
        new SortRequest(job.getWriteId(), splitId, schema, projectionIds, rows),
        canFailOver);
  }

  /**
   * Makes the failure of the node that held a split retryable, since another node could succeed.
   */
  static SqlException convertNodeFailure(StorageNodeInfo node, SqlException failure) {
    return isNodeFailure(failure)
        ? SqlException.of(
            failure.getState() == SqlState.DISK_FULL
                ? SqlState.DISK_FULL
                : SqlState.CLUSTER_UNAVAILABLE,
            "storage node %d failed during the load: %s",
            node.id(),
            failure.getMessage())
        : failure;
  }

  static boolean isNodeFailure(SqlException failure) {
    return switch (failure.getState()) {
      case CLUSTER_UNAVAILABLE,
          IO_ERROR,
          DISK_FULL,
          OUT_OF_MEMORY,
          UNDEFINED_FILE,
          DATA_CORRUPTED ->
          true;
      default -> false;
    };
  }

  /** Releases {@code node}; see {@link #sortInput}. */
  static SortResult callSort(
      WriteJob job, StorageNodeInfo node, SortRequest request, boolean canFailOver) {
    try {
      return job.awaitCall(
          job.getClient()
              .call(node.address(), WriteProtocol.SORT, request, WriteProtocol.WORK_TIMEOUT),
          canFailOver ? List.of(node.address()) : List.of());
    } finally {
      job.releaseNode(node);
    }
  }

  void addSortResult(SortResult result) {
    addRuns(result.runs());
    rowCount.addAndGet(result.rowCount());
  }

  /** Adds runs, which may belong to another open write, to the rows of the new parts. */
  public synchronized void addRuns(List<WriteProtocol.RunSummary> summaries) {
    for (WriteProtocol.RunSummary summary : summaries) {
      runsByProjection.computeIfAbsent(summary.projectionId(), _ -> new RunSet()).addRuns(summary);
    }
  }

  /** Returns the runs, which stay readable while the job is open. */
  public synchronized List<WriteProtocol.RunSummary> listRuns() {
    return runsByProjection.entrySet().stream()
        .map(entry -> entry.getValue().createSummary(entry.getKey()))
        .toList();
  }

  /** Waits until every split so far is sorted, and throws the first error, such as a bad value. */
  public void awaitSorts(QueryContext context) {
    sorts.awaitTasks(context);
  }

  /** Returns, by projection ID, the errors of the rollups that get no parts. */
  public synchronized Map<Integer, WriteProtocol.RollupError> collectRollupErrors() {
    Map<Integer, WriteProtocol.RollupError> errors = new TreeMap<>();
    runsByProjection.forEach(
        (projectionId, runs) -> errors.compute(projectionId, (_, _) -> runs.getError()));
    return errors;
  }

  /** Builds and replicates the parts, except those of a rollup that has raised an error. */
  public List<Part> buildParts(LoadNumbers loadNumbers, boolean isNewLoad, QueryContext context) {
    awaitSorts(context);
    Map<Integer, WriteProtocol.RollupError> errors = collectRollupErrors();
    errors.forEach((projectionId, error) ->
        LOGGER.warn(
            "Rollup {} of table {} does not cover the rows of write {}: {}",
            projectionId,
            schema.name(),
            job.getWriteId(),
            error.message()));
    Map<Integer, RunSet> runs = Maps.filterKeys(runsByProjection, id -> !errors.containsKey(id));
    for (int phase = 0; phase < MAX_BUILD_PHASE_COUNT; phase++) {
      RunRecovery recovery = new RunRecovery(job, owners, runs.values());
      List<Part> parts =
          new PartBuilder(job, schema, loadNumbers, isNewLoad, recovery).buildParts(runs, context);
      if (recovery.verifyBuilds(context)) {
        return parts;
      }
      LOGGER.warn(
          "Write {} builds all segments again, since some have rows of a lost node that cannot be verified",
          job.getWriteId());
    }
    throw job.createShortageError("storage nodes with sorted rows failed in every attempt");
  }
}
