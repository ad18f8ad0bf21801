package dev.skipline.catalog.raft;

import static dev.skipline.catalog.raft.MemberStatus.LOG_ORDER;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.Maps;
import dev.skipline.rpc.NodeAddress;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** What a member that has restarted, or has no leader, does next; see docs/catalog-protocol.md. */
public sealed interface RecoveryStep {
  record Wait() implements RecoveryStep {}

  /** Takes part in the member's own log again. */
  record Resume(RecoveryFloor floor) implements RecoveryStep {}

  /** Sets the member's log aside, and recovers in the majority's log as with an empty disk. */
  record JoinLog(LogId logId, List<NodeAddress> members) implements RecoveryStep {}

  /**
   * Moves a majority to a new log ID. Every member must have answered, since an absent one may have
   * the only copy of an entry.
   *
   * @param founders the first one's log is continued
   * @param discarding the founders that set their entries aside
   * @param isUrgent whether waiting cannot help
   */
  record FoundLog(List<NodeAddress> founders, Set<NodeAddress> discarding, boolean isUrgent)
      implements RecoveryStep {}

  /**
   * Chooses the step of member {@code self}.
   *
   * @param statuses of {@code self} and the members that have just answered
   * @param configuredMembers the member's {@code --catalog} option, which may be outdated
   */
  static RecoveryStep chooseStep(
      NodeAddress self,
      Map<NodeAddress, MemberStatus> statuses,
      List<NodeAddress> configuredMembers,
      boolean hasFloor) {
    MemberStatus own = requireNonNull(statuses.get(self));
    Map<NodeAddress, MemberStatus> peers = new HashMap<>(filterByLog(statuses, own.logId()));
    peers.remove(self);
    boolean isLed = own.hasLeader() || peers.values().stream().anyMatch(MemberStatus::hasLeader);
    // A stored membership may be outdated too, and a single member confirms its own.
    boolean isTrusted = isLed || own.isEmpty() || hasMajority(configuredMembers, statuses.keySet());
    RecoveryFloor floor = hasFloor || !isTrusted ? null : RecoveryFloor.findFloor(self, own, peers);
    // An empty member may have joined a single member's old log, and confirms nothing.
    if (floor != null
        && peers.values().stream()
            .anyMatch(peer -> !peer.isEmpty() || !own.listVoters().equals(List.of(self)))) {
      return new Resume(floor);
    }
    MemberStatus remaining = findRemainingMember(statuses);
    if (remaining != null) {
      if (remaining.logId().equals(own.logId())) {
        return floor != null ? new Resume(floor) : new Wait();
      }
      return remaining.hasLeader()
          ? new JoinLog(remaining.logId(), remaining.listVoters())
          : new Wait();
    }
    MemberStatus majorityLog = isLed ? null : findMajorityLog(own, statuses, configuredMembers);
    if (majorityLog != null) {
      return new JoinLog(majorityLog.logId(), majorityLog.listVoters());
    }
    if (floor != null
        && statuses.values().stream().noneMatch(other -> contradicts(other, own, self))) {
      return new Resume(floor);
    }
    return isTrusted ? planFounding(self, statuses) : new Wait();
  }

  /**
   * Returns the membership that a member assumes until it has entries of the log that it joins.
   * With an outdated option that names it alone, it would elect itself in that log.
   */
  static List<NodeAddress> listInitialMembers(
      List<NodeAddress> configuredMembers, Collection<NodeAddress> logMembers) {
    return configuredMembers.size() > 1
        ? configuredMembers
        : Stream.concat(configuredMembers.stream(), logMembers.stream()).distinct().toList();
  }

  /** Returns whether another voter may have lost entries too, which the floor does not cover. */
  static boolean hasOtherRestart(NodeAddress self, Map<NodeAddress, MemberStatus> statuses) {
    return statuses.values().stream()
        .flatMap(status -> status.listVoters().stream())
        .filter(voter -> !voter.equals(self))
        .map(statuses::get)
        .anyMatch(status -> status != null && !status.isCaughtUp());
  }

  /**
   * Returns the single member that has completed the removal of the others, or null. It takes a new
   * log ID at each start, and {@code LOG_ORDER} would prefer the logs of the removed members.
   */
  private static @Nullable MemberStatus findRemainingMember(
      Map<NodeAddress, MemberStatus> statuses) {
    for (var member : statuses.entrySet()) {
      MemberStatus status = member.getValue();
      if (status.listVoters().equals(List.of(member.getKey()))
          && continuesOtherLogs(status, statuses.values())) {
        return status;
      }
    }
    return null;
  }

  /**
   * Returns whether no log of another ID has a leader, and the newest of them ends no later than
   * {@code own}, during or after the change to the members of {@code own}.
   */
  private static boolean continuesOtherLogs(MemberStatus own, Collection<MemberStatus> statuses) {
    List<MemberStatus> others =
        statuses.stream()
            .filter(other -> !other.isEmpty() && !other.logId().equals(own.logId()))
            .toList();
    if (others.isEmpty() || others.stream().anyMatch(MemberStatus::hasLeader)) {
      return false;
    }
    MemberStatus newest = RecoveryFloor.findNewestStatus(others.getFirst(), others);
    return newest.voterSets().getFirst().equals(own.listVoters())
        && newest.lastLogTerm() <= own.lastLogTerm()
        && newest.lastLogIndex() <= own.lastLogIndex();
  }

  /** Returns whether {@code other} has a log in which {@code self} is not the only member. */
  private static boolean contradicts(MemberStatus other, MemberStatus own, NodeAddress self) {
    return !other.isEmpty()
        && !other.logId().equals(own.logId())
        && other.listVoters().contains(self);
  }

  /**
   * Returns a member of another log that has a majority both of its own members and of this
   * member's.
   */
  private static @Nullable MemberStatus findMajorityLog(
      MemberStatus own, Map<NodeAddress, MemberStatus> statuses, List<NodeAddress> configured) {
    return statuses.values().stream()
        .filter(other -> !other.logId().equals(own.logId()))
        .filter(other -> {
          Map<NodeAddress, MemberStatus> group = filterByLog(statuses, other.logId());
          MemberStatus newest = RecoveryFloor.findNewestStatus(other, group.values());
          return hasMajorities(newest, group.keySet())
              && isSuperseded(own, newest, group)
              && (own.isEmpty()
                  || hasMajorities(own, group.keySet())
                  || hasMajority(configured, group.keySet()));
        })
        .max(
            Comparator.comparing(MemberStatus::hasLeader)
                .thenComparingLong(other -> other.logId().generation())
                .thenComparingLong(other -> other.logId().nonce())
                .thenComparing(MemberStatus::getLastEntry))
        .orElse(null);
  }

  /** Returns whether {@code own} can discard its log, given the {@code group} of another log ID. */
  private static boolean isSuperseded(
      MemberStatus own, MemberStatus newest, Map<NodeAddress, MemberStatus> group) {
    long generation = newest.logId().generation();
    // Only a rollback of most members lets such a log have a leader, and it would never catch up.
    boolean isAbandoned =
        group.values().stream().anyMatch(MemberStatus::hasLeader)
            && (own.getEntryGeneration() > generation || own.logId().generation() == generation);
    return own.isEmpty()
        || isAbandoned
        || hasMajorities(
            newest, Maps.filterValues(group, other -> LOG_ORDER.compare(other, own) >= 0).keySet());
  }

  private static RecoveryStep planFounding(
      NodeAddress self, Map<NodeAddress, MemberStatus> statuses) {
    Comparator<NodeAddress> byAddress = Comparator.comparing(NodeAddress::toString);
    Comparator<Map.Entry<NodeAddress, MemberStatus>> byLog =
        Map.Entry.<NodeAddress, MemberStatus>comparingByValue(
                LOG_ORDER.thenComparingLong(status -> status.logId().generation()))
            .thenComparing(Map.Entry.comparingByKey(byAddress));
    Map.Entry<NodeAddress, MemberStatus> source = Collections.max(statuses.entrySet(), byLog);
    MemberStatus best = source.getValue();
    Map<NodeAddress, MemberStatus> voters = Maps.filterKeys(statuses, best.listVoters()::contains);
    Set<NodeAddress> membersInLog = filterByLog(voters, best.logId()).keySet();
    boolean isStuck =
        membersInLog.size() < voters.size()
            || !voters.values().stream().allMatch(MemberStatus::isCaughtUp);
    if (!isStuck
        || statuses.values().stream().anyMatch(MemberStatus::hasLeader)
        || voters.size() < best.listVoters().size()
        || !voters.values().stream()
            .allMatch(status -> status.isEmpty() || hasMajorities(status, statuses.keySet()))
        || !Collections.min(voters.keySet(), byAddress).equals(self)) {
      return new Wait();
    }
    Set<NodeAddress> founders = new LinkedHashSet<>(List.of(source.getKey()));
    Maps.filterValues(voters, status -> status.isEmpty() || status.sharesHistoryWith(best))
        .keySet()
        .stream()
        .sorted(byAddress)
        .forEach(founders::add);
    // As few logs as possible are discarded, the least first. The other members join later.
    Set<NodeAddress> discarding = new HashSet<>();
    for (var voter : voters.entrySet().stream().sorted(byLog).toList()) {
      if (!hasMajorities(best, founders) && founders.add(voter.getKey())) {
        discarding.add(voter.getKey());
      }
    }
    boolean hasEmptyOutsider =
        voters.values().stream()
            .anyMatch(status -> status.isEmpty() && !status.logId().equals(best.logId()));
    return new FoundLog(
        List.copyOf(founders), discarding, hasEmptyOutsider || !hasMajorities(best, membersInLog));
  }

  private static Map<NodeAddress, MemberStatus> filterByLog(
      Map<NodeAddress, MemberStatus> statuses, LogId logId) {
    return Maps.filterValues(statuses, status -> status.logId().equals(logId));
  }

  private static boolean hasMajorities(MemberStatus status, Set<NodeAddress> members) {
    return status.voterSets().stream().allMatch(voters -> hasMajority(voters, members));
  }

  private static boolean hasMajority(Collection<NodeAddress> voters, Set<NodeAddress> members) {
    return voters.stream().filter(members::contains).count() > voters.size() / 2;
  }
}
