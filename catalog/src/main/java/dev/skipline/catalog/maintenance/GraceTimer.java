package dev.skipline.catalog.maintenance;

import static java.util.Objects.requireNonNull;

import dev.skipline.catalog.NodeReport;
import dev.skipline.catalog.raft.LeaderTerm;
import dev.skipline.catalog.state.CatalogCommand;
import dev.skipline.catalog.state.CatalogState;
import dev.skipline.catalog.state.Removal;
import dev.skipline.rpc.NodeAddress;
import java.time.Duration;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Counts down the grace periods of removals during one term. No wall clock takes part: an interval
 * counts only as far as the monotonic clocks of the leader and of a majority of members all show
 * it. Time without a leader does not count. One thread calls it.
 */
final class GraceTimer {
  private static final Logger LOGGER = LoggerFactory.getLogger(GraceTimer.class);
  private static final Duration MIN_INTERVAL = Duration.ofSeconds(1);
  private static final Duration MAX_INTERVAL = Duration.ofMinutes(1);

  /** Clock readings taken after the removals below {@code endRemovalId} were committed. */
  record Reading(long endRemovalId, long leaderNanos, Map<NodeAddress, Long> nanosByMember) {
    /** Returns the time since {@code start} that no single clock can have overstated. */
    long measureElapsedMillis(Reading start, int memberCount) {
      long majorityNanos =
          nanosByMember.entrySet().stream()
              .filter(clock -> start.nanosByMember.containsKey(clock.getKey()))
              .map(clock ->
                  clock.getValue() - requireNonNull(start.nanosByMember.get(clock.getKey())))
              .sorted(Comparator.reverseOrder())
              .skip(memberCount / 2)
              .findFirst()
              .orElse(0L);
      return TimeUnit.NANOSECONDS.toMillis(
          Math.min(majorityNanos, leaderNanos - start.leaderNanos));
    }
  }

  private final LeaderTerm term;
  private final Supplier<List<NodeReport>> fetchMemberReports;
  private @Nullable Reading start;

  GraceTimer(LeaderTerm term, Supplier<List<NodeReport>> fetchMemberReports) {
    this.term = term;
    this.fetchMemberReports = fetchMemberReports;
  }

  /**
   * @param savesMarkers whether to commit only when a grace period may begin or end
   */
  void ageRemovals(boolean savesMarkers) {
    CatalogState state = term.getState();
    Collection<Removal> removals = state.retained().removals().values();
    if (removals.isEmpty()) {
      start = null;
      return;
    }
    Reading previous = start;
    if (previous != null && !isDue(previous, removals, savesMarkers)) {
      return;
    }
    List<NodeReport> members = fetchMemberReports.get();
    Map<NodeAddress, Long> nanosByMember = new HashMap<>();
    for (NodeReport member : members) {
      if (member.metrics() != null) {
        nanosByMember.put(member.address(), member.metrics().clockNanos());
      }
    }
    // A commit with an unknown outcome loses its interval instead of counting it twice.
    start = new Reading(state.nextId(), System.nanoTime(), nanosByMember);
    if (previous == null) {
      return;
    }
    long elapsedMillis = start.measureElapsedMillis(previous, members.size());
    if (elapsedMillis > 0) {
      term.commitCommand(new CatalogCommand.AgeRemovals(previous.endRemovalId, elapsedMillis));
      for (Removal removal : removals) {
        if (removal.id() < previous.endRemovalId && removal.remainingMillis() <= elapsedMillis) {
          LOGGER.info(
              "The grace period of removal {} of table {} has ended",
              removal.id(),
              removal.schema().name());
        }
      }
    }
  }

  /**
   * An interval ends early if a grace period may have ended, or has waited 1% of its length to
   * begin.
   */
  private static boolean isDue(Reading start, Collection<Removal> removals, boolean savesMarkers) {
    long millis = TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - start.leaderNanos);
    return (millis >= MAX_INTERVAL.toMillis() && !savesMarkers)
        || (millis >= MIN_INTERVAL.toMillis()
            && removals.stream()
                .anyMatch(removal ->
                    removal.remainingMillis()
                        <= (removal.id() < start.endRemovalId ? millis : 100 * millis)));
  }
}
