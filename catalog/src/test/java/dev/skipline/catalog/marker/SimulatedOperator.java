package dev.skipline.catalog.marker;

import static dev.skipline.catalog.marker.CatalogSimulation.ignoreRefusal;
import static java.util.Objects.requireNonNull;

import dev.skipline.catalog.CatalogProtocol.RestoreRequest;
import dev.skipline.catalog.marker.SimulatedGroup.Member;
import dev.skipline.catalog.state.CatalogCodec;
import dev.skipline.catalog.state.CatalogSnapshot;
import dev.skipline.catalog.state.CatalogState;
import dev.skipline.core.error.SqlException;
import dev.skipline.rpc.NodeAddress;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.function.BooleanSupplier;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Changes the members, restores the catalog and heals a simulated cluster. */
final class SimulatedOperator {
  private static final int MAX_HEALING_STEPS = 1000;

  /** The refusal of a restore for a set of one or two holders, whose disks are all empty. */
  private static final Pattern EMPTY_SMALL_SET =
      Pattern.compile("\\[[^,]+(,[^,]+)?] have lost their commit markers");

  private final CatalogSimulation simulation;
  private final Random random;
  private final SimulatedGroup catalog;
  private final List<SimulatedStorageNode> nodes;
  int restoreCount;
  byte @Nullable [] backup;

  /** Losing the catalog again before the nodes have joined it may need consent to data loss. */
  boolean isRestoring;

  SimulatedOperator(CatalogSimulation simulation) {
    this.simulation = simulation;
    random = simulation.random;
    catalog = simulation.catalog;
    nodes = simulation.nodes;
  }

  void changeMembers() {
    SimulatedLeader leader = catalog.findConfirmedLeader();
    List<NodeAddress> changed =
        new ArrayList<>(catalog.members.stream().map(member -> member.address).toList());
    changed.remove(random.nextInt(changed.size()));
    // New members that know no current one would begin a catalog of their own.
    if (leader != null
        && leader.getState().clusterId().equals(simulation.clusterId)
        && !Collections.disjoint(changed, simulation.members)) {
      for (NodeAddress address : changed) {
        Member member = catalog.getMember(address);
        if (!simulation.members.contains(address) && !member.isRunning) {
          member.disk = catalog.createEmptyDisk();
          member.configuredMembers = changed;
          member.start();
          catalog.recoverMember(member);
          catalog.recoverMember(member);
        }
      }
      if (simulation.members.size() == 1) {
        catalog.getMember(simulation.members.getFirst()).configuredMembers = changed;
      }
      leader.history.verifyHistory();
      leader.setMembers(
          changed,
          () -> {
            simulation.trace.add("the members are " + changed);
            simulation.members = changed;
            // The option of a member may stay outdated until the cluster heals.
            catalog.members.stream()
                .filter(_ -> random.nextBoolean())
                .forEach(member -> member.configuredMembers = changed);
          });
    }
  }

  /**
   * Without consent to data loss a restore must be safe at any time, so nothing is checked first.
   */
  void restoreCatalog(boolean acceptsDataLoss) {
    SimulatedLeader leader = catalog.findConfirmedLeader();
    if (leader != null) {
      String incarnationId = "restore-" + simulation.createId();
      leader.history.restoreCatalog(
          new RestoreRequest(random.nextBoolean() ? backup : null, acceptsDataLoss), incarnationId);
      if (leader.getState().getIncarnationId().endsWith(incarnationId)) {
        simulation.trace.add(incarnationId);
        restoreCount++;
        isRestoring = true;
      }
    }
  }

  /** Does what an operator would: starts everything, corrects options, and restores if told to. */
  void healCluster() {
    simulation.trace.add("healing");
    simulation.faults.emptyTrialNode();
    nodes.forEach(SimulatedStorageNode::start);
    int loadCount = simulation.workload.acknowledgedLoadCount;
    runUntil(() -> simulation.workload.acknowledgedLoadCount > loadCount + 2 && isHealed());
    SimulatedLeader leader = requireNonNull(catalog.findConfirmedLeader());
    simulation.members = leader.getVoterSets().getFirst();
    for (Member member : catalog.members) {
      member.configuredMembers = simulation.members;
      if (!simulation.members.contains(member.address)) {
        member.stop();
      }
    }
    simulation.faults.resetDiskLimits();
    isRestoring = false;
    if (backup == null || random.nextInt(3) == 0) {
      backup = CatalogCodec.encodeRecord(CatalogSnapshot.of(leader.getState()));
    }
  }

  private void runUntil(BooleanSupplier condition) {
    for (int step = 0; !condition.getAsBoolean(); step++) {
      if (step == MAX_HEALING_STEPS) {
        throw new AssertionError("the cluster does not heal: " + describeState());
      }
      if (step % 200 == 0) {
        repairByOperator(step / 200);
      }
      simulation.runStep();
    }
  }

  private void repairByOperator(int attempt) {
    boolean isStuck = attempt > 0;
    for (Member member : catalog.members) {
      boolean isMember = simulation.members.contains(member.address);
      if (attempt == 1
          && simulation.members.size() > 1
          && member.getVoterSets().equals(List.of(List.of(member.address)))) {
        member.stop(); // A corrected option takes effect at a restart.
        member.configuredMembers =
            Stream.concat(simulation.members.stream(), Stream.of(member.address))
                .distinct()
                .toList();
      }
      if (attempt == 3 && !isMember && !member.hasVoter(member.address)) {
        // A removed member cannot lead, even if old disks leave it with the newest log.
        simulation.faults.replaceMemberDisk(member, 0, true);
      }
      if (isMember) {
        member.configuredMembers = simulation.members;
      }
      // A former member may still be one, if a change was undone.
      if (isMember || isStuck) {
        member.start();
      }
    }
    SimulatedLeader leader = catalog.findConfirmedLeader();
    if (isStuck && leader != null) {
      for (SimulatedStorageNode node : nodes) {
        String incarnationId = requireNonNull(node.store).getIncarnationId();
        if (incarnationId != null
            && incarnationId.startsWith("cluster-")
            && !incarnationId.equals(simulation.clusterId)) {
          node.replaceDisk(new SimulatedStorageNode.Disk()); // It joined an empty catalog.
          node.start();
        }
      }
      try {
        restoreCatalog(false);
      } catch (SqlException refusal) {
        // Even with consent, no load may be lost.
        if (attempt > 2 && EMPTY_SMALL_SET.matcher(String.valueOf(refusal.getMessage())).find()) {
          ignoreRefusal(() -> restoreCatalog(true));
        }
        if (attempt == 3
            && simulation.profile == FaultProfile.ALL_MEMBER_DISKS
            && String.valueOf(refusal.getMessage()).contains("with empty directories")) {
          catalog.members.forEach(member -> simulation.faults.replaceMemberDisk(member, 0, true));
          simulation.members.forEach(address -> catalog.getMember(address).start());
        }
      }
    }
  }

  private boolean isHealed() {
    SimulatedLeader leader = catalog.findConfirmedLeader();
    return leader != null && isHealed(leader);
  }

  boolean isHealed(SimulatedLeader leader) {
    if (leader.history.findRefusal() != null || leader.getVoterSets().size() > 1) {
      return false;
    }
    CatalogState state = leader.getState();
    return nodes.stream().allMatch(node -> node.isRegistered)
        && nodes.stream().allMatch(node -> state.getNode(requireNonNull(node.disk.nodeId)).isLive())
        && state.recovery().holderSets().equals(List.of(MarkerHolders.selectHolders(state)))
        && state.recovery().memberSets().size() == 1
        && nodes.stream()
            .filter(node -> state.recovery().holderSets().getFirst().contains(node.disk.nodeId))
            .allMatch(node ->
                requireNonNull(node.store).getCoverage().head().position()
                    >= state.recovery().position())
        && leader.getVoterSets().getFirst().stream()
            .allMatch(address -> catalog.getMember(address).isCaughtUp());
  }

  String describeState() {
    StringBuilder text = new StringBuilder();
    for (Member member : catalog.members) {
      text.append("\n").append(member.isRunning).append(' ').append(member.getStatus());
      text.append(" --catalog ").append(member.configuredMembers);
      SimulatedLeader leader = member.leader;
      if (leader != null) {
        text.append("\n  ").append(leader.history.findRefusal());
        text.append("\n  ").append(leader.getState().recovery()).append(leader.getState().nodes());
      }
    }
    for (SimulatedStorageNode node : nodes) {
      MarkerStore store = node.store;
      text.append("\n").append(store == null ? "down" : store.createAnnouncement(node.address));
    }
    return text.toString();
  }
}
