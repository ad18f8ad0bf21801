package dev.skipline.catalog.maintenance;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.skipline.catalog.CatalogProtocol.Heartbeat;
import dev.skipline.catalog.NodeMetrics;
import dev.skipline.catalog.placement.PlacementInput.NodeUsage;
import dev.skipline.catalog.state.NodeHealth;
import dev.skipline.rpc.NodeAddress;
import dev.skipline.storage.part.FileId;
import dev.skipline.storage.part.StoredFile;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ReplicaPlanningTest {
  @ParameterizedTest
  @CsvSource({"3,1", "4,1", "6,2", "6,3", "30,1", "30,3", "30,5", "90,3"})
  void placementIsBalancedBoundedAndSpreadOverZones(int nodeCount, int zoneCount) {
    SimulatedCluster cluster = new SimulatedCluster(nodeCount, zoneCount);
    cluster.commitLoads(24 * 12, 32);

    assertThat(cluster.computeDeviation(NodeUsage::storedBytes)).isLessThan(0.05);
    assertThat(cluster.computeDeviation(NodeUsage::recentBytes)).isLessThan(0.05);
    assertThat(cluster.countCopysets()).isLessThanOrEqualTo(4L * nodeCount);
    assertThat(cluster.listFiles())
        .allMatch(file -> cluster.countZones(file) == Math.min(3, zoneCount));
    assertThat(cluster.planRebalance()).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"6,3", "9,1", "30,3"})
  void smallNodeStaysBelowItsLimitAndItsPeersStayLevel(int nodeCount, int zoneCount) {
    SimulatedCluster cluster = new SimulatedCluster(nodeCount, zoneCount);
    long capacityBytes = 200 * SimulatedCluster.SEGMENT_BYTES;
    IntStream.rangeClosed(1, nodeCount)
        .forEach(nodeId ->
            cluster.setCapacity(nodeId, nodeId == 1 ? capacityBytes : 100 * capacityBytes));
    cluster.commitLoads(24 * 12, 32);
    assertThat((double) cluster.getStoredBytes(1) / capacityBytes).isBetween(0.8, 0.85);

    // As after the loss of one of two drives.
    cluster.setCapacity(1, capacityBytes / 2);
    cluster.executePlans(cluster::planRebalance);

    assertThat((double) cluster.getStoredBytes(1) / capacityBytes * 2).isBetween(0.6, 0.85);
    assertThat(cluster.listFiles()).allMatch(file -> cluster.countZones(file) == zoneCount);
    var peerBytes =
        IntStream.rangeClosed(2, nodeCount)
            .filter(nodeId -> (nodeId - 1) % zoneCount == 0)
            .mapToLong(cluster::getStoredBytes)
            .summaryStatistics();
    assertThat((double) peerBytes.getMax() / peerBytes.getMin()).isLessThan(1.16);
  }

  @Test
  void nodesOfDifferentSizesFillUpTogether() {
    SimulatedCluster cluster = new SimulatedCluster(12, 3);
    long unitBytes = 100 * SimulatedCluster.SEGMENT_BYTES;
    // Each zone has nodes of 1, 2, 3 and 4 units, and the loads fill 9.3 of those 10.
    IntStream.range(0, 12)
        .forEach(index -> cluster.setCapacity(index + 1, (index / 3 + 1) * unitBytes));
    cluster.commitLoads(93, 10);

    for (int index = 0; index < 12; index++) {
      assertThat((double) cluster.getStoredBytes(index + 1) / ((index / 3 + 1) * unitBytes))
          .isBetween(0.8, 1.0);
    }
  }

  @Test
  void outageRefusesFilesInsteadOfLoweringTheReplicaCount() {
    SimulatedCluster cluster = new SimulatedCluster(4, 1);
    cluster.setHealth(NodeHealth.DOWN, IntStream.of(1));
    cluster.setHealth(NodeHealth.DISK_FULL, IntStream.of(2));
    assertThatThrownBy(() -> cluster.commitLoads(1, 1))
        .hasMessageContaining("only 2 of 4 storage nodes");
  }

  @Test
  void deadNodeIsRepairedFromManySourcesLastCopiesFirst() {
    SimulatedCluster cluster = new SimulatedCluster(30, 3);
    cluster.commitLoads(48, 32);
    List<Integer> deadIds = cluster.listFiles().getFirst().replicas().subList(0, 2);
    cluster.setHealth(NodeHealth.DOWN, deadIds.stream().mapToInt(id -> id));

    assertThat(cluster.planRepair(Duration.ofMinutes(4))).isEmpty();
    assertThat(cluster.planRepair(Duration.ofMinutes(6)))
        .isNotEmpty()
        .allMatch(task -> task.sourceIds().size() == 1);
    List<ReplicaTask> tasks =
        cluster.executePlans(() -> cluster.planRepair(Duration.ofMinutes(11)));
    assertThat(tasks.getFirst().sourceIds()).hasSize(1);
    assertThat(tasks.stream().flatMap(task -> task.sourceIds().stream()).distinct())
        .hasSizeGreaterThan(10);
    assertThat(cluster.listFiles())
        .allMatch(file ->
            cluster.countZones(file) == 3 && Collections.disjoint(file.replicas(), deadIds));
  }

  @Test
  void fileWithoutIntactReplicaKeepsAllItsReplicas() {
    SimulatedCluster cluster = new SimulatedCluster(9, 3);
    cluster.commitLoads(1, 1);
    cluster.setHealth(
        NodeHealth.DOWN, cluster.listFiles().getFirst().replicas().stream().mapToInt(id -> id));
    assertThat(cluster.planRepair(Duration.ofDays(1))).isEmpty();
  }

  @Test
  void zoneOutageStartsNoRepairAndItsLoadsAreSpreadAfterwards() {
    SimulatedCluster cluster = new SimulatedCluster(12, 3);
    cluster.commitLoads(5, 32);
    cluster.setHealth(NodeHealth.DOWN, IntStream.of(3, 6, 9, 12));
    cluster.commitLoads(1, 32);
    assertThat(cluster.planRepair(Duration.ofHours(1))).isEmpty();
    assertThat(cluster.planRepair(Duration.ofHours(7))).hasSize(5 * 32);

    cluster.setHealth(NodeHealth.UP, IntStream.of(3, 6, 9, 12));
    assertThat(cluster.executePlans(() -> cluster.planRepair(Duration.ZERO))).hasSize(32);
    assertThat(cluster.listFiles()).allMatch(file -> cluster.countZones(file) == 3);
  }

  @ParameterizedTest
  @CsvSource({"30,1,1", "30,3,3", "6,3,6", "30,5,5"})
  void addedNodesGetTheirShareOfRecentAndOldBytes(int nodeCount, int zoneCount, int addedCount) {
    SimulatedCluster cluster = new SimulatedCluster(nodeCount, zoneCount);
    cluster.commitLoads(24 * 20, 16);
    cluster.catalog.addNodes(addedCount, zoneCount);

    double minMoveCount = 3.0 * cluster.listFiles().size() * addedCount / (nodeCount + addedCount);
    assertThat(cluster.executePlans(cluster::planRebalance))
        .hasSizeLessThan((int) (1.25 * minMoveCount));
    assertThat(cluster.computeDeviation(NodeUsage::storedBytes)).isLessThan(0.1);
    assertThat(cluster.computeDeviation(NodeUsage::recentBytes)).isLessThan(0.1);
    assertThat(cluster.listFiles())
        .allMatch(file -> cluster.countZones(file) == Math.min(3, zoneCount));
  }

  @Test
  void hotSegmentDoublesItsReplicasAndReleasesThemWhenIdle() {
    StoredFile hot = new StoredFile(new FileId(1, 1), 1, 0, List.of(1, 2, 3));
    StoredFile busy = new StoredFile(new FileId(1, 2), 1, 0, List.of(4, 5, 6));
    List<Heartbeat> incident = List.of(createHeartbeat(0.9, hot), createHeartbeat(0.3, busy));
    HotFiles files = new HotFiles(0);

    for (int second = 1; second <= 11; second++) {
      files.updateCounts(incident, 3, TimeUnit.SECONDS.toNanos(second));
      assertThat(files.getExtraReplicaCount(hot, 3))
          .isEqualTo(second < 5 ? 0 : second < 11 ? 3 : 9);
    }
    assertThat(files.getExtraReplicaCount(busy, 3)).isZero();
    files.updateCounts(List.of(createHeartbeat(0.1, hot)), 3, TimeUnit.MINUTES.toNanos(2));
    files.updateCounts(List.of(), 3, TimeUnit.MINUTES.toNanos(3));
    assertThat(files.getExtraReplicaCount(hot, 3)).isEqualTo(9);
    files.updateCounts(List.of(), 3, TimeUnit.MINUTES.toNanos(5));
    assertThat(files.getExtraReplicaCount(hot, 3)).isZero();
  }

  private static Heartbeat createHeartbeat(double cpuCores, StoredFile scanned) {
    ScanActivity activity = new ScanActivity();
    IntStream.range(0, 10).forEach(_ -> activity.recordScan(scanned.id(), 1));
    return new Heartbeat(
        "cluster",
        scanned.replicas().getFirst(),
        new NodeAddress("node.invalid", 1),
        0,
        0,
        new NodeMetrics(0, cpuCores, 1, 0, 0, 0, 0),
        activity.drainShares());
  }
}
