package dev.skipline.integration;

import static org.assertj.core.api.Assertions.assertThat;

import java.sql.Connection;
import java.util.List;

/**
 * What archives hold since protocol version 5: learning settings, a learned rollup and learned
 * indexes.
 */
final class CompatibilityLearning {
  private static final int ROW_COUNT = 60_000;
  private static final String GROUPING =
      "SELECT site, count(*) FROM %s.visits WHERE site < 2 GROUP BY 1 ORDER BY 1";
  private static final String LOOKUP = "SELECT site FROM %s.visits WHERE account = 29000";

  /** Its index includes {@code seconds} and omits the rows whose {@code token} is NULL. */
  private static final String TEXT_LOOKUP = "SELECT seconds FROM %s.visits WHERE token = 't29000'";

  /** It would change the results of {@link #GROUPING} and {@link #LOOKUP}. */
  private static final String DELETED_ROW = "2027-01-05,1,29000,,-1\n";

  private static final String COSTLY_GROUPING =
      "SELECT site, sum(length(md5(account::text))) FROM %s.large GROUP BY 1";

  private CompatibilityLearning() {}

  /** Sends queries that the default settings would learn from, before an upgrade is finalized. */
  static void assertNothingIsLearned(TestCluster cluster) throws Exception {
    cluster.executeSql("CREATE TABLE large (site integer, account integer)");
    cluster.copyCsv("large", StorageFaults.generateCsv(1_000_000, row -> row % 4 + "," + row));
    try (Connection connection = connectWithoutCache(cluster)) {
      for (int queryIndex = 0; queryIndex < 6; queryIndex++) {
        assertThat(usesLearnedProjection(connection, COSTLY_GROUPING, "public")).isFalse();
      }
    }
    assertThat(cluster.queryRows("SELECT is_learning FROM system.learning_settings"))
        .containsExactly("f");
  }

  /** Continues {@link #assertNothingIsLearned} once the upgrade is finalized. */
  static void assertLearningStarts(TestCluster cluster) throws Exception {
    assertThat(cluster.queryRows("SELECT * FROM system.query_templates")).isEmpty();
    assertThat(cluster.queryRows("SELECT * FROM system.learned_projections")).isEmpty();
    try (Connection connection = connectWithoutCache(cluster)) {
      StorageFaults.waitUntil(
          "the query uses a learned rollup",
          () -> usesLearnedProjection(connection, COSTLY_GROUPING, "public"));
    }
  }

  /** The projections are pinned, so that they outlast any period without queries. */
  static void writeLearnedProjections(TestCluster cluster, String schema) throws Exception {
    String table = schema + ".visits";
    cluster.executeSql(
        "CREATE TABLE %s (day date, site integer, account integer, token text, seconds integer) WITH (time_column = 'day', cluster_by = 'site')"
            .formatted(table));
    cluster.copyCsv(
        table,
        StorageFaults.generateCsv(
                ROW_COUNT,
                row ->
                    "2027-01-05,%s,%s,%s,%s"
                        .formatted(row % 20, row, row % 10 == 0 ? "t" + row : "", row % 7))
            + DELETED_ROW);
    cluster.executeSql("ALTER SYSTEM SET skipline.learning_budget_percent = 1000");
    cluster.executeSql("ALTER SYSTEM SET skipline.learning_threshold = '1ms'");
    try (Connection connection = connectWithoutCache(cluster)) {
      StorageFaults.waitUntil(
          "all queries use learned projections",
          () -> {
            boolean isGroupingLearned = usesLearnedProjection(connection, GROUPING, schema);
            boolean isLookupLearned = usesLearnedProjection(connection, LOOKUP, schema);
            return usesLearnedProjection(connection, TEXT_LOOKUP, schema)
                && usesCoveringIndex(connection, schema)
                && isGroupingLearned
                && isLookupLearned;
          });
    }
    for (String sql :
        cluster.queryRows(
            "SELECT format('ALTER TABLE %s ALTER LEARNED %s %s SET PINNED', table_name, kind, name) FROM system.learned_projections WHERE table_name = '"
                + table
                + "'")) {
      cluster.executeSql(sql);
    }
    // The commit replaces the rollup's part, and gives the index's part a deletion vector.
    cluster.executeSql("DELETE FROM %s WHERE seconds = -1".formatted(table));
    // The queries of a test then teach nothing.
    cluster.executeSql("ALTER SYSTEM SET skipline.learning_threshold = '1h'");
  }

  static void assertLearnedProjections(TestCluster cluster, List<String> schemas) throws Exception {
    assertThat(
            cluster.queryRows(
                "SELECT is_learning, budget_percent, threshold_seconds FROM system.learning_settings"))
        .containsExactly("t|1000|3600");
    try (Connection connection = connectWithoutCache(cluster)) {
      for (String schema : schemas) {
        assertThat(usesLearnedProjection(connection, GROUPING, schema)).isTrue();
        assertThat(TestCluster.queryRows(connection, GROUPING.formatted(schema)))
            .containsExactly("0|3000", "1|3000");
        assertThat(usesLearnedProjection(connection, LOOKUP, schema)).isTrue();
        assertThat(TestCluster.queryRows(connection, LOOKUP.formatted(schema)))
            .containsExactly("0");
        assertThat(usesCoveringIndex(connection, schema)).isTrue();
        assertThat(TestCluster.queryRows(connection, TEXT_LOOKUP.formatted(schema)))
            .containsExactly("6");
        assertThat(
                TestCluster.queryRows(
                    connection,
                    "SELECT row_count FROM system.learned_projections WHERE table_name = '%s.visits' AND definition = '(token) INCLUDE (seconds)'"
                        .formatted(schema)))
            .containsExactly("6000");
        assertThat(
                TestCluster.queryRows(
                    connection,
                    "SELECT count(seconds) FROM %s.visits WHERE token = 't29000' OR token IS NULL"
                        .formatted(schema)))
            .containsExactly("54001");
      }
    }
  }

  private static Connection connectWithoutCache(TestCluster cluster) throws Exception {
    Connection connection = cluster.connect();
    TestCluster.executeSql(connection, "SET skipline.cache = off");
    return connection;
  }

  private static boolean usesCoveringIndex(Connection connection, String schema) throws Exception {
    return TestCluster.queryRows(connection, "EXPLAIN " + TEXT_LOOKUP.formatted(schema)).stream()
        .anyMatch(line -> line.contains("Index-only scan on learned_"));
  }

  private static boolean usesLearnedProjection(Connection connection, String query, String schema)
      throws Exception {
    return TestCluster.queryRows(connection, "EXPLAIN ANALYZE " + query.formatted(schema)).stream()
        .anyMatch(line -> line.startsWith("projections:") && line.contains("learned_"));
  }
}
