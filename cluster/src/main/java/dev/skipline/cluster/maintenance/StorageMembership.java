package dev.skipline.cluster.maintenance;

import static java.util.Objects.requireNonNull;

import com.google.common.util.concurrent.Uninterruptibles;
import dev.skipline.cluster.NodeConfig;
import dev.skipline.cluster.catalog.CatalogConnection;
import dev.skipline.cluster.catalog.CatalogProtocol;
import dev.skipline.cluster.catalog.CatalogProtocol.Heartbeat;
import dev.skipline.cluster.catalog.CatalogProtocol.HeartbeatResponse;
import dev.skipline.cluster.catalog.MetricsSampler;
import dev.skipline.cluster.catalog.NodeMetrics;
import dev.skipline.cluster.catalog.marker.MarkerStore;
import dev.skipline.cluster.catalog.state.CatalogCommand;
import dev.skipline.cluster.catalog.state.Tombstone;
import dev.skipline.cluster.rpc.RpcClient;
import dev.skipline.cluster.rpc.RpcMethod;
import dev.skipline.cluster.rpc.RpcServer;
import dev.skipline.cluster.store.FileStore;
import dev.skipline.cluster.store.LocalFile;
import dev.skipline.core.error.SqlException;
import dev.skipline.core.error.SqlState;
import dev.skipline.storage.part.FileId;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A storage node's side of membership: registration, heartbeats, inventory and deletion. */
public final class StorageMembership implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(StorageMembership.class);
  public static final Duration HEARTBEAT_INTERVAL = Duration.ofSeconds(1);
  public static final Duration RETRY_INTERVAL = Duration.ofMillis(250);
  private static final Duration CALL_TIMEOUT = Duration.ofSeconds(10);

  /** The files on a node; {@code damagedFiles} is a subset of {@code files}. */
  public record Inventory(int nodeId, List<FileId> files, List<FileId> damagedFiles) {}

  public static final RpcMethod<Integer, Inventory> GET_INVENTORY =
      new RpcMethod<>("storage.getInventory", Integer.class, Inventory.class);

  private final NodeConfig config;
  private final FileStore store;
  private final CatalogConnection catalog;
  private final ScanActivity scanActivity = new ScanActivity();
  private final MetricsSampler sampler = new MetricsSampler();
  private final ScheduledExecutorService heartbeats =
      Executors.newSingleThreadScheduledExecutor(
          Thread.ofPlatform().name("heartbeat").daemon().factory());
  private volatile @Nullable NodeIdentity identity;

  // Confined to the heartbeat thread once it has started.
  private long seenPosition;
  private long deletedPosition;

  /** Registers this node's maintenance methods with {@code server}. */
  public StorageMembership(NodeConfig config, RpcServer server, RpcClient client, FileStore store)
      throws IOException {
    this.config = config;
    this.store = store;
    catalog = new CatalogConnection(client, config.catalogMembers(), RETRY_INTERVAL);
    identity = NodeIdentity.readFrom(config.dataDirectory());
    if (identity == null) {
      NodeIdentity.markPending(config.dataDirectory(), store.listFiles().isEmpty());
    }
    MarkerStore.registerHandlers(server, config.dataDirectory());
    server.registerBlocking(GET_INVENTORY, this::listInventory);
  }

  private Inventory listInventory(int nodeId) {
    NodeIdentity node = identity;
    if (node == null || node.nodeId() != nodeId) {
      throw SqlException.of(
          SqlState.CLUSTER_UNAVAILABLE, "%s is not storage node %d", config.address(), nodeId);
    }
    return new Inventory(
        nodeId,
        store.listFiles().stream().map(LocalFile::id).toList(),
        List.copyOf(store.listDamagedFiles()));
  }

  /** Counts a query's scan of a segment, with {@code cost} in any unit proportional to CPU time. */
  public void recordScan(FileId segmentId, long cost) {
    scanActivity.recordScan(segmentId, cost);
  }

  /**
   * Registers the node, waiting for as long as the catalog is unavailable, and returns its ID. The
   * RPC server must be listening already: a restarted catalog reads commit markers before it
   * serves.
   */
  public int joinCluster() throws IOException {
    while (true) {
      try {
        int nodeId = registerNode();
        var _ =
            heartbeats.scheduleWithFixedDelay(
                this::sendHeartbeat, 0, HEARTBEAT_INTERVAL.toMillis(), TimeUnit.MILLISECONDS);
        return nodeId;
      } catch (SqlException failure) {
        boolean retryable =
            failure.getState() == SqlState.CLUSTER_UNAVAILABLE
                || failure.getState() == SqlState.STATEMENT_COMPLETION_UNKNOWN;
        if (!retryable || Thread.currentThread().isInterrupted()) {
          throw failure;
        }
        LOGGER.info("Waiting for the catalog: {}", failure.getMessage());
        Uninterruptibles.sleepUninterruptibly(RETRY_INTERVAL);
      }
    }
  }

  private int registerNode() throws IOException {
    CatalogProtocol.LeaderUpdate cluster = catalog.findLeader(CALL_TIMEOUT).update();
    NodeIdentity stored = identity;

    if (cluster.clusterId().isEmpty()) {
      throw new SqlException(SqlState.CLUSTER_UNAVAILABLE, "the catalog is not initialized");
    }
    if (stored != null && !stored.clusterId().equals(cluster.clusterId())) {
      sendHeartbeat(); // Tells a catalog that has lost its disks that it needs a restore.
      Uninterruptibles.sleepUninterruptibly(HEARTBEAT_INTERVAL);
      throw SqlException.of(
          SqlState.CLUSTER_UNAVAILABLE, "it is not that of cluster %s", stored.clusterId());
    }
    var command =
        new CatalogCommand.RegisterNode(
            stored == null ? null : stored.nodeId(), config.address(), config.zone());
    NodeIdentity registered =
        new NodeIdentity(cluster.clusterId(), (int) catalog.submitCommand(command, CALL_TIMEOUT));
    if (stored == null) {
      registered.writeTo(config.dataDirectory());
    }
    identity = registered;
    seenPosition = cluster.position();
    return registered.nodeId();
  }

  private void sendHeartbeat() {
    NodeIdentity node = requireNonNull(identity);
    try {
      catalog.connectToAllMembers();
      NodeMetrics metrics =
          sampler.sampleMetrics(store.getUsableBytes(), store.listDamagedFiles().size());
      Heartbeat heartbeat =
          new Heartbeat(
              node.clusterId(),
              node.nodeId(),
              config.address(),
              deletedPosition,
              metrics,
              scanActivity.drainShares());
      HeartbeatResponse response =
          catalog.callLeader(CatalogProtocol.HEARTBEAT, heartbeat, CALL_TIMEOUT);
      // A deposed leader may still hold a tombstone of a file that has since been copied back.
      if (response.position() >= seenPosition) {
        seenPosition = response.position();
        deleteFiles(response.tombstones());
      }
    } catch (IOException | RuntimeException failure) {
      if (!heartbeats.isShutdown()) {
        LOGGER.warn("Heartbeat failed: {}", failure.toString());
      }
    }
  }

  /** Stops in time for the next heartbeat, whose response repeats an unfinished tombstone. */
  private void deleteFiles(List<Tombstone> tombstones) throws IOException {
    long deadlineNanos = System.nanoTime() + HEARTBEAT_INTERVAL.toNanos() / 2;
    for (Tombstone tombstone : tombstones) {
      if (tombstone.position() > deletedPosition) {
        for (FileId file : tombstone.files()) {
          if (System.nanoTime() - deadlineNanos > 0) {
            return;
          }
          store.deleteFile(file);
        }
        deletedPosition = tombstone.position();
      }
    }
  }

  @Override
  public void close() {
    heartbeats.shutdownNow();
  }
}
