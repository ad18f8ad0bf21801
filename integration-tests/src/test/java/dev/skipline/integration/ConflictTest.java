package dev.skipline.integration;

import static org.assertj.core.api.Assertions.assertThat;

import dev.skipline.integration.ConflictPair.Change;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Which concurrent commits fail a transaction, and which do not. */
class ConflictTest {
  private static final long SEED = Long.getLong("conflicts.seed", 1);

  /** Most threads wait for retention or compaction. */
  private static final int THREAD_COUNT = 12;

  private static final int LONE_SESSION_COUNT = 8;
  private static final int LONE_ROUND_COUNT = Integer.getInteger("conflicts.rounds", 40);

  private static TestCluster cluster;

  @BeforeAll
  static void startCluster() throws Exception {
    cluster = TestCluster.startWithSingleMember(1, 1);
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  @Test
  void everyPairOfChangesIsSerializableOrFails() throws Exception {
    Random random = new Random(SEED);
    List<Callable<List<String>>> checks = new ArrayList<>();
    for (Change first : Change.values()) {
      for (Change second : Change.values()) {
        if (first != Change.COMPACTION) {
          checks.add(new ConflictPair(cluster, first, second, random.nextLong())::listViolations);
        }
      }
    }
    List<String> violations = new ArrayList<>();
    try (ExecutorService threads = Executors.newFixedThreadPool(THREAD_COUNT)) {
      for (Future<List<String>> result : threads.invokeAll(checks)) {
        violations.addAll(result.get());
      }
    }
    assertThat(String.join("\n", violations)).as("seed %d", SEED).isEmpty();
  }

  /** Each session has its own table, whose small loads keep compaction and purges running. */
  @Test
  void sessionThatRunsAloneNeverConflicts() throws Exception {
    Random random = new Random(SEED);
    List<Callable<@Nullable SQLException>> sessions = new ArrayList<>();
    for (int index = 0; index < LONE_SESSION_COUNT; index++) {
      long seed = random.nextLong();
      sessions.add(() -> runLoneSession(new Random(seed)));
    }
    try (ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
      for (Future<@Nullable SQLException> result : threads.invokeAll(sessions)) {
        assertThat((Throwable) result.get()).as("seed %d", SEED).isNull();
      }
    }
  }

  /** Returns the first error. */
  private static @Nullable SQLException runLoneSession(Random random) throws Exception {
    try (ConflictFixture fixture = createFixture()) {
      for (int round = 0; round < LONE_ROUND_COUNT; round++) {
        String insert =
            "SET skipline.load_id = '%d'; INSERT INTO calls VALUES ('2026-01-01', %1$d), ('2026-01-01', 0)";
        int id = 1000 + 2 * round;
        fixture.execute(insert.formatted(id));
        fixture.execute(insert.formatted(id + 1));
        List<String> removals =
            List.of(
                "DELETE FROM calls WHERE id = " + id,
                "DELETE FROM calls WHERE id = " + id + " WITH PURGE",
                "ALTER TABLE calls DROP LOAD '" + id + "'");
        SQLException error =
            fixture.tryTransaction(
                fixture.firstSession,
                List.of(removals.get(random.nextInt(removals.size())), "SAVEPOINT staged"));
        if (error != null) {
          return error;
        }
      }
      return null;
    }
  }

  @Test
  void retentionWaitsForAnUncommittedDelete() throws Exception {
    try (ConflictFixture fixture = createFixture();
        ConflictFixture marker = createFixture()) {
      assertSucceeds(fixture, "BEGIN", "DELETE FROM calls WHERE subscriber = 0");
      fixture.execute("ALTER TABLE calls SET (retention_days = 5000)");
      marker.expireOldDays("calls");
      assertSucceeds(fixture, "COMMIT");
      cluster.waitUntilResult(
          "SELECT count(*) FROM %s.calls WHERE day < '2010-01-01'".formatted(fixture.schema), "0");
    }
  }

  @Test
  void transactionRemovesRowsThatItHasRestored() throws Exception {
    for (String removal :
        List.of(
            "DELETE FROM calls WHERE id >= 200",
            "DELETE FROM calls WHERE id >= 200 WITH PURGE",
            "ALTER TABLE calls DROP LOAD 'dropped'",
            "SET skipline.replace_load_id = 'dropped'; INSERT INTO calls VALUES (NULL, 0, 0, 0)")) {
      try (ConflictFixture fixture = createFixture("$dropped")) {
        assertSucceeds(fixture, "BEGIN", "RESTORE REMOVAL $dropped", removal, "COMMIT");
        assertThat(fixture.queryRows("SELECT id FROM calls WHERE id >= 200")).isEmpty();
      }
    }
  }

  @Test
  void deleteToleratesARestoreInOtherDays() throws Exception {
    try (ConflictFixture fixture = createFixture()) {
      fixture.execute(
          "SET skipline.load_id = 'other'; INSERT INTO calls VALUES ('2026-02-01', 200)");
      assertSucceeds(fixture, "BEGIN", "DELETE FROM calls WHERE id % 1000 = 0");
      dropAndRestoreLoad(fixture, "calls", "other");
      assertSucceeds(fixture, "COMMIT");
      assertThat(fixture.queryRows("SELECT id FROM calls WHERE id IN (0, 200)"))
          .containsExactly("200");
    }
  }

  @Test
  void overwriteLeavesNoPartThatNamesALoadWithoutRows() throws Exception {
    try (ConflictFixture fixture = createFixture()) {
      String overwrite =
          "COPY hourly FROM STDIN (FORMAT csv, REPLACE_START '2026-01-01 %1$d:00', REPLACE_END '2026-01-01 %1$d:30')\n2026-01-01 %1$d:10,%2$d\n";
      assertSucceeds(
          fixture,
          "CREATE TABLE hourly (at timestamp, id int) WITH (time_column = 'at')",
          "CREATE INDEX ON hourly (id)",
          "SET skipline.load_id = 'early'; INSERT INTO hourly VALUES ('2026-01-01 01:00', 1), ('2026-01-01 03:00', 2)",
          "INSERT INTO hourly VALUES ('2026-01-01 01:00', 3), ('2026-01-01 03:00', 4), ('2026-01-01 09:00', 5)",
          "DELETE FROM hourly WHERE id = 5");
      // The first overwrite puts rows 1 and 3 into one part, and row 5 returns in another.
      String restore = "RESTORE REMOVAL " + fixture.findLastRemoval("hourly");
      assertSucceeds(
          fixture,
          overwrite.formatted(3, 6),
          restore,
          "DELETE FROM hourly WHERE id = 3",
          overwrite.formatted(9, 7));
      assertThat(fixture.queryRows("SELECT id FROM hourly WHERE id BETWEEN 1 AND 7 ORDER BY id"))
          .containsExactly("1", "6", "7");
      assertSucceeds(fixture, "ALTER TABLE hourly DROP LOAD 'early'");
    }
  }

  @Test
  void removalFromATemporaryTableIgnoresOtherCommits() throws Exception {
    cluster.executeSql("CREATE TABLE bystander (id int)");
    for (String removal :
        List.of(
            "ALTER TABLE scratch DROP LOAD 'first'",
            "SET skipline.replace_load_id = 'first'; INSERT INTO scratch VALUES (2)")) {
      try (Connection session = cluster.connect()) {
        TestCluster.executeSql(session, "CREATE TEMP TABLE scratch (id int)");
        TestCluster.executeSql(
            session, "SET skipline.load_id = 'first'; INSERT INTO scratch VALUES (1)");
        TestCluster.executeSql(session, "BEGIN; " + removal);
        cluster.executeSql("INSERT INTO bystander VALUES (1)");
        TestCluster.executeSql(session, "COMMIT");
        assertThat(TestCluster.queryRows(session, "TABLE scratch")).doesNotContain("1");
      }
    }
  }

  @Test
  void moveFailsIfAnotherTableHidesItsSource() throws Exception {
    try (ConflictFixture fixture = createFixture()) {
      assertSucceeds(
          fixture,
          "SET search_path = hiding, " + fixture.schema,
          "BEGIN",
          "INSERT INTO archive TABLE calls");
      fixture.execute("CREATE SCHEMA hiding; CREATE TABLE hiding.calls AS SELECT 1 AS id");
      assertConflicts(fixture, "TRUNCATE calls");
      fixture.execute("DROP SCHEMA hiding CASCADE");
    }
  }

  @Test
  void moveFailsIfItsSourceIsMissing() throws Exception {
    for (String removal :
        List.of(
            "ALTER TABLE IF EXISTS calls DROP LOAD 'first'",
            "DROP SCHEMA IF EXISTS $schema CASCADE")) {
      try (ConflictFixture fixture = createFixture()) {
        assertSucceeds(fixture, "BEGIN", "CREATE TABLE public.moved AS TABLE calls");
        fixture.execute("DROP SCHEMA %s CASCADE".formatted(fixture.schema));
        assertConflicts(fixture, removal.replace("$schema", fixture.schema));
      }
    }
  }

  @Test
  void moveFailsIfItsSourceIsDroppedDuringItsDelete() throws Exception {
    try (ConflictFixture fixture = createFixture();
        ExecutorService thread = Executors.newSingleThreadExecutor()) {
      assertSucceeds(fixture, "BEGIN", "INSERT INTO archive TABLE calls");
      String delete = "DELETE FROM calls WHERE id IN (SELECT 1 FROM (SELECT pg_sleep(4)) AS delay)";
      Future<?> move =
          thread.submit(() -> {
            assertConflicts(fixture, delete);
            return null;
          });
      cluster.waitUntilResult(
          "SELECT count(*) FROM pg_stat_activity WHERE state = 'active' AND query = '%s'"
              .formatted(delete),
          "1");
      fixture.execute("DROP TABLE calls");
      move.get();
    }
  }

  /** Each step once had the authorizations of all earlier ones, which exceeded a log entry. */
  @Test
  void transactionInsertsIntoHundredsOfTables() throws Exception {
    try (ConflictFixture fixture = createFixture()) {
      for (String format :
          List.of("CREATE TABLE region_%d (id int);", "INSERT INTO region_%d VALUES (1);")) {
        fixture.execute(
            IntStream.range(0, 700)
                .mapToObj(format::formatted)
                .collect(Collectors.joining("", "BEGIN;", "COMMIT")));
      }
      assertThat(fixture.queryRows("TABLE region_699")).containsExactly("1");
    }
  }

  @Test
  void rollbackToALaterSavepointKeepsAnEmptyCopy() throws Exception {
    try (ConflictFixture fixture = createFixture()) {
      assertSucceeds(
          fixture,
          "TRUNCATE calls",
          "BEGIN",
          "INSERT INTO archive TABLE calls",
          "SAVEPOINT copied",
          "ROLLBACK TO copied");
      fixture.execute("INSERT INTO calls VALUES (NULL, 1)");
      assertConflicts(fixture, "TRUNCATE calls");
    }
  }

  /** The restored table has the load numbers and overwrite versions of its original. */
  @Test
  void restoredTableIsIndependentOfItsOriginal(@TempDir Path directory) throws Exception {
    try (ConflictFixture fixture = createFixture()) {
      String firstLoad =
          "SET skipline.load_id = 'resent'; INSERT INTO %s VALUES ('2001-01-01', 200), ('2026-02-01', 201), ('2026-02-02', 202)";
      fixture.execute(firstLoad.formatted("calls"));
      assertSucceeds(
          fixture,
          "COPY calls FROM STDIN (FORMAT csv, REPLACE_START '2026-02-01', REPLACE_END '2026-02-02')\n2026-02-01,203,,\n");
      String target = "--data-directory=" + cluster.getLocalCluster().getDirectory();
      CommandResult.runSkipline("backup", "create", directory.toString(), target).assertSuccess();
      CommandResult.runSkipline(
              "backup",
              "restore",
              directory.toString(),
              target,
              "--table=" + fixture.schema + ".calls",
              "--as=" + fixture.schema + ".restored")
          .assertSuccess();

      fixture.expireOldDays("restored");
      assertSucceeds(fixture, firstLoad.formatted("restored"));
      assertThat(fixture.queryRows("SELECT id FROM restored WHERE id >= 200 ORDER BY id"))
          .containsExactly("200", "202", "203");

      assertSucceeds(fixture, "BEGIN", "DELETE FROM restored WHERE id IN (1, 100)");
      dropAndRestoreLoad(fixture, "calls", "second");
      fixture.execute("DELETE FROM calls WHERE id = 100 WITH PURGE");
      cluster.waitUntilResult(
          "SELECT sum(deleted_row_count) FROM system.parts WHERE table_name = '%s.calls'"
              .formatted(fixture.schema),
          "0");
      assertSucceeds(fixture, "COMMIT");
    }
  }

  private static ConflictFixture createFixture(String... removals) throws Exception {
    ConflictFixture fixture = new ConflictFixture(cluster, SEED);
    fixture.createTables(List.of(removals));
    return fixture;
  }

  private static void dropAndRestoreLoad(ConflictFixture fixture, String table, String loadId)
      throws SQLException {
    fixture.execute("ALTER TABLE %s DROP LOAD '%s'".formatted(table, loadId));
    fixture.execute("RESTORE REMOVAL " + fixture.findLastRemoval(table));
  }

  private static void assertSucceeds(ConflictFixture fixture, String... statements)
      throws Exception {
    assertThat((Throwable) fixture.tryStatements(fixture.firstSession, List.of(statements)))
        .isNull();
  }

  private static void assertConflicts(ConflictFixture fixture, String statement) throws Exception {
    assertThat(
            (Throwable) fixture.tryStatements(fixture.firstSession, List.of(statement, "COMMIT")))
        .isInstanceOfSatisfying(
            SQLException.class, error -> assertThat(error.getSQLState()).isEqualTo("40001"));
  }
}
