package dev.skipline.cluster.read;

import dev.skipline.cluster.rpc.RpcClient;
import dev.skipline.core.error.SqlException;
import dev.skipline.core.error.SqlState;
import dev.skipline.core.vector.Batch;
import dev.skipline.engine.aggregate.PartialMerger;
import dev.skipline.engine.memory.MemoryReservation;
import dev.skipline.engine.plan.ScanResult;
import dev.skipline.engine.plan.ScanStatistics;
import dev.skipline.planner.database.QueryContext;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;

/**
 * A storage node's share of a merge: one hash partition of every held result, or some whole
 * partials.
 */
record PartitionMerge(
    ReadProtocol.MergeRequest request,
    HeldResults results,
    RpcClient client,
    QueryContext context) {
  private static final int MAX_CONCURRENT_FETCHES = 16;

  /** One large group can put any amount in a partition, so more needs a memory reservation. */
  private static final long MAX_UNRESERVED_FETCH_BYTES = 4 << 20;

  private static final Duration FETCH_TIMEOUT = Duration.ofMinutes(1);

  /** More runnable merges than cores would take CPU time from short scans and finish no sooner. */
  private static final Semaphore CORES =
      new Semaphore(Runtime.getRuntime().availableProcessors(), true);

  private static final long POLL_MILLIS = 100;

  private record Fetch(
      ReadProtocol.Source source, CompletableFuture<ReadProtocol.Partition> partition) {}

  ReadProtocol.Body mergePartition() {
    // Each node starts at another source, so that all sources send at once.
    List<ReadProtocol.Source> sources = new ArrayList<>(request.sources());
    Collections.rotate(
        sources, request.partitionIndex() * sources.size() / request.partitionCount());
    Deque<Fetch> fetches = new ArrayDeque<>();
    try (PartialMerger merger = new PartialMerger(request.query().groups(), context.getMemory())) {
      request.brokerPartials().forEach(merger::addPartial);
      while (!sources.isEmpty() || !fetches.isEmpty()) {
        while (!sources.isEmpty() && fetches.size() < MAX_CONCURRENT_FETCHES) {
          fetches.add(startFetch(sources.removeLast(), MAX_UNRESERVED_FETCH_BYTES));
        }
        Fetch fetch = fetches.removeFirst();
        try {
          List<Batch> partials = awaitPartials(fetch);
          runOnCore(() -> partials.forEach(merger::addPartial));
        } catch (SqlException failure) {
          if (failure.getState() != SqlState.CLUSTER_UNAVAILABLE) {
            throw failure;
          }
          return new ReadProtocol.SourceLost(fetch.source().resultId());
        }
      }
      List<Batch> groups = new ArrayList<>();
      runOnCore(() ->
          groups.addAll(
              request.returnsPartials()
                  ? merger.buildMergedPartialBatches(context::checkCancellation)
                  : request.query().buildFinalBatches(merger, context)));
      return results.packResult(new ScanResult(List.of(groups), 0, ScanStatistics.ZERO));
    } finally {
      fetches.forEach(fetch -> fetch.partition().cancel(false));
    }
  }

  private List<Batch> awaitPartials(Fetch fetch) {
    ReadProtocol.Partition partition = awaitPartition(fetch);
    if (partition.byteCount() <= MAX_UNRESERVED_FETCH_BYTES) {
      return partition.partials();
    }
    try (MemoryReservation memory = new MemoryReservation(context.getMemory())) {
      // The frame and its decoded copy.
      memory.addBytes(2 * partition.byteCount());
      return awaitPartition(startFetch(fetch.source(), Long.MAX_VALUE)).partials();
    }
  }

  private ReadProtocol.Partition awaitPartition(Fetch fetch) {
    while (!context.awaitResult(
        fetch
            .partition()
            .thenApply(_ -> true)
            .completeOnTimeout(false, POLL_MILLIS, TimeUnit.MILLISECONDS))) {
      if (client.getBulkSilenceNanos(fetch.source().address())
          > ReadProtocol.MAX_SOURCE_SILENCE.toNanos()) {
        throw SqlException.of(
            SqlState.CLUSTER_UNAVAILABLE, "node %s is silent", fetch.source().address());
      }
    }
    return fetch.partition().join();
  }

  private static void runOnCore(Runnable task) {
    CORES.acquireUninterruptibly();
    try {
      task.run();
    } finally {
      CORES.release();
    }
  }

  private Fetch startFetch(ReadProtocol.Source source, long maxBytes) {
    var fetch =
        new ReadProtocol.PartitionRequest(
            source.resultId(),
            source.resultIndex(),
            request.query().groups(),
            request.partitionIndex(),
            request.partitionCount(),
            request.splitsByValue(),
            maxBytes);
    return new Fetch(
        source,
        results.renewResult(source.resultId())
            ? CompletableFuture.completedFuture(results.getPartition(fetch))
            : client.call(source.address(), ReadProtocol.FETCH_PARTITION, fetch, FETCH_TIMEOUT));
  }
}
