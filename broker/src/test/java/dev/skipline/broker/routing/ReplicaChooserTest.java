package dev.skipline.broker.routing;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import dev.skipline.catalog.state.NodeHealth;
import dev.skipline.catalog.state.StorageNodeInfo;
import dev.skipline.rpc.ClusterSecret;
import dev.skipline.rpc.NodeAddress;
import dev.skipline.rpc.RpcClient;
import dev.skipline.rpc.RpcServer;
import dev.skipline.storage.part.FileId;
import dev.skipline.storage.part.StoredFile;
import dev.skipline.worker.read.ReadProtocol;
import dev.skipline.worker.read.ReadProtocol.NodeLoad;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Routes queries of small tasks on 30 nodes, whose reported load follows their requests. */
class ReplicaChooserTest {
  private static final int NODE_COUNT = 30;
  private static final int[] STRIDES = {1, 4, 7, 11};

  private static final long QUERY_INTERVAL_NANOS = 20_000_000;

  private record Result(double nodesPerQuery, double busiestOverMean) {}

  private Router router;
  private long simulatedNanos = System.nanoTime();
  private double simulatedDiskUtilization;
  private long taskRowCount = 1000;

  @BeforeEach
  void createRouter() {
    ClusterSecret secret = new ClusterSecret("0123456789abcdef0123456789abcdef");
    // Both are closed at once, so that no reply to a probe overwrites the simulated loads.
    try (RpcServer server = new RpcServer(secret);
        RpcClient client = new RpcClient(secret)) {
      server.registerBlocking(ReadProtocol.GET_LOAD, _ -> NodeLoad.UNKNOWN);
      NodeAddress address = new NodeAddress("127.0.0.1", server.listen("127.0.0.1", 0));
      router = new Router(client);
      router.updateNodes(
          IntStream.range(0, NODE_COUNT)
              .mapToObj(id -> new StorageNodeInfo(id, address, "zone", NodeHealth.UP, false))
              .toList());
      IntStream.range(0, NODE_COUNT).forEach(id -> getNode(id).startProbe().join());
    }
  }

  private RoutedNode getNode(int id) {
    return requireNonNull(router.findNode(id));
  }

  /** Each query reads {@code taskCount} consecutive files of {@code fileCount}. */
  private Result routeQueries(int fileCount, int taskCount, boolean plansCover) {
    Random random = new Random(7);
    List<StoredFile> files = new ArrayList<>();
    for (int index = 0; index < fileCount; index++) {
      int first = random.nextInt(NODE_COUNT);
      int stride = STRIDES[random.nextInt(STRIDES.length)];
      List<Integer> replicas =
          List.of(first, (first + stride) % NODE_COUNT, (first + 2 * stride) % NODE_COUNT);
      files.add(new StoredFile(new FileId(index, 1), 1, 0, replicas));
    }
    double[] utilizations = new double[NODE_COUNT];
    List<Double> work = new ArrayList<>(Collections.nCopies(NODE_COUNT, 0.0));
    int queryCount = 4000;
    int requestCount = 0;
    for (int query = 0; query < queryCount; query++) {
      for (int id = 0; id < NODE_COUNT; id++) {
        utilizations[id] *= 0.99;
        getNode(id)
            .recordLoad(
                new NodeLoad(utilizations[id], 4, 1 << 30, 0, 0, simulatedDiskUtilization, 1));
        getNode(id).recordLatency(0, 0, simulatedNanos);
      }
      router.updateExcessPenalties(simulatedNanos);
      simulatedNanos += QUERY_INTERVAL_NANOS;
      IntStream.range(0, NODE_COUNT)
          .forEach(id -> getNode(id).recordLatency(0, 0, System.nanoTime()));
      int start = random.nextInt(fileCount - taskCount + 1);
      List<StoredFile> tasks = files.subList(start, start + taskCount);
      ReplicaChooser chooser = new ReplicaChooser(router, HashMultiset.create());
      if (plansCover) {
        chooser.planCover(tasks, file -> file, _ -> taskRowCount);
      }
      Multiset<Integer> nodeIds = HashMultiset.create();
      tasks.forEach(file ->
          nodeIds.add(
              requireNonNull(chooser.chooseReplica(file, taskRowCount, _ -> false)).getId()));
      requestCount += nodeIds.elementSet().size();
      for (int id : nodeIds.elementSet()) {
        // A request costs as much as three tasks.
        double cost = 3.0 + nodeIds.count(id);
        utilizations[id] += cost / 500;
        work.set(id, work.get(id) + cost);
      }
    }
    double meanWork = work.stream().mapToDouble(value -> value).average().orElseThrow();
    return new Result((double) requestCount / queryCount, Collections.max(work) / meanWork);
  }

  /** Returns whether a file stays at its home, which has 70% CPU use while the others have 40%. */
  private boolean staysAtBusyHome(double diskUtilization) {
    StoredFile file = new StoredFile(new FileId(1, 1), 1, 0, List.of(0, 1, 2));
    int homeId = file.replicas().get(file.getHomeIndex());
    for (int second = 0; second < 60; second++) {
      simulatedNanos += 1_000_000_000;
      for (int id = 0; id < NODE_COUNT; id++) {
        getNode(id)
            .recordLoad(
                new NodeLoad(id == homeId ? 0.7 : 0.4, 4, 1 << 30, 0, 0, diskUtilization, 1));
        getNode(id).recordLatency(0, 0, simulatedNanos);
      }
      router.updateExcessPenalties(simulatedNanos);
    }
    IntStream.range(0, NODE_COUNT)
        .forEach(id -> getNode(id).recordLatency(0, 0, System.nanoTime()));
    ReplicaChooser chooser = new ReplicaChooser(router, HashMultiset.create());
    return requireNonNull(chooser.chooseReplica(file, 1_000_000, _ -> false)).getId() == homeId;
  }

  @Test
  void hotSpotKeepsItsFilesOnlyIfDisksAreScarce() {
    assertThat(staysAtBusyHome(0.03)).isFalse();
    assertThat(staysAtBusyHome(0.6)).isTrue();
  }

  @Test
  void coverYieldsToHomeReplicasOnlyIfItSavesLessThanMissesCost() {
    simulatedDiskUtilization = 0.07;
    for (long rowCount : new long[] {1000, 150_000}) {
      taskRowCount = rowCount;
      Result home = routeQueries(300, 40, false);
      Result covered = routeQueries(300, 40, true);
      assertThat(covered.nodesPerQuery).isLessThan(0.6 * home.nodesPerQuery);
      assertThat(covered.busiestOverMean).isLessThan(1.25);
    }
    simulatedDiskUtilization = 0.6;
    assertThat(routeQueries(300, 40, true).nodesPerQuery)
        .isGreaterThan(0.95 * routeQueries(300, 40, false).nodesPerQuery);
  }

  @Test
  void cheapTasksFollowTheCoverUnlessTheyAreMany() {
    taskRowCount = ReplicaChooser.weighRows(370_000, 2);
    assertThat(routeQueries(300, 40, true).nodesPerQuery).isLessThan(12);
    assertThat(routeQueries(400, 300, true).nodesPerQuery).isGreaterThan(28);
    taskRowCount = ReplicaChooser.weighRows(370_000, 20);
    assertThat(routeQueries(300, 40, true).nodesPerQuery).isGreaterThan(20);
  }

  @Test
  void coverSavesRequestsWithoutHotSpot() {
    for (int[] counts : new int[][] {{300, 8}, {300, 25}, {300, 100}, {25, 25}}) {
      Result greedy = routeQueries(counts[0], counts[1], false);
      Result covered = routeQueries(counts[0], counts[1], true);
      assertThat(covered.nodesPerQuery)
          .isLessThan((counts[0] == counts[1] ? 0.95 : 0.85) * greedy.nodesPerQuery);
      assertThat(covered.busiestOverMean).isLessThan(1.05 * greedy.busiestOverMean);
    }
  }
}
