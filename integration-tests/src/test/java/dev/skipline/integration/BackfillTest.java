package dev.skipline.integration;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import java.sql.Connection;
import java.sql.SQLException;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class BackfillTest {
  private static final String IS_READY_SQL = "SELECT indisvalid FROM pg_index";

  @Test
  void catalogLeaderFinishesIndexWhoseBrokerDied() throws Exception {
    try (TestCluster cluster = TestCluster.start(1, 2);
        Connection creator = cluster.connect("broker-2")) {
      cluster.executeSql(
          "CREATE TABLE calls (day date, subscriber bigint) WITH (time_column = 'day')");
      cluster.copyCsv(
          "calls",
          IntStream.range(0, 30_000)
              .mapToObj(row -> "2026-03-0" + (1 + row % 3) + "," + row % 1000 + "\n")
              .collect(Collectors.joining()));

      // The paused node keeps the broker from building anything before it is killed.
      cluster.pauseNode("storage-1");
      CompletableFuture<Throwable> creation =
          CompletableFuture.supplyAsync(
              () ->
                  catchThrowable(() ->
                      TestCluster.executeSql(
                          creator, "CREATE INDEX by_subscriber ON calls (subscriber)")),
              Thread::startVirtualThread);
      cluster.waitUntilResult(IS_READY_SQL, "f");
      cluster.killNodes("broker-2");
      cluster.resumeNode("storage-1");
      assertThat(creation.get()).isInstanceOf(SQLException.class);
      cluster.copyCsv("calls", "2026-03-01,77\n");
      String lookup = "SELECT count(*) FROM calls WHERE subscriber = 77";
      assertThat(cluster.queryRows(lookup)).containsExactly("31");

      cluster.waitUntilResult(IS_READY_SQL, "t");

      assertThat(
              cluster.queryRows(
                  "SELECT sum(row_count) FROM system.parts WHERE projection_name = 'by_subscriber'"))
          .containsExactly("30001");
      assertThat(cluster.queryRows(lookup)).containsExactly("31");
    }
  }
}
