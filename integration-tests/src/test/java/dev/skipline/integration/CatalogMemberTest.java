package dev.skipline.integration;

import static dev.skipline.integration.CatalogFaults.MEMBERS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Catalog members that are down, rolled back, damaged or replaced, on real processes. */
class CatalogMemberTest {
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
  void twoMembersWaitForWhatOnlyTheThirdHas() throws Exception {
    List<String> members = faults.listMembersByRole();
    String leader = members.get(0);
    String lagging = members.get(1);
    String rolledBack = members.get(2);
    faults.copyDisk(rolledBack);
    cluster.killNodes(lagging);
    faults.loadNumber(20);
    cluster.killNodes(leader);
    faults.rollBackDisk(rolledBack);

    faults.launchNodes(lagging, rolledBack);
    faults.assertWaitsForMembers(lagging);

    cluster.startNodes(MEMBERS);
    faults.assertSum(21);
    faults.loadNumber(300);
    cluster.killNodes(lagging);
    faults.loadNumber(4000);
    faults.assertSum(4321);
  }

  @Test
  void refusesMembersWithoutLiveMajorityAndReportsReadiness() throws Exception {
    cluster.killNodes("catalog-3");
    assertThat(
            faults.runAdmin("set-members", faults.joinAddresses("catalog-1", "catalog-3")).errors())
        .contains("no live majority");
    String wrongAddress = faults.joinAddresses("storage-1");
    assertThat(
            faults
                .runAdmin(
                    "set-members", faults.joinAddresses("catalog-1", "catalog-2"), wrongAddress)
                .errors())
        .contains("no member of this catalog answers at [" + wrongAddress);
    faults.loadNumber(20);

    faults.waitUntilReadiness("catalog-1", 200);
    cluster.killNodes("catalog-2");
    faults.waitUntilReadiness("catalog-1", 503);
    cluster.startNodes("catalog-2", "catalog-3");
    faults.waitUntilReadiness("catalog-1", 200);
    faults.assertSum(21);
  }

  @Test
  void oldDiskOfASingleMemberDoesNotServeAlone() throws Exception {
    faults.runAdmin("set-members", faults.joinAddresses("catalog-1")).assertSuccess();
    faults.loadNumber(20);
    faults.copyDisk("catalog-1");
    faults.emptyDisks("catalog-2", "catalog-3");
    cluster.startNodes("catalog-2", "catalog-3");
    faults.runAdmin("set-members", faults.joinAddresses(MEMBERS)).assertSuccess();
    faults.rollBackDisk("catalog-1");
    faults.loadNumber(300);

    cluster.pauseNode("catalog-2");
    cluster.pauseNode("catalog-3");
    faults.launchNodes("catalog-1");
    for (int attempt = 0; attempt < 2; attempt++) {
      assertThatThrownBy(() -> cluster.queryRows("SELECT count(*) FROM numbers"))
          .isInstanceOf(SQLException.class);
    }
    cluster.resumeNode("catalog-2");
    cluster.resumeNode("catalog-3");
    faults.waitUntilReadiness("catalog-1", 200);
    faults.assertSum(321);

    faults.runAdmin("set-members", faults.joinAddresses("catalog-1", "catalog-2")).assertSuccess();
    faults.waitUntilReadiness("catalog-3", 503);
  }

  @Test
  void singleMemberKeepsItsLogWhenRemovedMembersRestart() throws Exception {
    String remaining = faults.listMembersByRole().getFirst();
    faults.runAdmin("set-members", faults.joinAddresses(remaining)).assertSuccess();
    faults.loadNumber(20);

    cluster.killNodes(MEMBERS);
    cluster.startNodes(MEMBERS);
    faults.waitUntilReadiness(remaining, 200);
    assertThat(cluster.getDataDirectory(remaining).resolve("raft-superseded")).doesNotExist();
    faults.assertSum(21);
  }

  /** An election on a full disk leaves this file empty. */
  @Test
  void keepsTheLogWhenTheTermFileIsTruncated() throws Exception {
    cluster.killNodes(MEMBERS);
    for (String member : MEMBERS) {
      try (Stream<Path> paths = Files.walk(cluster.getDataDirectory(member).resolve("raft"))) {
        Files.writeString(
            paths.filter(path -> path.endsWith("raft-meta")).findFirst().orElseThrow(), "");
      }
    }
    cluster.startNodes(MEMBERS);
    for (String member : MEMBERS) {
      assertThat(cluster.getDataDirectory(member))
          .isDirectoryNotContaining("glob:**/raft-corrupt-*");
    }
    faults.loadNumber(20);
    faults.assertSum(21);
  }
}
