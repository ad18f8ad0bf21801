package dev.skipline.catalog;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.skipline.catalog.CatalogProtocol.ClientLease;
import dev.skipline.catalog.CatalogProtocol.LeaderUpdate;
import dev.skipline.catalog.CatalogProtocol.ReadRequest;
import dev.skipline.catalog.CatalogProtocol.ReadResponse;
import dev.skipline.catalog.CatalogProtocol.StateConfirmation;
import dev.skipline.catalog.raft.LogId;
import dev.skipline.catalog.state.CatalogState;
import dev.skipline.rpc.ClusterSecret;
import dev.skipline.rpc.NodeAddress;
import dev.skipline.rpc.RpcClient;
import dev.skipline.rpc.RpcServer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Member 0 of three scripted members answers one read as their leader, and then stops. */
class LeaderlessReadTest {
  private static final LogId LOG_ID = new LogId(1, 1);
  private static final ReadRequest REQUEST =
      new ReadRequest(7, "request", new ClientLease(1, 7, List.of(), null));

  private final ClusterSecret secret = new ClusterSecret("0123456789abcdef0123456789abcdef");
  private final RpcClient client = new RpcClient(secret);
  private final List<RpcServer> servers = new ArrayList<>();
  private final List<NodeAddress> members = new ArrayList<>();
  private final Map<Integer, StateConfirmation> confirmations = new ConcurrentHashMap<>();
  private CatalogConnection connection;

  @BeforeEach
  void readFromLeaderAndStopIt() {
    for (int index = 0; index < 3; index++) {
      int memberIndex = index;
      RpcServer server = new RpcServer(secret);
      server.registerBlocking(CatalogProtocol.READ, _ -> answerRead(memberIndex));
      server.registerBlocking(
          CatalogProtocol.CONFIRM_STATE,
          _ ->
              confirmations.getOrDefault(
                  memberIndex, new StateConfirmation(members.get(memberIndex), false)));
      servers.add(server);
      members.add(new NodeAddress("127.0.0.1", server.listen("127.0.0.1", 0)));
    }
    connection = new CatalogConnection(client, members, Duration.ofMillis(25));
    // The first read opens the connections, and the time limit counts from the last one's start.
    for (int read = 0; read < 2; read++) {
      assertThat(readChanges(LeaderlessRead.FEATURE_LEVEL, Duration.ofSeconds(30))).isNotNull();
    }
    servers.getFirst().close();
  }

  @AfterEach
  void stopMembers() {
    client.close();
    servers.forEach(RpcServer::close);
  }

  private ReadResponse answerRead(int index) {
    LeaderUpdate update =
        new LeaderUpdate(List.of(members), CatalogState.EMPTY.getLineage(), 7, List.of());
    return new ReadResponse(members.get(index), LOG_ID, 1, members, index == 0 ? update : null);
  }

  private @Nullable LeaderUpdate readChanges(int featureLevel, Duration timeout) {
    return connection.readChanges(REQUEST, featureLevel, System.nanoTime() + timeout.toNanos());
  }

  private void confirmState(int index, int reportedIndex) {
    confirmations.put(index, new StateConfirmation(members.get(reportedIndex), true));
  }

  private void assertReadFails(int featureLevel) {
    assertThatThrownBy(() -> readChanges(featureLevel, Duration.ofMillis(300)))
        .hasMessageContaining("no catalog leader");
  }

  @Test
  void majorityConfirmsTheStateUntilTheLeaseNeedsALeader() throws InterruptedException {
    confirmState(1, 1);
    confirmState(2, 2);
    assertThat(readChanges(LeaderlessRead.FEATURE_LEVEL, Duration.ofSeconds(5))).isNull();
    assertReadFails(LeaderlessRead.FEATURE_LEVEL - 1);
    Thread.sleep(LeaderlessRead.MAX_LEADER_SILENCE);
    assertReadFails(LeaderlessRead.FEATURE_LEVEL);
  }

  @Test
  void oneMemberIsNoMajorityEvenAtTwoAddresses() {
    confirmState(1, 1);
    assertReadFails(LeaderlessRead.FEATURE_LEVEL);
    confirmState(2, 1);
    assertReadFails(LeaderlessRead.FEATURE_LEVEL);
  }
}
