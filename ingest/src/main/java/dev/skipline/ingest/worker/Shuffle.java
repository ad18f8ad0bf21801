package dev.skipline.ingest.worker;

import com.google.common.collect.Maps;
import dev.skipline.catalog.files.FileClient;
import dev.skipline.catalog.state.CatalogState;
import dev.skipline.catalog.state.StorageNodeInfo;
import dev.skipline.core.error.SqlException;
import dev.skipline.core.error.SqlState;
import dev.skipline.core.schema.Projection;
import dev.skipline.core.schema.TableSchema;
import dev.skipline.ingest.worker.WriteProtocol.AggregatedRows;
import dev.skipline.ingest.worker.WriteProtocol.DayRange;
import dev.skipline.ingest.worker.WriteProtocol.RowSource;
import dev.skipline.ingest.worker.WriteProtocol.SegmentRows;
import dev.skipline.ingest.worker.WriteProtocol.SortRequest;
import dev.skipline.ingest.worker.WriteProtocol.SortResult;
import dev.skipline.planner.database.QueryContext;
import dev.skipline.rpc.NodeAddress;
import dev.skipline.storage.part.DeletedRows;
import dev.skipline.storage.part.DeletionVector;
import dev.skipline.storage.part.Part;
import dev.skipline.storage.part.StoredFile;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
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
  private RunRecovery.@Nullable Owners owners;

  public Shuffle(WriteJob job, TableSchema schema) {

    this.job = job;
    this.schema = schema;
    sorts = new TaskGroup(job.getMaxTaskCount());
  }

  /** Returns a sink whose splits become rows of the base layout and of every projection. */
  public SplitUploader openInput(Path spoolDirectory) {
    return new SplitUploader(job, this, spoolDirectory);
  }

  /** Lets the build survive the loss of a node that has runs. */
  public void setRunOwners(RunRecovery.Owners runOwners) {
    owners = runOwners;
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
        node,
        new SortRequest(job.getWriteId(), splitId, schema, projectionIds, rows),
        canFailOver ? List.of(node.address()) : List.of());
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
    addPart(part, loadNumbers, List.of(projectionId), state, context);
  }

  /** Does the same for several projections, which then share one read of each segment. */
  public void addPart(
      Part part,
      List<Long> loadNumbers,
      List<Integer> projectionIds,
      CatalogState state,
      QueryContext context) {
    for (SegmentRows rows : listSegments(part, loadNumbers, state)) {
      List<StorageNodeInfo> replicas = rankReplicas(rows.file(), state);
      sorts.startTask(
          () -> addSortResult(sortSegment(rows, rows, projectionIds, replicas, true)), context);
    }
  }

  /**
   * Adds only {@code rows} of one {@code segment} of the base part {@code part} to the base layout.
   */
  public void addSelectedRows(
      Part part, StoredFile segment, DeletedRows rows, CatalogState state, QueryContext context) {
    DayRange days = new DayRange(part.day(), part.minTime(), part.maxTime());
    var source =
        new SegmentRows(part.projectionId(), segment, rows.countRows(), days, null, null, rows);
    List<StorageNodeInfo> replicas = rankReplicas(segment, state);
    sorts.startTask(
        () ->
            addSortResult(
                sortSegment(source, source, List.of(part.projectionId()), replicas, true)),
        context);
  }

  /** Every rewrite reads its sources through this, and thus omits their deleted rows. */
  private List<SegmentRows> listSegments(Part part, List<Long> loadNumbers, CatalogState state) {
    List<Long> filter =
        Set.copyOf(loadNumbers).containsAll(part.loadNumbers()) ? null : loadNumbers;
    DayRange days = new DayRange(part.day(), part.minTime(), part.maxTime());
    long rowCount = part.rowCount() / part.segments().size();
    DeletionVector vector = PartFiles.fetchDeletionVector(job.getClient(), state, part);
    return IntStream.range(0, part.segments().size())
        .mapToObj(index ->
            new SegmentRows(
                part.projectionId(),
                part.segments().get(index),
                rowCount,
                days,
                filter,
                part.deletions() == null ? null : vector.getRows(part, index),
                null))
        .toList();
  }

  /**
   * Adds the groups of the rows of {@code loadNumbers} in {@code parts}, which have one projection
   * and day, to several rollups. The caller must hold a lease on {@code state}.
   */
  public void addAggregation(
      List<Part> parts,
      List<Long> loadNumbers,
      List<WriteProtocol.Derivation> derivations,
      CatalogState state,
      QueryContext context) {
    PendingSegments pending =
        new PendingSegments(
            parts.stream()
                .flatMap(part -> listSegments(part, loadNumbers, state).stream())
                .toList());
    sorts.startTask(() -> runScans(pending, derivations, state), context);
  }

  /** Gives each node that has a free slot its pending segments, and waits for those scans. */
  private void runScans(
      PendingSegments pending, List<WriteProtocol.Derivation> derivations, CatalogState state) {
    List<CompletableFuture<List<SortResult>>> scans = new ArrayList<>();
    while (!pending.isEmpty()
        && scans.stream().noneMatch(CompletableFuture::isCompletedExceptionally)) {
      StorageNodeInfo node = job.acquireNode(pending.listHolders(state));
      if (node == null) {
        throw job.createShortageError(
            "no replica of a segment can be read (see system.missing_files)");
      }
      AggregatedRows scan = new AggregatedRows(pending.takeScan(node), derivations);
      scans.add(
          CompletableFuture.supplyAsync(
              () -> aggregateSegments(node, scan, state), Thread::startVirtualThread));
    }
    scans.forEach(scan -> SqlException.joinFuture(scan).forEach(this::addSortResult));
  }

  /** Releases {@code node}. If it fails, each segment is tried on all of its replicas. */
  private List<SortResult> aggregateSegments(
      StorageNodeInfo node, AggregatedRows scan, CatalogState state) {
    try {
      return job.runHedged(
          scan.derivations().stream().map(WriteProtocol.Derivation::projectionId).toList(),
          scan.segments().stream().mapToLong(SegmentRows::estimatedRowCount).sum(),
          () -> List.of(sortSplit(node, List.of(), scan)),
          () -> aggregateSeparately(scan, state, node::equals));
    } catch (SqlException failure) {
      if (!isNodeFailure(failure)) {
        throw failure;
      }
      return aggregateSeparately(scan, state, _ -> false);
    }
  }

  private List<SortResult> aggregateSeparately(
      AggregatedRows scan, CatalogState state, Predicate<StorageNodeInfo> isAvoided) {
    return scan.segments().stream()
        .map(rows ->
            sortSegment(
                rows,
                new AggregatedRows(List.of(rows), scan.derivations()),
                List.of(),
                rows.file().replicas().stream()
                    .map(state::getNode)
                    .filter(replica -> replica.isLive() && !isAvoided.test(replica))
                    .toList(),
                false))
        .toList();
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

  /** Tries {@code replicas} in order, or with shared slots the one that is free first. */
  private SortResult sortSegment(
      SegmentRows segment,
      RowSource rows,
      List<Integer> projectionIds,
      List<StorageNodeInfo> replicas,
      boolean isHedged) {
    String reason = "";
    List<StorageNodeInfo> remaining = replicas;
    while (!remaining.isEmpty()) {
      List<StorageNodeInfo> candidates = job.sharesSlots() ? remaining : remaining.subList(0, 1);
      StorageNodeInfo node = job.acquireNode(candidates);
      List<StorageNodeInfo> tried = node == null ? candidates : List.of(node);
      List<StorageNodeInfo> others =
          remaining.stream().filter(replica -> !tried.contains(replica)).toList();
      remaining = others;
      if (node == null) {
        continue;
      }
      try {
        return isHedged
            ? job.runHedged(
                projectionIds,
                segment.estimatedRowCount(),
                () -> sortSplit(node, projectionIds, rows),
                () -> sortSegment(segment, rows, projectionIds, others, false))
            : sortSplit(node, projectionIds, rows);
      } catch (SqlException failure) {
        if (!isNodeFailure(failure)) {
          throw failure;
        }
        job.checkOpen();
        new FileClient(job.getClient()).reportSuspectedFile(node.address(), segment.file().id());
        reason = ": " + failure.getMessage();
      }
    }
    throw job.createShortageError(
        "no replica of segment "
            + segment.file().id()
            + " can be read (see system.missing_files)"
            + reason);
  }

  private SortResult sortSplit(
      StorageNodeInfo node, List<Integer> projectionIds, RowSource source) {
    return callSort(
        node,
        new SortRequest(job.getWriteId(), job.allocateSplitId(), schema, projectionIds, source),
        List.of(node.address()));
  }

  private SortResult callSort(
      StorageNodeInfo node, SortRequest request, Collection<NodeAddress> dependencies) {
    try {
      return job.awaitCall(
          job.getClient()
              .call(node.address(), WriteProtocol.SORT, request, WriteProtocol.WORK_TIMEOUT),
          dependencies);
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
