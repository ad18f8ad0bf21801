package dev.skipline.integration;

import static org.assertj.core.api.Assertions.assertThat;

import java.sql.Connection;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import tools.jackson.databind.json.JsonMapper;

/** Reproduces open bugs. The final assertion of each test states the correct behavior. */
@Execution(ExecutionMode.SAME_THREAD)
class KnownIssueTest {
  private static TestCluster cluster;

  @BeforeAll
  static void startCluster() throws Exception {
    cluster = TestCluster.startWithSingleMember(3, 1);
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  @Test
  @ExpectedFailure("B7")
  void viewAnswersSumOfFloatingPointKey() throws Exception {
    cluster.executeSql("CREATE TABLE gains (gain float8)");
    cluster.executeSql(
        "CREATE MATERIALIZED VIEW gain_counts AS SELECT gain, count(*) FROM gains GROUP BY 1");
    cluster.copyCsv("gains", "0.5\n1.5\n".repeat(25_000));
    String countProjections = listProjections("SELECT gain, count(*) FROM gains GROUP BY 1");
    assertThat(listProjections("SELECT sum(gain) FROM gains")).isEqualTo(countProjections);
  }

  @Test
  @ExpectedFailure("K30")
  void nullSafeCorrelatedExistsTakesLinearTime() throws Exception {
    // A nested loop makes 10^11 comparisons, and a hash join under a million.
    assertNotRefused(
        """
        SET statement_timeout = '3s';
        SELECT count(*) FROM generate_series(1, 400000) AS a(k)
        WHERE EXISTS (SELECT FROM generate_series(-400000, 0) AS b(k) WHERE b.k IS NOT DISTINCT FROM a.k)
        """,
        "57014");
  }

  private static void assertNotRefused(String sql, String bugState) throws Exception {
    try (Connection connection = cluster.connect()) {
      KnownIssues.assertNotRefused(connection, sql, bugState);
    }
  }

  private static String listProjections(String sql) throws Exception {
    String plan = String.join("\n", cluster.queryRows("EXPLAIN (ANALYZE, FORMAT JSON) " + sql));
    return JsonMapper.shared().readTree(plan).get("projections").toString();
  }
}
