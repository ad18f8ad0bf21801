package dev.skipline.catalog.maintenance;

import com.google.common.util.concurrent.RateLimiter;
import dev.skipline.catalog.CatalogProtocol;
import dev.skipline.catalog.CatalogProtocol.ClientLease;
import dev.skipline.catalog.CatalogProtocol.ClusterHealth;
import dev.skipline.catalog.CatalogProtocol.Heartbeat;
import dev.skipline.catalog.CatalogProtocol.HeartbeatResponse;
import dev.skipline.catalog.CatalogProtocol.RestoreRequest;
import dev.skipline.catalog.CatalogProtocol.SubmitRequest;
import dev.skipline.catalog.NodeMetrics;
import dev.skipline.catalog.NodeReport;
import dev.skipline.catalog.UpgradeRules;
import dev.skipline.catalog.marker.Announcements;
import dev.skipline.catalog.marker.HistoryVerifier;
import dev.skipline.catalog.marker.MarkerWriter;
import dev.skipline.catalog.raft.AppliedLog;
import dev.skipline.catalog.raft.LeaderTerm;
import dev.skipline.catalog.state.CatalogCommand;
import dev.skipline.catalog.state.CatalogState;
import dev.skipline.catalog.state.CommandResult;
import dev.skipline.catalog.state.NodeHealth;
import dev.skipline.catalog.state.StorageNodeInfo;
import dev.skipline.catalog.state.Tombstone;
import dev.skipline.catalog.state.TrialLimits;
import dev.skipline.core.error.FatalErrors;
import dev.skipline.core.error.SqlException;
import dev.skipline.core.error.SqlState;
import dev.skipline.rpc.Empty;
import dev.skipline.rpc.NodeAddress;
import dev.skipline.rpc.RpcClient;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The work and the in-memory state of the catalog leader during one term. */
public final class CatalogLeader implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(CatalogLeader.class);
  private static final long TICK_MILLIS = 250;
  private static final Duration MEMBER_REPORT_TIMEOUT = Duration.ofSeconds(1);

  private static final Duration RESTORE_TIMEOUT = Duration.ofMinutes(1);

  /** Bounds the deletions between two heartbeats; a single tombstone is never split. */
  private static final int DELETIONS_PER_HEARTBEAT = 500;

  private final LeaderTerm term;
  private final RpcClient rpc;

  private final LeaseTable leases = new LeaseTable();
  private final CommandAdmission admission;
  private final FailureDetector detector;
  private final RateLimiter capacityUpdates = RateLimiter.create(0.5);
  private final FileLocator locator = new FileLocator(() -> getServedLog().state());

  /** Never shut down, so that waiting requests fail as retryable. Its idle threads expire. */
  private final ExecutorService markerExecutor =
      Executors.newCachedThreadPool(
          Thread.ofPlatform().name("marker-sender-", 0).daemon().factory());

  private final MarkerWriter markerWriter;
  private final HistoryVerifier history;
  private final ReplicaMaintainer replicas;
  private final ConnectivityMonitor connectivity;
  private final ScheduledExecutorService executor =
      Executors.newScheduledThreadPool(
          4, Thread.ofPlatform().name("catalog-leader-", 0).daemon().factory());

  /** Tombstones up to this position are beyond every lease and stored in the commit markers. */
  private volatile long deletablePosition;

  public CatalogLeader(
      LeaderTerm term,
      RpcClient rpc,
      Announcements announcements,
      NodeContacts contacts,
      DowntimeTracker downtimes,
      CatalogCommand.Initialize initialization,
      List<NodeAddress> configuredMembers) {
    this.term = term;
    this.rpc = rpc;
    admission =
        new CommandAdmission(
            term::getState,
            term::commitRequest,
            TrialLimits.MAX_CPU_TIME,
            Runtime.getRuntime().maxMemory());
    detector = new FailureDetector(downtimes);

    markerWriter = new MarkerWriter(term, rpc::call, markerExecutor);
    history =
        new HistoryVerifier(
            term, rpc::call, markerWriter, announcements, initialization, configuredMembers);
    replicas = new ReplicaMaintainer(term, rpc, detector, this::findDeletablePosition);
    connectivity = new ConnectivityMonitor(rpc, contacts);

    LOGGER.info("This member leads catalog term {}", term.term());
    scheduleTask(this::maintainCatalog);
    scheduleTask(this::maintainReplicas);
    // Rewrites have no broker of their own, and their traffic must not pass through a member.
    scheduleTask(() -> rpc.getRelayRouter().setOfferedRelays(listBrokers().addresses()));
    scheduleTask(this::checkConnectivity, ConnectivityMonitor.CHECK_INTERVAL.toMillis());
    GraceTimer graceTimer = new GraceTimer(term, this::fetchMemberReports);
    scheduleTask(() -> {
      if (history.findRefusal() == null) {
        graceTimer.ageRemovals(isShortOfMarkerSpace());
      }
    });
  }

  public LeaderTerm getTerm() {
    return term;
  }

  /** Returns the log that clients may see, unless it may lack acknowledged commits. */
  public AppliedLog getServedLog() {
    return history.getServedLog();
  }

  /** Returns the latest state, which may not be marked yet. */
  private CatalogState getVerifiedState() {
    history.checkVerified();
    return term.getState();
  }

  public void renewLease(ClientLease lease) {
    leases.renewLease(lease);
  }

  /** Returns once the request is committed and, unless a known node registers, marked. */
  public CommandResult submitRequest(SubmitRequest request) throws InterruptedException {
    history.checkVerified();
    if (request.command() instanceof CatalogCommand.BeginWrite
        && markerWriter.isBlockedByDownHolders()) {
      // Its outcome is known, and it would otherwise be unknown after a long wait.
      return new CommandResult(
          request.requestId(),
          0,
          0,
          SqlState.CLUSTER_UNAVAILABLE,
          "all storage nodes that hold the commit markers are down");
    }
    if (isShortOfMarkerSpace()
        && !FullDiskRules.isAdmitted(request.command())
        && term.getState().findResult(request.requestId()) == null) {
      // A logged refusal would need a marker itself.
      return new CommandResult(
          request.requestId(),
          0,
          0,
          SqlState.DISK_FULL,
          "the storage disks have almost no space left for commit markers; free some, add nodes, or use DROP, TRUNCATE and PURGE REMOVAL");
    }
    if (UpgradeRules.isUncheckedReplacement(term.getState(), request)) {
      SqlException refusal = UpgradeRules.createReplacementError();
      return new CommandResult(request.requestId(), 0, 0, refusal.getState(), refusal.getMessage());
    }
    CommandResult result = admission.commitRequest(request.requestId(), request.command());
    if (request.command() instanceof CatalogCommand.RegisterNode node && node.nodeId() != null) {
      // Marking may need this node's heartbeats, so the entry is only served. If it is lost, the
      // node registers again.
      markerWriter.advanceMarkers();
    } else {
      markerWriter.awaitMarked(result);
    }
    return result;
  }

  private boolean isShortOfMarkerSpace() {
    return markerWriter.dependsOnHolder(nodeId -> {
      NodeMetrics metrics = detector.findMetrics(nodeId);
      return metrics != null && metrics.isShortOfMarkerSpace();
    });
  }

  public HeartbeatResponse handleHeartbeat(Heartbeat heartbeat) {
    // A refused node registers again, and an unverified catalog may need that.
    CatalogState state = term.getState();
    String incarnationId = state.getLineage().getIncarnationId();
    if (!heartbeat.incarnationId().equals(incarnationId)) {
      throw SqlException.of(
          SqlState.INVALID_PARAMETER_VALUE,
          "storage node %s belongs to catalog incarnation %s, not %s",
          heartbeat.address(),
          heartbeat.incarnationId(),
          incarnationId);
    }
    history.checkVerified();
    NodeAddress address = state.getNode(heartbeat.nodeId()).address();
    if (!address.equals(heartbeat.address())) {
      throw SqlException.of(
          SqlState.INVALID_PARAMETER_VALUE,
          "storage node %d has since registered at %s",
          heartbeat.nodeId(),
          address);
    }
    detector.recordHeartbeat(state, heartbeat);
    List<Tombstone> tombstones = new ArrayList<>();
    int fileCount = 0;
    for (Tombstone tombstone : state.getNodeFiles(heartbeat.nodeId()).tombstones()) {
      if (tombstone.position() > deletablePosition || fileCount >= DELETIONS_PER_HEARTBEAT) {
        break;
      }
      if (tombstone.position() > heartbeat.deletedPosition()) {
        tombstones.add(tombstone);
        fileCount += tombstone.files().size();
      }
    }
    return new HeartbeatResponse(
        state.position(),
        tombstones,
        state.getNode(heartbeat.nodeId()).hasNewDisk(),
        term.listVoters());
  }

  public CatalogProtocol.NodeRegistration getRegistration(int nodeId) {
    CatalogState state = getVerifiedState();
    if (state.skippedNodeIds().contains(nodeId)) {
      return new CatalogProtocol.NodeRegistration(null, 0);
    }
    return new CatalogProtocol.NodeRegistration(
        state.getNode(nodeId), detector.getSilence(state, nodeId).toMillis());
  }

  public CompletableFuture<CatalogProtocol.FileLocations> locateFiles(
      CatalogProtocol.LocateRequest request) {
    return locator.locateFiles(request.files());
  }

  public CatalogProtocol.BrokerList listBrokers() {
    return new CatalogProtocol.BrokerList(
        leases.listBrokerReports(FailureDetector.DOWN_AFTER).stream()
            .map(NodeReport::address)
            .toList());
  }

  public ClusterHealth getClusterHealth() {
    CatalogState state = getVerifiedState();
    List<NodeReport> nodes = new ArrayList<>(fetchMemberReports());
    nodes.addAll(listBrokerReports());
    for (StorageNodeInfo node : state.nodes().values()) {
      nodes.add(
          new NodeReport(
              "storage",
              node.id(),
              node.address(),
              node.zone(),
              describeState(node),
              detector.findMetrics(node.id())));
    }
    return new ClusterHealth(nodes, replicas.getStatus());
  }

  private Collection<NodeReport> listBrokerReports() {
    Map<String, NodeReport> reports = new TreeMap<>();
    for (CatalogProtocol.NodeContact broker : connectivity.getKnownBrokers().values()) {
      // A broker that has called any member recently may be about to find this leader.
      if (broker.silenceMillis() >= FailureDetector.DOWN_AFTER.toMillis()) {
        reports.put(
            broker.address().toString(),
            new NodeReport("broker", null, broker.address(), broker.zone(), "down", null));
      }
    }
    leases
        .listBrokerReports(FailureDetector.DOWN_AFTER)
        .forEach(report -> reports.put(report.address().toString(), report));
    return reports.values();
  }

  private String describeState(StorageNodeInfo node) {
    if (node.isLive() && (node.draining() || node.hasNewDisk())) {
      return node.draining() ? "draining" : "new_disk";
    }
    NodeMetrics metrics = detector.findMetrics(node.id());
    if (node.isLive() && metrics != null && metrics.failedDriveCount() > 0) {
      return "drive_failed";
    }
    return node.health().name().toLowerCase(Locale.ROOT);
  }

  private List<NodeReport> fetchMemberReports() {
    List<CompletableFuture<NodeReport>> calls =
        term.listVoters().stream().map(this::fetchMemberReport).toList();
    return calls.stream().map(CompletableFuture::join).toList();
  }

  private CompletableFuture<NodeReport> fetchMemberReport(NodeAddress member) {
    return rpc.call(
            member, CatalogProtocol.GET_MEMBER_REPORT, Empty.INSTANCE, MEMBER_REPORT_TIMEOUT)
        .exceptionally(_ -> new NodeReport("catalog", null, member, "", "down", null));
  }

  /** Returns the load version once the restored catalog serves it. */
  public long restoreCatalog(RestoreRequest request) throws InterruptedException {
    history.restoreCatalog(request, UUID.randomUUID().toString());
    return awaitServedVersion();
  }

  /** Returns the load version once the catalog serves an incarnation with {@code importedId}. */
  public long recordImportedId(long importedId) throws InterruptedException {
    history.recordImportedId(importedId, UUID.randomUUID().toString());
    return awaitServedVersion();
  }

  private long awaitServedVersion() throws InterruptedException {
    long deadlineNanos = System.nanoTime() + RESTORE_TIMEOUT.toNanos();
    while (true) {
      try {
        return getServedLog().state().loadVersion();
      } catch (SqlException failure) {
        if (!term.isCurrent()) {
          throw failure;
        }
        if (System.nanoTime() - deadlineNanos > 0) {
          throw new SqlException(
              SqlState.IO_ERROR,
              "the catalog is restored, but does not serve yet: " + failure.getMessage());
        }
        Thread.sleep(TICK_MILLIS);
      }
    }
  }

  /** Adds several members one at a time, because Ratis refuses to add a majority at once. */
  public synchronized void setMembers(List<NodeAddress> members) throws InterruptedException {
    history.checkMemberChange(members);
    Set<NodeAddress> liveMembers = term.checkMembersAreLive(members);
    members.stream()
        .filter(member -> !term.listVoters().contains(member))
        .forEach(this::checkAdvertisedAddress);
    List<NodeAddress> grown = new ArrayList<>(term.getVoterSets().getFirst());
    for (NodeAddress member : members) {
      if (!grown.contains(member)) {
        grown.add(member);
        changeMembers(List.copyOf(grown));
      }
    }
    changeMembers(members);
    term.awaitMembership(members, liveMembers);
  }

  private void checkAdvertisedAddress(NodeAddress member) {
    NodeAddress advertised =
        rpc.callBlocking(
                member, CatalogProtocol.GET_MEMBER_REPORT, Empty.INSTANCE, MEMBER_REPORT_TIMEOUT)
            .address();
    if (!advertised.equals(member)) {
      throw SqlException.of(
          SqlState.INVALID_PARAMETER_VALUE,
          "%s is another name of the catalog member %s; list each member once, by its advertised address",
          member,
          advertised);
    }
  }

  /**
   * Publishes the new members first, so that old disks of the old ones cannot serve beside them.
   */
  private void changeMembers(List<NodeAddress> members) throws InterruptedException {
    try {
      markerWriter.publishMembers(members);
      term.setMembers(members);
      // While the markers still name the old members, a restart needs half of those.
      markerWriter.publishMembers(members);
    } finally {
      markerWriter.endMemberChange();
    }
  }

  private void scheduleTask(Runnable task) {
    scheduleTask(task, TICK_MILLIS);
  }

  private void scheduleTask(Runnable task, long delayMillis) {
    var _ =
        executor.scheduleWithFixedDelay(
            FatalErrors.guardPeriodicTask(() -> {
              try {
                task.run();
              } catch (RuntimeException failure) {
                if (term.isCurrent() && !executor.isShutdown()) {
                  LOGGER.warn("Catalog maintenance failed", failure);
                }
              }
            }),
            0,
            delayMillis,
            TimeUnit.MILLISECONDS);
  }

  private void maintainCatalog() {
    history.verifyHistory();
    if (history.findRefusal() != null) {
      return;
    }
    CatalogState state = term.getState();

    Map<Integer, NodeHealth> healthChanges = detector.findHealthChanges(state);
    if (!healthChanges.isEmpty()) {
      LOGGER.info("Storage node health changes: {}", healthChanges);
      term.commitCommand(new CatalogCommand.SetNodeHealth(healthChanges));
      if (term.getState().nodes().values().stream().noneMatch(StorageNodeInfo::isLive)) {
        LOGGER.warn("No storage node reaches this leader; letting another member try");
        term.abandonTerm();
      }
    }
    Map<Integer, Long> capacityChanges = detector.findCapacityChanges(state);
    if (!capacityChanges.isEmpty() && capacityUpdates.tryAcquire()) {
      term.commitCommand(new CatalogCommand.SetNodeHealth(Map.of(), capacityChanges));
    }
    markerWriter.maintainMarkers();
    for (long writeId : leases.listExpiredWrites(state)) {
      LOGGER.info("Aborting abandoned write {}", writeId);
      term.commitCommand(new CatalogCommand.AbortWrite(writeId));
    }
    deletablePosition = Math.min(leases.findOldestPosition(state), term.getMarkedPosition());
    clearExecutedTombstones(state);
  }

  /** Includes the tombstones that nodes have executed under an earlier leader. */
  private long findDeletablePosition() {
    return term.getState().nodes().keySet().stream()
        .mapToLong(detector::getDeletedPosition)
        .reduce(deletablePosition, Math::max);
  }

  private void checkConnectivity() {
    NodeAddress member = connectivity.findBetterMember(term.listFollowers());
    if (member != null) {
      LOGGER.warn(
          "Abandoning term {}: member {} reaches more brokers or storage nodes",
          term.term(),
          member);
      term.abandonTerm();
    }
  }

  private void maintainReplicas() {
    try {
      if (history.findRefusal() == null) {
        replicas.maintainReplicas();
      }
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
  }

  private void clearExecutedTombstones(CatalogState state) {
    Map<Integer, Long> positions = new TreeMap<>();
    state
        .nodeFiles()
        .forEach((nodeId, files) -> {
          long deletedPosition = detector.getDeletedPosition(nodeId);
          if (!files.tombstones().isEmpty()
              && files.tombstones().getFirst().position() <= deletedPosition) {
            positions.put(nodeId, deletedPosition);
          }
        });
    if (!positions.isEmpty()) {
      term.commitCommand(new CatalogCommand.ClearTombstones(positions));
    }
  }

  @Override
  public void close() {
    executor.shutdown();
    locator.close();
  }
}
