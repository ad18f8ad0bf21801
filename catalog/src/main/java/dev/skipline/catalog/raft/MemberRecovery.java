package dev.skipline.catalog.raft;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Stopwatch;
import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import dev.skipline.catalog.raft.MemberStatus.FoundingRequest;
import dev.skipline.catalog.raft.MemberStatus.Restarts;
import dev.skipline.catalog.raft.MemberStatus.StatusRequest;
import dev.skipline.core.error.SqlException;
import dev.skipline.rpc.NodeAddress;
import dev.skipline.rpc.NodeConfig;
import dev.skipline.rpc.RpcClient;
import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;
import org.apache.ratis.server.protocol.TermIndex;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Polls the other members and executes each {@link RecoveryStep}. Confined to the supervisor,
 * except for {@link #replaceMovedLogs}.
 */
final class MemberRecovery {
  private static final Logger LOGGER = LoggerFactory.getLogger(MemberRecovery.class);
  private static final Duration FOUNDING_TIMEOUT = Duration.ofMinutes(1);
  private static final Duration LOG_INTERVAL = Duration.ofSeconds(10);

  /** How long the members have to resume or join a log before a new one is founded. */
  private static final Duration FOUNDING_DELAY = Duration.ofSeconds(2);

  private final NodeConfig config;
  private final RpcClient rpc;
  private final RaftSupervisor supervisor;
  private final Stopwatch sinceFoundingPlan = Stopwatch.createUnstarted();
  private final Stopwatch sinceLogMessage = Stopwatch.createStarted();
  private volatile boolean isExcluded;

  MemberRecovery(NodeConfig config, RpcClient rpc, RaftSupervisor supervisor) {
    this.config = config;
    this.rpc = rpc;
    this.supervisor = supervisor;
  }

  void runStep(RaftMember member) throws IOException {
    boolean hasFloor = member.getTransport().findFloor() != null;
    if (hasFloor && member.hasLeader()) {
      sinceFoundingPlan.reset();
      sinceLogMessage.reset().start();
      joinSuccessors(member);
      return;
    }
    Set<NodeAddress> asked = new HashSet<>();
    var request =
        new StatusRequest(
            hasFloor ? Restarts.NONE : Restarts.ONE,
            Set.of(),
            new MemberStatus.Caller(config.address(), member.getStatus()));
    Map<NodeAddress, MemberStatus> statuses =
        collectStatuses(member, config.catalogMembers(), request, asked);
    RecoveryStep step = chooseStep(statuses, hasFloor);
    if (!(step instanceof RecoveryStep.FoundLog)) {
      sinceFoundingPlan.reset();
    }
    MemberStatus own = requireNonNull(statuses.get(config.address()));
    switch (step) {
      case RecoveryStep.Resume _ -> resumeMember(member, statuses);
      case RecoveryStep.JoinLog(LogId logId, List<NodeAddress> members) ->
          supervisor.switchLog(own.runId(), own.getLastEntry(), logId, false, members);
      case RecoveryStep.FoundLog founding -> {
        if (!sinceFoundingPlan.isRunning()) {
          sinceFoundingPlan.start();
        }
        if (founding.isUrgent() || sinceFoundingPlan.elapsed().compareTo(FOUNDING_DELAY) > 0) {
          sinceFoundingPlan.reset();
          MemberStatus source = requireNonNull(statuses.get(founding.founders().getFirst()));
          foundLog(founding, statuses, source.getLastEntry());
        }
      }
      case RecoveryStep.Wait _ -> reportWait(statuses, Sets.difference(asked, statuses.keySet()));
    }
  }

  /**
   * Returns whether this member has waited beside a leader of another log that does not list it.
   */
  boolean isExcluded() {
    return isExcluded;
  }

  private void joinSuccessors(RaftMember leader) throws IOException {
    List<List<NodeAddress>> memberSets = leader.takeSuccessors();
    if (memberSets.isEmpty()) {
      return;
    }
    Map<NodeAddress, MemberStatus> statuses =
        collectStatuses(
            leader,
            memberSets.stream().flatMap(List::stream).toList(),
            StatusRequest.POLL,
            new HashSet<>());
    if (RecoveryStep.chooseStepOfOutdatedLeader(config.address(), statuses, memberSets)
        instanceof RecoveryStep.JoinLog(LogId logId, List<NodeAddress> members)) {
      supervisor.replaceOutdatedLog(requireNonNull(statuses.get(config.address())), logId, members);
    }
  }

  private void reportWait(Map<NodeAddress, MemberStatus> statuses, Set<NodeAddress> absent) {
    LogId ownId = requireNonNull(statuses.get(config.address())).logId();
    Map<NodeAddress, MemberStatus> otherLogs =
        Maps.filterValues(statuses, status -> !status.isEmpty() && !status.logId().equals(ownId));
    isExcluded |=
        otherLogs.values().stream()
            .anyMatch(status ->
                status.hasLeader()
                    && status.isCaughtUp()
                    && !status.listVoters().contains(config.address()));
    if (sinceLogMessage.elapsed().compareTo(LOG_INTERVAL) > 0) {
      sinceLogMessage.reset().start();
      LOGGER.warn(
          "No catalog leader; waiting to hear from the members {}. Check that --catalog {} lists the current members",
          absent,
          config.catalogMembers());
      if (new MovedMembers(config.catalogMembers(), statuses).hasMoved()) {
        LOGGER.warn(
            "If the members have moved to new addresses, and none runs at its old one, start the storage nodes with the new --catalog and run `skipline admin restore`");
      }
      if (!otherLogs.isEmpty()) {
        LOGGER.warn(
            "This member keeps its Raft log {}, but these have other logs and members: {}. Stop any removed member, and empty the directory of one whose log is obsolete",
            ownId,
            Maps.transformValues(otherLogs, MemberStatus::listVoters));
      }
    }
  }

  private RecoveryStep chooseStep(Map<NodeAddress, MemberStatus> statuses, boolean hasFloor) {
    return RecoveryStep.chooseStep(config.address(), statuses, config.catalogMembers(), hasFloor);
  }

  /** Asks {@code members}, and every member that an answer names. */
  private Map<NodeAddress, MemberStatus> collectStatuses(
      RaftMember member, List<NodeAddress> members, StatusRequest request, Set<NodeAddress> asked) {
    Map<NodeAddress, MemberStatus> statuses = new HashMap<>();
    statuses.put(config.address(), member.getStatus());
    asked.add(config.address());
    while (true) {
      Set<NodeAddress> unasked = new HashSet<>(members);
      statuses.values().forEach(status -> unasked.addAll(status.listVoters()));
      unasked.removeAll(asked);
      if (!asked.addAll(unasked)) {
        return statuses;
      }
      statuses.putAll(MemberStatus.fetchStatuses(rpc, unasked, request));
    }
  }

  /** Asks the members that answered again, to leave a token and to report other restarts. */
  private void resumeMember(RaftMember member, Map<NodeAddress, MemberStatus> statuses) {
    boolean hasOtherRestart = RecoveryStep.hasOtherRestart(config.address(), statuses);
    MemberStatus own = requireNonNull(statuses.remove(config.address()));
    List<MemberStatus> peers =
        statuses.values().stream().filter(status -> status.logId().equals(own.logId())).toList();
    List<NodeAddress> voters =
        RecoveryFloor.findNewestStatus(own, peers).listVoters().stream()
            .filter(voter -> !voter.equals(config.address()))
            .toList();
    boolean hasHeardAll = true;
    for (NodeAddress voter : voters) {
      MemberStatus status = statuses.get(voter);
      hasHeardAll &= status != null && status.logId().equals(own.logId());
    }
    var request =
        new StatusRequest(
            hasOtherRestart ? Restarts.SEVERAL : Restarts.ONE,
            hasHeardAll ? Set.of() : Set.of(ThreadLocalRandom.current().nextLong()));
    Map<NodeAddress, MemberStatus> fenced =
        MemberStatus.fetchStatuses(rpc, statuses.keySet(), request);
    // A member that took the token but did not answer is neither heard from nor fenced. A restart
    // between the two rounds was not reported to the leader.
    if (fenced.size() == statuses.size()
        && (hasOtherRestart || !RecoveryStep.hasOtherRestart(config.address(), fenced))) {
      fenced.put(config.address(), own);
      if (chooseStep(fenced, false) instanceof RecoveryStep.Resume(RecoveryFloor floor)) {
        fenced.values().forEach(status -> member.addFenceTokens(status.fenceTokens()));
        member.getTransport().setFloor(floor);
        LOGGER.info("Catalog member {} joins log {} at {}", config.address(), own.logId(), floor);
      }
    }
  }

  /** Has the configured members set their logs aside for an empty one, if they have moved. */
  void replaceMovedLogs(RaftMember member, boolean hasStorageNodes) throws IOException {
    List<NodeAddress> members = config.catalogMembers();
    Map<NodeAddress, MemberStatus> statuses =
        collectStatuses(member, members, StatusRequest.POLL, new HashSet<>());
    MovedMembers moved = new MovedMembers(members, statuses);
    if (moved.hasMoved()) {
      moved.checkRestorable(hasStorageNodes);
      var founding = new RecoveryStep.FoundLog(members, Set.copyOf(members), true);
      foundLog(founding, statuses, TermIndex.INITIAL_VALUE);
    }
  }

  /**
   * The source goes first, so that no member waits for entries that are not in the new log.
   *
   * @param lastEntry the end of the log that the new one continues
   */
  private void foundLog(
      RecoveryStep.FoundLog founding, Map<NodeAddress, MemberStatus> statuses, TermIndex lastEntry)
      throws IOException {
    List<NodeAddress> founders = founding.founders();
    long term = statuses.values().stream().mapToLong(MemberStatus::term).max().orElseThrow();
    long generation =
        statuses.values().stream()
            .mapToLong(status -> status.logId().generation() + 1)
            .reduce(System.currentTimeMillis(), Math::max);
    LogId logId = RaftSupervisor.createLogId(generation);
    try {
      for (NodeAddress founder : founders) {
        MemberStatus status = requireNonNull(statuses.get(founder));
        var request =
            new FoundingRequest(
                status.runId(),
                status.lastLogTerm(),
                status.lastLogIndex(),
                logId,
                !founding.discarding().contains(founder),
                founders,
                term,
                lastEntry.getTerm(),
                lastEntry.getIndex());
        if (founder.equals(config.address())) {
          supervisor.foundLog(request);
        } else {
          rpc.callBlocking(founder, MemberStatus.FOUND_LOG, request, FOUNDING_TIMEOUT);
        }
      }
      LOGGER.info("The members {} have founded the Raft log {}", founders, logId);
    } catch (SqlException failure) {
      LOGGER.info("Cannot found a Raft log: {}", failure.getMessage());
    }
  }
}
