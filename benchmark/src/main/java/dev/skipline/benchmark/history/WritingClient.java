package dev.skipline.benchmark.history;

import static dev.skipline.benchmark.driver.ConnectionPool.executeSql;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.io.IOException;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;

/** Adds, repeats, abandons, replaces and removes loads, and records each. Not thread-safe. */
final class WritingClient {
  /** Bounds the table's size. Each client removes only its own loads. */
  private static final int MAX_LIVE_LOAD_COUNT = 20;

  private final ClientContext context;
  private final SplittableRandom random;
  private final LoadSender sender;
  private final IntArrayList liveLoads = new IntArrayList();

  private final IntArrayList removedLoads = new IntArrayList();

  @FunctionalInterface
  interface Request {
    void send(Connection connection) throws IOException, SQLException, InterruptedException;
  }

  WritingClient(ClientContext context, SplittableRandom random) {
    this.context = context;
    this.random = random;
    sender = new LoadSender(context, random);
  }

  void runRandomWrite() throws IOException, InterruptedException {
    int choice = random.nextInt(10);
    boolean removesLoad =
        liveLoads.size() >= MAX_LIVE_LOAD_COUNT || (choice == 2 && liveLoads.size() > 3);
    if (choice == 0) {
      int load = context.nextLoadNumber().getAndIncrement();
      sendRequest("abandon " + load, false, connection -> sender.abandonLoad(connection, load));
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

  /** Retries the load; returns false if the clients stopped before it was acknowledged. */
  boolean runLoad(int added, @Nullable Integer replaced) throws IOException, InterruptedException {
    return runWrite(
        added,
        replaced,
        replaced == null ? "load " + added : "replace " + replaced + " with " + added,
        connection -> sender.sendLoad(connection, added, replaced));
  }

  /** Sends {@code request} on a new connection to a random broker; returns whether it succeeded. */
  boolean sendRequest(String action, boolean requiresRefusal, Request request)
      throws IOException, InterruptedException {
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

  /** Returns false if the clients stopped before {@code request} succeeded. */
  boolean sendUntilAcknowledged(String action, Request request)
      throws IOException, InterruptedException {
    boolean isAcknowledged;
    do {
      isAcknowledged = sendRequest(action, false, request);
    } while (!isAcknowledged && context.continueAfter(200));
    return isAcknowledged;
  }

  private boolean runWrite(
      @Nullable Integer addedLoad, @Nullable Integer removedLoad, String action, Request request)
      throws IOException, InterruptedException {
    HistoryFile history = context.history();
    long startMicros = history.getMicros();
    boolean isAcknowledged = sendUntilAcknowledged(action, request);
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
    return isAcknowledged;
  }

  /** Resends a live or a removed load, or other rows under a live ID. None may change the table. */
  private void repeatLoadId() throws IOException, InterruptedException {
    int kind = random.nextInt(3);
    boolean isRemoved = kind == 0 && !removedLoads.isEmpty();
    IntArrayList loads = isRemoved ? removedLoads : liveLoads;
    int load = loads.getInt(random.nextInt(loads.size()));
    if (kind < 2) {
      sendRequest(
          "repeat " + load, isRemoved, connection -> sender.sendLoad(connection, load, null));
    } else {
      sendRequest(
          "conflict with " + load,
          true,
          connection -> sender.sendConflictingLoad(connection, load));
    }
  }
}
