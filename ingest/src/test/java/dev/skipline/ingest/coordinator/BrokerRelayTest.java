package dev.skipline.ingest.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.skipline.catalog.files.FileProtocol;
import dev.skipline.rpc.ClusterSecret;
import dev.skipline.rpc.NodeAddress;
import dev.skipline.rpc.PausableProxy;
import dev.skipline.rpc.RelayRouter;
import dev.skipline.rpc.RpcClient;
import dev.skipline.rpc.RpcServer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class BrokerRelayTest {
  private static final ClusterSecret SECRET = new ClusterSecret("0123456789abcdef0123456789abcdef");
  private static final Duration TIMEOUT = Duration.ofMinutes(1);

  @Test
  void relaysFileCheckBetweenStorageNodes(@TempDir Path directory) throws Exception {
    try (RpcServer storage = new RpcServer(SECRET);
        RpcServer broker = new RpcServer(SECRET);
        RpcClient brokerClient = new RpcClient(SECRET);
        RpcClient peerClient = new RpcClient(SECRET);
        PausableProxy proxy = new PausableProxy(storage.listen("127.0.0.1", 0))) {
      var expected = new FileProtocol.CheckResult(List.of());
      storage.registerBlocking(FileProtocol.CHECK, _ -> expected);
      var brokerAddress = new NodeAddress("127.0.0.1", broker.listen("127.0.0.1", 0));
      var _ = new LoadCoordinator(null, brokerClient, broker, brokerAddress, directory);
      NodeAddress target = proxy.getAddress();
      var trafficClass = FileProtocol.CHECK.trafficClass();
      assertThat(brokerClient.getRelayRouter().findRoute(target, trafficClass, List.of())).isTrue();
      proxy.ignoreNewConnections();

      RelayRouter router = peerClient.getRelayRouter();
      assertThat(router.findRoute(target, trafficClass, List.of(brokerAddress))).isTrue();
      var request = new FileProtocol.CheckRequest(1, List.of(), Set.of());
      assertThat(router.callBlocking(target, FileProtocol.CHECK, request, TIMEOUT))
          .isEqualTo(expected);
    }
  }
}
