package dev.skipline.benchmark.driver;

import static com.google.common.base.Preconditions.checkArgument;

import dev.skipline.cli.client.ConnectionUrl;
import java.io.IOException;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.SQLTimeoutException;
import java.sql.Statement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Properties;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * A fixed number of JDBC connections, spread evenly over the brokers and used in rotation. A broken
 * connection is reopened on the next broker that accepts it. Statements are never retried.
 */
public final class ConnectionPool implements AutoCloseable {
  private static final int CONNECT_THREAD_COUNT = 8;

  private final List<ConnectionUrl> urls;
  private final List<String> settings;
  private final Duration timeout;
  private final BlockingQueue<Slot> idleSlots = new LinkedBlockingQueue<>();

  /** Fair, so that statements get connections in arrival order. */
  private final Semaphore permits = new Semaphore(0, true);

  private static final class Slot {
    int urlIndex;
    @Nullable Connection connection;
  }

  /**
   * Opens all connections.
   *
   * @param settings arguments of SET for each connection, such as {@code skipline.cache=off}
   * @param timeout limits the wait for an idle connection, and each socket read
   */
  public ConnectionPool(
      List<ConnectionUrl> urls, int connectionCount, List<String> settings, Duration timeout)
      throws IOException, SQLException, InterruptedException {
    checkArgument(
        connectionCount > 0, "the connection count must be positive: %s", connectionCount);
    this.urls = urls;
    this.settings = settings;
    this.timeout = timeout;
    Workers.runTasks(
        CONNECT_THREAD_COUNT,
        connectionCount,
        index -> {
          Slot slot = new Slot();
          slot.urlIndex = index % urls.size();
          slot.connection = openConnection(slot);
          idleSlots.add(slot);
          permits.release();
        });
  }

  /** Returns the rows of {@code sql} as text; none if the statement has no result. */
  public List<List<@Nullable String>> executeSql(String sql)
      throws SQLException, InterruptedException {
    if (!permits.tryAcquire(timeout.toNanos(), TimeUnit.NANOSECONDS)) {
      throw new SQLTimeoutException("no connection became idle within " + timeout, "HYT00");
    }
    Slot slot = idleSlots.remove();
    try {
      Connection connection = slot.connection;
      if (connection == null || connection.isClosed()) {
        connection = openConnection(slot);
        slot.connection = connection;
      }
      return executeSql(connection, sql);
    } finally {
      idleSlots.add(slot);
      permits.release();
    }
  }

  public static List<List<@Nullable String>> executeSql(Connection connection, String sql)
      throws SQLException {
    List<List<@Nullable String>> rows = new ArrayList<>();
    try (Statement statement = connection.createStatement()) {
      statement.setEscapeProcessing(false);
      if (statement.execute(sql)) {
        ResultSet result = statement.getResultSet();
        int columnCount = result.getMetaData().getColumnCount();
        while (result.next()) {
          List<@Nullable String> row = new ArrayList<>(columnCount);
          for (int column = 1; column <= columnCount; column++) {
            row.add(result.getString(column));
          }
          rows.add(row);
        }
      }
    }
    return rows;
  }

  private Connection openConnection(Slot slot) throws SQLException {
    Properties properties = new Properties();
    properties.setProperty("socketTimeout", Long.toString(timeout.toSeconds()));
    for (int attempt = 1; ; attempt++) {
      try {
        Connection connection = urls.get(slot.urlIndex).connect(properties);
        for (String setting : settings) {
          executeSql(connection, "SET " + setting);
        }
        return connection;
      } catch (SQLException failure) {
        slot.urlIndex = (slot.urlIndex + 1) % urls.size();
        if (attempt == urls.size()) {
          throw failure;
        }
      }
    }
  }

  @Override
  public void close() throws SQLException {
    for (Slot slot : idleSlots) {
      if (slot.connection != null) {
        slot.connection.close();
      }
    }
  }
}
