package dev.skipline.cluster.maintenance;

import dev.skipline.cluster.catalog.CatalogProtocol;
import dev.skipline.cluster.catalog.CatalogProtocol.ClientLease;
import dev.skipline.cluster.catalog.CatalogProtocol.ClusterHealth;
import dev.skipline.cluster.catalog.CatalogProtocol.Heartbeat;
import dev.skipline.cluster.catalog.CatalogProtocol.HeartbeatResponse;
import dev.skipline.cluster.catalog.CatalogProtocol.RestoreRequest;
import dev.skipline.cluster.catalog.CatalogProtocol.SubmitRequest;
import dev.skipline.cluster.catalog.NodeReport;
import dev.skipline.cluster.catalog.marker.HistoryVerifier;
import dev.skipline.cluster.catalog.marker.MarkerWriter;
import dev.skipline.cluster.catalog.raft.AppliedLog;
import dev.skipline.cluster.catalog.raft.LeaderTerm;
import dev.skipline.cluster.catalog.state.CatalogCommand;
import dev.skipline.cluster.catalog.state.CatalogState;
import dev.skipline.cluster.catalog.state.CommandResult;
import dev.skipline.cluster.catalog.state.NodeHealth;
import dev.skipline.cluster.catalog.state.StorageNodeInfo;
import dev.skipline.cluster.catalog.state.Tombstone;
import dev.skipline.cluster.rpc.Empty;
import dev.skipline.cluster.rpc.NodeAddress;
import dev.skipline.cluster.rpc.RpcClient;
import dev.skipline.core.error.SqlException;
import dev.skipline.core.error.SqlState;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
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

  /** Bounds the deletions between two heartbeats; a single tombstone is never split. */
  private static final int DELETIONS_PER_HEARTBEAT = 500;

  private final LeaderTerm term;
  private final RpcClient rpc;

  private final LeaseTable leases = new LeaseTable();
  private final FailureDetector detector = new FailureDetector();
  private final MarkerWriter markerWriter;
  private final HistoryVerifier history;
  private final ReplicaMaintainer replicas;
  private final ScheduledExecutorService executor =
      Executors.newScheduledThreadPool(
          2, Thread.ofPlatform().name("catalog-leader-", 0).daemon().factory());

  /** Tombstones up to this position are beyond every lease and stored in the commit markers. */
  private volatile long deletablePosition;

  public CatalogLeader(LeaderTerm term, RpcClient rpc, CatalogCommand.Initialize initialization) {
    this.term = term;
    this.rpc = rpc;

    markerWriter = new MarkerWriter(term, rpc);
    history = new HistoryVerifier(term, rpc, initialization);
    replicas = new ReplicaMaintainer(term, rpc, detector);

    LOGGER.info("This member leads catalog term {}", term.term());
    scheduleTask(this::maintainCatalog);
    scheduleTask(this::maintainReplicas);
  }

  public LeaderTerm getTerm() {
    return term;
  }

  /** Returns the state, unless it may lack acknowledged commits. */
  public AppliedLog getServedLog() {
    String reason = history.findRefusal();
    if (reason != null) {
      throw new SqlException(SqlState.CLUSTER_UNAVAILABLE, reason);
    }
    return term.getAppliedLog();
  }

  public void renewLease(ClientLease lease) {
    leases.renewLease(lease);
  }

  /** Returns once the request is committed and stored in the commit markers. */
  public CommandResult submitRequest(SubmitRequest request) throws InterruptedException {
    getServedLog();
    CommandResult result = term.commitRequest(request.requestId(), request.command());
    markerWriter.awaitMarked(result.position());
    return result;
  }

  public HeartbeatResponse handleHeartbeat(Heartbeat heartbeat) {
    history.checkClusterId(heartbeat);
    CatalogState state = getServedLog().state();
    NodeAddress address = state.getNode(heartbeat.nodeId()).address();
    if (!address.equals(heartbeat.address())) {
      throw SqlException.of(
          SqlState.INVALID_PARAMETER_VALUE,
          "storage node %d has since registered at %s",
          heartbeat.nodeId(),
          address);
    }
    detector.recordHeartbeat(heartbeat);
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
    return new HeartbeatResponse(state.position(), tombstones);
  }

  public ClusterHealth getClusterHealth() {
    CatalogState state = getServedLog().state();
    List<CompletableFuture<NodeReport>> memberCalls =
        term.getVoterSets().stream()
            .flatMap(List::stream)
            .distinct()
            .map(this::fetchMemberReport)
            .toList();
    List<NodeReport> nodes =
        new ArrayList<>(memberCalls.stream().map(CompletableFuture::join).toList());
    nodes.addAll(leases.listBrokerReports(FailureDetector.DOWN_AFTER));
    for (StorageNodeInfo node : state.nodes().values()) {
      String nodeState =
          node.draining() && node.isLive()
              ? "draining"
              : node.health().name().toLowerCase(Locale.ROOT);
      nodes.add(
          new NodeReport(
              "storage",
              node.id(),
              node.address(),
              node.zone(),
              nodeState,
              detector.findMetrics(node.id())));
    }
    return new ClusterHealth(nodes, replicas.getStatus());
  }

  private CompletableFuture<NodeReport> fetchMemberReport(NodeAddress member) {
    return rpc.call(
            member, CatalogProtocol.GET_MEMBER_REPORT, Empty.INSTANCE, MEMBER_REPORT_TIMEOUT)
        .exceptionally(_ -> new NodeReport("catalog", null, member, "", "down", null));
  }

  public long restoreCatalog(RestoreRequest request) {
    return history.restoreCatalog(request);
  }

  private void scheduleTask(Runnable task) {
    var _ =
        executor.scheduleWithFixedDelay(
            () -> {
              try {
                task.run();
              } catch (RuntimeException failure) {
                if (term.isCurrent() && !executor.isShutdown()) {
                  LOGGER.warn("Catalog maintenance failed", failure);
                }
              }
            },
            0,
            TICK_MILLIS,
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
    for (long writeId : leases.listExpiredWrites(state)) {
      LOGGER.info("Aborting abandoned write {}", writeId);
      term.commitCommand(new CatalogCommand.AbortWrite(writeId));
    }
    deletablePosition = Math.min(leases.findOldestPosition(state), markerWriter.advanceMarkers());
    clearExecutedTombstones(state);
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
    markerWriter.close();
  }
}
