package dev.skipline.integration;

import static dev.skipline.integration.TestCluster.executeSql;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.StringReader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.Stream;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.postgresql.PGConnection;

/** The overwrite of a range of event time. */
class RangeOverwriteTest {
  private static final String DAY_RANGE = "REPLACE_START '2026-03-02', REPLACE_END '2026-03-03'";
  private static TestCluster cluster;

  @BeforeAll
  static void startCluster() throws Exception {
    cluster = TestCluster.startWithSingleMember(3, 1, "catalog:-Dskipline.compactionClockRate=50");
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  @Test
  void randomChangesMatchModel() throws Exception {
    long firstSeed = Long.getLong("differential.seed", 1);
    List<String> changes = new ArrayList<>();
    try (Connection connection = cluster.connect()) {
      executeSql(connection, "SET TIME ZONE 'UTC'");
      for (long seed = firstSeed; seed < firstSeed + Long.getLong("overwrite.seeds", 1); seed++) {
        OverwriteSequence sequence = new OverwriteSequence(cluster, connection, seed);
        for (int step = 0; step < 70; step++) {
          changes.add(sequence.runStep());
        }
      }
    }
    assertThat(changes)
        .contains(
            "overwrite",
            "restored range",
            "repeated overwrite",
            "restored load",
            "replacement",
            "refused replacement",
            "resend",
            "projections",
            "compaction");
  }

  @Test
  void commandOverwritesLocalDayOnce(@TempDir Path directory) throws Exception {
    createTable("local_day", "timestamptz");
    Path old =
        Files.writeString(
            directory.resolve("old.csv"),
            "ts,id\n2026-03-01 18:29:59Z,1\n2026-03-01 18:30:00Z,2\n2026-03-02 18:29:59Z,3\n2026-03-02 18:30:00Z,4\n,5\n");
    runLoad("local_day", old).assertSuccess();
    Object[] overwrite = {
      "--time-zone=Asia/Kolkata",
      "--replace-range",
      "2026-03-02",
      "2026-03-03",
      Files.writeString(directory.resolve("a.csv"), "ts,id\n2026-03-02 00:00,6\n"),
      Files.writeString(
          directory.resolve("b.csv"), "ts,id\n2026-03-02 12:00,7\n2026-03-02 23:59:59,8\n")
    };
    assertThat(runLoad("local_day", overwrite).assertSuccess())
        .contains("removed 2 rows and added 3");
    cluster.copyCsv("local_day", "2026-03-02 10:00Z,9\n");
    assertThat(runLoad("local_day", overwrite).assertSuccess()).contains("Loaded 0 rows");
    assertThat(runLoad("local_day", old).errors())
        .contains("a range overwrite removed rows", "23505");
    assertThat(listIds("local_day")).isEqualTo("1,4,5,6,7,8,9");

    restoreLastRemoval("local_day");
    assertThat(listIds("local_day")).isEqualTo("1,2,3,4,5,9");
    restoreLastRemoval("local_day");
    assertThat(listIds("local_day")).isEqualTo("1,4,5,6,7,8,9");
  }

  @Test
  void shardsOverwriteOnlyWithEqualRanges(@TempDir Path directory) throws Exception {
    createTable("sharded", "date");
    cluster.copyCsv("sharded", "2026-03-02,1\n");
    Path first = Files.writeString(directory.resolve("a.csv"), "ts,id\n2026-03-02,2\n");
    Path second = Files.writeString(directory.resolve("b.csv"), "ts,id\n2026-03-02,3\n");
    try (ExecutorService threads = Executors.newSingleThreadExecutor()) {
      for (String end : List.of("2026-03-04", "2026-03-03")) {
        Future<CommandResult> other = threads.submit(() -> runShard(1, end, second));
        for (CommandResult result : List.of(runShard(0, "2026-03-03", first), other.get())) {
          assertThat(result.output() + result.errors())
              .contains(end.equals("2026-03-03") ? "removed 1 rows and added 2" : "the same range");
        }
      }
    }
    assertThat(listIds("sharded")).isEqualTo("2,3");
  }

  private static CommandResult runShard(int index, String end, Path file) throws Exception {
    return runLoad(
        "sharded",
        "--load-id=a",
        "--shards=2",
        "--shard=" + index,
        "--replace-range",
        "2026-03-02",
        end,
        file);
  }

  @Test
  void overwrittenRowsAreCountedOnTheLoadThatLostThem() throws Exception {
    cluster.executeSql("CREATE TABLE readings (day date) WITH (time_column = 'day')");
    StorageFaults faults = new StorageFaults(cluster);
    faults.loadRows("readings", "first", "2027-01-01\n2027-01-02\n");
    faults.loadRows("readings", "second", "2027-01-02\n".repeat(3));
    cluster.waitUntilResult("SELECT count(*) FROM system.parts WHERE table_name = 'readings'", "2");
    try (Connection connection = cluster.connect()) {
      KnownIssues.copyText(
          connection,
          "COPY readings FROM STDIN (REPLACE_START '2027-01-02', REPLACE_END '2027-01-03')",
          "2027-01-02\n");
    }
    assertThat(
            cluster.queryRows(
                "SELECT overwritten_row_count, coalesce(replaced_row_count, 0) FROM system.loads WHERE table_name = 'readings' ORDER BY load_version"))
        .containsExactly("1|0", "3|0", "0|4");
  }

  @Test
  void badInputChangesNothing() throws Exception {
    createTable("refusals", "date");
    cluster.copyCsv("refusals", "2026-03-02,1\n");
    String row = "2026-03-02,2\n";
    assertFails("22P04", () -> copyRows("refusals", DAY_RANGE, ""));
    assertFails("22P04", () -> copyRows("refusals", DAY_RANGE + ", HEADER", "ts,id\n"));
    assertFails("22P04", () -> copyRows("refusals", DAY_RANGE, ",\n,\n"));
    for (String outside : List.of("2026-03-01,3\n", "2026-03-03,3\n", ",3\n")) {
      assertFails("23514", () -> copyRows("refusals", DAY_RANGE, row + outside));
    }
    for (String options :
        List.of(
            "REPLACE_START '2026-03-02'",
            "REPLACE_START '2026-03-02', REPLACE_END '2026-03-02'",
            "REPLACE_START '2026-03-02 06:00', REPLACE_END '2026-03-03'",
            "REPLACE_START '2026-03-02 00:00Z', REPLACE_END '2026-03-03'",
            "REPLACE_START '03/02/2026', REPLACE_END '2026-03-03'",
            DAY_RANGE + ", SNAPSHOT_VERSION '99999999'")) {
      assertFails("22023", () -> copyRows("refusals", options, row));
    }
    try (Connection connection = cluster.connect()) {
      executeSql(connection, "BEGIN");
      TestCluster.copyCsv(connection, "refusals", row);
      assertFails("22023", () -> copyRows(connection, "refusals", DAY_RANGE, row));
    }
    cluster.executeSql("CREATE USER range_loader PASSWORD 'range-loader-password'");
    cluster.executeSql("GRANT LOAD TO range_loader");
    try (Connection connection =
        cluster.connect(
            "broker-1", Map.of("user", "range_loader", "password", "range-loader-password"))) {
      TestCluster.copyCsv(connection, "refusals", "");
      assertFails("42501", () -> copyRows(connection, "refusals", DAY_RANGE, row));
    }
    assertThat(listIds("refusals")).isEqualTo("1");
    copyRows("refusals", DAY_RANGE, row);
    assertThat(listIds("refusals")).isEqualTo("2");
  }

  @Test
  void onlyConcurrentLoadWithRowsInRangeConflicts() throws Exception {
    createTable("conflicts", "timestamp");
    String range = "REPLACE_START '2026-03-02 06:00', REPLACE_END '2026-03-02 12:00'";
    try (Connection connection = cluster.connect()) {
      executeSql(connection, "BEGIN");
      copyRows(connection, "conflicts", range, "2026-03-02 07:00,1\n");
      cluster.copyCsv("conflicts", "2026-03-02 05:00,2\n2026-03-02 12:00,3\n");
      executeSql(connection, "COMMIT; BEGIN");
      copyRows(connection, "conflicts", range, "2026-03-02 07:00,4\n");
      cluster.copyCsv("conflicts", "2026-03-02 11:00,5\n");
      assertFails("40001", () -> executeSql(connection, "COMMIT"));
    }
    assertFails(
        "40001",
        () -> copyRows("conflicts", range + ", SNAPSHOT_VERSION '0'", "2026-03-02 07:00,4\n"));
    assertThat(listIds("conflicts")).isEqualTo("1,2,3,5");
    copyRows("conflicts", range, "2026-03-02 07:00,4\n");
    assertThat(listIds("conflicts")).isEqualTo("2,3,4");
  }

  @Test
  void resendAfterRetentionDoesNotReviveOverwrittenRows() throws Exception {
    createTable("expired", "date");
    cluster.executeSql("CREATE INDEX ON expired (id)");
    LocalDate today = LocalDate.now(ZoneOffset.UTC);
    String rows = today.minusDays(60) + ",0\n" + today.minusDays(50) + ",1\n" + today + ",2\n";
    try (Connection connection = cluster.connect()) {
      executeSql(connection, "SET skipline.load_id = 'a'");
      TestCluster.copyCsv(connection, "expired", rows);
      overwriteDay("expired", today, 3);
      cluster.executeSql("ALTER TABLE expired SET (retention_days = 30)");
      cluster.waitUntilResult("SELECT count(*) FROM expired", "1");
      cluster.executeSql("ALTER TABLE expired SET (retention_days = 90)");
      // This finds no row of the load, but a resend would add one.
      overwriteDay("expired", today.minusDays(60), 4);
      executeSql(connection, "SET skipline.load_id = 'a'");
      assertFails("55000", () -> TestCluster.copyCsv(connection, "expired", rows));
      cluster.executeSql(
          "PURGE REMOVAL "
              + String.join(
                  ", ",
                  cluster.queryRows(
                      "SELECT removal_id FROM system.removals WHERE table_name = 'expired' AND cause = 'overwrite'")));
      executeSql(connection, "SET skipline.load_id = 'a'");
      TestCluster.copyCsv(connection, "expired", rows);
    }
    assertThat(cluster.queryRows("SELECT id FROM expired WHERE id IN (0, 1, 2)"))
        .containsExactly("1");
    assertThat(listIds("expired")).isEqualTo("1,3,4");
  }

  private static void overwriteDay(String table, LocalDate day, int id) throws Exception {
    copyRows(
        table,
        "REPLACE_START '%s', REPLACE_END '%s'".formatted(day, day.plusDays(1)),
        day + "," + id + "\n");
  }

  private static void assertFails(String state, ThrowingCallable action) {
    assertThatThrownBy(action)
        .isInstanceOfSatisfying(
            SQLException.class,
            failure -> assertThat(failure.getSQLState()).as(failure.getMessage()).isEqualTo(state));
  }

  private static void createTable(String table, String timeType) throws Exception {
    cluster.executeSql(
        "CREATE TABLE %s (ts %s, id int) WITH (time_column = 'ts')".formatted(table, timeType));
  }

  private static void copyRows(String table, String options, String csv) throws Exception {
    try (Connection connection = cluster.connect()) {
      copyRows(connection, table, options, csv);
    }
  }

  private static void copyRows(Connection connection, String table, String options, String csv)
      throws Exception {
    connection
        .unwrap(PGConnection.class)
        .getCopyAPI()
        .copyIn(
            "COPY %s FROM STDIN (FORMAT csv, %s)".formatted(table, options), new StringReader(csv));
  }

  private static void restoreLastRemoval(String table) throws Exception {
    cluster.executeSql(
        "RESTORE REMOVAL "
            + cluster
                .queryRows(
                    "SELECT max(removal_id) FROM system.removals WHERE table_name = '"
                        + table
                        + "'")
                .getFirst());
  }

  private static String listIds(String table) throws Exception {
    return String.join(",", cluster.queryRows("SELECT id FROM " + table + " ORDER BY id"));
  }

  private static CommandResult runLoad(String table, Object... arguments) throws Exception {
    return CommandResult.runSkipline(
        Stream.concat(
                Stream.of("load", "--url", cluster.getUrl(), "--table", table),
                Stream.of(arguments).map(Object::toString))
            .toArray(String[]::new));
  }
}
