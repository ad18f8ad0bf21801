package dev.skipline.worker.membership;

import static java.util.Objects.requireNonNull;

import dev.skipline.catalog.CatalogConnection;
import dev.skipline.catalog.CatalogProtocol;
import dev.skipline.catalog.marker.MarkerService;
import dev.skipline.catalog.state.CatalogCommand;
import dev.skipline.catalog.state.Lineage;
import dev.skipline.catalog.state.NodeDirectory;
import dev.skipline.catalog.state.StorageNodeInfo;
import dev.skipline.core.error.SqlException;
import dev.skipline.core.error.SqlState;
import dev.skipline.rpc.NodeAddress;
import dev.skipline.rpc.NodeConfig;
import dev.skipline.rpc.RpcClient;
import dev.skipline.rpc.RpcMethod;
import dev.skipline.rpc.RpcServer;
import dev.skipline.worker.store.FileStore;
import dev.skipline.worker.store.MountTable;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.UUID;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Registers a storage process under the identity of its directory, unless another process is using
 * that identity. That refusal is final: a waiting copy of a directory would take over, with old
 * content, as soon as the original restarted.
 */
final class NodeRegistrar {
  private static final Logger LOGGER = LoggerFactory.getLogger(NodeRegistrar.class);
  private static final Duration PROBE_TIMEOUT = Duration.ofSeconds(2);

  /** A node changes its address only after the old one has sent no heartbeat for this long. */
  private static final Duration MIN_SILENCE = CatalogProtocol.HEARTBEAT_INTERVAL.multipliedBy(2);

  /** A process and the identity that it uses. */
  record Claim(UUID processId, NodeAddress address, @Nullable NodeIdentity identity) {}

  static final RpcMethod<Claim, Claim> EXCHANGE_CLAIMS =
      new RpcMethod<>("storage.exchangeClaims", Claim.class, Claim.class);

  private final UUID processId = UUID.randomUUID();
  private final NodeConfig config;
  private final RpcClient client;
  private final CatalogConnection catalog;
  private final FileStore store;
  private final MarkerService markers;
  private volatile @Nullable NodeIdentity identity;
  private volatile @Nullable String refusal;

  NodeRegistrar(
      NodeConfig config,
      RpcServer server,
      RpcClient client,
      CatalogConnection catalog,
      FileStore store)
      throws IOException {
    this.config = config;
    this.client = client;
    this.catalog = catalog;
    this.store = store;
    NodeIdentity stored = NodeIdentity.readFrom(config.dataDirectory());
    setIdentity(stored);
    store.getDrive().setVolumeCheck(this::checkVolume);
    markers =
        new MarkerService(
            config.dataDirectory(),
            server,
            client,
            catalog,
            stored == null ? null : stored.clusterId(),
            stored == null ? null : stored.nodeId());
    markers.setIdentityCheck(this::hasOwnIdentity);
    if (identity == null && !store.listFiles().isEmpty()) {
      NodeIdentity.checkPending(config.dataDirectory());
    }
    server.registerBlocking(EXCHANGE_CLAIMS, this::answerClaim);
    server.allowAnyIncarnation(EXCHANGE_CLAIMS);
  }

  /** Returns null for an empty directory that is not registered yet, and after a refusal. */
  @Nullable NodeIdentity findIdentity() {
    return identity;
  }

  MarkerService getMarkers() {
    return markers;
  }

  /** The next start would refuse files on a volume without this node's identity. */
  private void checkVolume() throws IOException {
    NodeIdentity expected = identity;
    if (expected != null && !expected.equals(NodeIdentity.readFrom(config.dataDirectory()))) {
      throw new IOException(
          "it lacks this node's identity; mount the node's volume, or restart the node on an empty one");
    }
  }

  /** Returns whether the data directory holds the identity of this registered node. */
  private boolean hasOwnIdentity() {
    try {
      checkVolume();
      return identity != null;
    } catch (IOException _) {
      return false;
    }
  }

  private void setIdentity(@Nullable NodeIdentity value) {
    identity = value;
    store.setNodeId(value == null ? null : value.nodeId());
  }

  private Claim getClaim() {
    return new Claim(processId, config.address(), identity);
  }

  private boolean isRival(Claim other) {
    return !other.processId().equals(processId)
        && other.identity() != null
        && other.identity().equals(identity);
  }

  private Claim answerClaim(Claim caller) {
    if (isRival(caller)) {
      LOGGER.warn("The process at {} has a copy of this node's data directory", caller.address());
    }
    return getClaim();
  }

  /**
   * Makes one attempt. A failure with CLUSTER_UNAVAILABLE or STATEMENT_COMPLETION_UNKNOWN is to be
   * retried.
   */
  NodeIdentity registerNode(Lineage lineage) throws IOException {
    checkNoRival(config.address());
    if (markers.isReplacedBy(lineage) && store.listFiles().isEmpty()) {
      LOGGER.warn("A restore has replaced the empty cluster that this node had joined");
      markers.deleteMarkers();
      try (var _ = store.getDrive().getWriteGate().acquirePermit()) {
        NodeIdentity.deleteFrom(config.dataDirectory());
      }
      setIdentity(null);
    }
    markers.joinIncarnation(lineage);
    NodeIdentity stored = identity;
    if (stored != null) {
      checkPreviousAddress(stored.nodeId());
    }
    Path directory = config.dataDirectory();
    var command =
        new CatalogCommand.RegisterNode(
            stored == null ? null : stored.nodeId(),
            config.address(),
            config.zone(),
            stored == null || NodeIdentity.isNewDisk(directory),
            new NodeDirectory(
                processId.getLeastSignificantBits(),
                MountTable.readTable().findDepth(directory.toRealPath()),
                false));
    NodeIdentity registered =
        new NodeIdentity(
            lineage.incarnationIds().getFirst(),
            (int) catalog.submitCommand(command, StorageMembership.CALL_TIMEOUT));
    if (stored == null) {
      StorageNodeInfo node = requireNonNull(fetchRegistration(registered.nodeId()).node());
      boolean isRetained = node.hasNewDisk();
      if (isRetained) {
        LOGGER.warn(
            "{} is empty and {} its volume; storage node {} takes no new files until its disk is accepted",
            directory,
            node.lacksVolume() ? "is not on" : "may lack",
            registered.nodeId());
      }
      try (var _ = store.getDrive().getWriteGate().acquirePermit()) {
        NodeIdentity.setNewDisk(directory, isRetained);
        registered.writeTo(directory);
      }
    }
    setIdentity(registered);
    markers.setIdentity(registered.clusterId(), registered.nodeId());
    return registered;
  }

  private CatalogProtocol.NodeRegistration fetchRegistration(int nodeId) {
    return catalog.callLeader(
        CatalogProtocol.GET_REGISTRATION, nodeId, StorageMembership.CALL_TIMEOUT);
  }

  private void checkPreviousAddress(int nodeId) {
    CatalogProtocol.NodeRegistration registration = fetchRegistration(nodeId);
    StorageNodeInfo node = registration.node();
    if (node != null && !node.address().equals(config.address())) {
      NodeAddress address = node.address();
      checkNoRival(address);
      if (registration.silenceMillis() < MIN_SILENCE.toMillis()) {
        throw SqlException.of(
            SqlState.CLUSTER_UNAVAILABLE,
            "storage node %d may still be running at %s",
            nodeId,
            address);
      }
      LOGGER.warn("Storage node {} moves from {} to {}", nodeId, address, config.address());
    }
  }

  /** Throws if a process at {@code address} has this identity, or has taken this node's address. */
  private void checkNoRival(NodeAddress address) {
    Claim other = refusal == null ? exchangeClaims(address) : null;
    if (other != null && isRival(other)) {
      refusal =
          "another process at %s uses the identity of %s; stop this process, or empty its directory to add a node"
              .formatted(address, config.dataDirectory());
      LOGGER.error("This node's identity is refused: {}", refusal);
      setIdentity(null);
      markers.close();
    }
    String reason = refusal;
    if (reason != null) {
      throw new SqlException(SqlState.CLUSTER_UNAVAILABLE, reason);
    }
    if (other != null && address.equals(config.address()) && !other.processId().equals(processId)) {
      throw SqlException.of(
          SqlState.CLUSTER_UNAVAILABLE, "this node's address %s leads to another process", address);
    }
  }

  private @Nullable Claim exchangeClaims(NodeAddress address) {
    try {
      return client.callBlocking(address, EXCHANGE_CLAIMS, getClaim(), PROBE_TIMEOUT);
    } catch (SqlException _) {
      return null;
    }
  }
}
