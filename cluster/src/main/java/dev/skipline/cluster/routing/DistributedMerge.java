package dev.skipline.cluster.routing;

import com.google.common.collect.Sets;
import dev.skipline.cluster.read.ReadProtocol;
import dev.skipline.cluster.rpc.NodeAddress;
import dev.skipline.core.error.SqlException;
import dev.skipline.core.error.SqlState;
import dev.skipline.core.vector.Batch;
import dev.skipline.engine.aggregate.GroupFilter;
import dev.skipline.engine.aggregate.PartialPartitioner;
import dev.skipline.engine.memory.MemoryReservation;
import dev.skipline.engine.plan.GroupSelection;
import dev.skipline.planner.access.GroupQuery;
import dev.skipline.planner.access.ScanStream;
import dev.skipline.planner.access.ScanTask;
import dev.skipline.planner.database.QueryContext;
import dev.skipline.planner.database.QueryStatistics;
import dev.skipline.storage.part.FileId;
import dev.skipline.storage.part.Part;
import dev.skipline.storage.part.StoredFile;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;

/**
 * Merges partial aggregates that are too large for one broker. They stay on the nodes that computed
 * them; other nodes each fetch and merge one hash partition and return its final groups.
 */
final class DistributedMerge implements Dispatcher.Protocol<Integer> {
  /** A merging node must receive its whole partition, so smaller ones finish sooner. */
  private static final long MIN_PARTITION_BYTES = 4 << 20;

  private static final long MAX_PARTITION_BYTES = 24 << 20;

  /** Each partition takes a fetch from every source, and a smaller fetch is mostly overhead. */
  private static final long MIN_FETCH_BYTES = 32 << 10;

  private static final int MAX_PARTITION_COUNT = 256;

  /**
   * After this many losses all partials go through the broker if they fit its memory, which needs
   * no link between nodes.
   */
  private static final int MAX_DIRECT_ATTEMPT_COUNT = 3;

  /** Attempts that merge no partition. */
  private static final int MAX_FUTILE_ATTEMPT_COUNT = 12;

  /** A broker receives, partitions and sends a partial, and needs room for the results too. */
  private static final int BROKER_BYTES_PER_PARTIAL_BYTE = 4;

  /** The nodes among which each partition goes to the least loaded. */
  private static final int CANDIDATE_COUNT = 4;

  private final Router router;
  private final DistributedScan scan;
  private final RemoteResults remoteResults;
  private final GroupQuery query;
  private final QueryContext context;
  private final boolean splitsByValue;
  private final int partitionCount;
  private final long partitionBytes;

  /** A merged partition has had every source, so its result outlasts the loss of one. */
  private final BitSet unmergedPartitions = new BitSet();

  private final List<Batch> results = new ArrayList<>();

  /** The nodes that were isolated or whose results were lost: poor candidates for a merge. */
  private final Set<Integer> failedNodeIds = new HashSet<>();

  // The state of the current attempt.
  private List<RemoteResult> sources = List.of();
  private List<List<Batch>> brokerPartitions = List.of();
  private List<Integer> nodeIds = List.of();
  private final Set<Integer> assignedPartitions = new HashSet<>();
  private LinkFailures linkFailures = new LinkFailures(0);
  private boolean hasSilentSource;

  DistributedMerge(Router router, DistributedScan scan, GroupQuery query, QueryContext context) {
    this.router = router;
    this.scan = scan;
    remoteResults = scan.getRemoteResults();
    this.context = context;
    splitsByValue =
        remoteResults.hasLargeGroup() && PartialPartitioner.canSplitByValue(query.groups());
    this.query = query;
    partitionCount =
        countPartitions(
            remoteResults.sumBytes(),
            remoteResults.listResults().size(),
            router.listHealthyNodeIds().size());
    partitionBytes = remoteResults.sumBytes() / partitionCount;
    unmergedPartitions.set(0, partitionCount);
  }

  private static int countPartitions(long byteCount, int sourceCount, int nodeCount) {
    long usefulCount =
        Math.min(
            nodeCount, byteCount / Math.max(MIN_PARTITION_BYTES, MIN_FETCH_BYTES * sourceCount));
    return Math.clamp(
        Math.max(usefulCount, Math.ceilDiv(byteCount, MAX_PARTITION_BYTES)),
        1,
        MAX_PARTITION_COUNT);
  }

  /**
   * Returns the final groups of the results that the scan holds remotely and {@code localPartials}.
   * If a held result is lost, its chunks are scanned again.
   */
  List<Batch> mergeResults(List<Batch> localPartials) {
    List<Batch> partials = new ArrayList<>(localPartials);
    boolean fitsBroker =
        BROKER_BYTES_PER_PARTIAL_BYTE * remoteResults.sumBytes()
            < context.getMemory().getUnreservedBytes();
    context.getStatistics().addCount(QueryStatistics.Counter.MERGE_PARTITIONS, partitionCount);
    try (MemoryReservation memory = new MemoryReservation(context.getMemory())) {
      int futileAttemptCount = 0;
      for (int attemptCount = 1; ; attemptCount++) {
        int unmergedCount = unmergedPartitions.cardinality();
        mergePartitions(partials, memory);
        if (unmergedPartitions.isEmpty()) {
          break;
        }
        if (unmergedPartitions.cardinality() == unmergedCount
            && ++futileAttemptCount == MAX_FUTILE_ATTEMPT_COUNT) {
          throw SqlException.of(
              SqlState.CLUSTER_UNAVAILABLE,
              "storage nodes lost partial aggregates in %d attempts to merge them",
              attemptCount);
        }
        if (fitsBroker && attemptCount >= MAX_DIRECT_ATTEMPT_COUNT) {
          scan.repeatScansThroughBroker();
        } else {
          repeatLostScans();
        }
        for (ScanStream.Partial partial = scan.readPartial();
            partial != null;
            partial = scan.readPartial()) {
          memory.addBytes(2 * partial.batch().estimateBytes());
          partials.add(partial.batch());
        }
      }
    }
    List<Batch> groups =
        PartialPartitioner.combineResults(
            query.groups(), results, splitsByValue, context.getMemory());
    return splitsByValue
        ? new GroupFilter(query.selection().conjuncts()).selectGroups(groups)
        : groups;
  }

  private void repeatLostScans() {
    Set<UUID> lostIds =
        Sets.union(linkFailures.getBlamedResultIds(), remoteResults.findLostResultIds(context));
    List<RemoteResult> lostResults =
        sources.stream().filter(source -> lostIds.contains(source.held().resultId())).toList();
    lostResults.forEach(result -> failedNodeIds.add(result.node().id));
    scan.repeatScans(lostResults);
  }

  /** Merges partitions until none is left or a source seems lost. */
  private void mergePartitions(List<Batch> brokerPartials, MemoryReservation memory) {
    sources = remoteResults.listResults();
    brokerPartitions =
        PartialPartitioner.partitionPartials(
            query.groups(), brokerPartials, partitionCount, splitsByValue);
    nodeIds = router.listHealthyNodeIds();
    Collections.shuffle(nodeIds);
    assignedPartitions.clear();
    linkFailures = new LinkFailures(unmergedPartitions.cardinality());
    hasSilentSource = false;
    try (Dispatcher<Integer> dispatcher =
        new Dispatcher<>(router, this, 2 * nodeIds.size(), context)) {
      failedNodeIds.forEach(dispatcher::avoidNode);
      dispatcher.addTasks(unmergedPartitions.stream().boxed().toList());
      for (var reply = dispatcher.awaitReply(); reply != null; reply = dispatcher.awaitReply()) {
        if (reply.body() instanceof ReadProtocol.SourceLost) {
          return;
        }
        List<Batch> batches = ((ReadProtocol.Scanned) reply.body()).result().partials().getFirst();
        memory.addBytes(Batch.sumBytes(batches));
        results.addAll(batches);
        unmergedPartitions.clear(reply.tasks().getFirst());
      }
    } catch (SqlException failure) {
      if (failure.getState() != SqlState.CLUSTER_UNAVAILABLE
          || (!hasSilentSource && linkFailures.isEmpty())) {
        throw failure;
      }
    }
  }

  @Override
  public boolean retriesMerge(
      RoutedNode node, List<Integer> partitions, ReadProtocol.SourceLost report) {
    if (report.isIsolated()) {
      failedNodeIds.add(node.id);
    }
    return linkFailures.addFailure(node.id, partitions.getFirst(), report);
  }

  @Override
  public void checkInputs() {
    for (RemoteResult source : sources) {
      if (source.isLost(router)) {
        hasSilentSource = true;
        throw source.createLossError();
      }
    }
  }

  /** Any node can merge a partition, so its candidates stand in for the replicas of a file. */
  @Override
  public StoredFile getFile(Integer partition, UnaryOperator<Part> locator) {
    // The second call follows the failure of all candidates, as when they share a failed zone.
    return new StoredFile(
        new FileId(0, partition),
        0,
        0,
        assignedPartitions.add(partition)
            ? selectCandidates(nodeIds, partition)
            : router.listHealthyNodeIds());
  }

  /** Returns a few evenly spaced elements of {@code nodeIds}, starting at {@code offset}. */
  static List<Integer> selectCandidates(List<Integer> nodeIds, long offset) {
    return IntStream.range(0, CANDIDATE_COUNT)
        .mapToObj(i ->
            nodeIds.get(
                Math.floorMod(
                    offset + (long) i * nodeIds.size() / CANDIDATE_COUNT, nodeIds.size())))
        .distinct()
        .toList();
  }

  @Override
  public long getRowCount(Integer partition) {
    return ScanTask.ROWS_PER_PARTIAL_BYTE * partitionBytes;
  }

  @Override
  public boolean combinesTasks() {
    return false;
  }

  @Override
  public CompletableFuture<ReadProtocol.Reply> sendRequest(
      NodeAddress address, List<Integer> tasks) {
    int partition = tasks.getFirst();
    return router
        .getClient()
        .call(
            address,
            ReadProtocol.MERGE,
            new ReadProtocol.MergeRequest(
                new ReadProtocol.Share(query.groups(), partition, partitionCount, splitsByValue),
                // A partition by value has only part of each count.
                splitsByValue ? GroupSelection.ALL : query.selection(),
                sources.stream()
                    .map(source -> source.toSource(ReadProtocol.Source.ALL_RESULTS))
                    .toList(),
                brokerPartitions.get(partition)),
            Dispatcher.REQUEST_TIMEOUT);
  }
}
