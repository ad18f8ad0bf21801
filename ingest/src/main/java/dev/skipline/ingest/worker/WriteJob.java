package dev.skipline.ingest.worker;

import static java.util.Objects.requireNonNull;

import com.google.common.util.concurrent.Uninterruptibles;
import dev.skipline.catalog.Catalog;
import dev.skipline.catalog.CatalogLease;
import dev.skipline.catalog.OpenWrite;
import dev.skipline.catalog.files.FileClient;
import dev.skipline.catalog.files.LocalFile;
import dev.skipline.catalog.placement.Bucket;
import dev.skipline.catalog.placement.BucketCountPolicy;
import dev.skipline.catalog.placement.BucketPlacement;
import dev.skipline.catalog.placement.Placement;
import dev.skipline.catalog.placement.PlacementInput;
import dev.skipline.catalog.state.CatalogState;
import dev.skipline.catalog.state.Commit;
import dev.skipline.catalog.state.NodeHealth;
import dev.skipline.catalog.state.StorageNodeInfo;
import dev.skipline.core.error.SqlException;
import dev.skipline.core.error.SqlState;
import dev.skipline.core.schema.TableSchema;
import dev.skipline.core.task.Cancellation;
import dev.skipline.ingest.worker.WriteProtocol.Capacity;
import dev.skipline.ingest.worker.WriteProtocol.NodeFailure;
import dev.skipline.planner.database.QueryContext;
import dev.skipline.rpc.Empty;
import dev.skipline.rpc.NodeAddress;
import dev.skipline.rpc.RpcClient;
import dev.skipline.rpc.RpcMethod;
import dev.skipline.storage.part.FileId;
import dev.skipline.storage.part.StoredFile;
import dev.skipline.storage.part.Table;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A coordinator's state of one load or rewrite: its catalog write, its sessions on storage nodes,
 * the tasks in flight there, and the nodes that have failed. Closing it aborts an uncommitted
 * write. Thread-safe.
 */
public final class WriteJob implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(WriteJob.class);
  private static final Duration RENEWAL_INTERVAL = Duration.ofSeconds(10);
  private static final int MAX_REFRESH_COUNT = 4;
  private static final Duration REFRESH_DELAY = Duration.ofMillis(500);
  private static final long MIN_USABLE_DISK_BYTES = 1 << 20;
  private static final int THREADS_PER_THROTTLED_SLOT = 4;

  /** The nodes as the catalog last listed them, after {@code refreshCount} earlier listings. */
  private record NodeView(
      PlacementInput input,
      Placement placement,
      BucketPlacement buckets,
      List<StorageNodeInfo> members,
      List<StorageNodeInfo> writable,
      int refreshCount) {
    static NodeView of(PlacementInput input, int refreshCount) {
      List<StorageNodeInfo> writable = new ArrayList<>(input.listWritableNodes());
      Collections.shuffle(writable);
      return new NodeView(
          input,
          new Placement(input, ThreadLocalRandom.current().nextLong()),
          new BucketPlacement(input),
          input.nodes().stream().map(PlacementInput.NodeUsage::node).toList(),
          writable,
          refreshCount);
    }
  }

  private final Catalog catalog;
  private final RpcClient client;
  private final boolean isBackground;
  private final OpenWrite write;
  private volatile WriteProtocol.Session session;

  /** A node that has not registered since this position still has what the write uploaded. */
  private final long uploadPosition;

  private final AtomicInteger nextSplitId = new AtomicInteger();
  private final AtomicInteger nextFileIndex = new AtomicInteger();
  private final Set<NodeAddress> contactedNodes = ConcurrentHashMap.newKeySet();
  private final Map<Integer, Capacity> capacities = new ConcurrentHashMap<>();
  private final Map<Integer, NodeFailure> failures = new ConcurrentHashMap<>();
  private final Set<NodeAddress> stalledNodes = ConcurrentHashMap.newKeySet();
  private volatile StallDetector stallDetector;
  private final Thread renewer;
  private final Object refreshLock = new Object();
  private volatile NodeView nodes;
  private volatile boolean isClosed;

  private NodeSlots slots = new NodeSlots();
  private double priority;
  private boolean isThrottled;

  /** Null unless the write {@linkplain #shareSlots shares its slots}. */
  private @Nullable TaskHedger hedger;

  /** Completes when a node fails or the write ends, and is then replaced. Guarded by this. */
  private CompletableFuture<Empty> nextChange = new CompletableFuture<>();

  /**
   * Begins a write.
   *
   * @param isBackground whether it leaves half of each node's threads to other writes, and waits
   *     longer for a silent node
   */
  public WriteJob(Catalog catalog, RpcClient client, long tableId, boolean isBackground) {
    this.catalog = catalog;
    this.client = client;
    this.isBackground = isBackground;
    stallDetector =
        isBackground ? StallDetector.createTolerant(client) : StallDetector.createPrompt(client);
    uploadPosition = catalog.getCachedState().position();
    write = beginWrite(catalog, tableId);
    session = new WriteProtocol.Session(write.writeId(), 0, true, false);
    nodes = NodeView.of(write.placement(), 0);
    renewer = Thread.startVirtualThread(this::renewSessions);
  }

  /** No rollup may mix rows that were computed under different semantics. */
  private static OpenWrite beginWrite(Catalog catalog, long tableId) {
    Table table = catalog.getCachedState().findTable(tableId);
    if (table != null) {
      OutdatedRollups.replaceRollups(catalog, table.schema());
    }
    return catalog.beginWrite(tableId);
  }

  /**
   * Makes the write compete for {@code sharedSlots} with others, and avoid slow nodes. Call it
   * before any task starts.
   */
  public void shareSlots(NodeSlots sharedSlots, double newPriority) {
    slots = sharedSlots;
    priority = newPriority;
    hedger = new TaskHedger();
  }

  /**
   * Limits the writes that use {@code sharedSlots} to one task in flight per four cores of a node,
   * in all. Their transfers and system time have the normal CPU priority, so only this bounds them.
   * Call it before any task starts.
   */
  public void throttleTasks(NodeSlots sharedSlots) {
    slots = sharedSlots;
    isThrottled = true;
  }

  boolean sharesSlots() {
    return hedger != null;
  }

  /** Runs {@code primary}, as by {@link TaskHedger#runTask} if the write shares its slots. */
  <R extends @Nullable Object> R runHedged(
      Object kind, long weight, Supplier<R> primary, Supplier<R> backup) {
    return hedger == null ? primary.get() : hedger.runTask(kind, weight, primary, backup);
  }

  /** Sets {@link WriteProtocol.Session#maxCpuNanos}, before any task starts. */
  public void setCpuLimit(long maxCpuNanos) {
    session =
        new WriteProtocol.Session(
            getWriteId(), maxCpuNanos, session.leavesLoadReserve(), session.isDeferrable());
  }

  /**
   * Keeps a write that can wait, however small, out of the disk space that is reserved for loads.
   * Call it before any task starts.
   */
  public void avoidLoadReserve() {
    session = new WriteProtocol.Session(getWriteId(), session.maxCpuNanos(), true, true);
  }

  /** Lets the write use the disk space that is reserved for loads. */
  public void allowLoadReserve() {
    if (session.leavesLoadReserve()) {
      session = new WriteProtocol.Session(getWriteId(), session.maxCpuNanos(), false, false);
      notifyNodes(WriteProtocol.RENEW);
    }
  }

  /** Returns the ID that names the write's files, and that is a load's number. */
  public long getWriteId() {
    return write.writeId();
  }

  /** Returns the table's schema when the write began. */
  public TableSchema getSchema() {
    return write.schema();
  }

  /** Throws unless enough nodes are writable for one file. A write that adds none needs none. */
  public void checkWritable() {
    write.placement().checkWritable(Set.of());
  }

  /** Returns how many tasks a coordinator keeps running or waiting for a node. */
  int getMaxTaskCount() {
    return Math.clamp(32L * nodes.writable.size(), 1, 2048);
  }

  public RpcClient getClient() {
    return client;
  }

  List<StorageNodeInfo> getWritableNodes() {
    return nodes.writable;
  }

  /** Returns the nodes through which the coordinator may reach another. */
  public List<NodeAddress> listRelays() {
    return nodes.writable.stream()
        .filter(node -> !failures.containsKey(node.id()))
        .map(StorageNodeInfo::address)
        .toList();
  }

  int allocateSplitId() {
    return nextSplitId.getAndIncrement();
  }

  int allocateFileIndexes(int count) {
    return nextFileIndex.getAndAdd(count);
  }

  /** Returns the least memory that a node of this write has for its tasks. */
  long getWorkerMemoryBytes() {
    return capacities.values().stream().mapToLong(Capacity::memoryBytes).min().orElse(0);
  }

  /**
   * Waits until one of {@code candidates} can take a task, and returns it with an open session, or
   * null if all have failed. The caller must {@linkplain #releaseNode release} it.
   */
  @Nullable StorageNodeInfo acquireNode(List<StorageNodeInfo> candidates) {
    for (StorageNodeInfo node = reserveNode(candidates);
        node != null;
        node = reserveNode(candidates)) {
      try {
        openSession(node);
        return node;
      } catch (SqlException failure) {
        releaseNode(node);
        checkOpen();
        excludeNode(new NodeFailure(node.id(), failure.getState(), failure.getMessage()));
      }
    }
    return null;
  }

  private void openSession(StorageNodeInfo node) {
    checkOpen();
    if (!capacities.containsKey(node.id())) {
      Capacity capacity =
          awaitCall(
              client.call(node.address(), WriteProtocol.RENEW, session, RENEWAL_INTERVAL),
              List.of(node.address()));
      if (capacity.usableDiskBytes() < MIN_USABLE_DISK_BYTES) {
        throw new SqlException(SqlState.DISK_FULL, "its disk is full");
      }
      recordCapacity(node, capacity);
    }
  }

  /**
   * Returns false after it has excluded one of the {@code replicas} of a deferrable write. A node
   * checks its reserve only for a session, and such a write may end before each node has built.
   */
  boolean checkReplicaSpace(List<StorageNodeInfo> replicas) {
    if (!session.isDeferrable()) {
      return true;
    }
    for (StorageNodeInfo node : replicas) {
      try {
        contactedNodes.add(node.address());
        openSession(node);
      } catch (SqlException failure) {
        checkOpen();
        excludeNode(new NodeFailure(node.id(), failure.getState(), failure.getMessage()));
        return false;
      }
    }
    return true;
  }

  /** Like {@link #acquireNode} for all writable nodes, but throws if all have failed. */
  StorageNodeInfo acquireAnyNode() {
    StorageNodeInfo node = acquireNode(getWritableNodes());
    if (node == null) {
      throw createShortageError("no storage node can take the load");
    }
    return node;
  }

  /**
   * Returns the result of {@code call}. Cancels it and throws CLUSTER_UNAVAILABLE as soon as one of
   * its {@code dependencies} has stalled; that node is then excluded, as is a sole dependency whose
   * disk is full.
   */
  <R> R awaitCall(CompletableFuture<R> call, Collection<NodeAddress> dependencies) {
    try {
      for (int roundCount = 1; ; roundCount++) {
        try {
          return call.get(StallDetector.ROUND_INTERVAL.toNanos(), TimeUnit.NANOSECONDS);
        } catch (TimeoutException _) {
          Cancellation.checkCurrent();
          if (stallDetector.isSlowCall(roundCount)) {
            checkDependencies(dependencies);
          }
        }
      }
    } catch (ExecutionException failure) {
      SqlException error = SqlException.from(requireNonNull(failure.getCause()));
      if (error.getState() == SqlState.DISK_FULL && dependencies.size() == 1) {
        nodes.writable.stream()
            .filter(node -> dependencies.contains(node.address()))
            .forEach(node ->
                recordFailure(new NodeFailure(node.id(), error.getState(), error.getMessage())));
      }
      throw error;
    } catch (InterruptedException interruption) {
      Thread.currentThread().interrupt();
      throw new SqlException(SqlState.QUERY_CANCELED, "the write was interrupted", interruption);
    } finally {
      call.cancel(false);
    }
  }

  private void checkDependencies(Collection<NodeAddress> dependencies) {
    // A node that was excluded for another reason may still hold runs.
    Supplier<List<StorageNodeInfo>> listCandidates =
        () ->
            nodes.members.stream()
                .filter(node -> node.isLive() && !stalledNodes.contains(node.address()))
                .toList();
    for (StorageNodeInfo node :
        stallDetector.findStalledNodes(listCandidates, write.placement().replicaCount())) {
      recordFailure(
          new NodeFailure(
              node.id(),
              SqlState.CLUSTER_UNAVAILABLE,
              "it does not answer pings, or its disk hangs"));
      stalledNodes.add(node.address());
    }
    for (NodeAddress node : stalledNodes) {
      if (dependencies.contains(node)) {
        throw new StalledNodeException(node);
      }
    }
  }

  Set<NodeAddress> listStalledNodes() {
    return stalledNodes;
  }

  private void recordCapacity(StorageNodeInfo node, Capacity capacity) {
    capacities.put(node.id(), capacity);
    slots.setSlotCount(node, countSlots(capacity.threadCount()));
  }

  /** More tasks than threads overlap transfers with computation. */
  private int countSlots(int threadCount) {
    if (isThrottled) {
      return Math.ceilDiv(threadCount, THREADS_PER_THROTTLED_SLOT);
    }
    if (sharesSlots()) {
      return threadCount + Math.ceilDiv(threadCount, 2);
    }
    return (isBackground ? Math.ceilDiv(threadCount, 2) : threadCount) + 1;
  }

  private @Nullable StorageNodeInfo reserveNode(List<StorageNodeInfo> candidates) {
    while (true) {
      checkOpen();
      CompletableFuture<StorageNodeInfo> request;
      CompletableFuture<Empty> change;
      synchronized (this) {
        if (isClosed) {
          continue;
        }
        List<StorageNodeInfo> usable =
            candidates.stream().filter(node -> !failures.containsKey(node.id())).toList();
        if (usable.isEmpty()) {
          return null;
        }
        request = slots.requestSlot(usable, priority, getWriteId());
        change = nextChange;
      }
      try {
        CompletableFuture.anyOf(request, change).get();
      } catch (InterruptedException _) {
        Thread.currentThread().interrupt();
      } catch (ExecutionException impossible) {
        throw new IllegalStateException(impossible);
      }
      if (!request.cancel(false)) {
        StorageNodeInfo node = request.join();
        contactedNodes.add(node.address());
        return node;
      }
    }
  }

  /** Throws if the write has ended, or if the calling task has been cancelled. */
  void checkOpen() {
    Cancellation.checkCurrent();
    if (isClosed || Thread.currentThread().isInterrupted()) {
      throw SqlException.of(SqlState.QUERY_CANCELED, "write %d was aborted", getWriteId());
    }
  }

  private synchronized void signalChange() {
    nextChange.complete(Empty.INSTANCE);
    nextChange = new CompletableFuture<>();
  }

  void releaseNode(StorageNodeInfo node) {
    slots.releaseSlot(node);
  }

  /**
   * Gives the node no further task or file of this write, and likewise those that the catalog has
   * since marked down: after the loss of a zone, each would cost a timeout of its own.
   */
  void excludeNode(NodeFailure failure) {
    if (failures.containsKey(failure.nodeId())) {
      return;
    }
    recordFailure(failure);
    try (CatalogLease lease = catalog.readState()) {
      for (StorageNodeInfo node : nodes.writable) {
        StorageNodeInfo current = lease.getState().nodes().get(node.id());
        if (current == null || !current.isLive()) {
          recordFailure(new NodeFailure(node.id(), SqlState.CLUSTER_UNAVAILABLE, "it is down"));
        }
      }
    } catch (SqlException readFailure) {
      LOGGER.info("Write {} keeps its list of nodes: {}", getWriteId(), readFailure.getMessage());
    }
  }

  /** Does the same for the node at {@code address}. */
  void excludeNode(NodeAddress address, String reason) {
    nodes.members.stream()
        .filter(node -> node.isLive() && node.address().equals(address))
        .forEach(
            node -> excludeNode(new NodeFailure(node.id(), SqlState.CLUSTER_UNAVAILABLE, reason)));
  }

  /**
   * Returns the result of {@code read} for the replicas of {@code file} that are up in {@code
   * state} and have not stalled. If that throws {@link UnreadableFileException}, it gets a second
   * attempt with all replicas that are up by then, since a node may have returned or been merely
   * slow, and repair may have added one.
   */
  <R> R readFile(StoredFile file, CatalogState state, Function<List<StorageNodeInfo>, R> read) {
    try {
      return read.apply(
          state.listLiveReplicas(file).stream()
              .filter(node -> !stalledNodes.contains(node.address()))
              .toList());
    } catch (UnreadableFileException _) {
      checkOpen();
      try (CatalogLease lease = catalog.readState()) {
        List<StorageNodeInfo> replicas =
            lease.getState().listLiveReplicas(lease.getState().findCurrentFile(file));
        replicas.forEach(this::readmitNode);
        return read.apply(replicas);
      }
    }
  }

  /** Ends the exclusion of a node, unless its disk is full. */
  private synchronized void readmitNode(StorageNodeInfo node) {
    if (stalledNodes.remove(node.address())) {
      tolerateStalls();
    }
    NodeFailure failure = failures.get(node.id());
    if (failure != null && failure.state() != SqlState.DISK_FULL) {
      capacities.remove(node.id());
      failures.remove(node.id());
    }
  }

  /** Makes a background write give up on a silent node as soon as one that a client waits for. */
  public void detectStallsPromptly() {
    stallDetector = StallDetector.createPrompt(client);
  }

  /** Makes the write wait for a silent node as long as a background write does. */
  public void tolerateStalls() {
    stallDetector = StallDetector.createTolerant(client);
  }

  private synchronized void recordFailure(NodeFailure failure) {
    if (failures.putIfAbsent(failure.nodeId(), failure) == null && !isClosed) {
      LOGGER.warn(
          "Write {} continues without storage node {}: {}",
          getWriteId(),
          failure.nodeId(),
          failure.message());
    }
    signalChange();
  }

  /** Returns the table in the latest known state; null if it is dropped. */
  @Nullable Table findCurrentTable() {
    return catalog.getCachedState().findTable(getSchema().id());
  }

  /** Returns the bucket count of the new parts of an index; see {@link BucketCountPolicy}. */
  int chooseBucketCount(int projectionId, long addedDayRows) {
    Table table = findCurrentTable();
    return BucketCountPolicy.chooseBucketCount(
        table != null ? table : new Table(getSchema(), Map.of()),
        projectionId,
        addedDayRows,
        write.placement().nodes().size());
  }

  /**
   * Returns a replica set without failed nodes, or throws with the reason that there is none.
   *
   * @param bucket null unless the file is a segment of an index
   */
  List<StorageNodeInfo> chooseReplicas(long byteCount, @Nullable Bucket bucket) {
    while (true) {
      NodeView view = nodes;
      try {
        Set<Integer> failedIds = new HashSet<>(failures.keySet());
        // A node that a drain removed still accepts files, but the commit does not count them.
        Set<Integer> memberIds = catalog.getCachedState().nodes().keySet();
        view.writable.stream()
            .map(StorageNodeInfo::id)
            .filter(id -> !memberIds.contains(id))
            .forEach(failedIds::add);
        return bucket == null
            ? view.placement.chooseReplicas(byteCount, failedIds)
            : view.buckets.chooseReplicas(bucket, failedIds);
      } catch (SqlException shortage) {
        if (view.refreshCount == MAX_REFRESH_COUNT) {
          throw createShortageError(shortage.getMessage());
        }
        refreshNodes(view);
      }
    }
  }

  /** Gives failed nodes another chance and adds returned ones, as a rolling restart requires. */
  private void refreshNodes(NodeView stale) {
    synchronized (refreshLock) {
      if (nodes.refreshCount == stale.refreshCount) {
        Uninterruptibles.sleepUninterruptibly(REFRESH_DELAY.multipliedBy(stale.refreshCount));
        try (CatalogLease lease = catalog.readState()) {
          capacities.keySet().removeAll(failures.keySet());
          failures.clear();
          stalledNodes.clear();
          nodes = NodeView.of(PlacementInput.of(lease.getState()), stale.refreshCount + 1);
        }
      }
    }
  }

  /** Reports that too few nodes are left for a new file. */
  SqlException createShortageError(String reason) {
    NodeView view = nodes;
    long usableCount =
        view.writable.stream().filter(node -> !failures.containsKey(node.id())).count();
    long fullCount = view.input.nodes().stream().filter(usage -> hasFullDisk(usage.node())).count();
    int replicaCount = view.input.replicaCount();
    return createNodeError(
        reason, usableCount < replicaCount && usableCount + fullCount >= replicaCount);
  }

  /** Reports that none of {@code candidates} could run a task. */
  SqlException createShortageError(String reason, Collection<StorageNodeInfo> candidates) {
    return createNodeError(reason, candidates.stream().anyMatch(this::hasFullDisk));
  }

  boolean hasFullDisk(StorageNodeInfo node) {
    NodeFailure failure = failures.get(node.id());
    return failure == null
        ? node.health() == NodeHealth.DISK_FULL
        : failure.state() == SqlState.DISK_FULL;
  }

  /**
   * @param isDiskFull whether more disk space alone would let the write succeed
   */
  private SqlException createNodeError(String reason, boolean isDiskFull) {
    return new SqlException(
        isDiskFull ? SqlState.DISK_FULL : SqlState.CLUSTER_UNAVAILABLE,
        reason
            + failures.values().stream()
                .limit(3)
                .map(failure -> "; node " + failure.nodeId() + ": " + failure.message())
                .collect(Collectors.joining()));
  }

  /** Stores {@code content} durably on a full replica set. */
  public StoredFile storeFile(byte[] content) {
    FileClient files = new FileClient(client);
    while (true) {
      List<StorageNodeInfo> replicas = chooseReplicas(content.length, null);
      LocalFile file = LocalFile.of(new FileId(getWriteId(), allocateFileIndexes(1)), content);
      ReplicaWriter.Transfer transfer =
          ReplicaWriter.retryOnRoutes(
              client, listRelays(), (node, _) -> files.uploadFile(node, file, content));
      List<NodeFailure> replicaFailures;
      try {
        replicaFailures =
            awaitCall(
                CompletableFuture.supplyAsync(
                    () -> ReplicaWriter.storeFiles(List.of(file), replicas, transfer),
                    Thread::startVirtualThread),
                replicas.stream().map(StorageNodeInfo::address).toList());
      } catch (StalledNodeException _) {
        continue;
      }
      if (replicaFailures.isEmpty()) {
        return new StoredFile(
            file.id(),
            file.byteCount(),
            file.checksum(),
            replicas.stream().map(StorageNodeInfo::id).toList());
      }
      replicaFailures.forEach(this::excludeNode);
    }
  }

  /**
   * Confirms the replicas of the new files, and then commits; see {@link Catalog#commitWrite}.
   * Nodes that are restarting get a few seconds to return.
   */
  public long commitWrite(Commit commit, QueryContext context) {
    Commit confirmed = confirmReplicas(catalog, client, commit, uploadPosition, context);
    context.checkCancellation();
    return catalog.commitWrite(confirmed, context.listAuthorizations());
  }

  /**
   * Returns {@code commit} with replicas that have the files uploaded since {@code uploadPosition}.
   */
  public static Commit confirmReplicas(
      Catalog catalog, RpcClient client, Commit commit, long uploadPosition, QueryContext context) {
    for (int attempt = 1; ; attempt++) {
      CatalogLease lease = catalog.readState();
      try (lease) {
        return new ReplicaConfirmer(new FileClient(client), lease.getState(), uploadPosition)
            .confirmReplicas(commit, context);
      } catch (SqlException failure) {
        boolean isShortage =
            failure.getState() == SqlState.CLUSTER_UNAVAILABLE
                || failure.getState() == SqlState.DISK_FULL;
        if (!isShortage || attempt > MAX_REFRESH_COUNT) {
          throw failure;
        }
      }
      context.awaitResult(
          new CompletableFuture<Empty>()
              .completeOnTimeout(
                  Empty.INSTANCE, attempt * REFRESH_DELAY.toMillis(), TimeUnit.MILLISECONDS));
    }
  }

  private void renewSessions() {
    try {
      while (true) {
        Thread.sleep(RENEWAL_INTERVAL);
        notifyNodes(WriteProtocol.RENEW);
      }
    } catch (InterruptedException _) {
      notifyNodes(WriteProtocol.CLOSE);
    }
  }

  /** A session that misses these messages expires. */
  private void notifyNodes(RpcMethod<WriteProtocol.Session, ?> method) {
    for (NodeAddress node : contactedNodes) {
      var _ = client.call(node, method, session, RENEWAL_INTERVAL);
    }
  }

  @Override
  public synchronized void close() {
    isClosed = true;
    signalChange();
    renewer.interrupt();
    catalog.abortWrite(getWriteId());
  }
}
