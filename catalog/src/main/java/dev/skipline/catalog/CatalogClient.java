package dev.skipline.catalog;

import com.google.common.collect.SortedMultiset;
import com.google.common.collect.TreeMultiset;
import com.google.common.util.concurrent.Uninterruptibles;
import dev.skipline.catalog.CatalogProtocol.ClusterHealth;
import dev.skipline.catalog.CatalogProtocol.LeaderUpdate;
import dev.skipline.catalog.CatalogProtocol.ReadRequest;
import dev.skipline.catalog.placement.PlacementInput;
import dev.skipline.catalog.state.CatalogCommand;
import dev.skipline.catalog.state.CatalogEntry;
import dev.skipline.catalog.state.CatalogSnapshot;
import dev.skipline.catalog.state.CatalogState;
import dev.skipline.catalog.state.Commit;
import dev.skipline.catalog.state.CommitSplitter;
import dev.skipline.core.error.FatalErrors;
import dev.skipline.core.error.SqlException;
import dev.skipline.core.error.SqlState;
import dev.skipline.core.schema.Authorization;
import dev.skipline.core.schema.SchemaChange;
import dev.skipline.core.task.Cancellation;
import dev.skipline.rpc.Empty;
import dev.skipline.rpc.NodeAddress;
import dev.skipline.rpc.NodeConfig;
import dev.skipline.rpc.RpcClient;
import dev.skipline.rpc.RpcMethod;
import dev.skipline.rpc.TimeSlices;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a copy of the catalog, advanced by linearizable reads, and commits changes. A background
 * read renews its leases and open writes. Thread-safe; methods block and throw {@link
 * SqlException}.
 */
public final class CatalogClient implements Catalog, AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(CatalogClient.class);
  private static final Duration RETRY_INTERVAL = Duration.ofMillis(25);
  private static final Duration RENEWAL_INTERVAL = Duration.ofMillis(500);
  private static final Duration READ_TIMEOUT = Duration.ofSeconds(10);
  private static final Duration WRITE_TIMEOUT = Duration.ofSeconds(30);
  private static final Duration SNAPSHOT_TIMEOUT = Duration.ofMinutes(2);

  /** An older state is not read optimistically: the catalog is slow, or the leases may expire. */
  private static final Duration MAX_OPTIMISTIC_AGE = RENEWAL_INTERVAL.multipliedBy(2);

  /** The time without optimistic reads after a change, which bounds the share that fails. */
  private static final Duration OPTIMISTIC_BACKOFF = Duration.ofMillis(250);

  private final CatalogConnection connection;
  private final @Nullable NodeConfig broker;
  private final MetricsSampler sampler = new MetricsSampler();
  private final AtomicReference<@Nullable NodeReport> dueReport = new AtomicReference<>();
  private final long clientId = ThreadLocalRandom.current().nextLong();
  private final Set<Long> openWriteIds = ConcurrentHashMap.newKeySet();
  private final List<Consumer<CatalogState>> stateListeners = new ArrayList<>();
  private final ScheduledExecutorService renewer =
      Executors.newSingleThreadScheduledExecutor(
          Thread.ofPlatform().name("catalog-renewer").daemon().factory());

  /**
   * Runs the reads of statements. A virtual thread would cost three more wake-ups, and its carrier
   * may have inherited the low priority of a load.
   */
  private final ThreadPoolExecutor reader =
      new ThreadPoolExecutor(
          1,
          1,
          0,
          TimeUnit.SECONDS,
          new LinkedBlockingQueue<>(),
          Thread.ofPlatform().name("catalog-reader").daemon().factory(),
          (readAfterClose, _) -> Thread.startVirtualThread(readAfterClose));

  // Guarded by this.
  private final SortedMultiset<Long> leasedPositions = TreeMultiset.create();
  private CompletableFuture<Empty> runningRead = CompletableFuture.completedFuture(Empty.INSTANCE);
  private @Nullable CompletableFuture<Empty> nextRead;

  /** Written only by the running read. */
  private volatile CatalogState state;

  // The interval in which an optimistic read may start.
  private volatile long optimisticStartNanos = System.nanoTime();
  private volatile long optimisticEndNanos = optimisticStartNanos;

  public CatalogClient(RpcClient rpc, List<NodeAddress> members) {
    this(rpc, members, CatalogState.EMPTY);
  }

  /** Starts from a committed state, whose memory the client then shares. */
  public CatalogClient(RpcClient rpc, List<NodeAddress> members, CatalogState state) {
    this(rpc, members, state, null);
  }

  /** Creates the client of a broker, which then appears in the cluster's health. */
  public CatalogClient(RpcClient rpc, NodeConfig broker) {
    this(rpc, broker.catalogMembers(), CatalogState.EMPTY, broker);
  }

  private CatalogClient(
      RpcClient rpc, List<NodeAddress> members, CatalogState state, @Nullable NodeConfig broker) {
    this.state = state;
    this.broker = broker;
    connection = new CatalogConnection(rpc, members, RETRY_INTERVAL);
    if (broker != null) {
      // Every statement waits for this thread.
      reader.execute(TimeSlices::shortenCurrentSlice);
    }
    var _ =
        renewer.scheduleWithFixedDelay(
            FatalErrors.guardPeriodicTask(this::renewLeases),
            0,
            RENEWAL_INTERVAL.toMillis(),
            TimeUnit.MILLISECONDS);
  }

  @Override
  public CatalogLease readState() {
    if (Cancellation.isBound()) {
      awaitCancelableRead();
    } else {
      awaitFreshRead();
    }
    return leaseCachedState();
  }

  /** Like {@link #readState}, but stops waiting as soon as this thread's task is canceled. */
  public CatalogLease readStateUnlessCanceled() {
    long deadlineNanos = System.nanoTime() + READ_TIMEOUT.toNanos();
    CompletableFuture<Empty> read = startNextRead(reader);
    Cancellation.awaitCurrent(read.exceptionally(_ -> Empty.INSTANCE));
    if (read.isCompletedExceptionally()) {
      SqlException error = SqlException.from(read.exceptionNow());
      Cancellation.awaitCurrent(
          CompletableFuture.runAsync(
              () -> retryRead(error, deadlineNanos), Thread::startVirtualThread));
    }
    return leaseCachedState();
  }

  /** Starts a linearizable read, or returns null if the cached state is likely to be outdated. */
  @Nullable OptimisticRead startOptimisticRead() {
    long nowNanos = System.nanoTime();
    if (nowNanos - optimisticStartNanos < 0 || nowNanos - optimisticEndNanos >= 0) {
      return null;
    }
    CatalogLease cached = leaseCachedState();
    CompletableFuture<CatalogState> latest = startNextRead(reader).thenApply(_ -> state);
    return new OptimisticRead(
        new CatalogLease(cached.getState(), latest::join, cached::close),
        latest.thenApply(current -> {
          boolean isCurrent = OptimisticRead.areEquivalent(cached.getState(), current);
          if (!isCurrent) {
            suspendOptimisticReads();
          }
          return isCurrent;
        }));
  }

  private void suspendOptimisticReads() {
    optimisticStartNanos = System.nanoTime() + OPTIMISTIC_BACKOFF.toNanos();
  }

  synchronized CatalogLease leaseCachedState() {
    CatalogState leased = state;
    leasedPositions.add(leased.position());
    return new CatalogLease(leased, () -> releasePosition(leased.position()));
  }

  @Override
  public CatalogState getCachedState() {
    return state;
  }

  /**
   * Calls {@code listener} with the current state and each new one. It delays reads, so it must not
   * block.
   */
  public void addStateListener(Consumer<CatalogState> listener) {
    synchronized (stateListeners) {
      stateListeners.add(listener);
      listener.accept(state);
    }
  }

  @Override
  public void changeSchema(SchemaChange change, List<Authorization> authorizations) {
    changeSchema(new CatalogCommand.ChangeSchema(change), authorizations);
  }

  void changeSchema(CatalogCommand.ChangeSchema command, List<Authorization> authorizations) {
    DefinitionLimits.checkChange(state, command.change());
    submitAuthorized(command, authorizations);
  }

  private long submitAuthorized(CatalogCommand command, List<Authorization> authorizations) {
    return submitCommand(authorizeCommand(command, authorizations));
  }

  static CatalogCommand authorizeCommand(
      CatalogCommand command, List<Authorization> authorizations) {
    return authorizations.isEmpty()
        ? command
        : new CatalogCommand.Authorized(authorizations, command);
  }

  @Override
  public OpenWrite beginWrite(long tableId) {
    return openWrite(new CatalogCommand.BeginWrite(tableId), tableId, this);
  }

  /** Submits {@code command}, and reads the definition of the write's table from {@code view}. */
  OpenWrite openWrite(CatalogCommand command, long tableId, Catalog view) {
    long writeId = beginRenewedWrite(command);
    try (CatalogLease lease = view.readState()) {
      PlacementInput placement = PlacementInput.of(lease.getState());
      return new OpenWrite(writeId, lease.getState().getTable(tableId).schema(), placement);
    } catch (SqlException failure) {
      abortWrite(writeId);
      throw failure;
    }
  }

  /** Submits {@code command}, whose result is the ID of an open write, and renews that write. */
  public long beginRenewedWrite(CatalogCommand command) {
    long writeId = submitPreparation(command);
    openWriteIds.add(writeId);
    return writeId;
  }

  /** Stops renewing a write that has committed. */
  void forgetWrite(long writeId) {
    openWriteIds.remove(writeId);
  }

  public long commitWrite(Commit commit) {
    return commitWrite(commit, List.of());
  }

  @Override
  public long commitWrite(Commit commit, List<Authorization> authorizations) {
    List<CatalogCommand> commands = CommitSplitter.splitCommit(commit);
    commands.subList(0, commands.size() - 1).forEach(this::prepareWrite);
    long loadVersion = submitAuthorized(commands.getLast(), authorizations);
    forgetWrite(commit.writeId());
    return loadVersion;
  }

  @Override
  public void prepareWrite(CatalogCommand command) {
    var _ = submitReservation(command);
  }

  /** Like {@link #prepareWrite}, and returns the result's value. */
  long submitReservation(CatalogCommand command) {
    try {
      return submitPreparation(command);
    } catch (SqlException failure) {
      throw failure.getState() == SqlState.STATEMENT_COMPLETION_UNKNOWN
          ? new SqlException(SqlState.CLUSTER_UNAVAILABLE, failure.getMessage(), failure)
          : failure;
    }
  }

  /** Reports a cancellation instead of an unknown outcome, since no table has changed. */
  private long submitPreparation(CatalogCommand command) {
    try {
      return submitCommand(command);
    } catch (SqlException failure) {
      Cancellation.checkCurrent();
      throw failure;
    }
  }

  @Override
  public void abortWrite(long writeId) {
    if (openWriteIds.remove(writeId)) {
      Thread.startVirtualThread(() -> {
        try {
          submitCommand(new CatalogCommand.AbortWrite(writeId));
        } catch (SqlException failure) {
          LOGGER.info("Write {} is left to expire: {}", writeId, failure.getMessage());
        }
      });
    }
  }

  @Override
  public long submitCommand(CatalogCommand command) {
    long value = connection.submitCommand(command, WRITE_TIMEOUT);
    suspendOptimisticReads();
    return value;
  }

  /** Begins an incarnation that records the next ID of a backup, and waits until it serves. */
  public void recordImportedId(long importedId) {
    connection.callLeader(CatalogProtocol.RECORD_IMPORTED_ID, importedId, SNAPSHOT_TIMEOUT);
  }

  public ClusterHealth fetchClusterHealth() {
    return callLeader(CatalogProtocol.GET_HEALTH, Empty.INSTANCE);
  }

  /** Calls {@code method} on the leader, perhaps more than once. */
  public <Q, R> R callLeader(RpcMethod<Q, R> method, Q request) {
    return connection.callLeader(method, request, READ_TIMEOUT);
  }

  /** Reads on another thread, because other callers may share the read. */
  private void awaitCancelableRead() {
    CompletableFuture<Void> read =
        CompletableFuture.runAsync(this::awaitFreshRead, Thread::startVirtualThread);
    CancellationTimeout timeout = new CancellationTimeout();
    while (true) {
      try {
        Uninterruptibles.getUninterruptibly(read, RETRY_INTERVAL);
        return;
      } catch (TimeoutException _) {
        timeout.checkTimeout();
      } catch (ExecutionException failure) {
        throw SqlException.from(failure);
      }
    }
  }

  private void awaitFreshRead() {
    long deadlineNanos = System.nanoTime() + READ_TIMEOUT.toNanos();
    retryRead(joinNextRead(), deadlineNanos);
  }

  /** A shared read ends at its first caller's deadline, so a later caller retries until its own. */
  private void retryRead(@Nullable SqlException firstError, long deadlineNanos) {
    SqlException error = firstError;
    while (error != null) {
      if (error.getState() != SqlState.CLUSTER_UNAVAILABLE
          || Thread.currentThread().isInterrupted()
          || deadlineNanos - System.nanoTime() <= 0) {
        throw error;
      }
      // The next read may outlast this deadline, so another thread joins it.
      CompletableFuture<@Nullable SqlException> retry =
          CompletableFuture.supplyAsync(
              this::joinNextRead,
              CompletableFuture.delayedExecutor(
                  RETRY_INTERVAL.toNanos(), TimeUnit.NANOSECONDS, Thread::startVirtualThread));
      try {
        error = retry.get(deadlineNanos - System.nanoTime(), TimeUnit.NANOSECONDS);
      } catch (TimeoutException _) {
        throw error;
      } catch (InterruptedException _) {
        Thread.currentThread().interrupt();
      } catch (ExecutionException failure) {
        throw SqlException.from(failure);
      }
    }
  }

  /** Returns the failure of the next read, or null. */
  private @Nullable SqlException joinNextRead() {
    try {
      startNextRead(Runnable::run).join();
      return null;
    } catch (CompletionException failure) {
      return SqlException.from(failure);
    }
  }

  /**
   * Returns a read that has not begun before this call. Its first caller has {@code executor} run
   * it, once the running read has ended.
   */
  private CompletableFuture<Empty> startNextRead(Executor executor) {
    CompletableFuture<Empty> read = new CompletableFuture<>();
    CompletableFuture<Empty> predecessor;
    synchronized (this) {
      if (nextRead != null) {
        return nextRead;
      }
      nextRead = read;
      predecessor = runningRead;
    }
    long deadlineNanos = System.nanoTime() + READ_TIMEOUT.toNanos();
    executor.execute(() -> runRead(read, predecessor, deadlineNanos));
    return read;
  }

  private void runRead(
      CompletableFuture<Empty> read, CompletableFuture<Empty> predecessor, long deadlineNanos) {
    predecessor.exceptionally(_ -> Empty.INSTANCE).join();
    synchronized (this) {
      runningRead = read;
      nextRead = null;
    }
    try {
      long startNanos = System.nanoTime();
      advanceState(deadlineNanos);
      optimisticEndNanos = startNanos + MAX_OPTIMISTIC_AGE.toNanos();
      read.complete(Empty.INSTANCE);
    } catch (RuntimeException | Error failure) {
      read.completeExceptionally(failure);
    }
  }

  private void advanceState(long deadlineNanos) {
    CatalogState current = state;
    NodeReport report = dueReport.get();
    LeaderUpdate update =
        connection.readChanges(createReadRequest(report), current.featureLevel(), deadlineNanos);
    if (update == null) {
      return;
    }
    // Until a read succeeds, the report tells the followers which broker is calling.
    dueReport.compareAndSet(report, null);
    List<CatalogEntry> entries = update.entries();
    if (entries == null) {
      publishState(fetchSnapshot(update));
    } else if (!entries.isEmpty()) {
      for (CatalogEntry entry : entries) {
        current = current.applyEntry(entry);
      }
      publishState(current);
    }
  }

  private CatalogState fetchSnapshot(LeaderUpdate update) {
    CatalogSnapshot snapshot =
        connection.callLeader(CatalogProtocol.GET_SNAPSHOT, Empty.INSTANCE, SNAPSHOT_TIMEOUT);
    CatalogState fetched = snapshot.toState();
    if (fetched.position() < update.position() || !fetched.mayFollow(state)) {
      throw SqlException.of(
          SqlState.CLUSTER_UNAVAILABLE,
          "the catalog is at load version %d of incarnation %s, but this node has read version %d of incarnation %s",
          fetched.loadVersion(),
          fetched.getLineage().getIncarnationId(),
          state.loadVersion(),
          state.getLineage().getIncarnationId());
    }
    return fetched;
  }

  private void publishState(CatalogState newState) {
    synchronized (stateListeners) {
      // Listeners go first, so that no statement uses a node that the router does not know.
      stateListeners.forEach(listener -> listener.accept(newState));
      state = newState;
    }
  }

  private synchronized ReadRequest createReadRequest(@Nullable NodeReport report) {
    long position = state.position();
    return new ReadRequest(
        position,
        state.getRequestId(position),
        new CatalogProtocol.ClientLease(
            clientId, Math.min(position, getOldestPosition()), List.copyOf(openWriteIds), report));
  }

  /** Returns the position of the oldest state that is leased or cached. */
  public synchronized long getOldestPosition() {
    return leasedPositions.isEmpty() ? state.position() : leasedPositions.elementSet().first();
  }

  private synchronized void releasePosition(long position) {
    leasedPositions.remove(position);
  }

  private void renewLeases() {
    connection.connectToAllMembers();
    if (broker != null) {
      NodeMetrics metrics =
          sampler.sampleMetrics(broker.dataDirectory().toFile().getUsableSpace(), 0);
      NodeReport report =
          new NodeReport("broker", null, broker.address(), broker.zone(), "up", metrics);
      dueReport.set(report);
      // The next read calls the members of the last quorum.
      connection.callFollowers(createReadRequest(report), RENEWAL_INTERVAL);
    }
    try {
      awaitFreshRead();
    } catch (SqlException failure) {
      if (!renewer.isShutdown()) {
        LOGGER.warn("Cannot renew catalog leases: {}", failure.getMessage());
      }
    }
  }

  @Override
  public void close() {
    renewer.shutdownNow();
    reader.shutdown();
  }
}
