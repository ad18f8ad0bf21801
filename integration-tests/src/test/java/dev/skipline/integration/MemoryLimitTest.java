package dev.skipline.integration;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import com.google.common.collect.Iterables;
import dev.skipline.cli.local.LocalNode;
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

  /** A grouping, a sort and a window partition that run on the broker. */
  private static final List<String> OVERSIZED_BROKER_QUERIES =
      List.of(
          "SELECT (SELECT max(n) FROM (SELECT g n FROM generate_series(1, 100000000) g GROUP BY 1) t)",
          "SELECT sum(g) OVER (ORDER BY g) FROM generate_series(1, 1500000) g",
          "SELECT lag(s) OVER () FROM (SELECT repeat('x', 1000000) s FROM generate_series(1, 5000)) t");

  private static TestCluster startCluster(List<String> serverOptions) throws Exception {
    return TestCluster.startWithSingleMember(
        2,
        1,
        List.of("storage:-Xmx384m", "broker:-Xmx384m", "-XX:+ExitOnOutOfMemoryError"),
        serverOptions);
  }

  private static void loadRows(TestCluster cluster) throws Exception {
    cluster.executeSql("CREATE TABLE t (id bigint)");
    for (int first = 0; first < ROW_COUNT; first += ROW_COUNT / 4) {
      cluster.copyCsv(
          "t",
          IntStream.range(first, first + ROW_COUNT / 4)
              .mapToObj(id -> id + "\n")
              .collect(Collectors.joining()));
    }
  }

  @Test
  void oversizedGroupingSpills() throws Exception {
    try (TestCluster cluster = startCluster(List.of());
        ExecutorService clients = Executors.newVirtualThreadPerTaskExecutor()) {
      loadRows(cluster);
      assertThat(cluster.queryRows(OVERSIZED_QUERIES.getFirst()))
          .containsExactly("0".repeat(40) + "|1");

      // The last query has no result that fits a node, with or without spilling.
      List<List<String>> expectedResults =
          List.of(
              List.of("0".repeat(40) + "|1"),
              List.of(Integer.toString(ROW_COUNT)),
              List.of("0|1"),
              List.of("53200"));
      List<Callable<List<String>>> queries = new ArrayList<>();
      for (String sql : OVERSIZED_QUERIES) {
        queries.addAll(Collections.nCopies(2, () -> queryRowsOrErrorState(cluster, sql)));
      }
      List<Future<List<String>>> results = clients.invokeAll(queries);
      for (int index = 0; index < results.size(); index++) {
        assertThat(results.get(index).get())
            .as(OVERSIZED_QUERIES.get(index / 2))
            .isIn(List.of(expectedResults.get(index / 2), List.of("53200"), List.of("53000")));
      }
      assertNodesRun(cluster);
    }
  }

  /** The partials are below the size at which they always merge on the storage nodes. */
  @Test
  void groupsThatExceedTheBrokerFeedOperatorsThatSpill() throws Exception {
    try (TestCluster cluster = startCluster(List.of())) {
      cluster.executeSql("CREATE TABLE codes (id bigint, code char(40))");
      cluster.copyCsv(
          "codes",
          String.join(
              "\n",
              cluster.queryRows(
                  "SELECT i || ',' || md5(i::text) FROM generate_series(1, 900000) i")));
      assertThat(
              cluster.queryRows(
                  "SELECT count(*) FROM codes a WHERE NOT EXISTS (SELECT FROM codes b WHERE b.id = a.id / 3 * 3 AND b.code <> a.code)"))
          .containsExactly("300002");
      assertThat(
              cluster.queryRows(
                  "SELECT count(*) FROM (SELECT code FROM codes EXCEPT ALL SELECT code FROM codes WHERE id % 3 = 0) rest"))
          .containsExactly("600000");
      assertThat(
              cluster.queryRows(
                  "SELECT count(*) FROM codes WHERE code NOT IN (SELECT code FROM codes WHERE id % 3 > 0)"))
          .containsExactly("300000");
    }
  }

  @Test
  void oversizedGroupingsFailWithoutSpillingAndNodesKeepServing() throws Exception {
    try (TestCluster cluster =
            startCluster(List.of("storage:--spill-quota-mib=0", "broker:--spill-quota-mib=0"));
        ExecutorService clients = Executors.newVirtualThreadPerTaskExecutor()) {
      loadRows(cluster);
      for (String sql : Iterables.concat(OVERSIZED_QUERIES, OVERSIZED_BROKER_QUERIES)) {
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
      assertNodesRun(cluster);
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

  private static void assertNodesRun(TestCluster cluster) throws Exception {
    for (LocalNode node : cluster.getLocalCluster().listNodes()) {
      assertThat(cluster.getLocalCluster().findProcess(node)).as(node.id()).isPresent();
    }
  }

  private static List<String> queryRowsOrErrorState(TestCluster cluster, String sql)
      throws Exception {
    try {
      return cluster.queryRows(sql);
    } catch (SQLException failure) {
      return List.of(failure.getSQLState());
    }
  }

  private static String findErrorState(TestCluster cluster, String sql) {
    SQLException failure = catchThrowableOfType(SQLException.class, () -> cluster.queryRows(sql));
    assertThat((Throwable) failure).as(sql).hasMessageContaining("memory");
    return failure.getSQLState();
  }
}
