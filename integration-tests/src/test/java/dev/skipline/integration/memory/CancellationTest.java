package dev.skipline.integration.memory;

import static dev.skipline.integration.TestCluster.executeSql;
import static dev.skipline.integration.TestCluster.queryRows;
import static dev.skipline.integration.memory.SmallHeapCluster.getProcessId;
import static dev.skipline.integration.memory.SmallHeapCluster.openPortal;
import static dev.skipline.integration.memory.SmallHeapCluster.startCopyIn;
import static dev.skipline.integration.memory.SmallHeapCluster.startCopyOut;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import dev.skipline.cli.local.LocalCluster;
import dev.skipline.server.node.Role;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.Phaser;
import java.util.concurrent.TimeUnit;
import java.util.function.DoublePredicate;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.FieldSource;
import org.postgresql.copy.CopyIn;
import org.postgresql.copy.CopyOut;

/** Statements stop soon after a timeout, cancel, termination or disconnect, in any phase. */
@Execution(ExecutionMode.SAME_THREAD)
class CancellationTest {
  private static final int TIMEOUT_MILLIS = Integer.getInteger("cancellation.timeoutMillis", 300);

  /** A second, and as much again for a busy machine. */
  private static final int MAX_DELAY_MILLIS = Integer.getInteger("cancellation.delayMillis", 2000);

  /** The clients that send each large statement at once. */
  private static final int CLIENT_COUNT = Integer.getInteger("cancellation.clientCount", 1);

  private static SmallHeapCluster cluster;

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
    cluster.assertNodesHealthy();
    cluster.waitUntilReservedBelow(1 << 20);
  }

  @ParameterizedTest
  @FieldSource("dev.skipline.integration.memory.LargeStatements#TEMPLATES")
  void largeStatementEndsSoonAfterItsTimeout(LargeStatements.Template template) throws Exception {
    String sql = template.buildLargest();
    Phaser loggedIn = new Phaser(CLIENT_COUNT);
    try (ExecutorService clients = Executors.newCachedThreadPool()) {
      Callable<Long> client = () -> measureStatementMillis(template, sql, loggedIn);
      long slowestMillis = 0;
      for (Future<Long> millis : clients.invokeAll(Collections.nCopies(CLIENT_COUNT, client))) {
        slowestMillis = Math.max(slowestMillis, millis.get());
      }
      assertThat(slowestMillis).as(template.name()).isLessThan(TIMEOUT_MILLIS + MAX_DELAY_MILLIS);
    }
  }

  private static long measureStatementMillis(
      LargeStatements.Template template, String sql, Phaser loggedIn) throws Exception {
    try (Connection connection = cluster.nodes.connect("broker-1", Map.of("socketTimeout", "20"))) {
      executeSql(connection, "SET statement_timeout = " + TIMEOUT_MILLIS);
      loggedIn.awaitAdvanceInterruptibly(loggedIn.arrive(), 1, TimeUnit.MINUTES);
      long startNanos = System.nanoTime();
      String outcome = "success";
      try {
        CopyOut copy = startCopyOut(connection, sql);
        while (copy.readFromCopy() != null) {}
      } catch (SQLException failure) {
        outcome = failure.getSQLState() + " " + failure.getMessage();
      }
      Duration elapsed = Duration.ofNanos(System.nanoTime() - startNanos);
      assertThat(outcome)
          .as(template.name())
          .matches(
              "(?s)success|(57014|53200|54...|22003%s) .*"
                  .formatted(CLIENT_COUNT > 1 ? "|53000" : ""));
      return elapsed.toMillis();
    }
  }

  @Test
  void timeoutEndsWaitForCatalog() throws Exception {
    List<String> memberIds = cluster.nodes.listNodeIds(Role.CATALOG);
    try (Connection connection = cluster.nodes.connect()) {
      executeSql(connection, "SET statement_timeout = 1000");
      try {
        for (String memberId : memberIds) {
          cluster.nodes.pauseNode(memberId);
        }
        assertThatThrownBy(() -> executeSql(connection, "SELECT count(*) FROM numbers"))
            .hasFieldOrPropertyWithValue("SQLState", "57014");
      } finally {
        for (String memberId : memberIds) {
          cluster.nodes.resumeNode(memberId);
        }
      }
    }
    cluster.nodes.waitUntilResult(
        "SELECT count(*) FROM system.nodes WHERE role = 'storage' AND state = 'up'", "2");
  }

  @Test
  void disconnectStopsConstantFolding() throws Exception {
    Connection connection = cluster.nodes.connect();
    int processId = getProcessId(connection);
    String sql = LargeStatements.FOLDED_PATTERNS.buildLargest();
    var _ = CompletableFuture.runAsync(() -> assertThatThrownBy(() -> executeSql(connection, sql)));
    cluster.nodes.waitUntilResult(countRunning(processId), "1");
    connection.abort(Runnable::run);
    assertStopsSoon(processId);
  }

  @Test
  void cancelStopsCopyWhoseClientSendsNothing() throws Exception {
    cluster.nodes.executeSql("CREATE TABLE pending (id int)");
    try (Connection connection = cluster.nodes.connect()) {
      CopyIn copy = startCopyIn(connection, "pending");
      copy.writeToCopy(new byte[] {'1', '\n'}, 0, 2);
      copy.flushCopy();
      cluster.nodes.executeSql("SELECT pg_cancel_backend(" + getProcessId(connection) + ")");
      assertStopsSoon(getProcessId(connection));
      assertThat(catchThrowableOfType(SQLException.class, copy::endCopy).getSQLState())
          .isEqualTo("57014");
      assertThat(queryRows(connection, "SELECT count(*) FROM pending")).containsExactly("0");
    }
  }

  @Test
  void terminationEndsIdleSuspendedAndBlockedSessions() throws Exception {
    String endless = "SELECT g FROM generate_series(1, 2000000000) g";
    try (Connection idle = cluster.nodes.connect();
        Connection suspended = cluster.nodes.connect();
        Connection blocked = cluster.nodes.connect();
        Connection running = cluster.nodes.connect()) {
      openPortal(suspended, endless, 1);
      startCopyOut(blocked, endless);
      CompletableFuture<SQLException> failure =
          CompletableFuture.supplyAsync(() ->
              catchThrowableOfType(
                  SQLException.class, () -> executeSql(running, "SELECT pg_sleep(100)")));
      cluster.nodes.waitUntilResult(countRunning(getProcessId(running)), "1");
      for (Connection target : List.of(idle, suspended, blocked, running)) {
        int processId = getProcessId(target);
        String terminate = "SELECT pg_terminate_backend(" + processId + ")";
        assertThat(cluster.nodes.queryRows(terminate)).containsExactly("t");
        assertStopsSoon(processId);
        cluster.nodes.waitUntilResult("SELECT pg_cancel_backend(" + processId + ")", "f");
      }
      assertThat(failure.get().getSQLState()).isEqualTo("57P01");
      assertThat(idle.isValid(10)).isFalse();
    }
  }

  @Test
  void onlyAdministratorsTerminateSessionsOfOtherUsers() throws Exception {
    cluster.nodes.executeSql("CREATE USER analyst PASSWORD 'a long password'");
    try (Connection admin = cluster.nodes.connect();
        Connection analyst =
            cluster.nodes.connect(
                "broker-1", Map.of("user", "analyst", "password", "a long password"))) {
      String terminate = "SELECT pg_terminate_backend(" + getProcessId(admin) + ")";
      assertThat(
              catchThrowableOfType(SQLException.class, () -> executeSql(analyst, terminate))
                  .getSQLState())
          .isEqualTo("42501");
      assertThat(queryRows(admin, "SELECT 1")).containsExactly("1");
    }
  }

  @Test
  void idleTimeoutAppliesOnlyWithinTransactions() throws Exception {
    try (Connection connection = cluster.nodes.connect()) {
      int processId = getProcessId(connection);
      executeSql(connection, "SET idle_in_transaction_session_timeout = '1s'");
      executeSql(connection, "BEGIN; SELECT pg_sleep(1.2); COMMIT");
      Thread.sleep(1200);
      openPortal(connection, "TABLE numbers", 1);
      cluster.nodes.waitUntilResult(
          "SELECT count(*) FROM system.queries WHERE sqlstate = '25P03' AND pid = " + processId,
          "1");
      assertThat(connection.isValid(10)).isFalse();
    }
  }

  @Test
  void canceledDeleteStopsOnStorageNodes() throws Exception {
    try (Connection connection = cluster.nodes.connect()) {
      int processId = getProcessId(connection);
      // Each segment needs many minutes of CPU time.
      String sql = "DELETE FROM numbers WHERE md5(repeat(label, 100000)) = ''";
      CompletableFuture<SQLException> failure =
          CompletableFuture.supplyAsync(
              () -> catchThrowableOfType(SQLException.class, () -> executeSql(connection, sql)));
      assertThat(waitUntilStorageLoad(cores -> cores > 0.1)).isTrue();
      cluster.nodes.waitUntilResult(countRunning(processId), "1");
      Thread.sleep(1000);
      cluster.nodes.executeSql("SELECT pg_cancel_backend(" + processId + ")");
      assertThat(failure.get().getSQLState()).isEqualTo("57014");
      assertThat(waitUntilStorageLoad(cores -> cores < 0.3)).isTrue();
    }
  }

  /** Returns whether the cores that storage nodes use in a second meet {@code isExpected} soon. */
  private static boolean waitUntilStorageLoad(DoublePredicate isExpected) throws Exception {
    for (int second = 0; second < 40; second++) {
      long startMillis = sumStorageCpuMillis();
      Thread.sleep(1000);
      if (isExpected.test((sumStorageCpuMillis() - startMillis) / 1e3)) {
        return true;
      }
    }
    return false;
  }

  private static long sumStorageCpuMillis() throws Exception {
    LocalCluster local = cluster.nodes.getLocalCluster();
    long millis = 0;
    for (String nodeId : cluster.nodes.listNodeIds(Role.STORAGE)) {
      ProcessHandle process = local.findProcess(local.getNode(nodeId)).orElseThrow();
      millis += process.info().totalCpuDuration().orElseThrow().toMillis();
    }
    return millis;
  }

  private static String countRunning(int processId) {
    return "SELECT count(*) FROM system.queries WHERE state = 'running' AND pid = " + processId;
  }

  private static void assertStopsSoon(int processId) throws Exception {
    try (Connection observer = cluster.nodes.connect()) {
      long deadlineNanos = System.nanoTime() + Duration.ofMillis(MAX_DELAY_MILLIS).toNanos();
      while (!queryRows(observer, countRunning(processId)).equals(List.of("0"))
          && System.nanoTime() < deadlineNanos) {
        Thread.sleep(20);
      }
      assertThat(queryRows(observer, countRunning(processId))).containsExactly("0");
    }
  }
}
