package dev.skipline.integration;

import static dev.skipline.integration.KnownIssues.copyText;
import static dev.skipline.integration.KnownIssues.runSetup;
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
  @ExpectedFailure("V40")
  void loadCommitsAfterTheReplicaCountIsRaised() throws Exception {
    StorageFaults faults = new StorageFaults(cluster);
    cluster.executeSql("CREATE TABLE replicated (id integer)");
    try (Connection connection = cluster.connect()) {
      runSetup(() -> faults.runAdmin("set-replicas", "2"));
      try {
        TestCluster.executeSql(connection, "BEGIN");
        TestCluster.copyCsv(connection, "replicated", "1\n");
      } finally {
        runSetup(() -> faults.runAdmin("set-replicas", "3"));
      }
      KnownIssues.assertNotRefused(connection, "COMMIT", "40001");
    }
  }

  @Test
  @ExpectedFailure("V41")
  void overwrittenRowsAreCountedOnTheLoadThatLostThem() throws Exception {
    cluster.executeSql("CREATE TABLE readings (day date) WITH (time_column = 'day')");
    new StorageFaults(cluster).loadRows("readings", "first", "2027-01-01\n2027-01-02\n");
    try (Connection connection = cluster.connect()) {
      copyText(
          connection,
          "COPY readings FROM STDIN (REPLACE_START '2027-01-02', REPLACE_END '2027-01-03')",
          "2027-01-02\n");
    }
    assertThat(
            cluster.queryRows(
                "SELECT overwritten_row_count FROM system.loads WHERE table_name = 'readings' AND load_id = 'first'"))
        .containsExactly("1");
  }

  private static String listProjections(String sql) throws Exception {
    String plan = String.join("\n", cluster.queryRows("EXPLAIN (ANALYZE, FORMAT JSON) " + sql));
    return JsonMapper.shared().readTree(plan).get("projections").toString();
  }
}
