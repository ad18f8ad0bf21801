package dev.skipline.catalog.marker;

import static java.util.Objects.requireNonNull;

import dev.skipline.catalog.raft.AppliedLog;
import dev.skipline.catalog.raft.EntryId;
import dev.skipline.catalog.raft.LeaderLog;
import dev.skipline.catalog.raft.LogId;
import dev.skipline.catalog.raft.LogRank;
import dev.skipline.catalog.raft.MemberStatus;
import dev.skipline.catalog.raft.RecentCallers;
import dev.skipline.catalog.raft.RecoveryFloor;
import dev.skipline.catalog.raft.RecoveryStep;
import dev.skipline.catalog.state.CatalogState;
import dev.skipline.rpc.NodeAddress;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.apache.ratis.server.protocol.TermIndex;
import org.jspecify.annotations.Nullable;
import org.pcollections.PVector;
import org.pcollections.TreePVector;

/**
 * Catalog members that run the real {@link RecoveryStep} and {@link RecoveryFloor} over a model of
 * Raft, in which an election and a round of appends are each one step.
 */
final class SimulatedGroup {
  /** A log entry, with the state and membership that this member's log gives up to it. */
  record Entry(
      long id,
      long term,
      UnaryOperator<AppliedLog> change,
      @Nullable List<List<NodeAddress>> newVoterSets,
      AppliedLog applied,
      List<List<NodeAddress>> voterSets) {}

  record Disk(LogId logId, long term, PVector<Entry> log) {
    Disk {
      term = Math.max(term, logId.getFirstTerm());
    }
  }

  final class Member {
    final NodeAddress address;
    Announcements announcements = simulation.createAnnouncements();
    RecentCallers callers = simulation.createCallers();
    List<NodeAddress> configuredMembers;
    Disk disk = createEmptyDisk();
    final List<Disk> oldDisks = new ArrayList<>();
    boolean isRunning;
    boolean isPaused;
    @Nullable RecoveryFloor floor;
    @Nullable SimulatedLeader leader;
    long markedPosition = LeaderLog.UNVERIFIED;
    @Nullable EntryId leaderEntry;
    List<List<NodeAddress>> successors = List.of();

    /** The members of the log that this run has joined. */
    List<NodeAddress> joinedMembers = List.of();

    Member(NodeAddress address, List<NodeAddress> configuredMembers) {
      this.address = address;
      this.configuredMembers = configuredMembers;
    }

    boolean isReachable() {
      return isRunning && !isPaused;
    }

    void start() {
      isPaused = false;
      if (!isRunning) {
        isRunning = true;
        announcements = simulation.createAnnouncements();
        callers = simulation.createCallers();
        if (getVoterSets().equals(List.of(List.of(address)))
            && usesLogIds()
            && !trustsStoredMembers()) {
          if (disk.log().isEmpty()) {
            disk = createEmptyDisk();
          } else {
            // Ratis elects a single member even before it has a floor.
            disk = new Disk(createLogId(disk.logId().generation()), disk.term() + 1, disk.log());
            appendEntry(disk.term(), UnaryOperator.identity(), getVoterSets());
          }
        }
      }
    }

    void stop() {
      isRunning = false;
      reopen(disk, List.of());
    }

    void reopen(Disk newDisk, List<NodeAddress> logMembers) {
      joinedMembers = logMembers;
      disk = newDisk;
      floor = null;
      successors = List.of();
      leader = null;
      markedPosition = LeaderLog.UNVERIFIED;
    }

    AppliedLog getAppliedLog() {
      return disk.log().isEmpty()
          ? AppliedLog.of(CatalogState.EMPTY)
          : disk.log().getLast().applied();
    }

    List<List<NodeAddress>> getVoterSets() {
      return disk.log().isEmpty()
          ? List.of(RecoveryStep.listInitialMembers(configuredMembers, joinedMembers))
          : disk.log().getLast().voterSets();
    }

    boolean hasVoter(NodeAddress voter) {
      return getVoterSets().stream().anyMatch(voters -> voters.contains(voter));
    }

    TermIndex getLastEntry() {
      return TermIndex.valueOf(
          disk.log().isEmpty() ? 0 : disk.log().getLast().term(), disk.log().size() - 1);
    }

    long getTerm() {
      return Math.max(disk.term(), floor == null ? 0 : floor.term());
    }

    boolean isCaughtUp() {
      return floor != null && getLastEntry().compareTo(floor.lastEntry()) >= 0;
    }

    /** Returns whether this member would accept the messages of {@code other}'s current term. */
    boolean canFollow(Member other) {
      return isReachable()
          && floor != null
          && disk.logId().equals(other.disk.logId())
          && getTerm() <= other.disk.term()
          && (equals(other)
              || hasVoter(other.address)
              || other.markedPosition != LeaderLog.UNVERIFIED
              || !floor.refusesUnknownLeader(getLastEntry()));
    }

    boolean hasLeader() {
      return leader != null
          || members.stream()
              .anyMatch(other ->
                  other.leader != null
                      && other.isReachable()
                      && other.hasVoter(address)
                      && canFollow(other));
    }

    boolean hasQuorum(Predicate<Member> agrees) {
      return getVoterSets().stream()
          .allMatch(voters ->
              members.stream()
                      .filter(other -> voters.contains(other.address))
                      .filter(agrees)
                      .count()
                  > voters.size() / 2);
    }

    MemberStatus getStatus() {
      TermIndex last = getLastEntry();
      boolean hasStorageNodes = !getAppliedLog().state().nodes().isEmpty();
      return new MemberStatus(
          0,
          disk.logId(),
          getTerm(),
          last.getTerm(),
          last.getIndex(),
          getVoterSets(),
          isCaughtUp(),
          hasLeader(),
          Set.of(),
          LogRank.computeRank(hasStorageNodes, iterateBackward(), getVoterSets()),
          markedPosition != LeaderLog.UNVERIFIED,
          LogRank.computeCommandRank(hasStorageNodes, iterateBackward()));
    }

    private Iterator<LogRank.Entry> iterateBackward() {
      return IntStream.iterate(disk.log().size() - 1, index -> index >= 0, index -> index - 1)
          .mapToObj(this::getRankedEntry)
          .iterator();
    }

    private LogRank.Entry getRankedEntry(int index) {
      Entry entry = disk.log().get(index);
      return new LogRank.Entry(
          TermIndex.valueOf(entry.term(), index), entry.newVoterSets() != null);
    }

    void appendEntry(
        long term, UnaryOperator<AppliedLog> change, @Nullable List<List<NodeAddress>> voterSets) {
      Entry entry =
          new Entry(
              simulation.createId(),
              term,
              change,
              voterSets,
              change.apply(getAppliedLog()),
              voterSets != null ? voterSets : getVoterSets());
      disk = new Disk(disk.logId(), disk.term(), disk.log().plus(entry));
    }

    /** Like Raft, takes two logs to be equal up to an index at which their terms are. */
    void receiveEntries(Member source) {
      PVector<Entry> log = source.disk.log();
      int count = Math.min(log.size(), disk.log().size());
      while (count > 0 && log.get(count - 1).term() != disk.log().get(count - 1).term()) {
        count--;
      }
      PVector<Entry> kept =
          count == log.size() || count == disk.log().size()
              ? disk.log()
              : disk.log().subList(0, count);
      disk = new Disk(disk.logId(), source.disk.term(), kept);
      for (int index = count; index < log.size(); index++) {
        Entry entry = log.get(index);
        // Identical predecessors give identical states, so the entry need not be applied again.
        if (index == 0 || log.get(index - 1).id() == disk.log().getLast().id()) {
          disk = new Disk(disk.logId(), disk.term(), disk.log().plus(entry));
        } else {
          appendEntry(entry.term(), entry.change(), entry.newVoterSets());
        }
      }
      leader = null;
      markedPosition = source.markedPosition;
      leaderEntry = EntryId.of(source.getAppliedLog().state());
    }
  }

  final List<Member> members = new ArrayList<>();

  /** Gets the state of a log that is set aside, and that of the newest log that replaces it. */
  BiConsumer<CatalogState, CatalogState> onLogDiscard = (_, _) -> {};

  Predicate<Member> isCalledByClients = _ -> true;

  private final CatalogSimulation simulation;

  SimulatedGroup(CatalogSimulation simulation, String host, int addressCount, int memberCount) {
    this.simulation = simulation;
    List<NodeAddress> addresses = new ArrayList<>();
    for (int port = 1; port <= addressCount; port++) {
      addresses.add(new NodeAddress(host, port));
    }
    for (NodeAddress address : addresses) {
      members.add(new Member(address, List.copyOf(addresses.subList(0, memberCount))));
    }
  }

  private boolean usesLogIds() {
    return simulation.oldRule != OldRule.SHARED_LOG_ID;
  }

  private boolean trustsStoredMembers() {
    return simulation.oldRule == OldRule.TRUSTED_STORED_MEMBERS;
  }

  private LogId createLogId(long generation) {
    return usesLogIds() ? new LogId(generation, simulation.createId()) : new LogId(0, 1);
  }

  Disk createEmptyDisk() {
    return new Disk(createLogId(simulation.createId()), 0, TreePVector.empty());
  }

  Member getMember(NodeAddress address) {
    return members.get(address.port() - 1);
  }

  /** Follows {@code MemberRecovery}; a founding may stop after any founder. */
  void recoverMember(Member member) {
    if (!member.isReachable()) {
      return;
    }
    if (member.floor != null && member.hasLeader()) {
      joinSuccessors(member);
      return;
    }
    List<NodeAddress> configured =
        trustsStoredMembers() ? member.getVoterSets().getFirst() : member.configuredMembers;
    Map<NodeAddress, MemberStatus> statuses = collectStatuses(member, configured);
    MemberStatus own = requireNonNull(statuses.get(member.address));
    statuses.keySet().forEach(other -> getMember(other).callers.recordCall(member.address, own));
    switch (RecoveryStep.chooseStep(member.address, statuses, configured, member.floor != null)) {
      case RecoveryStep.Wait _ -> {
        if (simulation.oldRule == OldRule.FOUNDING_WITHOUT_ALL_MEMBERS) {
          foundLogWithMajority(member, statuses);
        }
      }
      case RecoveryStep.Resume(RecoveryFloor floor) -> {
        if (RecoveryStep.hasOtherRestart(member.address, statuses)) {
          statuses
              .keySet()
              .forEach(other -> getMember(other).markedPosition = LeaderLog.UNVERIFIED);
        }
        member.floor = floor;
      }
      case RecoveryStep.JoinLog(LogId logId, List<NodeAddress> logMembers) ->
          discardLog(member, logId, logMembers);
      case RecoveryStep.FoundLog founding -> foundLog(founding, statuses);
    }
  }

  private Map<NodeAddress, MemberStatus> collectStatuses(Member member, List<NodeAddress> first) {
    Map<NodeAddress, MemberStatus> statuses = new LinkedHashMap<>();
    List<NodeAddress> asked = new ArrayList<>(first);
    asked.addFirst(member.address);
    for (int index = 0; index < asked.size(); index++) {
      Member other = getMember(asked.get(index));
      if (other.isReachable() && !statuses.containsKey(other.address)) {
        statuses.put(other.address, other.getStatus());
        other.getVoterSets().forEach(asked::addAll);
        if (member.floor == null && other.leader == null) {
          other.markedPosition = LeaderLog.UNVERIFIED;
        }
      }
    }
    return statuses;
  }

  private void joinSuccessors(Member member) {
    List<List<NodeAddress>> memberSets = member.successors;
    member.successors = List.of();
    if (!memberSets.isEmpty()
        && member.markedPosition == LeaderLog.UNVERIFIED
        && RecoveryStep.chooseStepOfOutdatedLeader(
                member.address,
                collectStatuses(member, memberSets.stream().flatMap(List::stream).toList()),
                memberSets)
            instanceof RecoveryStep.JoinLog(LogId logId, List<NodeAddress> logMembers)) {
      discardLog(member, logId, logMembers);
    }
  }

  private void discardLog(Member member, LogId newId, List<NodeAddress> logMembers) {
    members.stream()
        .filter(other -> other.disk.logId().equals(newId))
        .max(Comparator.comparing(Member::getLastEntry))
        .ifPresent(newest ->
            onLogDiscard.accept(member.getAppliedLog().state(), newest.getAppliedLog().state()));
    member.reopen(new Disk(newId, 0, TreePVector.empty()), logMembers);
  }

  private void foundLogWithMajority(Member member, Map<NodeAddress, MemberStatus> statuses) {
    List<NodeAddress> founders =
        statuses.keySet().stream()
            .filter(member::hasVoter)
            .sorted(
                Comparator.comparing(
                    address -> getMember(address).getLastEntry(), Comparator.reverseOrder()))
            .toList();
    if (member.floor == null
        && member.hasQuorum(other -> founders.contains(other.address))
        && statuses.values().stream().noneMatch(MemberStatus::hasLeader)) {
      foundLog(new RecoveryStep.FoundLog(founders, Set.of(), true), statuses);
    }
  }

  private void foundLog(RecoveryStep.FoundLog founding, Map<NodeAddress, MemberStatus> statuses) {
    List<NodeAddress> founders = founding.founders();
    Member source = getMember(founders.getFirst());
    long term = statuses.values().stream().mapToLong(MemberStatus::term).max().orElseThrow();
    RecoveryFloor floor = new RecoveryFloor(term, source.getLastEntry(), true);
    LogId logId = createLogId(simulation.createId());
    for (NodeAddress address : founders) {
      Member founder = getMember(address);
      if (founding.discarding().contains(address)) {
        discardLog(founder, logId, founders);
      } else {
        founder.reopen(new Disk(logId, founder.disk.term(), founder.disk.log()), founders);
      }
      founder.floor = floor;
      if (simulation.injectsFault(10)) {
        return;
      }
    }
  }

  void runElection(Member candidate) {
    if (!candidate.isReachable()
        || candidate.hasLeader()
        || !candidate.hasVoter(candidate.address)) {
      return;
    }
    Predicate<Member> isEligible =
        voter ->
            voter.isReachable()
                && voter.floor != null
                && voter.disk.logId().equals(candidate.disk.logId())
                && !voter.hasLeader()
                && candidate.getLastEntry().compareTo(voter.getLastEntry()) >= 0
                && voter.floor.acceptsCandidate(0, candidate.getLastEntry(), true);
    if (!isEligible.test(candidate) || !candidate.hasQuorum(isEligible)) {
      return;
    }
    List<Member> voters = members.stream().filter(isEligible).toList();
    long term = voters.stream().mapToLong(Member::getTerm).max().orElseThrow() + 1;
    voters.forEach(voter -> voter.disk = new Disk(voter.disk.logId(), term, voter.disk.log()));
    EntryId inherited = candidate.leaderEntry;
    if (usesLogIds()
        && inherited != null
        && !inherited.isInHistoryOf(candidate.getAppliedLog().state())) {
      candidate.markedPosition = LeaderLog.UNVERIFIED;
    }
    candidate.leaderEntry = null;
    candidate.leader = new SimulatedLeader(simulation, this, candidate);
    candidate.appendEntry(term, UnaryOperator.identity(), candidate.getVoterSets());
    replicateEntries(candidate);
  }

  /** Returns whether a quorum has the whole log. If not, the leader steps down. */
  boolean replicateEntries(Member leader) {
    List<Member> followers =
        new ArrayList<>(
            members.stream()
                .filter(other -> leader.hasVoter(other.address) && other.canFollow(leader))
                .toList());
    Member lagging = simulation.chooseElement(members);
    if (simulation.injectsFault(3)
        && leader.hasQuorum(other -> followers.contains(other) && !other.equals(lagging))) {
      followers.remove(lagging);
    }
    followers.stream()
        .filter(other -> !other.equals(leader))
        .forEach(other -> other.receiveEntries(leader));
    boolean hasQuorum =
        leader.hasQuorum(other -> other.equals(leader) || followers.contains(other));
    if (!hasQuorum) {
      leader.leader = null;
    }
    return hasQuorum;
  }

  /** Follows {@code CatalogConnection}: returns a leader that a quorum confirms, or null. */
  @Nullable SimulatedLeader findConfirmedLeader() {
    List<Member> leaders =
        members.stream()
            .filter(member ->
                member.leader != null
                    && member.isReachable()
                    && isCalledByClients.test(member)
                    && member.hasQuorum(other -> other.canFollow(member)))
            .toList();
    return leaders.isEmpty() ? null : requireNonNull(simulation.chooseElement(leaders).leader);
  }
}
