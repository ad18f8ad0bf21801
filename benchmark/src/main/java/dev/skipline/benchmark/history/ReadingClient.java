package dev.skipline.benchmark.history;

import java.io.IOException;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.StringJoiner;
import java.util.TreeSet;

/** Sends random queries to random brokers and records the replies. Not thread-safe. */
final class ReadingClient implements AutoCloseable {
  static final String FULL_SCAN = "skipline.pruning = off";

  /** Several fetches for a large result let a fault strike after some rows were delivered. */
  private static final int FETCH_SIZE = 500;

  private final ClientContext context;
  private final HistoryEntry.Target target;
  private final Map<Integer, Connection> connections = new HashMap<>();

  ReadingClient(ClientContext context, HistoryEntry.Target target) {
    this.target = target;
    this.context = context;
  }

  /** Runs {@code query} on a random broker with random settings. */
  void runQuery(EventQuery query, SplittableRandom random) throws IOException {
    String setting =
        switch (random.nextInt(20)) {
          case 0 -> FULL_SCAN;
          case 1, 2, 3, 4, 5, 6 -> "skipline.cache = off";
          default -> "";
        };
    runQuery(random.nextInt(context.urls().size()), setting, query);
  }

  /** Returns whether the query succeeded. */
  boolean runQuery(int broker, String setting, EventQuery query) throws IOException {
    HistoryFile history = context.history();
    long startMicros = history.getMicros();
    List<String> rows = new ArrayList<>();
    Set<Long> versions = new TreeSet<>();
    try (Statement statement = getConnection(broker).createStatement()) {
      if (!setting.isEmpty()) {
        statement.execute("SET LOCAL " + setting);
      }
      statement.setFetchSize(FETCH_SIZE);
      startMicros = history.getMicros();
      ResultSet result =
          statement.executeQuery(query.renderSql(target.getTableName(context.table())));
      readRows(result, versions, rows);
    } catch (SQLException failure) {
      history.appendEntry(
          new HistoryEntry.FailedRead(
              startMicros,
              history.getMicros(),
              broker,
              setting,
              query,
              ClientContext.describeFailure(failure)));
      return false;
    }
    long endMicros = history.getMicros();
    if (versions.size() > 1) {
      history.appendViolation("P2: " + query + " reported the versions " + versions);
    }
    history.appendEntry(
        new HistoryEntry.Read(
            startMicros,
            endMicros,
            broker,
            setting,
            target,
            query,
            versions.stream().findAny().orElse(null),
            HistoryEntry.Digest.of(query, rows)));
    return true;
  }

  /** Adds each row without its first column, which is the version. */
  static void readRows(ResultSet result, Set<Long> versions, List<String> rows)
      throws SQLException {
    int columnCount = result.getMetaData().getColumnCount();
    while (result.next()) {
      versions.add(result.getLong(1));
      StringJoiner row = new StringJoiner(",");
      for (int column = 2; column <= columnCount; column++) {
        row.add(result.getString(column));
      }
      rows.add(row.toString());
    }
  }

  /** Ends the previous transaction, and replaces a connection that an earlier fault has broken. */
  private Connection getConnection(int broker) throws SQLException {
    Connection connection = connections.get(broker);
    if (connection != null) {
      try {
        connection.rollback();
        return connection;
      } catch (SQLException _) {
        connection.close();
      }
    }
    connection = context.openConnection(broker);
    connection.setAutoCommit(false);
    connections.put(broker, connection);
    return connection;
  }

  @Override
  public void close() throws SQLException {
    for (Connection connection : connections.values()) {
      connection.close();
    }
  }
}
