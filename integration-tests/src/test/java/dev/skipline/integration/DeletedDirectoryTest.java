package dev.skipline.integration;

import static dev.skipline.integration.StorageFaults.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.postgresql.PGConnection;
import org.postgresql.copy.CopyManager;

/** Loads continue without a restart after a running node has lost a directory. */
class DeletedDirectoryTest {
  private static CatalogFaults faults;
  private static TestCluster cluster;

  @BeforeAll
  static void startCluster() throws Exception {
    faults = CatalogFaults.startCluster(3);
    cluster = faults.cluster();
  }

  @AfterAll
  static void stopCluster() {
    faults.close();
  }

  @ParameterizedTest
  @CsvSource({"storage-1, markers, 1", "storage-2, temporary, 2", "broker-1, temporary, 3"})
  void nodeRecreatesDirectory(String nodeId, String directoryName, int number) throws Exception {
    deleteAndLoad(nodeId, directoryName, number);
  }

  @Test
  void leaderRecoversItsLog() throws Exception {
    String leader = faults.listMembersByRole().getFirst();
    deleteAndLoad(leader, "raft", 4);
    faults.waitUntilReadiness(leader, 200);
  }

  private static void deleteAndLoad(String nodeId, String directoryName, int number)
      throws Exception {
    Path directory = cluster.getDataDirectory(nodeId).resolve(directoryName);
    // A recursive deletion would race with the node's writes.
    Files.move(directory, directory.resolveSibling("deleted-" + directoryName));
    if (nodeId.startsWith("storage")) {
      waitUntil(directory + " exists", () -> Files.exists(directory));
    }
    // A broker stores a Parquet stream in its temporary directory.
    try (Connection connection = cluster.connect()) {
      CopyManager copier = connection.unwrap(PGConnection.class).getCopyAPI();
      ByteArrayOutputStream content = new ByteArrayOutputStream();
      copier.copyOut("COPY (SELECT " + number + " AS n) TO STDOUT (FORMAT parquet)", content);
      copier.copyIn(
          "COPY numbers FROM STDIN (FORMAT parquet)",
          new ByteArrayInputStream(content.toByteArray()));
    }
    assertThat(cluster.queryRows("SELECT count(*) FROM numbers WHERE n = " + number))
        .containsExactly("1");
    waitUntil(directory + " exists", () -> Files.exists(directory));
  }
}
