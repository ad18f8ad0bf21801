package dev.skipline.benchmark.history;

import static dev.skipline.benchmark.driver.ConnectionPool.executeSql;

import dev.skipline.core.error.SqlState;
import java.io.IOException;
import java.io.StringReader;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;
import org.postgresql.PGConnection;

/**
 * Replaces one load under the same ID again and again, resends its earlier contents and restores
 * them. Content k has k rows. The client has a table of its own, so it knows each answer.
 */
final class RestoringClient {
  private static final int PAUSE_MILLIS = 1500;

  private final ClientContext context;
  private final SplittableRandom random;
  private final WritingClient client;
  private final String table;
  private int contentCount;
  private int liveContent;

  RestoringClient(ClientContext context, SplittableRandom random) {
    this.context = context;
    this.random = random;
    client = new WritingClient(context, random);
    table = context.table().name() + "_restored";
  }

  void createTable(Connection connection) throws IOException, SQLException {
    executeSql(connection, "CREATE TABLE " + table + " (content integer)");
    executeSql(
        connection,
        "CREATE MATERIALIZED VIEW %s_counts AS SELECT content, count(*) FROM %<s GROUP BY 1"
            .formatted(table));
    contentCount = 1;
    liveContent = 1;
    sendContent(connection, 1);
  }

  void runWrites() throws IOException, InterruptedException {
    while (context.continueAfter(PAUSE_MILLIS) && runRandomWrite()) {
      client.sendRequest("check content " + liveContent, false, this::checkTable);
    }
  }

  /** Returns false if the clients stopped before the outcome was known. */
  private boolean runRandomWrite() throws IOException, InterruptedException {
    int content = random.nextInt(1, contentCount + 1);
    if (content == liveContent || random.nextInt(3) == 0) {
      liveContent = ++contentCount;
      return client.sendUntilAcknowledged(
          "load content " + liveContent, connection -> sendContent(connection, liveContent));
    }
    if (random.nextBoolean()) {
      client.sendRequest(
          "resend content " + content, true, connection -> sendContent(connection, content));
      return true;
    }
    liveContent = content;
    return client.sendUntilAcknowledged("restore content " + content, this::restoreLiveContent);
  }

  private void sendContent(Connection connection, int content) throws IOException, SQLException {
    executeSql(connection, "SET skipline.load_id = 'only'");
    if (contentCount > 1) {
      executeSql(connection, "SET skipline.replace_load_id = 'only'");
    }
    connection
        .unwrap(PGConnection.class)
        .getCopyAPI()
        .copyIn(
            "COPY " + table + " FROM STDIN", new StringReader((content + "\n").repeat(content)));
  }

  /** The removal is gone if an earlier attempt has committed; {@link #checkTable} confirms that. */
  private void restoreLiveContent(Connection connection) throws SQLException {
    String query =
        "SELECT removal_id FROM system.removals WHERE table_name = '%s' AND row_count = %d"
            .formatted(table, liveContent);
    for (var row : executeSql(connection, query)) {
      try {
        executeSql(connection, "RESTORE REMOVAL " + row.getFirst());
      } catch (SQLException failure) {
        if (!SqlState.UNDEFINED_OBJECT.getCode().equals(failure.getSQLState())) {
          throw failure;
        }
      }
    }
  }

  private void checkTable(Connection connection) throws IOException, SQLException {
    List<List<@Nullable String>> actual =
        executeSql(
            connection,
            ("SELECT max(content + 0), count(content + 0) FROM %s UNION ALL SELECT * FROM %<s_counts"
                    + " UNION ALL SELECT 0, count(*) FROM system.removals WHERE table_name = '%<s' ORDER BY 1")
                .formatted(table));
    List<String> live = Collections.nCopies(2, String.valueOf(liveContent));
    List<List<String>> expected =
        List.of(List.of("0", String.valueOf(contentCount - 1)), live, live);
    if (!actual.equals(expected)) {
      context
          .history()
          .appendViolation(
              "P1: the removal count, rollup and rows of %s are %s instead of %s"
                  .formatted(table, actual, expected));
    }
  }
}
