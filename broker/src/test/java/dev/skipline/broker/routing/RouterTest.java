package dev.skipline.broker.routing;

import static org.assertj.core.api.Assertions.assertThat;

import dev.skipline.worker.read.ReadProtocol.NodeLoad;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.function.IntToLongFunction;
import java.util.stream.DoubleStream;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RouterTest {
  private static final long NORMAL_MILLIS = 10;

  private Router router;
  private List<RoutedNode> nodes;
  private long nowNanos;

  @BeforeEach
  void createRouter(@TempDir Path directory) throws Exception {
    // The cluster is closed at once, so that no reply to a probe overwrites the simulated loads.
    try (ReadCluster cluster = new ReadCluster(directory, 1, 10, Duration.ofMinutes(1))) {
      router = cluster.router;
      // A node with a slow handshake is not healthy, but its CPU use counts in the mean.
      nodes = IntStream.range(0, ReadCluster.SERVER_COUNT).mapToObj(router::findNode).toList();
      nodes.forEach(node -> node.startProbe().join());
    }
    nowNanos = System.nanoTime();
    reportLoads(60, 0.3, _ -> NORMAL_MILLIS);
  }

  /** Reports these values for the first node once a second, and 30% CPU use for the others. */
  private void reportLoads(int seconds, double utilization, IntToLongFunction latencyMillis) {
    for (int second = 0; second < seconds; second++) {
      nowNanos += Duration.ofSeconds(1).toNanos();
      for (RoutedNode node : nodes) {
        boolean isFirst = node == nodes.getFirst();
        node.recordLoad(new NodeLoad(isFirst ? utilization : 0.3, 1, 1 << 30, 0, 0, 0, 1));
        for (int reply = 0; reply < 20; reply++) {
          long millis = isFirst ? latencyMillis.applyAsLong(reply) : NORMAL_MILLIS;
          node.recordLatency(Duration.ofMillis(millis).toNanos(), 1_000_000, nowNanos);
        }
      }
      router.updateExcessPenalties(nowNanos);
    }
  }

  private double getCostRatio() {
    return nodes.getFirst().estimateLoadCost(nowNanos) / nodes.getLast().estimateLoadCost(nowNanos);
  }

  @Test
  void onlyLastingExcessOutweighsTheHomeReplica() {
    reportLoads(1, 0.36, _ -> NORMAL_MILLIS);
    assertThat(getCostRatio()).isBetween(1.0, ReplicaChooser.LARGE_AWAY_FROM_HOME_FACTOR);
    reportLoads(30, 0.36, _ -> NORMAL_MILLIS);
    assertThat(getCostRatio()).isGreaterThan(ReplicaChooser.LARGE_AWAY_FROM_HOME_FACTOR);
    reportLoads(30, 0.3, _ -> NORMAL_MILLIS);
    assertThat(getCostRatio()).isLessThan(1.1);
  }

  @Test
  void restartedNodeGetsAGrowingShareOfQueries() {
    assertThat(countUnpenalizedQueries(0)).isBetween(700L, 1300L);
    assertThat(countUnpenalizedQueries(0.4)).isBetween(4500L, 5500L);
    assertThat(countUnpenalizedQueries(1)).isEqualTo(10_000);
  }

  private long countUnpenalizedQueries(double warmth) {
    nodes.getFirst().recordLoad(new NodeLoad(0, 1, 1 << 30, 0, 0, 0, warmth));
    return DoubleStream.generate(nodes.getFirst()::drawSlowStartPenalty)
        .limit(10_000)
        .filter(penalty -> penalty == 1)
        .count();
  }

  @Test
  void starvedNodeDoesNotAttractWorkByItsLowCpuUse() {
    reportLoads(120, 0.03, _ -> 10 * NORMAL_MILLIS);
    assertThat(getCostRatio()).isGreaterThan(5);
  }

  @Test
  void nodeThatStallsInBurstsIsSlowAtOnceAndRecovers() {
    reportLoads(1, 0.3, reply -> reply < 6 ? 250 : NORMAL_MILLIS);
    assertThat(nodes.getFirst().isSlow()).isTrue();
    assertThat(nodes.getLast().isSlow()).isFalse();
    reportLoads(6, 0.3, _ -> NORMAL_MILLIS);
    assertThat(getCostRatio()).isLessThan(1.1);
  }

  @Test
  void nodeThatReplaysItsSamplesGetsNoQueries() {
    nodes.getFirst().recordLoad(new NodeLoad(0, 1, 1 << 30, 0, 0, 0, 0, true, null, null));
    assertThat(DoubleStream.generate(nodes.getFirst()::drawSlowStartPenalty).limit(100))
        .containsOnly(RoutingPolicy.SLOW_START_PENALTY);
  }
}
