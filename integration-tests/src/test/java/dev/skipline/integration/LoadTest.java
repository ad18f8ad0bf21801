package dev.skipline.integration;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.postgresql.PGConnection;
import org.postgresql.copy.CopyIn;

/** Loads and rewrites on a cluster of real processes. */
class LoadTest {
  private static final Instant FIRST_HOUR = Instant.parse("2026-03-02T00:00:00Z");

  private static TestCluster cluster;

  @TempDir Path directory;

  private record Call(Instant time, int tower, long subscriber, int duration) {}

  @BeforeAll
  static void startCluster() throws Exception {
    cluster = TestCluster.start(4, 2);
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  /** Returns one hour of calls, of which 2% are up to 36 hours late and half are on one tower. */
  private static List<Call> generateCalls(int hour, int count) {
    SplittableRandom random = new SplittableRandom(hour);
    return Stream.generate(() ->
            new Call(
                FIRST_HOUR.plusSeconds(
                    3600L * hour
                        + (random.nextInt(50) == 0
                            ? -random.nextInt(36 * 3600)
                            : random.nextInt(3600))),
                random.nextBoolean() ? 7 : random.nextInt(500),
                random.nextInt(1000),
                random.nextInt(3600)))
        .limit(count)
        .toList();
  }

  private static String formatCsv(List<Call> calls) {
    return calls.stream()
        .map(call ->
            Objects.toString(call.time, "")
                + ","
                + call.tower
                + ","
                + call.subscriber
                + ","
                + call.duration
                + "\n")
        .collect(Collectors.joining());
  }

  private String writeCsv(String name, List<Call> calls) throws IOException {
    return Files.writeString(
            directory.resolve(name), "ts,tower,subscriber,duration\n" + formatCsv(calls))
        .toString();
  }

  private static void createTable(String table) throws Exception {
    cluster.executeSql(
        "CREATE TABLE "
            + table
            + " (ts timestamptz, tower int, subscriber bigint, duration int) WITH (time_column = 'ts', cluster_by = 'tower')");
  }

  private static void createProjections(String table) throws Exception {
    cluster.executeSql(
        "CREATE INDEX %1$s_index ON %1$s (subscriber) INCLUDE (duration)".formatted(table));
    cluster.executeSql(
        "CREATE MATERIALIZED VIEW %1$s_rollup AS SELECT date_trunc('hour', ts), tower, count(*), sum(duration) FROM %1$s GROUP BY 1, 2"
            .formatted(table));
  }

  private static CommandResult runLoad(String table, String... arguments) throws Exception {
    return CommandResult.runSkipline(
        Stream.concat(
                Stream.of("load", "--url", cluster.getUrl(), "--table", table),
                Stream.of(arguments))
            .toArray(String[]::new));
  }

  private static void copyCalls(String table, String loadId, List<Call> calls) throws Exception {
    try (Connection connection = cluster.connect()) {
      TestCluster.executeSql(connection, "SET skipline.load_id = '" + loadId + "'");
      assertThat(TestCluster.copyCsv(connection, table, formatCsv(calls))).isEqualTo(calls.size());
    }
  }

  /** Compares the answers of the base layout, the index and the rollup with {@code expected}. */
  private static void assertContent(String table, List<Call> expected) throws Exception {
    Map<String, Predicate<Call>> filters =
        Map.of(
            "true",
            _ -> true,
            "tower BETWEEN 5 AND 9",
            call -> call.tower >= 5 && call.tower <= 9,
            "subscriber = 77",
            call -> call.subscriber == 77,
            "ts < '" + FIRST_HOUR + "'",
            call -> call.time != null && call.time.isBefore(FIRST_HOUR));
    try (Connection connection = cluster.connect()) {
      for (String pruning : List.of("on", "off")) {
        TestCluster.executeSql(connection, "SET skipline.pruning = " + pruning);
        for (Map.Entry<String, Predicate<Call>> filter : filters.entrySet()) {
          var durations =
              expected.stream()
                  .filter(filter.getValue())
                  .mapToLong(Call::duration)
                  .summaryStatistics();
          String sql =
              "SELECT count(*), coalesce(sum(duration), 0) FROM "
                  + table
                  + " WHERE "
                  + filter.getKey();
          assertThat(TestCluster.queryRows(connection, sql))
              .as("%s, pruning %s", sql, pruning)
              .containsExactly(durations.getCount() + "|" + durations.getSum());
        }
      }
    }
  }

  private static List<Call> concatenate(Collection<List<Call>> loads) {
    return loads.stream().flatMap(List::stream).toList();
  }

  @Test
  void shufflesLargeLoadAndRepeatsItWithoutDuplicates() throws Exception {
    createTable("large");
    createProjections("large");
    List<Call> calls = generateCalls(0, 900_000);
    String first = writeCsv("first.csv", calls.subList(0, 600_000));
    String second = writeCsv("second.csv", calls.subList(600_000, calls.size()));
    runLoad("large", "--load-id", "a", first, second).assertSuccess();
    assertThat(
            cluster.queryRows(
                "SELECT max(segment_count) > 1 FROM system.parts WHERE table_name = 'large'"))
        .containsExactly("t");
    runLoad("large", "--load-id", "a", second, first).assertSuccess();
    assertThat(runLoad("large", "--load-id", "a", second).errors())
        .contains("already used with different content");
    assertContent("large", calls);
  }

  /** Returns an open transaction that has copied {@code calls} with the COPY {@code options}. */
  private static Connection openStream(int broker, String table, String options, List<Call> calls)
      throws Exception {
    Connection connection = cluster.connect("broker-" + broker);
    connection.setAutoCommit(false);
    TestCluster.executeSql(connection, "SET skipline.load_id = 'a'");
    connection
        .unwrap(PGConnection.class)
        .getCopyAPI()
        .copyIn(
            "COPY " + table + " FROM STDIN (FORMAT csv, " + options + ")",
            new ByteArrayInputStream(formatCsv(calls).getBytes(UTF_8)));
    return connection;
  }

  /** Returns the SQLSTATE with which the COMMIT of {@code connection} ends. */
  private static CompletableFuture<String> startCommit(Connection connection) {
    return startCommit(connection, null);
  }

  /** Like {@link #startCommit(Connection)}, but first awaits the shards of {@code shardedTable}. */
  private static CompletableFuture<String> startCommit(
      Connection connection, @Nullable String shardedTable) {
    return CompletableFuture.supplyAsync(
            () -> {
              try (connection) {
                if (shardedTable != null) {
                  Shards.awaitShards(connection, shardedTable);
                }
                connection.commit();
                return "00000";
              } catch (SQLException failure) {
                return failure.getSQLState();
              }
            },
            Thread::startVirtualThread)
        .orTimeout(2, TimeUnit.MINUTES);
  }

  @Test
  void commitsStreamsOfSeveralBrokersOnlyWhenAllHaveArrived() throws Exception {
    createTable("streamed");
    createProjections("streamed");
    List<List<Call>> inputs =
        IntStream.range(0, 3).mapToObj(hour -> generateCalls(hour, 4000)).toList();
    List<CompletableFuture<String>> commits = new ArrayList<>();
    commits.add(startCommit(openStream(1, "streamed", "SHARD '0/2'", inputs.get(0)), "streamed"));
    commits.add(
        startCommit(
            openStream(2, "streamed", "SHARD '1/2', STREAM '0/2', STREAM_GROUP 'x'", inputs.get(1)),
            "streamed"));

    // Neither an aborted stream nor one of another attempt completes the shard.
    openStream(1, "streamed", "SHARD '1/2', STREAM '1/2', STREAM_GROUP 'x'", inputs.get(0)).close();
    Connection otherAttempt =
        openStream(1, "streamed", "SHARD '1/2', STREAM '1/2', STREAM_GROUP 'y'", inputs.get(0));
    TestCluster.executeSql(otherAttempt, "SET statement_timeout = 500");
    assertThat(startCommit(otherAttempt).get()).isEqualTo("57014");
    assertThat(commits).noneMatch(CompletableFuture::isDone);
    assertContent("streamed", List.of());

    commits.add(
        startCommit(
            openStream(
                1, "streamed", "SHARD '1/2', STREAM '1/2', STREAM_GROUP 'x'", inputs.get(2))));
    assertThat(commits.getLast().get()).isEqualTo("00000");
    assertContent("streamed", concatenate(inputs));
    assertThat(commits).map(CompletableFuture::join).containsOnly("00000");

    // A shard can repeat the committed load without the others.
    assertThat(
            startCommit(openStream(2, "streamed", "SHARD '0/2'", inputs.get(0)), "streamed").get())
        .isEqualTo("00000");
    assertThat(
            startCommit(openStream(2, "streamed", "SHARD '1/2'", inputs.get(0)), "streamed").get())
        .isEqualTo("23505");

    // Removal from merged parts shows that the rows of all streams have one load number.
    List<Call> kept = generateCalls(3, 4000);
    copyCalls("streamed", "b", kept);
    cluster.waitUntilResult(
        "SELECT pending_merges FROM system.compaction WHERE table_name = 'streamed'", "0");
    cluster.executeSql("ALTER TABLE streamed DROP LOAD 'b'");
    assertContent("streamed", concatenate(inputs));
  }

  @Test
  void failsAllStreamsWhenTheirRunsHaveDifferentProjections() throws Exception {
    createTable("altered");
    List<Call> calls = generateCalls(0, 100);
    Connection first = openStream(1, "altered", "STREAM '1/2', STREAM_GROUP 'x'", calls);
    createProjections("altered");
    Connection second = openStream(2, "altered", "STREAM '0/2', STREAM_GROUP 'x'", calls);
    assertThat(List.of(startCommit(first), startCommit(second)))
        .map(CompletableFuture::join)
        .containsOnly("40001");
    assertContent("altered", List.of());
    for (String options : List.of("STREAM '0/2'", "SHARD '2/2'", "SHARD '0/1001'", "SHARD 'x'")) {
      assertThatThrownBy(() -> openStream(1, "altered", options, calls))
          .isInstanceOfSatisfying(
              SQLException.class, error -> assertThat(error.getSQLState()).isEqualTo("22023"));
    }
  }

  @Test
  void combinesShardsOfSeparateCommands() throws Exception {
    createTable("sharded");
    List<Call> calls = generateCalls(0, 3000);
    String first = writeCsv("first.csv", calls.subList(0, 1000));
    String second = writeCsv("second.csv", calls.subList(1000, 2000));
    String third = writeCsv("third.csv", calls.subList(2000, 3000));
    try (ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
      var otherShard =
          threads.submit(
              () -> runLoad("sharded", "--load-id=a", "--shards=2", "--shard=1", first, second));
      runLoad("sharded", "--load-id=a", "--shards=2", "--local-sort", third).assertSuccess();
      otherShard.get().assertSuccess();
    }
    runLoad("sharded", "--load-id=a", "--shards=2", "--shard=1", "--parallel=1", second, first)
        .assertSuccess();
    assertContent("sharded", calls);

    try (ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
      var otherShard = threads.submit(() -> runLoad("sharded", "--load-id=b", "--shards=3", first));
      assertThat(
              List.of(
                  runLoad("sharded", "--load-id=b", "--shards=2", "--shard=1", third),
                  otherShard.get()))
          .allSatisfy(
              result -> assertThat(result.errors()).contains("disagree", "2 shards", "3 shards"));
    }
  }

  @Test
  void rejectsWholeLoadForBadValueAndResumesPerFile() throws Exception {
    createTable("rejected");
    List<Call> calls = generateCalls(1, 100);
    String good = writeCsv("good.csv", calls.subList(0, 50));
    String bad =
        Files.writeString(directory.resolve("bad.csv"), "tower,duration\n1,2\n3,4s\n").toString();
    assertThat(runLoad("rejected", bad, good).errors())
        .contains("bad.csv, row 3, column \"duration\", value \"4s\"");
    assertContent("rejected", List.of());

    CommandResult perFile = runLoad("rejected", "--per-file", bad, good);
    assertThat(perFile.exitStatus()).isEqualTo(1);
    assertThat(perFile.errors()).contains("(SQLSTATE 22P02)");
    assertContent("rejected", calls.subList(0, 50));
    runLoad("rejected", "--per-file", writeCsv("bad.csv", calls.subList(50, 100)), good)
        .assertSuccess();
    assertContent("rejected", calls);
  }

  @Test
  void loadsBinaryCopy() throws Exception {
    cluster.executeSql("CREATE TABLE binary_input (a smallint, b numeric(8, 2), c date, d text)");
    byte[] input =
        HexFormat.of()
            .parseHex(
                "5047434f50590aff0d0a00"
                    + "0000000000000000"
                    + "0004"
                    + "00000002fffe"
                    + "0000000c0002000040000002000c0d48"
                    + "0000000400000001"
                    + "00000002c3a9"
                    + "0004"
                    + "ffffffff".repeat(4)
                    + "ffff");
    try (Connection connection = cluster.connect()) {
      connection
          .unwrap(PGConnection.class)
          .getCopyAPI()
          .copyIn("COPY binary_input FROM STDIN (FORMAT binary)", new ByteArrayInputStream(input));
    }
    assertThat(cluster.queryRows("SELECT * FROM binary_input ORDER BY a"))
        .containsExactly("-2|-12.34|2000-01-02|é", "null|null|null|null");
  }

  @Test
  void loadsScatteredDaysAndExpiresOldOnes() throws Exception {
    createTable("scattered");
    createProjections("scattered");
    List<Call> kept =
        List.of(
            new Call(null, 7, 77, 1), new Call(Instant.now().minus(Duration.ofDays(29)), 7, 77, 2));
    List<Call> old =
        IntStream.range(-100, 100)
            .mapToObj(day -> new Call(Instant.ofEpochSecond(day * 900_000L - 1), 7, 77, day))
            .toList();
    copyCalls("scattered", "a", concatenate(List.of(kept, old)));
    assertContent("scattered", concatenate(List.of(kept, old)));
    cluster.executeSql("ALTER TABLE scattered SET (retention_days = 30)");
    cluster.waitUntilResult("SELECT count(*) FROM scattered", "2");
    assertContent("scattered", kept);
  }

  @Test
  void coversLoadThatWasOpenWhenProjectionsWereCreated() throws Exception {
    createTable("backfilled");
    copyCalls("backfilled", "a", generateCalls(0, 5000));
    try (Connection connection = cluster.connect()) {
      connection.setAutoCommit(false);
      TestCluster.copyCsv(connection, "backfilled", formatCsv(generateCalls(1, 5000)));
      createProjections("backfilled");
      assertContent("backfilled", generateCalls(0, 5000));
      connection.commit();
    }
    assertContent(
        "backfilled", concatenate(List.of(generateCalls(0, 5000), generateCalls(1, 5000))));
  }

  @Test
  void compactsLoadsAndThenRemovesAndReplacesSome() throws Exception {
    createTable("compacted");
    createProjections("compacted");
    Map<String, List<Call>> loads = new HashMap<>();
    for (int hour = 0; hour < 30; hour++) {
      loads.put("hour" + hour, generateCalls(hour, 3000));
      copyCalls("compacted", "hour" + hour, loads.get("hour" + hour));
    }
    cluster.waitUntilResult(
        "SELECT pending_merges FROM system.compaction WHERE table_name = 'compacted'", "0");
    // Four days, counting those of the late rows, times three projections. The two full days of the
    // base layout and the index can keep two parts that add too little to a larger one.
    assertThat(cluster.queryRows("SELECT 1 FROM system.parts WHERE table_name = 'compacted'"))
        .hasSizeBetween(12, 20);
    // Any part but a day's smallest exceeds 256 KiB, and the smaller ones add under three quarters.
    assertThat(
            cluster.queryRows(
                """
                SELECT * FROM (
                  SELECT projection_name, day, bytes,
                    sum(bytes) OVER (PARTITION BY projection_name, day ORDER BY bytes, part_id) - bytes AS added_bytes
                  FROM (SELECT projection_name, day, part_id, sum(byte_count) AS bytes
                        FROM system.segments WHERE table_name = 'compacted' GROUP BY 1, 2, 3) parts) merges
                WHERE added_bytes > 0 AND (bytes <= 256 * 1024 OR added_bytes >= 0.75 * bytes)
                """))
        .isEmpty();
    assertContent("compacted", concatenate(loads.values()));

    cluster.executeSql("ALTER TABLE compacted DROP LOAD 'hour3'");
    loads.remove("hour3");
    assertContent("compacted", concatenate(loads.values()));

    loads.put("hour25", generateCalls(25, 1000));
    runLoad(
            "compacted",
            "--load-id",
            "hour25",
            "--replace",
            "hour25",
            writeCsv("corrected.csv", loads.get("hour25")))
        .assertSuccess();
    assertContent("compacted", concatenate(loads.values()));
  }

  @Test
  void commitsWholeLoadWhenEveryNodeHasLostItsRuns() throws Exception {
    createTable("resorted");
    // Several pieces, so that more than one node has runs.
    List<Call> calls = generateCalls(0, 600_000);
    try (Connection connection = cluster.connect()) {
      connection.setAutoCommit(false);
      TestCluster.copyCsv(connection, "resorted", formatCsv(calls));
      cluster.killNodes("storage-1", "storage-2", "storage-3", "storage-4");
      cluster.startAllNodes();
      connection.commit();
    }
    assertContent("resorted", calls);
  }

  @Test
  void neverCommitsPartOfLoadWhenNodesFail() throws Exception {
    createTable("interrupted");
    List<Call> calls = generateCalls(0, 600_000);
    byte[] csv = formatCsv(calls).getBytes(UTF_8);
    try (Connection connection = cluster.connect()) {
      connection.setAutoCommit(false);
      TestCluster.executeSql(connection, "SET skipline.load_id = 'a'");
      CopyIn copy =
          connection
              .unwrap(PGConnection.class)
              .getCopyAPI()
              .copyIn("COPY interrupted FROM STDIN WITH (FORMAT csv)");
      copy.writeToCopy(csv, 0, csv.length);
      copy.endCopy();
      // The restart loses the sorted runs, and too few nodes return to replace them.
      cluster.killNodes("storage-1", "storage-2", "storage-3", "storage-4");
      cluster.startNodes("storage-1", "storage-2");
      assertThatThrownBy(connection::commit)
          .isInstanceOfSatisfying(
              SQLException.class, error -> assertThat(error.getSQLState()).isEqualTo("58000"));
    } finally {
      cluster.startAllNodes();
    }
    assertContent("interrupted", List.of());

    cluster.killNodes("storage-1");
    try {
      copyCalls("interrupted", "a", calls);
      assertContent("interrupted", calls);
    } finally {
      cluster.startAllNodes();
    }
  }
}
