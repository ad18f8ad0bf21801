package dev.skipline.catalog.marker;

import static dev.skipline.catalog.marker.CatalogSimulation.ignoreRefusal;

import dev.skipline.catalog.marker.SimulatedGroup.Disk;
import dev.skipline.catalog.marker.SimulatedGroup.Member;
import dev.skipline.core.error.SqlException;
import dev.skipline.core.error.SqlState;
import dev.skipline.rpc.NodeAddress;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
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
  private static final int SHORT_HEALING_STEPS = 150;
  private static final int MAX_HEALING_STEPS = 400;
  private static final int STEPS_PER_START = 40;

  /** The disks of all members and of all storage nodes at one time. */
  private record DiskCopies(
      List<NodeAddress> members,
      List<Disk> memberDisks,
      List<SimulatedStorageNode.Disk> nodeDisks) {}

  final CatalogSimulation simulation;
  private final boolean rollsBackRemovedMembers;
  private final Random random;
  private final SimulatedGroup catalog;
  private final List<DiskCopies> copies = new ArrayList<>();

  /** Removed members that have lost their directories. */
  private final Set<NodeAddress> emptiedMembers = new HashSet<>();

  /** Null once the cluster has healed. */
  private @Nullable Member rolledBackMember;

  /** With {@code rollsBackRemovedMembers}, all removed members get old disks, and no other node. */
  MemberChangeSimulation(long seed, boolean rollsBackRemovedMembers) {
    this.rollsBackRemovedMembers = rollsBackRemovedMembers;
    simulation = new CatalogSimulation(seed, FaultProfile.ONE_MEMBER_DISK, null, 5);
    random = simulation.random;
    catalog = simulation.catalog;
    catalog.onLogDiscard = simulation.workload::checkDiscardedLog;
  }

  void run() {
    simulation.operator.healCluster();
    catalog.isCalledByClients = member -> !hasOtherCluster(member);
    copyDisks();
    for (int round = 0; round < ROUND_COUNT; round++) {
      for (int count = 1 + random.nextInt(3); count > 0; count--) {
        changeMembers(1, 4);
        healCluster();
        if (random.nextInt(3) == 0) {
          restartCluster(false);
        }
        copyDisks();
      }
      restartCluster(true);
    }
  }

  /**
   * Grows a single member, and then starts only it, removed members and two storage nodes. The
   * member and those nodes have disks from before the growth, and no node has an updated option
   * unless a change required it.
   */
  void runRollbackAcrossGrowth() {
    simulation.operator.healCluster();
    catalog.isCalledByClients = member -> !hasOtherCluster(member);
    changeMembers(1, 1);
    healCluster();
    Member single = catalog.getMember(simulation.members.getFirst());
    correctOption(single);
    healCluster();
    copyDisks();
    DiskCopies old = copies.getFirst();
    for (int count = 1 + random.nextInt(2); count > 0; count--) {
      changeMembers(2, 4);
      healCluster();
    }
    stopCluster();
    rolledBackMember = single;
    single.disk = old.memberDisks().get(catalog.members.indexOf(single));
    single.start();
    catalog.members.stream()
        .filter(member -> !simulation.members.contains(member.address))
        .forEach(Member::start);
    rollBackTwoNodes(old).forEach(SimulatedStorageNode::start);
    simulation.runSteps(SHORT_HEALING_STEPS);
    healCluster();
  }

  /**
   * Replaces one of three members, and then starts the added member beside the former members and
   * two storage nodes, all with disks and options from before the change. A former member may be
   * empty instead. The operator then does what the refusal says.
   */
  void runRollbackBesideAddedMember() {
    simulation.operator.healCluster();
    catalog.isCalledByClients = member -> !hasOtherCluster(member);
    List<NodeAddress> addresses =
        shuffle(catalog.members).stream().map(member -> member.address).toList();
    List<NodeAddress> former = addresses.subList(0, 3);
    changeMembers(former);
    healCluster();
    copyDisks();
    DiskCopies old = copies.getFirst();
    changeMembers(addresses.subList(1, 4));
    healCluster();
    stopCluster();
    for (NodeAddress address : former) {
      Member member = catalog.getMember(address);
      member.disk = old.memberDisks().get(catalog.members.indexOf(member));
    }
    if (random.nextBoolean()) {
      catalog.getMember(simulation.chooseElement(former)).disk = catalog.createEmptyDisk();
    }
    former.forEach(address -> restartWithOption(catalog.getMember(address), former));
    Member added = catalog.getMember(addresses.get(3));
    correctOption(added);
    catalog.recoverMember(added);
    rollBackTwoNodes(old).forEach(SimulatedStorageNode::start);
    simulation.nodes.forEach(node -> node.catalogMembers = former);
    simulation.runSteps(MAX_HEALING_STEPS);

    former.forEach(address -> catalog.getMember(address).stop());
    for (NodeAddress address : former.subList(1, 3)) {
      catalog.getMember(address).disk = catalog.createEmptyDisk();
      correctOption(catalog.getMember(address));
    }
    simulation.nodes.forEach(SimulatedStorageNode::start);
    if (!awaitLoads(MAX_HEALING_STEPS)) {
      throw new AssertionError("the cluster does not heal" + simulation.operator.describeState());
    }
  }

  /**
   * Changes the members, and then starts the former ones with their old disks and options. Two
   * storage nodes have old disks and start first; the others follow one at a time. The old disks
   * may be from a time when few nodes were up, so that those were the only holders.
   *
   * @param hasOutage whether a zone or two nodes are down from before the change until the rollback
   */
  void runRollbackOfAllFormerMembers(int nodeCount, boolean hasOutage) {
    simulation.createNodes(nodeCount);
    simulation.operator.healCluster();
    catalog.isCalledByClients = member -> !hasOtherCluster(member);
    List<NodeAddress> former = simulation.members;
    List<SimulatedStorageNode> nodes = shuffle(simulation.nodes);
    int oldCount = Math.min(2, nodeCount);
    int upCount = random.nextBoolean() ? nodeCount : Math.min(nodeCount, 2 + random.nextInt(2));
    simulation.trace.add(upCount + " nodes are up when the disks are copied");
    nodes.subList(upCount, nodeCount).forEach(SimulatedStorageNode::stop);
    simulation.runSteps(SHORT_HEALING_STEPS);
    copyDisks();
    DiskCopies old = copies.getFirst();
    healCluster();

    List<SimulatedStorageNode> absentNodes = hasOutage ? chooseOutage() : List.of();
    absentNodes.forEach(SimulatedStorageNode::stop);
    // A single member restarts before it grows, and then needs every holder.
    simulation.runSteps(former.size() == 1 ? SHORT_HEALING_STEPS : random.nextInt(20));
    do {
      changeMembers(1, 4);
    } while (Set.copyOf(simulation.members).equals(Set.copyOf(former)));
    awaitLoadAfterChange();
    stopCluster();

    List<Disk> currentDisks = catalog.members.stream().map(member -> member.disk).toList();
    for (NodeAddress address : former) {
      Member member = catalog.getMember(address);
      member.disk = old.memberDisks().get(catalog.members.indexOf(member));
      restartWithOption(member, former);
    }
    nodes.forEach(node -> node.catalogMembers = former);
    for (SimulatedStorageNode node : nodes.subList(0, oldCount)) {
      node.replaceDisk(old.nodeDisks().get(simulation.nodes.indexOf(node)).copy());
      node.start();
    }
    absentNodes.forEach(SimulatedStorageNode::start);
    for (SimulatedStorageNode node : shuffle(nodes.subList(oldCount, nodeCount))) {
      simulation.runSteps(STEPS_PER_START);
      node.start();
    }
    simulation.runSteps(STEPS_PER_START);

    if (findServingLeader() != null) {
      // They include most current members, and have rolled forward from the markers.
      simulation.members = former;
    } else {
      catalog.members.forEach(Member::stop);
      catalog.members.forEach(
          member -> member.disk = currentDisks.get(catalog.members.indexOf(member)));
      simulation.members.stream().map(catalog::getMember).forEach(this::correctOption);
    }
    healCluster();
  }

  /** Returns a zone or two nodes, but leaves enough for loads. */
  private List<SimulatedStorageNode> chooseOutage() {
    String zone = simulation.chooseElement(simulation.nodes).zone;
    Stream<SimulatedStorageNode> nodes =
        random.nextBoolean()
            ? simulation.nodes.stream().filter(node -> node.zone.equals(zone))
            : shuffle(simulation.nodes).stream().limit(2);
    List<SimulatedStorageNode> absentNodes =
        nodes.limit(simulation.nodes.size() - simulation.getReplicaCount()).toList();
    simulation.trace.add(
        "outage of " + absentNodes.stream().map(node -> node.disk.nodeId).toList());
    return absentNodes;
  }

  /** Runs until {@code set-members} would have returned, and a load is acknowledged. */
  private void awaitLoadAfterChange() {
    int loadCount = simulation.workload.acknowledgedLoadCount;
    for (int step = 0; step < 2 * MAX_HEALING_STEPS; step++) {
      simulation.runStep();
      SimulatedLeader leader = findServingLeader();
      if (leader != null
          && simulation.workload.acknowledgedLoadCount > loadCount
          && leader.getState().recovery().memberSets().size() == 1
          && leader.writer.isMemberListStored(leader.getState().recovery().position())) {
        return;
      }
    }
    throw new AssertionError("no load is acknowledged" + simulation.operator.describeState());
  }

  private void copyDisks() {
    copies.add(
        new DiskCopies(
            simulation.members,
            catalog.members.stream().map(member -> member.disk).toList(),
            simulation.nodes.stream().map(node -> node.disk.copy()).toList()));
  }

  private void changeMembers(int minMemberCount, int maxMemberCount) {
    changeMembers(
        shuffle(catalog.members).stream()
            .limit(minMemberCount + random.nextInt(maxMemberCount - minMemberCount + 1))
            .map(member -> member.address)
            .toList());
  }

  private void changeMembers(List<NodeAddress> changed) {
    List<NodeAddress> previous = simulation.members;
    simulation.trace.add("members " + listPorts(previous) + " -> " + listPorts(changed));
    for (Member member : catalog.members) {
      if (changed.contains(member.address) && !previous.contains(member.address)) {
        member.stop();
        member.disk = catalog.createEmptyDisk();
        emptiedMembers.remove(member.address);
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
        ignoreRefusal(() -> requestMembers(leader, members));
      }
      simulation.runStep();
    }
    simulation.members = members;
    simulation.nodes.forEach(node -> node.catalogMembers = members);
  }

  /** The operator updates a single member's option only if the refusal of the change says so. */
  private void requestMembers(SimulatedLeader leader, List<NodeAddress> members) {
    try {
      leader.setMembers(members, () -> {});
    } catch (SqlException refusal) {
      if (refusal.getState() != SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE) {
        throw refusal;
      }
      restartWithOption(catalog.getMember(simulation.members.getFirst()), members);
    }
  }

  private void stopCluster() {
    catalog.members.forEach(Member::stop);
    simulation.nodes.forEach(SimulatedStorageNode::stop);
    for (Member member : catalog.members) {
      if (!simulation.members.contains(member.address) && random.nextInt(4) == 0) {
        simulation.trace.add("removed member " + member.address.port() + " is emptied");
        emptiedMembers.add(member.address);
        member.disk = catalog.createEmptyDisk();
      }
    }
  }

  private void restartCluster(boolean rollsBackDisks) {
    stopCluster();
    if (rollsBackRemovedMembers) {
      rollBackRemovedMembers();
    } else if (rollsBackDisks) {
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

  private void rollBackRemovedMembers() {
    int copyIndex = random.nextInt(copies.size());
    DiskCopies old = copies.get(copyIndex);
    simulation.trace.add("removed members have disk copy " + copyIndex);
    for (Member member : catalog.members) {
      if (!simulation.members.contains(member.address)) {
        member.disk = old.memberDisks().get(catalog.members.indexOf(member));
      }
    }
  }

  private void rollBackDisks() {
    int copyIndex = random.nextInt(copies.size());
    DiskCopies old = copies.get(copyIndex);
    Member member =
        random.nextInt(3) == 0
            ? simulation.chooseElement(catalog.members)
            : catalog.getMember(simulation.chooseElement(old.members()));
    boolean isSingle = simulation.members.equals(List.of(member.address));
    if (isSingle && !old.members().equals(simulation.members)) {
      return; // A rollback of all members across a change of members needs a restore.
    }
    rolledBackMember = member;
    member.disk = old.memberDisks().get(catalog.members.indexOf(member));
    simulation.trace.add("member " + member.address.port() + " has disk copy " + copyIndex);
    // Only the markers protect the log of a single member.
    if (isSingle || random.nextInt(3) == 0) {
      simulation.nodes.forEach(node -> node.catalogMembers = old.members());
      return;
    }
    rollBackTwoNodes(old);
  }

  private List<SimulatedStorageNode> rollBackTwoNodes(DiskCopies old) {
    List<SimulatedStorageNode> nodes = shuffle(simulation.nodes).subList(0, 2);
    for (SimulatedStorageNode node : nodes) {
      simulation.trace.add("node " + node.disk.nodeId + " has an old disk");
      node.replaceDisk(old.nodeDisks().get(simulation.nodes.indexOf(node)).copy());
    }
    // An old disk of several members, beside an emptied one of them, is a second catalog disk
    // fault.
    if (old.members().size() == 1 || Collections.disjoint(old.members(), emptiedMembers)) {
      simulation.trace.add("no storage node has an updated option");
      simulation.nodes.forEach(node -> node.catalogMembers = old.members());
    }
    return nodes;
  }

  /** Starts the current members, the storage nodes and possibly all removed members. */
  private void healCluster() {
    boolean startsRemovedMembers = random.nextBoolean();
    simulation.trace.add("healing, with all removed members " + startsRemovedMembers);
    simulation.nodes.forEach(SimulatedStorageNode::start);
    catalog.members.stream()
        .filter(member -> startsRemovedMembers || simulation.members.contains(member.address))
        .forEach(Member::start);
    if (!awaitLoads(SHORT_HEALING_STEPS)) {
      stopSecondCluster();
      simulation.members.stream()
          .map(catalog::getMember)
          .filter(this::needsCorrectOption)
          .forEach(this::correctOption);
      if (!awaitLoads(MAX_HEALING_STEPS)) {
        emptyRolledBackMember();
      }
    }
    simulation.nodes.forEach(node -> node.catalogMembers = simulation.members);
    rolledBackMember = null;
  }

  private void stopSecondCluster() {
    if (catalog.members.stream().anyMatch(member -> member.isRunning && hasOtherCluster(member))) {
      catalog.members.stream()
          .filter(member -> !simulation.members.contains(member.address))
          .forEach(Member::stop);
    }
  }

  /** Emptied members that know no current one begin a cluster of their own. */
  private boolean hasOtherCluster(Member member) {
    return !member.disk.log().isEmpty()
        && !member.getAppliedLog().state().clusterId().equals(simulation.clusterId);
  }

  /** An outdated option must do if it lists another current member, and no stopped one. */
  private boolean needsCorrectOption(Member member) {
    List<NodeAddress> others = new ArrayList<>(member.configuredMembers);
    others.remove(member.address);
    return Collections.disjoint(others, simulation.members)
        || !others.stream().map(catalog::getMember).allMatch(Member::isReachable);
  }

  private void correctOption(Member member) {
    restartWithOption(member, simulation.members);
  }

  private static void restartWithOption(Member member, List<NodeAddress> configuredMembers) {
    member.stop();
    member.configuredMembers = configuredMembers;
    member.start();
  }

  /** Only one of two members, or one whose old disk is of another cluster, may need this. */
  private void emptyRolledBackMember() {
    Member member = rolledBackMember;
    if (member != null && (simulation.members.size() == 2 || hasOtherCluster(member))) {
      simulation.trace.add("operator empties member " + member.address.port());
      catalog.members.forEach(Member::stop);
      member.disk = catalog.createEmptyDisk();
      simulation.members.stream().map(catalog::getMember).forEach(this::correctOption);
    }
    if (!awaitLoads(MAX_HEALING_STEPS)) {
      throw new AssertionError("the cluster does not heal" + simulation.operator.describeState());
    }
  }

  /** Returns whether the current members acknowledge loads, which all of them then have. */
  private boolean awaitLoads(int maxStepCount) {
    int loadCount = simulation.workload.acknowledgedLoadCount;
    for (int step = 0; step < maxStepCount; step++) {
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
    return leader != null && leader.history.findRefusal() == null ? leader : null;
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
