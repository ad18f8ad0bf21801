package dev.skipline.catalog.raft;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Maps;
import com.google.common.util.concurrent.Uninterruptibles;
import dev.skipline.catalog.state.CatalogCodec;
import dev.skipline.catalog.state.CatalogCommand;
import dev.skipline.catalog.state.CatalogEntry;
import dev.skipline.catalog.state.CatalogSnapshot;
import dev.skipline.catalog.state.CatalogState;
import dev.skipline.catalog.state.CommandResult;
import dev.skipline.core.error.SqlException;
import dev.skipline.core.error.SqlState;
import dev.skipline.rpc.NodeAddress;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;

/** A member's leadership of one term. Once that ends, its methods throw CLUSTER_UNAVAILABLE. */
public record LeaderTerm(RaftMember member, long term) implements LeaderLog {
  private static final int RESTORE_CHUNK_BYTES = 1 << 20;
  private static final int MEMBER_CHECK_ATTEMPTS = 3;
  private static final Duration MEMBER_CHECK_INTERVAL = Duration.ofMillis(500);
  private static final Duration MEMBER_CHANGE_TIMEOUT = Duration.ofMinutes(1);

  /** Returns false once the member knows that it is deposed, which it may learn late. */
  public boolean isCurrent() {
    return member.isLeader(term);
  }

  @Override
  public AppliedLog getAppliedLog() {
    AppliedLog applied = member.getAppliedLog();
    if (!isCurrent()) {
      throw SqlException.of(
          SqlState.CLUSTER_UNAVAILABLE, "the leader of catalog term %d has stepped down", term);
    }
    return applied;
  }

  @Override
  public List<List<NodeAddress>> getVoterSets() {
    return member.getVoterSets();
  }

  public List<NodeAddress> listVoters() {
    return getVoterSets().stream().flatMap(List::stream).distinct().toList();
  }

  public List<NodeAddress> listFollowers() {
    return listVoters().stream().filter(voter -> !voter.equals(member.getAddress())).toList();
  }

  public CommandResult commitRequest(String requestId, CatalogCommand command) {
    if (getState().findResult(requestId) == null) {
      member.commitRecord(
          new LogRecord(new CatalogEntry(requestId, System.currentTimeMillis(), command), null));
    }
    return requireNonNull(member.getAppliedLog().state().findResult(requestId));
  }

  @Override
  public long commitCommand(CatalogCommand command) {
    return commitRequest(UUID.randomUUID().toString(), command).getValueOrThrow();
  }

  @Override
  public void replaceState(CatalogSnapshot snapshot) {
    byte[] content = CatalogCodec.encodeRecord(snapshot);
    for (int offset = 0; offset < content.length && isCurrent(); offset += RESTORE_CHUNK_BYTES) {
      byte[] chunk =
          Arrays.copyOfRange(
              content, offset, Math.min(content.length, offset + RESTORE_CHUNK_BYTES));
      member.commitRecord(
          new LogRecord(null, new LogRecord.RestoreChunk(offset, content.length, chunk)));
    }
    CatalogState state = getState();
    if (state.position() != snapshot.position()
        || !state
            .getRequestId(state.position())
            .equals(snapshot.recentResults().getLast().requestId())) {
      throw new SqlException(
          SqlState.CLUSTER_UNAVAILABLE, "another commit interrupted the restore");
    }
  }

  @Override
  public long getMarkedPosition() {
    return member.getTransport().getMarkedPosition().get();
  }

  @Override
  public void setMarkedPosition(long position) {
    if (isCurrent()) {
      member.getTransport().getMarkedPosition().set(position);
    }
  }

  @Override
  public void advanceMarkedPosition(long position) {
    member
        .getTransport()
        .getMarkedPosition()
        .updateAndGet(known -> known == UNVERIFIED ? known : Math.max(known, position));
  }

  @Override
  public boolean isStoredOnAllMembers() {
    return member.isStoredOnAllMembers();
  }

  @Override
  public Map<NodeAddress, MemberStatus> fetchStatusesInLog(List<NodeAddress> members) {
    return member.fetchStatusesInLog(members);
  }

  @Override
  public List<NodeAddress> listNonVoters(List<NodeAddress> addresses) {
    List<NodeAddress> voters = listVoters();
    List<NodeAddress> others = new ArrayList<>(addresses);
    others.removeAll(voters);
    if (!others.isEmpty()) {
      List<Long> voterRunIds =
          member.fetchStatusesInLog(voters).values().stream().map(MemberStatus::runId).toList();
      others.removeAll(
          Maps.filterValues(
                  member.fetchStatusesInLog(others), status -> voterRunIds.contains(status.runId()))
              .keySet());
    }
    return others;
  }

  @Override
  public Map<NodeAddress, List<NodeAddress>> findGreaterLogs() {
    return member.getCallers().findGreaterLogs(member.getStatus());
  }

  @Override
  public boolean isDiscoveryComplete() {
    return member.getCallers().isDiscoveryComplete();
  }

  @Override
  public void reportSuccessors(List<List<NodeAddress>> memberSets) {
    member.reportSuccessors(memberSets);
  }

  /** Stops sending heartbeats, so that the other members elect a leader. */
  public void abandonTerm() {
    member.abandonTerm(term);
  }

  /**
   * Returns the running {@code members}. Throws unless they are a majority with every added one.
   */
  public Set<NodeAddress> checkMembersAreLive(List<NodeAddress> members) {
    Map<NodeAddress, MemberStatus> statuses = member.fetchStatusesInLog(members);
    // A member that has just started needs a moment to find the log.
    for (int attempt = 0;
        attempt < MEMBER_CHECK_ATTEMPTS && statuses.size() < members.size();
        attempt++) {
      Uninterruptibles.sleepUninterruptibly(MEMBER_CHECK_INTERVAL);
      statuses = member.fetchStatusesInLog(members);
    }
    List<NodeAddress> voters = member.getStatus().listVoters();
    List<NodeAddress> absent = new ArrayList<>(members);
    absent.removeAll(statuses.keySet());
    List<NodeAddress> absentNew = absent.stream().filter(node -> !voters.contains(node)).toList();
    if (!absentNew.isEmpty()) {
      throw SqlException.of(
          SqlState.INVALID_PARAMETER_VALUE,
          "no member of this catalog answers at %s; check the address, and start a new member with it in --catalog and an empty directory before adding it",
          absentNew);
    }
    if (statuses.size() <= members.size() / 2) {
      throw SqlException.of(
          SqlState.INVALID_PARAMETER_VALUE,
          "the members %s would have no live majority, because %s are down",
          members,
          absent);
    }
    return Set.copyOf(statuses.keySet());
  }

  /** Changes the membership by joint consensus, once each new member has nearly caught up. */
  public void setMembers(List<NodeAddress> members) {
    member.setMembers(members);
  }

  /**
   * Waits until each of {@code liveMembers} has the membership {@code members}. Ratis waits only
   * for a majority, but a member votes by the membership in its own log.
   */
  public void awaitMembership(List<NodeAddress> members, Set<NodeAddress> liveMembers)
      throws InterruptedException {
    long deadlineNanos = System.nanoTime() + MEMBER_CHANGE_TIMEOUT.toNanos();
    while (true) {
      // A member that is reopening its log does not answer.
      Set<NodeAddress> lagging = new HashSet<>(liveMembers);
      lagging.removeAll(
          Maps.filterValues(
                  member.fetchStatusesInLog(members),
                  status ->
                      status.isCaughtUp()
                          && status.voterSets().size() == 1
                          && Set.copyOf(status.listVoters()).equals(Set.copyOf(members)))
              .keySet());
      if (lagging.isEmpty()) {
        return;
      }
      if (System.nanoTime() - deadlineNanos > 0) {
        throw SqlException.of(
            SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
            "the catalog members are now %s, but %s have not caught up; check them and repeat the command",
            members,
            lagging);
      }
      Thread.sleep(MEMBER_CHECK_INTERVAL);
    }
  }
}
