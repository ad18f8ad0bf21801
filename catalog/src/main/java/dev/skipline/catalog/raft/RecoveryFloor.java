package dev.skipline.catalog.raft;

import dev.skipline.rpc.NodeAddress;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.apache.ratis.server.protocol.TermIndex;
import org.jspecify.annotations.Nullable;

/**
 * An upper bound of what a member may have promised before it restarted.
 *
 * <p>A member cannot tell whether its disk was wiped or rolled back. But every quorum that it was
 * part of includes one of any {@code n - quorum + 1} other members, so their latest term and log
 * cover its votes and acknowledgements. Acting as if it had that term and log keeps Raft safe.
 *
 * @param voter whether the newest log lists the member
 */
public record RecoveryFloor(long term, TermIndex lastEntry, boolean voter) {
  /**
   * Returns null if {@code others}, which share the log ID of {@code self}, could all be outside
   * some quorum that includes it.
   */
  static @Nullable RecoveryFloor findFloor(
      NodeAddress self, MemberStatus ownStatus, Map<NodeAddress, MemberStatus> others) {
    MemberStatus newest = findNewestStatus(ownStatus, others.values());
    for (List<NodeAddress> voters : newest.voterSets()) {
      long answeredCount = voters.stream().filter(others::containsKey).count();
      if (answeredCount < (voters.size() + 1) / 2 && !voters.equals(List.of(self))) {
        return null;
      }
    }
    return new RecoveryFloor(
        others.values().stream().mapToLong(MemberStatus::term).max().orElse(0),
        newest.getLastEntry(),
        newest.listVoters().contains(self));
  }

  static MemberStatus findNewestStatus(MemberStatus ownStatus, Collection<MemberStatus> others) {
    return Stream.concat(Stream.of(ownStatus), others.stream())
        .max(Comparator.comparing(MemberStatus::getLastEntry))
        .orElseThrow();
  }

  public boolean acceptsLeader(long leaderTerm) {
    return leaderTerm >= term;
  }

  /**
   * Returns whether the member refuses an unverified leader that is no voter in its log, which ends
   * with {@code ownLastEntry}. Removed members with old disks can elect one, and it would overwrite
   * the entries since their removal. A log below the floor may itself have outdated voters.
   */
  public boolean refusesUnknownLeader(TermIndex ownLastEntry) {
    return ownLastEntry.getIndex() >= 0 && ownLastEntry.compareTo(lastEntry) >= 0;
  }

  /** Applies to the member's own candidacy too. A pre-vote is no promise, so its term is free. */
  public boolean acceptsCandidate(
      long candidateTerm, TermIndex candidateLastEntry, boolean preVote) {
    boolean logIsCurrent = lastEntry.getIndex() < 0 || candidateLastEntry.compareTo(lastEntry) >= 0;
    return logIsCurrent && (preVote || candidateTerm > term);
  }
}
