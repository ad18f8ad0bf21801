package dev.skipline.broker.dispatch;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.skipline.broker.routing.ReadCluster;
import dev.skipline.broker.routing.RoutedNode;
import dev.skipline.broker.routing.Router;
import dev.skipline.catalog.state.NodeHealth;
import dev.skipline.catalog.state.StorageNodeInfo;
import dev.skipline.core.task.WaitTimer;
import dev.skipline.planner.database.QueryContext;
import dev.skipline.planner.database.QueryStatistics.Counter;
import dev.skipline.rpc.ClusterSecret;
import dev.skipline.rpc.NodeAddress;
import dev.skipline.rpc.RpcClient;
import dev.skipline.rpc.RpcMethod;
import dev.skipline.rpc.RpcServer;
import dev.skipline.rpc.TaskRequest;
import dev.skipline.worker.read.ReadProtocol;
import dev.skipline.worker.read.ReadProtocol.Reply;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

class StageClientTest {
  private static final RpcMethod<Integer, Reply> WAIT =
      new RpcMethod<>("test.wait", Integer.class, Reply.class);

  @Test
  void longestAdmissionWaitOfAStageCountsAsQueuedTime() {
    ClusterSecret secret = new ClusterSecret("0123456789abcdef0123456789abcdef");
    AtomicLong longestWaitNanos = new AtomicLong();
    try (RpcServer server = new RpcServer(secret);
        RpcClient client = new RpcClient(secret)) {
      server.registerTask(
          WAIT,
          (millis, task) ->
              RpcServer.runBlocking(() -> {
                WaitTimer timer = task.getAccount().getAdmissionWait();
                timer.beginWait();
                Thread.sleep(millis);
                timer.endWait();
                longestWaitNanos.accumulateAndGet(timer.getNanos(), Math::max);
                return new Reply(
                    ReadProtocol.NodeLoad.UNKNOWN,
                    ReadProtocol.Usage.NONE,
                    new ReadProtocol.Expired());
              }));
      Router router = new Router(client);
      NodeAddress address = new NodeAddress("127.0.0.1", server.listen("127.0.0.1", 0));
      router.updateNodes(List.of(new StorageNodeInfo(0, address, "zone", NodeHealth.UP, false)));
      RoutedNode node = requireNonNull(router.findNode(0));
      QueryContext query = ReadCluster.createContext();
      StageClient stage = new StageClient(client, query);
      for (int millis : List.of(1, 10, 2)) {
        stage.sendRequest(node, TaskRequest.encode(WAIT, millis)).recordedReply().join();
      }
      assertThat(query.getStatistics().getCount(Counter.QUEUED_NANOS))
          .isPositive()
          .isEqualTo(longestWaitNanos.get());
    }
  }
}
