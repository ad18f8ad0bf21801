package dev.skipline.catalog.marker;

import static dev.skipline.catalog.marker.CatalogSimulation.ignoreRefusal;
import static java.util.Objects.requireNonNull;

import dev.skipline.catalog.CatalogProtocol.RestoreRequest;
import dev.skipline.catalog.marker.SimulatedGroup.Member;
import dev.skipline.catalog.state.CatalogCommand;
import dev.skipline.core.schema.SchemaChange;
import dev.skipline.rpc.NodeAddress;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import org.jspecify.annotations.Nullable;

/** Injects a simulation's faults, within the disk limits of its {@link FaultProfile}. */
final class SimulatedFaults {
  private final CatalogSimulation simulation;
  private final Random random;
  private final SimulatedGroup catalog;
  private final List<SimulatedStorageNode> nodes;
  private boolean hasLostMemberDisk;
  private int replacedStorageDiskCount;
  private @Nullable SimulatedStorageNode trialNode;

  SimulatedFaults(CatalogSimulation simulation) {
    this.simulation = simulation;
    random = simulation.random;
    catalog = simulation.catalog;
    nodes = simulation.nodes;
  }

  void injectFault() {
    Member member = simulation.chooseElement(catalog.members);
    List<SimulatedStorageNode> someNodes = chooseNodes(1 + random.nextInt(nodes.size() - 1));
    int kind = random.nextInt(simulation.profile == FaultProfile.OLD_DISKS ? 20 : 16);
    simulation.trace.add("fault " + kind + " on member " + member.address.port());
    switch (kind) {
      case 0 -> member.stop();
      case 1 -> member.isPaused = true;
      case 2, 3 -> startMembers(random.nextBoolean());
      case 4 -> someNodes.forEach(SimulatedStorageNode::stop);
      case 5 -> someNodes.forEach(SimulatedStorageNode::start);
      case 6 -> {
        // The nodes that miss some commits are then the only ones up.
        nodes.forEach(SimulatedStorageNode::start);
        someNodes.forEach(SimulatedStorageNode::stop);
        simulation.runSteps(random.nextInt(120));
        nodes.forEach(SimulatedStorageNode::stop);
        someNodes.forEach(SimulatedStorageNode::start);
        replaceMemberDisks(member);
        simulation.runSteps(30);
      }
      case 7 -> swapAddresses(chooseNodes(2));
      case 8 -> simulation.operator.changeMembers();
      case 9 -> simulation.operator.restoreCatalog(false);
      case 10 -> copyDisks();
      case 11 -> {
        catalog.members.forEach(Member::stop);
        startMembers(random.nextBoolean());
      }
      case 12 ->
          catalog.members.stream().filter(other -> other.leader != null).forEach(Member::stop);
      case 13 -> isolateFirstMember();
      case 16 -> replaceStorageDisks(someNodes);
      case 17, 18, 19 -> hideRecentEntries(someNodes);
      default -> {
        // An empty disk is known only by its registered address.
        if (simulation.profile == FaultProfile.STORAGE_DISKS
            && nodes.stream().noneMatch(node -> node.hasMoved)) {
          for (SimulatedStorageNode node : someNodes) {
            boolean isOld = node.oldDisk != null && random.nextBoolean();
            node.replaceDisk(
                isOld ? requireNonNull(node.oldDisk).copy() : new SimulatedStorageNode.Disk());
            node.start();
          }
        }
        replaceMemberDisks(member);
      }
    }
  }

  /**
   * Commits entries without one member and {@code laggingNodes}. Of the other members and nodes,
   * some then stop and some lose their disks.
   */
  private void hideRecentEntries(List<SimulatedStorageNode> laggingNodes) {
    List<Member> shuffled =
        new ArrayList<>(simulation.members.stream().map(catalog::getMember).toList());
    Collections.shuffle(shuffled, random);
    startMembers(true);
    nodes.forEach(SimulatedStorageNode::start);
    simulation.runSteps(60);
    copyDisks();
    shuffled.getFirst().isPaused = true;
    laggingNodes.forEach(node -> node.isPartitioned = true);
    simulation.runSteps(random.nextInt(120));
    laggingNodes.forEach(node -> node.isPartitioned = false);
    shuffled.get(1).stop();
    List<SimulatedStorageNode> currentNodes = new ArrayList<>(chooseNodes(nodes.size()));
    currentNodes.removeAll(laggingNodes);
    currentNodes.forEach(SimulatedStorageNode::stop);
    replaceStorageDisks(currentNodes);
    if (!hasLostMemberDisk) {
      hasLostMemberDisk = true;
      replaceMemberDisk(shuffled.getLast(), 0, random.nextInt(4) == 0);
    }
    shuffled.getFirst().start();
    shuffled.getLast().start();
    simulation.runSteps(random.nextInt(60));
  }

  /** Restarts {@code candidates} on old or empty disks, up to the round's limit of two. */
  private void replaceStorageDisks(List<SimulatedStorageNode> candidates) {
    for (SimulatedStorageNode node : candidates) {
      if (replacedStorageDiskCount < 2 && nodes.stream().noneMatch(other -> other.hasMoved)) {
        replacedStorageDiskCount++;
        boolean isOld = random.nextInt(4) > 0;
        simulation.trace.add(
            "storage disk " + node.disk.nodeId + " is " + (isOld ? "old" : "empty"));
        node.replaceDisk(
            isOld ? requireNonNull(node.oldDisk).copy() : new SimulatedStorageNode.Disk());
        node.start();
      }
    }
  }

  /** Runs the first member alone, possibly on an old disk. */
  void isolateFirstMember() {
    Member first = catalog.members.getFirst();
    replaceMemberDisks(first);
    catalog.members.forEach(other -> other.isPaused = true);
    first.start();
    nodes.forEach(SimulatedStorageNode::start);
    simulation.runSteps(120);
    startMembers(true);
  }

  private List<SimulatedStorageNode> chooseNodes(int count) {
    List<SimulatedStorageNode> shuffled = new ArrayList<>(nodes);
    Collections.shuffle(shuffled, random);
    return shuffled.subList(0, count);
  }

  private void startMembers(boolean startsAll) {
    simulation.members.stream()
        .filter(_ -> startsAll || random.nextInt(3) > 0)
        .forEach(address -> catalog.getMember(address).start());
  }

  void copyDisks() {
    catalog.members.stream()
        .filter(member -> !member.disk.log().isEmpty())
        .forEach(member -> member.oldDisks.add(member.disk));
    nodes.forEach(node -> node.oldDisk = node.disk.copy());
  }

  private void swapAddresses(List<SimulatedStorageNode> pair) {
    if (pair.stream().allMatch(node -> node.isRegistered)) {
      pair.forEach(SimulatedStorageNode::stop);
      NodeAddress address = pair.getFirst().address;
      pair.getFirst().address = pair.getLast().address;
      pair.getLast().address = address;
      pair.forEach(node -> node.hasMoved = true);
      pair.forEach(SimulatedStorageNode::start);
    }
  }

  private void replaceMemberDisks(Member chosen) {
    if (simulation.operator.isRestoring
        || !(simulation.profile.losesMemberDisks() || simulation.profile == FaultProfile.OLD_DISKS)
        || (hasLostMemberDisk && simulation.profile != FaultProfile.ALL_MEMBER_DISKS)) {
      return;
    }
    hasLostMemberDisk = true;
    boolean losesAll = random.nextInt(3) == 0 && simulation.profile != FaultProfile.OLD_DISKS;
    boolean affectsAll =
        losesAll || (simulation.profile == FaultProfile.ALL_MEMBER_DISKS && random.nextBoolean());
    int age = random.nextInt(1 + chosen.oldDisks.size());
    simulation.trace.add(
        "member disks: all lost " + losesAll + ", all affected " + affectsAll + ", age " + age);
    for (Member member : affectsAll ? catalog.members : List.of(chosen)) {
      replaceMemberDisk(member, age, losesAll);
    }
    startMembers(random.nextBoolean());
  }

  /** Stops {@code member}, and gives it an empty disk or the copy {@code age} before the latest. */
  void replaceMemberDisk(Member member, int age, boolean isEmpty) {
    member.stop();
    if (isEmpty || member.oldDisks.isEmpty()) {
      member.disk = catalog.createEmptyDisk();
      member.configuredMembers = simulation.members;
    } else {
      member.disk = member.oldDisks.get(Math.max(0, member.oldDisks.size() - 1 - age));
    }
  }

  /** Uses up the round's two storage disks, one of them possibly in a trial restore. */
  void loseStorageDisks() {
    List<SimulatedStorageNode> lost = chooseNodes(random.nextInt(3));
    simulation.trace.add(lost.size() + " storage disks are lost");
    for (SimulatedStorageNode node : lost) {
      if (trialNode == null && random.nextInt(3) == 0) {
        runTrialRestore(node);
      } else {
        node.replaceDisk(new SimulatedStorageNode.Disk());
      }
      if (random.nextBoolean()) {
        node.start();
      }
    }
    if (random.nextInt(3) == 0) {
      // The members lose entries while only the nodes without markers are up.
      nodes.forEach(SimulatedStorageNode::stop);
      lost.forEach(SimulatedStorageNode::start);
      replaceMemberDisks(simulation.chooseElement(catalog.members));
      simulation.runSteps(30);
    }
  }

  /** Restores the backup into a second catalog with one node, and drops the table there. */
  private void runTrialRestore(SimulatedStorageNode node) {
    simulation.trace.add("trial restore with node " + node.disk.nodeId);
    trialNode = node;
    node.stop();
    node.start();
    SimulatedGroup trial = new SimulatedGroup(simulation, "trial.invalid", 1, 1);
    trial.members.getFirst().start();
    for (int step = 0; step < 40; step++) {
      boolean restores = step == 10;
      simulation.runMember(trial, trial.members.getFirst());
      simulation.runStorageNode(trial, node);
      SimulatedLeader leader = trial.findConfirmedLeader();
      if (leader != null) {
        ignoreRefusal(() -> {
          if (restores) {
            leader.history.restoreCatalog(
                new RestoreRequest(simulation.operator.backup, true),
                "trial-" + simulation.createId());
          }
          var table = leader.getState().tables().get(SimulatedWorkload.TABLE_NAME);
          if (table != null) {
            var drop = new SchemaChange.DropTable(table.schema().id());
            leader.submitCommand(new CatalogCommand.ChangeSchema(drop), _ -> {});
          }
        });
      }
      simulation.network.deliverEvents(60);
    }
    trial.members.getFirst().stop();
    node.stop();
  }

  void emptyTrialNode() {
    if (trialNode != null) {
      trialNode.replaceDisk(new SimulatedStorageNode.Disk());
      trialNode = null;
    }
  }

  void resetDiskLimits() {
    hasLostMemberDisk = false;
    replacedStorageDiskCount = 0;
  }
}
