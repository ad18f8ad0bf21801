package dev.skipline.catalog.raft;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Stopwatch;
import dev.skipline.core.error.SqlException;
import dev.skipline.core.error.SqlState;
import dev.skipline.rpc.NodeAddress;
import dev.skipline.rpc.RpcClient;
import dev.skipline.rpc.RpcMethod;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.Collection;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotReplyProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotRequestProto;
import org.apache.ratis.proto.RaftProtos.RaftRpcRequestProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteReplyProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.proto.RaftProtos.StartLeaderElectionReplyProto;
import org.apache.ratis.proto.RaftProtos.StartLeaderElectionRequestProto;
import org.apache.ratis.protocol.ClientId;
import org.apache.ratis.protocol.RaftPeer;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.protocol.SnapshotManagementRequest;
import org.apache.ratis.rpc.RpcType;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.RaftServerRpc;
import org.apache.ratis.server.ServerFactory;
import org.apache.ratis.server.leader.FollowerInfo;
import org.apache.ratis.server.leader.LeaderState;
import org.apache.ratis.server.leader.LogAppender;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.raftlog.RaftLog;
import org.apache.ratis.statemachine.SnapshotInfo;
import org.apache.ratis.thirdparty.com.google.protobuf.MessageLite;
import org.jspecify.annotations.Nullable;

/**
 * Carries one Ratis server's messages over the cluster's authenticated RPC. Every vote and
 * acknowledgement passes through it, so it enforces the {@link RecoveryFloor} and {@link
 * DirectorySync}.
 */
final class RaftTransport implements ServerFactory, RaftServerRpc {
  /**
   * A Ratis protobuf message.
   *
   * @param markedPosition see {@link LeaderLog#getMarkedPosition}
   * @param appliedEntry the last entry that the sender has applied
   */
  record Envelope(byte[] message, long markedPosition, EntryId appliedEntry) {}

  record Reply(byte[] message, Set<Long> fenceTokens) {}

  static final RpcMethod<Envelope, Reply> REQUEST_VOTE =
      new RpcMethod<>("raft.requestVote", Envelope.class, Reply.class);
  static final RpcMethod<Envelope, Reply> APPEND_ENTRIES =
      new RpcMethod<>("raft.appendEntries", Envelope.class, Reply.class);
  static final RpcMethod<Envelope, Reply> INSTALL_SNAPSHOT =
      new RpcMethod<>("raft.installSnapshot", Envelope.class, Reply.class);

  private static final Duration CALL_TIMEOUT = Duration.ofSeconds(10);
  private static final long LIVENESS_CHECK_MILLIS = 25;
  private static final long MAX_LEADER_SILENCE_NANOS = TimeUnit.SECONDS.toNanos(1);

  private final RpcClient rpc;
  private final LogId logId;
  private final NodeAddress self;
  private final CatalogStateMachine stateMachine;
  private final Fences fences;
  private final ElectionBackoff backoff;
  private final Map<RaftPeerId, FollowerInfo> followers = new ConcurrentHashMap<>();
  private volatile @Nullable RaftServer server;
  private volatile @Nullable RecoveryFloor floor;
  private final AtomicLong markedPosition = new AtomicLong(LeaderLog.UNVERIFIED);
  private volatile @Nullable EntryId leaderEntry;
  private volatile long leaderContactNanos = System.nanoTime() - MAX_LEADER_SILENCE_NANOS;

  RaftTransport(
      RpcClient rpc,
      NodeAddress self,
      LogId logId,
      CatalogStateMachine stateMachine,
      Fences fences,
      ElectionBackoff backoff) {
    this.backoff = backoff;
    this.fences = fences;
    this.rpc = rpc;
    this.self = self;
    this.logId = logId;
    this.stateMachine = stateMachine;
  }

  @Nullable RecoveryFloor findFloor() {
    return floor;
  }

  void setFloor(RecoveryFloor floor) {
    this.floor = floor;
  }

  AtomicLong getMarkedPosition() {
    return markedPosition;
  }

  /** Called on a leader. It inherits the marked position only with its predecessor's history. */
  void checkInheritedHistory() {
    EntryId inherited = leaderEntry;
    if (inherited != null) {
      if (!inherited.isInHistoryOf(stateMachine.getAppliedLog().state())) {
        markedPosition.set(LeaderLog.UNVERIFIED);
      }
      leaderEntry = null;
    }
  }

  private RaftServer.Division getDivision() throws IOException {
    return requireNonNull(server).getDivision(logId.toGroupId());
  }

  /** Returns the last entry of the log of {@code division}, or of its snapshot. */
  TermIndex getLastEntry(RaftServer.Division division) {
    TermIndex logged;
    try {
      logged = division.getRaftLog().getLastEntryTermIndex();
    } catch (IllegalStateException closed) {
      throw new SqlException(
          SqlState.CLUSTER_UNAVAILABLE, "catalog member " + self + " has closed its log", closed);
    }
    SnapshotInfo snapshot = stateMachine.getLatestSnapshot();
    TermIndex snapshotted = snapshot == null ? TermIndex.INITIAL_VALUE : snapshot.getTermIndex();
    return logged != null && logged.compareTo(snapshotted) > 0 ? logged : snapshotted;
  }

  boolean hasRecentLeaderContact() {
    return System.nanoTime() - leaderContactNanos < MAX_LEADER_SILENCE_NANOS;
  }

  Reply handleRequestVote(Envelope envelope) throws IOException {
    RequestVoteRequestProto request = RequestVoteRequestProto.parseFrom(envelope.message());
    checkRequest(request.getServerRequest(), acceptsCandidate(request));
    RoleRepair.enableVoting(getDivision());
    RequestVoteReplyProto reply = requireNonNull(server).requestVote(request);
    if (!request.getPreVote()) {
      stateMachine.getDirectorySync().syncVote();
    }
    return new Reply(reply.toByteArray(), fences.getTokens());
  }

  /**
   * Runs one append at a time. Ratis takes an append for a duplicate if an unflushed one has the
   * same first index, and acknowledges it unstored, even if it is longer or of a later term.
   */
  synchronized Reply handleAppendEntries(Envelope envelope) throws IOException {
    AppendEntriesRequestProto request = AppendEntriesRequestProto.parseFrom(envelope.message());
    checkLeader(envelope, request.getServerRequest(), request.getLeaderTerm());
    AppendEntriesReplyProto reply = requireNonNull(server).appendEntries(request);
    if (reply.getResult() == AppendEntriesReplyProto.AppendResult.SUCCESS) {
      stateMachine.getDirectorySync().syncLog(request.getLeaderTerm());
      leaderEntry = envelope.appliedEntry();
      markedPosition.set(envelope.markedPosition());
    }
    return new Reply(reply.toByteArray(), fences.getTokens());
  }

  Reply handleInstallSnapshot(Envelope envelope) throws IOException {
    InstallSnapshotRequestProto request = InstallSnapshotRequestProto.parseFrom(envelope.message());
    checkLeader(envelope, request.getServerRequest(), request.getLeaderTerm());
    InstallSnapshotReplyProto reply = requireNonNull(server).installSnapshot(request);
    if (request.getSnapshotChunk().getDone()) {
      stateMachine.getDirectorySync().syncSnapshots();
    }
    return new Reply(reply.toByteArray(), fences.getTokens());
  }

  private void checkLeader(Envelope envelope, RaftRpcRequestProto header, long term)
      throws IOException {
    RecoveryFloor known = floor;
    checkRequest(header, known != null && known.acceptsLeader(term));
    RaftPeerId leaderId = RaftPeerId.valueOf(header.getRequestorId());
    if (envelope.markedPosition() == LeaderLog.UNVERIFIED
        && getDivision().getRaftConf().getPeer(leaderId) == null
        && requireNonNull(known).refusesUnknownLeader(getLastEntry(getDivision()))) {
      throw SqlException.of(
          SqlState.CLUSTER_UNAVAILABLE,
          "the unverified leader %s is no member in the log of catalog member %s",
          RaftSettings.toAddress(leaderId),
          self);
    }
    leaderContactNanos = System.nanoTime();
    backoff.recordAppend(term);
  }

  private boolean acceptsCandidate(RequestVoteRequestProto request) {
    RecoveryFloor known = floor;
    return known != null
        && known.acceptsCandidate(
            request.getCandidateTerm(),
            TermIndex.valueOf(request.getCandidateLastEntry()),
            request.getPreVote());
  }

  private void checkRequest(RaftRpcRequestProto header, boolean isAboveFloor) {
    // Ratis answers under any ID, so a member with two names would count twice in a quorum.
    NodeAddress recipient = RaftSettings.toAddress(RaftPeerId.valueOf(header.getReplyId()));
    if (!recipient.equals(self)) {
      throw SqlException.of(
          SqlState.CLUSTER_UNAVAILABLE, "catalog member %s got a request for %s", self, recipient);
    }
    if (!isAboveFloor
        || !header.getRaftGroupId().getId().equals(logId.toGroupId().toByteString())) {
      throw SqlException.of(
          SqlState.CLUSTER_UNAVAILABLE,
          "catalog member %s is recovering to %s in log %s",
          self,
          floor,
          logId);
    }
  }

  @Override
  public RequestVoteReplyProto requestVote(RequestVoteRequestProto request) throws IOException {
    if (!acceptsCandidate(request)) {
      throw new IOException("this member cannot be a candidate below " + floor);
    }
    // Ratis's own minimum timeout does not back off.
    if (request.getPreVote()
        && System.nanoTime() - leaderContactNanos < backoff.getMinTimeout().toNanos()) {
      throw new IOException(
          "the election timeout of " + backoff.getMinTimeout() + " has not passed");
    }
    if (!request.getPreVote()) {
      stateMachine.getDirectorySync().syncVote();
    }
    // A pre-vote carries the old term, and must succeed for the member to get past it.
    long term = request.getPreVote() ? Long.MAX_VALUE : request.getCandidateTerm();
    var reply =
        RequestVoteReplyProto.parseFrom(
            callPeer(REQUEST_VOTE, term, request.getServerRequest(), request));
    // Ratis ignores a voter that reports an empty log, so two wiped members would block the third
    // for good.
    return reply.toBuilder().clearLastEntry().build();
  }

  @Override
  public AppendEntriesReplyProto appendEntries(AppendEntriesRequestProto request)
      throws IOException {
    backoff.recordAppend(request.getLeaderTerm());
    FollowerInfo follower = findFollower(request.getServerRequest());
    var reply =
        AppendEntriesReplyProto.parseFrom(
            callPeer(APPEND_ENTRIES, request.getLeaderTerm(), request.getServerRequest(), request));
    if (follower != null
        && reply.getResult() == AppendEntriesReplyProto.AppendResult.INCONSISTENCY
        && reply.getNextIndex() <= follower.getMatchIndex()) {
      // The follower lost entries that it had acknowledged. Ratis never resends those, and this
      // is its only setter that can lower the match index.
      follower.setSnapshotIndex(RaftLog.INVALID_LOG_INDEX);
    }
    return reply;
  }

  @Override
  public InstallSnapshotReplyProto installSnapshot(InstallSnapshotRequestProto request)
      throws IOException {
    if (request.getSnapshotChunk().getRequestIndex() == 0 && !stateMachine.isSnapshotIntact()) {
      throw new IllegalStateException("the latest snapshot is damaged");
    }
    return InstallSnapshotReplyProto.parseFrom(
        callPeer(INSTALL_SNAPSHOT, request.getLeaderTerm(), request.getServerRequest(), request));
  }

  @Override
  public StartLeaderElectionReplyProto startLeaderElection(StartLeaderElectionRequestProto request)
      throws IOException {
    throw new IOException("the catalog does not transfer leadership");
  }

  private byte[] callPeer(
      RpcMethod<Envelope, Reply> method, long term, RaftRpcRequestProto header, MessageLite message)
      throws IOException {
    fences.checkTerm(term);
    NodeAddress peer = RaftSettings.toAddress(RaftPeerId.valueOf(header.getReplyId()));
    CompletableFuture<Reply> call =
        rpc.call(
            peer,
            method,
            new Envelope(
                message.toByteArray(),
                markedPosition.get(),
                EntryId.of(stateMachine.getAppliedLog().state())),
            CALL_TIMEOUT);
    boolean isVote = method.equals(REQUEST_VOTE);
    if (isVote) {
      Stopwatch latency = Stopwatch.createStarted();
      var _ = call.thenRun(() -> backoff.recordVote(latency.elapsed()));
    }
    try {
      while (true) {
        try {
          Reply reply = call.get(LIVENESS_CHECK_MILLIS, TimeUnit.MILLISECONDS);
          fences.checkReply(term, reply.fenceTokens());
          return reply.message();
        } catch (TimeoutException _) {
          boolean responsive = rpc.getSilenceNanos(peer) < backoff.getMaxPingSilence().toNanos();
          // While Ratis waits for a paused voter, it also withholds its vote from other candidates.
          if (!responsive && isVote) {
            throw new IOException("catalog member " + peer + " does not answer pings");
          }
          // Ratis sends no heartbeat during an append, so a slow fsync would depose the leader.
          FollowerInfo follower = findFollower(header);
          if (follower != null && responsive) {
            follower.updateLastRpcResponseTime();
          }
        }
      }
    } catch (ExecutionException failure) {
      if (method.equals(INSTALL_SNAPSHOT)) {
        delaySnapshotRetry();
      }
      throw new IOException(failure.getCause());
    } catch (InterruptedException _) {
      if (!isVote) {
        call.cancel(false);
      }
      Thread.currentThread().interrupt();
      throw new InterruptedIOException(method.name() + " to " + peer + " was interrupted");
    }
  }

  /**
   * Writes a new snapshot if the latest one is unreadable, which Ratis reports as an illegal state.
   */
  @Override
  public void handleException(RaftPeerId peerId, Exception failure, boolean reconnect) {
    if (failure instanceof IllegalStateException) {
      var _ =
          requireNonNull(server)
              .snapshotManagementAsync(
                  SnapshotManagementRequest.newCreate(
                      ClientId.randomId(),
                      RaftSettings.toPeer(self).getId(),
                      logId.toGroupId(),
                      0,
                      CALL_TIMEOUT.toMillis(),
                      1));
      delaySnapshotRetry();
    }
  }

  /** Ratis retries a failed snapshot transfer in a loop without any delay. */
  private static void delaySnapshotRetry() {
    LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(500));
  }

  private @Nullable FollowerInfo findFollower(RaftRpcRequestProto header) {
    return followers.get(RaftPeerId.valueOf(header.getReplyId()));
  }

  @Override
  public LogAppender newLogAppender(
      RaftServer.Division division, LeaderState state, FollowerInfo follower) {
    followers.put(follower.getId(), follower);
    return DetachedAppender.wrapAppender(
        LogAppender.newLogAppenderDefault(division, state, follower));
  }

  @Override
  public RaftServerRpc newRaftServerRpc(RaftServer server) {
    this.server = server;
    return this;
  }

  @Override
  public RpcType getRpcType() {
    return new ClusterRpcType();
  }

  @Override
  public InetSocketAddress getInetSocketAddress() {
    return new InetSocketAddress(InetAddress.getLoopbackAddress(), self.port()); // Only logged.
  }

  // The catalog node owns the sockets, and a peer's ID is its address.

  @Override
  public void start() {}

  @Override
  public void addRaftPeers(Collection<RaftPeer> peers) {}

  @Override
  public void close() {}
}
