package dev.skipline.catalog.marker;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.ForwardingList;
import com.google.common.collect.Maps;
import dev.skipline.catalog.TestCatalog;
import dev.skipline.catalog.marker.SimulatedGroup.Member;
import dev.skipline.catalog.raft.AppliedLog;
import dev.skipline.catalog.raft.LeaderLog;
import dev.skipline.catalog.raft.MemberStatus;
import dev.skipline.catalog.state.CatalogCommand;
import dev.skipline.catalog.state.CatalogEntry;
import dev.skipline.catalog.state.CatalogSnapshot;
import dev.skipline.catalog.state.CommandResult;
import dev.skipline.core.error.SqlException;
import dev.skipline.core.error.SqlState;
import dev.skipline.rpc.NodeAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.LongConsumer;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** One term of a member, with the real {@link MarkerWriter} and {@link HistoryVerifier}. */
final class SimulatedLeader implements LeaderLog {
  private record Waiter(
      CommandResult result, boolean isMemberChange, LongConsumer onAcknowledgement) {}

  final MarkerWriter writer;
  final HistoryVerifier history;
  private final CatalogSimulation simulation;
  private final SimulatedGroup group;
  private final Member member;
  private final List<Waiter> waiters = new ArrayList<>();

  SimulatedLeader(CatalogSimulation simulation, SimulatedGroup group, Member member) {
    this.simulation = simulation;
    this.group = group;
    this.member = member;
    writer = new MarkerWriter(this, simulation.network::callLater, simulation.network::schedule);
    history =
        new HistoryVerifier(
            this,
            simulation.network::callNow,
            writer,
            member.announcements,
            new CatalogCommand.Initialize(
                "cluster-" + simulation.createId(),
                TestCatalog.ADMINISTRATOR,
                simulation.getReplicaCount()),
            // The operator may change an option without a restart.
            new ForwardingList<>() {
              @Override
              protected List<NodeAddress> delegate() {
                return member.configuredMembers;
              }
            });
  }

  /** Commits {@code command}, and passes its value on once it is marked, unless it was rejected. */
  CommandResult submitCommand(CatalogCommand command, LongConsumer onAcknowledgement) {
    history.checkVerified();
    CommandResult result = commitRequest(command);
    if (result.errorState() == null) {
      waiters.add(new Waiter(result, false, onAcknowledgement));
    }
    writer.advanceMarkers();
    return result;
  }

  void acknowledgeRequests() {
    for (Waiter waiter : List.copyOf(waiters)) {
      if (writer.isMarked(waiter.result())
          && (!waiter.isMemberChange() || writer.isMemberListStored(waiter.result().position()))) {
        waiters.remove(waiter);
        waiter.onAcknowledgement().accept(waiter.result().value());
      }
    }
  }

  /** Follows {@code CatalogLeader.setMembers}; the change may stop at the joint configuration. */
  void setMembers(List<NodeAddress> members, Runnable onCompletion) {
    history.checkMemberChange(members);
    waiters.add(
        new Waiter(
            writer.announceMembers(members),
            true,
            _ -> {
              try {
                if (getVoterSets().size() == 1
                    && members.stream()
                        .allMatch(other -> group.getMember(other).canFollow(member))) {
                  commitChange(
                      UnaryOperator.identity(), List.of(members, getVoterSets().getFirst()));
                  onCompletion.run();
                }
              } finally {
                writer.endMemberChange();
              }
            }));
  }

  void sendHeartbeats() {
    if (getVoterSets().size() > 1) {
      commitChange(UnaryOperator.identity(), List.of(getVoterSets().getFirst()));
    }
    if (!group.replicateEntries(member) || !member.hasVoter(member.address)) {
      member.leader = null;
    }
  }

  private CommandResult commitRequest(CatalogCommand command) {
    CatalogEntry entry = new CatalogEntry("request-" + simulation.createId(), 0, command);
    commitChange(log -> log.applyEntry(entry, 0), null);
    return requireNonNull(getState().findResult(entry.requestId()));
  }

  private void commitChange(
      UnaryOperator<AppliedLog> change, @Nullable List<List<NodeAddress>> voterSets) {
    checkCurrent();
    member.appendEntry(member.disk.term(), change, voterSets);
    group.replicateEntries(member);
    checkCurrent();
  }

  private void checkCurrent() {
    if (!equals(member.leader)) {
      throw new SqlException(SqlState.CLUSTER_UNAVAILABLE, "the leader has stepped down");
    }
  }

  @Override
  public AppliedLog getAppliedLog() {
    checkCurrent();
    return member.getAppliedLog();
  }

  @Override
  public long commitCommand(CatalogCommand command) {
    if (simulation.oldRule == OldRule.UNANNOUNCED_HOLDER_CHANGE
        && command instanceof CatalogCommand.SetRecoveryInfo(var recovery)
        && recovery.holderSets().size() > 1) {
      return commitCommand(
          new CatalogCommand.SetRecoveryInfo(
              recovery.withHolderSets(List.of(recovery.holderSets().getLast()))));
    }
    return commitRequest(command).getValueOrThrow();
  }

  @Override
  public void replaceState(CatalogSnapshot snapshot) {
    AppliedLog replacement = AppliedLog.of(snapshot.toState());
    commitChange(_ -> replacement, null);
  }

  @Override
  public long getMarkedPosition() {
    return member.markedPosition;
  }

  @Override
  public void setMarkedPosition(long position) {
    checkCurrent();
    member.markedPosition = position;
  }

  @Override
  public void advanceMarkedPosition(long position) {
    if (member.markedPosition != UNVERIFIED) {
      member.markedPosition = Math.max(member.markedPosition, position);
    }
  }

  @Override
  public List<List<NodeAddress>> getVoterSets() {
    return member.getVoterSets();
  }

  @Override
  public boolean isStoredOnAllMembers() {
    return simulation.profile.allowsMinorityHolderChange(getVoterSets().getFirst().size())
        && group.members.stream()
            .filter(other -> member.hasVoter(other.address))
            .allMatch(other ->
                other.canFollow(member) && other.getLastEntry().equals(member.getLastEntry()));
  }

  @Override
  public Map<NodeAddress, MemberStatus> fetchStatusesInLog(List<NodeAddress> members) {
    return simulation.oldRule == OldRule.TRUSTED_STORED_MEMBERS
        ? Maps.toMap(members, _ -> member.getStatus())
        : members.stream()
            .map(group::getMember)
            .filter(other -> other.isReachable() && other.disk.logId().equals(member.disk.logId()))
            .collect(Collectors.toMap(other -> other.address, other -> other.getStatus()));
  }

  @Override
  public List<NodeAddress> listNonVoters(List<NodeAddress> addresses) {
    return addresses.stream().filter(address -> !member.hasVoter(address)).toList();
  }

  @Override
  public Map<NodeAddress, List<NodeAddress>> findGreaterLogs() {
    return member.callers.findGreaterLogs(member.getStatus());
  }

  /** The model has no delay, so a schedule that depends on a call makes it first. */
  @Override
  public boolean isDiscoveryComplete() {
    return true;
  }

  @Override
  public void reportSuccessors(List<List<NodeAddress>> memberSets) {
    member.successors = memberSets;
  }
}
