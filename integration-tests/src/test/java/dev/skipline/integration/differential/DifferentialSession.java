package dev.skipline.integration.differential;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.skipline.integration.TestCluster;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.postgresql.PGConnection;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/**
 * Runs each query on PostgreSQL and on Skipline in every {@link Mode}. Closing the session asserts
 * that no result differed.
 */
final class DifferentialSession implements AutoCloseable {
  private static final int MAX_REPORTED_DIFFERENCES = 40;

  enum Mode {
    FULL_SCAN("SET skipline.pruning = off"),
    UNCACHED("SET skipline.cache = off"),
    CACHED("SET skipline.cache = on");

    private final String setting;

    Mode(String setting) {
      this.setting = setting;
    }
  }

  private final Connection postgres;
  private final Map<Mode, Connection> skipline = new EnumMap<>(Mode.class);
  private final List<String> differences = new ArrayList<>();
  private String timeZone;

  DifferentialSession(PostgresServer server, TestCluster cluster) throws IOException, SQLException {
    postgres = server.connect();
    for (Mode mode : Mode.values()) {
      skipline.put(mode, cluster.connect());
      TestCluster.executeSql(skipline.get(mode), mode.setting);
    }
    setTimeZone("UTC");
  }

  void setTimeZone(String zone) throws SQLException {
    timeZone = zone;
    for (Connection connection : listConnections()) {
      TestCluster.executeSql(connection, "SET TIME ZONE '" + zone + "'");
    }
  }

  void executeOnSkipline(String sql) throws SQLException {
    TestCluster.executeSql(skipline.get(Mode.CACHED), sql);
  }

  List<String> queryOnSkipline(String sql) throws SQLException {
    return TestCluster.queryRows(skipline.get(Mode.CACHED), sql);
  }

  void executeInEveryMode(String sql) throws SQLException {
    for (Connection connection : skipline.values()) {
      TestCluster.executeSql(connection, sql);
    }
  }

  void executeOnPostgres(String sql) throws SQLException {
    TestCluster.executeSql(postgres, sql);
  }

  void executeOnBoth(String sql) throws SQLException {
    executeOnPostgres(sql);
    executeOnSkipline(sql);
  }

  /**
   * Compares the row count or SQLSTATE of a statement, and returns whether it succeeds on
   * PostgreSQL. Only Skipline gets the text between braces.
   */
  boolean compareStatement(String sql) {
    String expected = executeUpdate(postgres, sql.replaceAll("\\{.*?}", ""));
    String actual = executeUpdate(skipline.get(Mode.CACHED), sql.replaceAll("[{}]", ""));
    assertThat(actual.split(":", 2)[0])
        .as("%s%n%s", sql, actual)
        .isEqualTo(expected.split(":", 2)[0]);
    return expected.startsWith("rows");
  }

  private static String executeUpdate(Connection connection, String sql) {
    try (Statement statement = connection.createStatement()) {
      return "rows " + statement.executeUpdate(sql);
    } catch (SQLException failure) {
      return failure.getSQLState() + ": " + failure.getMessage();
    }
  }

  /** Creates the table in both systems; {@code options} are Skipline's and may be empty. */
  void createTable(String name, String columns, String options) throws SQLException {
    String definition = "CREATE TABLE " + name + " (" + columns + ")";
    executeOnPostgres(definition);
    executeOnSkipline(options.isEmpty() ? definition : definition + " WITH (" + options + ")");
  }

  void loadCsv(String table, String csv) throws IOException, SQLException {
    long expectedRowCount = TestCluster.copyCsv(postgres, table, csv);
    assertThat(TestCluster.copyCsv(skipline.get(Mode.CACHED), table, csv))
        .isEqualTo(expectedRowCount);
  }

  /** Loads the rows that PostgreSQL computes for {@code query} into both systems. */
  void loadQueryResult(String table, String query) throws IOException, SQLException {
    ByteArrayOutputStream csv = new ByteArrayOutputStream();
    postgres
        .unwrap(PGConnection.class)
        .getCopyAPI()
        .copyOut("COPY (" + query + ") TO STDOUT WITH (FORMAT csv)", csv);
    loadCsv(table, csv.toString(UTF_8));
  }

  QueryOutcome queryPostgres(String sql) {
    return QueryOutcome.executeQuery(postgres, sql);
  }

  List<String> querySkipline(String sql) throws SQLException {
    return TestCluster.queryRows(skipline.get(Mode.CACHED), sql);
  }

  /**
   * Compares a query that must succeed. Row order counts if the outermost query has an ORDER BY.
   */
  QueryOutcome compareRows(String sql) {
    QueryOutcome expected = compareOutcomes(sql, Mode.values());
    if (expected.error() != null) {
      differences.add(sql + "\n  fails on PostgreSQL: " + expected.error().getMessage());
    }
    return expected;
  }

  /** Compares the rows or SQLSTATE of a query, and returns PostgreSQL's outcome. */
  QueryOutcome compareOutcomes(String sql, Mode... modes) {
    QueryOutcome expected = queryPostgres(sql);
    for (Mode mode : modes) {
      if (recordDifference(
          sql, mode, expected, QueryOutcome.executeQuery(skipline.get(mode), sql))) {
        break;
      }
    }
    return expected;
  }

  /**
   * Compares a query in every mode. Rows can fail with different errors, so all data exceptions
   * match. Returns whether PostgreSQL raised one.
   */
  boolean compareRowsOrDataErrors(String sql) {
    QueryOutcome expected = queryPostgres(sql);
    if (!expected.hasDataError()) {
      compareRows(sql);
      return false;
    }
    for (Mode mode : Mode.values()) {
      QueryOutcome actual = QueryOutcome.executeQuery(skipline.get(mode), sql);
      if (!actual.hasDataError() && recordDifference(sql, mode, expected, actual)) {
        break;
      }
    }
    return true;
  }

  /**
   * Like {@link #compareOutcomes}, but Skipline may refuse the query, with any error that is not
   * internal. Returns whether it refused one that PostgreSQL answers.
   */
  boolean compareUnlessRefused(String sql) {
    QueryOutcome expected = queryPostgres(sql);
    QueryOutcome actual = QueryOutcome.executeQuery(skipline.get(Mode.UNCACHED), sql);
    if (actual.error() != null && !actual.error().getSQLState().startsWith("XX")) {
      return expected.error() == null;
    }
    recordDifference(sql, Mode.UNCACHED, expected, actual);
    return false;
  }

  JsonNode explainAnalyze(Mode mode, String sql) throws SQLException {
    return JsonMapper.shared()
        .readTree(
            TestCluster.queryRows(skipline.get(mode), "EXPLAIN (ANALYZE, FORMAT JSON) " + sql)
                .getFirst());
  }

  long measureBytesRead(Mode mode, String sql) throws SQLException {
    return explainAnalyze(mode, sql).required("bytes_read").asLong();
  }

  /** Returns the names of the indexes and rollups that {@code sql} reads. */
  List<String> listProjections(String sql) throws SQLException {
    return explainAnalyze(Mode.UNCACHED, sql)
        .required("projections")
        .valueStream()
        .map(JsonNode::asString)
        .toList();
  }

  /** Compares the rows, and asserts that pruning saves at least a fifth of a full scan's bytes. */
  void assertPrunes(String sql) throws SQLException {
    compareRows(sql);
    long prunedBytes = measureBytesRead(Mode.UNCACHED, sql);
    long fullScanBytes = measureBytesRead(Mode.FULL_SCAN, sql);
    if (prunedBytes >= 0.8 * fullScanBytes) {
      differences.add(
          "%s%n  time zone %s: reads %d bytes with pruning and %d without"
              .formatted(sql, timeZone, prunedBytes, fullScanBytes));
    }
  }

  /** Compares the rows, and asserts that exactly {@code expectedProjections} are read. */
  void assertUsesProjections(String sql, String... expectedProjections) throws SQLException {
    compareRows(sql);
    List<String> projections = listProjections(sql);
    if (!Set.copyOf(projections).equals(Set.of(expectedProjections))) {
      differences.add(
          "%s%n  time zone %s: reads %s, expected %s"
              .formatted(sql, timeZone, projections, List.of(expectedProjections)));
    }
  }

  @Override
  public void close() throws SQLException {
    for (Connection connection : listConnections()) {
      connection.close();
    }
    String shortest =
        differences.stream()
            .sorted(Comparator.comparingInt(String::length))
            .limit(MAX_REPORTED_DIFFERENCES)
            .collect(Collectors.joining("\n"));
    assertThat(differences)
        .withFailMessage("%d queries differ; the shortest:%n%s", differences.size(), shortest)
        .isEmpty();
  }

  /** Returns whether the outcomes differ. */
  private boolean recordDifference(
      String sql, Mode mode, QueryOutcome expected, QueryOutcome actual) {
    Optional<String> difference = actual.findDifference(expected, hasOuterOrderBy(sql));
    difference.ifPresent(
        text -> differences.add("%s%n  %s, time zone %s: %s".formatted(sql, mode, timeZone, text)));
    return difference.isPresent();
  }

  private List<Connection> listConnections() {
    return Stream.concat(Stream.of(postgres), skipline.values().stream()).toList();
  }

  private static boolean hasOuterOrderBy(String sql) {
    return sql.lastIndexOf("ORDER BY") > sql.lastIndexOf(')');
  }
}
