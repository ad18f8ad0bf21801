package dev.skipline.catalog.marker;

import static dev.skipline.catalog.marker.CatalogSimulation.ignoreRefusal;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.skipline.catalog.CatalogProtocol.RestoreRequest;
import dev.skipline.catalog.TestCatalog;
import dev.skipline.catalog.marker.SimulatedGroup.Member;
import dev.skipline.catalog.state.CatalogCodec;
import dev.skipline.catalog.state.CatalogCommand;
import dev.skipline.catalog.state.CatalogEntry;
import dev.skipline.catalog.state.CatalogSnapshot;
import dev.skipline.catalog.state.CatalogState;
import dev.skipline.rpc.NodeAddress;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInfo;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Restores from abandoned, damaged and foreign histories, in a simulation without loads. */
class RestoreHistoryTest {
  private static final String WITHOUT_TABLE = "without-table";
  private static final int STEP_COUNT = 400;
  private static final long GENERATION_SIZE = 1_000_000_000_000L;

  private final CatalogSimulation simulation = CatalogSimulation.createWithThreeNodes();
  private final List<SimulatedStorageNode> nodes = simulation.nodes;
  private final List<Member> members = simulation.catalog.members.subList(0, 3);
  private byte[] backupWithoutNodes;
  private byte[] backup;

  @BeforeEach
  void startCluster(TestInfo test) {
    members.forEach(Member::start);
    runSteps();
    backupWithoutNodes = encodeBackup(getServedState());
    startNodes(nodes);
    if (!test.getTags().contains(WITHOUT_TABLE)) {
      assertThat(createTable("first")).isTrue();
    }
    backup = encodeBackup(getServedState());
  }

  @Test
  void abandonedMarkerIsNotReplayed() {
    SimulatedStorageNode node = nodes.getFirst();
    nodes.subList(1, 3).forEach(SimulatedStorageNode::stop);
    submitTable("abandoned");
    simulation.network.deliverEvents(STEP_COUNT);
    SimulatedStorageNode.Disk diskWithMarker = node.disk;
    node.replaceDisk(new SimulatedStorageNode.Disk());
    loseCatalog(nodes);
    restoreCatalog(null, false);
    node.replaceDisk(diskWithMarker);
    startNodes(nodes);
    assertThat(createTable("second")).isTrue();

    nodes.subList(1, 3).forEach(RestoreHistoryTest::deleteMarkers);
    loseCatalog(nodes);
    restoreCatalog(backup, false);
    assertThat(getServedState().tables()).containsOnlyKeys("first", "second");
  }

  @Test
  void changeWithoutMarkerIsNotAcknowledgedAndItsBackupIsNotExtended() {
    nodes.forEach(SimulatedStorageNode::stop);
    runSteps();
    assertThat(createTable("abandoned")).isFalse();
    assertThat(getServedState().tables()).containsOnlyKeys("first");
    byte[] abandonedBackup = encodeBackup(getLeader().getState());
    loseCatalog(nodes);
    restoreCatalog(null, false);
    assertThat(createTable("second")).isTrue();

    loseCatalog(nodes);
    restoreCatalog(abandonedBackup, false);
    assertThat(getServedState().tables()).containsOnlyKeys("first", "second");
  }

  @Test
  void nodesJoinASecondRestoreThatRanWithoutThem() {
    for (int generation = 1; generation <= 2; generation++) {
      loseCatalog(List.of());
      restoreCatalog(backup, true);
      assertThat(createTable("delayed")).isFalse();
      assertThat(getServedState().tables()).containsOnlyKeys("first");
      startNodes(nodes);
      assertThat(getServedState().loadVersion()).isEqualTo(generation * GENERATION_SIZE);
      assertThat(createTable("generation_" + generation)).isTrue();
    }

    members.forEach(Member::stop);
    members.forEach(Member::start);
    runSteps();
    assertThat(getServedState().tables()).containsOnlyKeys("first", "delayed", "generation_2");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void nodeAddedAfterTheBackupRejoinsUntilItIsRemoved(boolean runsDuringRestore) {
    SimulatedStorageNode addedNode = createNode(4);
    nodes.add(addedNode);
    startNodes(nodes);
    int nodeId = requireNonNull(addedNode.disk.nodeId);

    nodes.forEach(RestoreHistoryTest::deleteMarkers);
    loseCatalog(runsDuringRestore ? nodes : nodes.subList(0, 3));
    restoreCatalog(backup, true);
    startNodes(nodes);
    assertThat(addedNode.isRegistered).isTrue();
    assertThat(getServedState().getNode(nodeId).zone()).isEqualTo(addedNode.zone);

    getLeader().commitCommand(new CatalogCommand.SetDraining(nodeId, true));
    getLeader().commitCommand(new CatalogCommand.RemoveNode(nodeId));
    var registration = new CatalogCommand.RegisterNode(nodeId, addedNode.address, addedNode.zone);
    assertThatThrownBy(() -> getLeader().commitCommand(registration))
        .hasMessage("storage node %d does not exist", nodeId);
  }

  @Tag(WITHOUT_TABLE)
  @ParameterizedTest
  @CsvSource({"0, false", "1, false", "3, false", "0, true", "1, true"})
  void lossyRestoreSkipsTheIdsThatABackupHasImported(int nodeCount, boolean isRebuiltBefore) {
    long abortedId = getServedState().nextId();
    getLeader().commitCommand(new CatalogCommand.BeginStagedWrite(CatalogState.NO_TABLE_ID));
    getLeader().commitCommand(new CatalogCommand.AbortWrite(abortedId));
    long importedId = CatalogState.EMPTY.beginNewGeneration().beginNewGeneration().nextId();
    getLeader().history.recordImportedId(importedId, "import");
    runSteps();
    getLeader().commitCommand(new CatalogCommand.BeginRestore("key", true, importedId, 0));
    assertThat(createTable("lost")).isTrue();
    if (isRebuiltBefore) {
      loseCatalog(nodes);
      restoreCatalog(null, false);
    }
    CatalogState lost = getServedState();
    assertThat(lost.nextId()).isGreaterThan(importedId);
    assertThat(lost.isWriteClosed(abortedId)).isTrue();

    nodes.forEach(RestoreHistoryTest::deleteMarkers);
    loseCatalog(nodes.subList(0, nodeCount));
    restoreCatalog(backup, true);
    startNodes(nodes);
    assertThat(createTable("second")).isTrue();
    assertThat(getServedState().loadVersion()).isGreaterThan(lost.nextId());
    assertThat(getServedState().isWriteClosed(importedId + 1)).isFalse();
  }

  /** The commit and the crash happen between two of the leader's calls, or after the last one. */
  @Tag(WITHOUT_TABLE)
  @ParameterizedTest
  @MethodSource("listInterleavings")
  void recordingAnImportedIdKeepsAConcurrentCommit(int delayEventCount, int crashedMemberCount) {
    SimulatedLeader leader = getLeader();
    AtomicBoolean isAcknowledged = new AtomicBoolean();
    scheduleDelayedEvent(
        delayEventCount,
        () -> {
          ignoreRefusal(() -> {
            AtomicBoolean isMarked = submitTable("concurrent");
            simulation.network.deliverEvents(STEP_COUNT);
            leader.acknowledgeRequests();
            isAcknowledged.set(isMarked.get());
          });
          members.stream()
              .sorted(Comparator.comparing(member -> member.leader == null))
              .limit(crashedMemberCount)
              .forEach(Member::stop);
        });
    ignoreRefusal(() -> leader.history.recordImportedId(GENERATION_SIZE, "import"));
    runSteps();
    members.forEach(Member::start);
    runSteps();

    assertThat(createTable("later")).isTrue();
    if (isAcknowledged.get()) {
      assertThat(getServedState().tables()).containsKey("concurrent");
    }
  }

  static Stream<Arguments> listInterleavings() {
    return IntStream.range(0, 10)
        .boxed()
        .flatMap(delay -> Stream.of(0, 1, 3).map(count -> Arguments.of(delay, count)));
  }

  @Test
  void singleNodeWithoutMarkersShowsWhichGenerationIsUsed() {
    loseCatalog(List.of());
    restoreCatalog(backup, true);
    startNodes(nodes);
    assertThat(createTable("lost")).isTrue();
    CatalogState lost = getServedState();

    deleteMarkers(nodes.getFirst());
    loseCatalog(nodes.subList(0, 1));
    restoreCatalog(backup, true);
    assertThat(getServedState().loadVersion()).isEqualTo(2 * GENERATION_SIZE);
    assertThat(getServedState().nextNodeId()).isGreaterThan(lost.nextNodeId());
    assertThat(createTable("second")).isTrue();

    startNodes(nodes);
    assertThat(getServedState().tables()).containsOnlyKeys("first", "second");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void skipsGenerationThatBeganWithoutAnIncarnation(boolean hasMarkers) {
    CatalogState earlier = getServedState().beginNewGeneration();
    getLeader().replaceState(CatalogSnapshot.of(earlier));
    assertThat(createTable("lost")).isTrue();
    if (!hasMarkers) {
      nodes.forEach(RestoreHistoryTest::deleteMarkers);
    }

    loseCatalog(List.of());
    restoreCatalog(backup, true);
    startNodes(nodes);
    assertThat(createTable("second")).isTrue();
    CatalogState state = getServedState();
    assertThat(state.tables()).containsOnlyKeys("first", "second");
    // An earlier release gave this ID to the generation's first write.
    assertThat(state.isWriteClosed(GENERATION_SIZE)).isFalse();
    assertThat(state.nextId()).isGreaterThan(GENERATION_SIZE + 1_000_000_000);
    if (hasMarkers) {
      assertThat(state.loadVersion()).isEqualTo(2 * GENERATION_SIZE);
    }
  }

  @Test
  void skipsLoadVersionsOfGenerationWithoutIncarnationOrMarkers() {
    CatalogState earlier = getServedState().beginNewGeneration();
    getLeader().replaceState(CatalogSnapshot.of(earlier));
    assertThat(createTable("lost")).isTrue();
    nodes.forEach(RestoreHistoryTest::deleteMarkers);

    loseCatalog(List.of());
    restoreCatalog(backup, true);
    startNodes(nodes);
    assertThat(createTable("second")).isTrue();
    assertThat(getServedState().loadVersion()).isGreaterThan(GENERATION_SIZE);
  }

  /** Old markers show no more of the abandoned generations than deleted ones do. */
  @ParameterizedTest
  @CsvSource({"false, false", "false, true", "true, false", "true, true"})
  void skipsGenerationsOfTheReleaseThatWroteTheBackup(boolean hasOldMarkers, boolean startsLate) {
    CatalogState state = getServedState();
    var recovery = new CatalogCommand.SetRecoveryInfo(state.recovery().withMemberSets(List.of()));
    byte[] earlierBackup = encodeBackup(state.applyEntry(new CatalogEntry("old", 0, recovery)));
    simulation.faults.copyDisks();
    CatalogState abandoned = state.beginNewGeneration().beginNewGeneration();
    getLeader().replaceState(CatalogSnapshot.of(abandoned));
    assertThat(createTable("lost")).isTrue();
    for (SimulatedStorageNode node : nodes) {
      node.replaceDisk(requireNonNull(node.oldDisk));
      if (!hasOldMarkers) {
        deleteMarkers(node);
      }
    }

    loseCatalog(startsLate ? List.of() : nodes.subList(0, 1));
    restoreCatalog(earlierBackup, true);
    startNodes(nodes);
    assertThat(createTable("second")).isTrue();
    assertThat(getServedState().loadVersion()).isGreaterThan(abandoned.loadVersion());
    assertThat(getServedState().loadVersion() % GENERATION_SIZE).isZero();
  }

  @Test
  void changeSurvivesDeletionOfMarkersOnRunningNodes() {
    loseCatalog(nodes);
    restoreCatalog(null, false);
    nodes.forEach(node -> node.disk.markers.clear());
    assertThat(createTable("second")).isTrue();
    String incarnationId = getServedState().getIncarnationId();

    loseCatalog(nodes);
    assertThat(nodes)
        .extracting(node -> requireNonNull(node.store).getIncarnationId())
        .containsOnly(incarnationId);
    restoreCatalog(null, false);
    assertThat(getServedState().tables()).containsOnlyKeys("first", "second");
  }

  @Test
  void clientFollowsNeitherASiblingRestoreNorAnotherCluster() {
    loseCatalog(List.of());
    restoreCatalog(backup, true);
    CatalogState seen = getServedState();

    loseCatalog(List.of());
    assertThat(getServedState().beginNewGeneration().mayFollow(seen)).isFalse();
    restoreCatalog(backup, true);
    assertThat(getServedState().loadVersion()).isEqualTo(seen.loadVersion());
    assertThat(getServedState().mayFollow(seen)).isFalse();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void refusesBackupOfAnotherCluster(boolean acceptsDataLoss) {
    nodes.forEach(node -> node.replaceDisk(new SimulatedStorageNode.Disk()));
    loseCatalog(nodes);
    assertThat(createTable("current")).isTrue();
    loseCatalog(nodes);

    assertThatThrownBy(() -> restoreCatalog(backup, acceptsDataLoss))
        .hasMessageContaining("the storage nodes belong to cluster");
    restoreCatalog(null, false);
    assertThat(getServedState().tables()).containsOnlyKeys("current");
  }

  @Test
  void refusesUncheckedBackupWhileKnownNodesAreStopped() {
    nodes.forEach(node -> node.replaceDisk(new SimulatedStorageNode.Disk()));
    loseCatalog(nodes);
    assertThat(createTable("current")).isTrue();
    loseCatalog(nodes);
    nodes.forEach(SimulatedStorageNode::stop);
    members.forEach(Member::stop);
    members.forEach(Member::start);
    runSteps();
    assertThatThrownBy(() -> restoreCatalog(backup, true))
        .hasMessageContaining("start one of the storage nodes");
    startNodes(nodes);
    restoreCatalog(null, false);
    assertThat(getServedState().tables()).containsOnlyKeys("current");
  }

  @Test
  void backupWithoutNodesNeedsTheMarkers() {
    loseCatalog(List.of());
    assertThatThrownBy(() -> restoreCatalog(backupWithoutNodes, false))
        .hasMessageContaining("cannot restore without data loss");

    startNodes(nodes);
    restoreCatalog(backupWithoutNodes, false);
    assertThat(getServedState().tables()).containsOnlyKeys("first");
  }

  @Test
  void emptiedHolderDoesNotHideTheSuccessorsOfItsSet() {
    List<SimulatedStorageNode> successors = List.of(createNode(7), createNode(8));
    IntStream.rangeClosed(4, 6).mapToObj(RestoreHistoryTest::createNode).forEach(nodes::add);
    List<SimulatedStorageNode> holders = List.copyOf(nodes);
    startNodes(holders);
    nodes.addAll(successors);
    startNodes(successors);
    holders.subList(1, 6).forEach(SimulatedStorageNode::stop);
    runSteps();
    assertThat(createTable("second")).isTrue();

    holders.getFirst().replaceDisk(new SimulatedStorageNode.Disk());
    loseCatalog(holders);
    assertThatThrownBy(() -> restoreCatalog(null, false))
        .hasMessageContaining("start the other storage nodes");

    startNodes(successors);
    restoreCatalog(null, false);
    assertThat(getServedState().tables()).containsOnlyKeys("first", "second");
  }

  @Test
  void emptyCatalogServesOnceTheForeignNodesAreEmptied() {
    loseCatalog(nodes);
    nodes.forEach(node -> node.replaceDisk(new SimulatedStorageNode.Disk()));
    members.forEach(Member::stop);
    members.forEach(Member::start);
    startNodes(nodes.subList(0, 2));
    assertThatThrownBy(this::getServedState).hasMessageContaining("skipline admin restore");

    startNodes(nodes);
    assertThat(createTable("current")).isTrue();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void damagedMarkersAreReplaced(boolean restartsNodes) {
    for (SimulatedStorageNode node : nodes) {
      node.disk.markers.replaceAll((_, content) -> new byte[content.length]);
      if (restartsNodes) {
        node.stop();
      } else {
        requireNonNull(node.store).verifyMarkers();
      }
      startNodes(nodes);
    }

    loseCatalog(nodes);
    restoreCatalog(null, false);
    assertThat(getServedState().tables()).containsOnlyKeys("first");
  }

  private static SimulatedStorageNode createNode(int port) {
    return new SimulatedStorageNode(new NodeAddress("node.invalid", port), "zone-" + port % 3);
  }

  private void runSteps() {
    for (int step = 0; step < STEP_COUNT; step++) {
      simulation.runMember(simulation.catalog, simulation.chooseElement(members));
      nodes.forEach(node -> simulation.runStorageNode(simulation.catalog, node));
      simulation.network.deliverEvents(60);
    }
  }

  private void scheduleDelayedEvent(int delayEventCount, Runnable event) {
    simulation.network.schedule(
        delayEventCount == 0 ? event : () -> scheduleDelayedEvent(delayEventCount - 1, event));
  }

  private void startNodes(List<SimulatedStorageNode> startedNodes) {
    startedNodes.forEach(SimulatedStorageNode::start);
    runSteps();
  }

  /** Stops everything, and starts empty members and {@code runningNodes}. */
  private void loseCatalog(List<SimulatedStorageNode> runningNodes) {
    nodes.forEach(SimulatedStorageNode::stop);
    members.forEach(member -> simulation.faults.replaceMemberDisk(member, 0, true));
    members.forEach(Member::start);
    startNodes(runningNodes);
  }

  private static void deleteMarkers(SimulatedStorageNode node) {
    node.stop();
    node.disk.markers.keySet().removeIf(name -> !name.startsWith("incarnation."));
  }

  private void restoreCatalog(byte @Nullable [] content, boolean acceptsDataLoss) {
    getLeader()
        .history
        .restoreCatalog(
            new RestoreRequest(content, acceptsDataLoss), "restore-" + simulation.createId());
    runSteps();
  }

  /** Returns whether the change was acknowledged. */
  private boolean createTable(String name) {
    AtomicBoolean isAcknowledged = submitTable(name);
    runSteps();
    return isAcknowledged.get();
  }

  private AtomicBoolean submitTable(String name) {
    AtomicBoolean isAcknowledged = new AtomicBoolean();
    getLeader()
        .submitCommand(
            new CatalogCommand.ChangeSchema(TestCatalog.createTable(name)),
            _ -> isAcknowledged.set(true));
    return isAcknowledged;
  }

  private static byte[] encodeBackup(CatalogState state) {
    return CatalogCodec.encodeRecord(CatalogSnapshot.of(state));
  }

  private SimulatedLeader getLeader() {
    return requireNonNull(simulation.catalog.findConfirmedLeader());
  }

  private CatalogState getServedState() {
    return getLeader().history.getServedLog().state();
  }
}
