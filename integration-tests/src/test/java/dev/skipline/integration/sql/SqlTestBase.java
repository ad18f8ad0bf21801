package dev.skipline.integration.sql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.skipline.integration.TestCluster;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** Runs a cluster for one test class, with an administrator's connection to it. */
abstract class SqlTestBase {
  static TestCluster cluster;
  Connection admin;

  @BeforeAll
  static void startCluster() throws Exception {
    cluster = TestCluster.start(3, 1);
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  @BeforeEach
  void openConnection() throws Exception {
    admin = cluster.connect();
    executeSql("SET TIME ZONE 'UTC'");
  }

  @AfterEach
  void closeConnection() throws SQLException {
    admin.close();
  }

  void executeSql(String sql) throws SQLException {
    TestCluster.executeSql(admin, sql);
  }

  List<String> queryRows(String sql) throws SQLException {
    return TestCluster.queryRows(admin, sql);
  }

  JsonNode explainAnalyze(String sql) throws SQLException {
    return JsonMapper.shared()
        .readTree(queryRows("EXPLAIN (ANALYZE, FORMAT JSON) " + sql).getFirst());
  }

  static void assertFails(Connection connection, String expectedState, String... statements) {
    for (String sql : statements) {
      assertThatThrownBy(() -> TestCluster.executeSql(connection, sql), "%s", sql)
          .isInstanceOfSatisfying(
              SQLException.class,
              failure ->
                  assertThat(failure.getSQLState())
                      .as("%s: %s", sql, failure)
                      .isEqualTo(expectedState));
    }
  }
}
