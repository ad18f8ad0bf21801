package dev.skipline.integration.client;

import static org.assertj.core.api.Assertions.assertThat;

import dev.skipline.integration.ExpectedFailure;
import dev.skipline.integration.TestCluster;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.Objects;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Subqueries and lateral items that exceed the memory or the timeout unless they stream or join.
 */
class LargeSubqueryTest {
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          generate_series(1, 2000000) n, unnest(ARRAY[n, -n]) m | 4000000
          generate_series(1, 2000000) n LEFT JOIN generate_series(1, n % 3) m ON true | 2666667
          generate_series(1, 4096) n, generate_series(timestamp '2027-01-01' + n * interval '1 s', '2027-01-04', '1 min') m | 17556952
          generate_series(1, 2000000) n, LATERAL (SELECT n * 2 AS m) l WHERE m > 2 | 1999999
          generate_series(0, 1999999) n, LATERAL (SELECT id FROM numbers WHERE bucket = n ORDER BY id LIMIT 2) l | 20
          generate_series(0, 1999999) n, LATERAL (SELECT count(*) AS c FROM numbers WHERE bucket = n) l WHERE c = 0 | 1999990
          generate_series(1, 400000) a WHERE EXISTS (SELECT FROM generate_series(-400000, 1) b WHERE b IS NOT DISTINCT FROM a) | 1
          """)
  void runsNoQueryPerOuterRow(String rows, String expectedCount) throws Exception {
    try (Connection connection = SharedCluster.getCluster().connect()) {
      TestCluster.executeSql(connection, "SET statement_timeout = '60s'");
      assertThat(TestCluster.queryRows(connection, "SELECT count(*) FROM " + rows))
          .containsExactly(expectedCount);
    }
  }

  @Test
  @ExpectedFailure("K23")
  void testsMembershipInMillionsOfValuesAfterGrouping() throws Exception {
    String sql =
        "SELECT bucket FROM numbers GROUP BY 1 HAVING count(*) IN (SELECT generate_series(1, 5000000))";
    try {
      assertThat(SharedCluster.getCluster().queryRows(sql)).hasSize(10);
    } catch (SQLException failure) {
      assertThat(failure.getSQLState()).isNotEqualTo("53200");
      throw failure;
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          l.* | id FROM numbers WHERE bucket = n.id ORDER BY id LIMIT 1 | | true
          l.* | id FROM numbers WHERE bucket = n.id ORDER BY id LIMIT 1 | LIMIT 2 | false
          l.* | id FROM numbers WHERE bucket = n.id ORDER BY id LIMIT 1 | WHERE n.id = 2 | false
          count(*) | id FROM numbers WHERE bucket = n.id ORDER BY id LIMIT 1 | LIMIT 2 | true
          l.* | id FROM numbers WHERE bucket = n.id ORDER BY id LIMIT 1 | WHERE l.id < 0 LIMIT 2 | true
          l.* | array_agg(id) FROM numbers WHERE bucket = n.id | | false
          """)
  void joinsALateralItemOnlyIfManyKeysAreNeeded(
      String outputs, String item, String clause, boolean isJoin) throws Exception {
    String sql =
        "EXPLAIN SELECT %s FROM numbers n LEFT JOIN LATERAL (SELECT %s) l ON true %s"
            .formatted(outputs, item, Objects.toString(clause, ""));
    String plan = String.join("\n", SharedCluster.getCluster().queryRows(sql));
    assertThat(plan.contains("subquery(")).as(plan).isNotEqualTo(isJoin);
  }

  @Test
  void joinsTablesOfAQuarterOfTheMemory() throws Exception {
    try (Connection connection = SharedCluster.getCluster().connect()) {
      TestCluster.executeSql(
          connection,
          "CREATE TEMP TABLE wide AS SELECT id, repeat(md5(label), 32) AS note FROM numbers WHERE id < 62000");
      assertThat(
              TestCluster.queryRows(
                  connection,
                  "SELECT count(*) FROM numbers n JOIN wide w ON w.id = n.id AND w.note < n.label"))
          .containsExactly("62000");
      assertThat(
              TestCluster.queryRows(
                  connection,
                  """
                  SELECT count(*) FROM numbers n
                  JOIN wide v ON v.id = n.id AND v.id < 38000 AND v.note < n.label
                  JOIN wide w ON w.id = n.id / 2 + 24000 AND w.id >= 24000 AND w.note < n.label
                  """))
          .containsExactly("38000");
    }
  }

  @Test
  void testsMembershipInMillionsOfValues() throws Exception {
    try (Connection connection = SharedCluster.getCluster().connect()) {
      TestCluster.executeSql(
          connection, "CREATE TEMP TABLE many AS SELECT generate_series(5, 5000000) AS id");
      String test = "bucket IN (TABLE many)";
      assertThat(
              TestCluster.queryRows(
                  connection,
                  "SELECT count(DISTINCT bucket) FROM numbers WHERE bucket = 0 OR " + test))
          .containsExactly("6");
      assertThat(
              TestCluster.queryRows(
                  connection,
                  "SELECT %s, min(bucket) FROM numbers GROUP BY %1$s ORDER BY 1".formatted(test)))
          .containsExactly("f|0", "t|5");
    }
  }
}
