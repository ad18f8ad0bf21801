package dev.skipline.cluster.routing;

import static com.google.common.base.Preconditions.checkState;

import dev.skipline.cluster.read.ReadProtocol;
import dev.skipline.cluster.rpc.NodeAddress;
import dev.skipline.core.filter.Filter;
import dev.skipline.core.vector.Batch;
import dev.skipline.engine.plan.ScanOutput;
import dev.skipline.engine.plan.ScanResult;
import dev.skipline.engine.plan.ScanStatistics;
import dev.skipline.engine.plan.SegmentScan;
import dev.skipline.planner.access.GroupQuery;
import dev.skipline.planner.access.ScanStream;
import dev.skipline.planner.access.ScanTask;
import dev.skipline.planner.database.QueryContext;
import dev.skipline.planner.database.QueryStatistics;
import dev.skipline.planner.database.QueryStatistics.Counter;
import dev.skipline.storage.part.Part;
import dev.skipline.storage.part.StoredFile;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** Scan tasks running on storage nodes. */
final class DistributedScan implements ScanStream, Dispatcher.Protocol<ScanTask> {
  /** A row scan known to return more rows than this is an export. */
  private static final long EXPORT_ROWS = 1 << 20;

  /** One client consumes an export, so more requests would only fill the nodes' memory. */
  private static final int EXPORT_REQUEST_COUNT = 4;

  private final RemoteResults remoteResults;
  private final long rowCount;
  private final ReadShares.@Nullable Shape shape;
  private final double readShare;
  private long readRowCount;
  private final int maxSourceCount;

  /** Null if all results must come to the broker. */
  private @Nullable MergePolicy mergePolicy;

  private boolean hasTriedCombiner;

  private final Router router;
  private final ScanOutput output;
  private final QueryContext context;
  private final Dispatcher<ScanTask> dispatcher;
  private final Deque<Partial> partials = new ArrayDeque<>();

  /** The chunks of each result group whose results have not reached the broker. */
  private final long[] remainingChunks;

  /** Releases the permit that this scan holds. */
  private @Nullable Runnable permitRelease;

  DistributedScan(Router router, List<ScanTask> tasks, ScanOutput output, QueryContext context) {
    this.router = router;
    rowCount = ScanTask.sumRows(tasks);
    shape = ReadShares.findShape(tasks);
    readShare = router.getReadShares().estimateShare(shape);
    maxSourceCount = Math.min(tasks.size(), router.getNodeCount());
    remoteResults = new RemoteResults(router);
    if (output instanceof ScanOutput.GroupBounds) {
      mergePolicy = new MergePolicy(output, output, maxSourceCount, rowCount);
    }
    this.output = output;
    this.context = context;
    remainingChunks = new long[tasks.isEmpty() ? 0 : tasks.getLast().resultGroup() + 1];
    long certainRows = 0;
    for (ScanTask task : tasks) {
      remainingChunks[task.resultGroup()] += task.chunks().length;
      certainRows += task.filter().equals(Filter.ALL) ? task.rowCount() : 0;
    }
    boolean export =
        output instanceof ScanOutput.Rows rows
            && rows.order().isEmpty()
            && certainRows >= Math.min(EXPORT_ROWS, rows.limit());
    dispatcher =
        new Dispatcher<>(router, this, export ? EXPORT_REQUEST_COUNT : Integer.MAX_VALUE, context);
    dispatcher.addTasks(tasks);
    if (!tasks.isEmpty()) {
      permitRelease =
          router.getAdmissionQueue((long) (rowCount * readShare), output).acquirePermit(context);
      context.getStatistics().addCount(Counter.SCANS, 1);
    }
  }

  @Override
  public StoredFile getFile(ScanTask task, UnaryOperator<Part> locator) {
    return locator.apply(task.part()).segments().get(task.segmentIndex());
  }

  @Override
  public boolean acceptsReference(List<ScanTask> tasks, ReadProtocol.Held held) {
    return mergePolicy != null
        && (remoteResults.wasUsed() || mergePolicy.prefersRemoteMerge(tasks, held));
  }

  @Override
  public long getRowCount(ScanTask task) {
    return (long) (task.rowCount() * readShare);
  }

  @Override
  public CompletableFuture<ReadProtocol.Reply> sendRequest(
      NodeAddress address, List<ScanTask> tasks) {
    List<List<SegmentScan>> groups = new ArrayList<>();
    int previousGroup = -1;
    for (ScanTask task : tasks) {
      if (task.resultGroup() != previousGroup) {
        previousGroup = task.resultGroup();
        groups.add(new ArrayList<>());
      }
      groups
          .getLast()
          .add(
              new SegmentScan(
                  getFile(task, UnaryOperator.identity()).id(), task.chunks(), task.filter()));
    }
    return router
        .getClient()
        .call(
            address,
            ReadProtocol.SCAN,
            new ReadProtocol.ScanRequest(
                groups,
                output,
                context.isPruningEnabled(),
                mergePolicy == null
                    ? ReadProtocol.MAX_INLINE_BYTES
                    : mergePolicy.getMaxInlineBytes()),
            Dispatcher.REQUEST_TIMEOUT);
  }

  @Override
  public @Nullable Partial readPartial() {
    while (partials.isEmpty()) {
      Dispatcher.Accepted<ScanTask> accepted = dispatcher.awaitReply();
      if (accepted == null && combineRemotePartials()) {
        continue;
      }
      if (accepted == null) {
        releasePermit();
        if (shape != null) {
          router.getReadShares().recordShare(shape, (double) readRowCount / rowCount);
        }
        checkCoverage();
        return null;
      }
      if (accepted.body() instanceof ReadProtocol.Held held) {
        addStatistics(held.statistics());
        remoteResults.addResult(new RemoteResult(accepted.node(), held, accepted.tasks()));
      } else {
        acceptResult(accepted.tasks(), ((ReadProtocol.Scanned) accepted.body()).result());
      }
    }
    // From here a row stream runs at its client's pace, which must not tie up a permit.
    if (output instanceof ScanOutput.Rows rows && rows.order().isEmpty()) {
      releasePermit();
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
    if (mergePolicy == null || hasTriedCombiner || remoteResults.isEmpty()) {
      return false;
    }
    hasTriedCombiner = true;
    ScanOutput layout = mergePolicy.layout();
    if (mergePolicy.needsPartitions(remoteResults.sumBytes(), readRowCount)
        || (layout instanceof ScanOutput.Groups groups && router.isWideGrouping(groups))) {
      return false;
    }
    List<Partial> combined =
        new PartialCombiner(router, layout, remoteResults.listResults()).combinePartials(context);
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
    mergePolicy = new MergePolicy(output, groups, maxSourceCount, rowCount);
  }

  @Override
  public boolean hasRemotePartials() {
    return !remoteResults.isEmpty();
  }

  @Override
  public List<Batch> mergeRemotely(GroupQuery query, List<Batch> localPartials) {
    permitRelease = router.getMergeQueue().acquirePermit(context);
    return new DistributedMerge(router, this, query, context).mergeResults(localPartials);
  }

  RemoteResults getRemoteResults() {
    return remoteResults;
  }

  /** Scans again the chunks of the {@code lostResults}, on other replicas if there are any. */
  void repeatScans(List<RemoteResult> lostResults) {
    lostResults.forEach(result -> dispatcher.avoidNode(result.node().id));
    dispatcher.addTasks(remoteResults.discardResults(lostResults));
  }

  /** Scans again the chunks of all held results, and lets no node hold one any more. */
  void repeatScansThroughBroker() {
    mergePolicy = null;
    dispatcher.addTasks(remoteResults.discardResults(remoteResults.listResults()));
  }

  private void addStatistics(ScanStatistics scanned) {
    readRowCount += scanned.rowsRead();
    QueryStatistics statistics = context.getStatistics();
    statistics.addCount(Counter.CHUNKS_READ, scanned.chunksRead());
    statistics.addCount(Counter.ROWS_READ, scanned.rowsRead());
    statistics.addCount(Counter.BYTES_READ, scanned.bytesRead());
  }

  private void acceptResult(List<ScanTask> tasks, ScanResult result) {
    addStatistics(result.statistics());

    // A row scan may complete only the leading chunks of its request; the rest become new tasks.
    List<ScanTask> unfinished = new ArrayList<>();

    int unattributedChunks = result.completedChunks();
    for (ScanTask task : tasks) {
      int[] chunks = task.chunks();
      int completed = Math.min(unattributedChunks, chunks.length);
      unattributedChunks -= completed;
      remainingChunks[task.resultGroup()] -= completed;
      if (completed < chunks.length) {
        unfinished.add(
            new ScanTask(
                task.part(),
                task.segmentIndex(),
                Arrays.copyOfRange(chunks, completed, chunks.length),
                task.filter(),
                task.rowCount() * (chunks.length - completed) / chunks.length,
                task.resultGroup()));
      }
    }
    if (!unfinished.isEmpty()) {
      dispatcher.addTasks(unfinished);
    }
    int[] groups = ScanTask.listResultGroups(tasks);
    for (int i = 0; i < groups.length; i++) {
      int group = groups[i];
      List<Batch> batches = result.partials().get(i);
      for (int j = 0; j < batches.size(); j++) {
        partials.add(
            new Partial(
                group, batches.get(j), j == batches.size() - 1 && remainingChunks[group] == 0));
      }
    }
  }

  private void releasePermit() {
    if (permitRelease != null) {
      permitRelease.run();
      permitRelease = null;
    }
  }

  @Override
  public void close() {
    releasePermit();
    dispatcher.close();
    remoteResults.close();
  }
}
