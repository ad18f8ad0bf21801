package dev.skipline.integration;

import static dev.skipline.integration.CatalogFaults.MEMBERS;
import static dev.skipline.integration.StorageFaults.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.google.common.collect.ObjectArrays;
import dev.skipline.catalog.CatalogConnection;
import dev.skipline.catalog.CatalogProtocol;
import dev.skipline.rpc.Empty;
import dev.skipline.rpc.NodeAddress;
import dev.skipline.rpc.RpcClient;
import java.nio.file.Files;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.regex.Pattern;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Disk faults on most catalog members, after which no empty or old state may be served. */
class CatalogLossTest {
  private CatalogFaults faults;
  private TestCluster cluster;
  private StorageFaults storage;

  @BeforeEach
  void startCluster() throws Exception {
    faults = CatalogFaults.startCluster(1);
    cluster = faults.cluster();
    storage = new StorageFaults(cluster);
    faults.loadNumber(1);
  }

  @AfterEach
  void stopCluster() {
    faults.close();
  }

  @Test
  void membersKeepTheirLogsThroughSyncErrors() throws Exception {
    SyncFaults syncFaults = new SyncFaults(cluster);
    syncFaults.restartWithLibrary(MEMBERS);
    faults.loadNumber(20);

    try (ExecutorService executor = Executors.newSingleThreadExecutor()) {
      syncFaults.beginFault();
      var _ = executor.submit(() -> cluster.copyCsv("numbers", "0\n"));
      waitUntil(
          "a member has failed to reopen its log",
          () -> hasMemberLogged("Restarting the Raft server.*Cannot recover the catalog member\n"));
      syncFaults.endFault();
    }

    for (String member : MEMBERS) {
      assertThat(cluster.getDataDirectory(member))
          .isDirectoryNotContaining("glob:**/raft-corrupt-*");
      faults.waitUntilReadiness(member, 200);
    }
    faults.assertSum(21);
  }

  private boolean hasMemberLogged(String regex) throws Exception {
    for (String member : MEMBERS) {
      if (Pattern.compile(regex, Pattern.DOTALL).matcher(storage.readLog(member)).find()) {
        return true;
      }
    }
    return false;
  }

  @Test
  void emptyCatalogRemembersThatItNeedsARestore() throws Exception {
    faults.emptyDisks(MEMBERS);
    cluster.startNodes(MEMBERS);
    waitUntil(
        "the node has contacted the catalog",
        () -> hasMemberLogged("an earlier cluster's data are now"));
    assertLeaderRefuses("skipline admin restore");

    cluster.killAllNodes();
    cluster.startNodes(MEMBERS);
    assertLeaderRefuses("skipline admin restore");

    faults.launchNodes("storage-1");
    faults.restoreCatalog(1);
    cluster.startAllNodes();
    faults.assertSum(1);
  }

  @Test
  void resumedLeaderChecksTheMarkersAfterTheOthersWereRolledBack() throws Exception {
    List<String> members = faults.listMembersByRole();
    String[] followers = members.subList(1, 3).toArray(String[]::new);
    for (String follower : followers) {
      faults.copyDisk(follower);
    }
    cluster.pauseNode(members.getFirst());
    faults.loadNumber(20);
    cluster.killNodes("storage-1");
    for (String follower : followers) {
      faults.rollBackDisk(follower);
    }

    faults.launchNodes(followers);
    cluster.resumeNode(members.getFirst());
    cluster.startNodes(followers);
    assertLeaderRefuses("commit markers");

    cluster.startNodes("storage-1");
    faults.assertSum(21);
  }

  @Test
  void restoreAcceptsMembersThatMovedWithTheirDisks() throws Exception {
    cluster.killAllNodes();
    try (CatalogFaults moved =
        new CatalogFaults(TestCluster.configure(1, 1, List.of(), List.of()))) {
      for (String node : ObjectArrays.concat(MEMBERS, "storage-1")) {
        Files.move(
            cluster.getDataDirectory(node),
            moved.cluster().getDataDirectory(node),
            StandardCopyOption.REPLACE_EXISTING);
      }
      Files.copy(
          cluster.getLocalCluster().getDirectory().resolve("password"),
          moved.cluster().getLocalCluster().getDirectory().resolve("password"),
          StandardCopyOption.REPLACE_EXISTING);
      moved.launchNodes(MEMBERS);
      StorageFaults logs = new StorageFaults(moved.cluster());
      for (String member : MEMBERS) {
        waitUntil(member + " waits", () -> logs.readLog(member).contains("waiting to hear from"));
      }
      waitUntil("the log has advice", () -> logs.readLog("catalog-1").contains("admin restore"));
      assertThat(moved.runAdmin("restore").errors()).contains("start the storage nodes");
      assertThat(moved.cluster().getDataDirectory("catalog-1"))
          .isDirectoryNotContaining("glob:**/raft-superseded*");

      moved.launchNodes("storage-1");
      moved.restoreCatalog(1);
      moved.cluster().startAllNodes();
      moved.loadNumber(20);
      moved.assertSum(21);
    }
  }

  /** Asks the leader directly, since a broker would refuse a state older than its own. */
  private void assertLeaderRefuses(String expectedMessage) throws Exception {
    var access = cluster.getLocalCluster().getCatalogAccess();
    Duration timeout = Duration.ofMinutes(1);
    try (RpcClient rpc = new RpcClient(access.readClusterSecret())) {
      var catalog = new CatalogConnection(rpc, access.listMembers(), Duration.ofMillis(50));
      waitUntil(
          "the leader's refusal mentions " + expectedMessage,
          () -> {
            NodeAddress leader = catalog.findLeader(timeout).leader();
            Throwable refusal =
                catchThrowable(() ->
                    rpc.callBlocking(
                        leader, CatalogProtocol.GET_SNAPSHOT, Empty.INSTANCE, timeout));
            assertThat(refusal).as("the leader's refusal").isNotNull();
            return refusal.toString().contains(expectedMessage);
          });
    }
  }
}
