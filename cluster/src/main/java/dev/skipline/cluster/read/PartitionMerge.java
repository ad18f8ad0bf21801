package dev.skipline.cluster.read;

import dev.skipline.cluster.rpc.RpcClient;
import dev.skipline.core.error.SqlException;
import dev.skipline.core.error.SqlState;
import dev.skipline.engine.aggregate.PartialMerger;
import dev.skipline.engine.plan.ScanResult;
import dev.skipline.engine.plan.ScanStatistics;
import dev.skipline.planner.database.QueryContext;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;

/** A storage node's share of a distributed merge: one hash partition of every held result. */
record PartitionMerge(ReadProtocol.MergeRequest request, RpcClient client, QueryContext context) {
  private static final int MAX_CONCURRENT_FETCHES = 16;
  private static final Duration FETCH_TIMEOUT = Duration.ofMinutes(1);

  private record Fetch(UUID resultId, CompletableFuture<ReadProtocol.Partition> partition) {}

  ReadProtocol.Body mergePartition(HeldResults results) {
    // Each node starts at another source, so that all sources send at once.
    List<ReadProtocol.Source> sources = new ArrayList<>(request.sources());
    Collections.rotate(
        sources, request.partitionIndex() * sources.size() / request.partitionCount());
    Deque<Fetch> fetches = new ArrayDeque<>();
    try (PartialMerger merger = new PartialMerger(request.query().groups(), context.getMemory())) {
      request.brokerPartials().forEach(merger::addPartial);
      while (!sources.isEmpty() || !fetches.isEmpty()) {
        while (!sources.isEmpty() && fetches.size() < MAX_CONCURRENT_FETCHES) {
          fetches.add(startFetch(sources.removeLast()));
        }
        Fetch fetch = fetches.removeFirst();
        try {
          context.awaitResult(fetch.partition()).partials().forEach(merger::addPartial);
        } catch (SqlException failure) {
          if (failure.getState() != SqlState.CLUSTER_UNAVAILABLE) {
            throw failure;
          }
          return new ReadProtocol.SourceLost(fetch.resultId());
        }
      }
      return results.packResult(
          new ScanResult(
              List.of(request.query().buildFinalBatches(merger, context)), 0, ScanStatistics.ZERO));
    } finally {
      fetches.forEach(fetch -> fetch.partition().cancel(false));
    }
  }

  private Fetch startFetch(ReadProtocol.Source source) {
    return new Fetch(
        source.resultId(),
        client.call(
            source.address(),
            ReadProtocol.FETCH_PARTITION,
            new ReadProtocol.PartitionRequest(
                source.resultId(),
                request.query().groups(),
                request.partitionIndex(),
                request.partitionCount()),
            FETCH_TIMEOUT));
  }
}
