package dev.skipline.catalog;

import static dev.skipline.catalog.InProcessCluster.waitUntil;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.io.MoreFiles;
import dev.skipline.catalog.state.CatalogCommand;
import dev.skipline.rpc.Empty;
import dev.skipline.rpc.NodeAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class MemberChangeTest {
  private static final Duration TIMEOUT = Duration.ofMinutes(2);
  private static final CatalogCommand COMMAND = new CatalogCommand.SetNodeHealth(Map.of());

  @TempDir Path directory;

  @Test
  void refusesASecondNameOfAMember() throws Exception {
    try (InProcessCluster cluster = new InProcessCluster(directory, 0)) {
      List<NodeAddress> members = cluster.getMembers();
      NodeAddress alias = new NodeAddress("::ffff:" + members.get(1).host(), members.get(1).port());

      assertThatThrownBy(() -> setMembers(cluster, List.of(members.get(0), members.get(1), alias)))
          .hasMessageContaining("is another name of the catalog member " + members.get(1));
      assertThat(cluster.createConnection().findLeader(TIMEOUT).update().voterSets().getFirst())
          .containsExactlyInAnyOrderElementsOf(members);
    }
  }

  @Test
  void storageNodeLearnsMembersWithoutAFailover() throws Exception {
    try (InProcessCluster cluster = new InProcessCluster(directory, 1, 1)) {
      startMembers(cluster, "catalog-2", "catalog-3");
      cluster.stopNodes("catalog-1");
      cluster.startNodes("catalog-1");
      setMembers(cluster, cluster.getMembers());
      // The second heartbeat shows that the node has processed the response to the first.
      waitForHeartbeat(cluster);
      waitForHeartbeat(cluster);
      cluster.stopNodes("catalog-1");
      waitForHeartbeat(cluster);
    }
  }

  @Test
  void addedMembersVoteOnceTheChangeReturns() throws Exception {
    try (InProcessCluster cluster = new InProcessCluster(directory, 0)) {
      CatalogConnection connection = cluster.createConnection();
      try (ExecutorService writers = Executors.newFixedThreadPool(64)) {
        for (int index = 0; index < 2400; index++) {
          writers.execute(() -> connection.submitCommand(COMMAND, TIMEOUT));
        }
      }
      String leader = cluster.findLeaderName();
      startMembers(cluster, "catalog-4", "catalog-5");
      setMembers(cluster, cluster.getMembers());
      cluster.stopNodes(leader, leader.equals("catalog-1") ? "catalog-2" : "catalog-1");

      cluster.createConnection().submitCommand(COMMAND, TIMEOUT);
    }
  }

  @Test
  void memberWithADamagedConfigurationRecoversFromTheOthers() throws Exception {
    try (InProcessCluster cluster = new InProcessCluster(directory, 0)) {
      cluster.createConnection().submitCommand(COMMAND, TIMEOUT);
      Path file =
          MoreFiles.listFiles(directory.resolve("catalog-1/raft"))
              .getFirst()
              .resolve("current/raft-meta.conf");
      waitUntil("the member has applied a configuration", () -> Files.exists(file));
      cluster.stopNodes("catalog-1");
      int port = cluster.getAddress("catalog-2").port();
      Files.writeString(
          file,
          Files.readString(file, ISO_8859_1).replace("_" + port, "_" + (port ^ 1)),
          ISO_8859_1);
      cluster.startNodes("catalog-1");

      assertThat(directory.resolve("catalog-1")).isDirectoryContaining("glob:**/raft-corrupt-*");
      cluster.stopNodes("catalog-3");
      cluster.createConnection().submitCommand(COMMAND, TIMEOUT);
    }
  }

  /** The node shares this JVM, so its reports carry the test's clock. */
  private static void waitForHeartbeat(InProcessCluster cluster) throws Exception {
    long startNanos = System.nanoTime();
    CatalogConnection connection = cluster.createConnection();
    waitUntil(
        "the leader receives a heartbeat",
        () ->
            connection
                .callLeader(CatalogProtocol.GET_HEALTH, Empty.INSTANCE, TIMEOUT)
                .nodes()
                .stream()
                .filter(node -> node.role().equals("storage"))
                .map(NodeReport::metrics)
                .anyMatch(metrics -> metrics != null && metrics.clockNanos() - startNanos > 0));
  }

  private static void startMembers(InProcessCluster cluster, String... names) throws Exception {
    Stream.of(names).map(cluster::getAddress).forEach(cluster.getMembers()::add);
    cluster.startNodes(names);
  }

  private static void setMembers(InProcessCluster cluster, List<NodeAddress> members) {
    cluster
        .createConnection()
        .callLeader(CatalogProtocol.SET_MEMBERS, new CatalogProtocol.Membership(members), TIMEOUT);
  }
}
