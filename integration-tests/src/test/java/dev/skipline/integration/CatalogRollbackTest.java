package dev.skipline.integration;

import static com.google.common.collect.Iterables.getOnlyElement;
import static dev.skipline.integration.CatalogFaults.MEMBERS;
import static dev.skipline.integration.StorageFaults.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.io.MoreFiles;
import dev.skipline.catalog.state.CatalogCodec;
import dev.skipline.catalog.state.CatalogSnapshot;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Catalog members and marker holders that restart or lose their disks together. */
class CatalogRollbackTest {
  @TempDir Path directory;
  private CatalogFaults faults;
  private TestCluster cluster;

  @BeforeEach
  void startCluster() throws Exception {
    faults = CatalogFaults.startCluster(3);
    cluster = faults.cluster();
    faults.loadNumber(1);
  }

  @AfterEach
  void stopCluster() {
    faults.close();
  }

  @Test
  void waitsForTheThirdMemberIfOldHoldersCouldHideALoad() throws Exception {
    List<String> members = faults.listMembersByRole();
    String leader = members.get(0);
    String lagging = members.get(1);
    List<String> rolledBack = List.of(members.get(2), "storage-1", "storage-2");
    for (String node : rolledBack) {
      faults.copyDisk(node);
    }
    cluster.killNodes(lagging);
    faults.loadNumber(20);
    cluster.killNodes(leader, "storage-3");
    for (String node : rolledBack) {
      faults.rollBackDisk(node);
    }

    faults.launchNodes(rolledBack.toArray(String[]::new));
    faults.launchNodes(lagging);
    faults.assertWaitsForMembers(lagging);

    cluster.startNodes(leader, "storage-3");
    faults.assertSum(21);
  }

  @Test
  void founderThatHasCopiedNothingDoesNotOutrankTheAbsentMember() throws Exception {
    cluster.killNodes("storage-3");
    waitUntilHolderCount(2);
    faults.copyDisk("storage-1");
    faults.copyDisk("storage-2");
    cluster.killNodes("catalog-1");
    cluster.executeSql("CREATE TABLE acknowledged (n integer)");
    cluster.killAllNodes();

    // The disks after catalog-1 and catalog-2 have founded a log, and before its first election.
    Path log =
        getOnlyElement(MoreFiles.listFiles(cluster.getDataDirectory("catalog-1").resolve("raft")));
    Files.move(log, log.resolveSibling(new UUID(System.currentTimeMillis(), 1).toString()));
    faults.emptyDisks("catalog-2");
    faults.rollBackDisk("storage-1");
    faults.rollBackDisk("storage-2");

    cluster.startAllNodes();
    assertThat(cluster.queryRows("SELECT count(*) FROM acknowledged")).containsExactly("0");
  }

  @Test
  void emptyMemberEndsTheWaitForALostOne() throws Exception {
    cluster.killNodes("catalog-1", "storage-1");
    waitUntilHolderCount(2);

    cluster.killNodes("catalog-2", "storage-2");
    faults.launchNodes("catalog-2", "storage-2");
    faults.assertWaitsForMembers("catalog-2");

    faults.emptyDisks("catalog-1");
    cluster.startNodes("catalog-1", "catalog-2", "storage-2");
    faults.assertSum(1);
    cluster.executeSql("CREATE TABLE others (n integer)");
  }

  @Test
  void emptiedHoldersOfAnOldStateDoNotOutvoteAnAbsentNode() throws Exception {
    cluster.killNodes("storage-1");
    waitUntilHolderCount(2);
    for (String member : MEMBERS) {
      faults.copyDisk(member);
    }
    cluster.startNodes("storage-1");
    faults.loadNumber(20);
    cluster.killNodes(MEMBERS);
    cluster.killNodes("storage-1");
    faults.emptyDisks("storage-2", "storage-3");
    for (String member : MEMBERS) {
      faults.rollBackDisk(member);
    }

    faults.launchNodes("storage-2", "storage-3");
    cluster.startNodes(MEMBERS);
    assertThatThrownBy(() -> cluster.executeSql("CREATE TABLE others (n integer)"))
        .isInstanceOf(SQLException.class);

    cluster.startNodes("storage-1");
    faults.assertSum(21);
  }

  private void waitUntilHolderCount(int holderCount) throws Exception {
    Path backup = directory.resolve("catalog.backup");
    waitUntil(
        "the catalog has one set of " + holderCount + " holders",
        () -> {
          faults.runAdmin("backup", backup.toString()).assertSuccess();
          List<List<Integer>> sets =
              CatalogCodec.decodeRecord(CatalogSnapshot.class, Files.readAllBytes(backup))
                  .recovery()
                  .holderSets();
          return sets.size() == 1 && sets.getFirst().size() == holderCount;
        });
  }
}
