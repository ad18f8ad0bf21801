package dev.skipline.integration;

import com.github.luben.zstd.ZstdInputStream;
import com.github.luben.zstd.ZstdOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.LocalDate;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The archived data directories, and the rows in each of them. Neither may change: a later format
 * adds its own archive. The columns are chosen so that every encoding occurs.
 */
final class CompatibilityData {
  static final int ROWS_PER_LOAD = 1500;
  static final int COUNTER_ROW_COUNT = 140_000;
  static final String PASSWORD = "compatibility";

  /** The materialized view of {@code calls}. Archives have that table since protocol version 3. */
  static final String CALLS_BY_KIND_QUERY =
      """
      SELECT kind, percentile_cont(0.9) WITHIN GROUP (ORDER BY latency) AS slow_latency,
        percentile_disc(0.5) WITHIN GROUP (ORDER BY seconds) AS median_seconds,
        count(DISTINCT account) AS account_count, count(DISTINCT host) AS host_count,
        corr(seconds, latency), arg_max(host, seconds)
      FROM calls GROUP BY 1
      """;

  private static final int CALL_ROW_COUNT = 4000;
  private static final int ENTRIES_PER_CATALOG_SNAPSHOT = 2048;
  private static final List<String> WORDS =
      List.of("call", "dropped", "handover", "tower", "signal", "roaming", "échec", "通話");

  /** Returns a value in PostgreSQL's output format, or null. */
  private interface Generator {
    Object generateValue(int row, Random random);
  }

  private record Field(String definition, Generator generator) {}

  private static final List<Field> FIELDS =
      List.of(
          new Field("id integer", (row, _) -> row),
          new Field(
              "event_time timestamptz",
              (row, _) ->
                  row % 500 == 499 ? null : formatTime(row % 100 == 7 ? 4 : 5, row) + "+00"),
          new Field("site smallint", (row, _) -> row / 300),
          new Field("account bigint", (_, random) -> 1000 + random.nextInt(800)),
          new Field(
              "device bigint", (_, random) -> 350_000_000_000_000L + (random.nextLong() >>> 24)),
          new Field("extreme bigint", (row, random) -> row % 8 == 0 ? random.nextLong() : null),
          new Field("quota bigint", (_, random) -> (1L << (6 * random.nextInt(10))) + 1),
          new Field(
              "retries integer", (row, random) -> random.nextInt(row % 50 == 0 ? 1_000_000 : 4)),
          new Field(
              "dropped boolean",
              (row, random) -> row % 11 == 0 ? null : random.nextBoolean() ? "t" : "f"),
          new Field(
              "charge numeric(10, 2)",
              (_, random) -> BigDecimal.valueOf(5L * random.nextInt(2000) - 500, 2)),
          new Field(
              "billing_date date",
              (_, random) -> LocalDate.of(2027, 1, 1).plusDays(random.nextInt(30))),
          new Field("local_time timestamp", (row, _) -> formatTime(6, 3 * row)),
          new Field("quality real", (_, random) -> 1 + random.nextFloat()),
          new Field("latency double precision", (_, random) -> random.nextInt(1000) + 0.25),
          new Field("distance double precision", (_, random) -> random.nextInt(1_000_000) + ".017"),
          new Field(
              "ratio double precision",
              (row, random) -> row % 4 == 0 ? 1 + random.nextDouble() : null),
          new Field(
              "special double precision",
              (row, _) -> List.of("NaN", "-0", "Infinity", "-Infinity", "1e+300").get(row % 5)),
          new Field("kind varchar(10)", (_, random) -> chooseWords(1, random)),
          new Field("host text", (_, random) -> "host-" + (1000 + random.nextInt(600))),
          new Field("cause text", (_, random) -> chooseWords(12, new Random(random.nextInt(400)))),
          new Field("session text", (_, random) -> HexFormat.of().toHexDigits(random.nextLong())),
          new Field("note text", (row, random) -> row % 3 == 0 ? chooseWords(14, random) : null),
          new Field("unused integer", (_, _) -> null));

  private CompatibilityData() {}

  private static String formatTime(int day, int second) {
    return String.format(
        Locale.ROOT,
        "2027-01-%02d %02d:%02d:%02d",
        day,
        second / 3600,
        second / 60 % 60,
        second % 60);
  }

  private static String chooseWords(int count, Random random) {
    return Stream.generate(() -> WORDS.get(random.nextInt(WORDS.size())))
        .limit(count)
        .collect(Collectors.joining(" "));
  }

  /**
   * Returns the rows of one load of {@code events}, in the form of {@link TestCluster#readRows}.
   */
  static List<String> generateRows(int load) {
    Random random = new Random(load);
    return IntStream.range(load * ROWS_PER_LOAD, (load + 1) * ROWS_PER_LOAD)
        .mapToObj(row ->
            FIELDS.stream()
                .map(field -> String.valueOf(field.generator().generateValue(row, random)))
                .collect(Collectors.joining("|")))
        .toList();
  }

  /** Returns the rows of {@code calls}, in the form of {@link TestCluster#readRows}. */
  static List<String> generateCalls() {
    Random random = new Random(0);
    return IntStream.range(0, CALL_ROW_COUNT)
        .mapToObj(row -> {
          int seconds = random.nextInt(200);
          return String.format(
              Locale.ROOT,
              "%d|%s+00|%d|%s|%d|host-%d|%d|%d.25",
              row,
              formatTime(5, row),
              row % 5,
              chooseWords(1, random),
              1000 + random.nextInt(800),
              random.nextInt(300),
              seconds,
              seconds + random.nextInt(100));
        })
        .toList();
  }

  static void loadRows(TestCluster cluster, int load) throws IOException, SQLException {
    try (Connection connection = cluster.connect()) {
      TestCluster.executeSql(
          connection, "SET TIME ZONE 'UTC'; SET skipline.load_id = 'load-" + load + "'");
      TestCluster.copyCsv(
          connection,
          "events",
          String.join("\n", generateRows(load)).replace("null", "").replace('|', ','));
    }
  }

  /** The catalog's log holds the nodes' addresses, so the ports are fixed. */
  private static TestCluster configureCluster() throws IOException {
    return TestCluster.configure(PortBlock.reserveFixed(), 3, 1, List.of(), List.of());
  }

  /** Returns a cluster, not yet started, on a copy of the archived node directories. */
  static TestCluster extractArchive(String name) throws IOException, InterruptedException {
    TestCluster cluster = configureCluster();
    Path directory = cluster.getLocalCluster().getDirectory();
    Path tarFile = directory.resolve("nodes.tar");
    try (InputStream input =
        new ZstdInputStream(
            CompatibilityData.class.getResourceAsStream("/compatibility/" + name))) {
      Files.copy(input, tarFile);
    }
    CommandResult.run("tar", "--extract", "--file=" + tarFile, "--directory=" + directory)
        .assertSuccess();
    Files.writeString(directory.resolve("password"), PASSWORD);
    return cluster;
  }

  /** Writes a data directory with the current build, and archives it. */
  static void writeArchive(Path archive) throws Exception {
    try (TestCluster cluster = configureCluster()) {
      Path directory = cluster.getLocalCluster().getDirectory();
      Files.writeString(directory.resolve("password"), PASSWORD);
      cluster.startAllNodes();
      writeTables(cluster);
      cluster.killAllNodes();
      Path tarFile = directory.resolve("nodes.tar");
      CommandResult.run(
              "tar",
              "--create",
              "--sort=name",
              "--owner=0",
              "--group=0",
              "--exclude=broker-*",
              "--file=" + tarFile,
              "--directory=" + directory,
              "nodes",
              CompatibilityBackups.DIRECTORY_NAME)
          .assertSuccess();
      // The long window stores the replicas of a file only once.
      try (OutputStream output =
          new ZstdOutputStream(Files.newOutputStream(archive), 19).setLong(25)) {
        Files.copy(tarFile, output);
      }
    }
  }

  private static void writeTables(TestCluster cluster) throws Exception {
    cluster.executeSql(
        FIELDS.stream()
            .map(Field::definition)
            .collect(
                Collectors.joining(
                    ", ",
                    "CREATE TABLE events (",
                    ") WITH (time_column = 'event_time', cluster_by = 'site')")));
    cluster.executeSql(
        """
        CREATE INDEX events_by_account ON events (account) INCLUDE (charge);
        CREATE MATERIALIZED VIEW events_hourly AS
          SELECT date_trunc('hour', event_time), kind, count(*), sum(charge), avg(latency),
            count(*) FILTER (WHERE dropped AND retries > 1) AS failures, min(session), max(quality),
            var_pop(retries), stddev(latency), sum(extreme) AS extreme_sum, sum(charge * 0.25) AS tax,
            approx_count_distinct(account), approx_percentile(latency, 0.5)
          FROM events GROUP BY 1, 2;
        CREATE USER analyst PASSWORD 'replaced';
        GRANT READ TO analyst
        """);
    loadRows(cluster, 0);
    writeCalls(cluster);
    CompatibilityUploads.writeUploadAndLogout(cluster, 0);
    writeLoadRecords(cluster, CompatibilityLoadRecords.SCHEMAS.getFirst());
    CompatibilityChanges.writeSchema(cluster, CompatibilityChanges.SNAPSHOT_SCHEMA);
    try (Connection connection = cluster.connect();
        var _ = CompatibilityCopies.releasePart(cluster);
        var _ = CompatibilityBackups.beginBackupAndRestore(cluster)) {
      for (int entry = 0; entry < ENTRIES_PER_CATALOG_SNAPSHOT; entry++) {
        TestCluster.executeSql(connection, "ALTER TABLE events SET (retention_days = 0)");
      }
    }

    // These changes are in the log after the snapshot. The repeated removal must change nothing.
    loadRows(cluster, 1);
    loadRows(cluster, 2);
    CompatibilityUploads.writeUploadAndLogout(cluster, 2);
    writeLoadRecords(cluster, CompatibilityLoadRecords.SCHEMAS.getLast());
    CompatibilityChanges.writeSchema(cluster, CompatibilityChanges.LOG_SCHEMA);
    cluster.executeSql(
        """
        ALTER TABLE events DROP LOAD 'load-2';
        ALTER TABLE events DROP LOAD 'load-2';
        ALTER USER analyst PASSWORD 'analyst';
        CREATE TABLE dropped (id integer);
        CREATE INDEX dropped_by_id ON dropped (id);
        DROP INDEX dropped_by_id;
        DROP TABLE dropped;
        CREATE USER dropped PASSWORD 'dropped';
        GRANT LOAD TO dropped;
        DROP USER dropped;
        CREATE TABLE counters (id integer, word text) WITH (cluster_by = 'id')
        """);
    CompatibilityBackups.writeBackupAndRestore(cluster);
    // Its chunks share a dictionary.
    cluster.copyCsv(
        "counters",
        IntStream.range(0, COUNTER_ROW_COUNT)
            .mapToObj(id -> id + ",word " + id % 7 + "\n")
            .collect(Collectors.joining()));
    cluster.executeSql("ALTER TABLE counters ADD COLUMN added date");
    // Otherwise compaction could replace the files before the test has read them.
    while (!cluster
        .queryRows("SELECT sum(pending_merges) FROM system.compaction")
        .equals(List.of("0"))) {
      Thread.sleep(200);
    }
  }

  private static void writeLoadRecords(TestCluster cluster, String schema) throws Exception {
    CompatibilityLoadRecords.writeTables(cluster, schema);
    CompatibilityCopies.writeTables(cluster, schema);
    CompatibilityCommands.writeCommands(cluster, schema);
  }

  /** Creates {@code calls} with its materialized view. */
  private static void writeCalls(TestCluster cluster) throws Exception {
    cluster.executeSql(
        """
        CREATE TABLE calls (id integer, call_time timestamptz, site smallint, kind text,
          account bigint, host text, seconds integer, latency double precision)
          WITH (time_column = 'call_time')
        """);
    cluster.executeSql("CREATE MATERIALIZED VIEW calls_by_kind AS " + CALLS_BY_KIND_QUERY);
    cluster.copyCsv("calls", String.join("\n", generateCalls()).replace('|', ','));
  }
}
