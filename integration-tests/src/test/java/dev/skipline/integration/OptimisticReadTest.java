package dev.skipline.integration;

import static dev.skipline.integration.StorageFaults.waitUntil;
import static dev.skipline.integration.TestCluster.executeSql;
import static dev.skipline.integration.TestCluster.queryRows;
import static org.assertj.core.api.Assertions.assertThat;

import dev.skipline.benchmark.fault.DelayProxy;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Changes through {@code broker-1} and queries through {@code broker-2}, whose link to the catalog
 * is delayed or cut. In SQL, {@code @} stands for a name that is unique to the test.
 */
class OptimisticReadTest {
  private static final String SUM_SQL = "SELECT sum(n) FROM @";
  private static final AtomicInteger NEXT_NAME_NUMBER = new AtomicInteger();

  private static PortBlock ports;
  private static DelayProxy catalogLink;
  private static TestCluster cluster;
  private static Connection writer;
  private static Connection reader;

  private final String name = "numbers_" + NEXT_NAME_NUMBER.incrementAndGet();

  @BeforeAll
  static void startCluster() throws Exception {
    ports = PortBlock.reserve();
    int catalogPort = ports.getFirstPort();
    int proxyPort = catalogPort + 1;
    catalogLink = new DelayProxy(proxyPort, catalogPort);
    cluster =
        TestCluster.startWithSingleMember(
            1,
            2,
            List.of(StartupOptions.C1_ONLY),
            List.of(
                "--catalog=127.0.0.1:" + catalogPort,
                "catalog-1:--port=" + catalogPort,
                "catalog-1:--advertised-port=" + proxyPort,
                "catalog-1:--catalog=127.0.0.1:" + proxyPort,
                "broker-2:--catalog=127.0.0.1:" + proxyPort));
    writer = cluster.connect("broker-1");
    executeSql(writer, "CREATE USER analyst PASSWORD 'analyst-password'");
    reader = cluster.connect("broker-2", Map.of("user", "analyst", "password", "analyst-password"));
    catalogLink.setRoundTripTime(Duration.ofMillis(60));
  }

  @AfterAll
  static void stopCluster() throws Exception {
    reader.close();
    writer.close();
    cluster.close();
    catalogLink.close();
    ports.close();
  }

  @BeforeEach
  void createTable() throws Exception {
    changeData(
        """
        CREATE TABLE @ (n int); INSERT INTO @ VALUES (1), (2);
        CREATE VIEW @_view AS SELECT 7 AS n; GRANT SELECT ON @, @_view TO analyst
        """);
    // Brings the cached state up to date, and outlasts the backoff after that change.
    assertThat(readOutcome(SUM_SQL)).isEqualTo("3");
    Thread.sleep(300);
  }

  @AfterEach
  void resumeCatalogLink() {
    catalogLink.resumeDelivery();
  }

  /** The erasure is last, since the reader's broker later reports it, which starts a backoff. */
  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      quoteCharacter = '"',
      textBlock =
          """
          INSERT INTO @ VALUES (4);                        SELECT sum(n) FROM @;         7
          DELETE FROM @ WHERE n = 1;                       SELECT sum(n) FROM @;         2
          DELETE FROM @ WHERE n = 1;                       SELECT 4 / (n - 1) FROM @;    4
          TRUNCATE @;                                      SELECT count(*) FROM @;       0
          REVOKE SELECT ON @ FROM analyst;                 SELECT sum(n) FROM @;         42501
          DROP TABLE @;                                    SELECT sum(n) FROM @;         42P01
          ALTER TABLE @ RENAME TO @_new;                   SELECT sum(n) FROM @;         42P01
          ALTER TABLE @ RENAME TO @_new;                   SELECT sum(n) FROM @_new;     3
          ALTER TABLE @ RENAME COLUMN n TO m;              SELECT sum(n) FROM @;         42703
          ALTER TABLE @ ADD COLUMN m int;                  SELECT * FROM @ WHERE n = 1;  1|null
          CREATE OR REPLACE VIEW @_view AS SELECT 8 AS n;  SELECT n FROM @_view;         8
          DELETE FROM @ WHERE n = 2 WITH PURGE;            SELECT n FROM @;              1
          """)
  void nextStatementSeesAcknowledgedChange(String change, String query, String expected)
      throws Exception {
    var _ = readOutcome(query);
    catalogLink.pauseDelivery();
    changeData(change);
    CompletableFuture<String> outcome = startQuery(query);
    Thread.sleep(100);
    assertThat(outcome).isNotDone();
    catalogLink.resumeDelivery();
    assertThat(outcome.join()).isEqualTo(expected);
  }

  @Test
  void loadVersionFollowsCommitsToOtherTables() throws Exception {
    // The purge of an earlier test's erasure takes a load version.
    cluster.waitUntilResult("SELECT count(*) FROM system.erasures WHERE state <> 'complete'", "0");
    changeData("CREATE TABLE @_other AS SELECT 1 AS n");
    assertThat(readOutcome("SELECT max(load_version()) FROM @"))
        .isEqualTo(queryRows(writer, "SELECT load_version()").getFirst());
  }

  @Test
  void brokerWithoutCatalogAnswersNothing() throws Exception {
    executeSql(reader, "SET statement_timeout = 1200");
    catalogLink.pauseDelivery();
    try {
      // The first one starts on the cached state, which has its result.
      assertThat(readOutcome(SUM_SQL)).isEqualTo("57014");
      assertThat(readOutcome("SELECT missing FROM @")).isEqualTo("57014");
    } finally {
      executeSql(reader, "RESET statement_timeout");
    }
    catalogLink.resumeDelivery();
    assertThat(readOutcome(SUM_SQL)).isEqualTo("3");
  }

  @Test
  void scanOverlapsCatalogRead() throws Exception {
    AtomicInteger nextLiteral = new AtomicInteger();
    waitUntil(
        "a scan runs during the catalog read",
        () -> {
          assertThat(readOutcome(SUM_SQL + " WHERE n % 1000 < " + nextLiteral.addAndGet(3)))
              .isEqualTo("3");
          return readOutcome(
                  """
                  SELECT count(*) > 0 FROM system.queries
                  WHERE query LIKE 'SELECT sum(n) FROM @ WHERE%' AND nodes_contacted > 0
                    AND catalog_read_ms > elapsed_catalog_ms + elapsed_node_run_ms + elapsed_network_ms
                  """)
              .equals("t");
        });
  }

  private void changeData(String sql) throws SQLException {
    executeSql(writer, sql.replace("@", name));
  }

  private CompletableFuture<String> startQuery(String sql) {
    return CompletableFuture.supplyAsync(() -> readOutcome(sql), Thread::startVirtualThread);
  }

  /** Returns the rows, or else the SQLSTATE. */
  private String readOutcome(String sql) {
    try {
      return String.join(",", queryRows(reader, sql.replace("@", name)));
    } catch (SQLException failure) {
      return failure.getSQLState();
    }
  }
}
