package dev.skipline.benchmark.history;

import static dev.skipline.benchmark.driver.ConnectionPool.executeSql;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.collect.Lists;
import dev.skipline.benchmark.driver.Workers;
import java.io.IOException;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.postgresql.PGConnection;
import org.postgresql.copy.CopyIn;

/** Makes single attempts at loads, in each way that the protocol allows. Not thread-safe. */
record LoadSender(ClientContext context, SplittableRandom random) {
  private static final int INPUT_COUNT = 4;

  /**
   * An odd load is one COPY. An even load is four, in one or two shards. Each attempt divides a
   * shard anew among one or two streams, which must not change the load's identity.
   */
  void sendLoad(Connection connection, int load, @Nullable Integer replacedLoad)
      throws IOException, SQLException, InterruptedException {
    List<EventTable.Row> rows = context.table().generateRows(load);
    long rowCount;
    if (load % 2 == 0) {
      rowCount = sendTransactions(connection, load, replacedLoad, rows, false);
    } else {
      setLoadIds(connection, load, replacedLoad);
      rowCount = startCopy(connection, rows, "").endCopy();
    }
    if (rowCount != rows.size()) {
      context
          .history()
          .appendViolation(
              "P1: load " + load + " has " + rows.size() + " rows, but COPY reported " + rowCount);
    }
  }

  /** Sends other rows under the ID of {@code load}. */
  void sendConflictingLoad(Connection connection, int load) throws SQLException {
    setLoadIds(connection, load, null);
    startCopy(connection, context.table().generateRows(load).subList(0, 100), "").endCopy();
  }

  /** Closes a socket within a COPY, or before the last of the load's transactions commits. */
  void abandonLoad(Connection connection, int load)
      throws IOException, SQLException, InterruptedException {
    List<EventTable.Row> rows = context.table().generateRows(load);
    if (load % 2 == 0) {
      sendTransactions(connection, load, null, rows, true);
    } else {
      startCopy(connection, rows, "").flushCopy();
      connection.abort(Runnable::run);
    }
  }

  /** Returns the row count that the COPY statements report. Closes {@code firstConnection}. */
  private long sendTransactions(
      Connection firstConnection,
      int load,
      @Nullable Integer replacedLoad,
      List<EventTable.Row> rows,
      boolean omitsLastCommit)
      throws IOException, SQLException, InterruptedException {
    int shardCount = load % 4 == 0 ? 1 : 2;
    int streamCount = random.nextInt(1, 3);
    UUID streamGroup = UUID.randomUUID();
    List<List<EventTable.Row>> inputs =
        Lists.partition(rows, Math.ceilDiv(rows.size(), INPUT_COUNT));
    List<Connection> connections = new ArrayList<>();
    Set<Connection> firstStreams = new HashSet<>();
    long rowCount = 0;
    try {
      for (var share : Lists.partition(inputs, INPUT_COUNT / shardCount / streamCount)) {
        int index = connections.size();
        Connection connection =
            index == 0
                ? firstConnection
                : context.openConnection(random.nextInt(context.urls().size()));
        connections.add(connection);
        if (shardCount > 1 && index % streamCount == 0) {
          firstStreams.add(connection);
        }
        setLoadIds(connection, load, replacedLoad);
        executeSql(connection, "BEGIN");
        String options =
            ", SHARD '%d/%d', STREAM '%d/%d', STREAM_GROUP '%s'"
                .formatted(
                    index / streamCount, shardCount, index % streamCount, streamCount, streamGroup);
        for (List<EventTable.Row> input : share) {
          rowCount += startCopy(connection, input, options).endCopy();
        }
      }
      Collections.shuffle(connections, random);
      commitTransactions(connections, firstStreams, omitsLastCommit, load);
      return rowCount;
    } finally {
      abortConnections(connections);
    }
  }

  /**
   * The first reply is the outcome, since success on any connection acknowledges the whole load.
   *
   * @param firstStreams the connections that await the other shards before they commit
   */
  private void commitTransactions(
      List<Connection> connections, Set<Connection> firstStreams, boolean omitsLastCommit, int load)
      throws IOException, SQLException, InterruptedException {
    AtomicBoolean isAcknowledged = new AtomicBoolean();
    Queue<SQLException> failures = new ConcurrentLinkedQueue<>();
    Workers.runTasks(
        connections.size(),
        connections.size(),
        index -> {
          try {
            if (omitsLastCommit && index == connections.size() - 1) {
              Thread.sleep(300);
            } else {
              if (firstStreams.contains(connections.get(index))) {
                startCopy(connections.get(index), List.of(), ", AWAIT_SHARDS").endCopy();
              }
              executeSql(connections.get(index), "COMMIT");
              isAcknowledged.set(true);
            }
          } catch (SQLException failure) {
            failures.add(failure);
          }
          abortConnections(connections);
        });
    if (omitsLastCommit && isAcknowledged.get()) {
      context
          .history()
          .appendViolation(
              "P1: load " + load + " was acknowledged without one of its transactions");
    } else if (!omitsLastCommit && !isAcknowledged.get()) {
      throw failures.element();
    } else if (isAcknowledged.get() && connections.size() > 1) {
      context.multiConnectionLoadCount().incrementAndGet();
    }
  }

  private static void abortConnections(List<Connection> connections) throws SQLException {
    for (Connection connection : connections) {
      connection.abort(Runnable::run);
    }
  }

  private static void setLoadIds(Connection connection, int load, @Nullable Integer replacedLoad)
      throws SQLException {
    executeSql(connection, "SET skipline.load_id = 'load-" + load + "'");
    if (replacedLoad != null) {
      executeSql(connection, "SET skipline.replace_load_id = 'load-" + replacedLoad + "'");
    }
  }

  private CopyIn startCopy(Connection connection, List<EventTable.Row> rows, String options)
      throws SQLException {
    CopyIn copy =
        connection
            .unwrap(PGConnection.class)
            .getCopyAPI()
            .copyIn(
                "COPY " + context.table().name() + " FROM STDIN WITH (FORMAT csv" + options + ")");
    for (List<EventTable.Row> batch : Lists.partition(rows, 1000)) {
      byte[] csv =
          batch.stream()
              .map(EventTable.Row::toCsv)
              .collect(Collectors.joining("\n", "", "\n"))
              .getBytes(UTF_8);
      copy.writeToCopy(csv, 0, csv.length);
    }
    return copy;
  }
}
