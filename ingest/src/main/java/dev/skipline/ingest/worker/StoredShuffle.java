package dev.skipline.ingest.worker;

import com.google.common.collect.ConcurrentHashMultiset;
import com.google.common.collect.Multiset;
import dev.skipline.catalog.files.FileClient;
import dev.skipline.catalog.state.CatalogState;
import dev.skipline.catalog.state.StorageNodeInfo;
import dev.skipline.core.error.SqlException;
import dev.skipline.core.error.SqlState;
import dev.skipline.core.schema.TableSchema;
import dev.skipline.ingest.worker.WriteProtocol.AggregatedRows;
import dev.skipline.ingest.worker.WriteProtocol.DayRange;
import dev.skipline.ingest.worker.WriteProtocol.RowSource;
import dev.skipline.ingest.worker.WriteProtocol.RunLocation;
import dev.skipline.ingest.worker.WriteProtocol.SegmentRows;
import dev.skipline.ingest.worker.WriteProtocol.SortRequest;
import dev.skipline.ingest.worker.WriteProtocol.SortResult;
import dev.skipline.planner.database.QueryContext;
import dev.skipline.rpc.NodeAddress;
import dev.skipline.storage.part.DeletedRows;
import dev.skipline.storage.part.DeletionVector;
import dev.skipline.storage.part.Part;
import dev.skipline.storage.part.StoredFile;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.stream.IntStream;

/**
 * A {@link Shuffle} of stored segments. It has each sorted on one of its replicas, and on another
 * if that node fails before the build has ended. The caller must hold a lease on the state.
 */
public final class StoredShuffle {
  private static final long BALANCED_SOURCE_BYTES = 32 << 20;

  /** Ends the attempts if the fault is that of the builders which fetch the runs. */
  private static final int MAX_RELOCATIONS_PER_SPLIT = 8;

  private record Sort(SortRequest request, NodeAddress node, SortResult result) {}

  /** What is kept of a {@link Sort} whose runs the shuffle uses. */
  private record SortedSplit(SortRequest request, NodeAddress node, List<Object> runShape) {}

  private final WriteJob job;
  private final TableSchema schema;
  private final CatalogState state;
  private final QueryContext context;
  private final Queue<SortedSplit> sortedSplits = new ConcurrentLinkedQueue<>();
  private final Map<Integer, Long> sourceBytesByNode = new HashMap<>();
  private final Multiset<Integer> relocatedSplitIds = ConcurrentHashMultiset.create();
  private final Shuffle shuffle;

  public StoredShuffle(WriteJob job, TableSchema schema, CatalogState state, QueryContext context) {
    this.job = job;
    this.schema = schema;
    this.state = state;
    this.context = context;
    shuffle = new Shuffle(job, schema, (_, lostNode) -> relocateRuns(lostNode));
  }

  /**
   * Adds the rows of {@code part} that belong to {@code loadNumbers} to one projection, which is
   * the part's own unless that is the base layout.
   */
  public void addPart(Part part, List<Long> loadNumbers, int projectionId) {
    listSegments(part, loadNumbers).forEach(rows -> addSegment(rows, projectionId));
  }

  /**
   * Adds only {@code rows} of one {@code segment} of the base part {@code part} to the base layout.
   */
  public void addSelectedRows(Part part, StoredFile segment, DeletedRows rows) {
    DayRange days = new DayRange(part.day(), part.minTime(), part.maxTime());
    addSegment(
        new SegmentRows(part.projectionId(), segment, rows.countRows(), days, null, null, rows),
        part.projectionId());
  }

  /**
   * Adds the groups of the rows of {@code loadNumbers} in {@code parts}, which have one projection
   * and day, to several rollups.
   */
  public void addAggregation(
      List<Part> parts, List<Long> loadNumbers, List<WriteProtocol.Derivation> derivations) {
    List<SegmentRows> segments =
        parts.stream().flatMap(part -> listSegments(part, loadNumbers).stream()).toList();
    shuffle.startSort(() -> aggregateSegments(segments, derivations), context);
  }

  /**
   * See {@link Shuffle#buildParts}.
   *
   * @throws LostRunsException if a node fails that has rows of {@link #addAggregation}
   */
  public List<Part> buildParts(Shuffle.LoadNumbers loadNumbers) {
    return shuffle.buildParts(loadNumbers, false, context);
  }

  /** See {@link Shuffle#collectRollupErrors}. */
  public Map<Integer, WriteProtocol.RollupError> collectRollupErrors() {
    return shuffle.collectRollupErrors();
  }

  /** Every rewrite reads its sources through this, and thus omits their deleted rows. */
  private List<SegmentRows> listSegments(Part part, List<Long> loadNumbers) {
    List<Long> filter =
        Set.copyOf(loadNumbers).containsAll(part.loadNumbers()) ? null : loadNumbers;
    DayRange days = new DayRange(part.day(), part.minTime(), part.maxTime());
    long rowCount = part.rowCount() / part.segments().size();
    DeletionVector vector = PartFiles.fetchDeletionVector(job, state, part);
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

  private void addSegment(SegmentRows rows, int projectionId) {
    SortRequest request = createRequest(List.of(projectionId), rows);
    shuffle.startSort(() -> addSort(sortOnAnyReplica(rows, request, true)), context);
  }

  /** Gives each node that has a free slot its pending segments, and waits for those scans. */
  private void aggregateSegments(
      List<SegmentRows> segments, List<WriteProtocol.Derivation> derivations) {
    PendingSegments pending = new PendingSegments(segments);
    List<CompletableFuture<List<Sort>>> scans = new ArrayList<>();
    while (!pending.isEmpty()
        && scans.stream().noneMatch(CompletableFuture::isCompletedExceptionally)) {
      StorageNodeInfo node = job.acquireNode(pending.listHolders(state));
      AggregatedRows scan =
          new AggregatedRows(
              node == null ? pending.takeAllSegments() : pending.takeScan(node), derivations);
      scans.add(
          CompletableFuture.supplyAsync(
              () -> node == null ? aggregateSeparately(scan) : aggregateOnNode(node, scan),
              Thread::startVirtualThread));
    }
    scans.forEach(scan -> SqlException.joinFuture(scan).forEach(this::addSort));
  }

  /** Releases {@code node}. If it fails, each segment is tried on all of its replicas. */
  private List<Sort> aggregateOnNode(StorageNodeInfo node, AggregatedRows scan) {
    try {
      return job.runHedged(
          scan.derivations().stream().map(WriteProtocol.Derivation::projectionId).toList(),
          scan.segments().stream().mapToLong(SegmentRows::estimatedRowCount).sum(),
          () -> List.of(callSort(node, createRequest(List.of(), scan))),
          () -> aggregateOnOtherNodes(scan, node));
    } catch (SqlException failure) {
      if (!Shuffle.isNodeFailure(failure)) {
        throw failure;
      }
      return aggregateSeparately(scan);
    }
  }

  private List<Sort> aggregateSeparately(AggregatedRows scan) {
    return scan.segments().stream()
        .map(rows -> sortOnAnyReplica(rows, createAggregation(rows, scan), false))
        .toList();
  }

  private List<Sort> aggregateOnOtherNodes(AggregatedRows scan, StorageNodeInfo slowNode) {
    return scan.segments().stream()
        .map(rows -> {
          List<StorageNodeInfo> others = new ArrayList<>(state.listLiveReplicas(rows.file()));
          others.remove(slowNode);
          return sortOnReplicas(rows, createAggregation(rows, scan), others, false);
        })
        .toList();
  }

  private SortRequest createAggregation(SegmentRows rows, AggregatedRows scan) {
    return createRequest(List.of(), new AggregatedRows(List.of(rows), scan.derivations()));
  }

  private SortRequest createRequest(List<Integer> projectionIds, RowSource source) {
    return new SortRequest(job.getWriteId(), job.allocateSplitId(), schema, projectionIds, source);
  }

  private Sort sortOnAnyReplica(SegmentRows segment, SortRequest request, boolean isHedged) {
    return job.readFile(
        segment.file(),
        state,
        replicas ->
            sortOnReplicas(segment, request, rankReplicas(segment.file(), replicas), isHedged));
  }

  /**
   * Prefers a node that already has small runs, since builders must contact every node with runs.
   */
  private synchronized List<StorageNodeInfo> rankReplicas(
      StoredFile segment, List<StorageNodeInfo> replicas) {
    List<StorageNodeInfo> ranked = new ArrayList<>(replicas);
    Collections.shuffle(ranked);
    ranked.sort(
        Comparator.<StorageNodeInfo>comparingLong(
                node -> sourceBytesByNode.getOrDefault(node.id(), 0L) / BALANCED_SOURCE_BYTES)
            .thenComparing(node -> !sourceBytesByNode.containsKey(node.id())));
    if (!ranked.isEmpty()) {
      sourceBytesByNode.merge(ranked.getFirst().id(), segment.byteCount(), Long::sum);
    }
    return ranked;
  }

  /** Tries {@code replicas} in order, or with shared slots the one that is free first. */
  private Sort sortOnReplicas(
      SegmentRows segment, SortRequest request, List<StorageNodeInfo> replicas, boolean isHedged) {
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
                request.projectionIds(),
                segment.estimatedRowCount(),
                () -> callSort(node, request),
                () -> sortOnReplicas(segment, request, others, false))
            : callSort(node, request);
      } catch (SqlException failure) {
        if (!Shuffle.isNodeFailure(failure)) {
          throw failure;
        }
        job.checkOpen();
        if (failure.getState() != SqlState.DISK_FULL) {
          new FileClient(job.getClient()).reportSuspectedFile(node.address(), segment.file().id());
        }
        reason = ": " + failure.getMessage();
      }
    }
    String problem =
        replicas.stream().anyMatch(job::hasFullDisk)
            ? " has the disk space to rewrite it"
            : " can be read (see system.missing_files)";
    throw new UnreadableFileException(
        job.createShortageError(
            "no replica of segment " + segment.file().id() + problem + reason, replicas));
  }

  /** Releases {@code node}. */
  private Sort callSort(StorageNodeInfo node, SortRequest request) {
    return new Sort(request, node.address(), Shuffle.callSort(job, node, request, true));
  }

  private void addSort(Sort sort) {
    shuffle.addSortResult(recordSort(sort));
  }

  private SortResult recordSort(Sort sort) {
    sortedSplits.add(new SortedSplit(sort.request, sort.node, sort.result.describeRuns()));
    return sort.result;
  }

  /**
   * Sorts the segments of {@code lostNode} again on other replicas, under their split IDs.
   *
   * @throws LostRunsException if it had aggregated rows, whose runs depend on the node's segments
   */
  private List<RunLocation> relocateRuns(NodeAddress lostNode) {
    job.excludeNode(lostNode, "its sorted rows cannot be read");
    List<SortedSplit> lostSplits =
        sortedSplits.stream().filter(split -> split.node.equals(lostNode)).toList();
    if (lostSplits.stream().anyMatch(split -> split.request.source() instanceof AggregatedRows)) {
      throw new LostRunsException(lostNode);
    }
    sortedSplits.removeIf(split -> split.node.equals(lostNode));
    Queue<RunLocation> locations = new ConcurrentLinkedQueue<>();
    TaskGroup sorts = new TaskGroup(job.getMaxTaskCount());
    for (SortedSplit lost : lostSplits) {
      if (relocatedSplitIds.add(lost.request.splitId(), 1) >= MAX_RELOCATIONS_PER_SPLIT) {
        throw job.createShortageError("the sorted rows of a segment were lost in every attempt");
      }
      sorts.startTask(
          () -> {
            SortResult result =
                recordSort(
                    sortOnAnyReplica((SegmentRows) lost.request.source(), lost.request, false));
            if (!result.describeRuns().equals(lost.runShape)) {
              throw new LostRunsException(lostNode);
            }
            result.runs().forEach(summary -> locations.addAll(summary.locations()));
          },
          context);
    }
    sorts.awaitTasks(context);
    return List.copyOf(locations);
  }
}
