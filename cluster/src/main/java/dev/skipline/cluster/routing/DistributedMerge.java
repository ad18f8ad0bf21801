package dev.skipline.cluster.routing;

import dev.skipline.cluster.read.ReadProtocol;
import dev.skipline.cluster.rpc.NodeAddress;
import dev.skipline.core.error.SqlException;
import dev.skipline.core.vector.Batch;
import dev.skipline.engine.aggregate.PartialPartitioner;
import dev.skipline.engine.memory.MemoryReservation;
import dev.skipline.engine.plan.ScanOutput;
import dev.skipline.planner.access.GroupQuery;
import dev.skipline.planner.access.ScanStream;
import dev.skipline.planner.access.ScanTask;
import dev.skipline.planner.database.QueryContext;
import dev.skipline.planner.database.QueryStatistics;
import dev.skipline.storage.part.FileId;
import dev.skipline.storage.part.Part;
import dev.skipline.storage.part.StoredFile;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Merges partial aggregates that are too large for one broker. They stay on the nodes that computed
 * them; other nodes each fetch and merge one hash partition and return its final groups.
 */
final class DistributedMerge implements Dispatcher.Protocol<Integer> {
  private static final long BYTES_PER_PARTITION = 24 << 20;
  private static final int MAX_PARTITION_COUNT = 256;

  /**
   * After this many losses all partials go through the broker, which needs no link between nodes.
   */
  private static final int MAX_DIRECT_ATTEMPT_COUNT = 3;

  /** The nodes among which each partition goes to the least loaded. */
  private static final int CANDIDATE_COUNT = 4;

  private final Router router;
  private final GroupQuery query;
  private final boolean splitsByValue;
  private final List<RemoteResult> sources;
  private final List<List<Batch>> brokerPartitions;
  private final List<Integer> nodeIds;
  private final Set<Integer> assignedPartitions = new HashSet<>();
  private @Nullable UUID silentResultId;

  private DistributedMerge(
      Router router,
      GroupQuery query,
      boolean splitsByValue,
      List<RemoteResult> sources,
      List<List<Batch>> brokerPartitions) {
    this.router = router;
    this.query =
        splitsByValue ? new GroupQuery(query.groups(), List.of(), ScanOutput.NO_LIMIT) : query;
    this.splitsByValue = splitsByValue;
    this.sources = sources;
    this.brokerPartitions = brokerPartitions;
    nodeIds = router.listHealthyNodeIds();
    Collections.shuffle(nodeIds);
  }

  /**
   * Returns the final groups of the results that {@code scan} holds remotely and {@code
   * localPartials}. If a held result is lost, its chunks are scanned again and every partition is
   * merged again.
   */
  static List<Batch> mergeResults(
      Router router,
      DistributedScan scan,
      GroupQuery query,
      List<Batch> localPartials,
      QueryContext context) {
    List<Batch> partials = new ArrayList<>(localPartials);
    boolean byValue = scan.holdsLargeGroup() && PartialPartitioner.canSplitByValue(query.groups());
    int partitionCount =
        Math.clamp(Math.ceilDiv(scan.getHeldBytes(), BYTES_PER_PARTITION), 1, MAX_PARTITION_COUNT);
    context.getStatistics().addCount(QueryStatistics.Counter.MERGE_PARTITIONS, partitionCount);
    try (MemoryReservation memory = new MemoryReservation(context.getMemory())) {
      UUID lostResultId = null;
      for (int lossCount = 0; ; lossCount++) {
        scan.repeatLostScans(lostResultId, lossCount >= MAX_DIRECT_ATTEMPT_COUNT);
        for (ScanStream.Partial partial = scan.readPartial();
            partial != null;
            partial = scan.readPartial()) {
          memory.addBytes(2 * partial.batch().estimateBytes());
          partials.add(partial.batch());
        }
        List<Batch> results = new ArrayList<>();
        lostResultId =
            new DistributedMerge(
                    router,
                    query,
                    byValue,
                    scan.listRemoteResults(),
                    PartialPartitioner.partitionPartials(
                        query.groups(), partials, partitionCount, byValue))
                .collectResults(results, context);
        if (lostResultId == null) {
          return PartialPartitioner.combineResults(
              query.groups(), results, byValue, context.getMemory());
        }
      }
    }
  }

  /**
   * Adds the final batches of all partitions to {@code results}, or returns the ID of a lost
   * result.
   */
  private @Nullable UUID collectResults(List<Batch> results, QueryContext context) {
    try (Dispatcher<Integer> dispatcher =
            new Dispatcher<>(router, this, 2 * nodeIds.size(), context);
        MemoryReservation memory = new MemoryReservation(context.getMemory())) {
      dispatcher.addTasks(IntStream.range(0, brokerPartitions.size()).boxed().toList());
      for (var reply = dispatcher.awaitReply(); reply != null; reply = dispatcher.awaitReply()) {
        if (reply.body() instanceof ReadProtocol.SourceLost lost) {
          return lost.resultId();
        }
        for (Batch batch : ((ReadProtocol.Scanned) reply.body()).result().partials().getFirst()) {
          memory.addBytes(batch.estimateBytes());
          results.add(batch);
        }
      }
      return null;
    } catch (SqlException failure) {
      if (silentResultId == null) {
        throw failure;
      }
      return silentResultId;
    }
  }

  @Override
  public void checkInputs() {
    for (RemoteResult source : sources) {
      if (source.isLost(router)) {
        silentResultId = source.held().resultId();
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
    return ScanTask.ROWS_PER_PARTIAL_BYTE * BYTES_PER_PARTITION;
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
                query,
                false,
                partition,
                brokerPartitions.size(),
                splitsByValue,
                sources.stream()
                    .map(source -> source.toSource(ReadProtocol.Source.ALL_RESULTS))
                    .toList(),
                brokerPartitions.get(partition)),
            Dispatcher.REQUEST_TIMEOUT);
  }
}
