package dev.skipline.cluster.catalog.raft;

import dev.skipline.cluster.rpc.NodeAddress;
import dev.skipline.cluster.rpc.RpcClient;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.ratis.server.protocol.TermIndex;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * An upper bound of what a member may have promised before it restarted.
 *
 * <p>A member cannot tell whether its disk was wiped or rolled back. But every quorum that it was
 * part of includes one of any {@code n - quorum + 1} other members, so their latest term and log
 * cover its votes and acknowledgements. Acting as if it had that term and log keeps Raft safe.
 *
 * @param voter whether the newest log lists the member
 */
record RecoveryFloor(long term, TermIndex lastEntry, boolean voter) {
  private static final Logger LOGGER = LoggerFactory.getLogger(RecoveryFloor.class);
  private static final Duration STATUS_TIMEOUT = Duration.ofSeconds(2);
  private static final Duration RETRY_INTERVAL = Duration.ofMillis(100);
  private static final int ROUNDS_PER_LOG_MESSAGE = 100;

  /** Asks the other members until enough have answered. Recovering members answer too. */
  static RecoveryFloor fetchFloor(
      RpcClient rpc, NodeAddress self, MemberStatus ownStatus, Fences fences)
      throws InterruptedException {
    Map<NodeAddress, MemberStatus> statuses = new HashMap<>();
    for (int round = 1; ; round++) {
      statuses.putAll(fetchStatuses(rpc, listUnheardMembers(self, ownStatus, statuses), Set.of()));
      Set<NodeAddress> unheard = listUnheardMembers(self, ownStatus, statuses);
      if (!unheard.isEmpty() && findFloor(self, ownStatus, statuses) != null) {
        var fenced =
            fetchStatuses(rpc, statuses.keySet(), Set.of(ThreadLocalRandom.current().nextLong()));
        // A member that took the token but did not answer is neither heard from nor fenced.
        statuses = fenced.size() == statuses.size() ? fenced : new HashMap<>();
      }
      RecoveryFloor floor = findFloor(self, ownStatus, statuses);
      if (floor != null) {
        statuses.values().forEach(status -> fences.addTokens(status.fenceTokens()));
        return floor;
      }
      if (round % ROUNDS_PER_LOG_MESSAGE == 0) {
        LOGGER.warn("Waiting to hear from catalog members {} before voting", unheard);
      }
      Thread.sleep(RETRY_INTERVAL);
    }
  }

  private static Set<NodeAddress> listUnheardMembers(
      NodeAddress self, MemberStatus ownStatus, Map<NodeAddress, MemberStatus> others) {
    return findNewestStatus(ownStatus, others).voterSets().stream()
        .flatMap(List::stream)
        .filter(member -> !member.equals(self) && !others.containsKey(member))
        .collect(Collectors.toSet());
  }

  private static Map<NodeAddress, MemberStatus> fetchStatuses(
      RpcClient rpc, Set<NodeAddress> members, Set<Long> fenceTokens) throws InterruptedException {
    var request = new MemberStatus.RecoveryRequest(fenceTokens);
    Map<NodeAddress, CompletableFuture<MemberStatus>> calls = new HashMap<>();
    members.forEach(member ->
        calls.put(member, rpc.call(member, MemberStatus.RECOVER, request, STATUS_TIMEOUT)));
    Map<NodeAddress, MemberStatus> statuses = new HashMap<>();
    for (Map.Entry<NodeAddress, CompletableFuture<MemberStatus>> call : calls.entrySet()) {
      try {
        statuses.put(call.getKey(), call.getValue().get());
      } catch (ExecutionException failure) {
        LOGGER.debug("No status from {}", call.getKey(), failure);
      }
    }
    return statuses;
  }

  /** Returns null if {@code others} could all be outside some quorum that includes {@code self}. */
  static @Nullable RecoveryFloor findFloor(
      NodeAddress self, MemberStatus ownStatus, Map<NodeAddress, MemberStatus> others) {
    MemberStatus newest = findNewestStatus(ownStatus, others);
    for (List<NodeAddress> voters : newest.voterSets()) {
      long answeredCount = voters.stream().filter(others::containsKey).count();
      if (answeredCount < (voters.size() + 1) / 2 && !voters.equals(List.of(self))) {
        return null;
      }
    }
    return new RecoveryFloor(
        others.values().stream().mapToLong(MemberStatus::term).max().orElse(0),
        newest.getLastEntry(),
        newest.voterSets().stream().anyMatch(voters -> voters.contains(self)));
  }

  private static MemberStatus findNewestStatus(
      MemberStatus ownStatus, Map<NodeAddress, MemberStatus> others) {
    return Stream.concat(Stream.of(ownStatus), others.values().stream())
        .max(Comparator.comparing(MemberStatus::getLastEntry))
        .orElseThrow();
  }

  boolean acceptsLeader(long leaderTerm) {
    return leaderTerm >= term;
  }

  /** Applies to the member's own candidacy too. A pre-vote is no promise, so its term is free. */
  boolean acceptsCandidate(long candidateTerm, TermIndex candidateLastEntry, boolean preVote) {
    boolean logIsCurrent = lastEntry.getIndex() < 0 || candidateLastEntry.compareTo(lastEntry) >= 0;
    return logIsCurrent && (preVote || candidateTerm > term);
  }
}
