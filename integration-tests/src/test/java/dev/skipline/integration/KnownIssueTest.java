package dev.skipline.integration;

import static org.assertj.core.api.Assertions.assertThat;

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

  private static String listProjections(String sql) throws Exception {
    String plan = String.join("\n", cluster.queryRows("EXPLAIN (ANALYZE, FORMAT JSON) " + sql));
    return JsonMapper.shared().readTree(plan).get("projections").toString();
  }
}
