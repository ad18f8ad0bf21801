package dev.skipline.benchmark.history;

import com.google.common.base.Joiner;
import dev.skipline.benchmark.driver.ConnectionPool;
import java.io.IOException;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.SplittableRandom;
import java.util.StringJoiner;
import java.util.TreeMap;
import java.util.stream.IntStream;

/**
 * Changes a table of its own with transactions of DELETE, erasure, UPDATE, INSERT and TRUNCATE, and
 * compares its index, rollup and rows with a model. A load ID makes each transaction take effect
 * once. Not thread-safe.
 */
final class ChangingClient {
  private static final int MAX_PAUSE_MILLIS = 3000;
  private static final int ACCOUNT_COUNT = 5;
  private static final int ROWS_PER_REVISION = 20;
  private static final int REVISIONS_PER_TRUNCATION = 12;
  private static final int REVISIONS_PER_PURGE = 5;
  private static final String REPEATED_LOAD_STATE = "23505";

  private final ClientContext context;
  private final SplittableRandom random;
  private final WritingClient client;
  private final String table;

  ChangingClient(ClientContext context, SplittableRandom random) {
    this.context = context;
    this.random = random;
    client = new WritingClient(context, random);
    table = context.table().name() + "_ledger";
  }

  void createTable(Connection connection) throws SQLException {
    ConnectionPool.executeSql(
        connection,
        """
        BEGIN;
        DROP TABLE IF EXISTS %1$s;
        CREATE TABLE %1$s (day date NOT NULL, id int, account int, amount bigint) WITH (time_column = 'day');
        CREATE INDEX %1$s_ids ON %1$s (id) INCLUDE (amount);
        CREATE MATERIALIZED VIEW %1$s_sums AS SELECT account, sum(amount) FROM %1$s GROUP BY account;
        COMMIT
        """
            .formatted(table));
  }

  void runChanges() throws IOException, InterruptedException {
    NavigableMap<Integer, Long> amountsById = new TreeMap<>();
    for (int revision = 1; context.continueAfter(random.nextInt(MAX_PAUSE_MILLIS)); revision++) {
      NavigableMap<Integer, Long> next = new TreeMap<>(amountsById);
      String sql = planTransaction(revision, next);
      while (!client.sendRequest(
          "change " + revision, false, connection -> sendTransaction(connection, sql))) {
        checkRows(revision, List.of(amountsById, next));
        if (!context.continueAfter(200)) {
          return;
        }
      }
      checkRows(revision, List.of(next));
      amountsById = next;
    }
  }

  /** Returns the next transaction, and applies it to {@code amountsById}. */
  private String planTransaction(int revision, NavigableMap<Integer, Long> amountsById) {
    StringJoiner sql = new StringJoiner("; ", "BEGIN; ", "; COMMIT");
    if (revision % REVISIONS_PER_TRUNCATION == 0) {
      sql.add("TRUNCATE " + table);
      amountsById.clear();
    } else {
      int remainder = random.nextInt(7);
      sql.add(
          "DELETE FROM %1$s WHERE id IN (SELECT id FROM %1$s WHERE id %% 7 = %2$d)%3$s"
              .formatted(
                  table, remainder, revision % REVISIONS_PER_PURGE == 0 ? " WITH PURGE" : ""));
      amountsById.keySet().removeIf(id -> id % 7 == remainder);
      int account = random.nextInt(ACCOUNT_COUNT);
      sql.add(
          "UPDATE %s SET amount = amount + %d WHERE account = %d"
              .formatted(table, revision, account));
      amountsById.replaceAll(
          (id, amount) -> id % ACCOUNT_COUNT == account ? amount + revision : amount);
    }
    int firstId = revision * ROWS_PER_REVISION;
    int lastId = firstId + ROWS_PER_REVISION - 1;
    sql.add("SET skipline.load_id = 'revision-" + revision + "'");
    sql.add(
        "INSERT INTO %s SELECT date '2026-01-01' + i %% 2, i, i %% %d, i FROM generate_series(%d, %d) i"
            .formatted(table, ACCOUNT_COUNT, firstId, lastId));
    IntStream.rangeClosed(firstId, lastId).forEach(id -> amountsById.put(id, (long) id));
    return sql.toString();
  }

  private static void sendTransaction(Connection connection, String sql) throws SQLException {
    try {
      ConnectionPool.executeSql(connection, sql);
    } catch (SQLException failure) {
      if (!REPEATED_LOAD_STATE.equals(failure.getSQLState())) {
        throw failure;
      }
    }
  }

  /** Reads one version through the base layout, the rollup and the index. */
  private void checkRows(int revision, List<NavigableMap<Integer, Long>> permittedStates)
      throws IOException, InterruptedException {
    List<Integer> ids =
        IntStream.range(0, 40)
            .map(offset -> (revision + 1) * ROWS_PER_REVISION - 3 * offset)
            .boxed()
            .toList();
    String sql =
        """
        SELECT concat_ws(',', (SELECT coalesce(sum(id * amount), 0) FROM %1$s), (SELECT coalesce(sum(amount), 0) FROM %1$s WHERE account > 1),
          (SELECT coalesce(sum(amount), 0) FROM %1$s WHERE id IN (%2$s)))
        """
            .formatted(table, Joiner.on(',').join(ids));
    List<String> expected =
        permittedStates.stream()
            .map(amounts ->
                amounts.entrySet().stream().mapToLong(row -> row.getKey() * row.getValue()).sum()
                    + ","
                    + amounts.entrySet().stream()
                        .filter(row -> row.getKey() % ACCOUNT_COUNT > 1)
                        .mapToLong(Map.Entry::getValue)
                        .sum()
                    + ","
                    + ids.stream().mapToLong(id -> amounts.getOrDefault(id, 0L)).sum())
            .toList();
    client.sendRequest(
        "check change " + revision,
        false,
        connection -> {
          try (Statement statement = connection.createStatement();
              ResultSet result = statement.executeQuery(sql)) {
            String actual = result.next() ? result.getString(1) : "";
            if (!expected.contains(actual)) {
              context
                  .history()
                  .appendViolation(
                      "P1/P2: %s gives %s at revision %d instead of one of %s"
                          .formatted(table, actual, revision, expected));
            }
          }
        });
  }
}
