package dev.skipline.integration;

import static dev.skipline.integration.StorageFaults.waitUntil;
import static dev.skipline.integration.TestCluster.executeSql;
import static dev.skipline.integration.TestCluster.queryRows;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Iterables;
import java.io.StringReader;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.Callable;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.postgresql.PGConnection;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** The cluster learns from its traffic, and every answer still equals that of a full scan. */
class LearningTest {
  private static final long SEED = Long.getLong("learning.seed", 1);
  private static final int DAY_COUNT = 6;
  private static final int ROWS_PER_DAY = 20_000;
  private static final int ROW_COUNT = DAY_COUNT * ROWS_PER_DAY;
  private static final int ACCOUNT_COUNT = 30_000;
  private final LocalDate firstDay = LocalDate.now(ZoneOffset.UTC).minusDays(DAY_COUNT + 1);

  private static final String LEARNED_PARTS =
      "SELECT part_id FROM system.parts WHERE projection_name IS NOT NULL";

  // Each template takes a number from 0 to 5.
  private static final String PLAIN_ROLLUP =
      "SELECT kind, count(*), sum(amount) FROM events WHERE site = %d GROUP BY 1 ORDER BY 1";
  private static final String COVERED_LOOKUP = "SELECT ts, site FROM events WHERE account = 100%d";
  private static final String FETCHING_LOOKUP =
      "SELECT * FROM events WHERE account IN (7, 200%d) ORDER BY ts DESC, amount, device LIMIT 5";

  /** Takes an expression, each unit of which costs about a millisecond per row, and a number. */
  private static final String COSTLY_AGGREGATE =
      "SELECT kind, sum(length(replace(repeat(device, 1 + 20000 * (%s)), '1', 'ab'))) FROM events WHERE site = 0 AND kind <> 'k%s' GROUP BY 1";

  private final List<String> allTemplates =
      List.of(
          PLAIN_ROLLUP,
          COVERED_LOOKUP,
          FETCHING_LOOKUP,
          "SELECT kind, sum(amount) FROM events WHERE account = 300%d GROUP BY 1",
          "SELECT date_trunc('hour', ts AT TIME ZONE 'Asia/Kolkata'), avg(amount) FROM events WHERE kind <> 'k%d' AND ts >= '"
              + firstDay
              + " 12:34Z' GROUP BY 1",
          "SELECT plan, count(*) FILTER (WHERE kind = 'k%d'), max(amount) FROM events GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 3",
          "SELECT kind, sum(site) FROM events WHERE device LIKE '%d%%' GROUP BY 1",
          "SELECT ts::date, count(DISTINCT amount) FROM events WHERE plan IS DISTINCT FROM 'p%d' GROUP BY 1",
          "SELECT area, CASE WHEN amount < 37 THEN 'low' ELSE 'high' END, count(*) FROM events LEFT JOIN sites USING (site) WHERE site <> %d GROUP BY 1, 2");

  private static TestCluster cluster;

  private final Random random = new Random(SEED);

  /** The segments of the parts that have lost a file. A DELETE changes the ID of such a part. */
  private final List<String> damagedPartSegmentIds = new ArrayList<>();

  private Connection connection;
  private int loadCount;

  @BeforeAll
  static void startCluster() throws Exception {
    cluster = TestCluster.start(3, 1);
    cluster.executeSql("CREATE TABLE sites (site int, area text)");
    cluster.copyCsv("sites", StorageFaults.generateCsv(18, site -> site + ",a" + site % 3));
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  @BeforeEach
  void loadEvents() throws Exception {
    connection = cluster.connect();
    setOption("learning_budget_percent", "400");
    setOption("learning", "on");
    setOption("learning_threshold", "1ms");
    setOption("learning_half_life", "1h");
    executeSql(connection, "DROP TABLE IF EXISTS events");
    executeSql(
        connection,
        "CREATE TABLE events (ts timestamptz, site int, kind text, plan text, account int, amount int, device text) WITH (time_column = 'ts', cluster_by = 'site')");
    loadRows(DAY_COUNT, ROW_COUNT);
  }

  @AfterEach
  void closeConnection() throws Exception {
    connection.close();
  }

  private static void setOption(String name, String value) throws Exception {
    cluster.executeSql("ALTER SYSTEM SET skipline." + name + " = '" + value + "'");
  }

  /**
   * Loads rows of the first {@code dayCount} days and a few without a time; returns the load ID.
   */
  private String loadRows(int dayCount, int rowCount, String... settings) throws Exception {
    String loadId = "load" + loadCount++;
    String csv =
        StorageFaults.generateCsv(
            rowCount,
            row ->
                "%s,%d,k%d,%s,%d,%d,%d"
                    .formatted(
                        row % 1000 == 999
                            ? ""
                            : firstDay.atStartOfDay().plusSeconds(random.nextInt(dayCount * 86_400))
                                + "Z",
                        random.nextInt(20),
                        random.nextInt(6),
                        row % 50 == 0 ? "" : "p" + random.nextInt(4),
                        // Every load has the keys that the lookups seek.
                        row < 18 ? 1000 * (1 + row / 6) + row % 6 : random.nextInt(ACCOUNT_COUNT),
                        random.nextInt(200),
                        random.nextInt(80_000)));
    try (Connection loader = cluster.connect()) {
      executeSql(loader, "SET skipline.load_id = '" + loadId + "'");
      for (String setting : settings) {
        executeSql(loader, "SET skipline." + setting);
      }
      TestCluster.copyCsv(loader, "events (ts, site, kind, plan, account, amount, device)", csv);
    }
    return loadId;
  }

  private JsonNode explainQuery(String sql) throws Exception {
    executeSql(connection, "RESET ALL; SET skipline.cache = off");
    return JsonMapper.shared()
        .readTree(
            String.join("\n", queryRows(connection, "EXPLAIN (ANALYZE, FORMAT JSON) " + sql)));
  }

  private boolean usesLearnedProjection(String sql) throws Exception {
    return explainQuery(sql).get("projections").toString().contains("learned_");
  }

  /** Compares each template, cached and uncached, with a full scan. */
  private void verifyQueries(List<String> templates) throws Exception {
    for (String template : templates) {
      String sql = template.formatted(random.nextInt(6));
      executeSql(connection, "RESET ALL; SET skipline.pruning = off");
      List<String> expectedRows = queryRows(connection, sql);
      for (String cache : List.of("on", "off")) {
        executeSql(connection, "RESET ALL; SET skipline.cache = " + cache);
        assertThat(queryRows(connection, sql))
            .as("seed %d: %s", SEED, sql)
            .containsExactlyInAnyOrderElementsOf(expectedRows);
      }
    }
  }

  /** Sends each template with the numbers 0 and 1 until learned projections answer most rows. */
  private void waitUntilLearned(List<String> templates) throws Exception {
    Set<String> unlearned = new LinkedHashSet<>(templates);
    try {
      waitUntil(
          "the templates are learned",
          () -> {
            for (String template : List.copyOf(unlearned)) {
              if (isLearned(template.formatted(0)) && isLearned(template.formatted(1))) {
                unlearned.remove(template);
              }
            }
            return unlearned.isEmpty();
          });
    } finally {
      assertThat(unlearned)
          .as("learned: %s", listProjections("definition, day_count, row_count"))
          .isEmpty();
    }
  }

  private boolean isLearned(String sql) throws Exception {
    JsonNode figures = explainQuery(sql);
    return figures.get("projections").toString().contains("learned_")
        && figures.get("rows_read").asLong() < ROW_COUNT / 4;
  }

  private static List<String> listProjections(String columns) throws Exception {
    return cluster.queryRows(
        "SELECT " + columns + " FROM system.learned_projections ORDER BY name");
  }

  private static void restoreLastRemoval() throws Exception {
    cluster.executeSql(
        "RESTORE REMOVAL "
            + cluster.queryRows("SELECT max(removal_id) FROM system.removals").getFirst());
  }

  /** Runs the steps, and verifies the answers after each, while the learned parts lag and later. */
  private void verifyChanges(ThrowingCallable... steps) throws Exception {
    for (ThrowingCallable step : steps) {
      assertThatCode(step).doesNotThrowAnyException();
      verifyQueries(allTemplates);
    }
    waitUntilLearned(allTemplates);
    verifyQueries(allTemplates);
  }

  @Test
  void answersStayExactWhileRowsArriveLeaveAndReturn() throws Throwable {
    verifyChanges();
    for (String template : allTemplates) {
      assertThat(usesLearnedProjection(template.formatted(5))).as(template).isTrue();
    }
    cluster.waitUntilResult(
        "SELECT min(query_count) > 0 AND min(byte_count) > 0 FROM system.learned_projections WHERE kind = 'index'",
        "t");
    List<ThrowingCallable> sequences = new ArrayList<>();
    sequences.add(() -> verifyChanges(() -> loadRows(DAY_COUNT, 6000), () -> loadRows(2, 20)));
    sequences.add(() -> {
      String loadId = loadRows(DAY_COUNT, 6000);
      verifyChanges();
      verifyChanges(() -> loadRows(4, 3000, "replace_load_id = '" + loadId + "'"));
      verifyChanges(LearningTest::restoreLastRemoval);
    });
    sequences.add(() -> {
      String loadId = loadRows(3, 3000);
      verifyChanges(
          () -> cluster.executeSql("ALTER TABLE events DROP LOAD '" + loadId + "'"),
          LearningTest::restoreLastRemoval);
    });
    sequences.add(() ->
        verifyChanges(
            () -> {
              cluster.executeSql("ALTER TABLE events SET (retention_days = 5)");
              cluster.waitUntilResult(
                  "SELECT count(*) FROM system.parts WHERE day = '" + firstDay + "'", "0");
            },
            () -> {
              cluster.executeSql("ALTER TABLE events SET (retention_days = 0)");
              restoreLastRemoval();
            }));
    sequences.add(
        () -> verifyChanges(() -> cluster.executeSql("ALTER TABLE events ADD COLUMN note text")));
    sequences.add(() -> verifyChanges(this::deleteLearnedFiles));
    sequences.add(() ->
        verifyChanges(
            () -> cluster.executeSql("TRUNCATE events"), LearningTest::restoreLastRemoval));
    sequences.add(() ->
        verifyChanges(
            () ->
                executeSql(
                    connection,
                    "BEGIN; INSERT INTO events SELECT * FROM events WHERE account < 4000"),
            () ->
                executeSql(
                    connection,
                    "TRUNCATE events; INSERT INTO events (ts, site, account) VALUES (now(), 1, 1001)"),
            () ->
                executeSql(
                    connection,
                    "ROLLBACK; INSERT INTO events SELECT * FROM events WHERE account = 1001")));
    sequences.add(() ->
        verifyChanges(
            () ->
                cluster.executeSql(
                    "ALTER TABLE events RENAME kind TO old_kind; ALTER TABLE events RENAME plan TO kind; ALTER TABLE events RENAME old_kind TO plan"),
            () ->
                cluster.executeSql(
                    "ALTER TABLE events RENAME plan TO old_kind; ALTER TABLE events RENAME kind TO plan; ALTER TABLE events RENAME old_kind TO kind")));
    // An index can include the first column, so it is learned again before the second change.
    sequences.add(() -> {
      verifyChanges(() -> changeColumn("ALTER amount TYPE bigint", "amount"));
      verifyChanges(() -> changeColumn("ALTER account TYPE bigint", "account"));
    });
    sequences.add(() -> {
      verifyChanges(() -> {
        changeColumn("DROP COLUMN device", "device");
        restoreLastRemoval();
      });
      verifyChanges(() -> changeColumn("SET (cluster_by = 'site, plan')", "account"));
    });
    sequences.add(() -> {
      verifyChanges(this::overwriteRange);
      verifyChanges(LearningTest::restoreLastRemoval);
    });
    Collections.shuffle(sequences, random);
    for (ThrowingCallable sequence : sequences) {
      sequence.call();
    }
    verifyChanges(() -> {
      cluster.executeSql("DROP TABLE events");
      assertThat(listProjections("name")).isEmpty();
      restoreLastRemoval();
    });
  }

  /** No build covers the rows of an open transaction, so a discarded part stays missing. */
  @Test
  @ExpectedFailure("L4")
  void restoredRemovalKeepsLearnedParts() throws Exception {
    KnownIssues.runSetup(() -> waitUntilLearned(List.of(PLAIN_ROLLUP)));
    cluster.executeSql("DELETE FROM events WHERE amount % 7 = 0");
    KnownIssues.runSetup(() -> waitUntilLearned(List.of(PLAIN_ROLLUP)));
    String removalId = cluster.queryRows("SELECT max(removal_id) FROM system.removals").getFirst();
    executeSql(connection, "BEGIN");
    executeSql(connection, "RESTORE REMOVAL " + removalId);
    boolean isStillLearned = isLearned(PLAIN_ROLLUP.formatted(0));
    executeSql(connection, "ROLLBACK");
    assertThat(isStillLearned).isTrue();
  }

  @Test
  void deletesAndErasuresKeepLearnedPartsCurrent() throws Throwable {
    // The planted rows are in a rollup's key, in an index's key, and in its rows without a key.
    String plantedValue = "planted-4471";
    executeSql(connection, "ALTER TABLE events ADD session text");
    executeSql(
        connection,
        """
        INSERT INTO events SELECT ts, site, kind, CASE WHEN account = 4000 THEN '%1$s' ELSE plan END,
          account, amount, device, CASE WHEN amount %% 2 = 0 THEN
            CASE WHEN account = 4000 THEN '%1$s' ELSE 's' || account END END
        FROM (SELECT ts, site, kind, plan, CASE WHEN account < 50 THEN 4000 ELSE account END AS account,
          amount, device FROM events WHERE account < 3500) AS copied
        """
            .formatted(plantedValue));
    List<String> templates = new ArrayList<>(allTemplates);
    // A row and its copy can differ only in the session, so a LIMIT must also order by it.
    templates.replaceAll(template -> template.replace("device LIMIT", "device, session LIMIT"));
    templates.add("SELECT ts, plan FROM events WHERE session IN ('s100%1$d', 's200%1$d')");
    waitUntilLearned(templates);
    List<ThrowingCallable> sequences = new ArrayList<>();
    sequences.add(() -> {
      verifyDeletions(templates, "amount %% 7 = %d".formatted(random.nextInt(7)));
      restoreLastRemoval();
    });
    sequences.add(() -> {
      loadRows(2, 500);
      verifyDeletions(templates, "account IN (1000, 2001, 3002) AND amount > 50", "site = 3");
    });
    sequences.add(() -> {
      // The view is a finer source of the rollups, and a load of one day loses all its rows.
      cluster.copyCsv("events", firstDay + " 01:00Z,1,k1,p1,1001,777,1,s1001\n");
      cluster.executeSql(
          "CREATE MATERIALIZED VIEW totals AS SELECT date_trunc('hour', ts), site, kind, plan, count(*), sum(amount), max(amount) FROM events GROUP BY 1, 2, 3, 4");
      cluster.executeSql("DELETE FROM events WHERE amount > 190");
      cluster.executeSql("DROP MATERIALIZED VIEW totals");
    });
    sequences.add(() -> {
      deleteAnyLearnedFiles();
      cluster.executeSql("DELETE FROM events WHERE account % 11 = " + random.nextInt(11));
    });
    sequences.add(() -> {
      verifyDeletions(templates, "account % 1000 = 1 AND amount < 99 WITH PURGE");
      deleteAnyLearnedFiles();
    });
    Collections.shuffle(sequences, random);
    for (ThrowingCallable sequence : sequences) {
      sequence.call();
      verifyQueries(templates);
    }

    Path directory = cluster.getLocalCluster().getDirectory();
    assertThat(TraceFinder.findFiles(directory, plantedValue))
        .anyMatch(file -> file.contains("/files/"));
    verifyDeletions(templates, "account = 4000 WITH PURGE");
    String pinnedSql = "SELECT name FROM system.learned_projections WHERE mode = 'pinned'";
    List<String> pinnedNames = cluster.queryRows(pinnedSql);
    cluster.waitUntilResult("SELECT bool_and(state = 'complete') FROM system.erasures", "t");
    assertThat(TraceFinder.findFiles(directory, plantedValue)).isEmpty();
    assertThat(cluster.queryRows(pinnedSql)).containsExactlyInAnyOrderElementsOf(pinnedNames);
    for (String template : templates) {
      assertThat(usesLearnedProjection(template.formatted(0))).as(template).isTrue();
    }
    verifyQueries(templates);
    new StorageFaults(cluster).waitUntilHealed();
  }

  /**
   * Deletes rows in one transaction. The leader cannot build on its uncommitted state, so the
   * learned parts that its queries read are those that the DELETE has corrected.
   */
  private void verifyDeletions(List<String> templates, String... conditions) throws Exception {
    waitUntil(
        "the damaged parts are replaced",
        () ->
            Collections.disjoint(
                cluster.queryRows("SELECT segment_id FROM system.segments"),
                damagedPartSegmentIds));
    waitUntilLearned(templates);
    for (String sql :
        listProjections(
            "format('ALTER TABLE events ALTER LEARNED %s %s SET PINNED', kind, name)")) {
      try {
        cluster.executeSql(sql);
      } catch (SQLException failure) {
        assertThat(failure.getMessage()).contains("has no learned");
      }
    }
    waitUntilLearned(templates);
    executeSql(connection, "BEGIN");
    for (String condition : conditions) {
      executeSql(connection, "DELETE FROM events WHERE " + condition);
      for (String template : templates) {
        assertThat(isLearned(template.formatted(0))).as("%s: %s", condition, template).isTrue();
      }
      verifyQueries(templates);
    }
    executeSql(connection, "COMMIT");
    verifyQueries(
        List.of(
            "SELECT ts, site FROM events WHERE account IN (1000, 1001, 2001, 3002, 4000, 100%d)",
            "SELECT ts, plan FROM events WHERE session IN ('s1000', 's1001', 's2001', 's300%d')"));
  }

  /** Deletes the manifest or deletion vector, or else the segments, of a third of the parts. */
  private void deleteAnyLearnedFiles() throws Exception {
    deleteFilesOfParts(
        cluster.queryRows(LEARNED_PARTS).stream().filter(_ -> random.nextInt(3) == 0).toList());
  }

  private void deleteFilesOfParts(List<String> partIds) throws Exception {
    StorageFaults faults = new StorageFaults(cluster);
    for (String partId : partIds) {
      List<String> segmentIds =
          cluster.queryRows(
              "SELECT segment_id FROM system.segments WHERE part_id = '" + partId + "'");
      damagedPartSegmentIds.addAll(segmentIds);
      for (String fileId : random.nextBoolean() ? List.of(partId) : segmentIds) {
        faults.deleteAllCopies(fileId);
      }
    }
  }

  /** Takes some rows of a day from its loads, which keep their other rows of that day. */
  private void overwriteRange() throws Exception {
    LocalDate day = firstDay.plusDays(DAY_COUNT - 1);
    connection
        .unwrap(PGConnection.class)
        .getCopyAPI()
        .copyIn(
            "COPY events (ts, site, account) FROM STDIN (FORMAT csv, REPLACE_START '%s 03:00Z', REPLACE_END '%s 20:00Z')"
                .formatted(day, day),
            new StringReader(day + " 04:00Z,1,1001\n"));
  }

  /** Runs an action of ALTER TABLE, which must drop what has been learned of {@code column}. */
  private static void changeColumn(String action, String column) throws Exception {
    String sql =
        "SELECT name FROM system.learned_projections WHERE definition LIKE '%" + column + "%'";
    List<String> names = cluster.queryRows(sql);
    cluster.executeSql("ALTER TABLE events " + action);
    assertThat(listProjections("name")).doesNotContainAnyElementsOf(names);
  }

  /**
   * Deletes the segments or the manifest of each learned part, and waits until all are replaced.
   */
  private void deleteLearnedFiles() throws Exception {
    List<String> partIds = cluster.queryRows(LEARNED_PARTS);
    deleteFilesOfParts(partIds);
    verifyQueries(allTemplates);
    loadRows(2, 1000);
    assertThat(cluster.queryRows("SELECT * FROM system.missing_files")).isEmpty();
    waitUntil(
        "the lost parts are replaced",
        () -> {
          verifyQueries(List.of(allTemplates.get(random.nextInt(allTemplates.size()))));
          return Collections.disjoint(cluster.queryRows(LEARNED_PARTS), partIds);
        });
    new StorageFaults(cluster).waitUntilHealed();
  }

  @Test
  void lookupOfOneKeyReadsOnlyTheIndex() throws Exception {
    waitUntilLearned(List.of(COVERED_LOOKUP));
    cluster.waitUntilResult(
        "SELECT max_day_count IS NULL OR day_count = 6 FROM system.learned_projections", "t");
    String window = " AND ts >= '" + firstDay + "'";
    assertThat(queryRows(connection, "EXPLAIN " + COVERED_LOOKUP.formatted(4) + window))
        .anyMatch(line -> line.contains("Index-only scan on learned_"))
        .noneMatch(line -> line.contains("Base scan"));
    JsonNode absentKey = explainQuery("SELECT * FROM events WHERE account = -1" + window);
    assertThat(absentKey.get("projections").toString()).contains("learned_");
    assertThat(absentKey.get("rows_read").asLong()).isZero();
    assertThat(listProjections("kind, definition")).containsExactly("index|(account)");
  }

  @Test
  void widerIndexAnswersItsDaysAndThenReplacesTheLocator() throws Exception {
    String allDays = " AND ts >= '" + firstDay + "'";
    waitUntilLearned(List.of(COVERED_LOOKUP + allDays));
    String alterSql =
        "ALTER TABLE events ALTER LEARNED INDEX "
            + Iterables.getOnlyElement(listProjections("name"))
            + " SET ";
    cluster.executeSql(alterSql + "PINNED");
    String fetchSql = "SELECT ts, kind, amount FROM events WHERE account IN (7, 100%d)";
    String recentSql =
        fetchSql.formatted(1) + " AND ts >= '" + firstDay.plusDays(DAY_COUNT - 3) + "'";
    waitUntil(
        "the newest days are covered",
        () -> {
          explainQuery(recentSql);
          return queryRows(connection, "EXPLAIN " + recentSql).stream()
              .noneMatch(line -> line.contains("Base scan"));
        });
    assertThat(queryRows(connection, "EXPLAIN " + fetchSql.formatted(1) + allDays))
        .anyMatch(line -> line.contains("Index-only scan on learned_"))
        .anyMatch(line -> line.contains("Index scan on learned_"));

    List<String> templates =
        List.of(
            fetchSql + allDays,
            fetchSql + allDays + " ORDER BY ts, amount, kind LIMIT 3",
            "SELECT kind, count(*), sum(amount) FROM events WHERE account = 200%d"
                + allDays
                + " GROUP BY 1",
            "SELECT amount, rank() OVER (PARTITION BY kind ORDER BY ts) FROM events WHERE account = 300%d"
                + allDays);
    verifyQueries(templates);
    loadRows(DAY_COUNT, 6000);
    verifyQueries(templates);
    cluster.executeSql(alterSql + "AUTOMATIC");
    waitUntil(
        "one index is left",
        () -> {
          verifyQueries(templates);
          return cluster
              .queryRows("SELECT definition FROM system.learned_projections WHERE kind = 'index'")
              .equals(List.of("(account) INCLUDE (kind, amount)"));
        });
  }

  @Test
  void indexOnASparseTextKeyOmitsItsNulls() throws Exception {
    // One day has no key at all, and three in four rows of the others have none.
    executeSql(connection, "ALTER TABLE events ADD session text");
    executeSql(
        connection,
        "INSERT INTO events SELECT ts, site, kind, plan, account, amount, device, CASE WHEN ts >= '%s' AND amount %% 2 = 0 THEN 's' || account END FROM events"
            .formatted(firstDay.plusDays(1)));
    String lookupSql = "SELECT ts, site FROM events WHERE session = 's100%d'";
    waitUntil(
        "the index covers every day",
        () -> {
          explainQuery(lookupSql.formatted(1));
          return queryRows(connection, "EXPLAIN " + lookupSql.formatted(1) + " AND ts IS NOT NULL")
              .stream()
              .noneMatch(line -> line.contains("Base scan"));
        });
    assertThat(
            cluster.queryRows(
                "SELECT row_count < %d FROM system.learned_projections WHERE definition = '(session)'"
                    .formatted(ROW_COUNT / 2)))
        .containsExactly("t");
    verifyQueries(
        List.of(
            lookupSql,
            "SELECT count(*), max(ts) FROM events WHERE session = 's100%d' OR session IS NULL",
            "SELECT count(*), max(ts) FROM events WHERE session IS DISTINCT FROM 's100%d'",
            "SELECT count(*), max(ts) FROM events WHERE session IS NULL AND site <> %d",
            "SELECT count(*), max(ts) FROM events WHERE session > 's%d'",
            "SELECT session, count(*) FROM events WHERE site <> %d GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 3"));
  }

  @Test
  void buildErrorBansTheRollupAndFailsNoLoadOrQuery() throws Exception {
    List<String> templates =
        List.of("SELECT kind, sum(1000 / (amount + 1)) FROM events WHERE site = %d GROUP BY 1");
    waitUntilLearned(templates);
    cluster.copyCsv(
        "events", (firstDay.plusDays(DAY_COUNT - 1) + " 01:00Z,99,k1,p1,1,-1,d\n").repeat(200));
    verifyQueries(templates);
    cluster.waitUntilResult(
        "SELECT DISTINCT mode, byte_count, build_error FROM system.learned_projections",
        "banned|0|22012");
    verifyQueries(templates);
  }

  @Test
  void expressionThatIsCostlyOnFilteredOutRowsIsNotLearned() throws Exception {
    for (int number = 0; number < 20; number++) {
      explainQuery(COSTLY_AGGREGATE.formatted("site", number));
    }
    // The advisor has seen those queries by the time that it has served later ones.
    waitUntilLearned(List.of(COVERED_LOOKUP));
    assertThat(listProjections("kind")).containsExactly("index");
  }

  @Test
  void buildThatFarExceedsItsPredictionIsStoppedAndBanned() throws Exception {
    List<String> templates = List.of(COSTLY_AGGREGATE.formatted("site / 50", "%d"));
    waitUntilLearned(templates);
    cluster.copyCsv(
        "events",
        StorageFaults.generateCsv(
            60_000, row -> firstDay.plusDays(DAY_COUNT - 1) + " 01:00Z,100,k1,p1,1,1," + row));
    cluster.waitUntilResult(
        "SELECT DISTINCT mode, byte_count, build_error FROM system.learned_projections",
        "banned|0|53400");
    waitUntilLearned(List.of(PLAIN_ROLLUP));
  }

  @Test
  void operatorPinsBansAndTurnsOffLearning() throws Exception {
    waitUntilLearned(List.of(PLAIN_ROLLUP));
    String alterSql =
        "ALTER TABLE events ALTER LEARNED ROLLUP "
            + Iterables.getOnlyElement(listProjections("name"))
            + " SET ";
    cluster.executeSql(alterSql + "BANNED");
    // The advisor has seen the banned queries by the time that it has served later ones.
    assertThat(usesLearnedProjection(PLAIN_ROLLUP.formatted(1))).isFalse();
    waitUntilLearned(List.of(COVERED_LOOKUP));
    assertThat(
            cluster.queryRows(
                "SELECT mode, byte_count FROM system.learned_projections WHERE kind = 'rollup'"))
        .containsExactly("banned|0");

    cluster.executeSql(alterSql + "PINNED");
    waitUntilLearned(List.of(PLAIN_ROLLUP));
    setOption("learning_budget_percent", "0");
    cluster.waitUntilResult("SELECT mode FROM system.learned_projections", "pinned");
    setOption("learning", "off");
    assertThat(listProjections("mode, byte_count")).containsExactly("pinned|0");
    setOption("learning_budget_percent", "400");
    setOption("learning", "on");
    waitUntilLearned(List.of(PLAIN_ROLLUP));

    cluster.executeSql(alterSql + "AUTOMATIC");
    setOption("learning_half_life", "10ms");
    cluster.waitUntilResult("SELECT count(projection_name) FROM system.parts", "0");
    assertThatThrownBy(() -> cluster.executeSql(alterSql + "PINNED"))
        .hasMessageContaining("has no learned rollup");
    assertThatThrownBy(() -> setOption("learning_budget_percent", "-1"))
        .hasMessageContaining("from 0 to 1000");
    assertThatThrownBy(() -> setOption("learning_half_life", "3600"))
        .hasMessageContaining("with the unit");
  }

  /** No index covers the rows of an open transaction, so they go through the exchange. */
  @Test
  void groupingsByAnIdentifierLearnACoveringIndex() throws Exception {
    List<String> templates =
        List.of(
            "SELECT plan, count(*), max(total) FROM (SELECT plan, account, sum(amount) AS total FROM events WHERE amount <> %d GROUP BY 1, 2) AS accounts GROUP BY 1",
            "SELECT account, count(*) FROM events WHERE amount <> %d GROUP BY 1 HAVING count(*) > 11",
            "SELECT plan, count(DISTINCT account), max(amount + %d) FROM events GROUP BY 1");
    Callable<Boolean> usesIndex =
        () -> {
          boolean isUsed = true;
          for (String template : templates) {
            isUsed &= usesLearnedProjection(template.formatted(random.nextInt(200)));
          }
          return isUsed;
        };
    waitUntil("the groupings read an index", usesIndex);
    verifyQueries(templates);
    executeSql(
        connection,
        "BEGIN; INSERT INTO events SELECT ts, site, kind, plan, nullif(account, 1001), amount FROM events WHERE account < 4000");
    waitUntil("the index covers the committed rows", usesIndex);
    verifyQueries(templates);
    executeSql(connection, "ROLLBACK");
    deleteLearnedFiles();
    verifyQueries(templates);
  }

  /** The view is far smaller than the table, so it is the source of every later build. */
  @Test
  void rollupsAreRebuiltFromAFinerRollup() throws Exception {
    List<String> templates =
        List.of(
            PLAIN_ROLLUP,
            "SELECT ts::date, count(DISTINCT amount / 50) FROM events WHERE plan <> 'p%d' GROUP BY 1",
            "SELECT percentile_disc(0.5) WITHIN GROUP (ORDER BY amount), max(device) FROM events WHERE kind = 'k%d'",
            "SELECT plan, sum(amount / 7.0) FROM events WHERE site > %d GROUP BY 1");
    waitUntilLearned(templates);
    cluster.executeSql(
        """
        CREATE MATERIALIZED VIEW totals AS SELECT date_trunc('day', ts), site, kind, plan, count(*),
          sum(amount), count(DISTINCT amount / 50) AS bin_count, mode() WITHIN GROUP (ORDER BY amount),
          max(device), avg(amount / 7.0)
        FROM events GROUP BY 1, 2, 3, 4
        """);
    cluster.executeSql("ALTER TABLE events DROP LOAD '" + loadRows(DAY_COUNT, 3000) + "'");
    loadRows(2, 3000);
    waitUntilLearned(templates);
    verifyQueries(templates);
    cluster.executeSql("DROP MATERIALIZED VIEW totals");
    waitUntilLearned(templates);
    verifyQueries(templates);
  }

  @Test
  void onlyAdministratorsSeeLiteralsOfOtherQueries() throws Exception {
    String template =
        "SELECT CASE WHEN device > 'qz' THEN 1 END, count(*) FROM events WHERE site = %d GROUP BY 1";
    waitUntilLearned(List.of(template));
    cluster.executeSql("CREATE USER analyst PASSWORD 'analyst password'; GRANT READ TO analyst");
    try (Connection analyst =
        cluster.connect("broker-1", Map.of("user", "analyst", "password", "analyst password"))) {
      for (String table : List.of("query_templates", "learned_projections")) {
        String sql = "SELECT definition FROM system." + table;
        assertThat(cluster.queryRows(sql)).anyMatch(definition -> definition.contains("'qz'"));
        assertThatThrownBy(() -> queryRows(analyst, sql)).hasMessageContaining("ADMIN");
      }
      for (String sql :
          List.of(
              "EXPLAIN SELECT site, count(*) FROM events GROUP BY 1",
              "EXPLAIN SELECT device, count(*) FROM events GROUP BY 1",
              "SELECT * FROM system.parts",
              "SELECT * FROM pg_matviews")) {
        assertThat(queryRows(analyst, sql)).as(sql).noneMatch(row -> row.contains("qz"));
      }
    }
  }
}
