package dev.skipline.integration;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.StringReader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.postgresql.PGConnection;

/** A storage node stays up, but some of its peers cannot resolve its name. */
class PartialPartitionTest {
  private static final int LOAD_COUNT = 16;
  private static final int STORAGE_NODE_COUNT = 4;

  @TempDir Path directory;

  @Test
  void commitsShardedLoadsAtTheFirstAttempt() throws Exception {
    Path allHosts =
        Files.writeString(directory.resolve("all"), "127.0.0.1 localhost hidden.test\n");
    Path fewerHosts = Files.writeString(directory.resolve("fewer"), "127.0.0.1 localhost\n");
    List<String> jvmOptions = new ArrayList<>(List.of("-Djdk.net.hosts.file=" + allHosts));
    for (String nodeId : List.of("storage-2", "storage-3", "broker-2")) {
      jvmOptions.add(nodeId + ":-Djdk.net.hosts.file=" + fewerHosts);
    }
    ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor();
    try (threads;
        TestCluster cluster =
            TestCluster.start(
                STORAGE_NODE_COUNT,
                2,
                jvmOptions,
                List.of("storage-1:--advertised-host=hidden.test"))) {
      cluster.executeSql("CREATE TABLE numbers (n int)");
      // The load ID decides where the shards meet, and each broker coordinates half of the loads.
      for (int index = 0; index < LOAD_COUNT; index++) {
        int loadIndex = index;
        List<Future<?>> shards = new ArrayList<>();
        for (int shardIndex : List.of(0, 1)) {
          shards.add(
              threads.submit(() -> {
                loadShard(cluster, loadIndex, shardIndex);
                return shardIndex;
              }));
        }
        for (Future<?> shard : shards) {
          shard.get(1, TimeUnit.MINUTES);
        }
      }
      int rowCount = LOAD_COUNT * 2 * STORAGE_NODE_COUNT;
      assertThat(cluster.queryRows("SELECT count(*), count(DISTINCT n), max(n) + 1 FROM numbers"))
          .containsExactly(rowCount + "|" + rowCount + "|" + rowCount);
    }
  }

  @Test
  void brokerRelaysForNodeThatNoPeerReaches() throws Exception {
    Path allHosts =
        Files.writeString(directory.resolve("all"), "127.0.0.1 localhost hidden.test\n");
    Path fewerHosts = Files.writeString(directory.resolve("fewer"), "127.0.0.1 localhost\n");
    List<String> jvmOptions =
        List.of(
            "-Djdk.net.hosts.file=" + allHosts,
            "storage-2:-Djdk.net.hosts.file=" + fewerHosts,
            "storage-3:-Djdk.net.hosts.file=" + fewerHosts);
    try (TestCluster cluster =
        TestCluster.start(3, 1, jvmOptions, List.of("storage-1:--advertised-host=hidden.test"))) {
      cluster.executeSql("CREATE TABLE numbers (n int)");
      // Nodes are chosen at random, and only some loads need the relay.
      int loadCount = 48;
      for (int index = 0; index < loadCount; index++) {
        cluster.copyCsv("numbers", "1\n");
      }
      assertThat(cluster.queryRows("SELECT sum(n) FROM numbers"))
          .containsExactly(String.valueOf(loadCount));
      StorageFaults faults = new StorageFaults(cluster);
      assertThat(faults.readLog("storage-2") + faults.readLog("storage-3"))
          .contains("does not answer directly");
    }
  }

  /** Sends a COPY per storage node, so that every node that the broker reaches holds a run. */
  private static void loadShard(TestCluster cluster, int loadIndex, int shardIndex)
      throws Exception {
    try (Connection connection = cluster.connect("broker-" + (1 + (loadIndex + shardIndex) % 2))) {
      TestCluster.executeSql(connection, "BEGIN; SET skipline.load_id = '" + loadIndex + "'");
      for (int copyIndex = 0; copyIndex < STORAGE_NODE_COUNT; copyIndex++) {
        int value = (2 * loadIndex + shardIndex) * STORAGE_NODE_COUNT + copyIndex;
        connection
            .unwrap(PGConnection.class)
            .getCopyAPI()
            .copyIn(
                "COPY numbers FROM STDIN WITH (SHARD '" + shardIndex + "/2')",
                new StringReader(value + "\n"));
      }
      Shards.commitShard(connection, "numbers");
    }
  }
}
