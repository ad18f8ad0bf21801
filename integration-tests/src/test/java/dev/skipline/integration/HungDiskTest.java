package dev.skipline.integration;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowableOfType;
import static org.junit.jupiter.api.Assertions.assertTimeoutPreemptively;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.postgresql.PGConnection;

/** Writes while the disk of a storage node hangs and its process still answers. */
class HungDiskTest {
  /** Below two timeouts of an upload, and the time after which a hung drive becomes read-only. */
  private static final Duration WRITE_TIMEOUT = Duration.ofSeconds(110);

  @Test
  void loadsAndRewritesContinueOnTheOtherNodes() throws Exception {
    try (TestCluster cluster = TestCluster.start(4, 1)) {
      SyncFaults syncFaults = new SyncFaults(cluster);
      StorageFaults faults = new StorageFaults(cluster);
      syncFaults.restartWithLibrary("storage-1");
      cluster.executeSql("CREATE TABLE t (day date, v integer) WITH (time_column = 'day')");
      faults.waitUntilHealed();
      // With eight days, nearly every write places a file on each node.
      String csv =
          StorageFaults.generateCsv(40_000, row -> "2026-01-0" + (1 + row % 8) + "," + row);

      syncFaults.beginStall("storage-1");
      assertTimeoutPreemptively(WRITE_TIMEOUT, () -> cluster.copyCsv("t", csv));
      StorageFaults.waitUntil(
          "the node is not ready", () -> faults.fetchReadinessStatus("storage-1") == 503);
      syncFaults.endStall("storage-1");
      StorageFaults.waitUntil(
          "the node is ready", () -> faults.fetchReadinessStatus("storage-1") == 200);
      cluster.copyCsv("t", csv);

      syncFaults.beginStall("storage-1");
      assertTimeoutPreemptively(
          WRITE_TIMEOUT, () -> cluster.executeSql("CREATE INDEX by_v ON t (v)"));

      assertThat(faults.queryUncached("SELECT count(*) FROM t WHERE v = 7")).isEqualTo("2");
      assertThat(faults.queryUncached("SELECT count(*), sum(v % 2) FROM t"))
          .isEqualTo("80000|40000");

      syncFaults.endStall("storage-1");
      StorageFaults.waitUntil(
          "the node is ready", () -> faults.fetchReadinessStatus("storage-1") == 200);
      try (var _ = syncFaults.stallReads("storage-1")) {
        assertTimeoutPreemptively(
            WRITE_TIMEOUT,
            () -> {
              // A build reads from a random subset of the nodes.
              do {
                cluster.executeSql("DROP INDEX by_v");
                cluster.executeSql("CREATE INDEX by_v ON t (v)");
              } while (!syncFaults.hasBlockedRead("storage-1"));
              cluster.copyCsv("t", csv);
            });
      }
      assertThat(faults.queryUncached("SELECT count(*) FROM t WHERE v = 7")).isEqualTo("3");
    }
  }

  @Test
  void timeoutEndsParquetCopyOnHungBrokerDisk() throws Exception {
    assertThat(copyParquetOnHungBrokerDisk("15s").sqlState()).isEqualTo("57014");
  }

  @Test
  void brokerWithHungDiskIsNotReady() throws Exception {
    assertThat(copyParquetOnHungBrokerDisk("5s").readinessStatus()).isEqualTo(503);
  }

  @Test
  void timeoutEndsQueryThatSpillsToHungBrokerDisk() throws Exception {
    String sql =
        "SELECT max(r) FROM (SELECT row_number() OVER (ORDER BY n % 1000, n) AS r FROM generate_series(1, 300000) n) t";
    try (TestCluster cluster =
        TestCluster.start(1, 1, "broker:-Dskipline.maxOperatorBytes=100000")) {
      SyncFaults syncFaults = new SyncFaults(cluster);
      syncFaults.restartWithLibrary("broker-1");
      assertThat(cluster.queryRows(sql)).containsExactly("300000");
      syncFaults.beginStall("broker-1");
      assertTimeoutPreemptively(
          Duration.ofSeconds(25),
          () ->
              assertThatThrownBy(() -> cluster.executeSql("SET statement_timeout = '3s'; " + sql))
                  .hasFieldOrPropertyWithValue("SQLState", "57014"));
      syncFaults.endStall("broker-1");
      assertThat(cluster.queryRows(sql)).containsExactly("300000");
    }
  }

  /** The error of a COPY, and the broker's HTTP readiness status while its disk still hangs. */
  private record CopyOutcome(String sqlState, int readinessStatus) {}

  private static CopyOutcome copyParquetOnHungBrokerDisk(String statementTimeout) throws Exception {
    try (TestCluster cluster = TestCluster.start(1, 1)) {
      SyncFaults syncFaults = new SyncFaults(cluster);
      syncFaults.restartWithLibrary("broker-1");
      cluster.executeSql("CREATE TABLE t (v integer)");
      try (Connection connection = cluster.connect();
          var executor = Executors.newSingleThreadExecutor()) {
        var copier = connection.unwrap(PGConnection.class).getCopyAPI();
        var content = new ByteArrayOutputStream();
        copier.copyOut("COPY (SELECT 1 AS v) TO STDOUT (FORMAT parquet)", content);
        TestCluster.executeSql(connection, "SET statement_timeout = '" + statementTimeout + "'");
        syncFaults.beginStall("broker-1");
        var failure =
            executor.submit(() ->
                catchThrowableOfType(
                    SQLException.class,
                    () ->
                        copier.copyIn(
                            "COPY t FROM STDIN (FORMAT parquet)",
                            new ByteArrayInputStream(content.toByteArray()))));
        try {
          return new CopyOutcome(
              failure.get(25, TimeUnit.SECONDS).getSQLState(),
              new StorageFaults(cluster).fetchReadinessStatus("broker-1"));
        } finally {
          syncFaults.endStall("broker-1");
        }
      }
    }
  }
}
