package dev.skipline.catalog.raft;

import dev.skipline.core.error.SqlException;
import dev.skipline.core.error.SqlState;
import dev.skipline.rpc.NodeAddress;
import java.util.List;
import java.util.Map;

/**
 * Recognizes members whose disks have moved to new addresses. Those could be copies of a catalog
 * that still runs, so only an operator's restore may replace their logs.
 *
 * @param configuredMembers the {@code --catalog} option of the member that has asked the others
 * @param statuses of the configured members, and of all that they name, that have just answered
 */
record MovedMembers(List<NodeAddress> configuredMembers, Map<NodeAddress, MemberStatus> statuses) {
  /** Returns whether no log can get a leader, since most voters of each are unlisted and silent. */
  boolean hasMoved() {
    List<MemberStatus> logs = statuses.values().stream().filter(log -> !log.isEmpty()).toList();
    return !logs.isEmpty()
        && logs.stream().allMatch(log -> !log.hasLeader() && lacksMajority(log.listVoters()));
  }

  private boolean lacksMajority(List<NodeAddress> voters) {
    long absentCount =
        voters.stream()
            .filter(voter -> !configuredMembers.contains(voter) && !statuses.containsKey(voter))
            .count();
    return 2 * absentCount >= voters.size();
  }

  /** Throws unless the configured members can begin an empty log that then awaits the restore. */
  void checkRestorable(boolean hasStorageNodes) {
    List<NodeAddress> absentMembers =
        configuredMembers.stream().filter(member -> !statuses.containsKey(member)).toList();
    if (!absentMembers.isEmpty() || !hasStorageNodes) {
      throw SqlException.of(
          SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
          "the catalog members have moved; start %s with --catalog %s, and repeat the command",
          absentMembers.isEmpty() ? "the storage nodes" : "the members " + absentMembers,
          configuredMembers);
    }
  }
}
