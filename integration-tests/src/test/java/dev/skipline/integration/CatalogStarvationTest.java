package dev.skipline.integration;

import static dev.skipline.integration.CatalogFaults.MEMBERS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.base.Stopwatch;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/** Catalog members that get little or no CPU time, on real processes. */
class CatalogStarvationTest {
  private static final Duration CONVERGENCE_TIMEOUT = Duration.ofSeconds(60);
  private static final int EXPECTED_SUCCESS_COUNT = 15;
  private static final String QUERY = "SELECT sum(n) FROM numbers";

  private static CatalogFaults faults;
  private static TestCluster cluster;

  @BeforeAll
  static void startCluster() throws Exception {
    faults = CatalogFaults.startCluster(3);
    cluster = faults.cluster();
    faults.loadNumber(1);
  }

  @AfterAll
  static void stopCluster() {
    faults.close();
  }

  /** Statements may fail until the election timeout has grown. */
  @Test
  void keepsALeaderWhileEveryMemberIsMostlyPaused() throws Exception {
    AtomicBoolean isStarving = new AtomicBoolean(true);
    int consecutiveSuccessCount = 0;
    List<Future<?>> pausers = new ArrayList<>();
    try (ExecutorService executor = Executors.newCachedThreadPool();
        Connection connection = cluster.connect()) {
      for (String member : MEMBERS) {
        Random random = new Random(pausers.size());
        pausers.add(
            executor.submit(() -> {
              while (isStarving.get()) {
                cluster.pauseNode(member);
                Thread.sleep(300 + random.nextInt(650));
                cluster.resumeNode(member);
                Thread.sleep(40);
              }
              return null;
            }));
      }
      try {
        Stopwatch stopwatch = Stopwatch.createStarted();
        while (consecutiveSuccessCount < EXPECTED_SUCCESS_COUNT
            && stopwatch.elapsed().compareTo(CONVERGENCE_TIMEOUT) < 0) {
          Thread.sleep(100);
          try {
            TestCluster.executeSql(connection, QUERY);
            consecutiveSuccessCount++;
          } catch (SQLException _) {
            consecutiveSuccessCount = 0;
          }
        }
      } finally {
        isStarving.set(false);
      }
    }
    for (Future<?> pauser : pausers) {
      pauser.get();
    }
    assertThat(consecutiveSuccessCount).isEqualTo(EXPECTED_SUCCESS_COUNT);
  }

  @Test
  void eachStatementWaitsForItsOwnTimeout() throws Exception {
    try (ExecutorService executor = Executors.newCachedThreadPool();
        Connection first = cluster.connect();
        Connection second = cluster.connect()) {
      Future<?> secondQuery;
      try {
        for (String member : MEMBERS) {
          cluster.pauseNode(member);
        }
        // The lease renewal is then the running read, so both statements share the next one.
        Thread.sleep(1000);
        secondQuery =
            executor.submit(() -> {
              Thread.sleep(8000);
              TestCluster.executeSql(second, QUERY);
              return null;
            });
        assertThatThrownBy(() -> TestCluster.executeSql(first, QUERY))
            .isInstanceOf(SQLException.class)
            .hasMessageContaining("no catalog leader");
      } finally {
        for (String member : MEMBERS) {
          cluster.resumeNode(member);
        }
      }
      assertThat(secondQuery).succeedsWithin(Duration.ofSeconds(30));
    }
  }
}
