package dev.skipline.cluster.read;

import dev.skipline.cluster.rpc.NodeAddress;
import dev.skipline.cluster.rpc.RpcClient;
import dev.skipline.core.error.SqlException;
import dev.skipline.core.error.SqlState;
import dev.skipline.core.vector.Batch;
import dev.skipline.engine.memory.MemoryReservation;
import dev.skipline.planner.database.QueryContext;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Fetches the partials that other nodes hold for a merge on this node. */
record SourceFetcher(
    ReadProtocol.@Nullable Share share,
    HeldResults results,
    RpcClient client,
    QueryContext context) {
  /** A node's merges share this limit, because short queries queue behind the bytes in flight. */
  private static final int MAX_CONCURRENT_FETCHES = 32;

  private static final int MIN_FETCHES_PER_MERGE = 4;
  private static final AtomicInteger RUNNING_MERGE_COUNT = new AtomicInteger();

  /** One large group can put any amount in a partition, so more needs a memory reservation. */
  private static final long MAX_UNRESERVED_FETCH_BYTES = 2 << 20;

  private static final Duration FETCH_TIMEOUT = Duration.ofMinutes(1);

  /**
   * Congestion, or the first TLS handshakes of a new JVM, can silence a link for seconds. The
   * broker detects a failed source sooner.
   */
  private static final Duration MAX_LINK_SILENCE = Duration.ofSeconds(5);

  private static final long POLL_MILLIS = 100;

  private record Fetch(
      ReadProtocol.Source source,
      boolean isLocal,
      CompletableFuture<ReadProtocol.Partition> partition) {}

  /** Passes each source's partials to {@code consumer}. Returns null, or the first lost source. */
  ReadProtocol.@Nullable SourceLost fetchSources(
      List<ReadProtocol.Source> sources, Consumer<List<Batch>> consumer) {
    List<ReadProtocol.Source> unfetched = new ArrayList<>(sources);
    if (share != null) {
      // Each node starts at another source, so that all sources send at once.
      Collections.rotate(
          unfetched, share.partitionIndex() * sources.size() / share.partitionCount());
    }
    Deque<Fetch> fetches = new ArrayDeque<>();
    boolean hasReachedPeer = false;
    RUNNING_MERGE_COUNT.incrementAndGet();
    try {
      while (!unfetched.isEmpty() || !fetches.isEmpty()) {
        while (!unfetched.isEmpty() && fetches.size() < getFetchLimit()) {
          fetches.add(startFetch(unfetched.removeLast(), MAX_UNRESERVED_FETCH_BYTES));
        }
        Fetch fetch = fetches.removeFirst();
        try {
          consumer.accept(awaitPartials(fetch));
          hasReachedPeer |= !fetch.isLocal();
        } catch (SqlException failure) {
          if (failure.getState() != SqlState.CLUSTER_UNAVAILABLE) {
            throw failure;
          }
          return new ReadProtocol.SourceLost(
              fetch.source().resultId(), !hasReachedPeer && reachesNoPeer(fetches));
        }
      }
      return null;
    } finally {
      RUNNING_MERGE_COUNT.decrementAndGet();
      fetches.forEach(fetch -> fetch.partition().cancel(false));
    }
  }

  /** Returns whether some of the running {@code fetches} are remote, and all of those fail. */
  private boolean reachesNoPeer(Deque<Fetch> fetches) {
    List<Fetch> remoteFetches = fetches.stream().filter(fetch -> !fetch.isLocal()).toList();
    for (Fetch fetch : remoteFetches) {
      try {
        awaitPartition(fetch);
        return false;
      } catch (SqlException failure) {
        if (failure.getState() != SqlState.CLUSTER_UNAVAILABLE) {
          throw failure;
        }
      }
    }
    return !remoteFetches.isEmpty();
  }

  private static int getFetchLimit() {
    return Math.max(MIN_FETCHES_PER_MERGE, MAX_CONCURRENT_FETCHES / RUNNING_MERGE_COUNT.get());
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
      checkSilence(fetch.source().address());
    }
    return fetch.partition().join();
  }

  private void checkSilence(NodeAddress address) {

    if (client.getBulkSilenceNanos(address) > MAX_LINK_SILENCE.toNanos()) {
      throw SqlException.of(SqlState.CLUSTER_UNAVAILABLE, "node %s is silent", address);
    }
  }

  private Fetch startFetch(ReadProtocol.Source source, long maxBytes) {
    var request =
        new ReadProtocol.PartitionRequest(source.resultId(), source.resultIndex(), share, maxBytes);
    boolean isLocal = results.renewResult(source.resultId());
    return new Fetch(
        source,
        isLocal,
        isLocal
            ? CompletableFuture.completedFuture(results.getPartition(request))
            : client.call(source.address(), ReadProtocol.FETCH_PARTITION, request, FETCH_TIMEOUT));
  }
}
