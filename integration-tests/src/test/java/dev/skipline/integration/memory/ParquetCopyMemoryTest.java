package dev.skipline.integration.memory;

import static dev.skipline.integration.ParquetFiles.exportQuery;
import static dev.skipline.integration.ParquetFiles.queryFile;
import static dev.skipline.integration.memory.SmallHeapCluster.joinItems;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.postgresql.PGConnection;
import org.postgresql.copy.CopyOut;

/** Parquet exports on a broker with a heap of 256 MB. */
@Execution(ExecutionMode.SAME_THREAD)
class ParquetCopyMemoryTest {
  private static SmallHeapCluster cluster;
  @TempDir private Path directory;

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
    cluster.assertNodesHealthy();
    cluster.waitUntilReservedBelow(1 << 20);
  }

  @Test
  void exportsColumnsThatAreLargeInDifferentRowGroups() throws Exception {
    Path file = directory.resolve("sparse.parquet");
    String column = "CASE WHEN id / 32000 = %d THEN repeat(md5(label), 16) END AS c%<d";
    exportQuery(
        cluster.nodes,
        "SELECT %s FROM (SELECT id, id::text AS label FROM generate_series(0, 32000 * 20 - 1) id) t"
            .formatted(joinItems(20, ", ", column::formatted)),
        file);
    assertThat(queryFile(file, "SELECT count(*), count(DISTINCT c19) FROM exported"))
        .containsExactly("640000|32000");
  }

  @Test
  void exportsManyRowGroupsOfManyColumns() throws Exception {
    Path file = directory.resolve("wide.parquet");
    exportQuery(
        cluster.nodes,
        "SELECT %s FROM generate_series(1::bigint, 250000) g"
            .formatted(joinItems(1000, ", ", "g + %d AS c%<d"::formatted)),
        file);
    assertThat(queryFile(file, "SELECT count(*), sum(c999 - c0) FROM exported"))
        .containsExactly("250000|249750000");
  }

  /** Each element is a copy of 1 MB, so one array is larger than the heap. */
  @Test
  void refusesAnArrayBeforeItsElementsAreCopied() {
    String query =
        "SELECT ARRAY[%s] FROM (SELECT repeat(md5(g::text), 30000) AS value FROM generate_series(1, 2) g ORDER BY 1 LIMIT 2) t"
            .formatted(joinItems(400, ", ", _ -> "value"));
    assertThatThrownBy(() -> exportQuery(cluster.nodes, query, directory.resolve("array.parquet")))
        .isInstanceOfSatisfying(
            SQLException.class, failure -> assertThat(failure.getSQLState()).isEqualTo("54000"));
  }

  @Test
  void runsExportsConcurrently() throws Exception {
    List<Callable<Long>> exports =
        IntStream.range(0, 4)
            .<Callable<Long>>mapToObj(index ->
                () ->
                    exportQuery(cluster.nodes, "TABLE numbers", directory.resolve("file" + index)))
            .toList();
    try (ExecutorService executor = Executors.newCachedThreadPool()) {
      for (Future<Long> rowCount : executor.invokeAll(exports)) {
        assertThat(rowCount.get()).isEqualTo(SmallHeapCluster.ROW_COUNT);
      }
    }
  }

  @Test
  void cancelReleasesTheMemoryOfAnUnreadExport() throws Exception {
    try (Connection connection = cluster.nodes.connect()) {
      int processId = SmallHeapCluster.getProcessId(connection);
      CopyOut copy =
          connection
              .unwrap(PGConnection.class)
              .getCopyAPI()
              .copyOut(
                  "COPY (SELECT md5(g::text) FROM generate_series(1, 100000000) g) TO STDOUT (FORMAT parquet)");
      assertThat(copy.readFromCopy()).isNotEmpty();
      cluster.nodes.executeSql("SELECT pg_cancel_backend(" + processId + ")");
      cluster.waitUntilReservedBelow(1 << 20);
      assertThatThrownBy(
              () -> {
                while (copy.readFromCopy() != null) {}
              })
          .isInstanceOfSatisfying(
              SQLException.class, failure -> assertThat(failure.getSQLState()).isEqualTo("57014"));
    }
  }
}
