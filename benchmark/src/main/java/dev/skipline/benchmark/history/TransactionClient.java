package dev.skipline.benchmark.history;

import static dev.skipline.benchmark.driver.ConnectionPool.executeSql;
import static java.util.Objects.requireNonNull;

import dev.skipline.core.error.SqlState;
import java.io.IOException;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Inserts consecutive IDs into a queue table, while transactions move its rows to an archive and
 * recreate the archive's summary. Every snapshot must have each ID once, and a current summary.
 */
final class TransactionClient {
  private static final int MAX_PAUSE_MILLIS = 2000;

  /** Lets some inserts and other moves commit between the copy of the queue and its truncation. */
  private static final int COPY_PAUSE_MILLIS = 200;

  private static final String CREATE_SUMMARY =
      "CREATE TABLE %1$s_summary AS SELECT count(*) AS row_count FROM %1$s_archive";

  private final ClientContext context;
  private final AtomicInteger acknowledgedId = new AtomicInteger();

  TransactionClient(ClientContext context) {
    this.context = context;
  }

  private String formatSql(String template) {
    return template.formatted(context.table().name());
  }

  void createTables(Connection connection) throws SQLException {
    executeSql(
        connection,
        formatSql(
            "CREATE TABLE %1$s_queue (id integer NOT NULL); CREATE TABLE %1$s_archive (id integer);"
                + CREATE_SUMMARY));
  }

  void runInserts(SplittableRandom random) throws IOException, InterruptedException {
    WritingClient client = new WritingClient(context, random);
    while (context.continueAfter(random.nextInt(MAX_PAUSE_MILLIS))) {
      int id = acknowledgedId.get() + 1;
      if (client.sendUntilAcknowledged("insert " + id, connection -> insertRow(connection, id))) {
        acknowledgedId.set(id);
      }
    }
  }

  /** The load ID is refused if an earlier attempt has committed and its row was moved since. */
  private void insertRow(Connection connection, int id) throws SQLException {
    executeSql(connection, "SET skipline.load_id = 'row-" + id + "'");
    try {
      executeSql(connection, formatSql("INSERT INTO %s_queue VALUES (" + id + ")"));
    } catch (SQLException failure) {
      if (!SqlState.UNIQUE_VIOLATION.getCode().equals(failure.getSQLState())) {
        throw failure;
      }
    }
  }

  void runMoves(SplittableRandom random) throws IOException, InterruptedException {
    WritingClient client = new WritingClient(context, random);
    while (context.continueAfter(random.nextInt(4 * MAX_PAUSE_MILLIS))) {
      client.sendRequest("move rows", false, this::moveRows);
      client.sendRequest("check moved rows", false, this::checkTables);
    }
  }

  private void moveRows(Connection connection) throws SQLException, InterruptedException {
    executeSql(connection, formatSql("BEGIN; INSERT INTO %1$s_archive TABLE %1$s_queue"));
    Thread.sleep(COPY_PAUSE_MILLIS);
    executeSql(
        connection,
        formatSql("TRUNCATE %1$s_queue; DROP TABLE %1$s_summary;" + CREATE_SUMMARY + "; COMMIT"));
  }

  void checkTables(Connection connection) throws IOException, SQLException {
    int minId = acknowledgedId.get();
    String query =
        "SELECT coalesce(max(id), 0), count(*), count(DISTINCT id),"
            + " (TABLE %1$s_summary) - (SELECT count(*) FROM %1$s_archive)"
            + " FROM (TABLE %1$s_queue UNION ALL TABLE %1$s_archive) AS ids";
    List<Integer> actual =
        executeSql(connection, formatSql(query)).getFirst().stream()
            .map(text -> Integer.valueOf(requireNonNull(text)))
            .toList();
    int maxId = Math.clamp(actual.getFirst(), minId, acknowledgedId.get() + 1);
    List<Integer> expected = List.of(maxId, maxId, maxId, 0);
    if (!actual.equals(expected)) {
      context
          .history()
          .appendViolation(
              "P1: the last ID, row count, ID count and summary error of the moved rows are %s instead of %s"
                  .formatted(actual, expected));
    }
  }
}
