package dev.skipline.server.node;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Ticker;
import dev.skipline.catalog.CatalogClient;
import dev.skipline.catalog.CatalogProtocol;
import dev.skipline.catalog.CatalogProtocol.LeaderUpdate;
import dev.skipline.catalog.CatalogProtocol.ReadRequest;
import dev.skipline.catalog.CatalogProtocol.ReadResponse;
import dev.skipline.catalog.MetricsSampler;
import dev.skipline.catalog.NodeReport;
import dev.skipline.catalog.maintenance.CatalogLeader;
import dev.skipline.catalog.maintenance.ConnectivityMonitor;
import dev.skipline.catalog.maintenance.DowntimeTracker;
import dev.skipline.catalog.maintenance.NodeContacts;
import dev.skipline.catalog.marker.Announcements;
import dev.skipline.catalog.marker.MarkerProtocol;
import dev.skipline.catalog.marker.MarkerProtocol.AnnouncementReply;
import dev.skipline.catalog.raft.AppliedLog;
import dev.skipline.catalog.raft.LeaderTerm;
import dev.skipline.catalog.raft.RaftMember;
import dev.skipline.catalog.raft.RaftSupervisor;
import dev.skipline.catalog.state.CatalogCommand;
import dev.skipline.catalog.state.CatalogEntry;
import dev.skipline.catalog.state.CatalogSnapshot;
import dev.skipline.catalog.state.CatalogState;
import dev.skipline.core.error.FatalErrors;
import dev.skipline.core.error.SqlException;
import dev.skipline.core.error.SqlState;
import dev.skipline.core.schema.User;
import dev.skipline.ingest.learning.Learner;
import dev.skipline.ingest.rewrite.RewriteScheduler;
import dev.skipline.rpc.Empty;
import dev.skipline.rpc.NodeAddress;
import dev.skipline.rpc.NodeConfig;
import dev.skipline.rpc.RpcClient;
import dev.skipline.rpc.RpcServer;
import java.io.IOException;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** The catalog role: one Raft member, which also maintains the cluster while it is the leader. */
public final class CatalogNode implements AutoCloseable {
  private static final long LEADERSHIP_POLL_MILLIS = 200;

  private final NodeAddress address;
  private final User administrator;
  private final int replicaCount;
  private final RpcClient rpc;
  private final RpcServer server;
  private final RaftSupervisor raft;
  private final Announcements announcements = new Announcements(Ticker.systemTicker());
  private final DowntimeTracker downtimes = new DowntimeTracker();
  private final NodeContacts contacts = new NodeContacts();
  private final ScheduledExecutorService leadershipPoller =
      Executors.newSingleThreadScheduledExecutor(
          Thread.ofPlatform().name("catalog-leadership").daemon().factory());
  private final List<NodeAddress> catalogMembers;
  private volatile @Nullable CatalogLeader leader;
  private @Nullable RewriteScheduler rewrites;
  private @Nullable Learner learner;

  private CatalogNode(NodeConfig config, User administrator, int replicaCount) throws IOException {
    this.administrator = administrator;
    this.replicaCount = replicaCount;
    address = config.address();
    catalogMembers = config.catalogMembers();
    rpc = new RpcClient(config.secret());
    server = new RpcServer(config.secret());
    raft = new RaftSupervisor(config, server, rpc);
    rpc.setIncarnationSource(() -> raft.getMember().getAppliedLog().state().getIncarnationId());
    server.setFeatureLevelSource(() -> raft.getMember().getAppliedLog().state().featureLevel());
    // An empty catalog may replace that of a cluster whose upgrade is not finalized.
    server.allowOlderCallers(
        MarkerProtocol.ANNOUNCE, () -> raft.getMember().getAppliedLog().state().isUnused());
    server.register(
        MarkerProtocol.ANNOUNCE,
        announcement -> CompletableFuture.completedFuture(handleAnnouncement(announcement)));
    server.register(
        CatalogProtocol.READ, request -> CompletableFuture.completedFuture(readState(request)));
    server.registerBlocking(
        CatalogProtocol.CONFIRM_STATE,
        identity ->
            new CatalogProtocol.StateConfirmation(
                address, raft.getMember().endsWithState(identity)));
    server.register(
        CatalogProtocol.HEARTBEAT,
        heartbeat -> {
          contacts.recordStorageNode(heartbeat.address());
          return CompletableFuture.completedFuture(getLeader().handleHeartbeat(heartbeat));
        });
    server.registerBlocking(
        CatalogProtocol.LIST_CONTACTS,
        _ -> new CatalogProtocol.ContactList(contacts.listContacts()));
    server.registerBlocking(
        CatalogProtocol.PING_NODES,
        targets -> {
          checkReady();
          return ConnectivityMonitor.pingNodes(rpc, targets);
        });
    server.registerBlocking(
        CatalogProtocol.GET_REGISTRATION, nodeId -> getLeader().getRegistration(nodeId));
    server.register(CatalogProtocol.LOCATE_FILES, request -> getLeader().locateFiles(request));
    server.registerBlocking(CatalogProtocol.SUBMIT, request -> getLeader().submitRequest(request));
    server.registerBlocking(
        CatalogProtocol.GET_SNAPSHOT, _ -> CatalogSnapshot.of(getLeader().getServedLog().state()));
    server.registerBlocking(CatalogProtocol.LIST_BROKERS, _ -> getLeader().listBrokers());
    server.registerBlocking(CatalogProtocol.GET_HEALTH, _ -> getLeader().getClusterHealth());

    server.registerBlocking(Learner.ADD_REPORT, report -> getLearner().addReport(report));
    server.registerBlocking(Learner.GET_REPORT, _ -> getLearner().createReport());
    MetricsSampler sampler = new MetricsSampler();
    server.registerBlocking(
        CatalogProtocol.GET_MEMBER_REPORT,
        _ ->
            new NodeReport(
                "catalog",
                null,
                address,
                config.zone(),
                raft.getMember().getRole(),
                sampler.sampleMetrics(config.dataDirectory().toFile().getUsableSpace(), 0)));
    server.registerBlocking(
        CatalogProtocol.PREPARE_RESTORE,
        _ -> {
          raft.prepareRestore(announcements.hasMarkers());
          return Empty.INSTANCE;
        });
    server.registerBlocking(
        CatalogProtocol.RESTORE, request -> getLeader().restoreCatalog(request));
    server.registerBlocking(
        CatalogProtocol.RECORD_IMPORTED_ID, id -> getLeader().recordImportedId(id));
    server.registerBlocking(
        CatalogProtocol.SET_MEMBERS,
        request -> {
          getLeader().setMembers(request.members());
          return Empty.INSTANCE;
        });
    var _ =
        leadershipPoller.scheduleWithFixedDelay(
            FatalErrors.guardPeriodicTask(() -> {
              downtimes.recordState(raft.getMember().getAppliedLog().state());
              findLeader();
            }),
            0,
            LEADERSHIP_POLL_MILLIS,
            TimeUnit.MILLISECONDS);
  }

  /**
   * Starts a member and waits until it has recovered, which needs the other members to be starting
   * or running. {@code administrator} and {@code replicaCount} apply only to a new cluster.
   */
  public static CatalogNode start(NodeConfig config, User administrator, int replicaCount)
      throws IOException, InterruptedException {
    if (!config.catalogMembers().contains(config.address())) {
      throw SqlException.of(
          SqlState.INVALID_PARAMETER_VALUE,
          "the address %s of a catalog member must be one of the catalog members %s",
          config.address(),
          config.catalogMembers());
    }
    CatalogState.checkReplicaCount(replicaCount);
    CatalogNode node = new CatalogNode(config, administrator, replicaCount);
    try {
      node.server.listen(config.bindHost(), config.bindPort());
      node.raft.awaitRecovery();
      return node;
    } catch (RuntimeException | InterruptedException failure) {
      node.close();
      throw failure;
    }
  }

  /** Throws if the member is removed, full, catching up or without a quorum. */
  public void checkReady() {
    raft.checkReadiness();
  }

  private AnnouncementReply handleAnnouncement(MarkerProtocol.Announcement announcement) {
    contacts.recordStorageNode(announcement.address());
    announcements.recordAnnouncement(announcement);
    CatalogLeader current = findLeader();
    CatalogState state = current == null ? CatalogState.EMPTY : current.getTerm().getState();
    return new AnnouncementReply(state.clusterId().isEmpty() ? null : state.getLineage());
  }

  private ReadResponse readState(ReadRequest request) {
    CatalogProtocol.ClientLease lease = request.lease();
    NodeReport report = lease == null ? null : lease.report();
    if (report != null) {
      contacts.recordBroker(report);
    }
    CatalogLeader current = findLeader();
    if (current == null) {
      RaftMember member = raft.getMember();
      return new ReadResponse(
          address,
          member.getLogId(),
          member.getTerm(),
          member.getVoterSets().stream().flatMap(List::stream).toList(),
          null);
    }
    LeaderTerm term = current.getTerm();
    List<CatalogEntry> entries = null;
    AppliedLog log;
    if (lease == null) {
      log = term.getAppliedLog();
    } else {
      current.renewLease(lease);
      log = current.getServedLog();
      // After a restore the client's position may belong to another history.
      if (log.state().getRequestId(request.knownPosition()).equals(request.knownRequestId())) {
        entries = log.findEntriesAfter(request.knownPosition());
      }
    }
    return new ReadResponse(
        address,
        term.member().getLogId(),
        term.term(),
        List.of(),
        new LeaderUpdate(
            term.getVoterSets(), log.state().getLineage(), log.state().position(), entries));
  }

  private CatalogLeader getLeader() {
    CatalogLeader current = findLeader();
    if (current == null) {
      throw SqlException.of(
          SqlState.CLUSTER_UNAVAILABLE, "catalog member %s is not the leader", address);
    }
    return current;
  }

  /** Each term has its own cluster ID, since a process can outlive the log that it initialized. */
  private CatalogCommand.Initialize createInitialization() {
    return new CatalogCommand.Initialize(UUID.randomUUID().toString(), administrator, replicaCount);
  }

  private synchronized Learner getLearner() {
    var _ = getLeader();
    return requireNonNull(learner);
  }

  private @Nullable CatalogLeader findLeader() {
    CatalogLeader current = leader;
    return current != null && current.getTerm().isCurrent() ? current : updateLeader();
  }

  private synchronized @Nullable CatalogLeader updateLeader() {
    LeaderTerm term = leadershipPoller.isShutdown() ? null : raft.getMember().findLeaderTerm();
    CatalogLeader current = leader;
    if (current == null || !current.getTerm().equals(term)) {
      if (current != null) {
        current.close();
      }
      current =
          term == null
              ? null
              : new CatalogLeader(
                  term,
                  rpc,
                  announcements,
                  contacts,
                  downtimes,
                  createInitialization(),
                  catalogMembers);
      leader = current;
      if (learner != null) {
        learner.close();
      }
      learner = null;
      if (rewrites != null) {
        rewrites.close();
      }

      rewrites = null;
      if (term != null) {
        CatalogClient catalog =
            new CatalogClient(rpc, catalogMembers, term.member().getAppliedLog().state());
        learner = new Learner(rpc, catalog);
        rewrites = new RewriteScheduler(rpc, catalog, learner::clearValues);
      }
    }
    return current;
  }

  @Override
  public void close() throws IOException {
    leadershipPoller.shutdownNow();
    updateLeader();
    server.close();
    raft.close();
    rpc.close();
  }
}
