package dev.skipline.broker.scan;

import static com.google.common.base.Preconditions.checkState;

import dev.skipline.broker.admission.Permit;
import dev.skipline.broker.admission.WorkCost;
import dev.skipline.broker.dispatch.Dispatcher;
import dev.skipline.broker.dispatch.DivisibleTasks;
import dev.skipline.broker.dispatch.RemoteResult;
import dev.skipline.broker.dispatch.RemoteResults;
import dev.skipline.broker.read.GroupQuery;
import dev.skipline.broker.read.ScanStream;
import dev.skipline.broker.routing.ResultSizeModel;
import dev.skipline.broker.routing.Router;
import dev.skipline.broker.routing.ScanCostModel;
import dev.skipline.core.filter.Filter;
import dev.skipline.core.memory.MemoryReservation;
import dev.skipline.core.vector.Batch;
import dev.skipline.core.vector.BatchCursor;
import dev.skipline.core.vector.VectorList;
import dev.skipline.engine.aggregate.PartialPartitioner;
import dev.skipline.engine.exchange.GroupMerge;
import dev.skipline.engine.partition.PackedRows;
import dev.skipline.engine.plan.ScanOutput;
import dev.skipline.engine.plan.ScanResult;
import dev.skipline.engine.plan.ScanStatistics;
import dev.skipline.engine.plan.SegmentScan;
import dev.skipline.planner.access.ScanTask;
import dev.skipline.planner.database.QueryContext;
import dev.skipline.planner.database.QueryStatistics;
import dev.skipline.planner.database.QueryStatistics.Counter;
import dev.skipline.rpc.NodeAddress;
import dev.skipline.rpc.TaskRequest;
import dev.skipline.storage.part.BucketLayout;
import dev.skipline.storage.part.Part;
import dev.skipline.storage.part.StoredFile;
import dev.skipline.worker.read.ExchangeProtocol;
import dev.skipline.worker.read.ReadProtocol;
import dev.skipline.worker.read.StealProtocol;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** Scan tasks running on storage nodes. */
public final class DistributedScan
    implements ScanStream, Dispatcher.Protocol<ScanTask>, DivisibleTasks<ScanTask> {
  /** A row scan known to return more rows than this is an export. */
  private static final long EXPORT_ROWS = 1 << 20;

  /** One client consumes an export, so more requests would only fill the nodes' memory. */
  private static final int EXPORT_REQUEST_COUNT = 4;

  /** Bounds both the inline replies and the fetches that wait for a row stream's client. */
  private static final long ROW_STREAM_BUFFER_BYTES = 8 << 20;

  private static final long MIN_INLINE_BYTES = 64 << 10;

  /** A row that a fragment partitions takes as long as so many that are only scanned. */
  private static final int FRAGMENT_COST_FACTOR = 4;

  /** The CPU time to send, decode and merge or hash a byte of a partial result or a fragment. */
  private static final long NANOS_PER_REQUEST_BYTE = 10;

  private final RemoteResults remoteResults;
  private final long tableId;
  private final boolean readsIndexBuckets;
  private final long rowCount;
  private final ScanCostModel.Scan shape;
  private final ScanCostModel.Cost estimate;
  private long startCpuNanos;
  private boolean hasRecordedCost;
  private long readRowCount;
  private final int maxSourceCount;

  /** Null if the size of the result decides no admission, or has been recorded. */
  private ResultSizeModel.@Nullable Shape resultShape;

  private long resultBytes;

  /** The largest partial result of a request, which another one may repeat. */
  private long maxPartialBytes;

  private final boolean isDivisible;

  /** Null if all results must come to the broker. */
  private @Nullable PartialPlacement placement;

  private boolean hasTriedCombiner;
  private boolean exceedsGroupLimit;

  private final Router router;
  private final RemoteMerger merger;
  private final ScanOutput output;
  private final ExchangeProtocol.@Nullable ScanFragment fragment;
  private final QueryContext context;
  private final Dispatcher<ScanTask> dispatcher;
  private final Deque<Partial> partials = new ArrayDeque<>();
  private final MemoryReservation rowMemory;
  private final MemoryReservation inlineReplyMemory;
  private final SharedFilters filters;
  private final ArraySender arrays;
  private final MemoryReservation requestMemory;

  /** The chunks of each result group whose results have not reached the broker. */
  private final long[] remainingChunks;

  private Permit permit = Permit.NONE;

  /** With a {@code fragment}, the scan's results are its outputs, packed or held. */
  public DistributedScan(
      Router router,
      RemoteMerger merger,
      List<ScanTask> tasks,
      ScanOutput output,
      ExchangeProtocol.@Nullable ScanFragment fragment,
      QueryContext context) {
    this.merger = merger;
    this.router = router;
    this.fragment = fragment;
    tableId = tasks.isEmpty() ? 0 : tasks.getFirst().tableId();
    readsIndexBuckets = !tasks.isEmpty() && tasks.getFirst().part().buckets() != null;
    rowCount = ScanTask.sumRows(tasks);
    shape = ScanCostModel.describeScan(tasks, output);
    estimate = router.getCostModel().estimateCost(shape);
    maxSourceCount = Math.min(tasks.size(), router.getNodeCount());
    remoteResults = new RemoteResults(router);
    if (output instanceof ScanOutput.GroupBounds) {
      placement = createPlacement(output, output, context);
    }
    this.output = output;
    this.context = context;
    rowMemory = new MemoryReservation(context.getMemory());
    inlineReplyMemory = new MemoryReservation(context.getMemory());
    remainingChunks = new long[tasks.isEmpty() ? 0 : tasks.getLast().resultGroup() + 1];
    long certainRows = 0;
    for (ScanTask task : tasks) {
      remainingChunks[task.resultGroup()] += task.chunks().length;
      certainRows += task.filter().equals(Filter.ALL) ? task.rowCount() : 0;
    }
    boolean export = isRowStream() && certainRows >= Math.min(EXPORT_ROWS, output.getRowLimit());
    // A row stream returns pages, whose remainders are routed anew.
    isDivisible = !isRowStream() && router.getFeatureLevel() >= StealProtocol.FEATURE_LEVEL;
    dispatcher =
        new Dispatcher<>(router, this, export ? EXPORT_REQUEST_COUNT : Integer.MAX_VALUE, context);
    dispatcher.addTasks(tasks);
    filters = new SharedFilters(tasks, output, maxSourceCount);
    arrays = new ArraySender(filters.getArrays(), router.getFeatureLevel(), context.getMemory());
    requestMemory = new MemoryReservation(context.getMemory());
    if (!tasks.isEmpty()) {
      // The plan holds the decoded form of the prefix.
      requestMemory.setBytes(
          getFragmentBytes()
              + filters.getPrefix().getByteCount()
              + filters.getPrefix().getDecodedBytes());
      if (output instanceof ScanOutput.Groups && rowCount >= Router.MIN_WIDE_SCAN_ROWS) {
        resultShape = ResultSizeModel.describeScan(tasks, output, null);
      }
      permit = router.getAdmission().acquirePermit(context, estimateWorkCost(certainRows));
      startCpuNanos = context.getStatistics().getCount(Counter.STORAGE_CPU_NANOS);
      context.getStatistics().addCount(Counter.SCANS, 1);
    }
  }

  private PartialPlacement createPlacement(
      ScanOutput scanOutput, ScanOutput layout, QueryContext query) {
    return new PartialPlacement(
        scanOutput, layout, maxSourceCount, rowCount, query.getMemory().getUnreservedBytes());
  }

  private WorkCost estimateWorkCost(long certainRowCount) {
    long requestBytes = filters.getPrefix().getDecodedBytes();
    for (VectorList array : filters.getArrays().values()) {
      requestBytes += array.getVector().estimateBytes();
    }
    long stateBytes = 0;
    if (rowCount * estimate.readFraction() >= Router.MIN_WIDE_SCAN_ROWS
        && output instanceof ScanOutput.Groups groups
        && router.isWideGrouping(tableId, groups)
        && resultShape != null) {
      // A lookup may have the keys and aggregates of a wide grouping, but not its result size.
      stateBytes = router.getCostModel().getResultSizes().estimateBytes(resultShape);
    }
    boolean readsAllRows =
        output instanceof ScanOutput.Groups
            || (fragment != null && output.getRowLimit() == ScanOutput.NO_LIMIT);
    // Only a lookup skips most of its planned rows on the nodes, and a lookup is narrow.
    long leastRowCount =
        context.isNarrow()
            ? certainRowCount
            : Math.max(certainRowCount, (long) (rowCount * estimate.readFraction()));
    ScanCostModel.Cost least =
        router.getCostModel().estimateLeastCost(shape, readsAllRows ? leastRowCount : 0);
    return new WorkCost(
        least.cpuNanos() / maxSourceCount,
        least.diskNanos() / maxSourceCount,
        (requestBytes + getFragmentBytes()) * maxSourceCount,
        stateBytes);
  }

  /** Makes this scan record the size of its result for {@code newShape}. */
  public void setResultShape(ResultSizeModel.Shape newShape) {
    resultShape = newShape;
  }

  private void recordResultSize() {
    if (resultShape != null) {
      router.getCostModel().getResultSizes().recordBytes(resultShape, resultBytes);
      resultShape = null;
    }
  }

  private void recordCost(double readFraction, long cpuNanos) {
    if (!hasRecordedCost) {
      hasRecordedCost = true;
      router
          .getCostModel()
          .recordCost(
              shape,
              new ScanCostModel.Cost(readFraction, cpuNanos, dispatcher.getUsage().diskNanos()));
    }
  }

  private void recordUnfinishedCost() {
    if (!hasRecordedCost && context.getCancellation().isCanceled() && !isRowStream()) {
      hasRecordedCost = true;
      QueryStatistics statistics = context.getStatistics();
      long usedNanos = statistics.getCount(Counter.STORAGE_CPU_NANOS) - startCpuNanos;
      router
          .getCostModel()
          .recordLeastCost(
              shape,
              usedNanos + statistics.getRemainingCpuNanos(),
              dispatcher.getUsage().diskNanos());
    }
  }

  @Override
  public StoredFile getFile(ScanTask task, UnaryOperator<Part> locator) {
    Part part = locator.apply(task.part());
    StoredFile file = part.segments().get(task.segmentIndex());
    // All days of a bucket share a home replica, so that a lookup contacts only one of them.
    return part.buckets() == null || file.replicas().isEmpty()
        ? file
        : file.withHomeReplica(
            BucketLayout.chooseHomeNode(
                part.buckets().getBucket(task.segmentIndex()), file.replicas()));
  }

  @Override
  public boolean acceptsReference(List<ScanTask> tasks, ReadProtocol.RetainedResult held) {
    return held.bucketBytes() != null
        || (placement != null
            && (remoteResults.wasUsed() || placement.prefersRemoteMerge(tasks, held)));
  }

  @Override
  public long getRowCount(ScanTask task) {
    return scaleRowCount(task.rowCount());
  }

  private long scaleRowCount(long plannedRows) {
    long readRows = (long) (plannedRows * estimate.readFraction());
    return fragment == null ? readRows : FRAGMENT_COST_FACTOR * readRows;
  }

  @Override
  public double getNanosPerRow() {
    return (double) estimate.cpuNanos() / Math.max(1, scaleRowCount(rowCount));
  }

  @Override
  public void addMissingArrays(NodeAddress node, List<ScanTask> tasks, List<String> digests) {
    arrays.addMissingArrays(node, tasks, digests);
  }

  @Override
  public @Nullable DivisibleTasks<ScanTask> findDivision() {
    return isDivisible ? this : null;
  }

  @Override
  public boolean canDeferReply(ReadProtocol.Body body) {
    return !isRowStream() && body instanceof ReadProtocol.Scanned;
  }

  @Override
  public int[] getChunks(ScanTask task) {
    return task.chunks();
  }

  @Override
  public ScanTask selectChunks(ScanTask task, int[] chunks) {
    return task.selectChunks(chunks, 0);
  }

  @Override
  public long estimateRequestNanos() {
    return NANOS_PER_REQUEST_BYTE * (fragment == null ? maxPartialBytes : getFragmentBytes());
  }

  @Override
  public TaskRequest<ReadProtocol.Reply> createRequest(List<ScanTask> tasks) {
    return createRequest(tasks, 0);
  }

  @Override
  public TaskRequest<ReadProtocol.Reply> createRequest(List<ScanTask> tasks, long scanId) {
    List<List<SegmentScan>> groups = new ArrayList<>();
    int previousGroup = -1;
    for (ScanTask task : tasks) {
      if (task.resultGroup() != previousGroup) {
        previousGroup = task.resultGroup();
        groups.add(new ArrayList<>());
      }
      groups.getLast().add(task.createSegmentScan(filters.internFilter(task.filter())));
    }
    List<ReadProtocol.ArrayReference> references = arrays.listReferences(tasks);
    TaskRequest<ReadProtocol.Reply> request =
        TaskRequest.encode(
            ReadProtocol.SCAN,
            new ReadProtocol.ScanRequest(
                groups,
                filters.getNamedOutput(),
                context.isPruningEnabled(),
                getMaxInlineBytes(),
                references,
                fragment,
                placement != null
                    && output instanceof ScanOutput.Groups grouping
                    && !grouping.keys().isEmpty(),
                router.getFeatureLevel() >= PackedRows.COMPACT_TEXT_FEATURE_LEVEL,
                scanId,
                router.getFeatureLevel()),
            filters.getPrefix());
    return new TaskRequest<>(
        request.method(),
        request.message(),
        request.ownBytes() - ArraySender.countSharedBytes(references) - getFragmentBytes());
  }

  private long getFragmentBytes() {
    return fragment == null ? 0 : fragment.fragment().bytes().remaining();
  }

  private long getMaxInlineBytes() {
    if (isRowStream()) {
      return Math.clamp(
          ROW_STREAM_BUFFER_BYTES / Math.max(1, maxSourceCount),
          MIN_INLINE_BYTES,
          ReadProtocol.MAX_INLINE_BYTES);
    }
    return placement == null ? ReadProtocol.MAX_INLINE_BYTES : placement.getMaxInlineBytes();
  }

  @Override
  public long getMaxFetchBytes() {
    return isRowStream() ? ROW_STREAM_BUFFER_BYTES : Dispatcher.Protocol.super.getMaxFetchBytes();
  }

  /** Whether results are consumed at the pace of the client. */
  private boolean isRowStream() {
    return fragment == null && output.isPaged();
  }

  @Override
  public void sendRequests() {
    dispatcher.sendRequests();
  }

  @Override
  public @Nullable Partial readPartial() {
    while (partials.isEmpty()) {
      if (exceedsGroupLimit) {
        return null;
      }
      // The consumer charges what it keeps of the previous page.
      rowMemory.setBytes(0);
      Dispatcher.Accepted<ScanTask> accepted = dispatcher.awaitReply();
      if (accepted == null) {
        recordResultSize();
        if (combineRemotePartials()) {
          continue;
        }
        permit.close();
        recordCost((double) readRowCount / rowCount, dispatcher.getUsage().cpuNanos());
        checkCoverage();
        return null;
      }
      if (accepted.body() instanceof ReadProtocol.RetainedResult held) {
        resultBytes += held.sumBytes();
        Arrays.stream(held.partialBytes()).forEach(this::recordPartialBytes);
        RemoteResult result = new RemoteResult(accepted.node(), held, accepted.tasks());
        result.recordOutput(context.getStatistics());
        remoteResults.addResult(result);
        addStatistics(held.statistics());
      } else {
        acceptResult(accepted.tasks(), ((ReadProtocol.Scanned) accepted.body()).result());
      }
    }
    // From here a row stream runs at its client's pace, which must not tie up a permit.
    if (isRowStream()) {
      permit.close();
    }
    return partials.removeFirst();
  }

  private void checkCoverage() {
    long[] remoteChunks = new long[remainingChunks.length];
    for (RemoteResult result : remoteResults.listResults()) {
      result.tasks().forEach(task -> remoteChunks[task.resultGroup()] += task.chunks().length);
    }
    checkState(
        Arrays.equals(remainingChunks, remoteChunks),
        "replies do not cover every planned chunk exactly once");
  }

  /** Returns whether it has replaced the held results by partials or by new scans. */
  private boolean combineRemotePartials() {
    if (placement == null
        || hasTriedCombiner
        || remoteResults.isEmpty()
        || remoteResults.hasPartitionedResult()) {
      return false;
    }
    hasTriedCombiner = true;
    ScanOutput layout = placement.layout();
    if (placement.needsPartitions(remoteResults.sumBytes(), readRowCount)
        || (layout instanceof ScanOutput.Groups groups && router.isWideGrouping(tableId, groups))) {
      return false;
    }
    CombineTree tree = new CombineTree(router, layout, remoteResults.listResults(), context);
    List<Partial> combined = tree.combinePartials();
    if (tree.hasTooManyGroups() && layout instanceof ScanOutput.Groups groups) {
      router.recordWideGrouping(tableId, groups);
    }
    if (combined == null && layout instanceof ScanOutput.GroupBounds) {
      repeatScansThroughBroker();
      return true;
    }
    if (combined == null) {
      return false;
    }
    partials.addAll(combined);
    remoteResults
        .discardResults(remoteResults.listResults())
        .forEach(task -> remainingChunks[task.resultGroup()] -= task.chunks().length);
    return true;
  }

  @Override
  public void allowRemoteMerge(ScanOutput.Groups groups) {
    placement = createPlacement(output, groups, context);
  }

  @Override
  public boolean exceedsGroupLimit() {
    return exceedsGroupLimit;
  }

  @Override
  public boolean hasRemotePartials() {
    return !remoteResults.isEmpty();
  }

  @Override
  public BatchCursor mergeRemotely(GroupQuery query, List<Batch> localPartials) {
    return merger.mergeGroups(this, query, localPartials, context);
  }

  /** Whether the held partials are distinct counts of groups too large to partition by key. */
  public boolean splitsByValue(ScanOutput.Groups groups) {
    return remoteResults.hasLargeGroup()
        && !remoteResults.hasPartitionedResult()
        && (PartialPartitioner.canSplitByValue(groups) || splitsByStripe(groups));
  }

  /** Whether a split by value would be one by ranges. */
  public boolean splitsByStripe(ScanOutput.Groups groups) {
    return router.getFeatureLevel() >= GroupMerge.STRIPES_FEATURE_LEVEL
        && PartialPartitioner.canSplitByStripe(groups)
        && remoteResults.hasDenseSets();
  }

  public boolean readsIndexBuckets() {
    return readsIndexBuckets;
  }

  public RemoteResults getRemoteResults() {
    return remoteResults;
  }

  /** Scans again the chunks of the {@code lostResults}, on other replicas if there are any. */
  public void repeatScans(List<RemoteResult> lostResults) {
    lostResults.forEach(result -> dispatcher.avoidNode(result.node().getId()));
    dispatcher.addTasks(remoteResults.discardResults(lostResults));
  }

  /** Scans again the chunks of all held results, and lets no node hold one any more. */
  private void repeatScansThroughBroker() {
    placement = null;
    dispatcher.addTasks(remoteResults.discardResults(remoteResults.listResults()));
  }

  private void addStatistics(ScanStatistics scanned) {
    readRowCount += scanned.rowsRead();
    addStatistics(scanned, tableId, context);
  }

  /** Adds the reads of one reply to the statistics and the row limit of a statement. */
  public static void addStatistics(
      ScanStatistics scanned, @Nullable Long tableId, QueryContext context) {
    QueryStatistics statistics = context.getStatistics();
    statistics.addCount(Counter.CHUNKS_READ, scanned.chunksRead());
    statistics.addCount(Counter.ROWS_READ, scanned.rowsRead());
    statistics.addCount(Counter.BYTES_READ, scanned.bytesRead());
    statistics.addCount(Counter.DISK_BYTES, scanned.disk().byteCount());
    statistics.addCount(Counter.DISK_READS, scanned.disk().readCount());
    statistics.addCount(Counter.DISK_WAIT_NANOS, scanned.disk().waitNanos());
    context.getRowReadLimit().addScannedRows(tableId, scanned.rowsRead());
  }

  private void acceptResult(List<ScanTask> tasks, ScanResult result) {
    addStatistics(result.statistics());
    if (result.exceedsGroupLimit()) {
      exceedsGroupLimit = true;
      return;
    }

    // A row scan may complete only the leading chunks of its request; the rest become new tasks.
    List<ScanTask> unfinished = new ArrayList<>();
    for (ScanResult.Remainder remainder : result.remainders()) {
      ScanTask task = tasks.get(remainder.scanIndex());
      unfinished.add(task.selectChunks(new int[] {remainder.chunk()}, remainder.firstRow()));
      remainingChunks[task.resultGroup()]++;
    }

    long resumedChunks = 0;
    int unattributedChunks = result.completedChunks();
    for (ScanTask task : tasks) {
      int[] chunks = task.chunks();
      int completed = Math.min(unattributedChunks, chunks.length);
      unattributedChunks -= completed;
      resumedChunks += completed > 0 && task.firstRow() > 0 ? 1 : 0;
      remainingChunks[task.resultGroup()] -= completed;
      if (completed < chunks.length) {
        unfinished.add(
            task.selectChunks(
                Arrays.copyOfRange(chunks, completed, chunks.length),
                completed == 0 ? task.firstRow() : 0));
      }
    }
    // The page that began a chunk has already counted it.
    context
        .getStatistics()
        .addCount(Counter.CHUNKS_READ, -Math.min(resumedChunks, result.statistics().chunksRead()));
    if (!unfinished.isEmpty()) {
      dispatcher.addTasks(unfinished);
    }
    if (isRowStream()) {
      chargeRows(result);
    }
    int[] groups = ScanTask.listResultGroups(tasks);
    for (int i = 0; i < groups.length; i++) {
      int group = groups[i];
      List<Batch> batches = result.partials().get(i);
      long byteCount = Batch.sumBytes(batches);
      resultBytes += resultShape == null ? 0 : byteCount;
      recordPartialBytes(byteCount);
      for (int j = 0; j < batches.size(); j++) {
        partials.add(
            new Partial(
                group, batches.get(j), j == batches.size() - 1 && remainingChunks[group] == 0));
      }
    }
  }

  private void recordPartialBytes(long byteCount) {
    maxPartialBytes = Math.max(maxPartialBytes, byteCount);
  }

  /** Charges the page being read, and replies of a similar size that may queue behind it. */
  private void chargeRows(ScanResult result) {
    long byteCount = result.partials().stream().mapToLong(Batch::sumBytes).sum();
    rowMemory.setBytes(byteCount);
    inlineReplyMemory.setBytes(
        dispatcher.getRunningCount() * Math.min(2 * byteCount, getMaxInlineBytes()));
  }

  @Override
  public void close() {
    permit.close();
    recordUnfinishedCost();
    // The part that has arrived can only show that the result is large.
    if (router.getAdmission().isLargeState(resultBytes)) {
      recordResultSize();
    }
    dispatcher.close();
    remoteResults.close();
    partials.clear();
    rowMemory.close();
    inlineReplyMemory.close();
    requestMemory.close();
    arrays.close();
  }
}
