package dev.skipline.integration.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.skipline.integration.TestCluster;
import java.math.BigDecimal;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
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

  /** pgjdbc describes a statement once, and rounds later values to the described scale. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          amount * ? | 1.354625
          amount + ? | 2.3337
          ? | 1.0837
          greatest(amount - 1, ?) | 1.0837
          coalesce(?, amount) | 1.0837
          CASE WHEN amount > 0 THEN ? ELSE amount END | 1.0837
          sum(amount * ?) | 1.354625
          round(amount * 1.0837, (? * 4)::int) | 1.3546
          ?::numeric(6, 3) | 1.084
          """)
  void reusedStatementKeepsScaleOfComputedNumeric(String expression, String expected)
      throws Exception {
    try (Connection connection = SharedCluster.getCluster().connect();
        PreparedStatement statement =
            connection.prepareStatement("SELECT " + expression + " FROM prices")) {
      TestCluster.executeSql(
          connection, "CREATE TEMP TABLE prices AS SELECT 1.25::numeric(10, 2) AS amount");
      connection.setAutoCommit(false);
      statement.setBigDecimal(1, BigDecimal.ZERO);
      for (int execution = 0; execution < 7; execution++) {
        statement.execute();
      }
      statement.setBigDecimal(1, new BigDecimal("1.0837"));
      assertThat(readObject(statement)).isEqualTo(new BigDecimal(expected));
    }
  }

  @Test
  void reusedStatementFollowsChangedScaleOfColumn() throws Exception {
    try (Connection connection = SharedCluster.getCluster().connect();
        PreparedStatement statement = connection.prepareStatement("SELECT amount FROM prices")) {
      for (String value : List.of("1.25", "0.0049")) {
        TestCluster.executeSql(
            connection, "DISCARD TEMP; CREATE TEMP TABLE prices AS SELECT " + value + " AS amount");
        for (int execution = 0; execution < 7; execution++) {
          assertThat(readObject(statement)).isEqualTo(new BigDecimal(value));
        }
      }
    }
  }

  private static Object readObject(PreparedStatement statement) throws SQLException {
    try (ResultSet rows = statement.executeQuery()) {
      assertThat(rows.next()).isTrue();
      return rows.getObject(1);
    }
  }
}
