package dev.skipline.cluster.write;

import dev.skipline.cluster.catalog.state.CatalogState;
import dev.skipline.cluster.catalog.state.StorageNodeInfo;
import dev.skipline.cluster.store.FileClient;
import dev.skipline.cluster.write.WriteProtocol.DayRange;
import dev.skipline.cluster.write.WriteProtocol.InputRows;
import dev.skipline.cluster.write.WriteProtocol.RowSource;
import dev.skipline.cluster.write.WriteProtocol.SegmentRows;
import dev.skipline.cluster.write.WriteProtocol.SortRequest;
import dev.skipline.cluster.write.WriteProtocol.SortResult;
import dev.skipline.core.error.SqlException;
import dev.skipline.core.error.SqlState;
import dev.skipline.core.schema.Projection;
import dev.skipline.core.schema.TableSchema;
import dev.skipline.planner.database.QueryContext;
import dev.skipline.storage.part.Part;
import dev.skipline.storage.part.StoredFile;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * A distributed sort that turns input pieces or stored segments into durable, uncommitted parts.
 * Storage nodes first sort each piece by itself. Then, with key ranges chosen from samples of all
 * runs, one replica of each new segment fetches its range from every run. One thread drives it.
 */
public final class Shuffle {

  private static final long BALANCED_SOURCE_BYTES = 32 << 20;

  /** Gives {@link Part#loadNumbers} of the new parts. */
  public interface LoadNumbers {
    List<Long> getLoadNumbers(int projectionId, int day);
  }

  private final WriteJob job;
  private final TableSchema schema;
  private final TaskGroup sorts;
  private final Map<Integer, RunSet> runsByProjection = new TreeMap<>();
  private final Map<Integer, Long> sourceBytesByNode = new HashMap<>();
  private final AtomicLong rowCount = new AtomicLong();

  public Shuffle(WriteJob job, TableSchema schema) {
    this.job = job;
    this.schema = schema;
    sorts = new TaskGroup(job.getMaxTaskCount());
  }

  /** Returns a sink whose pieces become rows of the base layout and of every projection. */
  public PieceUploader openInput() {
    return new PieceUploader(job, this);
  }

  /** Returns the number of source rows sorted so far. */
  public long getRowCount() {
    return rowCount.get();
  }

  void checkFailure() {
    sorts.checkFailure();
  }

  /** Sorts a piece that was uploaded to {@code node}, and then releases the node. */
  void addUploadedPiece(StorageNodeInfo node, int pieceId, InputRows rows, QueryContext context) {
    List<Integer> projectionIds =
        Stream.concat(
                Stream.of(Projection.BASE_ID), schema.projections().stream().map(Projection::id))
            .toList();
    sorts.startTask(
        () -> {
          try {
            sortPiece(node, pieceId, projectionIds, rows);
          } catch (SqlException failure) {
            throw convertNodeFailure(node, failure);
          }
        },
        context);
  }

  /**
   * Makes the failure of the node that held a piece retryable, since another node could succeed.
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

  /**
   * Adds the rows of {@code part} that belong to {@code loadNumbers} to one projection, which is
   * the part's own unless that is the base layout. The caller must hold a lease on {@code state}.
   */
  public void addPart(
      Part part,
      List<Long> loadNumbers,
      int projectionId,
      CatalogState state,
      QueryContext context) {
    List<Long> filter =
        Set.copyOf(loadNumbers).containsAll(part.loadNumbers()) ? null : loadNumbers;
    DayRange days = new DayRange(part.day(), part.minTime(), part.maxTime());
    for (StoredFile segment : part.segments()) {
      SegmentRows rows =
          new SegmentRows(
              part.projectionId(), segment, part.rowCount() / part.segments().size(), days, filter);
      List<StorageNodeInfo> replicas = rankReplicas(segment, state);
      sorts.startTask(() -> sortSegment(rows, projectionId, replicas), context);
    }
  }

  /**
   * Prefers a node that already has small runs, since builders must contact every node with runs.
   */
  private List<StorageNodeInfo> rankReplicas(StoredFile segment, CatalogState state) {
    List<StorageNodeInfo> replicas =
        segment.replicas().stream()
            .map(state::getNode)
            .filter(StorageNodeInfo::isLive)
            .collect(Collectors.toCollection(ArrayList::new));
    Collections.shuffle(replicas);
    replicas.sort(
        Comparator.<StorageNodeInfo>comparingLong(
                node -> sourceBytesByNode.getOrDefault(node.id(), 0L) / BALANCED_SOURCE_BYTES)
            .thenComparing(node -> !sourceBytesByNode.containsKey(node.id())));
    if (!replicas.isEmpty()) {
      sourceBytesByNode.merge(replicas.getFirst().id(), segment.byteCount(), Long::sum);
    }
    return replicas;
  }

  private void sortSegment(SegmentRows rows, int projectionId, List<StorageNodeInfo> replicas) {
    String reason = "";
    for (StorageNodeInfo node : replicas) {
      if (job.acquireNode(List.of(node)) == null) {
        continue;
      }
      try {
        sortPiece(node, job.allocatePieceId(), List.of(projectionId), rows);
        return;
      } catch (SqlException failure) {
        if (!isNodeFailure(failure)) {
          throw failure;
        }
        new FileClient(job.getClient()).reportSuspectedFile(node.address(), rows.file().id());

        reason = ": " + failure.getMessage();
      }
    }
    throw job.createShortageError(
        "no replica of segment " + rows.file().id() + " can be read" + reason);
  }

  private void sortPiece(
      StorageNodeInfo node, int pieceId, List<Integer> projectionIds, RowSource source) {
    try {
      SortResult result =
          job.getClient()
              .callBlocking(
                  node.address(),
                  WriteProtocol.SORT,
                  new SortRequest(job.getWriteId(), pieceId, schema, projectionIds, source),
                  WriteProtocol.WORK_TIMEOUT);
      addRuns(result.runs());
      rowCount.addAndGet(result.rowCount());
    } finally {
      job.releaseNode(node);
    }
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

  /** Waits until every piece so far is sorted, and throws the first error, such as a bad value. */
  public void awaitSorts(QueryContext context) {
    sorts.awaitTasks(context);
  }

  /** Builds and replicates the parts. */
  public List<Part> buildParts(LoadNumbers loadNumbers, boolean isNewLoad, QueryContext context) {
    awaitSorts(context);
    return new PartBuilder(job, schema, loadNumbers, isNewLoad)
        .buildParts(runsByProjection, context);
  }
}
