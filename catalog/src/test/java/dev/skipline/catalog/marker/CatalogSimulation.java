package dev.skipline.catalog.marker;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Ticker;
import dev.skipline.catalog.marker.SimulatedGroup.Member;
import dev.skipline.catalog.raft.RecentCallers;
import dev.skipline.catalog.state.CatalogCommand;
import dev.skipline.catalog.state.CatalogState;
import dev.skipline.catalog.state.NodeHealth;
import dev.skipline.catalog.state.StorageNodeInfo;
import dev.skipline.core.error.SqlException;
import dev.skipline.rpc.NodeAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * One seeded, single-threaded run of a cluster. Rounds of faults alternate with periods without
 * any, in which the cluster must heal and acknowledge a load. A violation is an AssertionError.
 */
final class CatalogSimulation {
  private static final int ROUND_COUNT = 4;
  private static final int FAULTS_PER_ROUND = 12;

  final Random random;
  final FaultProfile profile;
  final @Nullable OldRule oldRule;
  final SimulatedNetwork network = new SimulatedNetwork(this);
  final SimulatedWorkload workload = new SimulatedWorkload(this);
  final List<SimulatedStorageNode> nodes = new ArrayList<>();
  final List<String> trace = new ArrayList<>();

  final SimulatedGroup catalog;
  final SimulatedFaults faults;
  final SimulatedOperator operator;

  /** The members, as far as the operator knows. */
  List<NodeAddress> members;

  private long lastId;
  private long nowNanos;
  boolean injectsFaults;

  @Nullable String clusterId;

  CatalogSimulation(long seed, FaultProfile profile, @Nullable OldRule oldRule) {
    this(seed, profile, oldRule, 4);
  }

  CatalogSimulation(
      long seed, FaultProfile profile, @Nullable OldRule oldRule, int memberAddressCount) {
    random = new Random(seed * 0x9E3779B97F4A7C15L);
    this.profile = profile;
    this.oldRule = oldRule;
    boolean hasSingleMember = random.nextInt(3) == 0 && profile != FaultProfile.OLD_DISKS;
    catalog =
        new SimulatedGroup(this, "catalog.invalid", memberAddressCount, hasSingleMember ? 1 : 3);
    members = catalog.members.getFirst().configuredMembers;
    faults = new SimulatedFaults(this);
    operator = new SimulatedOperator(this);
    createNodes(3 + random.nextInt(6));
  }

  /** Replaces the storage nodes, none of which has started, with others in three zones. */
  void createNodes(int nodeCount) {
    nodes.clear();
    for (int port = nodeCount; port > 0; port--) {
      nodes.add(
          new SimulatedStorageNode(new NodeAddress("node.invalid", port), "zone-" + port % 3));
    }
  }

  int getReplicaCount() {
    return Math.min(3, nodes.size());
  }

  /** Returns a simulation of three members and three storage nodes, none of them started. */
  static CatalogSimulation createWithThreeNodes() {
    return LongStream.range(0, 100)
        .mapToObj(seed -> new CatalogSimulation(seed, FaultProfile.OLD_DISKS, null))
        .filter(candidate -> candidate.nodes.size() == 3)
        .findFirst()
        .orElseThrow();
  }

  long createId() {
    return ++lastId;
  }

  boolean injectsFault(int oneInCount) {
    return injectsFaults && random.nextInt(oneInCount) == 0;
  }

  <T> T chooseElement(List<T> elements) {
    return elements.get(random.nextInt(elements.size()));
  }

  Announcements createAnnouncements() {
    return new Announcements(createTicker());
  }

  RecentCallers createCallers() {
    return new RecentCallers(createTicker());
  }

  private Ticker createTicker() {
    return new Ticker() {
      @Override
      public long read() {
        return nowNanos;
      }
    };
  }

  @Nullable SimulatedStorageNode findRunningNode(NodeAddress address) {
    return nodes.stream()
        .filter(node -> node.store != null && !node.isPartitioned && node.address.equals(address))
        .findFirst()
        .orElse(null);
  }

  void run() {
    operator.healCluster();
    for (int round = 0; round < ROUND_COUNT; round++) {
      faults.copyDisks();
      if (members.size() == 1 && random.nextBoolean()) {
        ignoreRefusal(operator::changeMembers);
        operator.healCluster();
        faults.isolateFirstMember();
        operator.healCluster();
      }
      injectsFaults = true;
      if (profile.losesMemberDisks()) {
        faults.loseStorageDisks();
      }
      for (int count = 0; count < FAULTS_PER_ROUND; count++) {
        ignoreRefusal(faults::injectFault);
        runSteps(random.nextInt(3) == 0 ? 0 : random.nextInt(60));
      }
      injectsFaults = false;
      operator.healCluster();
    }
  }

  static void ignoreRefusal(Runnable action) {
    try {
      action.run();
    } catch (SqlException _) {
      // A failure may cost an error.
    }
  }

  void runSteps(int count) {
    for (int step = 0; step < count; step++) {
      runStep();
    }
  }

  void runStep() {
    nowNanos += TimeUnit.MILLISECONDS.toNanos(100);
    runMember(catalog, chooseElement(catalog.members));
    runStorageNode(catalog, chooseElement(nodes));
    SimulatedLeader leader = catalog.findConfirmedLeader();
    if (leader != null && leader.getState().clusterId().equals(clusterId)) {
      ignoreRefusal(() -> {
        switch (random.nextInt(4)) {
          case 0 -> workload.beginWrite(leader);
          case 1 -> workload.continueWrite(leader);
          default -> {}
        }
        workload.readState(leader);
      });
    }
    network.deliverEvents(injectsFaults ? random.nextInt(30) : 60);
  }

  /** Follows {@code CatalogLeader.maintainCatalog}. */
  void runMember(SimulatedGroup group, Member member) {
    group.recoverMember(member);
    group.runElection(member);
    for (Member other : group.members) {
      SimulatedLeader leader = other.leader;
      if (leader != null && other.isReachable()) {
        ignoreRefusal(() -> {
          leader.acknowledgeRequests();
          if (random.nextBoolean()) {
            leader.sendHeartbeats();
            leader.history.verifyHistory();
            leader.history.checkVerified();
            detectFailures(leader);
            leader.writer.maintainMarkers();
          }
        });
      }
    }
  }

  private void detectFailures(SimulatedLeader leader) {
    Map<Integer, NodeHealth> changes = new TreeMap<>();
    for (StorageNodeInfo info : leader.getState().nodes().values()) {
      SimulatedStorageNode node = findRunningNode(info.address());
      boolean isUp = node != null && node.isRegistered && node.isRunningAs(info.id());
      if (isUp != info.isLive()) {
        changes.put(info.id(), isUp ? NodeHealth.UP : NodeHealth.DOWN);
      }
    }
    if (!changes.isEmpty() && random.nextInt(6) == 0) {
      leader.commitCommand(new CatalogCommand.SetNodeHealth(changes));
    }
  }

  /** Follows {@code MarkerService} and {@code StorageMembership}. */
  void runStorageNode(SimulatedGroup group, SimulatedStorageNode node) {
    MarkerStore store = node.store;
    if (store == null || node.isPartitioned) {
      return;
    }
    SimulatedLeader leader = group.findConfirmedLeader();
    if (!node.isRegistered
        || leader == null
        || leader.history.findRefusal() != null
        || !leader.getState().getLineage().getIncarnationId().equals(store.getIncarnationId())) {
      announceNode(group, node, store);
    }
    CatalogState state = leader == null ? CatalogState.EMPTY : leader.getState();
    if (leader == null
        || state.clusterId().isEmpty()
        || !node.joinIncarnation(state.getLineage())) {
      return;
    }
    clusterId = clusterId == null ? state.clusterId() : clusterId;
    ignoreRefusal(() -> {
      if (!node.isRegistered) {
        leader.submitCommand(
            new CatalogCommand.RegisterNode(node.disk.nodeId, node.address, node.zone),
            nodeId -> {
              if (store.equals(node.store)
                  && state.getLineage().getIncarnationId().equals(store.getIncarnationId())
                  && (node.disk.nodeId == null || node.disk.nodeId == nodeId)) {
                node.disk.clusterId = state.clusterId();
                node.disk.nodeId = (int) nodeId;
                store.setIdentity(state.clusterId(), (int) nodeId);
                node.isRegistered = true;
                node.hasMoved = false;
                announceNode(group, node, store);
              }
            });
      } else if (!group.equals(catalog)) {
        return; // The files of a trial restore's node count as lost.
      } else if (random.nextInt(6) == 0) {
        workload.maintainReplicas(leader, node, requireNonNull(node.disk.nodeId));
      } else if (random.nextInt(3) == 0) {
        workload.executeTombstones(leader, node, requireNonNull(node.disk.nodeId));
      }
    });
  }

  private static void announceNode(
      SimulatedGroup group, SimulatedStorageNode node, MarkerStore store) {
    group.members.stream()
        .filter(Member::isReachable)
        .forEach(member ->
            member.announcements.recordAnnouncement(store.createAnnouncement(node.address)));
  }
}
