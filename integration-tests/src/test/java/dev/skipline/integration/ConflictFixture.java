package dev.skipline.integration;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.StringJoiner;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;
import org.postgresql.PGConnection;

/**
 * A schema of its own with the tables {@code calls} and {@code archive}, and two sessions.
 *
 * <p>{@code calls} has the loads {@code first}, with the IDs below 100, and {@code second}. Each
 * day of a load has subscribers 0 to 2. A statement may name a restorable removal as {@code
 * $dropped}, {@code $deleted}, {@code $expired} or {@code $replaced}.
 */
final class ConflictFixture implements AutoCloseable {
  static final String COLUMNS =
      "(day date, id int, subscriber int, amount int) WITH (time_column = 'day')";

  /** A statement that waits until the compactor has had the occasion to merge {@code calls}. */
  static final String COMPACTION = "$compaction";

  private static final AtomicInteger SCHEMA_COUNT = new AtomicInteger();

  final Connection firstSession;
  final Connection secondSession;
  private final TestCluster cluster;
  final String schema = "pair_" + SCHEMA_COUNT.incrementAndGet();
  private final Map<String, String> removalIds = new HashMap<>();
  private final long seed;

  ConflictFixture(TestCluster cluster, long seed) throws IOException, SQLException {
    this.cluster = cluster;
    this.seed = seed;
    Map<String, String> properties = Map.of("currentSchema", schema);
    firstSession = cluster.connect("broker-1", properties);
    secondSession = cluster.connect("broker-1", properties);
  }

  /** Creates the tables, and the removals that {@code statements} name. */
  void createTables(List<String> statements) throws Exception {
    String text = String.join(" ", statements);
    Random random = new Random(seed);
    execute(
        "BEGIN; CREATE SCHEMA %s; CREATE TABLE calls %2$s; CREATE TABLE archive %2$s; %3$s COMMIT"
            .formatted(
                schema,
                COLUMNS,
                random.nextBoolean() ? "CREATE INDEX ON calls (subscriber);" : ""));
    insertLoad("first", 0, random, "2000-01-01", "2026-01-01", "2026-01-02", "2026-01-03");
    insertLoad("second", 100, random, "2026-01-01", "2026-01-02");
    if (text.contains("$dropped")) {
      insertLoad("dropped", 200, random, "2026-01-02", "2026-01-04");
      execute("ALTER TABLE calls DROP LOAD 'dropped'");
      recordRemoval("$dropped");
    }
    if (text.contains("$replaced")) {
      insertLoad("original", 300, random, "2026-01-02");
      execute("SET skipline.replace_load_id = 'original'");
      insertLoad("successor", 400, random, "2026-01-02");
      recordRemoval("$replaced");
    }
    if (text.contains("$deleted")) {
      execute("DELETE FROM calls WHERE day = '2026-01-03'");
      recordRemoval("$deleted");
    }
    if (text.contains("$expired")) {
      expireOldDays("calls");
      recordRemoval("$expired");
    }
  }

  private void insertLoad(String loadId, int firstId, Random random, String... days)
      throws SQLException {
    StringJoiner rows = new StringJoiner(", ");
    int id = firstId;
    for (String day : days) {
      int rowCount = random.nextInt(3, 7);
      for (int index = 0; index < rowCount; index++) {
        rows.add("('%s', %d, %d, %d)".formatted(day, id++, index % 3, random.nextInt(1, 100)));
      }
    }
    execute("SET skipline.load_id = '%s'; INSERT INTO calls VALUES %s".formatted(loadId, rows));
  }

  /** Lets retention remove the days before 2010, and then turns it off. */
  void expireOldDays(String table) throws Exception {
    String retentionDays = queryRows("SELECT current_date - date '2010-01-01'").getFirst();
    execute("ALTER TABLE %s SET (retention_days = %s)".formatted(table, retentionDays));
    cluster.waitUntilResult(
        "SELECT count(*) FROM %s.%s WHERE day < '2010-01-01'".formatted(schema, table), "0");
    execute("ALTER TABLE %s SET (retention_days = 0)".formatted(table));
  }

  private void recordRemoval(String placeholder) throws SQLException {
    removalIds.put(placeholder, findLastRemoval("calls"));
  }

  String findLastRemoval(String table) throws SQLException {
    return queryRows(
            "SELECT max(removal_id) FROM system.removals WHERE table_name = '%s.%s'"
                .formatted(schema, table))
        .getFirst();
  }

  /** Runs {@code statements}, and returns their error after a rollback; null if there is none. */
  @Nullable SQLException tryStatements(Connection session, List<String> statements)
      throws Exception {
    try {
      for (String statement : statements) {
        runStatement(session, statement);
      }
      return null;
    } catch (SQLException failure) {
      TestCluster.executeSql(session, "ROLLBACK");
      return failure;
    }
  }

  /** Like {@link #tryStatements}, as one transaction. */
  @Nullable SQLException tryTransaction(Connection session, List<String> statements)
      throws Exception {
    List<String> block = new ArrayList<>(statements);
    block.addFirst("BEGIN");
    block.add("COMMIT");
    return tryStatements(session, block);
  }

  /** The lines of {@code statement} after that of a COPY are its input. */
  private void runStatement(Connection session, String statement) throws Exception {
    if (statement.equals(COMPACTION)) {
      waitForCompaction();
    } else if (statement.startsWith("COPY")) {
      String[] pieces = statement.split("\n", 2);
      session
          .unwrap(PGConnection.class)
          .getCopyAPI()
          .copyIn(pieces[0], new ByteArrayInputStream(pieces[1].getBytes(UTF_8)));
    } else {
      String sql = statement;
      for (Map.Entry<String, String> removal : removalIds.entrySet()) {
        sql = sql.replace(removal.getKey(), removal.getValue());
      }
      TestCluster.executeSql(session, sql);
    }
  }

  /** The parts of {@code calls} have been idle for longer than those of a new table. */
  private void waitForCompaction() throws Exception {
    cluster.executeSql("CREATE TABLE %s.marker AS SELECT 1 AS id".formatted(schema));
    cluster.executeSql("INSERT INTO %s.marker VALUES (2)".formatted(schema));
    cluster.waitUntilResult(
        "SELECT count(*) FROM system.parts WHERE table_name = '%s.marker'".formatted(schema), "1");
  }

  /** Returns the committed rows of each table that exists, by its name. */
  Map<String, List<String>> readTables() throws SQLException {
    Map<String, List<String>> rowsByTable = new TreeMap<>();
    for (String table : List.of("calls", "archive", "renamed")) {
      try {
        rowsByTable.put(
            table,
            queryRows("SELECT day, id, subscriber, amount FROM " + table).stream()
                .sorted()
                .toList());
      } catch (SQLException failure) {
        if (!"42P01".equals(failure.getSQLState())) {
          throw failure;
        }
      }
    }
    return rowsByTable;
  }

  void execute(String sql) throws SQLException {
    TestCluster.executeSql(secondSession, sql);
  }

  List<String> queryRows(String sql) throws SQLException {
    return TestCluster.queryRows(secondSession, sql);
  }

  @Override
  public void close() throws SQLException {
    try (firstSession;
        secondSession) {
      execute("DROP SCHEMA IF EXISTS " + schema + " CASCADE");
    }
  }
}
