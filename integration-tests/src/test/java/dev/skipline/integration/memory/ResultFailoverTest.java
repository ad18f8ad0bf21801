package dev.skipline.integration.memory;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import dev.skipline.integration.TestCluster;
import java.sql.Connection;
import java.sql.ResultSet;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/** Kills storage nodes after the first row of a result that depends on the order of rows. */
@Execution(ExecutionMode.SAME_THREAD)
class ResultFailoverTest {
  private static final int ROW_COUNT = 1_500_000;

  private static TestCluster cluster;

  @BeforeAll
  static void startCluster() throws Exception {
    cluster =
        TestCluster.start(
            3,
            1,
            List.of("broker:-Xmx256m", "storage:-Xmx1g"),
            List.of("broker:--spill-quota-mib=128"));
    cluster.executeSql("CREATE TABLE numbers (id integer, bucket integer)");
    cluster.copyCsv(
        "numbers", SmallHeapCluster.joinItems(ROW_COUNT, "", id -> id + "," + id % 1000 + "\n"));
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  @Test
  void resultThatExceedsBrokerMemorySurvivesKills() throws Exception {
    checkResultDespiteKills(20);
  }

  @Test
  void resultThatExceedsSpillQuotaSurvivesKills() throws Exception {
    checkResultDespiteKills(100);
  }

  private static void checkResultDespiteKills(int paddingLength) throws Exception {
    try (Connection connection = cluster.connect()) {
      ResultSet rows =
          SmallHeapCluster.openPortal(
              connection,
              "SELECT id, lpad(id::text, "
                  + paddingLength
                  + "), row_number() OVER (PARTITION BY bucket) FROM numbers ORDER BY id",
              10_000);
      cluster.killNodes("storage-1", "storage-2");
      try {
        assertThatCode(
                () -> {
                  int rowCount = 0;
                  while (rows.next() && rows.getInt(1) == rowCount) {
                    rowCount++;
                  }
                  assertThat(rowCount).isEqualTo(ROW_COUNT);
                })
            .doesNotThrowAnyException();
      } finally {
        cluster.startNodes("storage-1", "storage-2");
        cluster.waitUntilResult(
            "SELECT count(*) FROM system.nodes WHERE role = 'storage' AND state = 'up'", "3");
      }
    }
  }
}
