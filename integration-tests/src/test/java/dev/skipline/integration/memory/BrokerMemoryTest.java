package dev.skipline.integration.memory;

import static dev.skipline.integration.TestCluster.executeSql;
import static dev.skipline.integration.TestCluster.queryRows;
import static dev.skipline.integration.memory.SmallHeapCluster.ROW_COUNT;
import static dev.skipline.integration.memory.SmallHeapCluster.getProcessId;
import static dev.skipline.integration.memory.SmallHeapCluster.joinItems;
import static dev.skipline.integration.memory.SmallHeapCluster.openPortal;
import static dev.skipline.integration.memory.SmallHeapCluster.startCopyOut;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import dev.skipline.integration.ExpectedFailure;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.postgresql.copy.CopyIn;
import org.postgresql.copy.CopyOut;

/** Large but ordinary statements, and clients that stop reading, on 1 GB heaps. */
@Execution(ExecutionMode.SAME_THREAD)
class BrokerMemoryTest {
  private static final int WIDE_ROW_COUNT = 70_000;
  private static final String SUCCESS = "00000";

  /** Holds about 90 MB once it is sorted. A top-N sort does not spill. */
  private static final String SORTED_QUERY =
      "SELECT g, repeat('x', 900) || g FROM generate_series(1, 100000) g ORDER BY g DESC LIMIT 100000";

  private static SmallHeapCluster cluster;
  private final List<Connection> connections = new ArrayList<>();

  @BeforeAll
  static void startCluster() throws Exception {
    cluster = new SmallHeapCluster();
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  @AfterEach
  void checkCluster() throws Exception {
    for (Connection connection : connections) {
      connection.abort(Runnable::run);
    }
    cluster.assertNodesHealthy();
    cluster.waitUntilReservedBelow(1 << 20);
  }

  private Connection connect() throws Exception {
    connections.add(cluster.nodes.connect());
    return connections.getLast();
  }

  @Test
  void caseWithManyBranchesSucceedsOnStorageNodesAndBroker() throws Exception {
    for (String result :
        List.of("%d", "id %% 1 + %d", "length(left(id::text, 0) || %d) * 0 + %<d")) {
      String sum =
          "sum(CASE %s ELSE 0 END)"
              .formatted(
                  joinItems(
                      1500, " ", i -> "WHEN id = " + 40 * i + " THEN " + result.formatted(i)));
      for (String input :
          List.of(
              "numbers WHERE id < 70000",
              "(SELECT id, row_number() OVER () n FROM numbers WHERE id < 70000) t WHERE n > 0")) {
        assertThat(cluster.nodes.queryRows("SELECT " + sum + " FROM " + input))
            .containsExactly(String.valueOf(1499 * 1500 / 2));
      }
    }
  }

  @Test
  void functionsOfLongTextSucceed() throws Exception {
    assertThat(
            cluster.nodes.queryRows(
                "SELECT sum(length(upper(repeat(label, 3000)))) / 3000 = sum(length(label)) FROM numbers WHERE id < 20000"))
        .containsExactly("t");
    CopyOut copy =
        startCopyOut(connect(), "SELECT repeat('x', 200000) || g FROM generate_series(1, 2000) g");
    int rowCount = 0;
    for (byte[] line = copy.readFromCopy(); line != null; line = copy.readFromCopy()) {
      assertThat(new String(line, 200_000, line.length - 200_000, UTF_8))
          .isEqualTo(++rowCount + "\n");
    }
    assertThat(rowCount).isEqualTo(2000);
  }

  @Test
  void subqueryOfAMillionTextsFiltersSeveralSegments() throws Exception {
    cluster.nodes.executeSql("CREATE TABLE accounts (name text)");
    for (int load = 0; load < 3; load++) {
      cluster.loadRows("accounts", 2000, row -> "key-" + (1_000_000_000_000_000L + row));
    }
    for (String operand : List.of("name", "lower(name)")) {
      assertThat(
              cluster.nodes.queryRows(
                  "SELECT count(*) FROM accounts WHERE "
                      + operand
                      + " IN (SELECT 'key-' || (1000000000000000 + 2 * g) FROM generate_series(0, 999999) g)"))
          .containsExactly("3000");
    }
  }

  @Test
  void unionOfMixedScalesFitsTheStatementLimit() throws Exception {
    assertThat(
            cluster.nodes.queryRows(
                "SELECT count(*) FROM (SELECT (g * 0.25)::numeric(12, 2) FROM generate_series(1, 1000000) g UNION SELECT g FROM generate_series(1, 1150000) g) t"))
        .containsExactly("1900000");
  }

  @Test
  void firstAndLastValueSpillALargePartition() throws Exception {
    assertThat(
            cluster.nodes.queryRows(
                "SELECT max(f), min(l), count(*) FROM (SELECT first_value(g) OVER (ORDER BY g) f, last_value(g) OVER (ORDER BY g ROWS BETWEEN CURRENT ROW AND UNBOUNDED FOLLOWING) l FROM (SELECT 12 * id + n AS g FROM numbers, generate_series(1, 12) n) s) t"))
        .containsExactly("1|6000000|6000000");
  }

  @Test
  void dateTemplateCountsTowardTheStatementLimit() {
    assertThatThrownBy(() ->
            cluster.nodes.queryRows(
                "SELECT length(to_char(now(), replace(repeat('q', 300000), 'q', repeat('x', 100))))"))
        .hasMessageContaining("memory limit");
  }

  @Test
  void correlatedSubqueryReleasesThePlanOfEachCall() throws Exception {
    assertThat(
            cluster.nodes.queryRows(
                "SELECT sum((SELECT length(repeat('x', 100000 + g)))) FROM generate_series(1, 2000) g"))
        .containsExactly("202001000");
  }

  @Test
  void stalledReadersOfWideRowsAllFinish() throws Exception {
    cluster.createWideTable("wide", 250, WIDE_ROW_COUNT);
    List<Callable<BitSet>> readers = new ArrayList<>();
    for (int client = 0; client < 15; client++) {
      CopyOut copy = startCopyOut(connect(), "SELECT * FROM wide");
      readers.add(() -> readRowNumbers(copy, 250));
    }
    Thread.sleep(2000);
    assertThat(cluster.nodes.queryRows("SELECT count(*) FROM wide WHERE c0 % 2 = 0"))
        .containsExactly(String.valueOf(WIDE_ROW_COUNT / 2));
    try (ExecutorService clients = Executors.newVirtualThreadPerTaskExecutor()) {
      for (Future<BitSet> rows : clients.invokeAll(readers)) {
        assertThat(rows.get().nextClearBit(0)).isEqualTo(WIDE_ROW_COUNT);
      }
    }
  }

  @Test
  void copyOfWidestTableSucceeds() throws Exception {
    cluster.createWideTable("widest", 1600, 30_000);
    assertThat(readRowNumbers(startCopyOut(connect(), "TABLE widest"), 1600).nextClearBit(0))
        .isEqualTo(30_000);
    assertThat(
            cluster.nodes.queryRows(
                "SELECT chunks_read = chunks_total FROM system.queries WHERE query LIKE 'COPY (TABLE widest%'"))
        .containsExactly("t");
  }

  private static BitSet readRowNumbers(CopyOut copy, int columnCount) throws SQLException {
    BitSet rows = new BitSet();
    int lineCount = 0;
    for (byte[] line = copy.readFromCopy(); line != null; line = copy.readFromCopy()) {
      rows.set(Integer.parseInt(new String(line, 0, line.length - 2 * columnCount + 1, UTF_8)));
      lineCount++;
    }
    assertThat(rows.cardinality()).isEqualTo(lineCount);
    return rows;
  }

  @Test
  void fullPoolFailsIdleResultsInsteadOfNewQueries() throws Exception {
    List<ResultSet> results = new ArrayList<>();
    for (int client = 0; client < 9; client++) {
      results.add(openPortal(connect(), SORTED_QUERY, 1));
      Thread.sleep(600);
    }
    assertThat(
            cluster.nodes.queryRows(
                "SELECT max(n) FROM (SELECT rank() OVER (ORDER BY label) n FROM numbers) t"))
        .containsExactly(String.valueOf(ROW_COUNT));
    List<String> outcomes = new ArrayList<>();
    for (ResultSet result : results) {
      try {
        result.setFetchSize(10_000);
        outcomes.add(countRows(result) + " rows");
      } catch (SQLException failure) {
        assertThat(failure.getMessage()).contains("was waiting for its client");
        outcomes.add(failure.getSQLState());
      }
    }
    assertThat(outcomes).containsOnly("100000 rows", "53000");
  }

  private static int countRows(ResultSet result) throws SQLException {
    int rowCount = 0;
    while (result.next()) {
      rowCount++;
    }
    return rowCount;
  }

  @Test
  void cancelAndTimeoutReleaseIdleResults() throws Exception {
    Connection suspended = connect();
    ResultSet result = openPortal(suspended, SORTED_QUERY, 1);
    Connection blocked = connect();
    CopyOut copy = startCopyOut(blocked, SORTED_QUERY);
    copy.readFromCopy();
    cluster.nodes.executeSql("CREATE WORKLOAD GROUP timed WITH (max_statement_timeout = '5s')");
    cluster.nodes.executeSql("CREATE USER timed PASSWORD 'secret' SUPERUSER WORKLOAD GROUP timed");
    Connection timed =
        cluster.nodes.connect("broker-1", Map.of("user", "timed", "password", "secret"));
    connections.add(timed);
    // The session's timeout stops while the portal is suspended, but that of its group does not.
    executeSql(timed, "SET statement_timeout = '1min'");
    ResultSet timedResult = openPortal(timed, SORTED_QUERY, 1);
    assertThat(cluster.readReservedBytes()).isGreaterThan(200 << 20);
    for (Connection target : List.of(suspended, blocked)) {
      cluster.nodes.executeSql("SELECT pg_cancel_backend(" + getProcessId(target) + ")");
    }
    cluster.waitUntilReservedBelow(30 << 20);
    assertThat(
            cluster.nodes.queryRows("SELECT count(*) FROM system.queries WHERE state = 'running'"))
        .containsExactly("1");
    assertFails(() -> countRows(result), "57014");
    assertFails(() -> countRows(timedResult), "57014");
    assertFails(
        () -> {
          while (copy.readFromCopy() != null) {}
        },
        "57014");
    assertThat(queryRows(blocked, "SELECT 1")).containsExactly("1");
  }

  @Test
  void statementOverItsOwnLimitIsNotRetryable() {
    for (String sql :
        List.of(
            // None of these can spill: each needs one value or one row in memory.
            "SELECT ARRAY(SELECT g FROM generate_series(1, 100000000) g)",
            "SELECT string_agg(repeat('x', 1000000), '') OVER () FROM generate_series(1, 5000)",
            "SELECT " + joinItems(1500, ", ", i -> "repeat('x', 1000000 - " + i + ")"))) {
      assertFails(() -> cluster.nodes.executeSql(sql), "53200");
    }
  }

  @Test
  void concurrentDeletesOfLongTextEndNoNode() throws Exception {
    cluster.nodes.executeSql(
        """
        CREATE TABLE notes WITH (time_column = 'day') AS
        SELECT date '2026-05-01' + g % 4 AS day, 'note-' || 1000 + g AS body FROM generate_series(1, 240) g
        """);
    assertThat(
            runConcurrently(
                32, "DELETE FROM notes WHERE length(reverse(repeat(body, 100000))) = 0"))
        .isSubsetOf(SUCCESS, "53000");
    assertThat(cluster.nodes.queryRows("SELECT count(*) FROM notes")).containsExactly("240");
  }

  @Test
  void viewOfLongTextGetsEveryRowOfConcurrentLoads() throws Exception {
    cluster.nodes.executeSql("CREATE TABLE words (word text)");
    cluster.nodes.executeSql(
        "CREATE MATERIALIZED VIEW lengths AS SELECT sum(length(reverse(repeat(word, 100000)))) AS total FROM words");
    assertThat(
            runConcurrently(
                3, "INSERT INTO words SELECT 'word-' || 1000 + g FROM generate_series(1, 64) g"))
        .containsOnly(SUCCESS);
    assertThat(cluster.nodes.queryRows("SELECT total FROM lengths"))
        .containsExactly(String.valueOf(3 * 64 * 900_000L));
  }

  @Test
  void concurrentReadsOfALargeComputedTableEndNoNode() throws Exception {
    cluster.nodes.executeSql("CREATE SCHEMA metrics");
    String columns = joinItems(1600, ", ", i -> "c" + i + " int");
    cluster.nodes.executeSql(
        joinItems(160, "; ", i -> "CREATE TABLE metrics.t" + i + " (" + columns + ")"));
    String query = "SELECT count(*) FROM information_schema.columns WHERE table_schema = 'metrics'";
    assertThat(runConcurrently(32, query)).isSubsetOf(SUCCESS, "53000");
    assertThat(cluster.nodes.queryRows(query)).containsExactly("256000");
    cluster.nodes.executeSql("DROP SCHEMA metrics CASCADE");
  }

  @Test
  void bufferedInsertRowsAreChargedUntilTheirTransactionEnds() throws Exception {
    cluster.nodes.executeSql("CREATE TABLE buffered (body text)");
    for (String end : List.of("COMMIT", "ROLLBACK")) {
      List<Connection> sessions = List.of(connect(), connect(), connect(), connect());
      for (Connection session : sessions) {
        executeSql(session, "BEGIN");
        executeSql(
            session, "INSERT INTO buffered SELECT repeat('b', 994) FROM generate_series(1, 900)");
      }
      assertThat(cluster.readReservedBytes()).isGreaterThan(4 * 900_000);
      for (Connection session : sessions) {
        executeSql(session, end);
      }
      cluster.waitUntilReservedBelow(1 << 20);
    }
  }

  @Test
  @ExpectedFailure("V11")
  void transactionInsertsJustUnderOneMebibyteIntoManyTables() throws Exception {
    Connection session = connect();
    executeSql(session, "BEGIN");
    for (int index = 0; index < 200; index++) {
      executeSql(session, "CREATE TABLE many_" + index + " (body text)");
    }
    String state = SUCCESS;
    try {
      for (int index = 0; index < 200; index++) {
        executeSql(
            session,
            "INSERT INTO many_" + index + " SELECT repeat('b', 994) FROM generate_series(1, 900)");
      }
    } catch (SQLException failure) {
      if (!"53200".equals(failure.getSQLState())) {
        throw failure;
      }
      state = failure.getSQLState();
    }
    assertThat(state).isEqualTo(SUCCESS);
  }

  @Test
  void unfinishedCopyRowIsCharged() throws Exception {
    cluster.nodes.executeSql("CREATE TABLE unfinished (body text)");
    CopyIn copy = SmallHeapCluster.startCopyIn(connect(), "unfinished");
    byte[] fragment = "u".repeat(100_000).getBytes(UTF_8);
    for (int index = 0; index < 120; index++) {
      copy.writeToCopy(fragment, 0, fragment.length);
    }
    copy.flushCopy();
    long deadlineNanos = System.nanoTime() + Duration.ofSeconds(30).toNanos();
    while (cluster.readReservedBytes() < 12_000_000 && System.nanoTime() < deadlineNanos) {
      Thread.sleep(50);
    }
    assertThat(cluster.readReservedBytes()).isGreaterThanOrEqualTo(12_000_000);
    assertThat(copy.endCopy()).isEqualTo(1);
  }

  @Test
  void stagedAndTemporaryDefinitionsAreCharged() throws Exception {
    String columns = joinItems(1600, ", ", i -> "c".repeat(250) + i + " int");
    Connection session = connect();
    for (String kind : List.of("", "TEMPORARY")) {
      executeSql(session, "BEGIN");
      for (int table = 0; table < 8; table++) {
        executeSql(session, "CREATE %s TABLE staged%d (%s)".formatted(kind, table, columns));
      }
      executeSql(session, kind.isEmpty() ? "SELECT 1" : "COMMIT");
      assertThat(cluster.readReservedBytes()).isGreaterThan(8 * 1600 * 250);
      executeSql(session, kind.isEmpty() ? "ROLLBACK" : "DISCARD TEMP");
      cluster.waitUntilReservedBelow(1 << 20);
    }
  }

  /** Returns the SQLSTATE of {@code sql} in each of {@code clientCount} sessions. */
  private List<String> runConcurrently(int clientCount, String sql) throws Exception {
    List<Callable<String>> clients = new ArrayList<>();
    for (int client = 0; client < clientCount; client++) {
      Connection connection = connect();
      clients.add(() -> {
        try {
          executeSql(connection, sql);
          return SUCCESS;
        } catch (SQLException failure) {
          return failure.getSQLState();
        } finally {
          connection.close();
        }
      });
    }
    List<String> states = new ArrayList<>();
    try (ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
      for (Future<String> state : threads.invokeAll(clients)) {
        states.add(state.get());
      }
    }
    return states;
  }

  private static void assertFails(ThrowingCallable action, String sqlState) {
    SQLException failure = catchThrowableOfType(SQLException.class, action);
    assertThat((Throwable) failure).isNotNull();
    assertThat(failure.getSQLState()).as(failure.getMessage()).isEqualTo(sqlState);
  }
}
