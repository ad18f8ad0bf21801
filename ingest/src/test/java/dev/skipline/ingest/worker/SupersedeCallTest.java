package dev.skipline.ingest.worker;

import static org.assertj.core.api.Assertions.assertThat;

import dev.skipline.ingest.worker.InputGatherer.SupersedeRequest;
import dev.skipline.rpc.ClusterSecret;
import dev.skipline.rpc.Empty;
import dev.skipline.rpc.NodeAddress;
import dev.skipline.rpc.RpcClient;
import dev.skipline.rpc.RpcMethod;
import dev.skipline.rpc.RpcServer;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

class SupersedeCallTest {
  @Test
  void nodeAnswersTheCallOfAVersion4Broker() {
    ClusterSecret secret = new ClusterSecret("0123456789abcdef0123456789abcdef");
    try (RpcServer server = new RpcServer(secret);
        RpcClient client = new RpcClient(secret)) {
      new InputGatherer().registerHandlers(server);
      NodeAddress address = new NodeAddress("127.0.0.1", server.listen("127.0.0.1", 0));
      var method = new RpcMethod<>("write.supersede", SupersedeRequest.class, Empty.class).asBulk();
      var request = new SupersedeRequest(List.of("load"), 0, 1);

      assertThat(client.call(address, method, request, Duration.ofMinutes(1)).join())
          .isEqualTo(Empty.INSTANCE);
    }
  }
}
