package dev.skipline.worker.read;

import static java.util.Objects.requireNonNull;

import dev.skipline.core.error.SqlException;
import dev.skipline.core.error.SqlState;
import dev.skipline.core.memory.MemoryBudget;
import dev.skipline.core.memory.MemoryReservation;
import dev.skipline.core.task.Cancellation;
import dev.skipline.core.vector.Batch;
import dev.skipline.engine.exchange.GroupMerge;
import dev.skipline.engine.exchange.PageRange;
import dev.skipline.rpc.NodeAddress;
import dev.skipline.rpc.RpcClient;
import dev.skipline.worker.read.ExchangeProtocol.Page;
import dev.skipline.worker.read.ExchangeProtocol.PageRequest;
import dev.skipline.worker.read.ExchangeProtocol.Source;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/**
 * Pulls the pages of one task's sources, a few sources ahead of the one being read. It thus opens
 * only a few connections at a time, however many sources there are. Not thread-safe.
 */
final class PageFetcher implements AutoCloseable {
  /** A node's tasks share this limit, because short queries queue behind the bytes in flight. */
  private static final int MAX_CONCURRENT_FETCHES = 32;

  private static final int MIN_FETCHES_PER_INPUT = 4;
  private static final AtomicInteger OPEN_FETCHER_COUNT = new AtomicInteger();

  /** One large group can put any amount in a page, so more needs a memory reservation. */
  private static final long MAX_UNRESERVED_PAGE_BYTES = 4 << 20;

  private static final Duration FETCH_TIMEOUT = Duration.ofMinutes(1);

  /**
   * Congestion, or the first TLS handshakes of a new JVM, can silence a link for seconds. The
   * broker detects a failed source sooner.
   */
  private static final Duration MAX_LINK_SILENCE = Duration.ofSeconds(5);

  private static final long POLL_MILLIS = 100;

  private final class SourceState {
    final Source source;
    final boolean isLocal;
    PageRange range;
    @Nullable CompletableFuture<Page> fetch;
    long pageBytes;

    SourceState(Source source) {
      this.source = source;
      range = source.range();
      isLocal = localResults != null && localResults.renewResult(source.resultId());
    }
  }

  private final RpcClient client;
  private final @Nullable RetainedResults localResults;
  private final @Nullable GroupMerge merge;
  private final boolean readsResultGroups;
  private final long maxPageBytes;
  private final Cancellation cancellation;
  private final MemoryReservation memory;
  private final List<SourceState> states = new ArrayList<>();
  private boolean hasReachedPeer;
  private boolean isClosed;

  /** What a fetcher needs of its node and task. {@code localResults} is null on a broker. */
  record Environment(
      RpcClient client,
      @Nullable RetainedResults localResults,
      Cancellation cancellation,
      MemoryBudget memory) {}

  PageFetcher(
      Environment environment,
      List<Source> sources,
      @Nullable GroupMerge merge,
      boolean readsResultGroups,
      long maxPageBytes) {
    client = environment.client;
    localResults = environment.localResults;
    cancellation = environment.cancellation;
    memory = new MemoryReservation(environment.memory);
    this.merge = merge;
    this.readsResultGroups = readsResultGroups;
    this.maxPageBytes = maxPageBytes;
    sources.forEach(source -> states.add(new SourceState(source)));
    OPEN_FETCHER_COUNT.incrementAndGet();
  }

  /** Returns the first bucket for which source number {@code index} may have further pages. */
  int getNextBucket(int index) {
    PageRange range = states.get(index).range;
    return range.isEmpty() ? Integer.MAX_VALUE : range.bucket();
  }

  /**
   * Returns the next page of a source that has one, in place of its previous page.
   *
   * @throws SourceLostException if the source cannot be read
   */
  List<Batch> fetchPage(int index) {
    SourceState state = states.get(index);
    releasePage(index);
    int fetchCount =
        Math.max(MIN_FETCHES_PER_INPUT, MAX_CONCURRENT_FETCHES / OPEN_FETCHER_COUNT.get());
    for (int offset = 0; offset < Math.min(fetchCount, states.size()); offset++) {
      startPrefetch(states.get((index + offset) % states.size()));
    }
    try {
      Page page = state.isLocal ? readLocalPage(state) : awaitRemotePage(state);
      state.range = page.next();
      memory.addBytes(page.byteCount());
      state.pageBytes = page.byteCount();
      startPrefetch(state);
      return page.batches();
    } catch (SqlException failure) {
      if (!isLoss(failure)) {
        throw failure;
      }
      throw new SourceLostException(state.source, !hasReachedPeer && reachesNoPeer(state), failure);
    }
  }

  void releasePage(int index) {
    memory.addBytes(-states.get(index).pageBytes);
    states.get(index).pageBytes = 0;
  }

  private boolean isLoss(SqlException failure) {
    cancellation.throwIfCanceled();
    return ReadProtocol.isNodeFailure(failure);
  }

  private void startPrefetch(SourceState state) {
    if (state.fetch == null && !state.isLocal && !state.range.isEmpty()) {
      memory.addBytes(getPrefetchBytes());
      state.fetch = startFetch(state, MAX_UNRESERVED_PAGE_BYTES);
    }
  }

  private long getPrefetchBytes() {
    return readsResultGroups ? 0 : maxPageBytes;
  }

  private CompletableFuture<Page> startFetch(SourceState state, long reservedBytes) {
    return client.call(
        state.source.address(),
        ExchangeProtocol.PULL_PAGE,
        createRequest(state, reservedBytes),
        FETCH_TIMEOUT);
  }

  private PageRequest createRequest(SourceState state, long reservedBytes) {
    return new PageRequest(
        state.source.resultId(),
        state.range,
        merge,
        readsResultGroups,
        maxPageBytes,
        reservedBytes);
  }

  private Page readLocalPage(SourceState state) {
    return requireNonNull(localResults).readPage(createRequest(state, Long.MAX_VALUE));
  }

  private Page awaitRemotePage(SourceState state) {
    Page page = awaitFetch(state);
    hasReachedPeer = true;
    if (page.byteCount() > MAX_UNRESERVED_PAGE_BYTES) {
      // The frame and its decoded copy.
      long byteCount = 2 * page.byteCount();
      memory.addBytes(byteCount);
      state.fetch = startFetch(state, Long.MAX_VALUE);
      page = awaitFetch(state);
      memory.addBytes(-byteCount);
    }
    state.fetch = null;
    memory.addBytes(-getPrefetchBytes());
    return page;
  }

  private Page awaitFetch(SourceState state) {
    CompletableFuture<Page> fetch = requireNonNull(state.fetch);
    NodeAddress address = state.source.address();
    while (!fetch.isDone()) {
      cancellation.awaitResult(
          fetch.thenApply(_ -> true).completeOnTimeout(false, POLL_MILLIS, TimeUnit.MILLISECONDS));
      if (!fetch.isDone() && client.getBulkSilenceNanos(address) > MAX_LINK_SILENCE.toNanos()) {
        throw SqlException.of(SqlState.CLUSTER_UNAVAILABLE, "node %s is silent", address);
      }
    }
    return cancellation.awaitResult(fetch);
  }

  /** Returns whether fetches from other nodes than that of {@code failed} run, and all fail. */
  private boolean reachesNoPeer(SourceState failed) {
    List<SourceState> others =
        states.stream()
            .filter(state ->
                state.fetch != null && !state.source.address().equals(failed.source.address()))
            .toList();
    for (SourceState state : others) {
      try {
        awaitFetch(state);
        return false;
      } catch (SqlException failure) {
        if (!isLoss(failure)) {
          throw failure;
        }
      }
    }
    return !others.isEmpty();
  }

  @Override
  public void close() {
    if (!isClosed) {
      isClosed = true;
      OPEN_FETCHER_COUNT.decrementAndGet();
      for (SourceState state : states) {
        if (state.fetch != null) {
          state.fetch.cancel(false);
        }
      }
      memory.close();
    }
  }
}
