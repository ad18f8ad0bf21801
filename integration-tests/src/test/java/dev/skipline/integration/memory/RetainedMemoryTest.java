package dev.skipline.integration.memory;

import static dev.skipline.integration.TestCluster.executeSql;
import static dev.skipline.integration.TestCluster.queryRows;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.sql.Connection;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntFunction;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/** Statements whose inputs or results, if the broker retained them, would exceed its heap. */
@Execution(ExecutionMode.SAME_THREAD)
class RetainedMemoryTest {
  private static SmallHeapCluster cluster;
  private final List<Connection> connections = new ArrayList<>();

  @BeforeAll
  static void startCluster() throws Exception {
    cluster = new SmallHeapCluster("256m");
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  @AfterEach
  void checkCluster() throws Exception {
    for (Connection connection : connections) {
      connection.abort(Runnable::run);
    }
    cluster.assertNodesHealthy();
    cluster.waitUntilReservedBelow(1 << 20);
  }

  private Connection connect() throws Exception {
    connections.add(cluster.nodes.connect());
    return connections.getLast();
  }

  private void runStatements(int count, IntFunction<String> sql) throws Exception {
    Connection connection = connect();
    for (int index = 0; index < count; index++) {
      executeSql(connection, sql.apply(index));
    }
  }

  @Test
  void statisticsRetainNoGroupingKey() throws Exception {
    runStatements(
        300,
        index ->
            "SELECT count(*) FROM numbers WHERE id < 3 GROUP BY strpos(repeat('x', 1000000 - "
                + index
                + "), label)");
  }

  @Test
  void cacheWeighsListsByTheirElements() throws Exception {
    runStatements(
        80,
        index ->
            "SELECT percentile_disc(0.5) WITHIN GROUP (ORDER BY id * interval '1 s') FROM numbers WHERE id < 100000 + "
                + index);
  }

  @Test
  void idleConnectionsRetainNoJoinInput() throws Exception {
    for (int index = 0; index < 60; index++) {
      assertThat(
              queryRows(
                  connect(),
                  "SELECT count(*) FROM numbers JOIN (SELECT g, repeat('x', 5000 + "
                      + index
                      + ") || g s FROM generate_series(1, 1000) g) t ON g = id WHERE s > label"))
          .containsExactly("1000");
    }
  }

  @Test
  void suspendedResultIsChargedEvenIfItIsCached() throws Exception {
    for (int index = 0; index < 10; index++) {
      SmallHeapCluster.openPortal(
          connect(), "SELECT id FROM numbers WHERE id < 100000 + " + index, 1);
    }
    assertThat(cluster.readReservedBytes()).isGreaterThan(10 * 100_000 * Long.BYTES);
  }

  @Test
  void correlatedSubqueryChargesItsOuterValues() {
    assertThatThrownBy(() ->
            cluster.nodes.executeSql(
                "SELECT sum((SELECT length(s) LIMIT 1)) FROM (SELECT repeat('x', 200000) || g s FROM generate_series(1, 5000) g) t"))
        .hasMessageContaining("memory limit");
  }

  @Test
  void existsRetainsNoOuterValue() throws Exception {
    assertThat(
            cluster.nodes.queryRows(
                "SELECT count(*) FROM generate_series(1, 4000000) g WHERE EXISTS (SELECT FROM numbers WHERE id = g AND id < 10)"))
        .containsExactly("9");
  }

  @Test
  void joinsTwoSmallTablesThatAConditionCompares() throws Exception {
    cluster.nodes.executeSql("CREATE TABLE towers (id integer, region integer)");
    cluster.loadRows("towers", 5000, id -> id + "," + id % 8);
    assertThat(
            cluster.nodes.queryRows(
                "SELECT count(*) FROM (SELECT id FROM numbers, generate_series(1, 3)) n JOIN towers a ON a.id = n.id % 5000 JOIN towers b ON b.id = (n.id + 1) % 5000 WHERE a.region <> b.region"))
        .containsExactly("1500000");
  }

  @Test
  void joinAbandonsAnInputThatProvesLarge() throws Exception {
    cluster.nodes.executeSql("CREATE TABLE pages (id integer, sector integer, url text)");
    cluster.loadRows("pages", 200_000, id -> id + ",1," + "x".repeat(400) + id);
    assertThat(
            cluster.nodes.queryRows(
                "SELECT right(a.url, 1) FROM pages a JOIN pages b ON a.id = b.id + 1 WHERE a.sector = 1 AND b.id < 3 ORDER BY 1"))
        .containsExactly("1", "2", "3");
  }

  /** The partials take a few bytes per group, and so they come to the broker. */
  @Test
  void groupsThatGrowWhenDecodedAreStreamed() throws Exception {
    assertThat(
            cluster.nodes.queryRows(
                "SELECT count(*), sum(c), max(k) = 249999.5 FROM (SELECT id / 2.0 k, (id * 0) / 2.0, (id * 0) / 4.0, count(*) c FROM numbers GROUP BY 1, 2, 3 HAVING count(*) > 0) t"))
        .containsExactly("500000|500000|t");
  }

  @Test
  void topGroupsByAnExpressionStayOnStorageNodes() throws Exception {
    assertThat(
            cluster.nodes.queryRows(
                "SELECT rpad(label, 200, '.') FROM numbers GROUP BY 1 ORDER BY round(avg(id), 1) DESC LIMIT 1"))
        .containsExactly("row 499999" + ".".repeat(190));
  }
}
