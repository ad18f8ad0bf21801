package dev.skipline.catalog.raft;

import static java.util.Objects.requireNonNullElse;

import dev.skipline.core.codec.Tag;
import dev.skipline.rpc.Empty;
import dev.skipline.rpc.NodeAddress;
import dev.skipline.rpc.RpcClient;
import dev.skipline.rpc.RpcMethod;
import java.time.Duration;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.ratis.server.protocol.TermIndex;
import org.jspecify.annotations.Nullable;

/**
 * What a catalog member reports to another.
 *
 * @param runId differs each time the member opens its log
 * @param voterSets the membership in its log: two sets during a change, otherwise one
 * @param isCaughtUp whether it has a {@link RecoveryFloor} and a log that reaches it
 * @param hasLeader whether it leads, or has recently heard from a leader
 * @param rank null from releases that order logs by their last entries
 * @param isVerified whether it knows that its log has been checked against the commit markers
 * @param commandRank see {@link LogRank#computeCommandRank}; null whenever {@code rank} is
 */
public record MemberStatus(
    long runId,
    LogId logId,
    long term,
    long lastLogTerm,
    long lastLogIndex,
    List<List<NodeAddress>> voterSets,
    boolean isCaughtUp,
    boolean hasLeader,
    Set<Long> fenceTokens,
    @Tag(Tag.FIRST_HINT) @Nullable LogRank rank,
    boolean isVerified,
    @Nullable LogRank commandRank) {
  /** How many members may have lost entries, as far as the caller knows. */
  enum Restarts {
    @Tag(1)
    NONE,
    /** A follower must then verify its log against the commit markers before it leads. */
    @Tag(2)
    ONE,
    /** The leader must then do so too. */
    @Tag(3)
    SEVERAL
  }

  record Caller(NodeAddress address, MemberStatus status) {}

  /**
   * Has a new token if the caller is about to resume without having heard from every member.
   *
   * @param caller for {@link RecentCallers}; null unless the caller is looking for a leader
   */
  record StatusRequest(
      Restarts restarts, Set<Long> fenceTokens, @Tag(Tag.FIRST_HINT) @Nullable Caller caller) {
    static final StatusRequest POLL = new StatusRequest(Restarts.NONE, Set.of());

    StatusRequest(Restarts restarts, Set<Long> fenceTokens) {
      this(restarts, fenceTokens, null);
    }
  }

  /**
   * Moves run {@code runId} to the log {@code logId}, which continues a log that ends at {@code
   * lastLogTerm} and {@code lastLogIndex}. The receiver refuses unless its own log still ends at
   * the expected entry.
   *
   * @param keepsEntries whether the receiver's entries are valid in that log
   */
  record FoundingRequest(
      long runId,
      long expectedLastLogTerm,
      long expectedLastLogIndex,
      LogId logId,
      boolean keepsEntries,
      List<NodeAddress> founders,
      long term,
      long lastLogTerm,
      long lastLogIndex) {}

  /** See {@link LogRank}. */
  static final Comparator<MemberStatus> LOG_ORDER = Comparator.comparing(MemberStatus::getRank);

  /** A member sets its log aside for no unverified log that is less in this order. */
  static final Comparator<MemberStatus> COMMAND_ORDER =
      Comparator.comparing(status -> requireNonNullElse(status.commandRank, status.getRank()));

  static final RpcMethod<StatusRequest, MemberStatus> GET =
      new RpcMethod<>("raft.getStatus", StatusRequest.class, MemberStatus.class);
  static final RpcMethod<FoundingRequest, Empty> FOUND_LOG =
      new RpcMethod<>("raft.foundLog", FoundingRequest.class, Empty.class);

  private static final Duration TIMEOUT = Duration.ofSeconds(2);

  /** Returns the statuses of those {@code members} that answer. */
  static Map<NodeAddress, MemberStatus> fetchStatuses(
      RpcClient rpc, Collection<NodeAddress> members, StatusRequest request) {
    return rpc.callAll(members, GET, request, TIMEOUT);
  }

  LogRank getRank() {
    return requireNonNullElse(rank, new LogRank(!isEmpty(), lastLogTerm, lastLogIndex));
  }

  TermIndex getLastEntry() {
    return TermIndex.valueOf(lastLogTerm, lastLogIndex);
  }

  /** Returns the generation of the log ID under which the last entry was written. */
  private long getEntryGeneration() {
    return LogId.getGenerationOfTerm(lastLogTerm);
  }

  /**
   * Returns whether Raft can reconcile the two logs: they have one ID, or had one before a founding
   * that has added no entry to either.
   */
  boolean sharesHistoryWith(MemberStatus other) {
    return logId.equals(other.logId)
        || (logId.generation() != other.logId.generation()
            && getEntryGeneration() == other.getEntryGeneration()
            && listVoters().size() > 1
            && other.listVoters().size() > 1);
  }

  boolean isEmpty() {
    return lastLogIndex < 0;
  }

  /** Returns whether an entry of the log, not just a configured list, makes {@code member} vote. */
  public boolean hasStoredVoter(NodeAddress member) {
    return !isEmpty() && listVoters().contains(member);
  }

  List<NodeAddress> listVoters() {
    return voterSets.stream().flatMap(List::stream).distinct().toList();
  }
}
