package dev.skipline.integration;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.skipline.catalog.state.CatalogCodec;
import dev.skipline.catalog.state.CatalogSnapshot;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class BackfillTest {
  private static final String IS_READY_SQL = "SELECT indisvalid FROM pg_index";

  @Test
  void catalogLeaderFinishesIndexWhoseBrokerDied() throws Exception {
    try (TestCluster cluster = TestCluster.configure(4, 2, List.of(), List.of("--replicas=1"))) {
      cluster.startNodes(
          "catalog-1", "catalog-2", "catalog-3", "storage-1", "broker-1", "broker-2");
      cluster.executeSql(
          "CREATE TABLE calls (day date, subscriber bigint) WITH (time_column = 'day')");
      cluster.copyCsv(
          "calls",
          IntStream.range(0, 30_000)
              .mapToObj(row -> "2026-03-0" + (1 + row % 3) + "," + row % 1000 + "\n")
              .collect(Collectors.joining()));

      // Only storage-1 has rows. The other nodes can mark the index's creation without it.
      cluster.startAllNodes();
      waitUntilHolderCount(cluster, 4);
      Connection creator = cluster.connect("broker-2");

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
      creator.close();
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

  private static void waitUntilHolderCount(TestCluster cluster, int holderCount) throws Exception {
    Path backup = cluster.getLocalCluster().getDirectory().resolve("backup");
    StorageFaults.waitUntil(
        "there are " + holderCount + " marker holders",
        () -> {
          new StorageFaults(cluster).runAdmin("backup", backup.toString());
          List<List<Integer>> sets =
              CatalogCodec.decodeRecord(CatalogSnapshot.class, Files.readAllBytes(backup))
                  .recovery()
                  .holderSets();
          return sets.size() == 1 && sets.getFirst().size() == holderCount;
        });
  }
}
