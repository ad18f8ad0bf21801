package dev.skipline.catalog;

import static dev.skipline.catalog.InProcessCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import dev.skipline.catalog.CatalogProtocol.ClientLease;
import dev.skipline.catalog.CatalogProtocol.Heartbeat;
import dev.skipline.catalog.CatalogProtocol.ReadRequest;
import dev.skipline.rpc.NodeAddress;
import dev.skipline.rpc.RpcServer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A stub node answers pings and calls only the followers, as one that is cut off from the leader.
 */
class LeaderConnectivityTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(10);

  @ParameterizedTest
  @ValueSource(strings = {"broker", "storage"})
  void leaderResignsForABetterConnectedMember(String partitionedRole, @TempDir Path directory)
      throws Exception {
    try (InProcessCluster cluster = new InProcessCluster(directory, 1);
        RpcServer brokerServer = new RpcServer(InProcessCluster.SECRET);
        RpcServer storageServer = new RpcServer(InProcessCluster.SECRET)) {
      var report = new NodeReport("broker", null, startServer(brokerServer), "", "up", null);
      var read = new ReadRequest(0, "", new ClientLease(1, 0, List.of(), report));
      NodeMetrics metrics = new MetricsSampler().sampleMetrics(0, 0);
      var heartbeat = new Heartbeat("", 2, startServer(storageServer), 0, 0, metrics, Map.of());
      String leader = cluster.findLeaderName();
      List<NodeAddress> followers =
          cluster.getMembers().stream()
              .filter(member -> !member.equals(cluster.getAddress(leader)))
              .toList();
      assertThat(followers).hasSize(2);

      var rpc = cluster.getRpcClient();
      waitUntil(
          "another member leads",
          () -> {
            if (partitionedRole.equals("broker")) {
              rpc.callAll(followers, CatalogProtocol.READ, read, TIMEOUT);
            } else {
              rpc.callAll(cluster.getMembers(), CatalogProtocol.READ, read, TIMEOUT);
              rpc.callAll(followers, CatalogProtocol.HEARTBEAT, heartbeat, TIMEOUT);
            }
            return !cluster.findLeaderName().equals(leader);
          });
    }
  }

  private static NodeAddress startServer(RpcServer server) {
    return new NodeAddress("127.0.0.1", server.listen("127.0.0.1", 0));
  }
}
