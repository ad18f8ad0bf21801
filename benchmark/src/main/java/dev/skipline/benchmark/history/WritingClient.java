package dev.skipline.benchmark.history;

import static dev.skipline.benchmark.driver.ConnectionPool.executeSql;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.collect.Lists;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.io.IOException;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.postgresql.PGConnection;
import org.postgresql.copy.CopyIn;

/** Adds, repeats, abandons, replaces and removes loads, and records each. Not thread-safe. */
final class WritingClient {
  /** Bounds the table's size. Each client removes only its own loads. */
  private static final int MAX_LIVE_LOAD_COUNT = 20;

  private final ClientContext context;
  private final SplittableRandom random;
  private final IntArrayList liveLoads = new IntArrayList();

  private final IntArrayList removedLoads = new IntArrayList();

  @FunctionalInterface
  interface Request {
    void send(Connection connection) throws IOException, SQLException;
  }

  WritingClient(ClientContext context, SplittableRandom random) {
    this.context = context;
    this.random = random;
  }

  void runRandomWrite() throws IOException, InterruptedException {
    int choice = random.nextInt(10);
    boolean removesLoad =
        liveLoads.size() >= MAX_LIVE_LOAD_COUNT || (choice == 2 && liveLoads.size() > 3);
    if (choice == 0) {
      abandonLoad(context.nextLoadNumber().getAndIncrement());
    } else if (choice == 1 && !liveLoads.isEmpty()) {
      repeatLoadId();
    } else if (removesLoad && random.nextBoolean()) {
      int removed = liveLoads.removeInt(random.nextInt(liveLoads.size()));
      runWrite(
          null,
          removed,
          "remove " + removed,
          connection ->
              executeSql(
                  connection,
                  "ALTER TABLE " + context.table().name() + " DROP LOAD 'load-" + removed + "'"));
    } else {
      int added = context.nextLoadNumber().getAndIncrement();
      Integer replaced = removesLoad ? liveLoads.removeInt(random.nextInt(liveLoads.size())) : null;
      runLoad(added, replaced);
    }
  }

  /** Retries until the load is acknowledged or the clients stop. */
  void runLoad(int added, @Nullable Integer replaced) throws IOException, InterruptedException {
    runWrite(
        added,
        replaced,
        replaced == null ? "load " + added : "replace " + replaced + " with " + added,
        connection -> sendLoad(connection, added, replaced));
  }

  /** Sends {@code request} on a new connection to a random broker; returns whether it succeeded. */
  boolean sendRequest(String action, boolean requiresRefusal, Request request) throws IOException {
    int broker = random.nextInt(context.urls().size());
    long startMicros = context.history().getMicros();
    String error = null;
    try (Connection connection = context.openConnection(broker)) {
      request.send(connection);
    } catch (SQLException failure) {
      error = ClientContext.describeFailure(failure);
    }
    context
        .history()
        .appendEntry(
            new HistoryEntry.Attempt(
                startMicros,
                context.history().getMicros(),
                broker,
                action,
                requiresRefusal,
                error));
    return error == null;
  }

  private void runWrite(
      @Nullable Integer addedLoad, @Nullable Integer removedLoad, String action, Request request)
      throws IOException, InterruptedException {
    HistoryFile history = context.history();
    long startMicros = history.getMicros();
    boolean isAcknowledged;
    do {
      isAcknowledged = sendRequest(action, false, request);
    } while (!isAcknowledged && context.continueAfter(200));
    history.appendEntry(
        new HistoryEntry.Write(
            startMicros,
            isAcknowledged ? history.getMicros() : HistoryEntry.NEVER,
            addedLoad,
            removedLoad));
    if (removedLoad != null) {
      removedLoads.add(removedLoad.intValue());
    }
    if (addedLoad != null) {
      liveLoads.add(addedLoad.intValue());
    }
  }

  /** Resends a live or a removed load, or other rows under a live ID. None may change the table. */
  private void repeatLoadId() throws IOException {
    int kind = random.nextInt(3);
    boolean isRemoved = kind == 0 && !removedLoads.isEmpty();
    IntArrayList loads = isRemoved ? removedLoads : liveLoads;
    int load = loads.getInt(random.nextInt(loads.size()));
    if (kind < 2) {
      sendRequest("repeat " + load, isRemoved, connection -> sendLoad(connection, load, null));
      return;
    }
    sendRequest(
        "conflict with " + load,
        true,
        connection -> {
          setLoadId(connection, load);
          startCopy(connection, context.table().generateRows(load).subList(0, 100)).endCopy();
        });
  }

  private static void setLoadId(Connection connection, int load) throws SQLException {
    executeSql(connection, "SET skipline.load_id = 'load-" + load + "'");
  }

  /** An odd load is one COPY; an even load is a transaction of two. */
  private void sendLoad(Connection connection, int load, @Nullable Integer replacedLoad)
      throws IOException, SQLException {
    List<EventTable.Row> rows = context.table().generateRows(load);
    setLoadId(connection, load);
    if (replacedLoad != null) {
      executeSql(connection, "SET skipline.replace_load_id = 'load-" + replacedLoad + "'");
    }
    long rowCount;
    if (load % 2 == 1) {
      rowCount = startCopy(connection, rows).endCopy();
    } else {
      executeSql(connection, "BEGIN");
      rowCount =
          startCopy(connection, rows.subList(0, 100)).endCopy()
              + startCopy(connection, rows.subList(100, rows.size())).endCopy();
      executeSql(connection, "COMMIT");
    }
    if (rowCount != rows.size()) {
      context
          .history()
          .appendViolation(
              "P1: load " + load + " has " + rows.size() + " rows, but COPY reported " + rowCount);
    }
  }

  /** Closes the socket within a COPY, or between a COPY and its COMMIT. */
  private void abandonLoad(int load) throws IOException {
    sendRequest(
        "abandon " + load,
        false,
        connection -> {
          List<EventTable.Row> rows = context.table().generateRows(load);
          if (random.nextBoolean()) {
            startCopy(connection, rows).flushCopy();
          } else {
            executeSql(connection, "BEGIN");
            startCopy(connection, rows).endCopy();
          }
          connection.abort(Runnable::run);
        });
  }

  private CopyIn startCopy(Connection connection, List<EventTable.Row> rows) throws SQLException {
    CopyIn copy =
        connection
            .unwrap(PGConnection.class)
            .getCopyAPI()
            .copyIn("COPY " + context.table().name() + " FROM STDIN WITH (FORMAT csv)");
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
