package dev.skipline.catalog.raft;

import static java.util.Objects.requireNonNullElse;

import com.google.common.base.Ticker;
import com.google.common.collect.Maps;
import dev.skipline.catalog.state.CatalogCodec;
import dev.skipline.catalog.state.CatalogState;
import dev.skipline.core.error.SqlException;
import dev.skipline.core.error.SqlState;
import dev.skipline.rpc.NodeAddress;
import dev.skipline.rpc.RpcClient;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.Stream;
import org.apache.ratis.conf.Parameters;
import org.apache.ratis.protocol.ClientId;
import org.apache.ratis.protocol.Message;
import org.apache.ratis.protocol.RaftClientReply;
import org.apache.ratis.protocol.RaftClientRequest;
import org.apache.ratis.protocol.RaftGroup;
import org.apache.ratis.protocol.RaftPeer;
import org.apache.ratis.protocol.SetConfigurationRequest;
import org.apache.ratis.rpc.CallId;
import org.apache.ratis.server.DivisionInfo;
import org.apache.ratis.server.RaftConfiguration;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.storage.RaftStorage;
import org.apache.ratis.thirdparty.com.google.protobuf.ByteString;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One run of a member's Ratis server. A disk error ends it. */
public final class RaftMember implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(RaftMember.class);
  private static final long REPLY_TIMEOUT_SECONDS = 120;

  /** A parsed configuration, which every read returns. */
  private record Voters(RaftConfiguration configuration, List<List<NodeAddress>> sets) {}

  private final NodeAddress self;
  private final RpcClient rpc;
  private final RecentCallers callers;
  private final LogId logId;
  private final long runId = ThreadLocalRandom.current().nextLong();
  private final CatalogStateMachine stateMachine = new CatalogStateMachine();
  private final ClientId clientId = ClientId.randomId();
  private final Fences fences = new Fences(this::getCurrentTerm);
  private final ElectionBackoff backoff = new ElectionBackoff(Ticker.systemTicker());
  private final StallDetector stallDetector = new StallDetector();
  private final RaftTransport transport;
  private final RaftServer server;
  private final RaftServer.Division division;
  private volatile @Nullable Voters voters;
  private final AtomicReference<List<List<NodeAddress>>> successors =
      new AtomicReference<>(List.of());

  /**
   * Opens the log. The member takes no part in the group until it has a recovery floor. {@code
   * initialMembers} apply while the log is empty.
   */
  RaftMember(
      NodeAddress self,
      List<NodeAddress> initialMembers,
      Path directory,
      LogId logId,
      RpcClient rpc,
      RecentCallers callers)
      throws IOException {
    this.callers = callers;
    this.rpc = rpc;
    this.logId = logId;
    this.self = self;
    transport = new RaftTransport(rpc, self, logId, stateMachine, fences, backoff);
    Parameters parameters = new Parameters();
    parameters.put(ClusterRpcType.TRANSPORT_PARAMETER, transport, RaftTransport.class);
    server =
        RaftServer.newBuilder()
            .setServerId(RaftSettings.toPeer(self).getId())
            .setGroup(RaftGroup.valueOf(logId.toGroupId(), toPeers(initialMembers)))
            .setOption(RaftStorage.StartupOption.RECOVER)
            .setStateMachine(stateMachine)
            .setProperties(RaftSettings.createProperties(directory))
            .setParameters(parameters)
            .build();
    try {
      server.start();
      division = server.getDivision(logId.toGroupId());
      RaftSettings.shortenStepDownWait(division);
      long startIndex = division.getRaftLog().getStartIndex();
      if (startIndex > stateMachine.getLastAppliedTermIndex().getIndex() + 1) {
        throw new IOException("no snapshot covers the Raft log before index " + startIndex);
      }
    } catch (IOException | RuntimeException failure) {
      server.close();
      throw failure;
    }
  }

  MemberStatus handleStatusRequest(MemberStatus.StatusRequest request) {
    MemberStatus.Caller caller = request.caller();
    if (caller != null) {
      callers.recordCall(caller.address(), caller.status());
    }
    fences.addTokens(request.fenceTokens());
    if (request.restarts() == MemberStatus.Restarts.SEVERAL
        || (request.restarts() == MemberStatus.Restarts.ONE && findLeaderTerm() == null)) {
      transport.getMarkedPosition().set(LeaderLog.UNVERIFIED);
    }
    return getStatus();
  }

  /** Call it periodically. */
  void updateElectionTimeout() {
    RaftSettings.setMaxElectionTimeout(division, backoff.getMaxTimeout());
  }

  /** Ends a candidacy or a leadership that cannot make progress. Only the supervisor calls it. */
  void superviseRole() throws IOException {
    RoleRepair.resetFailedCandidate(division);
    DivisionInfo info = division.getInfo();
    long term = info.getCurrentTerm();
    long appliedIndex = info.getLastAppliedIndex();
    long[] matchIndexes = requireNonNullElse(info.getFollowerMatchIndices(), new long[0]);
    if (stallDetector.checkStall(appliedIndex, matchIndexes, getVoterSets().getFirst().size())) {
      LOGGER.warn(
          "Abandoning term {}: this member's log is stalled at index {}", term, appliedIndex);
      abandonTerm(term);
    }
  }

  /** See {@link LeaderLog#reportSuccessors}. */
  void reportSuccessors(List<List<NodeAddress>> memberSets) {
    successors.set(memberSets);
  }

  /** Returns the member sets that were reported since the last call, or none. */
  List<List<NodeAddress>> takeSuccessors() {
    return successors.getAndSet(List.of());
  }

  void addFenceTokens(Set<Long> tokens) {
    fences.addTokens(tokens);
  }

  RecentCallers getCallers() {
    return callers;
  }

  NodeAddress getAddress() {
    return self;
  }

  public LogId getLogId() {
    return logId;
  }

  boolean hasLeader() {
    return transport.hasRecentLeaderContact() || findLeaderTerm() != null;
  }

  /** Returns the statuses of those {@code members} that answer and have this member's log ID. */
  Map<NodeAddress, MemberStatus> fetchStatusesInLog(List<NodeAddress> members) {
    return Maps.filterValues(
        MemberStatus.fetchStatuses(rpc, members, MemberStatus.StatusRequest.POLL),
        status -> status.logId().equals(logId));
  }

  boolean isStoredOnAllMembers() {
    long appliedIndex = division.getInfo().getLastAppliedIndex();
    long[] matchIndexes = division.getInfo().getFollowerMatchIndices();
    return matchIndexes != null
        && matchIndexes.length >= getStatus().listVoters().size() - 1
        && Arrays.stream(matchIndexes).allMatch(index -> index >= appliedIndex);
  }

  void abandonTerm(long term) {
    fences.abandonTerm(term);
  }

  private long getCurrentTerm() {
    return division.getInfo().getCurrentTerm();
  }

  RaftTransport getTransport() {
    return transport;
  }

  boolean isAlive() {
    return division.getInfo().isAlive() && !stateMachine.hasLogFailed();
  }

  /** Returns whether the log holds everything that this member may have acknowledged. */
  boolean isCaughtUp() {
    RecoveryFloor floor = transport.findFloor();
    return floor != null && isAlive() && getLastEntry().compareTo(floor.lastEntry()) >= 0;
  }

  /**
   * Returns whether this member has acknowledged no entry after the state of {@code identity}. A
   * log that may have lost entries proves nothing. It may wait for the log's lock.
   */
  public boolean endsWithState(StateIdentity identity) {
    if (!isCaughtUp() || transport.getMarkedPosition().get() == LeaderLog.UNVERIFIED) {
      return false;
    }
    // In this order, every entry that the log had when the call began is applied or counted.
    long lastIndex = getLastEntry().getIndex();
    long unappliedCount =
        Math.max(0, lastIndex - stateMachine.getLastAppliedTermIndex().getIndex());
    CatalogState state = getAppliedLog().state();
    List<List<NodeAddress>> voterSets = getVoterSets();
    if (!logId.equals(identity.logId())
        || voterSets.size() != 1
        || !Set.copyOf(voterSets.getFirst()).equals(Set.copyOf(identity.voters()))
        || state.position() + unappliedCount != identity.position()) {
      return false;
    }
    // A follower applies an entry only at the next heartbeat, often after a broker has read it.
    return identity
        .requestId()
        .equals(
            unappliedCount == 0
                ? state.getRequestId(state.position())
                : new LogInspector(division.getRaftLog(), stateMachine).findRequestId(lastIndex));
  }

  public AppliedLog getAppliedLog() {
    return stateMachine.getAppliedLog();
  }

  /** Returns the latest term in which this member may have voted. */
  public long getTerm() {
    RecoveryFloor floor = transport.findFloor();
    if (floor == null) {
      throw SqlException.of(
          SqlState.CLUSTER_UNAVAILABLE,
          "catalog member %s has restarted and is waiting to hear from the other members",
          self);
    }
    return Math.max(floor.term(), getCurrentTerm());
  }

  /** Returns whether this member leads {@code term} and has applied all earlier terms' commits. */
  boolean isLeader(long term) {
    DivisionInfo info = division.getInfo();
    // A single member elects itself without the transport, and so without a floor.
    return transport.findFloor() != null
        && info.getCurrentTerm() == term
        && info.isLeaderReady()
        && info.getCurrentTerm() == term;
  }

  public @Nullable LeaderTerm findLeaderTerm() {
    long term = getCurrentTerm();
    if (!isLeader(term)) {
      return null;
    }
    transport.checkInheritedHistory();
    return new LeaderTerm(this, term);
  }

  public String getRole() {
    return isCaughtUp()
        ? division.getInfo().getCurrentRole().name().toLowerCase(Locale.ROOT)
        : "recovering";
  }

  MemberStatus getStatus() {
    TermIndex lastEntry = getLastEntry();
    List<List<NodeAddress>> voterSets = getVoterSets();
    LogInspector inspector = new LogInspector(division.getRaftLog(), stateMachine);
    return new MemberStatus(
        runId,
        logId,
        transport.findFloor() == null ? getCurrentTerm() : getTerm(),
        lastEntry.getTerm(),
        lastEntry.getIndex(),
        voterSets,
        isCaughtUp(),
        hasLeader(),
        fences.getTokens(),
        inspector.computeRank(lastEntry.getIndex(), voterSets),
        transport.getMarkedPosition().get() != LeaderLog.UNVERIFIED,
        inspector.computeCommandRank(lastEntry.getIndex()));
  }

  public List<List<NodeAddress>> getVoterSets() {
    RaftConfiguration configuration = division.getRaftConf();
    Voters cached = voters;
    if (cached == null || !cached.configuration().equals(configuration)) {
      cached =
          new Voters(
              configuration,
              Stream.of(configuration.getCurrentPeers(), configuration.getPreviousPeers())
                  .filter(peers -> !peers.isEmpty())
                  .map(peers ->
                      peers.stream().map(peer -> RaftSettings.toAddress(peer.getId())).toList())
                  .toList());
      voters = cached;
    }
    return cached.sets();
  }

  private TermIndex getLastEntry() {
    return transport.getLastEntry(division);
  }

  /** Blocks until {@code record} is committed and applied on this member. */
  void commitRecord(LogRecord record) {
    byte[] content = CatalogCodec.encodeRecord(record);
    if (content.length > RaftSettings.MAX_RECORD_BYTES) {
      throw SqlException.of(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          "catalog change of %d bytes exceeds the limit of %d bytes",
          content.length,
          RaftSettings.MAX_RECORD_BYTES);
    }
    RaftClientRequest request =
        RaftClientRequest.newBuilder()
            .setClientId(clientId)
            .setServerId(server.getId())
            .setGroupId(logId.toGroupId())
            .setCallId(CallId.getAndIncrement())
            .setMessage(Message.valueOf(ByteString.copyFrom(content)))
            .setType(RaftClientRequest.writeRequestType())
            .build();
    awaitSuccess(() -> server.submitClientRequestAsync(request));
  }

  void setMembers(List<NodeAddress> members) {
    awaitSuccess(() ->
        server.setConfigurationAsync(
            new SetConfigurationRequest(
                clientId,
                server.getId(),
                logId.toGroupId(),
                CallId.getAndIncrement(),
                toPeers(members))));
  }

  private void awaitSuccess(Callable<CompletableFuture<RaftClientReply>> submission) {
    Exception failure;
    try {
      RaftClientReply reply = submission.call().get(REPLY_TIMEOUT_SECONDS, TimeUnit.SECONDS);
      if (reply.isSuccess()) {
        return;
      }
      failure = reply.getException();
    } catch (InterruptedException interruption) {
      Thread.currentThread().interrupt();
      failure = interruption;
    } catch (Exception exception) {
      failure = exception;
    }
    throw new SqlException(
        SqlState.CLUSTER_UNAVAILABLE,
        "catalog member " + self + " cannot commit: " + failure,
        failure);
  }

  private static List<RaftPeer> toPeers(List<NodeAddress> members) {
    return members.stream().map(RaftSettings::toPeer).toList();
  }

  @Override
  public void close() throws IOException {
    server.close();
  }
}
