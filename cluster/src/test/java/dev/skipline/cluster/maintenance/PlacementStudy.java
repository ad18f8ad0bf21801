package dev.skipline.cluster.maintenance;

import dev.skipline.cluster.catalog.TestCatalog;
import dev.skipline.cluster.catalog.state.StorageNodeInfo;
import dev.skipline.cluster.placement.Placement;
import dev.skipline.cluster.placement.PlacementInput;
import dev.skipline.cluster.placement.PlacementInput.NodeUsage;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.ToDoubleFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Compares placement policies on 300 nodes in three zones, by simulation. */
final class PlacementStudy {
  private static final int NODES = 300;
  private static final int ADDED = 9;

  private PlacementStudy() {}

  static void main() {
    SimulatedCluster unlevelled = new SimulatedCluster(NODES, 3);
    unlevelled.commitLoads(24 * 90, 150);
    unlevelled.catalog.addNodes(ADDED, 3);
    unlevelled.commitLoads(24 * 8, 150);
    printCluster("product, 8 days after adding nodes without rebalancing", unlevelled, 0);
    for (int filesPerLoad : new int[] {4, 150}) {
      for (String policy :
          List.of(
              "random", "least-loaded", "copysets-1", "copysets-2", "copysets-3", "copysets-8")) {
        simulatePolicy(policy, filesPerLoad);
      }
      SimulatedCluster cluster = new SimulatedCluster(NODES, 3);
      cluster.commitLoads(24 * 90, filesPerLoad);
      printCluster("product, before", cluster, 0);
      printCluster(
          "product, levelled", cluster, cluster.executePlans(cluster::planRebalance).size());
      cluster.catalog.addNodes(10, 3);
      printCluster(
          "product, 10 added", cluster, cluster.executePlans(cluster::planRebalance).size());
      int moveCount = 0;
      for (int hour = 0; hour < 96; hour++) {
        cluster.commitLoads(1, filesPerLoad);
        moveCount += cluster.executePlans(cluster::planRebalance).size();
      }
      printCluster("product, 96 more loads", cluster, moveCount);
    }
  }

  private static void printCluster(String label, SimulatedCluster cluster, int moveCount) {
    System.out.printf(
        "%s: files %d moves %d stored %.3f recent %.3f copysets %d%n",
        label,
        cluster.listFiles().size(),
        moveCount,
        cluster.computeDeviation(NodeUsage::storedBytes),
        cluster.computeDeviation(NodeUsage::recentBytes),
        cluster.countCopysets());
  }

  private static void simulatePolicy(String policy, int filesPerLoad) {
    SplittableRandom random = new SplittableRandom(1);
    double[] stored = new double[NODES + ADDED + 1];
    double[] recent = new double[stored.length];
    double[][] byDay = new double[91][stored.length];
    Set<Set<Integer>> used = new HashSet<>();
    List<List<Integer>> family = sampleFamily(NODES);
    for (int day = 0; day <= 90; day++) {
      int nodeCount = day < 90 ? NODES : NODES + ADDED;
      if (day == 90) {
        System.out.printf(
            "%d files/load %-14s stored %.3f recent %.3f copysets %d",
            filesPerLoad,
            policy,
            computeMaxOverMean(stored, NODES),
            computeMaxOverMean(recent, NODES),
            used.size());
        family = sampleFamily(nodeCount);
      }
      for (int node = 0; node < stored.length && day >= 8; node++) {
        recent[node] -= byDay[day - 8][node];
      }
      double storedWeight = Math.min(8.0, day + 1) / (day + 1);
      ToDoubleFunction<Integer> load = node -> storedWeight * stored[node] + recent[node];
      for (int file = 0; file < 24 * filesPerLoad; file++) {
        List<Integer> replicas =
            switch (policy) {
              case "random" ->
                  IntStream.rangeClosed(1, 3)
                      .mapToObj(zone -> zone + 3 * random.nextInt(nodeCount / 3))
                      .toList();
              case "least-loaded" ->
                  IntStream.rangeClosed(1, 3)
                      .mapToObj(zone ->
                          IntStream.range(0, nodeCount / 3)
                              .mapToObj(rank -> zone + 3 * rank)
                              .min(Comparator.comparingDouble(load))
                              .orElseThrow())
                      .toList();
              default ->
                  random
                      .ints(Integer.parseInt(policy.substring(9)), 0, family.size())
                      .mapToObj(family::get)
                      .min(Comparator.comparingDouble(set -> set.stream().mapToDouble(load).sum()))
                      .orElseThrow();
            };
        double size = random.nextDouble(0.5, 1.5);
        used.add(Set.copyOf(replicas));
        for (int node : replicas) {
          stored[node] += size;
          recent[node] += size;
          byDay[day][node] += size;
        }
      }
    }
    System.out.printf(
        " new nodes' share of the next day %.2f%n",
        Arrays.stream(byDay[90], NODES + 1, stored.length).average().orElseThrow()
            / Arrays.stream(byDay[90], 1, stored.length).average().orElseThrow());
  }

  private static List<List<Integer>> sampleFamily(int nodeCount) {
    Placement placement =
        new Placement(PlacementInput.of(new TestCatalog(nodeCount, 3).getState()), 1);
    return Stream.generate(
            () -> placement.chooseReplicas(0, Set.of()).stream().map(StorageNodeInfo::id).toList())
        .limit(100_000)
        .distinct()
        .toList();
  }

  private static double computeMaxOverMean(double[] bytes, int nodeCount) {
    var statistics = Arrays.stream(bytes, 1, nodeCount + 1).summaryStatistics();
    return statistics.getMax() / statistics.getAverage();
  }
}
