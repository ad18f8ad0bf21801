package dev.skipline.catalog.raft;

import dev.skipline.catalog.state.CatalogCommand;
import dev.skipline.catalog.state.CatalogSnapshot;
import dev.skipline.catalog.state.CatalogState;
import dev.skipline.rpc.NodeAddress;
import java.util.List;
import java.util.Map;

/** What the commit marker protocol needs from the Raft leader of one term. */
public interface LeaderLog {
  /** The marked position of a log that must be checked against the commit markers. */
  long UNVERIFIED = -1;

  /** Throws CLUSTER_UNAVAILABLE once the leader knows that its term has ended. */
  AppliedLog getAppliedLog();

  default CatalogState getState() {
    return getAppliedLog().state();
  }

  /** Commits a decision of this leader and returns its result's value. */
  long commitCommand(CatalogCommand command);

  /** Replaces the state on all members. It fails if another commit runs meanwhile. */
  void replaceState(CatalogSnapshot snapshot);

  /**
   * Returns a position that the commit markers are known to hold, or {@link #UNVERIFIED}. Followers
   * learn it from heartbeats, so a new leader inherits it.
   */
  long getMarkedPosition();

  void setMarkedPosition(long position);

  /** Raises the marked position, unless it is {@link #UNVERIFIED}. */
  void advanceMarkedPosition(long position);

  List<List<NodeAddress>> getVoterSets();

  /** Returns whether every member has acknowledged every applied entry. */
  boolean isStoredOnAllMembers();

  /** Asks {@code members}, and returns the statuses of those with this leader's log ID. */
  Map<NodeAddress, MemberStatus> fetchStatusesInLog(List<NodeAddress> members);

  /** Returns the {@code addresses} that neither list a voter nor answer as one by another name. */
  List<NodeAddress> listNonVoters(List<NodeAddress> addresses);

  /** See {@link RecentCallers#findGreaterLogs}. */
  Map<NodeAddress, List<NodeAddress>> findGreaterLogs();

  /** Returns whether {@link #findGreaterLogs} covers the members that started before this one. */
  boolean isDiscoveryComplete();

  /**
   * Reports that commit markers supersede this leader's state and name {@code memberSets}, so that
   * it joins those members' log once they answer.
   */
  void reportSuccessors(List<List<NodeAddress>> memberSets);
}
