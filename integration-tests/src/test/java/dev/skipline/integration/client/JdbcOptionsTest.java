package dev.skipline.integration.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.skipline.integration.TestCluster;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.postgresql.util.PGInterval;

/** The statements that pgjdbc sends by itself. */
class JdbcOptionsTest {
  @Test
  void looksUpTheTypeOfAnObjectParameter() throws Exception {
    try (Connection connection = SharedCluster.getCluster().connect();
        PreparedStatement statement =
            connection.prepareStatement("SELECT timestamp '2026-03-01 12:00' - ?")) {
      for (int execution = 0; execution < 7; execution++) {
        statement.setObject(1, new PGInterval("30 minutes"));
        assertThat(TestCluster.readRows(statement.executeQuery()))
            .containsExactly("2026-03-01 11:30:00");
      }
    }
  }

  @Test
  void autosaveOutlastsTheSavepointLimitAndRecoversFromAnError() throws Exception {
    try (Connection connection =
        SharedCluster.getCluster().connect("broker-1", Map.of("autosave", "always"))) {
      connection.setAutoCommit(false);
      for (int execution = 0; execution < 1100; execution++) {
        assertThat(TestCluster.queryRows(connection, "SELECT 42")).containsExactly("42");
      }
      assertThatThrownBy(() -> TestCluster.queryRows(connection, "SELECT 1 / 0"))
          .hasMessageContaining("division by zero");
      assertThat(TestCluster.queryRows(connection, "SELECT 43")).containsExactly("43");
    }
  }

  @Test
  void releasesRepeatedSavepointsOneAtATime() throws Exception {
    try (Connection connection = SharedCluster.getCluster().connect()) {
      TestCluster.executeSql(
          connection,
          "BEGIN; SAVEPOINT a; SAVEPOINT a; SAVEPOINT b; ROLLBACK TO a; RELEASE a; RELEASE a");
      assertThatThrownBy(() -> TestCluster.executeSql(connection, "RELEASE a"))
          .hasMessageContaining("does not exist");
    }
  }
}
