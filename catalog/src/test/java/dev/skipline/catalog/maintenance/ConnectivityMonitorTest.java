package dev.skipline.catalog.maintenance;

import static org.assertj.core.api.Assertions.assertThat;

import dev.skipline.catalog.CatalogProtocol;
import dev.skipline.catalog.CatalogProtocol.AddressList;
import dev.skipline.catalog.CatalogProtocol.ContactList;
import dev.skipline.catalog.CatalogProtocol.NodeContact;
import dev.skipline.catalog.NodeReport;
import dev.skipline.rpc.ClusterSecret;
import dev.skipline.rpc.NodeAddress;
import dev.skipline.rpc.RpcClient;
import dev.skipline.rpc.RpcServer;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntToLongFunction;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class ConnectivityMonitorTest {
  private static final ClusterSecret SECRET =
      new ClusterSecret("s".repeat(ClusterSecret.MIN_LENGTH));
  private static final NodeAddress MISSED = new NodeAddress("missed.invalid", 1);

  private final RpcServer brokerServer = new RpcServer(SECRET);
  private final RpcServer storageServer = new RpcServer(SECRET);
  private final NodeAddress broker =
      new NodeAddress("127.0.0.1", brokerServer.listen("127.0.0.1", 0));
  private final NodeAddress reached =
      new NodeAddress("127.0.0.1", storageServer.listen("127.0.0.1", 0));

  private volatile boolean brokerCallsFollower;
  private volatile Runnable followerPingListener = () -> {};

  @AfterEach
  void closeServers() {
    brokerServer.close();
    storageServer.close();
  }

  @Test
  void prefersAFollowerIfOnlyItCanCallAStorageNode() {
    storageServer.close();
    assertThat(findsBetterMember(_ -> Long.MAX_VALUE, broker, reached)).isTrue();
    assertThat(findsBetterMember(_ -> Long.MAX_VALUE, broker)).as("equal reach").isFalse();
  }

  @Test
  void ignoresTheFirstPingsThatAStorageNodeMisses() {
    IntToLongFunction closeInLastChecks =
        checkIndex -> {
          if (checkIndex == 46) {
            storageServer.close();
          }
          return 0;
        };
    assertThat(findsBetterMember(closeInLastChecks, broker, MISSED)).isFalse();
  }

  @Test
  void keepsTheLeaderIfANodeRecoversDuringTheComparison() {
    storageServer.close();
    try (RpcServer recoveredServer = new RpcServer(SECRET)) {
      followerPingListener =
          () -> {
            followerPingListener = () -> {};
            var _ = recoveredServer.listen(reached.host(), reached.port());
          };
      assertThat(findsBetterMember(_ -> Long.MAX_VALUE, broker, reached)).isFalse();
    }
  }

  @Test
  void countsABrokerThatNoMemberCanCall() {
    brokerServer.close();
    brokerCallsFollower = true;
    assertThat(findsBetterMember(_ -> 0, reached, MISSED)).isTrue();
    assertThat(findsBetterMember(_ -> 0, MISSED)).as("equal reach").isFalse();
  }

  @Test
  void twoMembersDoNotPreferEachOther() {
    // The broker calls only the first member, and one storage node reaches only the second.
    brokerServer.close();
    boolean firstResigns = findsBetterMember(_ -> 0, reached, MISSED);
    boolean secondResigns = prefersMemberThatTheBrokerCalls();
    assertThat(firstResigns).isFalse();
    assertThat(secondResigns).isTrue();
  }

  private boolean prefersMemberThatTheBrokerCalls() {
    try (RpcServer follower = new RpcServer(SECRET);
        RpcServer secondStorageServer = new RpcServer(SECRET);
        RpcClient rpc = new RpcClient(SECRET)) {
      var brokerContact = new NodeContact(broker, true, "", 0);
      follower.registerBlocking(
          CatalogProtocol.LIST_CONTACTS, _ -> new ContactList(List.of(brokerContact)));
      follower.registerBlocking(CatalogProtocol.PING_NODES, _ -> new AddressList(List.of(reached)));
      var followers = List.of(new NodeAddress("127.0.0.1", follower.listen("127.0.0.1", 0)));
      var secondNode = new NodeAddress("127.0.0.1", secondStorageServer.listen("127.0.0.1", 0));
      NodeContacts contacts = new NodeContacts();
      ConnectivityMonitor monitor = new ConnectivityMonitor(rpc, contacts);
      for (int checkIndex = 0; checkIndex < 50; checkIndex++) {
        contacts.recordStorageNode(reached);
        contacts.recordStorageNode(secondNode);
        if (monitor.findBetterMember(followers) != null) {
          return true;
        }
      }
      return false;
    }
  }

  @Test
  void prefersAFollowerOnlyForALastingGain() {
    assertThat(findsBetterMember(_ -> 0, broker, reached, MISSED)).isTrue();
    assertThat(findsBetterMember(_ -> 0, broker, MISSED)).as("equal reach").isFalse();
    assertThat(findsBetterMember(_ -> 0, reached, MISSED)).as("no broker").isFalse();
    assertThat(findsBetterMember(index -> 1000L * index, broker, reached, MISSED))
        .as("a node that has stopped calling")
        .isFalse();
    assertThat(findsBetterMember(index -> 1000L * (index % 6), broker, reached, MISSED))
        .as("a node that is mostly paused")
        .isFalse();
  }

  /** {@code getSilenceMillis} gives the follower's silence of {@link #MISSED} at each check. */
  private boolean findsBetterMember(
      IntToLongFunction getSilenceMillis, NodeAddress... followerReach) {
    try (RpcServer follower = new RpcServer(SECRET);
        RpcClient rpc = new RpcClient(SECRET)) {
      AtomicInteger checkIndex = new AtomicInteger();
      follower.registerBlocking(
          CatalogProtocol.LIST_CONTACTS,
          _ -> {
            long silenceMillis = getSilenceMillis.applyAsLong(checkIndex.get());
            var missed = new NodeContact(MISSED, false, "", silenceMillis);
            return new ContactList(
                brokerCallsFollower
                    ? List.of(missed, new NodeContact(broker, true, "", 0))
                    : List.of(missed));
          });
      follower.registerBlocking(
          CatalogProtocol.PING_NODES,
          _ -> {
            followerPingListener.run();
            return new AddressList(List.of(followerReach));
          });
      var followers = List.of(new NodeAddress("127.0.0.1", follower.listen("127.0.0.1", 0)));
      NodeContacts contacts = new NodeContacts();
      ConnectivityMonitor monitor = new ConnectivityMonitor(rpc, contacts);
      while (checkIndex.incrementAndGet() < 50) {
        contacts.recordBroker(new NodeReport("broker", null, broker, "", "up", null));
        contacts.recordStorageNode(reached);
        // Lets the previous check's ping end, as the interval between checks does.
        var _ = ConnectivityMonitor.pingNodes(rpc, new AddressList(List.of(reached)));
        if (monitor.findBetterMember(followers) != null) {
          return true;
        }
      }
      return false;
    }
  }
}
