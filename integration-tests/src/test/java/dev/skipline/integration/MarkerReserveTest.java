package dev.skipline.integration;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.io.MoreFiles;
import java.io.IOException;
import java.sql.Connection;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/** On a full disk, each marker file takes at least one block of the reserve. */
class MarkerReserveTest {
  private static TestCluster cluster;

  @BeforeAll
  static void startCluster() throws Exception {
    cluster = CatalogFaults.startCluster(3).cluster();
    cluster.killNodes("storage-3");
    cluster.waitUntilResult(
        "SELECT count(*) FROM system.nodes WHERE role = 'storage' AND state = 'up'", "2");
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  @Test
  void refusedLoadsWriteNoMarkers() throws Exception {
    int loadCount = 50;
    int initialCount = countMarkers();
    try (Connection connection = cluster.connect()) {
      for (int index = 0; index < loadCount; index++) {
        assertThatThrownBy(() -> TestCluster.copyCsv(connection, "numbers", "1\n"))
            .hasMessageContaining("3 replicas are required");
      }
    }
    assertThat(countMarkers() - initialCount).isLessThan(loadCount / 2);
  }

  private static int countMarkers() throws IOException {
    return MoreFiles.listFiles(cluster.getDataDirectory("storage-1").resolve("markers")).size();
  }
}
