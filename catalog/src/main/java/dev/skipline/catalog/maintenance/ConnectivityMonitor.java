package dev.skipline.catalog.maintenance;

import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import dev.skipline.catalog.CatalogProtocol;
import dev.skipline.catalog.CatalogProtocol.AddressList;
import dev.skipline.catalog.CatalogProtocol.ContactList;
import dev.skipline.catalog.CatalogProtocol.NodeContact;
import dev.skipline.rpc.Empty;
import dev.skipline.rpc.NodeAddress;
import dev.skipline.rpc.RpcClient;
import dev.skipline.rpc.RpcMethod;
import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Finds a follower that is better connected than the leader. A broker, and a storage node that
 * cannot reach the leader, call all members, whereas a dead or paused node calls none, and so
 * causes no election.
 */
public final class ConnectivityMonitor {
  static final Duration CHECK_INTERVAL = Duration.ofSeconds(1);
  private static final Duration PING_TIMEOUT = Duration.ofSeconds(2);
  private static final Duration MAX_LEADER_SILENCE = Duration.ofSeconds(8);

  /** The consecutive checks in which a node must have called only followers, or not answered. */
  private static final int MIN_MISS_COUNT = 8;

  private final RpcClient rpc;
  private final NodeContacts contacts;
  private final Set<NodeAddress> failedPingTargets = ConcurrentHashMap.newKeySet();
  private volatile List<NodeContact> followerContacts = List.of();

  /** Confined to the caller of {@link #findBetterMember}. */
  private Map<NodeAddress, Integer> missCounts = Map.of();

  ConnectivityMonitor(RpcClient rpc, NodeContacts contacts) {
    this.rpc = rpc;
    this.contacts = contacts;
  }

  /** Returns the {@code targets} that answer. */
  public static AddressList pingNodes(RpcClient rpc, AddressList targets) {
    return new AddressList(
        List.copyOf(
            rpc.callAll(targets.addresses(), RpcMethod.PING, Empty.INSTANCE, PING_TIMEOUT)
                .keySet()));
  }

  /** Returns the brokers that have called any member, by address. */
  Map<NodeAddress, NodeContact> getKnownBrokers() {
    Map<NodeAddress, NodeContact> latest = new HashMap<>();
    Stream.concat(followerContacts.stream(), contacts.listContacts().stream())
        .forEach(contact ->
            latest.merge(
                contact.address(),
                contact,
                (first, second) ->
                    first.silenceMillis() < second.silenceMillis() ? first : second));
    latest.values().removeIf(contact -> !contact.isBroker());
    return latest;
  }

  /** Runs one check. Returns one of {@code followers} that should lead instead, or null. */
  @Nullable NodeAddress findBetterMember(List<NodeAddress> followers) {
    Map<NodeAddress, ContactList> contactsByFollower =
        rpc.callAll(followers, CatalogProtocol.LIST_CONTACTS, Empty.INSTANCE, PING_TIMEOUT);
    followerContacts =
        contactsByFollower.values().stream().flatMap(list -> list.contacts().stream()).toList();
    Set<NodeAddress> reached = selectRecent(contacts.listContacts(), MAX_LEADER_SILENCE);
    Set<NodeAddress> missed =
        Sets.union(
            Sets.difference(selectRecent(followerContacts, FailureDetector.DOWN_AFTER), reached),
            pingCallingNodes());
    missCounts = Maps.toMap(missed, address -> missCounts.getOrDefault(address, 0) + 1);
    Set<NodeAddress> partitioned =
        Maps.filterValues(missCounts, count -> count >= MIN_MISS_COUNT).keySet();
    if (partitioned.isEmpty()) {
      return null;
    }
    var targets = new AddressList(List.copyOf(Sets.union(reached, partitioned)));
    // The leader pings last, so that a node that has just recovered does not count against it.
    Map<NodeAddress, AddressList> answeredByFollower =
        rpc.callAll(followers, CatalogProtocol.PING_NODES, targets, PING_TIMEOUT.multipliedBy(2));
    // An overloaded node misses single pings, which must not count against the leader.
    Set<NodeAddress> suspected = Sets.intersection(reached, partitioned);
    // The first ping may share a connection attempt from before the followers' pings.
    Set<NodeAddress> unanswered = findUnanswered(findUnanswered(suspected));
    Set<NodeAddress> brokers = getKnownBrokers().keySet();
    // No member needs to call a broker, so one counts for each member that it calls.
    long ownPairCount = countPairs(Sets.difference(reached, Sets.difference(unanswered, brokers)));
    for (var reply : answeredByFollower.entrySet()) {
      List<NodeContact> callers =
          contactsByFollower.getOrDefault(reply.getKey(), new ContactList(List.of())).contacts();
      Set<NodeAddress> nodes = new HashSet<>(reply.getValue().addresses());
      nodes.addAll(Sets.intersection(brokers, selectRecent(callers, FailureDetector.DOWN_AFTER)));
      if (countPairs(nodes) > ownPairCount) {
        return reply.getKey();
      }
    }
    return null;
  }

  private Set<NodeAddress> findUnanswered(Set<NodeAddress> targets) {
    return Sets.difference(
        targets, Set.copyOf(pingNodes(rpc, new AddressList(List.copyOf(targets))).addresses()));
  }

  /** Pings the storage nodes that call the leader, and returns those whose last ping failed. */
  private Set<NodeAddress> pingCallingNodes() {
    Set<NodeAddress> callers =
        selectRecent(
            contacts.listContacts().stream().filter(contact -> !contact.isBroker()).toList(),
            FailureDetector.DOWN_AFTER);
    failedPingTargets.retainAll(callers);
    for (NodeAddress address : callers) {
      var _ =
          rpc.call(address, RpcMethod.PING, Empty.INSTANCE, PING_TIMEOUT)
              .handle((_, failure) ->
                  failure == null
                      ? failedPingTargets.remove(address)
                      : failedPingTargets.add(address));
    }
    return Set.copyOf(failedPingTargets);
  }

  /** Counts the pairs of a broker and a storage node, since a statement needs both. */
  private long countPairs(Collection<NodeAddress> nodes) {
    long brokerCount = nodes.stream().filter(getKnownBrokers()::containsKey).count();
    return brokerCount * (nodes.size() - brokerCount);
  }

  private static Set<NodeAddress> selectRecent(List<NodeContact> contacts, Duration maxSilence) {
    return contacts.stream()
        .filter(contact -> contact.silenceMillis() < maxSilence.toMillis())
        .map(NodeContact::address)
        .collect(Collectors.toSet());
  }
}
