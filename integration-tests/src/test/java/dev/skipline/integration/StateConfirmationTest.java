package dev.skipline.integration;

import static dev.skipline.integration.StorageFaults.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import dev.skipline.catalog.CatalogClient;
import dev.skipline.catalog.CatalogLease;
import dev.skipline.catalog.CatalogProtocol;
import dev.skipline.catalog.raft.LogId;
import dev.skipline.catalog.raft.StateIdentity;
import dev.skipline.catalog.state.CatalogState;
import dev.skipline.core.error.SqlException;
import dev.skipline.rpc.NodeAddress;
import dev.skipline.rpc.RpcClient;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** What real catalog members answer to a read without a leader. */
class StateConfirmationTest {
  private static final Duration CALL_TIMEOUT = Duration.ofSeconds(5);

  private RpcClient rpc;
  private List<NodeAddress> members;

  private long countConfirmations(StateIdentity identity) {
    return members.stream().filter(member -> confirmsState(member, identity)).count();
  }

  private boolean confirmsState(NodeAddress member, StateIdentity identity) {
    try {
      return rpc.callBlocking(member, CatalogProtocol.CONFIRM_STATE, identity, CALL_TIMEOUT)
          .isCurrent();
    } catch (SqlException _) {
      return false;
    }
  }

  private StateIdentity readIdentity() {
    var request = new CatalogProtocol.ReadRequest(0, "", null);
    try (CatalogClient client = new CatalogClient(rpc, members);
        CatalogLease lease = client.readState()) {
      LogId logId =
          rpc.callBlocking(members.getFirst(), CatalogProtocol.READ, request, CALL_TIMEOUT).logId();
      CatalogState state = lease.getState();
      return new StateIdentity(
          logId, members, state.position(), state.getRequestId(state.position()));
    }
  }

  @Test
  void majorityConfirmsOnlyTheLatestStateOfVerifiedLogs() throws Exception {
    try (CatalogFaults faults = CatalogFaults.startCluster(1)) {
      var access = faults.cluster().getLocalCluster().getCatalogAccess();
      members = access.listMembers();
      try (RpcClient client = new RpcClient(access.readClusterSecret())) {
        rpc = client;
        for (int round = 0; round < 10; round++) {
          waitUntil("all members confirm the state", () -> countConfirmations(readIdentity()) == 3);
          StateIdentity identity = readIdentity();
          faults.cluster().executeSql("CREATE TABLE table_" + round + " (n int)");
          // The followers have stored the change, but need not have applied it.
          assertThat(countConfirmations(identity)).isLessThan(2);
        }
        StateIdentity latest = readIdentity();
        assertThat(
                countConfirmations(
                    new StateIdentity(
                        latest.logId(),
                        members.subList(0, 2),
                        latest.position(),
                        latest.requestId())))
            .isZero();

        // Without its storage node, a restarted catalog cannot verify its logs.
        faults.cluster().killAllNodes();
        faults.cluster().startNodes(CatalogFaults.MEMBERS);
        for (String member : CatalogFaults.MEMBERS) {
          faults.waitUntilReadiness(member, 200);
        }
        assertThat(countConfirmations(latest)).isZero();
      }
    }
  }
}
