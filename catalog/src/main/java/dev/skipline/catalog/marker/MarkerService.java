package dev.skipline.catalog.marker;

import dev.skipline.catalog.CatalogConnection;
import dev.skipline.catalog.marker.MarkerProtocol.Announcement;
import dev.skipline.catalog.state.Lineage;
import dev.skipline.core.error.FatalErrors;
import dev.skipline.core.error.SqlException;
import dev.skipline.core.error.SqlState;
import dev.skipline.rpc.NodeAddress;
import dev.skipline.rpc.RpcClient;
import dev.skipline.rpc.RpcServer;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Objects;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A storage node's side of the commit markers. While the catalog does not serve the node, it
 * announces the node to all members, and joins the incarnation that a restore has begun.
 */
public final class MarkerService implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(MarkerService.class);
  private static final Duration ANNOUNCEMENT_INTERVAL = Duration.ofMillis(250);
  private static final Duration MIN_VERIFICATION_INTERVAL = Duration.ofSeconds(10);
  private static final long VERIFIED_BYTES_PER_SECOND = 256 << 10;
  private static final Duration CALL_TIMEOUT = Duration.ofSeconds(5);
  private static final long MAX_HEARTBEAT_AGE_NANOS = TimeUnit.MILLISECONDS.toNanos(1500);

  private final Path dataDirectory;
  private final RpcClient rpc;
  private final CatalogConnection catalog;
  private final DiskMarkerDirectory directory;
  private final DiskMarkerDirectory memberListDirectory;
  private final MarkerStore store;
  private final ScheduledExecutorService announcer =
      Executors.newSingleThreadScheduledExecutor(
          Thread.ofPlatform().name("marker-announcer").daemon().factory());

  private final ScheduledExecutorService verifier =
      Executors.newSingleThreadScheduledExecutor(
          Thread.ofPlatform().name("marker-verifier").daemon().factory());

  /** A restore would take a node for empty as long as its last announcement had no identity. */
  private final AtomicBoolean hasNewIdentity = new AtomicBoolean();

  private volatile long heartbeatNanos = System.nanoTime() - MAX_HEARTBEAT_AGE_NANOS;

  /** Confined to the verifier. */
  private long nextVerificationNanos = System.nanoTime();

  /** {@code clusterId} and {@code nodeId} are null if the node's disk has no identity. */
  public MarkerService(
      Path dataDirectory,
      RpcServer server,
      RpcClient rpc,
      CatalogConnection catalog,
      @Nullable String clusterId,
      @Nullable Integer nodeId)
      throws IOException {
    this.dataDirectory = dataDirectory;
    this.rpc = rpc;
    this.catalog = catalog;
    directory = new DiskMarkerDirectory(dataDirectory, "markers");
    memberListDirectory = new DiskMarkerDirectory(dataDirectory, "member-list");
    store = new MarkerStore(directory, new MemberListStore(memberListDirectory), clusterId, nodeId);
    server.registerBlocking(
        MarkerProtocol.PROMISE,
        request -> store.promiseEpoch(request).withCatalogMembers(catalog.getLastMembers()));
    server.registerBlocking(MarkerProtocol.WRITE, store::writeMarker);
    server.registerBlocking(MarkerProtocol.READ, store::readMarkers);
    // A restore calls these before its catalog has the node's incarnation.
    server.allowAnyIncarnation(MarkerProtocol.PROMISE);
    server.allowAnyIncarnation(MarkerProtocol.READ);
    server.setIncarnationSource(this::getIncarnationId);
    rpc.setIncarnationSource(this::getIncarnationId);
  }

  /** A replaced data directory counts as the node's volume if {@code check} returns true. */
  public void setIdentityCheck(BooleanSupplier check) {
    directory.setIdentityCheck(check);
    memberListDirectory.setIdentityCheck(check);
  }

  /** Returns whether the disk has room for only a few hundred more markers. */
  public boolean isShortOfSpace() {
    return directory.isShortOfSpace();
  }

  /** Call it once the RPC server listens. */
  public void startAnnouncements(NodeAddress address) {
    var _ =
        announcer.scheduleWithFixedDelay(
            FatalErrors.guardPeriodicTask(() -> announceNode(address)),
            0,
            ANNOUNCEMENT_INTERVAL.toMillis(),
            TimeUnit.MILLISECONDS);
    var _ =
        verifier.scheduleWithFixedDelay(
            FatalErrors.guardPeriodicTask(this::verifyMarkers),
            MIN_VERIFICATION_INTERVAL.toMillis(),
            MIN_VERIFICATION_INTERVAL.toMillis(),
            TimeUnit.MILLISECONDS);
  }

  private void verifyMarkers() {
    if (System.nanoTime() - nextVerificationNanos >= 0) {
      directory.evictFiles();
      long byteCount = store.verifyMarkers();
      nextVerificationNanos =
          System.nanoTime() + TimeUnit.SECONDS.toNanos(byteCount / VERIFIED_BYTES_PER_SECOND);
    }
  }

  /** Returns the catalog incarnation that the node belongs to; empty before it has joined one. */
  public String getIncarnationId() {
    return Objects.requireNonNullElse(store.getIncarnationId(), "");
  }

  /** Throws CLUSTER_UNAVAILABLE if the node belongs to another cluster or another history. */
  public void joinIncarnation(Lineage lineage) throws IOException {
    if (!store.joinIncarnation(lineage)) {
      throw SqlException.of(
          SqlState.CLUSTER_UNAVAILABLE,
          "the catalog is not that of cluster incarnation %s, to which %s belongs, but of %s. Run `skipline admin restore` if the catalog was lost or its disks are from before a restore, or empty the directory if the node has been part of another catalog",
          getIncarnationId(),
          dataDirectory,
          lineage.getIncarnationId());
    }
  }

  /** Returns whether the node joined the empty cluster that a restore has since overwritten. */
  public boolean isReplacedBy(Lineage lineage) {
    return store.isReplacedBy(lineage);
  }

  /** Forgets a cluster that a restore has replaced. */
  public void deleteMarkers() throws IOException {
    store.deleteAll();
  }

  public void setIdentity(String clusterId, int nodeId) {
    store.setIdentity(clusterId, nodeId);
    hasNewIdentity.set(true);
  }

  /** Suspends announcements, since the leader has accepted a heartbeat. */
  public void recordHeartbeat() {
    heartbeatNanos = System.nanoTime();
  }

  private void announceNode(NodeAddress address) {
    try {
      directory.restoreReserve();
    } catch (IOException failure) {
      LOGGER.debug("Cannot reserve space for commit markers", failure);
    }
    if (!hasNewIdentity.getAndSet(false)
        && System.nanoTime() - heartbeatNanos < MAX_HEARTBEAT_AGE_NANOS) {
      return;
    }
    Announcement announcement = store.createAnnouncement(address);
    for (var member : catalog.listKnownMembers()) {
      var _ =
          rpc.call(member, MarkerProtocol.ANNOUNCE, announcement, CALL_TIMEOUT)
              .thenAcceptAsync(reply -> followLeader(reply.lineage()), announcer);
    }
  }

  private void followLeader(@Nullable Lineage lineage) {
    try {
      if (lineage != null) {
        store.joinIncarnation(lineage);
      }
    } catch (IOException failure) {
      LOGGER.warn("Cannot record the catalog incarnation", failure);
    }
  }

  /** Ends all writes to the markers, including those of RPC handlers that are still running. */
  @Override
  public void close() {
    announcer.shutdownNow();
    verifier.shutdown();
    directory.close();
    memberListDirectory.close();
  }
}
