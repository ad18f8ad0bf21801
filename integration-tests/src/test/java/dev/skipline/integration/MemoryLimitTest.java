package dev.skipline.integration;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import dev.skipline.server.local.LocalNode;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Runs groupings that need many times the heap of a node. */
class MemoryLimitTest {
  private static final int ROW_COUNT = 4_000_000;

  private static final List<String> OVERSIZED_QUERIES =
      List.of(
          "SELECT repeat(id::text, 40), count(*) FROM t GROUP BY 1 ORDER BY 2, 1 LIMIT 1",
          "SELECT count(DISTINCT repeat(id::text, 40)) FROM t",
          "SELECT id, approx_count_distinct(id) FROM t GROUP BY 1 ORDER BY 2, 1 LIMIT 1",
          "SELECT id % 7, array_agg(repeat(id::text, 40)) FROM t GROUP BY 1");

  @Test
  void oversizedGroupingsFailAndNodesKeepServing() throws Exception {
    try (TestCluster cluster =
            TestCluster.start(
                2, 1, "storage:-Xmx384m", "broker:-Xmx384m", "-XX:+ExitOnOutOfMemoryError");
        ExecutorService clients = Executors.newVirtualThreadPerTaskExecutor()) {
      cluster.executeSql("CREATE TABLE t (id bigint)");
      for (int first = 0; first < ROW_COUNT; first += ROW_COUNT / 4) {
        cluster.copyCsv(
            "t",
            IntStream.range(first, first + ROW_COUNT / 4)
                .mapToObj(id -> id + "\n")
                .collect(Collectors.joining()));
      }
      for (String sql : OVERSIZED_QUERIES) {
        assertThat(findErrorState(cluster, sql)).as(sql).isEqualTo("53200");
      }
      List<Callable<String>> concurrentQueries = new ArrayList<>();
      for (String sql : OVERSIZED_QUERIES) {
        concurrentQueries.addAll(Collections.nCopies(2, () -> findErrorState(cluster, sql)));
      }
      // A query that finds the memory taken by others gets the retryable 53000.
      for (Future<String> state : clients.invokeAll(concurrentQueries)) {
        assertThat(state.get()).isIn("53200", "53000");
      }
      for (LocalNode node : cluster.getLocalCluster().listNodes()) {
        assertThat(cluster.getLocalCluster().findProcess(node)).as(node.id()).isPresent();
      }
      assertThat(
              cluster.queryRows(
                  "SELECT id / 2, count(*) FROM t GROUP BY 1 ORDER BY 2, 1 DESC LIMIT 1"))
          .containsExactly((ROW_COUNT / 2 - 1) + "|2");
      assertThat(
              cluster.queryRows(
                  "SELECT id % 1999999, count(DISTINCT id) FROM t GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 3"))
          .containsExactly("0|3", "1|3", "2|2");
      assertThat(
              cluster.queryRows(
                  "SELECT id % 3999998, count(*), min(id), max(id), sum(id) FROM t GROUP BY 1 HAVING count(*) > 1 ORDER BY 1"))
          .containsExactly("0|2|0|3999998|3999998", "1|2|1|3999999|4000000");
    }
  }

  private static String findErrorState(TestCluster cluster, String sql) {
    SQLException failure = catchThrowableOfType(SQLException.class, () -> cluster.queryRows(sql));
    assertThat((Throwable) failure).as(sql).hasMessageContaining("memory");
    return failure.getSQLState();
  }
}
