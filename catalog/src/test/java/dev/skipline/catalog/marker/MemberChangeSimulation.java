package dev.skipline.catalog.marker;

import static dev.skipline.catalog.marker.CatalogSimulation.ignoreRefusal;
import static java.util.Objects.requireNonNull;

import dev.skipline.catalog.marker.SimulatedGroup.Disk;
import dev.skipline.catalog.marker.SimulatedGroup.Member;
import dev.skipline.rpc.NodeAddress;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One seeded run in which the members change among five addresses, to any count from one to four.
 * Removed members start again, with their directories or empty ones, and {@code --catalog} options
 * stay outdated. Each round ends with a restart of everything in a random order, with one member's
 * disk and two storage disks from any earlier time. A violation is an AssertionError.
 */
final class MemberChangeSimulation {
  private static final int ROUND_COUNT = 3;
  private static final int MAX_HEALING_STEPS = 600;

  /** The disks of all members and of all storage nodes at one time. */
  private record DiskCopies(List<Disk> memberDisks, List<SimulatedStorageNode.Disk> nodeDisks) {}

  final CatalogSimulation simulation;
  private final Random random;
  private final SimulatedGroup catalog;
  private final List<DiskCopies> copies = new ArrayList<>();

  MemberChangeSimulation(long seed) {
    simulation = new CatalogSimulation(seed, FaultProfile.ONE_MEMBER_DISK, null, 5);
    random = simulation.random;
    catalog = simulation.catalog;
    catalog.onLogDiscard = simulation.workload::checkDiscardedLog;
  }

  void run() {
    simulation.operator.healCluster();
    copyDisks();
    for (int round = 0; round < ROUND_COUNT; round++) {
      for (int count = 1 + random.nextInt(3); count > 0; count--) {
        changeMembers();
        healCluster();
        if (random.nextInt(3) == 0) {
          restartCluster(false);
        }
        copyDisks();
      }
      restartCluster(true);
    }
  }

  private void copyDisks() {
    copies.add(
        new DiskCopies(
            catalog.members.stream().map(member -> member.disk).toList(),
            simulation.nodes.stream().map(node -> node.disk.copy()).toList()));
  }

  private void changeMembers() {
    List<NodeAddress> previous = simulation.members;
    List<NodeAddress> changed =
        shuffle(catalog.members).stream()
            .limit(1 + random.nextInt(4))
            .map(member -> member.address)
            .toList();
    simulation.trace.add("members " + listPorts(previous) + " -> " + listPorts(changed));
    for (Member member : catalog.members) {
      if (changed.contains(member.address) && !previous.contains(member.address)) {
        member.stop();
        member.disk = catalog.createEmptyDisk();
        member.configuredMembers =
            Stream.concat(previous.stream(), Stream.of(member.address)).toList();
        member.start();
      }
    }
    // Like CatalogLeader.setMembers, it adds one member at a time and then removes the others.
    for (NodeAddress added : changed) {
      setMembers(Stream.concat(simulation.members.stream(), Stream.of(added)).distinct().toList());
    }
    List<NodeAddress> removed = new ArrayList<>(previous);
    removed.removeAll(changed);
    if (!removed.isEmpty() && simulation.members.size() > 2 && random.nextBoolean()) {
      catalog.getMember(simulation.chooseElement(removed)).stop();
    }
    setMembers(changed);
    for (Member member : catalog.members) {
      if (!changed.contains(member.address) && random.nextInt(4) > 0) {
        member.stop();
      } else if (changed.contains(member.address) && random.nextInt(3) == 0) {
        member.configuredMembers = changed;
      }
    }
  }

  private void setMembers(List<NodeAddress> members) {
    for (int step = 0; !hasMembers(members); step++) {
      if (step == MAX_HEALING_STEPS) {
        throw new AssertionError("the members do not change" + simulation.operator.describeState());
      }
      SimulatedLeader leader = findServingLeader();
      if (leader != null && step % 20 == 0) {
        ignoreRefusal(() -> leader.setMembers(members, () -> {}));
      }
      simulation.runStep();
    }
    simulation.members = members;
  }

  private void restartCluster(boolean rollsBackDisks) {
    catalog.members.forEach(Member::stop);
    simulation.nodes.forEach(SimulatedStorageNode::stop);
    for (Member member : catalog.members) {
      if (!simulation.members.contains(member.address) && random.nextInt(4) == 0) {
        simulation.trace.add("removed member " + member.address.port() + " is emptied");
        member.disk = catalog.createEmptyDisk();
      }
    }
    if (rollsBackDisks) {
      rollBackDisks();
    }
    simulation.injectsFaults = true;
    for (int stage = 0; stage < 3; stage++) {
      List<Member> started = catalog.members.stream().filter(_ -> random.nextBoolean()).toList();
      simulation.trace.add(
          "start " + listPorts(started.stream().map(member -> member.address).toList()));
      started.forEach(Member::start);
      simulation.nodes.stream()
          .filter(_ -> random.nextInt(3) > 0)
          .forEach(SimulatedStorageNode::start);
      simulation.runSteps(random.nextInt(100));
      if (random.nextInt(3) == 0) {
        simulation.chooseElement(catalog.members).stop();
      }
    }
    simulation.injectsFaults = false;
    healCluster();
  }

  private void rollBackDisks() {
    int copyIndex = random.nextInt(copies.size());
    DiskCopies old = copies.get(copyIndex);
    Member member = simulation.chooseElement(catalog.members);
    member.disk = old.memberDisks().get(catalog.members.indexOf(member));
    simulation.trace.add("member " + member.address.port() + " has disk copy " + copyIndex);
    // Only the markers protect the log of a single member.
    if (simulation.members.equals(List.of(member.address)) || random.nextInt(3) == 0) {
      return;
    }
    for (SimulatedStorageNode node : shuffle(simulation.nodes).subList(0, 2)) {
      simulation.trace.add("node " + node.disk.nodeId + " has disk copy " + copyIndex);
      node.replaceDisk(old.nodeDisks().get(simulation.nodes.indexOf(node)).copy());
    }
  }

  /** Starts the current members and the storage nodes, and leaves all else as it is. */
  private void healCluster() {
    simulation.trace.add("healing");
    simulation.members.forEach(address -> catalog.getMember(address).start());
    simulation.nodes.forEach(SimulatedStorageNode::start);
    if (!awaitLoads()) {
      simulation.trace.add("operator");
      for (Member member : catalog.members) {
        member.stop();
        if (simulation.members.contains(member.address)) {
          member.configuredMembers = simulation.members;
          member.start();
        }
      }
      if (!awaitLoads()) {
        throw new AssertionError("the cluster does not heal" + simulation.operator.describeState());
      }
    }
  }

  /** Returns whether the current members acknowledge loads, which all of them then have. */
  private boolean awaitLoads() {
    int loadCount = simulation.workload.acknowledgedLoadCount;
    for (int step = 0; step < MAX_HEALING_STEPS; step++) {
      simulation.runStep();
      SimulatedLeader leader = findServingLeader();
      if (simulation.workload.acknowledgedLoadCount > loadCount + 1
          && leader != null
          && hasMembers(simulation.members)
          && simulation.operator.isHealed(leader)) {
        return true;
      }
    }
    return false;
  }

  private boolean hasMembers(List<NodeAddress> members) {
    SimulatedLeader leader = findServingLeader();
    return leader != null
        && MarkerWriter.toSets(leader.getVoterSets()).equals(Set.of(Set.copyOf(members)))
        && members.stream()
            .map(catalog::getMember)
            .allMatch(member ->
                member.hasLeader() && member.getVoterSets().equals(leader.getVoterSets()));
  }

  private @Nullable SimulatedLeader findServingLeader() {
    SimulatedLeader leader = catalog.findConfirmedLeader();
    return leader != null
            && leader.getState().clusterId().equals(requireNonNull(simulation.clusterId))
            && leader.history.findRefusal() == null
        ? leader
        : null;
  }

  private <T> List<T> shuffle(List<T> elements) {
    List<T> shuffled = new ArrayList<>(elements);
    Collections.shuffle(shuffled, random);
    return shuffled;
  }

  private static List<Integer> listPorts(List<NodeAddress> addresses) {
    return addresses.stream().map(NodeAddress::port).toList();
  }
}
