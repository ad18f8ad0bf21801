package dev.skipline.integration;

import static org.assertj.core.api.Assertions.assertThat;

import dev.skipline.cli.local.LocalNode;
import java.io.IOException;
import java.nio.file.Files;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Sends small storage nodes more join tables and key lists at once than their heaps hold. */
class StorageOverloadTest {
  private static final int KEY_COUNT = 60_000;
  private static final int DAY_COUNT = 20;
  private static final int ROWS_PER_DAY = 6_000;
  private static final int CLIENT_COUNT = 32;
  private static final Duration OVERLOAD_DURATION = Duration.ofSeconds(12);
  private static final Duration MAX_RECOVERY_DURATION = Duration.ofSeconds(10);

  /** Each counts every call but one of each day, whose duration is the parameter. */
  private static final List<String> JOINS =
      List.of(
          "SELECT count(city), count(plan) FROM calls JOIN subscribers ON id = subscriber WHERE duration <> %d",
          "SELECT count(city), count(plan) FROM calls JOIN subscribers USING (msisdn) WHERE duration <> %d",
          "SELECT count(*), count(msisdn) FROM calls WHERE msisdn IN (SELECT msisdn FROM subscribers) AND duration <> %d");

  private final AtomicBoolean isOverloading = new AtomicBoolean(true);

  private final AtomicInteger answeredJoinCount = new AtomicInteger();

  @Test
  void nodesServeShortQueriesDuringOverloadAndEverythingAfterIt() throws Exception {
    try (TestCluster cluster =
            TestCluster.start(
                2,
                1,
                "storage:-Xmx256m",
                "storage:-XX:ActiveProcessorCount=1",
                "broker:-Xmx6g",
                "-XX:+ExitOnOutOfMemoryError");
        ExecutorService threads = Executors.newCachedThreadPool()) {
      loadTables(cluster);
      List<CompletableFuture<?>> clients = new ArrayList<>();
      try (Connection connection = connectWithoutCache(cluster)) {
        for (int client = 0; client < CLIENT_COUNT; client++) {
          Random random = new Random(client);
          clients.add(CompletableFuture.runAsync(() -> sendJoins(cluster, random), threads));
        }
        long endNanos = System.nanoTime() + OVERLOAD_DURATION.toNanos();
        for (int duration = 0; System.nanoTime() < endNanos; duration++) {
          assertThat(
                  TestCluster.queryRows(
                      connection,
                      "SELECT count(*) FROM calls WHERE duration = " + duration % ROWS_PER_DAY))
              .containsExactly(Integer.toString(DAY_COUNT));
          Thread.sleep(50);
        }
        isOverloading.set(false);

        try {
          CompletableFuture.allOf(clients.toArray(CompletableFuture<?>[]::new))
              .get(MAX_RECOVERY_DURATION.toSeconds(), TimeUnit.SECONDS);
        } catch (TimeoutException _) {
          // On a busy machine the last joins may still run, but no new one may be refused.
        }
        for (String join : JOINS) {
          checkJoin(connection, join, 0);
        }
        clients.forEach(CompletableFuture::join);
      } finally {
        isOverloading.set(false);
      }
      assertThat(answeredJoinCount).hasPositiveValue();
      for (LocalNode node : cluster.getLocalCluster().listNodes()) {
        assertThat(cluster.getLocalCluster().findProcess(node)).as(node.id()).isPresent();
        assertThat(Files.readString(cluster.getLocalCluster().getLogFile(node)))
            .doesNotContain("OutOfMemoryError");
      }
    }
  }

  private static void loadTables(TestCluster cluster) throws Exception {
    cluster.executeSql("CREATE TABLE subscribers (id bigint, msisdn text, plan text, city text)");
    cluster.executeSql(
        "CREATE TABLE calls (day timestamp, subscriber bigint, msisdn text, duration int) WITH (time_column = 'day')");
    cluster.copyCsv(
        "subscribers",
        IntStream.range(0, KEY_COUNT)
            .mapToObj(
                key -> "%s,plan %d,city %d\n".formatted(formatKeys(key), key % 17, key % 3001))
            .collect(Collectors.joining()));
    Random random = new Random(1);
    cluster.copyCsv(
        "calls",
        IntStream.range(0, DAY_COUNT * ROWS_PER_DAY)
            .mapToObj(row ->
                "2026-11-%02d,%s,%d\n"
                    .formatted(
                        1 + row / ROWS_PER_DAY,
                        formatKeys(random.nextInt(KEY_COUNT)),
                        row % ROWS_PER_DAY))
            .collect(Collectors.joining()));
  }

  private static String formatKeys(int key) {
    return "%1$d,49%1$012d".formatted(key * 7919L);
  }

  private static Connection connectWithoutCache(TestCluster cluster)
      throws IOException, SQLException {
    Connection connection = cluster.connect();
    TestCluster.executeSql(connection, "SET skipline.cache = off");
    return connection;
  }

  private void sendJoins(TestCluster cluster, Random random) {
    try (Connection connection = connectWithoutCache(cluster)) {

      while (isOverloading.get()) {
        try {
          checkJoin(
              connection, JOINS.get(random.nextInt(JOINS.size())), random.nextInt(ROWS_PER_DAY));
          answeredJoinCount.incrementAndGet();
        } catch (SQLException failure) {
          assertThat(failure.getSQLState()).as(failure.getMessage()).isEqualTo("53000");
        }
      }
    } catch (IOException | SQLException failure) {
      throw new IllegalStateException(failure);
    }
  }

  private static void checkJoin(Connection connection, String join, int duration)
      throws SQLException {
    int expectedCount = DAY_COUNT * (ROWS_PER_DAY - 1);
    assertThat(TestCluster.queryRows(connection, join.formatted(duration)))
        .containsExactly(expectedCount + "|" + expectedCount);
  }
}
