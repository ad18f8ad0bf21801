package dev.skipline.catalog.raft;

import com.google.common.base.Stopwatch;
import com.google.common.base.Ticker;
import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.common.collect.Maps;
import dev.skipline.rpc.NodeAddress;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * The members without a leader that have recently asked this process for its status. An old disk
 * does not name the members that were added later, so only their calls reveal them. Thread-safe.
 */
public final class RecentCallers {
  private static final Duration MAX_AGE = Duration.ofSeconds(10);

  /** Exceeds one round of a caller's requests in which another member times out. */
  private static final Duration DISCOVERY_DELAY = Duration.ofSeconds(3);

  private final Stopwatch uptime;
  private final Cache<NodeAddress, MemberStatus> statuses;

  public RecentCallers(Ticker ticker) {
    uptime = Stopwatch.createStarted(ticker);
    statuses = CacheBuilder.newBuilder().ticker(ticker).expireAfterWrite(MAX_AGE).build();
  }

  public void recordCall(NodeAddress caller, MemberStatus status) {
    statuses.put(caller, status);
  }

  /** Returns whether a member that was running when this process started has had time to call. */
  boolean isDiscoveryComplete() {
    return uptime.elapsed().compareTo(DISCOVERY_DELAY) >= 0;
  }

  /**
   * Returns the members in the log of each caller that is no voter of {@code own} and has later
   * commands. A log with the same members is left out: a removed leader may have uncommitted ones.
   */
  public Map<NodeAddress, List<NodeAddress>> findGreaterLogs(MemberStatus own) {
    Set<NodeAddress> voters = Set.copyOf(own.listVoters());
    return Map.copyOf(
        Maps.transformValues(
            Maps.filterEntries(
                Map.copyOf(statuses.asMap()),
                caller ->
                    !voters.contains(caller.getKey())
                        && !voters.equals(Set.copyOf(caller.getValue().listVoters()))
                        && MemberStatus.COMMAND_ORDER.compare(caller.getValue(), own) > 0),
            MemberStatus::listVoters));
  }
}
