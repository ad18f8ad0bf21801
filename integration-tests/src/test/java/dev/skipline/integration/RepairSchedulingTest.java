package dev.skipline.integration;

import static dev.skipline.integration.StorageFaults.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/** When repair begins, and what the status says until it has ended. */
@Execution(ExecutionMode.CONCURRENT)
class RepairSchedulingTest {
  @Test
  void clusterIsNotHealedBeforeItHasTheRaisedReplicaCount() throws Exception {
    try (TestCluster cluster = TestCluster.start(4, 1, List.of(), List.of("--replicas=1"))) {
      StorageFaults faults = loadTable(cluster);
      for (String replicaCount : List.of("2", "3", "4")) {
        faults.runAdmin("set-replicas", replicaCount);
        faults.waitUntilHealed();
        assertThat(cluster.queryRows("SELECT cardinality(replicas) FROM system.segments"))
            .containsExactly(replicaCount);
      }
    }
  }

  /** A leader drops no surplus replica during its first two minutes. */
  @Test
  void dropsSurplusReplicasWithoutAbortingMaintenance() throws Exception {
    try (TestCluster cluster = TestCluster.start(2, 1, List.of(), List.of("--replicas=2"))) {
      StorageFaults faults = loadTable(cluster);
      faults.runAdmin("set-replicas", "1");

      cluster.waitUntilResult("SELECT cardinality(replicas) FROM system.segments", "1");

      assertThat(faults.queryUncached("SELECT sum(v * v) FROM t")).isEqualTo("5");
      for (String member : CatalogFaults.MEMBERS) {
        assertThat(faults.readLog(member)).doesNotContain("CopyScheduler.java");
      }
    }
  }

  /** The repair delay is 30 s, and no leader stays for that long. */
  @Test
  void electionsDoNotRestartTheRepairDelay() throws Exception {
    try (TestCluster cluster = TestCluster.start(4, 1)) {
      StorageFaults faults = loadTable(cluster);
      String segment = faults.queryUncached("SELECT segment_id FROM system.segments");
      cluster.killNodes(faults.listHolders(segment).getFirst());

      waitUntil(
          "the fourth node has a copy",
          () -> {
            // Whichever member leads is paused within this round.
            for (String member : CatalogFaults.MEMBERS) {
              cluster.pauseNode(member);
              Thread.sleep(Duration.ofSeconds(2));
              cluster.resumeNode(member);
            }
            Thread.sleep(Duration.ofSeconds(12));
            return faults.listHolders(segment).size() == 4;
          });
    }
  }

  private static StorageFaults loadTable(TestCluster cluster) throws Exception {
    cluster.executeSql("CREATE TABLE t (v bigint)");
    cluster.copyCsv("t", "1\n2\n");
    StorageFaults faults = new StorageFaults(cluster);
    faults.waitUntilHealed();
    return faults;
  }
}
