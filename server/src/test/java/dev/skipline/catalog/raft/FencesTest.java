package dev.skipline.catalog.raft;

import static dev.skipline.catalog.InProcessCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import dev.skipline.catalog.CatalogClient;
import dev.skipline.catalog.InProcessCluster;
import dev.skipline.catalog.TestCatalog;
import dev.skipline.rpc.NodeAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FencesTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(30);

  @TempDir Path directory;

  @Test
  void leaderThatMissedARestartAbandonsItsTerm() throws Exception {
    try (InProcessCluster cluster = new InProcessCluster(directory, 5, 0)) {
      NodeAddress leader = cluster.getAddress(cluster.findLeaderName());
      long term = sendRecovery(cluster, leader, Set.of()).term();
      for (NodeAddress member : cluster.getMembers()) {
        if (!member.equals(leader)) {
          sendRecovery(cluster, member, Set.of(1L));
        }
      }
      waitUntil("a later term begins", () -> sendRecovery(cluster, leader, Set.of()).term() > term);

      // A real restart while one member is down leaves a token, and the group still commits.
      cluster.stopNodes("catalog-1", "catalog-2");
      Set<Long> tokensBefore =
          sendRecovery(cluster, cluster.getAddress("catalog-3"), Set.of(1L)).fenceTokens();
      cluster.wipeDisk("catalog-2");
      cluster.startNodes("catalog-2");
      assertThat(sendRecovery(cluster, cluster.getAddress("catalog-3"), Set.of()).fenceTokens())
          .hasSizeGreaterThan(tokensBefore.size());
      cluster.stopNodes("catalog-3");
      CatalogClient client = cluster.createClient();
      client.changeSchema(TestCatalog.createTable("calls"));
      assertThat(client.readState().getState().tables()).containsOnlyKeys("calls");
    }
  }

  private static MemberStatus sendRecovery(
      InProcessCluster cluster, NodeAddress member, Set<Long> tokens) {
    return cluster
        .getRpcClient()
        .callBlocking(
            member,
            MemberStatus.GET,
            new MemberStatus.StatusRequest(MemberStatus.Restarts.NONE, tokens),
            TIMEOUT);
  }
}
