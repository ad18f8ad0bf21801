package dev.skipline.integration;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.Statement;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.postgresql.PGConnection;
import org.postgresql.copy.CopyIn;

/** Scans more text than a storage node's heap holds, and very wide rows. Any full heap is fatal. */
@Execution(ExecutionMode.SAME_THREAD)
class LargeValueScanTest {
  private static final int ROW_COUNT = 4_000;
  private static final int VALUE_BYTES = 100_000;
  private static final int WIDE_COLUMN_COUNT = 1_600;
  private static final int WIDE_ROW_COUNT = 6_000;

  private static TestCluster cluster;

  @BeforeAll
  static void startCluster(@TempDir Path directory) throws Exception {
    // A large heap writes large chunks.
    Path heapOption = Files.writeString(directory.resolve("heap"), "-Xmx3g");
    cluster =
        TestCluster.start(
            1,
            1,
            List.of("storage:-XX:VMOptionsFile=" + heapOption, "-XX:+ExitOnOutOfMemoryError"),
            List.of("catalog:--replicas=1"));
    cluster.executeSql("CREATE TABLE documents (id int, body text)");
    copyRows("documents", ROW_COUNT, id -> id + "," + createBody(id));
    cluster.executeSql(
        "CREATE TABLE wide ("
            + joinColumns(column -> "c" + column + (column % 2 == 0 ? " int" : " text"))
            + ")");
    copyRows("wide", WIDE_ROW_COUNT, row -> joinColumns(column -> Integer.toString(row + column)));
    cluster.killNodes("storage-1");
    Files.writeString(heapOption, "-Xmx384m");
    cluster.startNodes("storage-1");
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  private static String createBody(int id) {
    return "%05d".formatted(id).repeat(VALUE_BYTES / 5);
  }

  private static String joinColumns(IntFunction<String> formatter) {
    return IntStream.range(0, WIDE_COLUMN_COUNT)
        .mapToObj(formatter)
        .collect(Collectors.joining(","));
  }

  private static void copyRows(String table, int rowCount, IntFunction<String> formatter)
      throws Exception {
    try (Connection connection = cluster.connect()) {
      CopyIn copy =
          connection
              .unwrap(PGConnection.class)
              .getCopyAPI()
              .copyIn("COPY " + table + " FROM STDIN WITH (FORMAT csv)");
      for (int row = 0; row < rowCount; row++) {
        byte[] line = (formatter.apply(row) + "\n").getBytes(UTF_8);
        copy.writeToCopy(line, 0, line.length);
      }
      copy.endCopy();
    }
  }

  @Test
  void filtersAndAggregatesLargeValues() throws Exception {
    Map<String, String> expectedRows =
        Map.of(
            "SELECT sum(length(body)) FROM documents",
            Long.toString((long) ROW_COUNT * VALUE_BYTES),
            "SELECT count(*) FROM documents WHERE body LIKE '%0001700017%' AND id < 100",
            "1",
            "SELECT count(*) FROM documents WHERE right(body, 5)::int = id",
            Integer.toString(ROW_COUNT),
            "SELECT count(*) FROM documents WHERE body >= '00100'",
            Integer.toString(ROW_COUNT - 100),
            "SELECT count(DISTINCT left(body, 4)), length(max(body)) FROM documents",
            ROW_COUNT / 10 + "|" + VALUE_BYTES);
    for (var query : expectedRows.entrySet()) {
      assertThat(cluster.queryRows(query.getKey()))
          .as(query.getKey())
          .containsExactly(query.getValue());
    }
  }

  @Test
  void sortsLargeValues() throws Exception {
    assertThat(cluster.queryRows("SELECT * FROM documents ORDER BY body DESC LIMIT 3"))
        .isEqualTo(
            IntStream.of(1, 2, 3)
                .map(rank -> ROW_COUNT - rank)
                .mapToObj(id -> id + "|" + createBody(id))
                .toList());
    List<String> rows =
        cluster.queryRows("SELECT * FROM documents ORDER BY id % 1000, id LIMIT 200");
    assertThat(rows.size()).isEqualTo(200);
    for (int rank = 0; rank < rows.size(); rank++) {
      int id = rank % (ROW_COUNT / 1000) * 1000 + rank / (ROW_COUNT / 1000);
      assertThat(rows.get(rank).equals(id + "|" + createBody(id))).as("row %d", rank).isTrue();
    }
  }

  @Test
  void streamsLargeValues() throws Exception {
    try (Connection connection = cluster.connect();
        Statement statement = connection.createStatement()) {
      connection.setAutoCommit(false);
      statement.setFetchSize(100);
      ResultSet rows = statement.executeQuery("SELECT * FROM documents");
      long idSum = 0;
      while (rows.next()) {
        idSum += rows.getInt(1) + 1;
        assertThat(rows.getString(2).equals(createBody(rows.getInt(1)))).isTrue();
      }
      assertThat(idSum).isEqualTo(ROW_COUNT * (ROW_COUNT + 1L) / 2);
    }
  }

  @Test
  void sortsAndAggregatesWideRows() throws Exception {
    assertThat(cluster.queryRows("SELECT * FROM wide ORDER BY c0 DESC LIMIT 500"))
        .isEqualTo(
            IntStream.rangeClosed(1, 500)
                .mapToObj(rank ->
                    joinColumns(column -> Integer.toString(WIDE_ROW_COUNT - rank + column))
                        .replace(',', '|'))
                .toList());
    assertThat(
            cluster.queryRows(
                "SELECT " + joinColumns(column -> "max(c" + column + "::int + 1)") + " FROM wide"))
        .containsExactly(
            joinColumns(column -> Integer.toString(WIDE_ROW_COUNT + column)).replace(',', '|'));
  }

  @Test
  void stopsLongExpressionAfterTimeout() throws Exception {
    ProcessHandle node =
        cluster
            .getLocalCluster()
            .findProcess(cluster.getLocalCluster().getNode("storage-1"))
            .orElseThrow();
    String expression = "reverse(upper(".repeat(100) + "body" + "))".repeat(100);
    try (Connection connection = cluster.connect()) {
      TestCluster.executeSql(connection, "SET statement_timeout = '1s'");
      assertThatThrownBy(() ->
              TestCluster.queryRows(
                  connection, "SELECT sum(length(" + expression + ")) FROM documents"))
          .hasFieldOrPropertyWithValue("SQLState", "57014");
    }
    Thread.sleep(1_000);
    Duration stoppedCpuTime = measureScanCpuTime(node);
    Thread.sleep(1_000);
    assertThat(measureScanCpuTime(node).minus(stoppedCpuTime)).isLessThan(Duration.ofMillis(20));
  }

  /** Sums the run time of the node's scan threads, since its compiler and collector stay busy. */
  private static Duration measureScanCpuTime(ProcessHandle node) throws Exception {
    long nanos = 0;
    int threadCount = 0;
    try (var threads =
        Files.newDirectoryStream(Path.of("/proc", Long.toString(node.pid()), "task"))) {
      for (Path thread : threads) {
        try {
          if (Files.readString(thread.resolve("comm")).startsWith("scan-")) {
            String[] fields = Files.readString(thread.resolve("stat")).split(" ", -1);
            // User and system time, in ticks of 10 ms.
            nanos += (Long.parseLong(fields[13]) + Long.parseLong(fields[14])) * 10_000_000;
            threadCount++;
          }
        } catch (IOException _) {
          // The thread has ended.
        }
      }
    }
    assertThat(threadCount).isPositive();
    return Duration.ofNanos(nanos);
  }
}
