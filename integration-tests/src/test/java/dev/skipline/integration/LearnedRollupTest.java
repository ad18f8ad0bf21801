package dev.skipline.integration;

import static dev.skipline.integration.StorageFaults.waitUntil;
import static dev.skipline.integration.TestCluster.executeSql;
import static dev.skipline.integration.TestCluster.queryRows;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Iterables;
import dev.skipline.server.node.Role;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.sql.Connection;
import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/**
 * The cluster learns rollups from its traffic, and every answer still equals that of a full scan.
 */
class LearnedRollupTest {
  private static final int DAY_COUNT = 6;
  private static final int ROWS_PER_DAY = 50_000;
  private static final int ROW_COUNT = DAY_COUNT * ROWS_PER_DAY;
  private final LocalDate firstDay = LocalDate.now(ZoneOffset.UTC).minusDays(DAY_COUNT + 1);

  /** Each takes a literal. The last one has an edge within a day. */
  private final List<String> dailyTemplates =
      List.of(
          "SELECT kind, count(*), sum(amount) FROM events WHERE site <> %d GROUP BY 1 ORDER BY 1",
          "SELECT ts::date, avg(amount), max(amount) FROM events WHERE plan IS DISTINCT FROM 'p%d' GROUP BY 1 ORDER BY 1",
          "SELECT site, sum(amount), count(*) FILTER (WHERE amount > 900) FROM events WHERE kind <> 'k%d' GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 5",
          "SELECT plan, min(amount), count(DISTINCT kind) FROM events WHERE ts >= '"
              + firstDay
              + " 12:%02d' GROUP BY 1 ORDER BY 1");

  private static final String HOURLY_TEMPLATE =
      "SELECT date_trunc('hour', ts AT TIME ZONE 'America/New_York'), count(*), sum(amount) FROM events WHERE kind <> 'k%d' GROUP BY 1 ORDER BY 1";

  private static TestCluster cluster;

  private final Random random = new Random(1);
  private Connection connection;

  @BeforeAll
  static void startCluster() throws Exception {
    cluster = TestCluster.start(3, 1);
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  @BeforeEach
  void loadEvents() throws Exception {
    connection = cluster.connect();
    setOption("budget_percent", "45");
    setOption("threshold_rows", "1000000");
    setOption("half_life", "1h");
    executeSql(connection, "DROP TABLE IF EXISTS events");
    executeSql(
        connection,
        "CREATE TABLE events (ts timestamptz, site int, kind text, plan text, account bigint, amount int, device text) WITH (time_column = 'ts', cluster_by = 'site')");
    loadRows("first", null, DAY_COUNT, ROW_COUNT);
  }

  @AfterEach
  void closeConnection() throws Exception {
    connection.close();
  }

  private static void setOption(String name, String value) throws Exception {
    cluster.executeSql("ALTER SYSTEM SET skipline.learning_" + name + " = '" + value + "'");
  }

  /** Loads rows of the first {@code dayCount} days, and a few with no time or no plan. */
  private void loadRows(String loadId, @Nullable String replacedLoadId, int dayCount, int rowCount)
      throws Exception {
    StringBuilder csv = new StringBuilder();
    for (int row = 0; row < rowCount; row++) {
      csv.append(
              row % 1000 == 0
                  ? ""
                  : firstDay.atStartOfDay().plusSeconds(random.nextInt(dayCount * 86_400)) + "Z")
          .append(',')
          .append(random.nextInt(20))
          .append(",k")
          .append(random.nextInt(6))
          .append(row % 50 == 0 ? "," : ",p" + random.nextInt(4))
          .append(',')
          .append(random.nextLong())
          .append(',')
          .append(random.nextInt(1000))
          .append(',')
          .append(random.nextInt(8))
          .append(random.nextInt(2000))
          .append('\n');
    }
    try (Connection loader = cluster.connect()) {
      executeSql(loader, "SET skipline.load_id = '" + loadId + "'");
      if (replacedLoadId != null) {
        executeSql(loader, "SET skipline.replace_load_id = '" + replacedLoadId + "'");
      }
      TestCluster.copyCsv(loader, "events", csv.toString());
    }
  }

  /** Compares a query with a full scan, cached and uncached, and returns its uncached figures. */
  private JsonNode verifyQuery(String template) throws Exception {
    String sql = template.formatted(random.nextInt(8));
    executeSql(connection, "RESET ALL");
    List<String> cachedRows = queryRows(connection, sql);
    executeSql(connection, "SET skipline.cache = off");
    List<String> uncachedRows = queryRows(connection, sql);
    JsonNode figures = explainQuery(sql);
    executeSql(connection, "SET skipline.pruning = off");
    assertThat(queryRows(connection, sql))
        .as(sql)
        .isNotEmpty()
        .isEqualTo(cachedRows)
        .isEqualTo(uncachedRows);
    return figures;
  }

  /** Sends and verifies the templates until learned rollups answer nearly all rows of each. */
  private void waitUntilLearned(List<String> templates) throws Exception {
    waitUntil(
        "learned rollups answer " + templates,
        () -> {
          boolean isLearned = true;
          for (String template : templates) {
            JsonNode figures = verifyQuery(template);
            isLearned &=
                figures.get("projections").toString().contains("learned_")
                    && figures.get("rows_read").asLong() < ROWS_PER_DAY;
          }
          return isLearned;
        });
  }

  /** Sends and verifies the templates for several of the advisor's steps. */
  private void sendTraffic(List<String> templates) throws Exception {
    long deadlineNanos = System.nanoTime() + TimeUnit.SECONDS.toNanos(5);
    for (int round = 0; round < 5 || System.nanoTime() - deadlineNanos < 0; round++) {
      for (String template : templates) {
        var _ = verifyQuery(template);
      }
    }
  }

  private static List<String> listRollups(String columns) throws Exception {
    return cluster.queryRows("SELECT " + columns + " FROM system.learned_rollups ORDER BY name");
  }

  private static void restoreLastRemoval() throws Exception {
    cluster.executeSql(
        "RESTORE REMOVAL "
            + cluster.queryRows("SELECT max(removal_id) FROM system.removals").getFirst());
  }

  @Test
  void answersStayExactWhileRowsArriveLeaveAndReturn() throws Exception {
    List<String> templates =
        Stream.concat(dailyTemplates.stream(), Stream.of(HOURLY_TEMPLATE)).toList();
    waitUntilLearned(templates);
    // The rollups are wide enough for a query that was never sent.
    assertThat(
            verifyQuery(
                    "SELECT site, sum(amount) FROM events WHERE kind = 'k1' OR site = %d GROUP BY 1 ORDER BY 1")
                .get("rows_read")
                .asLong())
        .isLessThan(ROW_COUNT / 10);
    cluster.waitUntilResult(
        "SELECT sum(saved_rows) > 0 AND min(byte_count) > 0 FROM system.learned_rollups", "t");

    List<ThrowingCallable> changes =
        List.of(
            () -> loadRows("late", null, DAY_COUNT, 12_000),
            () -> loadRows("small", null, 3, 300),
            () -> loadRows("corrected", "late", 4, 8000),
            LearnedRollupTest::restoreLastRemoval,
            () -> cluster.waitUntilResult("SELECT sum(pending_merges) FROM system.compaction", "0"),
            () -> cluster.executeSql("ALTER TABLE events DROP LOAD 'small'"),
            LearnedRollupTest::restoreLastRemoval,
            () -> {
              cluster.executeSql("ALTER TABLE events SET (retention_days = 5)");
              cluster.waitUntilResult(
                  "SELECT count(*) FROM system.parts WHERE day = '" + firstDay + "'", "0");
            },
            () -> {
              cluster.executeSql("ALTER TABLE events SET (retention_days = 0)");
              restoreLastRemoval();
            },
            () -> cluster.executeSql("ALTER TABLE events ADD COLUMN note text"));
    for (ThrowingCallable change : changes) {
      assertThatCode(change).doesNotThrowAnyException();
      for (String template : templates) {
        var _ = verifyQuery(template);
      }
    }
    waitUntilLearned(templates);

    cluster.executeSql("DROP TABLE events");
    restoreLastRemoval();
    waitUntilLearned(templates);
  }

  @Test
  void derivedKeysSetsAndHistogramsServeNewLiterals() throws Exception {
    setOption("budget_percent", "200");
    executeSql(connection, "DROP TABLE IF EXISTS sites");
    executeSql(connection, "CREATE TABLE sites (site int, area text)");
    TestCluster.copyCsv(
        connection,
        "sites",
        IntStream.range(0, 18)
            .mapToObj(site -> site + ",a" + site % 3 + "\n")
            .collect(Collectors.joining()));
    List<String> templates =
        List.of(
            "SELECT kind, count(*), max(site) FROM events WHERE amount >= 100 * %d GROUP BY 1 ORDER BY 1",
            "SELECT plan, count(*) FILTER (WHERE kind = 'k%d') FROM events WHERE account > 12345 GROUP BY 1 ORDER BY 1",
            "SELECT kind, sum(site) FROM events WHERE device LIKE '%d%%' GROUP BY 1 ORDER BY 1",
            "SELECT area, CASE WHEN amount < 37 THEN 'low' ELSE 'high' END, count(*) FROM events LEFT JOIN sites USING (site) WHERE site <> %d GROUP BY 1, 2 ORDER BY 1, 2",
            "SELECT extract(hour FROM ts AT TIME ZONE 'Asia/Kolkata'), avg(amount) FROM events WHERE kind <> 'k%d' GROUP BY 1 ORDER BY 1",
            "SELECT ts::date, count(DISTINCT device), percentile_cont(0.%d5) WITHIN GROUP (ORDER BY amount) FROM events GROUP BY 1 ORDER BY 1",
            "SELECT sum(amount) FILTER (WHERE ts >= '"
                + firstDay
                + "'::timestamptz + interval '%d days') FROM events");
    waitUntilLearned(templates);

    loadRows("late", null, DAY_COUNT, 12_000);
    for (String template : templates) {
      var _ = verifyQuery(template);
    }
    waitUntilLearned(
        List.of(
            "SELECT kind, count(*) FROM events WHERE amount < 900 AND amount > 100 * %d - 1 GROUP BY 1 ORDER BY 1"));
  }

  @Test
  void distributedJoinIsCachedUntilEitherTableChanges() throws Exception {
    setOption("budget_percent", "0");
    executeSql(connection, "DROP TABLE IF EXISTS plans");
    executeSql(connection, "CREATE TABLE plans (plan text, price int)");
    TestCluster.copyCsv(connection, "plans", "p1,10\np2,20\n");
    String sql =
        "SELECT price, sum(total) FROM (SELECT plan, device, sum(amount) total FROM events GROUP BY 1, 2) t JOIN plans USING (plan) GROUP BY 1 ORDER BY 1";
    List<ThrowingCallable> changes =
        List.of(
            () -> loadRows("late", null, 2, 1000),
            () -> cluster.copyCsv("plans", "p3,30\n"),
            () -> cluster.executeSql("ALTER TABLE events DROP LOAD 'late'"));
    List<String> previousRows = List.of();
    for (ThrowingCallable change : changes) {
      assertThatCode(change).doesNotThrowAnyException();
      executeSql(connection, "SET skipline.pruning = off");
      List<String> expectedRows = queryRows(connection, sql);
      assertThat(expectedRows).isNotEqualTo(previousRows);
      previousRows = expectedRows;
      executeSql(connection, "RESET ALL");
      executeSql(connection, "SET skipline.distribution = always");
      // A compaction between two runs changes the parts, and with them the key.
      waitUntil(
          "the join is cached",
          () -> {
            assertThat(queryRows(connection, sql)).isEqualTo(expectedRows);
            return explainQuery(sql).get("exchange_tasks").asLong() == 0;
          });
      executeSql(connection, "SET skipline.cache = off");
      assertThat(explainQuery(sql).get("exchange_tasks").asLong()).isPositive();
    }
  }

  private JsonNode explainQuery(String sql) throws Exception {
    return JsonMapper.shared()
        .readTree(
            String.join("\n", queryRows(connection, "EXPLAIN (ANALYZE, FORMAT JSON) " + sql)));
  }

  @Test
  void lostPartsAreBypassedAndBuiltAgainAfterRestart() throws Exception {
    waitUntilLearned(dailyTemplates);
    List<String> names = listRollups("name");
    String templateSql = "SELECT template FROM system.query_templates";
    List<String> templateTexts = cluster.queryRows(templateSql);
    FileTime queryTime = FileTime.from(Instant.now());
    for (String member : cluster.listNodeIds(Role.CATALOG)) {
      Path checkpoint = cluster.getDataDirectory(member).resolve("workload");
      waitUntil(
          "the templates are stored on " + member,
          () -> {
            var _ = verifyQuery(dailyTemplates.getFirst());
            return Files.exists(checkpoint)
                && Files.getLastModifiedTime(checkpoint).compareTo(queryTime) > 0;
          });
    }
    connection.close();
    cluster.killAllNodes();
    cluster.startAllNodes();
    connection = cluster.connect();
    waitUntil(
        "the templates are back", () -> cluster.queryRows(templateSql).containsAll(templateTexts));
    assertThat(listRollups("name")).containsAnyElementsOf(names);

    String segmentSql = "SELECT segment_id FROM system.segments WHERE projection_name IS NOT NULL";
    List<String> lostSegments = cluster.queryRows(segmentSql);
    StorageFaults faults = new StorageFaults(cluster);
    for (String segment : lostSegments) {
      faults.deleteAllCopies(segment);
    }
    waitUntilLearned(dailyTemplates);
    waitUntil(
        "the lost parts are replaced",
        () -> {
          var _ = verifyQuery(dailyTemplates.get(random.nextInt(dailyTemplates.size())));
          return Collections.disjoint(cluster.queryRows(segmentSql), lostSegments);
        });
    faults.waitUntilHealed();
  }

  @Test
  void buildErrorBansTheRollupAndFailsNoLoadOrQuery() throws Exception {
    String template =
        "SELECT kind, sum(1000 / (amount + 1)) FROM events WHERE site BETWEEN 0 AND 10 + %d GROUP BY 1 ORDER BY 1";
    waitUntilLearned(List.of(template));

    cluster.copyCsv("events", (firstDay + " 01:00Z,99,k1,p1,1,-1,d\n").repeat(2000));

    waitUntil(
        "the rollup is banned",
        () -> !verifyQuery(template).get("projections").toString().contains("learned_"));
    sendTraffic(List.of(template));
    assertThat(listRollups("mode, byte_count, build_error"))
        .containsExactly("banned|0|division by zero");
  }

  @Test
  void operatorPinsBansAndTurnsOffRollups() throws Exception {
    List<String> templates = dailyTemplates.subList(0, 1);
    waitUntilLearned(templates);
    String alterSql =
        "ALTER TABLE events ALTER LEARNED ROLLUP "
            + Iterables.getOnlyElement(listRollups("name"))
            + " SET ";

    cluster.executeSql(alterSql + "BANNED");
    sendTraffic(templates);
    assertThat(listRollups("mode, byte_count")).containsExactly("banned|0");

    cluster.executeSql(alterSql + "PINNED");
    waitUntilLearned(templates);
    waitUntilLearned(dailyTemplates.subList(1, 2));
    setOption("half_life", "100ms");
    cluster.waitUntilResult("SELECT mode FROM system.learned_rollups", "pinned");

    setOption("budget_percent", "0");
    setOption("half_life", "1h");
    sendTraffic(templates);
    assertThat(listRollups("name")).isEmpty();
    assertThat(cluster.queryRows("SELECT count(projection_name) FROM system.parts"))
        .containsExactly("0");
    assertThatThrownBy(() -> cluster.executeSql(alterSql + "AUTOMATIC"))
        .hasMessageContaining("has no learned rollup");
    assertThatThrownBy(() -> setOption("budget_percent", "-1"))
        .hasMessageContaining("from 0 to 1000");
    assertThatThrownBy(() -> setOption("half_life", "3600")).hasMessageContaining("with the unit");
  }

  @Test
  void uniqueKeysAndSingleQueriesAreNotLearned() throws Exception {
    setOption("threshold_rows", "1");
    for (String sql : dailyTemplates) {
      var _ = queryRows(connection, sql.formatted(1));
    }
    sendTraffic(
        List.of("SELECT kind, count(*) FROM events WHERE account <> 1 + %d GROUP BY 1 ORDER BY 1"));

    assertThat(listRollups("definition")).isEmpty();
    assertThat(
            cluster.queryRows("SELECT template FROM system.query_templates WHERE query_count > 1"))
        .containsExactly("SELECT kind, account, count(*) FROM events GROUP BY kind, account");
    cluster.executeSql("ALTER TABLE events DROP COLUMN account");
    assertThat(cluster.queryRows("SELECT template FROM system.query_templates"))
        .isNotEmpty()
        .noneMatch(template -> template.contains("account"));
    cluster.executeSql("CREATE USER analyst PASSWORD 'analyst password'");
    try (Connection analyst =
        cluster.connect(
            cluster.listNodeIds(Role.BROKER).getFirst(),
            Map.of("user", "analyst", "password", "analyst password"))) {
      assertThat(queryRows(analyst, "SELECT * FROM system.query_templates")).isEmpty();
    }
  }
}
