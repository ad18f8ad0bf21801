package dev.skipline.integration;

import static dev.skipline.integration.StorageFaults.waitUntil;
import static dev.skipline.integration.TestCluster.executeSql;
import static dev.skipline.integration.TestCluster.queryRows;
import static org.assertj.core.api.Assertions.assertThat;

import dev.skipline.cli.local.LocalNode;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/**
 * Lookups through indexes contact few nodes, and equal a full scan during loads, compaction,
 * failures and resizing. {@code -Dlookups.nodes} sets the cluster's size.
 */
class LookupTest {
  private static final int STORAGE_COUNT = Integer.getInteger("lookups.nodes", 6);
  private static final int DAY_COUNT = 12;
  private static final int SUBSCRIBER_COUNT = 20_000;
  private static final int BUSY_SUBSCRIBER = 7;

  /** One day is large enough for four buckets. */
  private static final int LARGE_DAY_ROWS = Integer.getInteger("lookups.dayRows", 270_000);

  private static final String HISTORY =
      "SELECT ts, id, amount FROM calls WHERE caller = %d ORDER BY ts DESC, id LIMIT 300";
  private static final String UNIQUE = "SELECT * FROM calls WHERE session = 's%d'";

  private static final String EITHER_PARTY =
      "SELECT ts, id, amount FROM calls WHERE caller = %1$d OR callee = %1$d";

  private static TestCluster cluster;

  private final LocalDate firstDay = LocalDate.now(ZoneOffset.UTC).minusDays(DAY_COUNT + 1);
  private final Random random = new Random(Long.getLong("differential.seed", 1));
  private Connection connection;
  private int nextRowId;

  /** The last storage node stays down until a test adds it. */
  @BeforeAll
  static void startCluster() throws Exception {
    cluster = TestCluster.configure(STORAGE_COUNT + 1, 1, List.of(), List.of());
    cluster.startNodes(
        cluster.getLocalCluster().listNodes().stream()
            .map(LocalNode::id)
            .filter(id -> !id.equals("storage-" + (STORAGE_COUNT + 1)))
            .toArray(String[]::new));
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  @BeforeEach
  void createTable() throws Exception {
    connection = cluster.connect();
    executeSql(connection, "DROP TABLE IF EXISTS calls");
    executeSql(
        connection,
        "CREATE TABLE calls (id int, ts timestamptz, site int, caller bigint, callee bigint, session text, kind text, amount int) WITH (time_column = 'ts', cluster_by = 'site')");
    loadRows("large", 0, 1, LARGE_DAY_ROWS);
    loadRows("days", 0, DAY_COUNT, 60_000);
  }

  @AfterEach
  void closeConnection() throws Exception {
    connection.close();
  }

  @Test
  void declaredIndexesKeepBucketsTogetherThroughLoadsFailuresAndResizing() throws Exception {
    executeSql(connection, "CREATE INDEX by_caller ON calls (caller) INCLUDE (id, amount, callee)");
    executeSql(connection, "CREATE INDEX by_callee ON calls (callee) INCLUDE (id, amount, caller)");
    executeSql(connection, "CREATE INDEX by_session ON calls (session)");
    assertThat(
            queryRows(
                connection,
                "SELECT DISTINCT bucket_count >= 4 FROM system.parts WHERE projection_name IS NOT NULL"))
        .containsExactly("t");
    for (int load = 0; load < 3; load++) {
      loadRows("late-" + load, DAY_COUNT - 3, 3, 2000);
      verifyLookups();
    }
    assertFewNodesAreContacted();
    assertThat(explainQuery(EITHER_PARTY.formatted(11)).get("scans").asInt()).isEqualTo(1);
    JsonNode newest =
        explainQuery(
            "SELECT * FROM calls WHERE caller = "
                + BUSY_SUBSCRIBER
                + " ORDER BY ts DESC NULLS LAST, id LIMIT 1");
    assertThat(newest.get("rows_read").asLong()).isLessThan(LARGE_DAY_ROWS / 4);
    assertThat(
            explainQuery("SELECT * FROM calls WHERE site = 3 OR session = 's5000'")
                .get("projections")
                .toString())
        .contains("by_session");

    assertHotKeyIsCached();

    StorageFaults faults = new StorageFaults(cluster);
    cluster.killNodes("storage-2");
    loadRows("outage", 0, DAY_COUNT, 3000);
    verifyLookups();
    cluster.startAllNodes();
    faults.runAdmin("drain", faults.readStorageNodeId("storage-3"));
    executeSql(connection, "ALTER TABLE calls DROP LOAD 'late-1'");
    waitUntil(
        "each bucket is on one replica set again",
        () -> {
          verifyQuery(HISTORY.formatted(random.nextInt(SUBSCRIBER_COUNT)));
          return queryRows(
                  connection,
                  """
                  SELECT count(*) FROM (SELECT 1 FROM system.segments, unnest(replicas) AS node_id
                    WHERE table_name = 'calls' AND bucket IS NOT NULL GROUP BY projection_name, bucket
                    HAVING count(DISTINCT node_id) > 3) AS divided\
                  """)
              .equals(List.of("0"));
        });
    verifyLookups();
    assertFewNodesAreContacted();
  }

  @Test
  void coveringIndexAnswersItsOperandOfAnOr() throws Exception {
    executeSql(connection, "CREATE INDEX by_caller ON calls (caller) INCLUDE (id, amount, callee)");
    String busySql = EITHER_PARTY.formatted(BUSY_SUBSCRIBER);
    String sparseSql = busySql.replace("callee = " + BUSY_SUBSCRIBER, "callee = -1");
    // The busy caller is in most pages of the base layout.
    assertThat(explainQuery(sparseSql).get("rows_read").asLong()).isLessThan(LARGE_DAY_ROWS / 4);
    verifyDisjunctions();
    assertThat(
            explainQuery("SELECT id FROM calls WHERE caller = 7 OR amount > 5").get("projections"))
        .isEmpty();

    executeSql(connection, "CREATE INDEX by_callee ON calls (callee)");
    assertThat(explainQuery(sparseSql).get("rows_read").asLong()).isLessThan(LARGE_DAY_ROWS / 4);
    assertThat(
            explainQuery(
                    "SELECT id FROM calls WHERE (caller = 11 OR callee = 11) AND callee IS NOT NULL")
                .get("projections")
                .toString())
        .contains("by_caller", "by_callee");
    verifyDisjunctions();
    executeSql(connection, "DELETE FROM calls WHERE id % 13 = 2");
    verifyDisjunctions();
    executeSql(connection, "DELETE FROM calls WHERE id % 17 = 4 WITH PURGE");
    verifyDisjunctions();
    cluster.waitUntilResult("SELECT state FROM system.erasures", "complete");

    executeSql(connection, "DROP INDEX by_callee");
    cluster.waitUntilResult("SELECT sum(pending_merges) FROM system.compaction", "0");
    new StorageFaults(cluster)
        .deleteAllCopies(
            queryRows(
                    connection,
                    "SELECT segment_id FROM system.segments WHERE table_name = 'calls' AND projection_name IS NULL AND day = '%s'"
                        .formatted(firstDay.plusDays(2)))
                .getFirst());
    executeSql(connection, "ALTER TABLE calls DISCARD LOST FILES");
    verifyDisjunctions();

    executeSql(connection, "ALTER SYSTEM SET skipline.learning_threshold = '1ms'");
    try {
      waitUntil(
          "the search for the other operand gets a learned index",
          () -> explainQuery(sparseSql).get("projections").toString().contains("learned_"));
      verifyDisjunctions();
    } finally {
      executeSql(connection, "ALTER SYSTEM SET skipline.learning_threshold = '1s'");
    }
  }

  /** A tenth of the rows have the same caller and callee, and a tenth have no callee. */
  private void verifyDisjunctions() throws SQLException {
    String window = " AND ts >= '" + firstDay.plusDays(random.nextInt(3)) + " 07:13Z'";
    for (String condition :
        List.of(
            "(caller = %1$d OR callee = %1$d)",
            "%1$d IN (callee, caller)" + window,
            "(caller IN (%1$d, 7, 90) OR callee IN (%1$d, 8, 90)) AND callee IS NOT NULL",
            "((caller = %1$d AND amount %% 2 = 0) OR callee = %1$d OR site = 3)" + window,
            "(caller = %1$d OR (amount < 500 AND (callee = %1$d OR caller = 7)))")) {
      String where =
          " FROM calls WHERE "
              + condition.formatted(
                  random.nextBoolean() ? BUSY_SUBSCRIBER : random.nextInt(SUBSCRIBER_COUNT));
      verifyQuery("SELECT ts, id, callee" + where);
      verifyQuery("SELECT ts, id" + where + " ORDER BY ts DESC, id LIMIT 9");
      verifyQuery(
          "SELECT callee, count(*), sum(amount)"
              + where
              + " GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 5");
    }
  }

  private void assertHotKeyIsCached() throws Exception {
    List<String> templates =
        List.of(
            "SELECT id, amount + 1 FROM calls WHERE caller = %d AND ts > %s ORDER BY amount DESC, id LIMIT 7",
            "SELECT id FROM calls WHERE caller = %d AND ts < %s AND amount %% 3 = 0",
            "SELECT count(*), avg(amount), count(DISTINCT callee) FROM calls WHERE caller = %d AND ts < %s",
            "SELECT site %% 5, sum(amount) FROM calls WHERE caller = %d AND ts > %s GROUP BY 1 HAVING count(*) > 1 ORDER BY 2 DESC, 1 LIMIT 3");
    for (int key : List.of(BUSY_SUBSCRIBER, -1)) {
      for (String template : templates) {
        Supplier<String> createQuery =
            () ->
                template.formatted(
                    key,
                    "'"
                        + firstDay.atStartOfDay().plusSeconds(random.nextInt(DAY_COUNT * 86_400))
                        + "Z'");
        waitUntil(
            "the broker answers " + template,
            () -> {
              List<String> lines = queryRows(connection, "EXPLAIN ANALYZE " + createQuery.get());
              return lines.contains("nodes_contacted: 0")
                  && lines.contains("projections: [by_caller]");
            });
        verifyQuery(createQuery.get());
      }
    }
  }

  private void assertFewNodesAreContacted() throws Exception {
    for (int count = 0; count < 10; count++) {
      int key = 1000 + random.nextInt(SUBSCRIBER_COUNT - 1000);
      assertThat(countContactedNodes(UNIQUE.formatted(-key)))
          .as("absent key %d", key)
          .isLessThanOrEqualTo(2);
      assertThat(countContactedNodes(UNIQUE.formatted(key)))
          .as("unique key %d", key)
          .isLessThanOrEqualTo(3);
      assertThat(countContactedNodes(HISTORY.formatted(key)))
          .as("history of %d", key)
          .isLessThanOrEqualTo(3);
    }
  }

  /** The first run may fetch manifests, and a hedge on a busy machine contacts another node. */
  private int countContactedNodes(String sql) throws SQLException {
    verifyQuery(sql);
    JsonNode figures = explainQuery(sql);
    assertThat(figures.get("projections")).as(sql).isNotEmpty();
    return figures.get("nodes_contacted").asInt() - figures.get("hedges").asInt();
  }

  private void verifyLookups() throws SQLException {
    String window = " AND ts >= '" + firstDay.plusDays(random.nextInt(DAY_COUNT)) + " 07:13Z'";
    String watchList =
        random
            .ints(3000, 0, SUBSCRIBER_COUNT)
            .mapToObj(Integer::toString)
            .collect(Collectors.joining(","));
    String sessions =
        random
            .ints(2000, 0, nextRowId)
            .mapToObj(id -> "'s" + id + "'")
            .collect(Collectors.joining(","));
    List<String> queries =
        new ArrayList<>(
            List.of(
                "SELECT caller, count(*), sum(amount), max(ts) FROM calls WHERE caller IN ("
                    + watchList
                    + ")"
                    + window
                    + " GROUP BY 1",
                "SELECT caller, sum(amount) FROM calls WHERE caller IN ("
                    + watchList
                    + ") GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 5",
                "SELECT kind, count(*) FROM calls WHERE session IN (" + sessions + ") GROUP BY 1",
                "SELECT * FROM calls WHERE session LIKE 's" + random.nextInt(1000, 3000) + "%'",
                "SELECT count(*), sum(amount) FROM calls WHERE callee IS NULL" + window,
                "SELECT count(*), min(id) FROM calls WHERE caller BETWEEN 100 AND 5000",
                "SELECT count(*), sum(amount) FROM calls WHERE caller IN (SELECT callee FROM calls WHERE id < 50)",
                UNIQUE.formatted(random.nextInt(nextRowId))));
    for (int key : List.of(BUSY_SUBSCRIBER, random.nextInt(SUBSCRIBER_COUNT))) {
      for (String template :
          List.of(
              HISTORY,
              EITHER_PARTY,
              "SELECT kind, count(*) FROM calls WHERE (caller = %1$d OR callee = %1$d)"
                  + window
                  + " GROUP BY 1",
              "SELECT * FROM calls WHERE (site BETWEEN 3 AND 4 OR caller = %d)" + window,
              "SELECT * FROM calls WHERE caller = %d ORDER BY ts DESC, id LIMIT 1",
              "SELECT * FROM calls WHERE caller = %d ORDER BY ts, id DESC LIMIT 3",
              "SELECT * FROM calls WHERE caller = %d"
                  + window
                  + " ORDER BY ts DESC, id LIMIT 4 OFFSET 2",
              "SELECT * FROM calls WHERE caller = %d AND kind = 'k1' ORDER BY ts DESC NULLS LAST, id LIMIT 2",
              "SELECT ts::date, count(*), sum(amount) FROM calls WHERE caller = %d GROUP BY 1")) {
        queries.add(template.formatted(key));
      }
    }
    for (String sql : queries) {
      verifyQuery(sql);
    }
  }

  /** Compares a query with a full scan, cached and uncached. */
  private void verifyQuery(String sql) throws SQLException {
    List<List<String>> results = new ArrayList<>();
    for (String setting :
        List.of("SET skipline.pruning = off", "RESET ALL; SET skipline.cache = off", "RESET ALL")) {
      executeSql(connection, setting);
      List<String> rows = queryRows(connection, sql);
      results.add(sql.contains("ORDER BY") ? rows : rows.stream().sorted().toList());
    }
    assertThat(results).as("%.300s", sql).containsOnly(results.getFirst());
  }

  private JsonNode explainQuery(String sql) throws SQLException {
    executeSql(connection, "SET skipline.cache = off");
    List<String> lines = queryRows(connection, "EXPLAIN (ANALYZE, FORMAT JSON) " + sql);
    executeSql(connection, "RESET ALL");
    return JsonMapper.shared().readTree(String.join("\n", lines));
  }

  /**
   * Times are whole minutes, so they tie. A few are NULL or decades off, and some keys are NULL.
   */
  private void loadRows(String loadId, int startDay, int dayCount, int rowCount) throws Exception {
    StringBuilder csv = new StringBuilder();
    for (int end = nextRowId + rowCount; nextRowId < end; nextRowId++) {
      LocalDateTime time =
          firstDay.plusDays(startDay).atStartOfDay().plusMinutes(random.nextInt(dayCount * 1440));
      int caller = random.nextInt(500) == 0 ? BUSY_SUBSCRIBER : random.nextInt(SUBSCRIBER_COUNT);
      csv.append(
              String.join(
                  ",",
                  Integer.toString(nextRowId),
                  nextRowId % 900 == 0
                      ? ""
                      : (nextRowId % 30_011 == 1 ? time.minusYears(20) : time) + "Z",
                  Integer.toString(random.nextInt(2000)),
                  Integer.toString(caller),
                  nextRowId % 10 == 0
                      ? ""
                      : Integer.toString(
                          nextRowId % 10 == 1 ? caller : random.nextInt(SUBSCRIBER_COUNT)),
                  "s" + nextRowId,
                  "k" + random.nextInt(4),
                  Integer.toString(random.nextInt(1000))))
          .append('\n');
    }
    new StorageFaults(cluster).loadRows("calls", loadId, csv.toString());
  }
}
