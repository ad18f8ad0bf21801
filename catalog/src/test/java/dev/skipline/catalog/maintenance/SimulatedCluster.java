package dev.skipline.catalog.maintenance;

import static org.assertj.core.api.Assertions.assertThat;

import dev.skipline.catalog.TestCatalog;
import dev.skipline.catalog.placement.Placement;
import dev.skipline.catalog.placement.PlacementInput;
import dev.skipline.catalog.state.CatalogCommand;
import dev.skipline.catalog.state.Commit;
import dev.skipline.catalog.state.NodeHealth;
import dev.skipline.catalog.state.StorageNodeInfo;
import dev.skipline.core.schema.Projection;
import dev.skipline.storage.part.FileId;
import dev.skipline.storage.part.Part;
import dev.skipline.storage.part.StoredFile;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Places hourly loads and executes plans on a catalog state alone, as if every copy succeeded. */
final class SimulatedCluster {
  static final long SEGMENT_BYTES = 256 << 20;

  final TestCatalog catalog;
  private final SplittableRandom random = new SplittableRandom(1);
  private int hour;

  SimulatedCluster(int nodeCount, int zoneCount) {
    catalog = new TestCatalog(nodeCount, zoneCount);
    catalog.changeSchema(TestCatalog.createTable("calls"));
  }

  void commitLoads(int loadCount, int segmentCount) {
    for (int end = hour + loadCount; hour < end; hour++) {
      long writeId = catalog.beginWrite();
      Placement placement = new Placement(PlacementInput.of(catalog.getState()), writeId);
      List<StoredFile> files = new ArrayList<>();
      for (int index = 0; index < segmentCount; index++) {
        long byteCount = random.nextLong(SEGMENT_BYTES / 2, SEGMENT_BYTES * 3 / 2);
        List<Integer> replicas =
            placement.chooseReplicas(byteCount, Set.of()).stream()
                .map(StorageNodeInfo::id)
                .toList();
        files.add(new StoredFile(new FileId(writeId, index), byteCount, 0, replicas));
      }
      Part part = TestCatalog.createPart(Projection.BASE_ID, hour / 24, 1, List.of(writeId), files);
      catalog.submitCommand(
          Commit.of(writeId, catalog.getTable().schema(), List.of(), List.of(part))
              .withLoad("load-" + hour, ""));
    }
  }

  void setHealth(NodeHealth health, IntStream nodeIds) {
    catalog.submitCommand(
        new CatalogCommand.SetNodeHealth(
            nodeIds.boxed().collect(Collectors.toMap(id -> id, _ -> health))));
  }

  void setCapacity(int nodeId, long byteCount) {
    catalog.submitCommand(new CatalogCommand.SetNodeHealth(Map.of(), Map.of(nodeId, byteCount)));
  }

  long getStoredBytes(int nodeId) {
    return catalog.getState().getNodeFiles(nodeId).storedBytes();
  }

  List<ReplicaTask> planRepair(Duration silence) {
    return new RepairPlan(new ClusterView(catalog.getState(), _ -> silence, Map.of()), 0, _ -> 0)
        .getTasks();
  }

  List<ReplicaTask> planRebalance() {
    return new RebalancePlan(
            new ClusterView(catalog.getState(), _ -> Duration.ZERO, Map.of()), _ -> true)
        .getTasks();
  }

  /** Executes plans until one is empty, and returns all their tasks. */
  List<ReplicaTask> executePlans(Supplier<List<ReplicaTask>> planner) {
    List<ReplicaTask> executed = new ArrayList<>();
    for (int round = 0; round < 100; round++) {
      List<ReplicaTask> tasks = planner.get();
      if (tasks.isEmpty()) {
        return executed;
      }
      var command =
          new CatalogCommand.ChangeReplicas(
              catalog.getState().position(), tasks.stream().map(ReplicaTask::toChange).toList());
      assertThat(catalog.submitCommand(command)).isEqualTo(tasks.size());
      executed.addAll(tasks);
    }
    throw new AssertionError("the plans do not converge");
  }

  List<StoredFile> listFiles() {
    List<StoredFile> files = new ArrayList<>();
    LiveFile.forEachFile(catalog.getState(), file -> files.add(file.file()));
    return files;
  }

  long countCopysets() {
    return listFiles().stream().map(file -> Set.copyOf(file.replicas())).distinct().count();
  }

  long countZones(StoredFile file) {
    return file.replicas().stream()
        .map(id -> catalog.getState().getNode(id).zone())
        .distinct()
        .count();
  }

  /** Returns the greatest relative distance of any node's bytes from the mean. */
  double computeDeviation(ToLongFunction<PlacementInput.NodeUsage> getBytes) {
    var bytes =
        PlacementInput.of(catalog.getState()).nodes().stream()
            .mapToLong(getBytes)
            .summaryStatistics();
    return Math.max(
        bytes.getMax() / bytes.getAverage() - 1, 1 - bytes.getMin() / bytes.getAverage());
  }
}
