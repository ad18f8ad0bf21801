package dev.skipline.catalog;

import static java.util.Objects.requireNonNull;

import com.google.common.util.concurrent.Uninterruptibles;
import dev.skipline.catalog.CatalogProtocol.LeaderUpdate;
import dev.skipline.catalog.CatalogProtocol.ReadRequest;
import dev.skipline.catalog.CatalogProtocol.ReadResponse;
import dev.skipline.catalog.raft.LogId;
import dev.skipline.catalog.raft.StateIdentity;
import dev.skipline.catalog.state.CatalogCommand;
import dev.skipline.catalog.state.CommandResult;
import dev.skipline.core.error.SqlException;
import dev.skipline.core.error.SqlState;
import dev.skipline.rpc.Empty;
import dev.skipline.rpc.NodeAddress;
import dev.skipline.rpc.ProtocolVersion;
import dev.skipline.rpc.RpcClient;
import dev.skipline.rpc.RpcMethod;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;

/**
 * Finds and calls the catalog leader. Thread-safe.
 *
 * <p>The caller, not the leader, confirms a read's quorum: it asks the leader and enough followers
 * at once. If a majority reports the leader's log and no later term, no later leader had been
 * elected when the read began. That takes one round trip and no clock.
 */
public final class CatalogConnection {
  /** A leader's answer that a quorum has confirmed. */
  public record ConfirmedRead(NodeAddress leader, LeaderUpdate update) {}

  /** The members that confirmed the last read. The next read asks only these at first. */
  private record Quorum(NodeAddress leader, Set<NodeAddress> members) {}

  /** The log and voters of the last confirmed read of entries, and when that read began. */
  private record LeaderAnswer(LogId logId, List<List<NodeAddress>> voterSets, long startNanos) {}

  private sealed interface Event {}

  /** A {@link LeaderlessRead} has succeeded. */
  private record StateIsCurrent() implements Event {}

  private record Reply(
      NodeAddress address, @Nullable ReadResponse response, @Nullable Throwable failure)
      implements Event {}

  /** How many retry intervals a call may take before the leader is looked up again. */
  private static final int LEADER_CHECK_INTERVALS = 8;

  private static final Duration PREPARATION_TIMEOUT = Duration.ofSeconds(15);

  private final RpcClient rpc;
  private final Duration retryInterval;
  private final Set<NodeAddress> knownMembers = ConcurrentHashMap.newKeySet();
  private volatile @Nullable Quorum lastQuorum;
  private volatile @Nullable LeaderAnswer lastAnswer;
  private volatile List<NodeAddress> lastMembers;

  /** While no leader answers, every member is asked once per {@code retryInterval}. */
  public CatalogConnection(RpcClient rpc, List<NodeAddress> members, Duration retryInterval) {
    this.rpc = rpc;
    this.retryInterval = retryInterval;
    knownMembers.addAll(members);
    lastMembers = List.copyOf(members);
  }

  /** Call it periodically, so that a failover does not begin with a handshake from every node. */
  public void connectToAllMembers() {
    knownMembers.forEach(rpc::openConnection);
  }

  /** Shows each follower that the caller reaches it, which decides who should lead. */
  void callFollowers(ReadRequest request, Duration timeout) {
    Quorum quorum = lastQuorum;
    for (NodeAddress member : knownMembers) {
      if (quorum != null && !quorum.members().contains(member)) {
        var _ = rpc.call(member, CatalogProtocol.READ, request, timeout);
      }
    }
  }

  /** {@code members} are all those that a verified leader lists. */
  public void addKnownMembers(List<NodeAddress> members) {
    knownMembers.addAll(members);
    lastMembers = members;
  }

  /** Returns the members that a verified leader last listed, or else the configured ones. */
  public List<NodeAddress> getLastMembers() {
    return lastMembers;
  }

  public List<NodeAddress> listKnownMembers() {
    return List.copyOf(knownMembers);
  }

  public ConfirmedRead findLeader(Duration timeout) {
    return readConfirmed(ReadRequest.LEADER_ONLY, System.nanoTime() + timeout.toNanos(), () -> {});
  }

  /**
   * Commits {@code command} exactly once and returns its result's value, or throws its rejection.
   */
  public long submitCommand(CatalogCommand command, Duration timeout) {
    var request =
        new CatalogProtocol.SubmitRequest(
            UUID.randomUUID().toString(), command, ProtocolVersion.LATEST);
    CommandResult result;
    try {
      AtomicBoolean wasResent = new AtomicBoolean();
      result = callLeader(CatalogProtocol.SUBMIT, request, timeout, () -> wasResent.set(true));
      if (wasResent.get() && result.errorState() == SqlState.DISK_FULL) {
        // This refusal is not logged, so an earlier copy of the request may still commit.
        throw new SqlException(SqlState.DISK_FULL, String.valueOf(result.errorMessage()));
      }
    } catch (SqlException failure) {
      // A rejection arrives as a result. Any failure but that of the size check may follow the
      // append.
      if (failure.getState() == SqlState.PROGRAM_LIMIT_EXCEEDED) {
        throw failure;
      }
      throw new SqlException(
          SqlState.STATEMENT_COMPLETION_UNKNOWN,
          "the change may or may not have been committed: " + failure.getMessage(),
          failure);
    }
    return result.getValueOrThrow();
  }

  /** Returns the load version of the restored catalog, whose members may have moved. */
  public long restoreCatalog(CatalogProtocol.RestoreRequest request, Duration timeout) {
    for (NodeAddress member : List.copyOf(knownMembers)) {
      try {
        rpc.callBlocking(
            member, CatalogProtocol.PREPARE_RESTORE, Empty.INSTANCE, PREPARATION_TIMEOUT);
        break;
      } catch (SqlException failure) {
        // A member that is down, or of an earlier release, does not prevent an ordinary restore.
        if (failure.getState() == SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE) {
          throw failure;
        }
      }
    }
    return callLeader(CatalogProtocol.RESTORE, request, timeout);
  }

  /** Calls an idempotent method on the leader, following it through failovers. */
  public <Q, R> R callLeader(RpcMethod<Q, R> method, Q request, Duration timeout) {
    return callLeader(method, request, timeout, () -> {});
  }

  private <Q, R> R callLeader(
      RpcMethod<Q, R> method, Q request, Duration timeout, Runnable onResend) {
    long deadlineNanos = System.nanoTime() + timeout.toNanos();
    Quorum quorum = lastQuorum;
    Runnable checkCancellation = new CancellationTimeout()::checkTimeout;
    NodeAddress leader =
        quorum != null
            ? quorum.leader()
            : readConfirmed(ReadRequest.LEADER_ONLY, deadlineNanos, checkCancellation).leader();
    CompletableFuture<R> call = rpc.call(leader, method, request, timeout);
    try {
      while (true) {
        boolean failed = false;
        try {
          return requireNonNull(
              Uninterruptibles.getUninterruptibly(
                  call, retryInterval.multipliedBy(LEADER_CHECK_INTERVALS)));
        } catch (ExecutionException failure) {
          SqlException error = SqlException.from(failure);
          if (error.getState() != SqlState.CLUSTER_UNAVAILABLE
              || System.nanoTime() - deadlineNanos > 0) {
            throw error;
          }
          failed = true;
          Uninterruptibles.sleepUninterruptibly(retryInterval);
        } catch (TimeoutException _) {
          // The leader may be slow, paused or cut off; a quorum read tells which.
        }
        NodeAddress current =
            readConfirmed(ReadRequest.LEADER_ONLY, deadlineNanos, checkCancellation).leader();
        if (failed || !current.equals(leader)) {
          call.cancel(false);
          onResend.run();
          leader = current;
          Duration remaining = Duration.ofNanos(Math.max(0, deadlineNanos - System.nanoTime()));
          call = rpc.call(leader, method, request, remaining.plus(retryInterval));
        }
      }
    } finally {
      call.cancel(false);
    }
  }

  /**
   * Reads the changes after the caller's state. Returns null if the leader is slow to answer, and a
   * majority confirms that there are none.
   */
  @Nullable LeaderUpdate readChanges(ReadRequest request, int featureLevel, long deadlineNanos) {
    ConfirmedRead read =
        runRead(
            new QuorumRead(request, featureLevel >= LeaderlessRead.FEATURE_LEVEL, deadlineNanos),
            () -> {});
    return read == null ? null : read.update();
  }

  private ConfirmedRead readConfirmed(
      ReadRequest request, long deadlineNanos, Runnable checkCancellation) {
    return requireNonNull(
        runRead(new QuorumRead(request, false, deadlineNanos), checkCancellation));
  }

  private static @Nullable ConfirmedRead runRead(QuorumRead read, Runnable checkCancellation) {
    try {
      return read.awaitConfirmation(checkCancellation);
    } catch (InterruptedException interruption) {
      Thread.currentThread().interrupt();
      throw new SqlException(
          SqlState.CLUSTER_UNAVAILABLE, "the catalog read was interrupted", interruption);
    } finally {
      read.cancelCalls();
    }
  }

  /**
   * One read. Every response was requested after the read began, so any of them may be combined.
   */
  private final class QuorumRead {
    private final ReadRequest request;
    private final long deadlineNanos;
    private final boolean allowsLeaderlessRead;
    private final long startNanos = System.nanoTime();
    private final BlockingQueue<Event> replies = new LinkedBlockingQueue<>();
    private final Map<NodeAddress, CompletableFuture<ReadResponse>> pendingCalls = new HashMap<>();
    private final Map<NodeAddress, ReadResponse> responses = new HashMap<>();
    private final Map<NodeAddress, String> problems = new LinkedHashMap<>();
    private @Nullable LeaderlessRead leaderlessRead;

    QuorumRead(ReadRequest request, boolean allowsLeaderlessRead, long deadlineNanos) {
      this.allowsLeaderlessRead = allowsLeaderlessRead;
      this.request = request;
      this.deadlineNanos = deadlineNanos;
    }

    /** Returns null after a {@link LeaderlessRead}. */
    @Nullable ConfirmedRead awaitConfirmation(Runnable checkCancellation)
        throws InterruptedException {
      Quorum quorum = lastQuorum;
      Set<NodeAddress> targets = quorum != null ? quorum.members() : knownMembers;
      do {
        checkCancellation.run();
        targets.forEach(address -> pendingCalls.computeIfAbsent(address, this::sendRequest));
        long retryNanos = System.nanoTime() + retryInterval.toNanos();
        Event event;
        while ((event = replies.poll(retryNanos - System.nanoTime(), TimeUnit.NANOSECONDS))
            != null) {
          if (!(event instanceof Reply reply)) {
            return null;
          }
          recordReply(reply);
          ConfirmedRead confirmed = findConfirmedRead();
          if (confirmed != null) {
            return confirmed;
          }
        }
        targets = knownMembers;
        continueLeaderlessRead();
      } while (System.nanoTime() - deadlineNanos < 0);
      pendingCalls
          .keySet()
          .forEach(address -> problems.putIfAbsent(address, address + " does not respond"));
      throw SqlException.of(
          SqlState.CLUSTER_UNAVAILABLE,
          "no catalog leader with a quorum is reachable: %s",
          String.join("; ", problems.values()));
    }

    private void continueLeaderlessRead() {
      LeaderAnswer answer = lastAnswer;
      if (!allowsLeaderlessRead
          || answer == null
          || answer.voterSets().size() > 1
          || System.nanoTime() - answer.startNanos()
              > LeaderlessRead.MAX_LEADER_SILENCE.toNanos()) {
        return;
      }
      if (leaderlessRead == null) {
        StateIdentity identity =
            new StateIdentity(
                answer.logId(),
                answer.voterSets().getFirst(),
                request.knownPosition(),
                request.knownRequestId());
        leaderlessRead = new LeaderlessRead(rpc, identity, () -> replies.add(new StateIsCurrent()));
      }
      leaderlessRead.askVoters();
    }

    void cancelCalls() {
      pendingCalls.values().forEach(call -> call.cancel(false));
      if (leaderlessRead != null) {
        leaderlessRead.close();
      }
    }

    private CompletableFuture<ReadResponse> sendRequest(NodeAddress address) {
      Duration timeout = retryInterval.plusNanos(Math.max(0, deadlineNanos - System.nanoTime()));
      CompletableFuture<ReadResponse> call =
          rpc.call(address, CatalogProtocol.READ, request, timeout);
      var _ =
          call.whenComplete(
              (response, failure) -> replies.add(new Reply(address, response, failure)));
      return call;
    }

    private void recordReply(Reply reply) {
      pendingCalls.remove(reply.address());
      ReadResponse response = reply.response();
      if (response != null) {
        responses.put(reply.address(), response);
        knownMembers.addAll(response.peers());
        problems.remove(reply.address());
      } else {
        problems.put(
            reply.address(), SqlException.from(requireNonNull(reply.failure())).getMessage());
      }
    }

    private @Nullable ConfirmedRead findConfirmedRead() {
      for (Map.Entry<NodeAddress, ReadResponse> candidate : responses.entrySet()) {
        LeaderUpdate update = candidate.getValue().update();
        if (update == null) {
          continue;
        }
        update.voterSets().forEach(knownMembers::addAll);
        if (update.voterSets().stream()
            .allMatch(voters -> hasMajority(voters, candidate.getValue()))) {
          lastQuorum = new Quorum(candidate.getKey(), selectQuorum(candidate.getKey(), update));
          if (request.lease() != null) {
            lastAnswer =
                new LeaderAnswer(candidate.getValue().logId(), update.voterSets(), startNanos);
          }
          return new ConfirmedRead(candidate.getKey(), update);
        }
      }
      return null;
    }

    private boolean hasMajority(List<NodeAddress> voters, ReadResponse leader) {
      int confirmationCount = 0;
      for (NodeAddress voter : voters) {
        for (ReadResponse response : responses.values()) {
          if (response.member().equals(voter)
              && response.logId().equals(leader.logId())
              && response.term() <= leader.term()) {
            confirmationCount++;
            break;
          }
        }
      }
      return confirmationCount > voters.size() / 2;
    }

    private Set<NodeAddress> selectQuorum(NodeAddress leader, LeaderUpdate update) {
      Set<NodeAddress> members = new HashSet<>(Set.of(leader));
      List<NodeAddress> voters = update.voterSets().getFirst();
      responses.forEach((address, response) -> {
        if (members.size() <= voters.size() / 2 && voters.contains(response.member())) {
          members.add(address);
        }
      });
      return members;
    }
  }
}
