package dev.skipline.integration;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.skipline.benchmark.data.Dataset;
import dev.skipline.benchmark.driver.ConnectionPool;
import dev.skipline.benchmark.driver.ScanFigures;
import dev.skipline.benchmark.query.SqlRenderer;
import dev.skipline.benchmark.query.StructuredQuery;
import dev.skipline.benchmark.verify.Answers;
import dev.skipline.benchmark.verify.ReferenceEvaluator;
import dev.skipline.benchmark.workload.Workload;
import java.io.IOException;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.LocalDate;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/** The main job at a small scale: generated loads, the query mixes and process failures. */
class ReferenceMixTest {
  private static final Dataset DATASET = new Dataset(1, 40, 20_000, LocalDate.of(2026, 10, 1));
  private static final int LOAD_COUNT = 48;
  private static TestCluster cluster;

  @BeforeAll
  static void loadCallRecords() throws Exception {
    cluster = TestCluster.start(6, 1);
    runCommand("generate --create-schema --load --rows-per-load=20000 --loads=" + LOAD_COUNT);
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  @AfterEach
  void restartKilledNodes() throws Exception {
    cluster.startAllNodes();
  }

  @Test
  void answersBothMixesOnAWideTableWhileLoadsCommit() throws Exception {
    String table = " --table=wide_calls --columns=250 --rows-per-load=3000";
    runCommand("generate --create-schema --load --format=csv --loads=12" + table);
    for (String mix : List.of("", " --incident")) {
      assertThat(
              runCommand(
                  "bench --rate=20 --duration=4 --warmup=0 --connections=8 --load-interval=1 --verify=1000 --query-seed=1"
                      + table
                      + mix))
          .containsPattern("\\d+ loads committed")
          .containsPattern("Verified \\d\\d+ sampled answers: 0 wrong");
    }
  }

  @Test
  void readsFewRowsForATowerRange() throws Exception {
    // Pruning cannot skip less than a page, so this needs denser loads than the other tests.
    runCommand(
        "generate --create-schema --load --table=dense_calls --columns=12 --rows-per-load=400000 --first-load=9 --loads=2");
    try (Connection connection = cluster.connect()) {
      ScanFigures figures =
          ScanFigures.parse(
              ConnectionPool.executeSql(
                  connection,
                  ScanFigures.EXPLAIN_PREFIX
                      + "SELECT * FROM dense_calls WHERE start_time::date = '2026-10-01' AND tower_id BETWEEN 4410 AND 4490 AND dropped"));
      assertThat(figures.getRowPercent()).isStrictlyBetween(0.0, 1.0);
    }
  }

  @Test
  void answersExactlyWithTwoStorageNodesKilled() throws Exception {
    cluster.killNodes("storage-1", "storage-2");
    assertExactAnswers(1);
  }

  @Test
  void failsWhenEveryCopyOfAChunkIsDown() throws Exception {
    cluster.killNodes("storage-1", "storage-2", "storage-3", "storage-4", "storage-5");
    assertThatThrownBy(() -> cluster.queryRows("SELECT count(*) FROM calls WHERE call_id % 7 = 1"))
        .isInstanceOf(SQLException.class)
        .hasMessageContaining("replica");
  }

  @Test
  void keepsEveryLoadWhenAllProcessesAreKilled() throws Exception {
    cluster.killAllNodes();
    cluster.startAllNodes();
    assertThat(cluster.queryRows("SELECT count(DISTINCT call_id) FROM calls"))
        .containsExactly(Long.toString(DATASET.countRows(LOAD_COUNT)));
    assertExactAnswers(2);
  }

  private static void assertExactAnswers(long querySeed) throws IOException, SQLException {
    try (Connection connection = cluster.connect()) {
      TestCluster.executeSql(connection, "SET skipline.cache = off");
      for (int index = 0; index < 100; index++) {
        StructuredQuery query =
            new Workload(DATASET, querySeed).createQuery(index, LOAD_COUNT).query();
        String sql = new SqlRenderer().renderQuery(query, "calls");
        var actual = Answers.parseRows(query, ConnectionPool.executeSql(connection, sql));
        assertThat(
                Answers.findDifference(
                    query, ReferenceEvaluator.evaluateQuery(DATASET, query, LOAD_COUNT), actual))
            .as(sql)
            .isEmpty();
      }
    }
  }

  private static String runCommand(String arguments) throws IOException, InterruptedException {
    return CommandResult.runSkipline((arguments + " --url=" + cluster.getUrl()).split(" ", -1))
        .assertSuccess();
  }
}
