package dev.skipline.benchmark.history;

import dev.skipline.cli.client.ConnectionUrl;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Properties;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;

/** What the recording clients share. */
record ClientContext(
    List<ConnectionUrl> urls,
    EventTable table,
    HistoryFile history,
    AtomicInteger nextLoadNumber,
    AtomicInteger multiConnectionLoadCount,
    CountDownLatch stopSignal) {
  static final int SOCKET_TIMEOUT_SECONDS = 60;

  Connection openConnection(int broker) throws SQLException {
    Properties properties = new Properties();
    properties.setProperty("connectTimeout", "10");
    properties.setProperty("socketTimeout", String.valueOf(SOCKET_TIMEOUT_SECONDS));
    properties.setProperty("binaryTransfer", "false");
    return urls.get(broker).connect(properties);
  }

  /** Returns a context whose clients stop after {@code timeout}, even if these have stopped. */
  ClientContext withTimeout(Duration timeout) {
    CountDownLatch timeoutSignal = new CountDownLatch(1);
    CompletableFuture.delayedExecutor(timeout.toMillis(), TimeUnit.MILLISECONDS)
        .execute(timeoutSignal::countDown);
    return new ClientContext(
        urls, table, history, nextLoadNumber, multiConnectionLoadCount, timeoutSignal);
  }

  /** Waits for {@code millis}; returns false as soon as the clients are to stop. */
  boolean continueAfter(long millis) throws InterruptedException {
    return !stopSignal.await(millis, TimeUnit.MILLISECONDS);
  }

  static String describeFailure(SQLException failure) {
    return failure.getSQLState() + " " + failure.getMessage();
  }
}
