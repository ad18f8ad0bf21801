package dev.skipline.catalog.marker;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.skipline.catalog.TestCatalog;
import dev.skipline.catalog.marker.SimulatedGroup.Member;
import dev.skipline.catalog.raft.LogId;
import dev.skipline.catalog.state.CatalogCommand;
import dev.skipline.rpc.NodeAddress;
import java.util.List;
import java.util.Random;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Rolls back storage disks and one member's disk around a founding. */
class FoundingTest {
  private static final String TABLE_NAME = "acknowledged";
  private static final int STEP_COUNT = 200;

  private final CatalogSimulation simulation = CatalogSimulation.createWithThreeNodes();
  private final List<SimulatedStorageNode> nodes = simulation.nodes;
  private final Member rolledBackMember = simulation.catalog.members.get(0);
  private final Member laggingMember = simulation.catalog.members.get(1);
  private final Member absentMember = simulation.catalog.members.get(2);

  @BeforeEach
  void startCluster() {
    simulation.operator.healCluster();
    simulation.faults.copyDisks();
  }

  @Test
  void keepsChangeWhenOnlyTheLaggingMemberKnowsTheHolderSet() {
    nodes.subList(1, 3).forEach(node -> node.isPartitioned = true);
    simulation.runSteps(STEP_COUNT);
    laggingMember.isPaused = true;
    createTable(1);
    rollBackNodes(1);
    attemptFounding();
    assertTableIsRecovered();
  }

  @Test
  void keepsChangeThatWasMarkedOnTwoHolders() {
    laggingMember.isPaused = true;
    nodes.getLast().isPartitioned = true;
    createTable(2);
    attemptFounding();
    rollBackNodes(2);
    assertTableIsRecovered();
  }

  @Test
  void keepsChangeWhoseThirdHolderIsNotInTheLog() {
    laggingMember.isPaused = true;
    nodes.getLast().isPartitioned = true;
    var addedNode = new SimulatedStorageNode(new NodeAddress("node.invalid", 4), "zone-1");
    nodes.add(addedNode);
    addedNode.start();
    createTable(3);
    attemptFounding();
    rollBackNodes(2);
    addedNode.stop();
    assertTableIsRecovered();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void keepsChangeIfAWaitingMemberLosesItsDisk(boolean absentMemberReturnsFirst) {
    restartWithoutAbsentMember();
    if (absentMemberReturnsFirst) {
      absentMember.start();
      simulation.catalog.recoverMember(absentMember);
      simulation.catalog.recoverMember(rolledBackMember);
    }
    simulation.faults.replaceMemberDisk(rolledBackMember, 0, true);
    rollBackNodes(2);
    assertTableIsRecovered();
  }

  /** Either member with the change may be the source. */
  @ParameterizedTest
  @ValueSource(ints = {0, 2})
  void keepsChangeIfTheSourceLosesItsDiskBeforeItIsCopied(int memberIndex) {
    restartWithoutAbsentMember();
    LogId oldLogId = absentMember.disk.logId();
    absentMember.start();
    // The first step resumes, and the second founds a log because the others have not.
    simulation.catalog.recoverMember(rolledBackMember);
    simulation.catalog.recoverMember(rolledBackMember);
    assertThat(listLogIds()).containsOnly(absentMember.disk.logId()).doesNotContain(oldLogId);
    assertThat(laggingMember.getAppliedLog().state().tables()).doesNotContainKey(TABLE_NAME);

    simulation.faults.replaceMemberDisk(simulation.catalog.members.get(memberIndex), 0, true);
    rollBackNodes(2);
    assertTableIsRecovered();
  }

  private void restartWithoutAbsentMember() {
    laggingMember.isPaused = true;
    nodes.getLast().isPartitioned = true;
    acknowledgeTable(2);
    absentMember.stop();
    rolledBackMember.stop();
    attemptFounding();
  }

  private List<LogId> listLogIds() {
    return simulation.catalog.members.subList(0, 3).stream()
        .map(member -> member.disk.logId())
        .toList();
  }

  /** The change has two holders, so after their rollback only the members' logs have it. */
  @ParameterizedTest
  @MethodSource("listSeeds")
  void keepsChangeThroughRandomFoundings(long seed) {
    Random random = new Random(seed * 0x9E3779B97F4A7C15L);
    List<Member> members = simulation.catalog.members.subList(0, 3);
    nodes.getLast().isPartitioned = true;
    simulation.runSteps(STEP_COUNT);
    runRandomRecovery(random, members);
    members.forEach(Member::start);
    simulation.runSteps(STEP_COUNT);
    members.get(random.nextInt(3)).isPaused = true;
    acknowledgeTable(2);

    members.forEach(Member::stop);
    runRandomRecovery(random, members);
    simulation.faults.replaceMemberDisk(members.get(random.nextInt(3)), 0, random.nextBoolean());
    if (random.nextBoolean()) {
      runRandomRecovery(random, members);
    }
    rollBackNodes(2);
    runRandomRecovery(random, members);
    assertTableIsRecovered();
  }

  static LongStream listSeeds() {
    return LongStream.range(0, 3L * CatalogSimulationTest.SEED_COUNT);
  }

  /** Restarts members, and runs foundings that may be interrupted and a few elections. */
  private void runRandomRecovery(Random random, List<Member> members) {
    simulation.injectsFaults = true;
    for (int count = random.nextInt(40); count > 0; count--) {
      Member member = members.get(random.nextInt(3));
      switch (random.nextInt(12)) {
        case 0, 1 -> member.stop();
        case 2, 3, 4 -> member.start();
        case 5 -> simulation.catalog.runElection(member);
        default -> {
          nodes.forEach(node -> simulation.runStorageNode(simulation.catalog, node));
          simulation.catalog.recoverMember(member);
        }
      }
    }
    simulation.injectsFaults = false;
  }

  private SimulatedLeader getLeader() {
    return requireNonNull(simulation.catalog.findConfirmedLeader());
  }

  /** Leaves the table only in the log of the absent member. */
  private void createTable(int expectedHolderCount) {
    acknowledgeTable(expectedHolderCount);
    absentMember.stop();
    simulation.faults.replaceMemberDisk(rolledBackMember, 0, false);
  }

  private void acknowledgeTable(int expectedHolderCount) {
    simulation.runSteps(STEP_COUNT);
    assertThat(getLeader().getState().recovery().holderSets().stream().map(List::size))
        .containsExactly(expectedHolderCount);
    AtomicBoolean isAcknowledged = new AtomicBoolean();
    getLeader()
        .submitCommand(
            new CatalogCommand.ChangeSchema(TestCatalog.createTable(TABLE_NAME)),
            _ -> isAcknowledged.set(true));
    simulation.runSteps(STEP_COUNT);
    assertThat(isAcknowledged).isTrue();
  }

  private void rollBackNodes(int nodeCount) {
    for (SimulatedStorageNode node : nodes.subList(0, nodeCount)) {
      node.replaceDisk(requireNonNull(node.oldDisk).copy());
      node.start();
    }
  }

  /** Checks that two members neither found a log nor resume while the third is absent. */
  private void attemptFounding() {
    List<LogId> logIds = listLogIds();
    nodes.forEach(node -> node.isPartitioned = false);
    laggingMember.stop();
    laggingMember.start();
    rolledBackMember.start();
    nodes.forEach(node -> simulation.runStorageNode(simulation.catalog, node));
    simulation.catalog.recoverMember(rolledBackMember);
    assertThat(listLogIds()).isEqualTo(logIds);
    assertThat(rolledBackMember.floor).isNull();
  }

  private void assertTableIsRecovered() {
    simulation.runSteps(STEP_COUNT);
    nodes.forEach(node -> node.isPartitioned = false);
    simulation.operator.healCluster();
    assertThat(getLeader().history.getServedLog().state().tables()).containsKey(TABLE_NAME);
  }
}
