package dev.skipline.integration;

import static dev.skipline.integration.TestCluster.executeSql;
import static dev.skipline.integration.TestCluster.queryRows;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.skipline.catalog.CatalogClient;
import dev.skipline.catalog.CatalogLease;
import dev.skipline.cli.admin.AdminCommand;
import dev.skipline.cli.admin.BackupCommand;
import dev.skipline.core.expression.AggregateCall;
import dev.skipline.core.expression.Expression;
import dev.skipline.core.schema.LearnedProjection;
import dev.skipline.core.schema.Projection;
import dev.skipline.core.schema.SchemaChange;
import dev.skipline.core.schema.TableSchema;
import dev.skipline.core.type.DataType;
import dev.skipline.core.type.Timestamps;
import dev.skipline.planner.access.workload.GroupTemplate;
import dev.skipline.rpc.RpcClient;
import dev.skipline.server.node.CatalogAccess;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.io.TempDir;

/** DELETE ... WITH PURGE, judged by the decoded content of every file of the cluster. */
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class ErasureTest {
  /** The least number, which is also in the synopses of the manifests. */
  private static final String NUMBER = "+35799000000";

  private static final String KEPT_NUMBER = "+35799000008";
  private static final String RULE_LITERAL = "+4479460013";
  private static final String LEGACY_LITERAL = "+4479460027";
  private static final String LAST_ERASURE =
      " FROM system.erasures ORDER BY erasure_id DESC LIMIT 1";

  private static TestCluster cluster;

  @TempDir Path directory;

  @BeforeAll
  static void startCluster() throws Exception {
    cluster = TestCluster.configure(4, 2, List.of("-XX:TieredStopAtLevel=1"), List.of());
    cluster.startAllNodes();
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  @Test
  @Order(1)
  void leavesNoTraceEvenOnNodesThatWereDown() throws Exception {
    createCalls("calls");
    cluster.executeSql("CREATE INDEX ON calls (number)");
    cluster.executeSql(
        "CREATE MATERIALIZED VIEW per_number AS SELECT number, count(*) FROM calls GROUP BY 1");
    loadCalls("calls", "kept");
    loadCalls("calls", "removed");
    cluster.executeSql("ALTER TABLE calls DROP LOAD 'removed'");
    try (Connection connection = cluster.connect("broker-2");
        PreparedStatement lookup =
            connection.prepareStatement("SELECT count(*) FROM calls WHERE number = ?")) {
      lookup.setString(1, NUMBER);
      assertThat(TestCluster.readRows(lookup.executeQuery())).containsExactly("700");
    }
    assertThatThrownBy(
            () -> cluster.queryRows("SELECT * FROM calls WHERE number = \"" + NUMBER + "\""))
        .hasFieldOrPropertyWithValue("SQLState", "42703");
    StorageFaults.waitUntil(
        "the query is logged", () -> findTraces(NUMBER).toString().contains("broker-2/query-log"));
    assertThat(findTraces(NUMBER)).anyMatch(file -> file.contains("storage-4/files"));
    runOnCluster(new BackupCommand(), "create", directory.toString());

    cluster.killNodes("storage-4", "broker-2");
    cluster.waitUntilResult(
        "SELECT count(*) FROM system.nodes WHERE role = 'storage' AND state = 'up'", "3");
    // The erasure also covers the rows that an earlier, restorable DELETE has removed.
    cluster.executeSql("DELETE FROM calls WHERE number = '" + NUMBER + "' AND tower < 7000");
    cluster.executeSql("DELETE FROM calls WHERE number = '" + NUMBER + "' WITH PURGE");
    assertThat(cluster.queryRows("SELECT count(*) FROM calls")).containsExactly("13300");
    assertThat(cluster.queryRows("SELECT count(*) FROM system.removals")).containsExactly("0");
    String waiting =
        "SELECT state, cardinality(pending_nodes), cardinality(pending_brokers)" + LAST_ERASURE;
    cluster.waitUntilResult(waiting, "clearing|1|1");
    assertThat(findTraces(NUMBER))
        .isNotEmpty()
        .allMatch(file -> file.contains("storage-4/") || file.contains("broker-2/"));

    cluster.startNodes("storage-4");
    cluster.waitUntilResult(waiting, "clearing|0|1");
    cluster.startNodes("broker-2");
    cluster.waitUntilResult(waiting, "complete|0|0");
    assertThat(findTraces(NUMBER)).isEmpty();
    assertThat(findTraces(KEPT_NUMBER)).isNotEmpty();
    assertThat(findTraces("FROM calls WHERE number = $1")).isNotEmpty();
    assertThat(cluster.queryRows("SELECT query FROM system.queries WHERE query LIKE 'DELETE%'"))
        .containsExactlyInAnyOrder(
            "DELETE FROM calls WHERE number = ? AND tower < ?",
            "DELETE FROM calls WHERE number = ? WITH PURGE");

    assertThatThrownBy(() -> loadCalls("calls", "removed")).hasMessageContaining("removed");
    assertThat(cluster.queryRows("SELECT count(*), sum(count) FROM per_number"))
        .containsExactly("19|13300");
    assertThat(cluster.queryRows("SELECT count(*) FROM calls WHERE number = '" + KEPT_NUMBER + "'"))
        .containsExactly("700");

    runOnCluster(new BackupCommand(), "create", directory.toString());
    List<String> backups =
        CommandResult.runInProcess(new BackupCommand(), "list", directory.toString())
            .assertSuccess()
            .lines()
            .toList();
    assertThat(backups.get(1)).endsWith(" yes");
    assertThat(backups.get(2)).endsWith(" -");
    assertThat(backups.get(2).split(" +", -1)[2])
        .isEqualTo(cluster.queryRows("SELECT clean_load_version" + LAST_ERASURE).getFirst());
    assertThat(TraceFinder.findFiles(directory, NUMBER)).isNotEmpty();
    CommandResult.runInProcess(new BackupCommand(), "expire", directory.toString(), "--keep=1")
        .assertSuccess();
    assertThat(TraceFinder.findFiles(directory, NUMBER)).isEmpty();
  }

  @Test
  @Order(2)
  void conflictsWithTheRestoreOfRowsThatItHasNotSeen() throws Exception {
    createCalls("restored");
    loadCalls("restored", "removed");
    cluster.executeSql("ALTER TABLE restored DROP LOAD 'removed'");
    try (Connection connection = cluster.connect()) {
      connection.setAutoCommit(false);
      executeSql(connection, "DELETE FROM restored WHERE tower = 1 WITH PURGE");
      cluster.executeSql(
          cluster
              .queryRows("SELECT 'RESTORE REMOVAL ' || removal_id FROM system.removals")
              .getFirst());
      assertThatThrownBy(connection::commit).hasFieldOrPropertyWithValue("SQLState", "40001");
    }
    assertThat(cluster.queryRows("SELECT * FROM system.erasures WHERE table_name = 'restored'"))
        .isEmpty();
  }

  @Test
  @Order(3)
  void needsTheAdminPrivilege() throws Exception {
    cluster.executeSql("CREATE ROLE clerk; GRANT SELECT, DELETE ON restored TO clerk");
    try (Connection connection = cluster.connect()) {
      executeSql(connection, "SET ROLE clerk");
      assertThatThrownBy(() -> executeSql(connection, "DELETE FROM restored WITH PURGE"))
          .hasFieldOrPropertyWithValue("SQLState", "42501");
    }
  }

  /**
   * Two sessions delete without a pause, so the day is always reserved and each merge is outdated.
   */
  @Test
  @Order(4)
  void erasuresAndIndexBuildsFinishBesideContinuousDeletes() throws Exception {
    createCalls("busy");
    cluster.executeSql("CREATE INDEX ON busy (number)");
    // Each row has an equal one, and the rows of a tower are in both loads.
    String insertion =
        "INSERT INTO busy SELECT date '2027-01-01', '+3569' || (1000000 + n / 2), n / 2 % 5000 FROM generate_series(0, 199999) AS n";
    cluster.executeSql(insertion);
    cluster.executeSql(insertion);
    List<String> erasedNumbers = List.of("+35600000001", "+35600000002", "+35600000003");
    for (String number : erasedNumbers) {
      cluster.executeSql(
          "INSERT INTO busy VALUES ('2027-01-01', '%s', -1), ('2027-01-01', 'kept', -1)"
              .formatted(number));
    }
    List<String> erasures =
        Stream.concat(Stream.of("+35691004999"), erasedNumbers.stream())
            .map("DELETE FROM busy WHERE number = '%s' WITH PURGE"::formatted)
            .toList();
    AtomicInteger nextTower = new AtomicInteger();
    AtomicBoolean hasBegunDdl = new AtomicBoolean();
    AtomicBoolean isStopped = new AtomicBoolean();
    Callable<Void> deleteTowers =
        () -> {
          // The later erasures commit while the purge of the first runs.
          for (String erasure : erasures) {
            cluster.executeSql(erasure);
          }
          while (!isStopped.get()) {
            // The second statement runs while a merge waits for the transaction's reservation.
            executeBesideDdl(
                hasBegunDdl,
                "DELETE FROM busy WHERE tower = %d; DELETE FROM busy WHERE tower = %d"
                    .formatted(nextTower.getAndIncrement(), nextTower.getAndIncrement()));
          }
          return null;
        };
    Callable<Void> deleteNothing =
        () -> {
          while (!isStopped.get()) {
            executeBesideDdl(hasBegunDdl, "DELETE FROM busy WHERE tower % 2 = 3");
          }
          return null;
        };
    try (var executor = Executors.newFixedThreadPool(2)) {
      var deleters = List.of(executor.submit(deleteTowers), executor.submit(deleteNothing));
      try {
        cluster.waitUntilResult(
            "SELECT count(*) FROM system.erasures WHERE table_name = 'busy' AND state = 'complete'",
            "4");
        hasBegunDdl.set(true);
        cluster.executeSql("CREATE INDEX ON busy (tower)");
      } finally {
        isStopped.set(true);
      }
      for (var deleter : deleters) {
        deleter.get();
      }
    }

    int towerCount = nextTower.get();
    assertThat(cluster.queryRows("SELECT count(*), min(tower) FROM busy WHERE tower >= 0"))
        .containsExactly(400_000 - 4 - 80 * towerCount + "|" + towerCount);
    for (int tower : List.of(0, towerCount / 2, towerCount - 1, towerCount)) {
      assertThat(
              cluster.queryRows(
                  "SELECT count(*) FROM busy WHERE number = '+3569" + (1_005_000 + tower) + "'"))
          .containsExactly(tower < towerCount ? "0" : "4");
    }
    assertThat(findTraces("+35691004999")).isEmpty();
    for (String number : erasedNumbers) {
      assertThat(findTraces(number)).isEmpty();
    }
  }

  /** Repeats {@code sql} after a conflict, which only another session's DDL may cause. */
  private static void executeBesideDdl(AtomicBoolean hasBegunDdl, String sql) throws Exception {
    while (true) {
      try {
        cluster.executeSql(sql);
        return;
      } catch (SQLException failure) {
        if (!hasBegunDdl.get() || !"40001".equals(failure.getSQLState())) {
          throw failure;
        }
      }
    }
  }

  @Test
  @Order(5)
  void waitsForLaterRemovalsAndDeadBrokersAndDropsLearnedLiterals() throws Exception {
    createCalls("dropped");
    loadCalls("dropped", "first");
    cluster.executeSql("ALTER SYSTEM SET skipline.learning_budget_percent = 1000");
    cluster.executeSql("ALTER SYSTEM SET skipline.learning_threshold = '1ms'");
    String learned =
        "SELECT count(*) FROM (SELECT definition FROM system.%s) d WHERE strpos(definition, '%s') > 0";
    String templates = learned.formatted("query_templates", RULE_LITERAL);
    String query = "SELECT sum(length(md5(number || '%s'))) FROM restored".formatted(RULE_LITERAL);
    String prefixQuery =
        "SELECT sum(length(md5(tower::text))) FROM restored WHERE number NOT LIKE '%s%%'"
            .formatted(RULE_LITERAL);
    try (Connection connection = cluster.connect()) {
      executeSql(connection, "SET skipline.cache = off");
      StorageFaults.waitUntil(
          "a learned rollup serves the query with the literal",
          () -> queryRows(connection, "EXPLAIN ANALYZE " + query).toString().contains("learned_"));
      assertThat(queryRows(connection, query)).containsExactly(Integer.toString(32 * 14_000));
      StorageFaults.waitUntil(
          "a template has the literal",
          () -> {
            queryRows(connection, prefixQuery);
            return !queryRows(connection, templates).equals(List.of("0"));
          });
    }
    createPinnedRollup(LEGACY_LITERAL);
    createPinnedRollup("qz");
    assertThat(cluster.queryRows(learned.formatted("learned_projections", LEGACY_LITERAL)))
        .containsExactly("1");
    cluster.killNodes("broker-2");
    cluster.executeSql("DELETE FROM dropped WHERE tower = 5 WITH PURGE; DROP TABLE dropped");
    cluster.waitUntilResult(
        "SELECT state, cardinality(pending_removals)" + LAST_ERASURE, "purging|1");
    cluster.executeSql(
        cluster
            .queryRows("SELECT 'PURGE REMOVAL ' || pending_removals[1]" + LAST_ERASURE)
            .getFirst());
    cluster.waitUntilResult(
        "SELECT state, cardinality(pending_nodes), cardinality(pending_brokers)" + LAST_ERASURE,
        "clearing|0|1");
    TestCluster.deleteRecursively(cluster.getDataDirectory("broker-2"));
    runOnCluster(
        new AdminCommand(),
        "remove-broker",
        cluster.queryRows("SELECT pending_brokers[1]" + LAST_ERASURE).getFirst());
    cluster.waitUntilResult("SELECT state" + LAST_ERASURE, "complete");
    // The next queries name the literal, and so put it into the query log again.
    assertThat(findTraces(RULE_LITERAL)).isEmpty();
    assertThat(cluster.queryRows(learned.formatted("learned_projections", LEGACY_LITERAL)))
        .containsExactly("0");
    assertThat(cluster.queryRows(learned.formatted("learned_projections", "qz")))
        .containsExactly("1");
    assertThat(cluster.queryRows(templates)).containsExactly("0");
  }

  @Test
  @Order(6)
  void leavesNoLiteralOfALearnedQueryInTheCatalogHistory() throws Exception {
    assertThat(findTraces(RULE_LITERAL)).allMatch(file -> file.contains("/query-log/"));
  }

  @Test
  @Order(7)
  @ExpectedFailure("E1")
  void leavesNoLiteralOfARollupOfAnEarlierReleaseInTheCatalogHistory() throws Exception {
    assertThat(findTraces(LEGACY_LITERAL)).allMatch(file -> file.contains("/query-log/"));
  }

  /** Creates a learned rollup by {@code coalesce(number, literal)}, as release 0.2.0 could. */
  private static void createPinnedRollup(String literal) throws Exception {
    CatalogAccess access = cluster.getLocalCluster().getCatalogAccess();
    try (RpcClient rpc = new RpcClient(access.readClusterSecret());
        CatalogClient catalog = new CatalogClient(rpc, access.listMembers());
        CatalogLease lease = catalog.readState()) {
      TableSchema table = lease.getState().tables().get("restored").schema();
      Expression key =
          new Expression.Call(
              "coalesce",
              List.of(
                  table.getColumn(2).toReference(),
                  new Expression.Constant(literal, DataType.TEXT)),
              DataType.TEXT);
      var template =
          new GroupTemplate(
              table.id(),
              List.of(key),
              List.of(AggregateCall.COUNT_ROWS),
              Timestamps.MICROS_PER_DAY);
      Projection rollup =
          Projection.Rollup.create(
              "", template.listRollupKeys(table), template.aggregates(), "", null);
      catalog.changeSchema(
          new SchemaChange.CreateLearnedProjection(
              table.id(),
              new LearnedProjection(
                  rollup, LearnedProjection.ALL_DAYS, 1, LearnedProjection.Mode.PINNED, null)));
    }
  }

  private static void createCalls(String table) throws Exception {
    cluster.executeSql(
        "CREATE TABLE %s (at date, number text, tower int) WITH (time_column = 'at', cluster_by = 'tower')"
            .formatted(table));
  }

  /** Loads 700 rows of each of 20 numbers, over 3 days. */
  private static void loadCalls(String table, String loadId) throws Exception {
    try (Connection connection = cluster.connect()) {
      executeSql(connection, "SET skipline.load_id = '" + loadId + "'");
      TestCluster.copyCsv(
          connection,
          table,
          StorageFaults.generateCsv(
              14_000,
              row ->
                  "2027-01-0%s,+357990000%02d,%s"
                      .formatted(1 + row % 3, row % 20, row + loadId.length())));
    }
  }

  private static List<String> findTraces(String value) throws IOException {
    return TraceFinder.findFiles(cluster.getLocalCluster().getDirectory(), value);
  }

  private static void runOnCluster(Object command, String subcommand, String argument)
      throws Exception {
    CommandResult.runInProcess(
            command,
            subcommand,
            argument,
            "--data-directory=" + cluster.getLocalCluster().getDirectory())
        .assertSuccess();
  }
}
