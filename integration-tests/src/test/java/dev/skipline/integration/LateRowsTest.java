package dev.skipline.integration;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.sql.Connection;
import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.LongPredicate;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/** Rows far from their load's usual days, and the removal of loads that were merged with others. */
class LateRowsTest {
  private static final long DAY_SECONDS = 86_400;
  private static TestCluster cluster;

  private final long today = LocalDate.now(ZoneOffset.UTC).toEpochDay() * DAY_SECONDS;
  private final SplittableRandom random =
      new SplittableRandom(Long.getLong("differential.seed", 1));

  @BeforeAll
  static void startCluster() throws Exception {
    cluster = TestCluster.startWithSingleMember(3, 1, "catalog:-Dskipline.compactionClockRate=20");
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  @Test
  void strayRowsShareAPartAndEveryAccessPathFindsThem() throws Exception {
    createTable("strays");
    List<Long> times = new ArrayList<>();
    for (int load = 0; load < 6; load++) {
      times.addAll(
          loadRows("strays", "l" + load, null, createHour(today - load * DAY_SECONDS, 2000, 30)));
    }
    checkAnswers("strays", times);
    awaitCompaction("strays");
    assertThat(
            cluster.queryRows(
                "SELECT count(*), count(day) FROM system.parts WHERE table_name = 'strays'"))
        // Each day has four projections, and the stray rows two. A few strays are merely late.
        .allSatisfy(row -> {
          String[] counts = row.split("\\|", -1);
          assertThat(Integer.parseInt(counts[1])).isBetween(24, 48);
          assertThat(Integer.parseInt(counts[0]) - Integer.parseInt(counts[1])).isEqualTo(2);
        });
    cluster.executeSql("CREATE INDEX ON strays (amount) INCLUDE (subscriber)");
    cluster.executeSql(
        "CREATE MATERIALIZED VIEW strays_later AS SELECT amount, count(*) FROM strays GROUP BY 1");
    checkAnswers("strays", times);

    cluster.executeSql("ALTER TABLE strays DROP LOAD 'l0'");
    checkAnswers("strays", times.subList(2030, times.size()));
    restoreLastRemoval("strays");
    checkAnswers("strays", times);
  }

  @Test
  void retentionRemovesAndRestoresExactlyTheExpiredStrayRows() throws Exception {
    createTable("expiring");
    List<Long> first = loadRows("expiring", "first", null, createHour(today, 3000, 50));
    List<Long> times = new ArrayList<>(first);
    times.addAll(loadRows("expiring", "second", null, createHour(today - DAY_SECONDS, 3000, 50)));
    List<Long> old = new ArrayList<>(createHour(today, 100, 0));
    old.add(0L);
    times.addAll(loadRows("expiring", "only old strays", null, old));
    awaitCompaction("expiring");

    applyRetention("expiring", 300, times);
    applyRetention("expiring", 100, times);
    assertThatThrownBy(() -> restoreLastRemoval("expiring")).hasMessageContaining("raise it first");
    cluster.executeSql("ALTER TABLE expiring SET (retention_days = 30000)");
    restoreLastRemoval("expiring");
    checkAnswers("expiring", selectTimes(times, time -> time >= today - 300 * DAY_SECONDS));
    restoreLastRemoval("expiring");
    checkAnswers("expiring", times);

    cluster.executeSql("ALTER TABLE expiring DROP LOAD 'first'");
    List<Long> remaining = times.subList(first.size(), times.size());
    checkAnswers("expiring", remaining);
    applyRetention("expiring", 200, remaining);
  }

  @Test
  void retentionRemovesDaysAndTheirStrayRowsInOneCommit() throws Exception {
    createTable("atomic");
    List<Long> times = new ArrayList<>();
    for (int age : List.of(0, 150, 400)) {
      List<Long> rows = new ArrayList<>(createHour(today - age * DAY_SECONDS, 3000, 50));
      rows.add(today - 150 * DAY_SECONDS);
      times.addAll(loadRows("atomic", "age " + age, null, rows));
    }
    String listRemovals = "SELECT row_count FROM system.removals WHERE table_name = 'atomic'";

    // The first restore leaves a second stray day, so the second pass divides both.
    for (int dayCount : List.of(300, 100)) {
      applyRetention("atomic", dayCount, times);
      int expiredCount = selectTimes(times, time -> time < today - dayCount * DAY_SECONDS).size();
      assertThat(cluster.queryRows(listRemovals)).containsExactly(Integer.toString(expiredCount));

      cluster.executeSql("ALTER TABLE atomic SET (retention_days = 30000)");
      restoreLastRemoval("atomic");
      checkAnswers("atomic", times);
    }
  }

  @Test
  void loadOfTwentyThousandDaysIsOnePart() throws Exception {
    createTable("days");
    List<Long> times =
        LongStream.range(0, 20_000).map(day -> today - day * DAY_SECONDS).boxed().toList();
    loadRows("days", "all", null, times);
    assertThat(cluster.queryRows("SELECT count(*) FROM system.parts WHERE table_name = 'days'"))
        .containsExactly("2");
    checkAnswers("days", times);
  }

  @Test
  void allHoursOfAMergedDayAreReplacedInParallel() throws Exception {
    createTable("hours");
    for (int hour = 0; hour < 24; hour++) {
      loadRows("hours", "h" + hour, null, createHour(today + hour * 3600L, 300, 1));
    }
    awaitCompaction("hours");
    List<Long> times = new ArrayList<>();
    try (ExecutorService clients = Executors.newFixedThreadPool(24)) {
      List<Future<List<Long>>> replacements = new ArrayList<>();
      for (int hour = 0; hour < 24; hour++) {
        String loadId = "h" + hour;
        List<Long> rows = createHour(today + hour * 3600L, 200, 1);
        replacements.add(clients.submit(() -> loadRows("hours", loadId, loadId, rows)));
      }
      for (Future<List<Long>> replacement : replacements) {
        times.addAll(replacement.get());
      }
    }
    checkAnswers("hours", times);
    assertThat(
            cluster.queryRows(
                "SELECT count(*), sum(row_count) FROM system.removals WHERE table_name = 'hours'"))
        .containsExactly("24|" + 24 * 301);
  }

  @Test
  void loadOfManyMergedDaysIsRemovedInSeveralCommitsAndOneVersion() throws Exception {
    createTable("history");
    int dayCount = Integer.getInteger("lateRows.days", 70);
    List<Long> kept = new ArrayList<>();
    List<Long> removed = new ArrayList<>();
    for (int day = 0; day < dayCount; day++) {
      kept.addAll(createHour(today - day * DAY_SECONDS, 40, 0));
      removed.addAll(createHour(today - day * DAY_SECONDS, 40, 0));
    }
    loadRows("history", "kept", null, kept);
    loadRows("history", "removed", null, removed);
    awaitCompaction("history");
    cluster.executeSql("ALTER TABLE history DROP LOAD 'removed'");
    checkAnswers("history", kept);
    assertThat(
            cluster.queryRows(
                "SELECT count(DISTINCT split_part(part_id, '-', 1)) > 1 FROM system.parts WHERE table_name = 'history'"))
        .containsExactly("t");
    restoreLastRemoval("history");
    kept.addAll(removed);
    checkAnswers("history", kept);
  }

  private static void createTable(String table) throws Exception {
    cluster.executeSql(
        """
        CREATE TABLE %1$s (at timestamp, subscriber bigint, amount int)
          WITH (time_column = 'at', cluster_by = 'amount');
        CREATE INDEX ON %1$s (subscriber);
        CREATE MATERIALIZED VIEW %1$s_hourly AS
          SELECT date_trunc('hour', at), count(*), sum(amount) FROM %1$s GROUP BY 1;
        CREATE MATERIALIZED VIEW %1$s_untimed AS
          SELECT subscriber %% 7, count(*), sum(amount) FROM %1$s GROUP BY 1
        """
            .formatted(table));
  }

  /** Returns times in seconds: some in one hour, and some within 1,000 days of today. */
  private List<Long> createHour(long start, int rowCount, int strayCount) {
    return LongStream.concat(
            random.longs(rowCount, start, start + 3600),
            random.longs(strayCount, today - 1000 * DAY_SECONDS, today + 1000 * DAY_SECONDS))
        .boxed()
        .toList();
  }

  /** A row's subscriber and amount are functions of its time. */
  private static List<Long> loadRows(
      String table, String loadId, String replacedId, List<Long> times) throws Exception {
    try (Connection connection = cluster.connect()) {
      TestCluster.executeSql(connection, "SET skipline.load_id = '" + loadId + "'");
      if (replacedId != null) {
        TestCluster.executeSql(connection, "SET skipline.replace_load_id = '" + replacedId + "'");
      }
      TestCluster.copyCsv(
          connection,
          table,
          times.stream()
              .map(time -> Instant.ofEpochSecond(time) + "," + time % 97 + "," + time % 1000 + "\n")
              .collect(Collectors.joining()));
    }
    return times;
  }

  private void applyRetention(String table, int dayCount, List<Long> times) throws Exception {
    cluster.executeSql("ALTER TABLE %s SET (retention_days = %d)".formatted(table, dayCount));
    List<Long> kept = selectTimes(times, time -> time >= today - dayCount * DAY_SECONDS);
    assertThat(kept).hasSizeLessThan(times.size());
    cluster.waitUntilResult("SELECT count(*) FROM " + table, Integer.toString(kept.size()));
    checkAnswers(table, kept);
  }

  private static void restoreLastRemoval(String table) throws Exception {
    String sql = "SELECT max(removal_id) FROM system.removals WHERE table_name = '" + table + "'";
    cluster.executeSql("RESTORE REMOVAL " + cluster.queryRows(sql).getFirst());
  }

  private static void awaitCompaction(String table) throws Exception {
    cluster.waitUntilResult(
        "SELECT pending_merges FROM system.compaction WHERE table_name = '" + table + "'", "0");
  }

  /** Compares rollup, index and base plans over random windows with the loaded rows. */
  private void checkAnswers(String table, List<Long> times) throws Exception {
    try (Connection connection = cluster.connect()) {
      for (int index = 0; index < 12; index++) {
        long unit = List.of(1L, 3600L, DAY_SECONDS).get(index % 3);
        long start = today - unit * random.nextLong(1200 * DAY_SECONDS / unit);
        long end =
            today + unit * random.nextLong(-5 * DAY_SECONDS / unit, 600 * DAY_SECONDS / unit);
        boolean isUnbounded = index == 0;
        String window =
            isUnbounded
                ? "true"
                : "at >= '%s' AND at < '%s'"
                    .formatted(Instant.ofEpochSecond(start), Instant.ofEpochSecond(end));
        List<Long> inside =
            selectTimes(times, time -> isUnbounded || (time >= start && time < end));
        long key = random.nextLong(97);
        List<Long> ofKey = selectTimes(inside, time -> time % 97 == key);
        String totals =
            "SELECT count(*), coalesce(sum(amount), 0) FROM " + table + " WHERE " + window;
        for (int repetition = 0; repetition < 2; repetition++) {
          checkTotals(connection, totals, inside);
          checkTotals(connection, totals + " AND subscriber = " + key, ofKey);
          checkTotals(
              connection,
              totals + " AND subscriber % 7 = 3",
              selectTimes(inside, time -> time % 97 % 7 == 3));
        }
        assertThat(
                TestCluster.queryRows(
                    connection,
                    "SELECT extract(epoch FROM at)::bigint FROM %s WHERE %s AND subscriber = %d ORDER BY at DESC LIMIT 5"
                        .formatted(table, window, key)))
            .isEqualTo(
                ofKey.stream().sorted().toList().reversed().stream()
                    .limit(5)
                    .map(String::valueOf)
                    .toList());
        assertThat(
                TestCluster.queryRows(
                    connection,
                    "SELECT count(*) FROM (SELECT at::date, count(*) FROM %s WHERE %s GROUP BY 1) d"
                        .formatted(table, window)))
            .containsExactly(
                Long.toString(inside.stream().map(time -> time / DAY_SECONDS).distinct().count()));
      }
    }
  }

  private static void checkTotals(Connection connection, String sql, List<Long> times)
      throws Exception {
    assertThat(TestCluster.queryRows(connection, sql))
        .as(sql)
        .containsExactly(times.size() + "|" + times.stream().mapToLong(time -> time % 1000).sum());
  }

  private static List<Long> selectTimes(List<Long> times, LongPredicate isSelected) {
    return times.stream().filter(isSelected::test).toList();
  }
}
