package dev.skipline.integration.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import dev.skipline.integration.TestCluster;
import dev.skipline.server.node.Role;
import java.sql.SQLException;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/** Compares the figures of {@code system.queries} with the CPU time of the processes. */
class StatementUsageTest {
  /** So many that a self-join runs on the storage nodes. */
  private static final int ROW_COUNT = 1_200_000;

  private static final long MIN_CPU_MILLIS = 4000;

  /** Covers the rounding of {@code /proc}, which counts in ticks of 10 ms. */
  private static final long CLOCK_ERROR_MILLIS = 200;

  private static TestCluster cluster;

  @BeforeAll
  static void loadTable() throws Exception {
    cluster = SharedCluster.getCluster();
    cluster.executeSql(
        "CREATE TABLE usage_rows (day date, k int, v bigint) WITH (time_column = 'day')");
    cluster.copyCsv(
        "usage_rows",
        IntStream.range(0, ROW_COUNT)
            .mapToObj(row -> "2026-01-" + (10 + row % 20) + "," + row % 19 + "," + row + "\n")
            .collect(Collectors.joining()));
  }

  @AfterAll
  static void dropTable() throws Exception {
    cluster.executeSql("DROP TABLE usage_rows");
  }

  @Test
  void canceledScanShowsItsUsage() throws Exception {
    checkCanceledStatement(
        "SELECT count(*) FROM usage_rows WHERE md5(repeat(v::text, 2000)) > md5(k::text)",
        Role.STORAGE,
        "rows_read > 0");
  }

  /** No task of this join ends before the timeout, so only periodic reports show its CPU time. */
  @Test
  void canceledJoinShowsItsUsage() throws Exception {
    checkCanceledStatement(
        "SELECT count(*) FROM usage_rows a JOIN usage_rows b ON a.k = b.k AND md5((a.v + b.v)::text) > md5(a.k::text)",
        Role.STORAGE,
        "rows_read = " + 2 * ROW_COUNT);
  }

  @Test
  void canceledWorkOfTheBrokerShowsItsUsage() throws Exception {
    checkCanceledStatement(SharedCluster.SLOW_QUERY + " WHERE a.id >= 0", Role.BROKER, "true");
  }

  @Test
  void sharedExecutionCountsOnce() throws Exception {
    String sql = "SELECT count(*) FROM usage_rows WHERE md5(repeat(v::text, 50)) > md5(k::text)";
    String rows = selectHistory(sql);
    long startMillis = sumProcessMillis(Role.STORAGE);
    var first = CompletableFuture.supplyAsync(() -> findSqlState(sql));
    cluster.waitUntilResult("SELECT count(*)" + rows + " AND rows_read > 0", "1");
    assertThat(findSqlState(sql)).isEqualTo("00000");
    assertThat(first.join()).isEqualTo("00000");

    assertThat(cluster.queryRows("SELECT rows_read" + rows + " ORDER BY start_time"))
        .containsExactly(Integer.toString(ROW_COUNT), "0");
    assertThat(queryNumber("SELECT round(sum(storage_cpu_ms))" + rows))
        .isBetween(1L, sumProcessMillis(Role.STORAGE) - startMillis + CLOCK_ERROR_MILLIS);
  }

  /** Cancels {@code sql} once the nodes of {@code role} have reported {@link #MIN_CPU_MILLIS}. */
  private static void checkCanceledStatement(String sql, Role role, String expectedReads)
      throws Exception {
    String cpuColumn = role == Role.STORAGE ? "storage_cpu_ms" : "broker_cpu_ms";
    String rows = selectHistory(sql);
    String selectUsage =
        "SELECT state, %s > %d, %s%s".formatted(cpuColumn, MIN_CPU_MILLIS, expectedReads, rows);
    long startMillis = sumProcessMillis(role);
    var sqlState = CompletableFuture.supplyAsync(() -> findSqlState(sql));
    try {
      cluster.waitUntilResult(selectUsage, "running|t|t");
    } finally {
      cluster.queryRows("SELECT pg_cancel_backend(pid)" + rows);
    }

    assertThat(sqlState.join()).isEqualTo("57014");
    cluster.waitUntilResult(selectUsage, "failed|t|t");
    assertThat(queryNumber("SELECT round(" + cpuColumn + ")" + rows))
        .isLessThanOrEqualTo(sumProcessMillis(role) - startMillis + CLOCK_ERROR_MILLIS);
  }

  private static String selectHistory(String sql) {
    return " FROM system.queries WHERE query = '" + sql + "'";
  }

  private static String findSqlState(String sql) {
    SQLException failure = catchThrowableOfType(SQLException.class, () -> cluster.executeSql(sql));
    return failure == null ? "00000" : failure.getSQLState();
  }

  private static long queryNumber(String sql) throws Exception {
    return Long.parseLong(cluster.queryRows(sql).getFirst());
  }

  private static long sumProcessMillis(Role role) throws Exception {
    var local = cluster.getLocalCluster();
    long millis = 0;
    for (String nodeId : cluster.listNodeIds(role)) {
      ProcessHandle process = local.findProcess(local.getNode(nodeId)).orElseThrow();
      millis += process.info().totalCpuDuration().orElseThrow().toMillis();
    }
    return millis;
  }
}
