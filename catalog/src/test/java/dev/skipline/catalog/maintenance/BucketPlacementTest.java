package dev.skipline.catalog.maintenance;

import static org.assertj.core.api.Assertions.assertThat;

import dev.skipline.catalog.TestCatalog;
import dev.skipline.catalog.placement.Bucket;
import dev.skipline.catalog.placement.BucketCountPolicy;
import dev.skipline.catalog.placement.BucketPlacement;
import dev.skipline.catalog.placement.PlacementInput;
import dev.skipline.catalog.state.CatalogCommand;
import dev.skipline.catalog.state.Commit;
import dev.skipline.catalog.state.NodeHealth;
import dev.skipline.catalog.state.StorageNodeInfo;
import dev.skipline.core.schema.Projection;
import dev.skipline.core.schema.SchemaChange;
import dev.skipline.storage.part.BucketLayout;
import dev.skipline.storage.part.FileId;
import dev.skipline.storage.part.Part;
import dev.skipline.storage.part.StoredFile;
import dev.skipline.storage.part.Table;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class BucketPlacementTest {
  private static final int DAY_COUNT = 5;

  @ParameterizedTest
  @CsvSource({"3,1", "4,1", "12,3", "60,1", "60,3", "300,3", "300,5"})
  void everyNodeIsHomeToAboutThreeBuckets(int nodeCount, int zoneCount) {
    SimulatedCluster cluster = createCluster(nodeCount, zoneCount);

    Map<Integer, Long> fileCounts =
        listSegments(cluster).stream()
            .flatMap(file -> file.replicas().stream())
            .collect(Collectors.groupingBy(id -> id, Collectors.counting()));
    assertThat(fileCounts).hasSize(nodeCount);
    assertThat(fileCounts.values()).allMatch(count -> count <= 4 * DAY_COUNT);
    assertThat(listSegments(cluster))
        .allMatch(file -> cluster.countZones(file) == Math.min(3, zoneCount));
    assertThat(planMoves(cluster)).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"12,1,1", "60,1,1", "60,3,3", "60,3,30", "300,3,9"})
  void addedNodesReceiveWholeBuckets(int nodeCount, int zoneCount, int addedCount) {
    SimulatedCluster cluster = createCluster(nodeCount, zoneCount);
    cluster.catalog.addNodes(addedCount, zoneCount);

    List<ReplicaTask> moves = cluster.executePlans(() -> planMoves(cluster));

    double minMoveCount = 3.0 * nodeCount * DAY_COUNT * addedCount / (nodeCount + addedCount);
    assertThat(moves).isNotEmpty().hasSizeLessThan((int) (5 * minMoveCount));
    assertThat(countReplicaSets(cluster)).allMatch(count -> count == 1);
  }

  @Test
  void repairAndWritesAgreeOnTheSubstituteOfALostNode() {
    SimulatedCluster cluster = createCluster(30, 3);
    List<StoredFile> original = listSegments(cluster);
    cluster.setHealth(NodeHealth.DOWN, IntStream.of(7));
    commitDay(cluster, DAY_COUNT, 30);
    assertThat(countReplicaSets(cluster)).contains(2L);

    cluster.executePlans(() -> cluster.planRepair(Duration.ofHours(1)));
    assertThat(countReplicaSets(cluster)).allMatch(count -> count == 1);
    assertThat(planMoves(cluster)).isEmpty();

    cluster.setHealth(NodeHealth.UP, IntStream.of(7));
    cluster.catalog.submitCommand(new CatalogCommand.ClearTombstones(Map.of(7, Long.MAX_VALUE)));
    cluster.executePlans(() -> planMoves(cluster));
    assertThat(countReplicaSets(cluster)).allMatch(count -> count == 1);
    assertThat(Set.copyOf(listSegments(cluster).getFirst().replicas()))
        .isEqualTo(Set.copyOf(original.getFirst().replicas()));
    assertThat(listSegments(cluster)).anyMatch(file -> file.replicas().contains(7));
  }

  @Test
  void drainedNodeGivesUpWholeBuckets() {
    SimulatedCluster cluster = createCluster(12, 3);
    cluster.catalog.submitCommand(new CatalogCommand.SetDraining(5, true));

    cluster.executePlans(() -> cluster.planRepair(Duration.ZERO));
    cluster.executePlans(() -> planMoves(cluster));

    assertThat(listSegments(cluster)).noneMatch(file -> file.replicas().contains(5));
    assertThat(countReplicaSets(cluster)).allMatch(count -> count == 1);
  }

  @ParameterizedTest
  @CsvSource({
    // currentCount, dayRows, nodeCount, expectedCount
    "1, 1000, 300, 1",
    "1, 262144, 300, 4",
    "4, 96000000, 60, 60",
    "60, 96000000, 89, 60",
    "60, 96000000, 90, 90",
    "60, 96000000, 15, 60",
    "60, 96000000, 14, 14",
    "1, 1920000000, 1000, 1000"
  })
  void bucketCountChangesOnlyByLargeFactors(
      int currentCount, long dayRows, int nodeCount, int expectedCount) {
    SimulatedCluster cluster = createIndex(3, 1);
    commitDay(cluster, 0, currentCount);
    Table table = cluster.catalog.getTable();

    assertThat(BucketCountPolicy.chooseBucketCount(table, getIndexId(cluster), dayRows, nodeCount))
        .isEqualTo(expectedCount);
  }

  private static SimulatedCluster createIndex(int nodeCount, int zoneCount) {
    SimulatedCluster cluster = new SimulatedCluster(nodeCount, zoneCount);
    cluster.catalog.changeSchema(
        new SchemaChange.CreateProjection(
            cluster.catalog.getTable().schema().id(),
            new Projection.Index(0, "by_time", false, List.of(1), List.of())));
    return cluster;
  }

  private static SimulatedCluster createCluster(int nodeCount, int zoneCount) {
    SimulatedCluster cluster = createIndex(nodeCount, zoneCount);
    IntStream.range(0, DAY_COUNT).forEach(day -> commitDay(cluster, day, nodeCount));
    return cluster;
  }

  private static int getIndexId(SimulatedCluster cluster) {
    return cluster.catalog.getTable().schema().projections().getFirst().id();
  }

  private static void commitDay(SimulatedCluster cluster, int day, int bucketCount) {
    long writeId = cluster.catalog.beginWrite();
    int indexId = getIndexId(cluster);
    BucketPlacement placement = new BucketPlacement(PlacementInput.of(cluster.catalog.getState()));
    List<StoredFile> files = new ArrayList<>();
    List<Integer> ranges = new ArrayList<>();
    for (int index = 0; index < bucketCount + 2; index++) {
      Bucket bucket = new Bucket(indexId, index % bucketCount, bucketCount);
      List<Integer> replicas =
          placement.chooseReplicas(bucket, Set.of()).stream().map(StorageNodeInfo::id).toList();
      files.add(new StoredFile(new FileId(writeId, index), 1 << 20, 0, replicas));
    }
    for (int bucket = 0; bucket < bucketCount; bucket++) {
      ranges.add(
          BucketLayout.packRange(
              BucketLayout.computeStartHash(bucket, bucketCount),
              BucketLayout.computeStartHash(bucket + 1, bucketCount)));
    }
    List<Long> loads = List.of(writeId);
    Part base =
        TestCatalog.createPart(Projection.BASE_ID, day, 1, loads, List.of(files.removeLast()));
    Part index =
        new Part(
            indexId,
            day,
            0,
            0,
            1,
            1,
            loads,
            files.removeLast(),
            files,
            new BucketLayout(bucketCount, ranges));
    cluster.catalog.submitCommand(
        Commit.of(writeId, cluster.catalog.getTable().schema(), List.of(), List.of(base, index))
            .withLoad("load-" + day, ""));
  }

  private static List<ReplicaTask> planMoves(SimulatedCluster cluster) {
    return cluster.planRebalance().stream()
        .filter(task -> Bucket.ofFile(task.liveFile().part(), task.getFile()) != null)
        .toList();
  }

  private static List<Part> listParts(SimulatedCluster cluster) {
    return cluster.catalog.getTable().getParts(getIndexId(cluster)).streamParts().toList();
  }

  private static List<StoredFile> listSegments(SimulatedCluster cluster) {
    return listParts(cluster).stream().flatMap(part -> part.segments().stream()).toList();
  }

  /** Returns, for each bucket, the number of distinct replica sets among its days. */
  private static List<Long> countReplicaSets(SimulatedCluster cluster) {
    List<Part> parts = listParts(cluster);
    return IntStream.range(0, parts.getFirst().getBucketCount())
        .mapToObj(bucket ->
            parts.stream()
                .map(part -> Set.copyOf(part.segments().get(bucket).replicas()))
                .distinct()
                .count())
        .toList();
  }
}
