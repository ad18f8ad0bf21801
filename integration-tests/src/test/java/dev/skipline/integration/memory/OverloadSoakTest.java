package dev.skipline.integration.memory;

import static dev.skipline.integration.TestCluster.executeSql;
import static dev.skipline.integration.TestCluster.queryRows;
import static dev.skipline.integration.memory.SmallHeapCluster.ROW_COUNT;
import static dev.skipline.integration.memory.SmallHeapCluster.openPortal;
import static dev.skipline.integration.memory.SmallHeapCluster.startCopyIn;
import static dev.skipline.integration.memory.SmallHeapCluster.startCopyOut;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Ascii;
import com.google.common.collect.ConcurrentHashMultiset;
import com.google.common.collect.Multiset;
import java.net.SocketTimeoutException;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.sql.Types;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAccumulator;
import org.junit.jupiter.api.Test;
import org.postgresql.copy.CopyIn;
import org.postgresql.copy.CopyOut;

/**
 * Runs short queries beside random oversized statements, stalled clients and loads. The properties
 * {@code soak.seconds} and {@code soak.seed} make a longer or different run.
 */
class OverloadSoakTest {
  private static final long SECONDS = Long.getLong("soak.seconds", 30);
  private static final long SEED = Long.getLong("soak.seed", 1);

  /** Limits on size and memory, and the timeout. */
  private static final Set<String> LIMIT_STATES =
      Set.of("53000", "53200", "54000", "54001", "54S01", "57014", "22003");

  private final Multiset<String> outcomes = ConcurrentHashMultiset.create();
  private final LongAccumulator slowestShortMillis = new LongAccumulator(Math::max, 0);
  private final AtomicLong loadedRowCount = new AtomicLong();
  private SmallHeapCluster cluster;
  private volatile long deadlineNanos;

  private interface Client {
    void runOnce(SplittableRandom random) throws Exception;
  }

  @Test
  void shortQueriesSucceedAndNoNodeRunsOutOfMemory() throws Exception {
    try (SmallHeapCluster started = new SmallHeapCluster();
        ExecutorService threads = Executors.newCachedThreadPool()) {
      cluster = started;
      cluster.createWideTable("wide", 250, 70_000);
      cluster.nodes.executeSql("CREATE TABLE loaded (id int, body text) WITH (cluster_by = 'id')");
      deadlineNanos = System.nanoTime() + Duration.ofSeconds(SECONDS).toNanos();
      SplittableRandom seeds = new SplittableRandom(SEED);
      List<Future<?>> clients = new ArrayList<>();
      for (Map.Entry<Integer, Client> group :
          List.<Map.Entry<Integer, Client>>of(
              Map.entry(2, this::runShortQueries),
              Map.entry(6, this::runLargeStatement),
              Map.entry(1, this::sendLargeParameter),
              Map.entry(10, this::stallResult),
              Map.entry(2, this::runLoad))) {
        for (int index = 0; index < group.getKey(); index++) {
          SplittableRandom random = seeds.split();
          clients.add(threads.submit(() -> repeatUntilDeadline(group.getValue(), random)));
        }
      }
      try {
        for (Future<?> client : clients) {
          client.get();
        }
      } finally {
        System.out.printf("%s; slowest short query: %d ms%n", outcomes, slowestShortMillis.get());
        cluster.assertNodesHealthy();
      }
      assertThat(outcomes).contains("short query", "large success", "load success");
      assertThat(cluster.nodes.queryRows("SELECT count(*) FROM loaded"))
          .containsExactly(loadedRowCount.toString());
      cluster.waitUntilReservedBelow(1 << 20);
    }
  }

  private boolean repeatUntilDeadline(Client client, SplittableRandom random) throws Exception {
    try {
      while (System.nanoTime() < deadlineNanos) {
        client.runOnce(random);
      }
      return true;
    } finally {
      deadlineNanos = Math.min(deadlineNanos, System.nanoTime());
    }
  }

  private void runShortQueries(SplittableRandom random) throws Exception {
    try (Connection connection = cluster.nodes.connect()) {
      for (int round = 0; round < 10; round++) {
        long id = random.nextInt(ROW_COUNT - 1000);
        checkShortQuery(connection, "SELECT label FROM numbers WHERE id = " + id, "row " + id);
        checkShortQuery(
            connection,
            "SELECT count(*), sum(id) FROM numbers WHERE id BETWEEN %d AND %<d + 999".formatted(id),
            "1000|" + (1000 * id + 499_500));
        checkShortQuery(
            connection,
            "SELECT bucket, max(id) FROM numbers WHERE id <= %d GROUP BY 1 ORDER BY 2 DESC LIMIT 1"
                .formatted(id),
            id % 10 + "|" + id);
        Thread.sleep(20);
      }
    }
  }

  private void checkShortQuery(Connection connection, String sql, String expected)
      throws SQLException {
    long startNanos = System.nanoTime();
    assertThat(queryRows(connection, sql)).as(sql).containsExactly(expected);
    slowestShortMillis.accumulate(Duration.ofNanos(System.nanoTime() - startNanos).toMillis());
    outcomes.add("short query");
  }

  /** Draws a size whose logarithm is uniform over the three decades up to {@code maxSize}. */
  private static int drawSize(SplittableRandom random, int maxSize) {
    return (int) Math.ceil(maxSize * Math.pow(1000, -random.nextDouble()));
  }

  private static String drawStatement(SplittableRandom random) {
    LargeStatements.Template template =
        LargeStatements.TEMPLATES.get(random.nextInt(LargeStatements.TEMPLATES.size()));
    return template.generator().apply(drawSize(random, template.maxSize()));
  }

  private Connection connectWithTimeout(SplittableRandom random) throws Exception {
    return cluster.nodes.connect(
        "broker-1",
        Map.of(
            "options", "-c statement_timeout=" + random.nextInt(500, 8000), "socketTimeout", "60"));
  }

  private void runLargeStatement(SplittableRandom random) throws Exception {
    String sql = drawStatement(random);
    try (Connection connection = connectWithTimeout(random)) {
      CopyOut copy = startCopyOut(connection, sql);
      while (copy.readFromCopy() != null) {}
      outcomes.add("large success");
    } catch (SQLException failure) {
      recordFailure("large", sql, failure);
    }
  }

  private void sendLargeParameter(SplittableRandom random) throws Exception {
    String sql = "SELECT count(*) FROM numbers WHERE id = ANY(?::int[])";
    String array = "{" + "7,".repeat(drawSize(random, 8_000_000)) + "8}";
    try (Connection connection = connectWithTimeout(random);
        PreparedStatement statement = connection.prepareStatement(sql)) {
      statement.setObject(1, array, Types.OTHER);
      statement.execute();
      outcomes.add("parameter success");
    } catch (SQLException failure) {
      recordFailure("parameter", sql, failure);
    }
  }

  /** Stops reading a result, and then disconnects. */
  private void stallResult(SplittableRandom random) throws Exception {
    String sql =
        switch (random.nextInt(3)) {
          case 0 -> "TABLE wide";
          case 1 ->
              "SELECT id, repeat(label, %d) FROM numbers ORDER BY id"
                  .formatted(random.nextInt(1, 20));
          default -> drawStatement(random);
        };
    boolean usesPortal = random.nextBoolean();
    int stallMillis = random.nextInt(5000);
    Connection connection = connectWithTimeout(random);
    try {
      if (usesPortal) {
        openPortal(connection, sql, 1);
      } else {
        startCopyOut(connection, sql);
      }
      Thread.sleep(stallMillis);
      outcomes.add("stalled");
    } catch (SQLException failure) {
      recordFailure("stalled", sql, failure);
    } finally {
      connection.abort(Runnable::run);
    }
  }

  private void runLoad(SplittableRandom random) throws Exception {
    int valueBytes = drawSize(random, 200_000);
    int rowCount = Math.ceilDiv(drawSize(random, 100 << 20), valueBytes);
    String body = "x".repeat(valueBytes);
    int stallMillis = random.nextInt(2000);
    boolean commits = random.nextInt(4) > 0;
    try (Connection connection = cluster.nodes.connect()) {
      executeSql(connection, "BEGIN");
      CopyIn copy = startCopyIn(connection, "loaded");
      for (int row = 0; row < rowCount; row++) {
        byte[] line = (row + "," + row + body + "\n").getBytes(UTF_8);
        copy.writeToCopy(line, 0, line.length);
      }
      Thread.sleep(stallMillis);
      copy.endCopy();
      if (commits) {
        executeSql(connection, "COMMIT");
        loadedRowCount.addAndGet(rowCount);
        outcomes.add("load success");
      }
    } catch (SQLException failure) {
      recordFailure("load", "COPY of %d rows of %d bytes".formatted(rowCount, valueBytes), failure);
    }
  }

  /** Revocation may end the session of a client that does not read, and its error is then lost. */
  private void recordFailure(String kind, String sql, SQLException failure) {
    boolean isExpected =
        LIMIT_STATES.contains(failure.getSQLState())
            || (!kind.equals("load")
                && failure.getSQLState().startsWith("08")
                && !(failure.getCause() instanceof SocketTimeoutException));
    if (!isExpected) {
      throw new AssertionError(Ascii.truncate(sql, 300, "..."), failure);
    }
    outcomes.add(kind + " " + failure.getSQLState());
  }
}
