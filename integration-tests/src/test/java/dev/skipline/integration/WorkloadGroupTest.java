package dev.skipline.integration;

import static dev.skipline.integration.TestCluster.executeSql;
import static dev.skipline.integration.TestCluster.queryRows;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.DataOutputStream;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.Socket;
import java.net.URI;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.postgresql.PGConnection;

/** Groups, limits, defaults and activity, on two brokers. */
class WorkloadGroupTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(60);
  private static TestCluster cluster;

  @BeforeAll
  static void startCluster() throws Exception {
    cluster = TestCluster.startWithSingleMember(1, 2);
    cluster.waitUntilResult("SELECT count(*) FROM system.nodes WHERE role = 'broker'", "2");
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  private static Connection connect(String brokerId, String user) throws Exception {
    return cluster.connect(brokerId, Map.of("user", user, "password", "secret"));
  }

  private static void assertFails(String sqlState, ThrowingCallable call) {
    assertThatThrownBy(call)
        .isInstanceOfSatisfying(
            SQLException.class, failure -> assertThat(failure.getSQLState()).isEqualTo(sqlState));
  }

  @Test
  void userDefaultsOverrideGroupDefaultsAndSurviveReset() throws Exception {
    cluster.executeSql("CREATE WORKLOAD GROUP reports WITH (weight = 300, memory_percent = 50)");
    cluster.executeSql("CREATE USER ann PASSWORD 'secret' WORKLOAD GROUP reports");
    cluster.executeSql("ALTER USER ALL SET lock_timeout = '7s'");
    cluster.executeSql("ALTER WORKLOAD GROUP reports SET statement_timeout = '5min'");
    cluster.executeSql("ALTER WORKLOAD GROUP reports SET skipline.cache = off");
    String show =
        "SELECT current_setting('statement_timeout'), current_setting('skipline.cache'), current_setting('lock_timeout')";
    try (Connection ann = connect("broker-1", "ann")) {
      executeSql(ann, "ALTER USER ann SET statement_timeout TO '2min'");
      assertThat(queryRows(ann, show)).containsExactly("5min|off|7s");
      assertFails("42501", () -> executeSql(ann, "ALTER USER ann WORKLOAD GROUP DEFAULT"));
      assertFails("42501", () -> executeSql(ann, "ALTER USER ann CONNECTION LIMIT 9"));
      assertFails("42501", () -> executeSql(ann, "ALTER USER ALL RESET ALL"));
    }
    try (Connection ann = connect("broker-2", "ann")) {
      executeSql(ann, "SET statement_timeout = 0; RESET statement_timeout");
      assertThat(queryRows(ann, show)).containsExactly("2min|off|7s");
    }
    assertThat(cluster.queryRows("SELECT * FROM system.workload_groups WHERE name = 'reports'"))
        .containsExactly("reports|300|50|-1|0|skipline.cache=off, statement_timeout=5min|-1|-1");
    assertThat(
            cluster.queryRows(
                "SELECT query FROM system.queries WHERE query LIKE 'CREATE USER ann%'"))
        .containsExactly("CREATE USER ann PASSWORD '<redacted>'");

    assertFails("55000", () -> cluster.executeSql("DROP WORKLOAD GROUP reports"));
    cluster.executeSql("DROP USER ann");
    cluster.executeSql("DROP WORKLOAD GROUP reports");
    cluster.executeSql("CREATE USER ann PASSWORD 'secret'");
    try (Connection ann = connect("broker-2", "ann")) {
      assertThat(queryRows(ann, show)).containsExactly("0|on|7s");
    }
  }

  @Test
  void rowLimitsApplyToEachStatementOfAMember() throws Exception {
    cluster.executeSql("CREATE TABLE numbers AS SELECT n FROM generate_series(1, 5000) AS s(n)");
    cluster.executeSql(
        "CREATE WORKLOAD GROUP limited WITH (max_rows_read = 5000, max_rows_returned = 10)");
    cluster.executeSql("CREATE USER rex PASSWORD 'secret' WORKLOAD GROUP limited");
    cluster.executeSql("GRANT READ TO rex");
    String twoScans =
        "SELECT sum(n % 2) FROM numbers UNION ALL SELECT sum(n % 5) FROM numbers ORDER BY 1";
    try (Connection rex = connect("broker-1", "rex")) {
      assertThat(queryRows(rex, "SELECT sum(n % 3) FROM numbers")).containsExactly("5001");
      executeSql(rex, "SET skipline.cache = off");
      assertFails("53400", () -> queryRows(rex, twoScans));

      assertThat(queryRows(rex, "SELECT n FROM numbers WHERE n <= 10")).hasSize(10);
      String elevenRows = "SELECT n FROM numbers WHERE n <= 11";
      assertFails("53400", () -> queryRows(rex, elevenRows));
      for (String format : List.of("csv", "parquet")) {
        String copy = "COPY (%s) TO STDOUT WITH (FORMAT %s)".formatted(elevenRows, format);
        assertFails(
            "53400",
            () ->
                rex.unwrap(PGConnection.class)
                    .getCopyAPI()
                    .copyOut(copy, OutputStream.nullOutputStream()));
      }
      assertFails(
          "53400",
          () ->
              executeSql(
                  rex, "BEGIN; DECLARE c CURSOR FOR " + elevenRows + "; FETCH 6 c; FETCH 6 c"));
      executeSql(rex, "ROLLBACK");
      assertThat(queryRows(rex, "EXPLAIN ANALYZE " + elevenRows)).hasSizeGreaterThan(10);
      assertThat(queryRows(rex, "SELECT typname FROM pg_type")).hasSizeGreaterThan(10);

      cluster.executeSql(
          "ALTER WORKLOAD GROUP limited WITH (max_rows_read = 9000000000, max_rows_returned = -1)");
      assertThat(queryRows(rex, twoScans)).containsExactly("2500", "10000");
      assertThat(queryRows(rex, elevenRows)).hasSize(11);
    }
    assertFails(
        "22023",
        () -> cluster.executeSql("ALTER WORKLOAD GROUP limited WITH (max_rows_read = -2)"));
  }

  @Test
  void changedTimeoutAppliesToTheNextStatement() throws Exception {
    cluster.executeSql("CREATE TABLE delays AS SELECT 1 AS id; CREATE WORKLOAD GROUP timed");
    cluster.executeSql("CREATE USER tim PASSWORD 'secret' WORKLOAD GROUP timed; GRANT READ TO tim");
    String change = "ALTER WORKLOAD GROUP timed WITH (max_statement_timeout = %s)";
    String query = "SELECT pg_sleep(1), count(*) FROM delays";
    try (Connection tim = connect("broker-1", "tim")) {
      for (int round = 0; round < 2; round++) {
        cluster.executeSql(change.formatted("'900ms'"));
        assertFails("57014", () -> queryRows(tim, query));
        cluster.executeSql(change.formatted("0"));
        assertThat(queryRows(tim, query)).hasSize(1);
      }
    }
  }

  @Test
  void rowLimitAppliesToDeletesAndBuilds() throws Exception {
    cluster.executeSql("CREATE TABLE serials (n int) WITH (cluster_by = 'n')");
    cluster.executeSql("INSERT INTO serials SELECT generate_series(1, 200000)");
    cluster.executeSql("CREATE WORKLOAD GROUP editors WITH (max_rows_read = 100000)");
    cluster.executeSql("CREATE USER eda PASSWORD 'secret' WORKLOAD GROUP editors");
    cluster.executeSql("ALTER TABLE serials OWNER TO eda");
    cluster.executeSql("GRANT CREATE ON SCHEMA public TO eda");
    try (Connection eda = connect("broker-1", "eda")) {
      for (String sql :
          List.of(
              "DELETE FROM serials WHERE n % 7 = 0",
              "DELETE FROM serials WHERE n % 1000 = 0",
              "DELETE FROM serials",
              "CREATE INDEX serials_n ON serials (n)",
              "CREATE MATERIALIZED VIEW serial_sum AS SELECT sum(n) FROM serials")) {
        assertThatThrownBy(() -> executeSql(eda, sql), sql.replace("%", "%%"))
            .hasFieldOrPropertyWithValue("SQLState", "53400");
      }
      executeSql(eda, "DELETE FROM serials WHERE n = 77");
    }
    assertThat(cluster.queryRows("SELECT count(*) FROM serials")).containsExactly("199999");
    assertThat(cluster.queryRows("SELECT relname FROM pg_class WHERE relname LIKE 'serial%'"))
        .containsExactly("serials");
    assertThat(
            cluster.queryRows(
                "SELECT rows_read > 0 AND storage_cpu_ms > 0 FROM system.queries WHERE query = 'DELETE FROM serials WHERE n = 77'"))
        .containsExactly("t");
  }

  @Test
  void elapsedTimesAddUpToTheDuration() throws Exception {
    cluster.executeSql("CREATE TABLE timed AS SELECT n FROM generate_series(1, 5000) AS s(n)");
    cluster.queryRows("SELECT sum(n % 7), pg_sleep(0.2) FROM timed");
    assertThat(
            cluster.queryRows(
                """
                SELECT abs(elapsed_client_ms + elapsed_admission_ms + elapsed_catalog_ms
                    + elapsed_shared_result_ms + elapsed_node_queue_ms + elapsed_node_disk_ms
                    + elapsed_node_run_ms + elapsed_network_ms + elapsed_broker_ms
                    - duration_ms) < duration_ms / 2,
                  elapsed_catalog_ms > 0, elapsed_node_run_ms > 0, elapsed_network_ms > 0,
                  elapsed_broker_ms >= 200
                FROM system.queries WHERE query LIKE 'SELECT sum(n % 7)%'
                """))
        .containsExactly("t|t|t|t|t");
  }

  @Test
  void invalidDefinitionChangesNothing() throws Exception {
    assertFails("22023", () -> cluster.executeSql("CREATE WORKLOAD GROUP bad WITH (weight = 0)"));
    assertFails("22023", () -> cluster.executeSql("CREATE WORKLOAD GROUP bad WITH (cores = 1)"));
    assertFails(
        "42704", () -> cluster.executeSql("CREATE USER eve WORKLOAD GROUP bad PASSWORD 'secret'"));
    assertFails("42704", () -> cluster.executeSql("ALTER USER eve SET statement_timeout = 1"));
    assertFails("22023", () -> cluster.executeSql("ALTER USER admin SET TimeZone = 'Nowhere'"));
    assertFails("22023", () -> cluster.executeSql("ALTER USER admin SET skipline.load_id = 'a'"));
    cluster.executeSql("DROP WORKLOAD GROUP IF EXISTS bad");
  }

  @Test
  void limitsCountTheSessionsOfAllBrokers() throws Exception {
    cluster.executeSql(
        "CREATE WORKLOAD GROUP small WITH (connection_limit = 2, max_statement_timeout = '1s')");
    cluster.executeSql("CREATE USER bob CONNECTION LIMIT 1 WORKLOAD GROUP small PASSWORD 'secret'");
    cluster.executeSql("CREATE USER cyd WORKLOAD GROUP small PASSWORD 'secret'");
    assertThat(cluster.queryRows("SELECT rolconnlimit FROM pg_roles WHERE rolname = 'bob'"))
        .containsExactly("1");
    try (Connection bob = connect("broker-1", "bob")) {
      assertFails("53300", () -> connect("broker-2", "bob").close());
      try (Connection _ = connect("broker-2", "cyd")) {
        assertFails("53300", () -> connect("broker-1", "cyd").close());
      }
      executeSql(bob, "SET statement_timeout = 0");
      assertFails("57014", () -> executeSql(bob, "SELECT pg_sleep(100)"));
    }
  }

  @Test
  void anotherBrokerListsCancelsAndTerminatesASession() throws Exception {
    cluster.executeSql("CREATE USER dan PASSWORD 'secret'");
    cluster.executeSql("CREATE USER fay PASSWORD 'secret'");
    try (Connection dan = connect("broker-2", "dan");
        Connection fay = connect("broker-1", "fay")) {
      int processId = dan.unwrap(PGConnection.class).getBackendPID();
      String activity = "SELECT state, query FROM pg_stat_activity WHERE pid = " + processId;
      CompletableFuture<String> outcome = startSleep(dan);
      cluster.waitUntilResult(activity, "active|SELECT pg_sleep(100)");
      assertThat(queryRows(fay, activity)).isEmpty();
      assertFails("42501", () -> executeSql(fay, "SELECT pg_cancel_backend(" + processId + ")"));
      sendCancelRequest(processId, 12_345);
      assertThat(outcome).isNotDone();

      assertThat(cluster.queryRows("SELECT pg_cancel_backend(" + processId + ")"))
          .containsExactly("t");
      assertThat(outcome).succeedsWithin(TIMEOUT).isEqualTo("57014");
      cluster.waitUntilResult(
          "SELECT sqlstate FROM system.queries WHERE query LIKE '%sleep%' AND pid = " + processId,
          "57014");
      executeSql(dan, "BEGIN");
      assertThat(cluster.queryRows(activity)).containsExactly("idle in transaction|BEGIN");
      cluster.executeSql("SELECT pg_terminate_backend(" + processId + ")");
      cluster.waitUntilResult("SELECT count(*) FROM pg_stat_activity WHERE usename = 'dan'", "0");
    }
  }

  private static CompletableFuture<String> startSleep(Connection connection) {
    return CompletableFuture.supplyAsync(
        () -> {
          try {
            executeSql(connection, "SELECT pg_sleep(100)");
            return "00000";
          } catch (SQLException failure) {
            return failure.getSQLState();
          }
        },
        Thread.ofPlatform().daemon()::start);
  }

  /** Sends PostgreSQL's CancelRequest to the first broker, and waits until it is handled. */
  private static void sendCancelRequest(int processId, int secretKey) throws Exception {
    int port = URI.create(cluster.getUrl()).getPort();
    try (Socket socket = new Socket(InetAddress.getLoopbackAddress(), port)) {
      DataOutputStream output = new DataOutputStream(socket.getOutputStream());
      for (int word : new int[] {16, 80_877_102, processId, secretKey}) {
        output.writeInt(word);
      }
      assertThat(socket.getInputStream().read()).isEqualTo(-1);
    }
  }
}
