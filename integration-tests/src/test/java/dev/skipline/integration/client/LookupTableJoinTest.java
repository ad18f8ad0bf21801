package dev.skipline.integration.client;

import static org.assertj.core.api.Assertions.assertThat;

import dev.skipline.integration.TestCluster;
import java.sql.Connection;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Joins to a table of over four million rows. Without the cache they are hash joins. */
class LookupTableJoinTest {
  @BeforeAll
  static void createTables() throws Exception {
    TestCluster cluster = SharedCluster.getCluster();
    cluster.executeSql(
        """
        CREATE TABLE lookup_accounts WITH (cluster_by = 'id') AS
        SELECT nullif(key, 1000) AS id, nullif(key, 1000) / 2 AS household,
          CASE WHEN key % 7 > 0 THEN 'tier ' || key % 7 END AS tier, key % 300 AS branch
        FROM (SELECT id::bigint * 23 + step - 500 AS key FROM numbers, generate_series(0, 21) step) keys
        """);
    // A part too small for a value set must not make a column seem to have many values.
    cluster.executeSql(
        "INSERT INTO lookup_accounts VALUES (-600, 1, 'a', 1), (-601, 2, 'b', 2), (-602, 3, 'c', 3)");
    cluster.executeSql(
        """
        CREATE TABLE lookup_payments WITH (time_column = 'paid_at') AS
        SELECT timestamp '2026-10-01' AS paid_at, bucket AS amount,
          CASE WHEN id % 9 > 0 THEN 'web' ELSE 'shop ' || id END AS channel,
          CASE WHEN step > 0 THEN (id::bigint * 7919 % 4700000 + step - 9000)::integer END AS account
        FROM numbers, generate_series(0, 3) step
        """);
  }

  @AfterAll
  static void dropTables() throws Exception {
    SharedCluster.getCluster().executeSql("DROP TABLE lookup_accounts, lookup_payments");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          true | tier, count(id), sum(amount), max(branch) | LEFT JOIN lookup_accounts ON account = id GROUP BY 1
          true | tier, sum(id), count(*) | JOIN lookup_accounts ON account = id AND branch > 20 * amount GROUP BY 1
          true | tier, count(*) | LEFT JOIN lookup_accounts ON account = id AND tier <> 'tier 2' GROUP BY 1
          true | amount, count(*) | WHERE NOT EXISTS (SELECT FROM lookup_accounts WHERE id = account AND tier = 'tier 1') GROUP BY 1
          true | tier, count(*) | LEFT JOIN lookup_accounts ON account = id WHERE channel = 'web' GROUP BY 1
          true | tier, count(*) | JOIN lookup_accounts ON account = id WHERE channel = 'web' GROUP BY 1
          false | tier, count(*) | LEFT JOIN lookup_accounts ON account = household GROUP BY 1
          """)
  void equalsTheHashJoin(boolean usesLookups, String outputs, String clauses) throws Exception {
    String sql = "SELECT %s FROM lookup_payments %s ORDER BY 1".formatted(outputs, clauses);
    try (Connection connection = SharedCluster.getCluster().connect()) {
      String plan = String.join("\n", TestCluster.queryRows(connection, "EXPLAIN ANALYZE " + sql));
      assertThat(plan.contains("lookup(")).as(plan).isEqualTo(usesLookups);
      List<String> actual = TestCluster.queryRows(connection, sql);
      TestCluster.executeSql(connection, "SET skipline.cache = off");
      assertThat(actual).hasSizeGreaterThan(5).isEqualTo(TestCluster.queryRows(connection, sql));
    }
  }
}
