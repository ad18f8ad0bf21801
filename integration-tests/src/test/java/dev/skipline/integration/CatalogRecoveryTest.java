package dev.skipline.integration;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.io.MoreFiles;
import dev.skipline.catalog.state.CatalogCodec;
import dev.skipline.catalog.state.CatalogSnapshot;
import dev.skipline.server.node.Role;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Loss of the catalog, and the admin commands, on real processes. */
class CatalogRecoveryTest {
  private static final String[] MEMBERS = {"catalog-1", "catalog-2", "catalog-3"};
  private static final String QUERY = "SELECT load_version(), count(*), sum(n) FROM numbers";

  @TempDir Path directory;
  private TestCluster cluster;
  private String backup;

  @BeforeEach
  void loadRowsBeforeAndAfterBackup() throws Exception {
    cluster = TestCluster.start(4, 1);
    backup = directory.resolve("catalog.backup").toString();
    // Each load has its own day, so that compaction replaces no file.
    cluster.executeSql("CREATE TABLE numbers (n integer, d date) WITH (time_column = 'd')");
    cluster.copyCsv("numbers", "1,2026-01-01\n2,2026-01-01\n");
    assertThat(runAdmin("backup", backup).output()).contains("load version 1");
    cluster.copyCsv("numbers", "40,2026-01-02\n");
  }

  @AfterEach
  void stopCluster() {
    cluster.close();
  }

  @Test
  void restoreRollsForwardWithOrWithoutBackup() throws Exception {
    assertThat(runAdmin("restore", backup).output())
        .as("a healthy catalog is kept")
        .contains("load version 2");

    wipeCatalog();
    assertThat(runAdmin("restore", backup).output()).contains("load version 2");
    assertThat(cluster.queryRows(QUERY)).containsExactly("2|3|43");
    cluster.copyCsv("numbers", "500,2026-01-03\n");

    wipeCatalog();
    waitForOutput("load version 3", "restore");
    cluster.killAllNodes();
    cluster.startAllNodes();
    assertThat(cluster.queryRows(QUERY)).containsExactly("3|4|543");

    runAdmin("drain", "1").assertSuccess();
    assertThat(runAdmin("drain", "2").errors()).contains("would leave 2 nodes for 3 replicas");
    assertThat(runAdmin("status").output())
        .contains("leader", "broker")
        .containsPattern("storage +2 .* up")
        .doesNotContainPattern("storage +1 .* up");
  }

  @Test
  void restoreWithUnreadableMarkersNeedsConsentAndKeepsUnlistedFiles() throws Exception {
    wipeCatalog();
    List<Path> dataFiles = new ArrayList<>();
    for (String node : cluster.listNodeIds(Role.STORAGE)) {
      dataFiles.addAll(MoreFiles.listFiles(cluster.getDataDirectory(node).resolve("files")));
    }
    corruptMarkers();

    assertThat(runAdmin("restore", backup).errors()).contains("cannot restore without data loss");
    runAdmin("restore", "--accept-data-loss", backup).assertSuccess();
    cluster.copyCsv("numbers", "500,2026-01-03\n");
    assertThat(cluster.queryRows(QUERY)).containsExactly("1000000000001|3|503");
    waitForOutput("Unverified nodes: 0", "status");
    runAdmin("backup", backup).assertSuccess();
    CatalogSnapshot snapshot =
        CatalogCodec.decodeRecord(CatalogSnapshot.class, Files.readAllBytes(Path.of(backup)));
    assertThat(snapshot.nodeFiles().values())
        .allMatch(
            files ->
                files.lastLossPosition() == files.registrationPosition()
                    && files.tombstones().isEmpty(),
            "no orphan was tombstoned");
    assertThat(dataFiles).allMatch(Files::exists);
  }

  @Test
  void secondRestoreWithDataLossReusesNoVersionOrFileId() throws Exception {
    for (int generation = 1; generation <= 2; generation++) {
      wipeCatalog();
      corruptMarkers();
      runAdmin("restore", "--accept-data-loss", backup).assertSuccess();
      cluster.killNodes("broker-1");
      cluster.startNodes("broker-1");
      cluster.copyCsv("numbers", generation + "00,2026-01-03\n");
      assertThat(cluster.queryRows(QUERY))
          .containsExactly("%d000000000001|3|%<d03".formatted(generation));
    }
  }

  private void corruptMarkers() throws Exception {
    for (String node : cluster.listNodeIds(Role.STORAGE)) {
      for (Path marker : MoreFiles.listFiles(cluster.getDataDirectory(node).resolve("markers"))) {
        Files.writeString(marker, "corrupt");
      }
    }
  }

  private void wipeCatalog() throws Exception {
    cluster.killNodes(MEMBERS);
    for (String member : MEMBERS) {
      TestCluster.deleteRecursively(cluster.getDataDirectory(member));
    }
    cluster.startNodes(MEMBERS);
  }

  private void waitForOutput(String expected, String command) throws Exception {
    CommandResult result = runAdmin(command);
    for (int attempt = 0; attempt < 60 && !result.output().contains(expected); attempt++) {
      Thread.sleep(500);
      result = runAdmin(command);
    }
    assertThat(result.output()).as(result.errors()).contains(expected);
  }

  private CommandResult runAdmin(String... arguments) throws Exception {
    List<String> command = new ArrayList<>(List.of(arguments));
    command.addFirst("admin");
    command.add("--data-directory=" + cluster.getLocalCluster().getDirectory());
    return CommandResult.runSkipline(command.toArray(String[]::new));
  }
}
