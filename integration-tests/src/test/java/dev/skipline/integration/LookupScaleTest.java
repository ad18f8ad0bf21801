package dev.skipline.integration;

import static dev.skipline.integration.TestCluster.executeSql;
import static dev.skipline.integration.TestCluster.queryRows;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assumptions.assumeThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/**
 * What a lookup through an index costs depends on neither the cluster's size nor the table's.
 * {@code -Dlookups.scaleNodes} sets the number of storage nodes, and {@code -Dlookups.largeDayRows}
 * the size of the large table's days.
 */
class LookupScaleTest {
  private static final int STORAGE_COUNT = Integer.getInteger("lookups.scaleNodes", 60);
  private static final int LARGE_DAY_ROWS = Integer.getInteger("lookups.largeDayRows", 200_000);
  private static final int DAY_COUNT = 90;
  private static final int SIZED_DAY_COUNT = 3;
  private static final int ROWS_PER_CALLER_AND_DAY = 4;
  private static final String HISTORY =
      "SELECT ts, id, amount FROM %s WHERE caller = %d ORDER BY ts DESC, id LIMIT 400";

  private static TestCluster cluster;
  private static StorageNodeGroup group;
  private static Connection connection;

  @BeforeAll
  static void startCluster() throws Exception {
    cluster = TestCluster.start(3, 1);
    group = new StorageNodeGroup(cluster, STORAGE_COUNT - 3);
    cluster.waitUntilResult(
        "SELECT count(*) FROM system.nodes WHERE role = 'storage' AND state = 'up'",
        Integer.toString(STORAGE_COUNT));
    connection = cluster.connect();
    executeSql(connection, "SET skipline.cache = off");
  }

  @AfterAll
  static void stopCluster() throws Exception {
    try (var _ = cluster;
        var _ = group) {
      connection.close();
    }
  }

  @Test
  void lookupsOverNinetyDaysContactAtMostThreeNodes() throws Exception {
    int dayRowCount = 2000;
    createTable("calls", DAY_COUNT, dayRowCount);
    SplittableRandom random = new SplittableRandom(1);
    for (int count = 0; count < 10; count++) {
      String unique = "SELECT * FROM calls WHERE session = 's%d'";
      int id = random.nextInt(DAY_COUNT * dayRowCount);
      assertThat(countContactedNodes(unique.formatted(-1 - id), 0)).isLessThanOrEqualTo(2);
      assertThat(countContactedNodes(unique.formatted(id), 1)).isLessThanOrEqualTo(3);
      assertThat(
              countContactedNodes(
                  HISTORY.formatted("calls", id % (dayRowCount / ROWS_PER_CALLER_AND_DAY)),
                  DAY_COUNT * ROWS_PER_CALLER_AND_DAY))
          .isLessThanOrEqualTo(3);
    }
    // A filter that no index serves shows that the table is spread over the cluster.
    assertThat(
            explainQuery("SELECT * FROM calls WHERE amount + 1 = 0").get("nodes_contacted").asInt())
        .isGreaterThan(15);
  }

  @Test
  void tenTimesTheRowsAddLessThanHalfToTheReadsOfColdHistory() throws Exception {
    Path directory = cluster.getLocalCluster().getDirectory();
    assumeThat(Files.getFileStore(directory).type()).isNotEqualTo("tmpfs");
    createTable("small", SIZED_DAY_COUNT, LARGE_DAY_ROWS / 10);
    createTable("large", SIZED_DAY_COUNT, LARGE_DAY_ROWS);
    // A load that avoided stalled nodes is rebalanced, and a copy brings its file into the cache.
    StorageFaults.waitUntil(
        "no file is copied during the eviction",
        () -> {
          String sql = "SELECT running_copy_count, copied_bytes FROM system.replication";
          List<String> before = queryRows(connection, sql);
          StorageFaults.evictFiles(directory);
          return before.getFirst().startsWith("0|") && before.equals(queryRows(connection, sql));
        });
    JsonNode small = explainQuery(HISTORY.formatted("small", 17));
    JsonNode large = explainQuery(HISTORY.formatted("large", 17));
    int maxReadCount = 5 * SIZED_DAY_COUNT;
    // A hedge on a busy machine repeats the reads on another replica.
    assertThat(small.get("disk_reads").asInt()).isBetween(1, maxReadCount);
    assertThat(large.get("disk_reads").asInt()).isBetween(1, maxReadCount);
    for (String figure : List.of("rows_read", "chunks_read")) {
      assertThat(large.get(figure).asDouble())
          .as(figure)
          .isLessThan(1.5 * small.get(figure).asDouble());
    }
    System.out.println("Cold histories of small and large days:\n" + small + "\n" + large);
  }

  private static void createTable(String table, int dayCount, int dayRowCount) throws Exception {
    executeSql(
        connection,
        """
        CREATE TABLE %1$s (id int, ts timestamptz, site int, caller bigint, session text, amount int)
          WITH (time_column = 'ts', cluster_by = 'site');
        CREATE INDEX %1$s_by_caller ON %1$s (caller) INCLUDE (id, amount);
        CREATE INDEX %1$s_by_session ON %1$s (session)\
        """
            .formatted(table));
    LocalDate firstDay = LocalDate.now(ZoneOffset.UTC).minusDays(dayCount);
    SplittableRandom random = new SplittableRandom(dayRowCount);
    StringBuilder csv = new StringBuilder();
    for (int id = 0; id < dayCount * dayRowCount; id++) {
      csv.append(id)
          .append(',')
          .append(
              firstDay.plusDays(id / dayRowCount).atStartOfDay().plusMinutes(random.nextInt(1440)))
          .append("Z,")
          .append(random.nextInt(2000))
          .append(',')
          .append(id % (dayRowCount / ROWS_PER_CALLER_AND_DAY))
          .append(",s")
          .append(id)
          .append(',')
          .append(random.nextInt(1000))
          .append('\n');
    }
    cluster.copyCsv(table, csv.toString());
  }

  /**
   * The first run may fetch manifests, and one hedge on a busy machine can contact several more
   * nodes.
   */
  private static int countContactedNodes(String sql, int expectedRowCount) throws SQLException {
    assertThat(queryRows(connection, sql)).as(sql).hasSize(expectedRowCount);
    JsonNode figures = explainQuery(sql);
    for (int attempt = 0; attempt < 50 && figures.get("hedges").asInt() > 0; attempt++) {
      figures = explainQuery(sql);
    }
    return figures.get("nodes_contacted").asInt();
  }

  private static JsonNode explainQuery(String sql) throws SQLException {
    return JsonMapper.shared()
        .readTree(
            String.join("\n", queryRows(connection, "EXPLAIN (ANALYZE, FORMAT JSON) " + sql)));
  }
}
