package dev.skipline.integration.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.skipline.cli.client.ConnectionUrl;
import dev.skipline.integration.TestCluster;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.math.BigDecimal;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.sql.Timestamp;
import java.sql.Types;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.OffsetDateTime;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.postgresql.PGConnection;
import org.postgresql.copy.CopyManager;

class JdbcTest {
  private static TestCluster cluster;

  @BeforeAll
  static void findCluster() throws Exception {
    cluster = SharedCluster.getCluster();
  }

  @ParameterizedTest
  @CsvSource({"-1", "0"})
  void storesWideNumbersAndAddressesAndTakesInfiniteBounds(String threshold) throws Exception {
    String table = "identifiers" + threshold.replace('-', '_');
    UUID call = UUID.fromString("a0eebc99-9c0b-4ef8-bb6d-6bb9bd380a11");
    BigDecimal octets = new BigDecimal("-18446744073709551615.50");
    try (Connection connection =
        cluster.connect("broker-1", Map.of("prepareThreshold", threshold))) {
      TestCluster.executeSql(
          connection,
          "CREATE TABLE %s (call uuid, octets numeric(22, 2), address inet, subnet cidr, at timestamptz, day date)"
              .formatted(table));
      TestCluster.copyCsv(
          connection,
          table,
          "%s,%s,10.1.2.3/8,::/0,2027-01-08Z,2027-01-08\n".formatted(call, octets));
      CopyManager copier = connection.unwrap(PGConnection.class).getCopyAPI();
      for (String format : List.of("binary", "parquet", "csv")) {
        ByteArrayOutputStream file = new ByteArrayOutputStream();
        copier.copyOut(
            "COPY (TABLE %s LIMIT 1) TO STDOUT (FORMAT %s)".formatted(table, format), file);
        copier.copyIn(
            "COPY %s FROM STDIN (FORMAT %s)".formatted(table, format),
            new ByteArrayInputStream(file.toByteArray()));
      }
      try (PreparedStatement query =
          connection.prepareStatement(
              "SELECT call, octets, address, subnet, count(*) FROM %s WHERE call = ? AND octets = ? AND at BETWEEN ? AND ? AND day < ? GROUP BY 1, 2, 3, 4"
                  .formatted(table))) {
        List<Object> parameters =
            List.of(call, octets, OffsetDateTime.MIN, OffsetDateTime.MAX, LocalDate.MAX);
        for (int execution = 0; execution < 2; execution++) {
          for (int index = 0; index < parameters.size(); index++) {
            query.setObject(index + 1, parameters.get(index));
          }
          try (ResultSet result = query.executeQuery()) {
            assertThat(result.next()).isTrue();
            assertThat(
                    List.of(
                        result.getObject(1),
                        result.getObject(2),
                        result.getString(3),
                        result.getString(4),
                        result.getInt(5)))
                .containsExactly(call, octets, "10.1.2.3/8", "::/0", 4);
            assertThat(result.getMetaData().getPrecision(2)).isEqualTo(22);
          }
        }
      }
    }
  }

  /** A threshold of -1 forces binary transfer, 0 text, and 5 switches on the fifth execution. */
  @ParameterizedTest
  @CsvSource({
    "prepareThreshold,-1",
    "prepareThreshold,0",
    "prepareThreshold,5",
    "preferQueryMode,simple"
  })
  void roundTripsEveryType(String property, String setting) throws Exception {
    List<Object> values =
        List.of(
            true,
            Short.MIN_VALUE,
            Integer.MAX_VALUE,
            Long.MIN_VALUE,
            1.5f,
            Double.NaN,
            -0.1,
            new BigDecimal("-123456789012345678901234567890.000012300"),
            new BigDecimal("0.00"),
            "it's \\ naïve ✓",
            "",
            LocalDate.of(1969, 12, 31),
            LocalDateTime.parse("1999-12-31T23:59:59.999999"),
            OffsetDateTime.parse("2027-01-08T09:30:00Z"));
    try (Connection connection = cluster.connect("broker-1", Map.of(property, setting));
        PreparedStatement statement =
            connection.prepareStatement("SELECT ?" + ", ?".repeat(values.size() - 1))) {
      for (int execution = 0; execution < 7; execution++) {
        for (int index = 0; index < values.size(); index++) {
          statement.setObject(index + 1, values.get(index));
        }
        ResultSet result = statement.executeQuery();
        assertThat(result.next()).isTrue();
        for (int index = 0; index < values.size(); index++) {
          Object expected = values.get(index);
          assertThat((Object) result.getObject(index + 1, expected.getClass())).isEqualTo(expected);
        }
      }
    }
  }

  @Test
  void bindsArraysNullsAndUntypedTimestamps() throws Exception {
    try (Connection connection = cluster.connect();
        PreparedStatement statement =
            connection.prepareStatement(
                "SELECT id FROM numbers WHERE (id = ANY(?) OR label = ANY(?) OR bucket = ?) AND now() > ? ORDER BY id LIMIT ?")) {
      for (int execution = 0; execution < 7; execution++) {
        statement.setObject(1, new long[] {3, 100 + execution, 150_000});
        statement.setArray(2, connection.createArrayOf("varchar", new String[] {"row 9", null}));
        statement.setNull(3, Types.INTEGER);
        statement.setTimestamp(4, Timestamp.from(Instant.EPOCH));
        statement.setInt(5, 3);
        assertThat(TestCluster.readRows(statement.executeQuery()))
            .containsExactly("3", "9", Integer.toString(100 + execution));
      }
    }
  }

  @Test
  void describesParametersAndColumns() throws Exception {
    try (Connection connection = cluster.connect();
        PreparedStatement statement =
            connection.prepareStatement(
                "SELECT id::numeric(9,2), label::varchar(7) FROM numbers WHERE id = ?")) {
      assertThat(statement.getParameterMetaData().getParameterType(1)).isEqualTo(Types.INTEGER);
      assertThat(statement.getMetaData().getPrecision(1)).isEqualTo(9);
      assertThat(statement.getMetaData().getScale(1)).isEqualTo(2);
      assertThat(statement.getMetaData().getPrecision(2)).isEqualTo(7);
    }
  }

  @Test
  void preparesAgainWhenTheResultTypeChanges() throws Exception {
    cluster.executeSql("CREATE TABLE changing (value bigint)");
    try (Connection connection = cluster.connect();
        PreparedStatement statement = connection.prepareStatement("SELECT * FROM changing")) {
      for (int execution = 0; execution < 7; execution++) {
        assertThat(TestCluster.readRows(statement.executeQuery())).isEmpty();
      }
      cluster.executeSql("DROP TABLE changing");
      cluster.executeSql("CREATE TABLE changing (value double precision)");
      cluster.copyCsv("changing", "1.5\n");
      assertThat(TestCluster.readRows(statement.executeQuery())).containsExactly("1.5");
    }
  }

  @Test
  void fetchesInBatchesWhileOtherStatementsRun() throws Exception {
    try (Connection connection = cluster.connect();
        Statement statement = connection.createStatement()) {
      connection.setAutoCommit(false);
      statement.setFetchSize(7000);
      ResultSet result = statement.executeQuery("SELECT id FROM numbers ORDER BY id");
      int expected = 0;
      while (result.next()) {
        assertThat(result.getInt(1)).isEqualTo(expected++);
        if (expected % 50_000 == 0) {
          assertThat(TestCluster.queryRows(connection, "SELECT max(bucket) FROM numbers"))
              .containsExactly("9");
        }
      }
      assertThat(expected).isEqualTo(SharedCluster.ROW_COUNT);
      ResultSet failing = statement.executeQuery(SharedCluster.LATE_FAILURE_QUERY);
      assertSqlState("22012", () -> TestCluster.readRows(failing));
    }
  }

  @Test
  void cancelsAtTheQueryTimeout() throws Exception {
    try (Connection connection = cluster.connect();
        Statement statement = connection.createStatement()) {
      statement.setQueryTimeout(2);
      assertSqlState("57014", () -> statement.execute(SharedCluster.SLOW_QUERY));
      assertThat(connection.isValid(60)).isTrue();
    }
  }

  @Test
  void checksUserPasswordAndDatabase() throws Exception {
    // SASLprep maps the Roman numeral to the letters IX.
    cluster.executeSql("CREATE USER unicode_login PASSWORD 'pässword Ⅸ'");
    try (Connection connection =
        cluster.connect("broker-1", Map.of("user", "unicode_login", "password", "pässword Ⅸ"))) {
      assertThat(TestCluster.queryRows(connection, "SELECT current_user"))
          .containsExactly("unicode_login");
    }
    assertSqlState("28P01", () -> cluster.connect("broker-1", Map.of("password", "wrong")));
    assertSqlState("28P01", () -> cluster.connect("broker-1", Map.of("user", "nobody")));
    assertSqlState("3D000", () -> ConnectionUrl.parse(cluster.getUrl() + "_other").connect());
  }

  @Test
  void servesThousandsOfOpenConnections() throws Exception {
    List<Connection> connections = new ArrayList<>();
    try (ExecutorService executor = Executors.newFixedThreadPool(8)) {
      Callable<Connection> connect = cluster::connect;
      for (Future<Connection> connection : executor.invokeAll(Collections.nCopies(2300, connect))) {
        connections.add(connection.get());
      }
      for (int id = 0; id < connections.size(); id++) {
        assertThat(
                TestCluster.queryRows(
                    connections.get(id), "SELECT label FROM numbers WHERE id = " + id))
            .containsExactly("row " + id);
      }
    } finally {
      for (Connection connection : connections) {
        connection.close();
      }
    }
  }

  static void assertSqlState(String expected, ThrowingCallable action) {
    assertThatThrownBy(action)
        .isInstanceOf(SQLException.class)
        .hasFieldOrPropertyWithValue("SQLState", expected);
  }
}
