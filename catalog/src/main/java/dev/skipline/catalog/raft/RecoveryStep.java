package dev.skipline.catalog.raft;

import static dev.skipline.catalog.raft.MemberStatus.COMMAND_ORDER;
import static dev.skipline.catalog.raft.MemberStatus.LOG_ORDER;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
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
import java.util.function.BiPredicate;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What a member that has restarted, or has no leader, does next; see
 * docs/internals/catalog-protocol.md.
 */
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
    RecoveryFloor floor = hasFloor ? null : RecoveryFloor.findFloor(self, own, peers);
    boolean hasHeardAll = statuses.keySet().containsAll(configuredMembers);
    if (own.listVoters().equals(List.of(self))) {
      // No other member can confirm this log, so every configured one must answer with no greater.
      // A copy that lists only this member is left to the markers: no other member could lead it.
      Predicate<MemberStatus> isGreater =
          other ->
              !other.listVoters().equals(List.of(self)) && COMMAND_ORDER.compare(other, own) > 0;
      if (statuses.values().stream().noneMatch(isGreater)) {
        return floor != null && hasHeardAll ? new Resume(floor) : new Wait();
      }
      MemberStatus successor =
          findSuccessor(
              self, statuses, other -> other.listVoters().contains(self) && isGreater.test(other));
      return successor != null ? joinLog(successor) : new Wait();
    }
    MemberStatus newest = RecoveryFloor.findNewestStatus(own, peers.values());
    boolean isLed = own.hasLeader() || peers.values().stream().anyMatch(MemberStatus::hasLeader);
    // A stored membership may be outdated too, and this member alone may be about to succeed it.
    boolean isTrusted =
        isLed
            || own.isEmpty()
            || (newest.voterSets().contains(List.of(self))
                ? hasHeardAll
                : hasMajority(configuredMembers, statuses.keySet()));
    // Empty members that elected a leader would begin a second history under this log ID.
    if (floor != null && isTrusted && !newest.isEmpty()) {
      return new Resume(floor);
    }
    MemberStatus majorityLog = isLed ? null : findMajorityLog(self, newest, statuses);
    if (majorityLog != null) {
      return joinLog(majorityLog);
    }
    return isTrusted ? planFounding(self, statuses) : new Wait();
  }

  /**
   * Chooses the step of a leader whose state is superseded by commit markers that name other
   * members, {@code markedMemberSets}. It joins only a log that lists it: the markers of an
   * unrelated group may come from old disks, and lack entries of this log.
   */
  static RecoveryStep chooseStepOfOutdatedLeader(
      NodeAddress self,
      Map<NodeAddress, MemberStatus> statuses,
      List<List<NodeAddress>> markedMemberSets) {
    MemberStatus successor =
        findSuccessor(
            self,
            statuses,
            other ->
                other.listVoters().contains(self)
                    && markedMemberSets.stream()
                        .map(Set::copyOf)
                        .anyMatch(Set.copyOf(other.voterSets().getFirst())::equals));
    return successor != null ? joinLog(successor) : new Wait();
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

  private static JoinLog joinLog(MemberStatus status) {
    return new JoinLog(status.logId(), status.listVoters());
  }

  /**
   * Returns a log that {@code isSuccessor} accepts, if it has a majority with {@code self}. Another
   * voter must have it, since a removed member cannot lead.
   */
  private static @Nullable MemberStatus findSuccessor(
      NodeAddress self,
      Map<NodeAddress, MemberStatus> statuses,
      Predicate<MemberStatus> isSuccessor) {
    return findOtherLog(
        requireNonNull(statuses.get(self)),
        statuses,
        (newest, voters) ->
            !newest.isEmpty()
                && !voters.isEmpty()
                && isSuccessor.test(newest)
                && hasMajorities(newest, Sets.union(voters.keySet(), Set.of(self))));
  }

  /**
   * Returns a log that a majority of its voters has, with every marked entry of {@code self}: by
   * their ranks, or because it is verified. A removed member joins only the members that its own
   * log, whose newest status is {@code ownNewest}, was changed to. A member that its own log lists
   * joins no log that omits it: that may continue disks from before it was added.
   */
  private static @Nullable MemberStatus findMajorityLog(
      NodeAddress self, MemberStatus ownNewest, Map<NodeAddress, MemberStatus> statuses) {
    MemberStatus own = requireNonNull(statuses.get(self));
    List<NodeAddress> ownMembers = ownNewest.voterSets().getFirst();
    return findOtherLog(
        own,
        statuses,
        (newest, voters) -> {
          boolean isListed = newest.listVoters().contains(self);
          Set<NodeAddress> covering =
              Maps.filterValues(
                      voters,
                      other ->
                          (LOG_ORDER.compare(other, own) >= 0
                                  && COMMAND_ORDER.compare(other, own) >= 0)
                              || (isListed
                                  && other.isVerified()
                                  && other.getRank().hasStorageNodes()))
                  .keySet();
          return hasMajorities(newest, covering)
              && (own.isEmpty()
                  || isListed
                  || (!ownMembers.contains(self) && hasMajority(ownMembers, covering)));
        });
  }

  /**
   * Returns the newest status of the best log that {@code own} does not have.
   *
   * @param isEligible gets the newest status of a log, and those of its voters that have it
   */
  private static @Nullable MemberStatus findOtherLog(
      MemberStatus own,
      Map<NodeAddress, MemberStatus> statuses,
      BiPredicate<MemberStatus, Map<NodeAddress, MemberStatus>> isEligible) {
    return statuses.values().stream()
        .filter(other -> !other.logId().equals(own.logId()))
        .sorted(
            Comparator.comparing(MemberStatus::hasLeader)
                .thenComparingLong(other -> other.logId().generation())
                .thenComparing(LOG_ORDER)
                .thenComparingLong(other -> other.logId().nonce())
                .reversed())
        .map(other ->
            RecoveryFloor.findNewestStatus(other, filterByLog(statuses, other.logId()).values()))
        .filter(newest ->
            isEligible.test(
                newest,
                Maps.filterKeys(
                    filterByLog(statuses, newest.logId()), newest.listVoters()::contains)))
        .findFirst()
        .orElse(null);
  }

  private static RecoveryStep planFounding(
      NodeAddress self, Map<NodeAddress, MemberStatus> statuses) {
    Comparator<NodeAddress> byAddress = Comparator.comparing(NodeAddress::toString);
    Comparator<Map.Entry<NodeAddress, MemberStatus>> byLog =
        Map.Entry.<NodeAddress, MemberStatus>comparingByValue(
                LOG_ORDER
                    .thenComparing(MemberStatus::getLastEntry)
                    .thenComparingLong(status -> status.logId().generation()))
            .thenComparing(Map.Entry.comparingByKey(byAddress));
    Map.Entry<NodeAddress, MemberStatus> source = Collections.max(statuses.entrySet(), byLog);
    MemberStatus best = source.getValue();
    Map<NodeAddress, MemberStatus> voters = Maps.filterKeys(statuses, best.listVoters()::contains);
    Set<NodeAddress> membersInLog = filterByLog(voters, best.logId()).keySet();
    boolean isStuck =
        membersInLog.size() < voters.size()
            || !voters.values().stream().allMatch(MemberStatus::isCaughtUp);
    if (!isStuck
        || best.listVoters().size() == 1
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
