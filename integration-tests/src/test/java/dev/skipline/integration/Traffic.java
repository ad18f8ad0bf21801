package dev.skipline.integration;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.util.concurrent.Uninterruptibles;
import java.io.IOException;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Predicate;
import java.util.stream.LongStream;

/**
 * Loads and queries that run until it is closed, on a table {@code traffic}. Each query must see
 * every acknowledged load, and whole loads only.
 */
final class Traffic implements AutoCloseable {
  static final int LOAD_ROW_COUNT = 2000;
  private static final long LOAD_SUM = (long) LOAD_ROW_COUNT * (LOAD_ROW_COUNT - 1) / 2;

  /** Opens a connection to any broker that is up. */
  interface Connector {
    Connection connect() throws IOException, SQLException;
  }

  private interface Step {
    void run(Connection connection) throws Exception;
  }

  private final Connector connector;
  private final Predicate<SQLException> isRetryable;
  private final AtomicInteger loadCount = new AtomicInteger();
  private final AtomicInteger queryCount = new AtomicInteger();
  private final Queue<Throwable> failures = new ConcurrentLinkedQueue<>();
  private final List<Thread> threads;
  private volatile boolean isStopping;

  /** Any error is a failure. Each statement uses a new connection. */
  Traffic(Connector connector) throws Exception {
    this(connector, _ -> false);
  }

  Traffic(Connector connector, Predicate<SQLException> isRetryable) throws Exception {
    this.connector = connector;
    this.isRetryable = isRetryable;
    try (Connection connection = connector.connect()) {
      TestCluster.executeSql(connection, "CREATE TABLE traffic (v bigint, noise text)");
    }
    threads = List.of(startLoop(this::loadRows), startLoop(this::checkRows));
  }

  private Thread startLoop(Step step) {
    return Thread.ofPlatform()
        .daemon()
        .start(() -> {
          while (!isStopping && failures.isEmpty()) {
            try (Connection connection = connector.connect()) {
              step.run(connection);
            } catch (Exception | AssertionError failure) {
              if (!(failure instanceof SQLException error && isRetryable.test(error))) {
                failures.add(failure);
              }
            }
            Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(100));
          }
        });
  }

  private void loadRows(Connection connection) throws Exception {
    SplittableRandom random = new SplittableRandom(loadCount.get());
    TestCluster.executeSql(connection, "SET skipline.load_id = 'traffic-" + loadCount.get() + "'");
    TestCluster.copyCsv(
        connection,
        "traffic",
        StorageFaults.generateCsv(LOAD_ROW_COUNT, row -> row + "," + random.nextLong()));
    loadCount.incrementAndGet();
  }

  private void checkRows(Connection connection) throws SQLException {
    int minLoadCount = loadCount.get();
    TestCluster.executeSql(connection, "SET skipline.pruning = off");
    String row =
        TestCluster.queryRows(connection, "SELECT count(*), coalesce(sum(v), 0) FROM traffic")
            .getFirst();
    assertThat(row)
        .isIn(
            LongStream.rangeClosed(minLoadCount, loadCount.get() + 1)
                .mapToObj(count -> count * LOAD_ROW_COUNT + "|" + count * LOAD_SUM)
                .toList());
    queryCount.incrementAndGet();
  }

  /** Waits until {@code count} further loads and queries have succeeded. */
  void awaitProgress(int count) throws Exception {
    int expectedLoadCount = loadCount.get() + count;
    int expectedQueryCount = queryCount.get() + count;
    StorageFaults.waitUntil(
        "loads and queries succeed",
        () ->
            !failures.isEmpty()
                || (loadCount.get() >= expectedLoadCount
                    && queryCount.get() >= expectedQueryCount));
    checkFailures();
  }

  private void checkFailures() {
    if (!failures.isEmpty()) {
      throw new AssertionError("a load or query failed", failures.peek());
    }
  }

  @Override
  public void close() throws IOException, SQLException {
    isStopping = true;
    for (Thread thread : threads) {
      Uninterruptibles.joinUninterruptibly(thread);
    }
    checkFailures();
    try (Connection connection = connector.connect()) {
      checkRows(connection);
    }
  }
}
