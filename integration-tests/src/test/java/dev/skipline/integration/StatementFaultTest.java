package dev.skipline.integration;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.skipline.server.node.Role;
import java.io.IOException;
import java.io.StringReader;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.postgresql.PGConnection;

/**
 * Crosses every kind of statement that does work with every kind of interruption. A success must
 * have its whole effect, and an error none. {@code -Dseed=N} selects other delays and nodes.
 */
@Execution(ExecutionMode.SAME_THREAD)
class StatementFaultTest {
  private static final int SESSION_COUNT = 16;
  private static final int ROWS_PER_HOUR = 4000;
  private static final String SUCCESS = "success";
  private static final String CONNECTION_FAILURE = "08006";

  /** The nested hashes of a condition. Each costs about a CPU second for the rows of an hour. */
  private static final int SHORT_WORK = 1;

  private static final int ENDLESS_WORK = 90;

  private static final Random RANDOM = new Random(Integer.getInteger("seed", 0));
  private static final AtomicInteger NEXT_TABLE_NUMBER = new AtomicInteger();

  private static TestCluster cluster;
  private static SyncFaults diskFaults;

  /**
   * In SQL, {@code @} is the table, {@code #} the session's hour, and {@code ?} a true condition.
   */
  enum Kind {
    SELECT(
        "SELECT 1 / (count(*) = 4000)::int FROM @ WHERE hour = # AND ?",
        "SELECT count(*) FROM @ WHERE hour = #",
        "4000",
        "4000"),
    INSERT_SELECT(
        "INSERT INTO @ SELECT ts, 100 + #, token FROM source WHERE hour = # AND ?",
        "SELECT count(*) FROM @ WHERE hour = 100 + #",
        "0",
        "4000"),
    CREATE_TABLE_AS(
        "CREATE TABLE @_# AS SELECT * FROM @ WHERE hour = # AND ?",
        "SELECT count(*) FROM @_#",
        "42P01",
        "4000"),
    DELETE(
        "DELETE FROM @ WHERE hour = # AND ?", "SELECT count(*) FROM @ WHERE hour = #", "4000", "0"),
    OVERWRITE(
        "COPY @ FROM STDIN (FORMAT csv, REPLACE_START '2027-01-05 #:00', REPLACE_END '2027-01-05 #:59')",
        "SELECT count(*) FROM @ WHERE hour = #",
        "4000",
        "1"),
    INDEX(
        "CREATE INDEX @_# ON @ (token)",
        "SELECT count(*) FROM pg_class WHERE relname = '@_#'",
        "0",
        "1"),
    ROLLUP(
        "CREATE MATERIALIZED VIEW @_# AS SELECT hour, count(*) FILTER (WHERE hour = # AND ?) AS n FROM @ GROUP BY 1",
        "SELECT sum(n) FROM @_#",
        "42P01",
        "4000");

    private final String sql;
    private final String effectSql;
    private final String resultBefore;
    private final String resultAfter;

    Kind(String sql, String effectSql, String resultBefore, String resultAfter) {
      this.sql = sql;
      this.effectSql = effectSql;
      this.resultBefore = resultBefore;
      this.resultAfter = resultAfter;
    }

    boolean hasCondition() {
      return sql.contains("?");
    }
  }

  private record Session(Kind kind, String table, int hour, Connection connection) {
    static Session open(Kind kind, String table, int hour) throws IOException, SQLException {
      return new Session(kind, table, hour, cluster.connect());
    }

    /** The future has {@link #SUCCESS} or the SQLSTATE. */
    CompletableFuture<String> startStatement(int work) {
      String sql =
          expandNames(kind.sql)
              .replace(
                  "?", "md5(repeat(".repeat(work) + "token" + ", 4000))".repeat(work) + " <> ''");
      return CompletableFuture.supplyAsync(() -> runStatement(sql), Thread::startVirtualThread);
    }

    private String runStatement(String sql) {
      try (connection) {
        if (kind == Kind.OVERWRITE) {
          connection
              .unwrap(PGConnection.class)
              .getCopyAPI()
              .copyIn(sql, new StringReader(expandNames("2027-01-05 #:30,#,new\n")));
        } else {
          TestCluster.executeSql(connection, sql);
        }
        return SUCCESS;
      } catch (SQLException failure) {
        // The driver has several states of class 08 for a connection that was closed.
        return failure.getSQLState().startsWith("08") ? CONNECTION_FAILURE : failure.getSQLState();
      } catch (IOException _) {
        return CONNECTION_FAILURE;
      }
    }

    void assertEffect(String outcome, List<String> allowedOutcomes) throws IOException {
      assertThat(outcome).as("%s on %s", kind, table).isIn(allowedOutcomes);
      List<String> expected =
          switch (outcome) {
            case SUCCESS -> List.of(kind.resultAfter);
            case CONNECTION_FAILURE, "40003" -> List.of(kind.resultBefore, kind.resultAfter);
            default -> List.of(kind.resultBefore);
          };
      assertThat(readEffect()).as("%s on %s after %s", kind, table, outcome).isIn(expected);
    }

    private String readEffect() throws IOException {
      try {
        return cluster.queryRows(expandNames(kind.effectSql)).getFirst();
      } catch (SQLException failure) {
        return failure.getSQLState();
      }
    }

    private String expandNames(String text) {
      return text.replace("@", table).replace("#", Integer.toString(hour));
    }
  }

  @BeforeAll
  static void startCluster() throws Exception {
    cluster = TestCluster.startWithSingleMember(4, 1);
    diskFaults = new SyncFaults(cluster);
    diskFaults.restartWithLibrary(cluster.listNodeIds(Role.STORAGE).toArray(String[]::new));
    waitUntilNodesAre("up");
    cluster.executeSql(
        """
        CREATE TABLE source AS
        SELECT TIMESTAMP '2027-01-05' + n %% 16 * INTERVAL '1 hour' AS ts, n %% 16 AS hour, md5(n::text) AS token
        FROM generate_series(1, %d) AS n\
        """
            .formatted(SESSION_COUNT * ROWS_PER_HOUR));
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  @AfterEach
  void assertThatNoProcessExited() throws Exception {
    for (var node : cluster.getLocalCluster().listNodes()) {
      assertThat(cluster.getLocalCluster().findProcess(node)).as(node.id()).isPresent();
    }
    waitUntilNodesAre("up");
  }

  @Test
  void timeoutStopsEveryStatement() throws Exception {
    List<Session> sessions = openSessions();
    for (Session session : sessions) {
      // The statements without a condition are short.
      int maxMillis = session.kind.hasCondition() ? 1000 : 30;
      TestCluster.executeSql(
          session.connection, "SET statement_timeout = " + RANDOM.nextInt(1, maxMillis));
    }
    List<String> outcomes = joinAll(startStatements(sessions, ENDLESS_WORK));
    waitUntilIdle();
    assertEffects(sessions, outcomes, SUCCESS, "57014", "40003");
    for (int index = 0; index < sessions.size(); index++) {
      if (sessions.get(index).kind.hasCondition()) {
        assertThat(outcomes.get(index)).as(sessions.get(index).kind.name()).isEqualTo("57014");
      }
    }
  }

  @Test
  void disconnectStopsEveryStatement() throws Exception {
    List<Session> sessions = openSessions();
    List<String> outcomes = new ArrayList<>();
    for (Session session : sessions) {
      CompletableFuture<String> outcome = session.startStatement(ENDLESS_WORK);
      Thread.sleep(RANDOM.nextInt(10, session.kind.hasCondition() ? 500 : 60));
      session.connection.abort(Runnable::run);
      outcomes.add(outcome.join());
    }
    waitUntilIdle();
    assertEffects(sessions, outcomes, SUCCESS, CONNECTION_FAILURE);
  }

  @ParameterizedTest
  @EnumSource
  void concurrentSessionsOnOneTableHaveTheirOwnEffects(Kind kind) throws Exception {
    String table = createTable();
    List<Session> sessions = new ArrayList<>();
    for (int hour = 0; hour < SESSION_COUNT; hour++) {
      sessions.add(Session.open(kind, table, hour));
    }
    List<String> outcomes = joinAll(startStatements(sessions, 0));
    assertThat(outcomes).contains(SUCCESS);
    assertEffects(sessions, outcomes, SUCCESS, "40001");
  }

  @Test
  void everyStatementSurvivesAKilledNode() throws Exception {
    List<Session> sessions = openSessions();
    String nodeId = chooseStorageNode();
    var outcomes = startStatements(sessions, SHORT_WORK);
    Thread.sleep(RANDOM.nextInt(100));
    cluster.killNodes(nodeId);
    try {
      assertEffects(sessions, joinAll(outcomes), SUCCESS);
    } finally {
      cluster.startNodes(nodeId);
      diskFaults.restartWithLibrary(nodeId);
    }
  }

  @Test
  void everyStatementSurvivesAPausedNode() throws Exception {
    List<Session> sessions = openSessions();
    String nodeId = chooseStorageNode();
    var outcomes = startStatements(sessions, SHORT_WORK);
    Thread.sleep(RANDOM.nextInt(100));
    cluster.pauseNode(nodeId);
    try {
      assertEffects(sessions, joinAll(outcomes), SUCCESS);
    } finally {
      cluster.resumeNode(nodeId);
    }
  }

  @Test
  void disksThatFillDuringAStatementFailOnlyWrites() throws Exception {
    List<Session> sessions = openSessions();
    var futures = startStatements(sessions, SHORT_WORK);
    List<String> outcomes;
    try (var _ = diskFaults.setFreeSpace(1 << 20)) {
      outcomes = joinAll(futures);
    }
    assertThat(outcomes.getFirst()).isEqualTo(SUCCESS);
    assertEffects(sessions, outcomes, SUCCESS, "53100");
  }

  /**
   * Returns a session of each kind, SELECT first, each alone on its table, so that none may get
   * 40001.
   */
  private static List<Session> openSessions() throws Exception {
    List<Session> sessions = new ArrayList<>();
    for (Kind kind : Kind.values()) {
      sessions.add(Session.open(kind, createTable(), RANDOM.nextInt(SESSION_COUNT)));
    }
    return sessions;
  }

  private static String createTable() throws Exception {
    String table = "target" + NEXT_TABLE_NUMBER.incrementAndGet();
    cluster.executeSql(
        "CREATE TABLE %1$s (ts timestamp, hour int, token text) WITH (time_column = 'ts'); INSERT INTO %1$s TABLE source"
            .formatted(table));
    return table;
  }

  private static List<CompletableFuture<String>> startStatements(List<Session> sessions, int work) {
    return sessions.stream().map(session -> session.startStatement(work)).toList();
  }

  private static List<String> joinAll(List<CompletableFuture<String>> outcomes) {
    return outcomes.stream().map(CompletableFuture::join).toList();
  }

  private static void assertEffects(
      List<Session> sessions, List<String> outcomes, String... allowedOutcomes) throws IOException {
    for (int index = 0; index < sessions.size(); index++) {
      sessions.get(index).assertEffect(outcomes.get(index), List.of(allowedOutcomes));
    }
  }

  private static String chooseStorageNode() {
    List<String> nodeIds = cluster.listNodeIds(Role.STORAGE);
    return nodeIds.get(RANDOM.nextInt(nodeIds.size()));
  }

  /** Work that was not stopped would keep a core busy for longer than this waits. */
  private static void waitUntilIdle() throws Exception {
    cluster.waitUntilResult("SELECT count(*) FROM system.queries WHERE state = 'running'", "1");
    await("the nodes use less than a third of a core")
        .atMost(Duration.ofSeconds(45))
        .until(() -> {
          Duration start = sumCpuTime();
          Thread.sleep(1000);
          return sumCpuTime().minus(start).toMillis() < 333;
        });
  }

  private static Duration sumCpuTime() throws IOException {
    Duration total = Duration.ZERO;
    for (var node : cluster.getLocalCluster().listNodes()) {
      ProcessHandle process = cluster.getLocalCluster().findProcess(node).orElseThrow();
      total = total.plus(process.info().totalCpuDuration().orElseThrow());
    }
    return total;
  }

  private static void waitUntilNodesAre(String state) throws Exception {
    cluster.waitUntilResult(
        "SELECT count(*) FROM system.nodes WHERE role = 'storage' AND state = '" + state + "'",
        "4");
  }
}
