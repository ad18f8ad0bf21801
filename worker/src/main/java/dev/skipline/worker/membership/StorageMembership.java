package dev.skipline.worker.membership;

import static java.util.Objects.requireNonNull;

import com.google.common.util.concurrent.Uninterruptibles;
import dev.skipline.catalog.CatalogConnection;
import dev.skipline.catalog.CatalogProtocol;
import dev.skipline.catalog.CatalogProtocol.Heartbeat;
import dev.skipline.catalog.CatalogProtocol.HeartbeatResponse;
import dev.skipline.catalog.MetricsSampler;
import dev.skipline.catalog.files.FileClient;
import dev.skipline.catalog.files.FileProtocol;
import dev.skipline.catalog.files.FileProtocol.Inventory;
import dev.skipline.catalog.files.LocalFile;
import dev.skipline.catalog.maintenance.FailureDetector;
import dev.skipline.catalog.maintenance.ScanActivity;
import dev.skipline.catalog.state.Tombstone;
import dev.skipline.core.error.FatalErrors;
import dev.skipline.core.error.SqlException;
import dev.skipline.core.error.SqlState;
import dev.skipline.rpc.NodeConfig;
import dev.skipline.rpc.RpcClient;
import dev.skipline.rpc.RpcServer;
import dev.skipline.storage.part.FileId;
import dev.skipline.worker.store.FileStore;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A storage node's side of membership: registration, heartbeats, inventory and deletion. */
public final class StorageMembership implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(StorageMembership.class);
  public static final Duration RETRY_INTERVAL = Duration.ofMillis(250);
  static final Duration CALL_TIMEOUT = Duration.ofSeconds(10);
  private static final Duration LOG_INTERVAL = Duration.ofSeconds(10);
  private static final Duration FILE_WORK_INTERVAL = Duration.ofMillis(100);

  private final NodeConfig config;
  private final FileStore store;
  private final CatalogConnection catalog;
  private final ScanActivity scanActivity = new ScanActivity();
  private final MetricsSampler sampler = new MetricsSampler();
  private final NodeRegistrar registrar;
  private final TombstoneExecutor deleter;
  private final FileIdentityResolver fileIdentities;

  /** A thread per task, so that work on files never delays a heartbeat. */
  private final ScheduledExecutorService executor =
      Executors.newScheduledThreadPool(
          3, Thread.ofPlatform().name("membership-", 0).daemon().factory());

  private final AtomicReference<List<Tombstone>> tombstones = new AtomicReference<>(List.of());

  /** Why this process is not the registered one, or null. */
  private volatile @Nullable String problem = "the node is not registered yet";

  /** Changes only if a restore replaces the empty cluster that the node had joined. */
  private volatile int nodeId;

  // Confined to the heartbeat task once it has started.
  private long seenPosition;
  private int registeredDriveChangeCount;
  private long nextLogNanos = System.nanoTime();

  /** Registers this node's maintenance methods with {@code server}. */
  public StorageMembership(NodeConfig config, RpcServer server, RpcClient client, FileStore store)
      throws IOException {
    this.config = config;
    this.store = store;
    catalog = new CatalogConnection(client, config.catalogMembers(), RETRY_INTERVAL);
    registrar = new NodeRegistrar(config, server, client, catalog, store);
    deleter = new TombstoneExecutor(store, new FileClient(client), this::locateFiles);
    fileIdentities = new FileIdentityResolver(store, new FileClient(client), this::locateFiles);
    server.registerBlocking(FileProtocol.GET_INVENTORY, this::listInventory);
  }

  private Inventory listInventory(int nodeId) {
    store.checkNodeId(nodeId);
    return new Inventory(
        nodeId,
        store.listFiles().stream().map(LocalFile::id).toList(),
        List.copyOf(store.listDamagedFiles()),
        store.listReadOnlyFiles());
  }

  private CatalogProtocol.FileLocations locateFiles(List<FileId> ids) {
    return catalog.callLeader(
        CatalogProtocol.LOCATE_FILES, new CatalogProtocol.LocateRequest(ids), CALL_TIMEOUT);
  }

  /** Counts a query's scan of a segment, with {@code cost} in any unit proportional to CPU time. */
  public void recordScan(FileId segmentId, long cost) {
    scanActivity.recordScan(segmentId, cost);
  }

  /** Throws if the node was removed, or its identity or its disk is not accepted. */
  public void checkReady() {
    String reason = problem;
    if (reason != null) {
      throw new SqlException(SqlState.CLUSTER_UNAVAILABLE, reason);
    }
    if (NodeIdentity.isNewDisk(config.dataDirectory())) {
      throw new SqlException(
          SqlState.CLUSTER_UNAVAILABLE,
          "the node started with an empty directory that is not accepted yet");
    }
  }

  /**
   * Registers the node, waiting for as long as the catalog is unavailable or the identity is
   * refused, and returns its ID. The RPC server must be listening already: a restarted catalog
   * reads commit markers before it serves.
   */
  public int joinCluster() throws IOException {
    registrar.getMarkers().startAnnouncements(config.address());
    awaitRegistration();
    scheduleTask("Heartbeat", CatalogProtocol.HEARTBEAT_INTERVAL, this::maintainRegistration);
    // A restarted node is ready only once it serves its files.
    Task resolveIdentities = () -> fileIdentities.resolveIdentities(nodeId);
    long deadlineNanos = System.nanoTime() + 2 * FailureDetector.DOWN_AFTER.toNanos();
    while (store.hasBlockedFiles() && System.nanoTime() - deadlineNanos < 0) {
      runTask("Confirming file identities", resolveIdentities);
      Uninterruptibles.sleepUninterruptibly(
          store.hasBlockedFiles() ? RETRY_INTERVAL : Duration.ZERO);
    }
    scheduleTask(
        "Confirming file identities",
        CatalogProtocol.HEARTBEAT_INTERVAL.multipliedBy(2),
        resolveIdentities);
    scheduleTask(
        "Deleting files",
        FILE_WORK_INTERVAL,
        () -> deleter.executeTombstones(nodeId, tombstones.getAndSet(List.of())));
    return nodeId;
  }

  private void awaitRegistration() throws IOException {
    while (true) {
      try {
        registerNode();
        return;
      } catch (SqlException failure) {
        boolean retryable =
            failure.getState() == SqlState.CLUSTER_UNAVAILABLE
                || failure.getState() == SqlState.STATEMENT_COMPLETION_UNKNOWN;
        if (!retryable || Thread.currentThread().isInterrupted()) {
          throw failure;
        }
        recordProblem(failure);
        Uninterruptibles.sleepUninterruptibly(RETRY_INTERVAL);
      }
    }
  }

  private void registerNode() throws IOException {
    CatalogProtocol.LeaderUpdate cluster = catalog.findLeader(CALL_TIMEOUT).update();
    if (cluster.lineage().getIncarnationId().isEmpty()) {
      throw new SqlException(SqlState.CLUSTER_UNAVAILABLE, "the catalog is not initialized");
    }
    int driveChangeCount = store.getDrive().getChangeCount();
    nodeId = registrar.registerNode(cluster.lineage()).nodeId();
    registeredDriveChangeCount = driveChangeCount;
    seenPosition = cluster.position();
    problem = null;
  }

  private static boolean isRefusal(SqlException failure) {
    return failure.getState() == SqlState.INVALID_PARAMETER_VALUE
        || failure.getState() == SqlState.UNDEFINED_OBJECT;
  }

  private void recordProblem(SqlException failure) {
    String message =
        failure.getState() == SqlState.UNDEFINED_OBJECT
            ? "the node was removed from the cluster: " + failure.getMessage()
            : failure.getMessage();
    if (!message.equals(problem) || System.nanoTime() - nextLogNanos > 0) {
      LOGGER.warn("The node is not registered: {}", message);
      nextLogNanos = System.nanoTime() + LOG_INTERVAL.toNanos();
    }
    problem = message;
  }

  private void maintainRegistration() throws IOException {
    try {
      // A registration makes open writes confirm their uploads, and the leader check the inventory.
      if (problem != null || registeredDriveChangeCount != store.getDrive().getChangeCount()) {
        registerNode();
      }
      HeartbeatResponse response = sendHeartbeat();
      catalog.addKnownMembers(response.members());
      registrar.getMarkers().recordHeartbeat();
      // A deposed leader may still hold a tombstone of a file that has since been copied back.
      if (response.position() >= seenPosition) {
        seenPosition = response.position();
        tombstones.set(response.tombstones());
        if (!response.hasNewDisk()) {
          try (var _ = store.getDrive().getWriteGate().acquirePermit()) {
            NodeIdentity.setNewDisk(config.dataDirectory(), false);
          }
        }
      }
    } catch (SqlException failure) {
      if (problem == null && !isRefusal(failure)) {
        throw failure;
      }
      recordProblem(failure);
    }
  }

  private HeartbeatResponse sendHeartbeat() {
    NodeIdentity node = requireNonNull(registrar.findIdentity());
    catalog.connectToAllMembers();
    Heartbeat heartbeat =
        new Heartbeat(
            registrar.getMarkers().getIncarnationId(),
            node.nodeId(),
            config.address(),
            deleter.getDeletedPosition(),
            deleter.getKeptFileCount(),
            sampler
                .sampleMetrics(store.getUsableBytes(), store.listDamagedFiles().size())
                .withDrive(
                    !store.getDrive().acceptsWrites(),
                    store.getDrive().getDeviceId(),
                    registrar.getMarkers().isShortOfSpace()),
            scanActivity.drainShares());
    return catalog.callLeader(CatalogProtocol.HEARTBEAT, heartbeat, CALL_TIMEOUT);
  }

  private interface Task {
    void run() throws IOException;
  }

  private void scheduleTask(String description, Duration interval, Task task) {
    var _ =
        executor.scheduleWithFixedDelay(
            FatalErrors.guardPeriodicTask(() -> runTask(description, task)),
            0,
            interval.toMillis(),
            TimeUnit.MILLISECONDS);
  }

  private void runTask(String description, Task task) {
    try {
      task.run();
    } catch (IOException | RuntimeException failure) {
      if (!executor.isShutdown()) {
        LOGGER.warn("{} failed: {}", description, failure.toString());
      }
    }
  }

  @Override
  public void close() {
    executor.shutdownNow();
    registrar.getMarkers().close();
  }
}
