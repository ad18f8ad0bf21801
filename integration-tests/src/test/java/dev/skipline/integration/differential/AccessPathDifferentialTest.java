package dev.skipline.integration.differential;

import static org.assertj.core.api.Assertions.assertThat;

import dev.skipline.integration.differential.DifferentialSession.Mode;
import java.sql.SQLException;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

/** Compares each access path's answers with PostgreSQL's, and asserts that the path was taken. */
class AccessPathDifferentialTest extends DifferentialTestBase {
  private static final int ROWS_PER_DAY = 12_000;
  private static final int DAY_COUNT = 5;
  private static final String HOURLY_ROLLUP =
      "CREATE MATERIALIZED VIEW hourly AS SELECT date_trunc('hour', at), model, dropped,"
          + " count(*), avg(duration), sum(price), max(duration) FROM events GROUP BY 1, 2, 3";

  private DifferentialSession session;

  @BeforeEach
  void createTable() throws Exception {
    session = openSession();
    session.createTable(
        "events",
        "id integer, at timestamptz, tower integer, subscriber bigint, device text, model text, dropped boolean, duration integer, price numeric(8,2)",
        "time_column = 'at', cluster_by = 'tower'");
    for (int day = 0; day < DAY_COUNT; day++) {
      addLoad(day, day, ROWS_PER_DAY);
    }
  }

  @AfterEach
  void verifyResults() throws Exception {
    try (var closed = session) {
      closed.executeOnBoth("DROP TABLE IF EXISTS events, towers");
    }
  }

  @Test
  void indexesAnswerLookups() throws Exception {
    session.executeOnSkipline(
        "CREATE INDEX by_subscriber ON events (subscriber) INCLUDE (duration)");
    session.executeOnSkipline("CREATE INDEX by_device ON events (device)");
    addLoad(DAY_COUNT, 1, 3000);
    String subscriber = listLiterals("subscriber", 1);
    for (String predicate :
        List.of(
            "= " + subscriber,
            "IN (" + listLiterals("subscriber", 8) + ")",
            "BETWEEN 0 AND 2000000",
            "IS NULL")) {
      session.assertUsesProjections(
          "SELECT * FROM events WHERE subscriber " + predicate, "by_subscriber");
      session.assertUsesProjections(
          "SELECT at::date, sum(duration) FROM events WHERE subscriber "
              + predicate
              + " GROUP BY 1",
          "by_subscriber");
    }
    session.assertUsesProjections(
        "SELECT * FROM events WHERE device LIKE 'abc%' AND NOT dropped", "by_device");
    session.assertUsesProjections(
        "SELECT * FROM events WHERE subscriber = "
            + subscriber
            + " OR device IN ("
            + listLiterals("device", 3)
            + ")",
        "by_subscriber",
        "by_device");
    session.assertPrunes("SELECT * FROM events WHERE device LIKE 'abc%'");
    session.executeOnSkipline("DROP INDEX by_device");
    session.assertUsesProjections("SELECT * FROM events WHERE device LIKE 'abc%'");
  }

  @Test
  void membershipFiltersSkipWithoutAnIndex() throws Exception {
    session.assertPrunes(
        "SELECT id FROM events WHERE device IN (" + listLiterals("device", 1) + ", '8')");
  }

  @Test
  void rollupsAnswerCoarserGroupingsAndUnalignedWindows() throws Exception {
    session.executeOnSkipline(HOURLY_ROLLUP);
    addLoad(DAY_COUNT, 1, 3000);
    String aggregates =
        "count(*), sum(duration), avg(price) FILTER (WHERE dropped), max(duration), sum(CASE WHEN dropped THEN 1 ELSE 0 END)";
    for (String zone : List.of("UTC", "America/New_York")) {
      session.setTimeZone(zone);
      for (String key :
          List.of(
              "model",
              "upper(model)",
              "at::date",
              "date_trunc('hour', at)",
              "date_trunc('week', at)",
              "floor(extract(epoch from at) / 7200)")) {
        for (String predicate :
            List.of(
                "true",
                "model > 'm3' AND at BETWEEN '2024-11-01 05:17' AND '2024-11-04 09:00'",
                "at::date = '2024-11-03'")) {
          session.assertUsesProjections(
              "SELECT "
                  + key
                  + ", "
                  + aggregates
                  + " FROM events WHERE "
                  + predicate
                  + " GROUP BY 1",
              "hourly");
        }
      }
    }
    session.assertPrunes("SELECT model, avg(duration) FROM events GROUP BY 1");
    session.assertUsesProjections(
        "SELECT date_trunc('minute', at), count(*) FROM events GROUP BY 1");
    session.assertUsesProjections(
        "SELECT model, count(*) FROM events WHERE duration > 100 GROUP BY 1");
    session.setTimeZone("Asia/Kolkata");
    // The base layout has the hour in which each local day begins.
    session.assertUsesProjections("SELECT at::date, sum(price) FROM events GROUP BY 1", "hourly");
    session.assertUsesProjections(
        "SELECT extract(hour FROM at), sum(price) FROM events GROUP BY 1");
  }

  @Test
  void answersStayExactWhileProjectionsAreBuilt() throws Exception {
    String lookup =
        "SELECT * FROM events WHERE subscriber IN (" + listLiterals("subscriber", 5) + ")";
    String report = "SELECT model, count(*), avg(duration) FROM events GROUP BY 1";
    try (DifferentialSession builder = openSession();
        ExecutorService executor = Executors.newSingleThreadExecutor()) {
      Future<?> build =
          executor.submit(() -> {
            builder.executeOnSkipline("CREATE INDEX by_subscriber ON events (subscriber)");
            builder.executeOnSkipline(HOURLY_ROLLUP);
            return null;
          });
      for (int load = DAY_COUNT; load < DAY_COUNT + 3 || !build.isDone(); load++) {
        addLoad(load, load % DAY_COUNT, 200);
        session.compareRows(lookup);
        session.compareRows(report);
      }
      build.get();
    }
    session.assertUsesProjections(lookup, "by_subscriber");
    session.assertUsesProjections(report, "hourly");
  }

  @Test
  void slidingWindowsRescanOnlyEdgesAndNewLoads() throws Exception {
    String query =
        "SELECT model, count(*), avg(duration), count(DISTINCT tower) FROM events WHERE at >= '2024-11-01 10:0$' AND at < '2024-11-05 10:0$' GROUP BY 1";
    session.compareRows(query.replace("$", "0"));
    for (int minute = 1; minute < 4; minute++) {
      addLoad(DAY_COUNT + minute, 4, 100);
      String sql = query.replace("$", Integer.toString(minute));
      JsonNode figures = session.explainAnalyze(Mode.CACHED, sql);
      assertThat(figures.required("cache_hits").asLong()).isPositive();
      assertThat(figures.required("rows_read").asLong()).isBetween(1L, 2L * ROWS_PER_DAY + 300);
      session.compareRows(sql);
    }
  }

  @Test
  void strayRowsAreReadBesideEveryAccessPath() throws Exception {
    session.executeOnSkipline(HOURLY_ROLLUP);
    session.executeOnSkipline(
        "CREATE INDEX by_subscriber ON events (subscriber) INCLUDE (duration)");
    // One row every nine hours for 200 days, which include the days of the other loads.
    session.executeOnSkipline("SET skipline.load_id = 'strays'");
    session.loadQueryResult(
        "events",
        """
        SELECT 900000 + n, timestamptz '2024-08-01 00:00Z' + n * interval '9 hours', n, hashint4(n % 5 + 2000000),
          md5(n::text), 'm' || n % 9, n % 3 = 0, 2900 + n, n / 4.0
        FROM generate_series(1, 530) AS n
        """);
    for (String window :
        List.of("true", "at >= '2024-11-02' AND at < '2024-11-04'", "at > '2024-11-03 10:17'")) {
      String source = " FROM events WHERE " + window;
      session.assertUsesProjections(
          "SELECT at::date, model, count(*), max(duration)" + source + " GROUP BY 1, 2", "hourly");
      session.compareRows(
          "SELECT model, count(*)" + source + " GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 8");
      session.compareRows("SELECT count(*), min(at), max(at)" + source);
      session.compareRows("SELECT *" + source + " ORDER BY at DESC, id LIMIT 400");
      session.compareRows("SELECT *" + source + " ORDER BY at, id LIMIT 400");
      for (String columns : List.of("*", "at, duration")) {
        session.compareRows(
            "SELECT "
                + columns
                + source
                + " AND subscriber IN ("
                + listLiterals("subscriber", 3)
                + ")");
      }
    }
  }

  @Test
  void synopsesAnswerCountsAndExtremes() throws Exception {
    for (String predicate :
        List.of("true", "at::date = '2024-11-02'", "tower >= 0 AND at >= '2024-11-03'")) {
      String sql =
          "SELECT count(*), count(duration), min(at), max(price), min(subscriber) FROM events WHERE "
              + predicate;
      session.compareRows(sql);
      assertThat(session.explainAnalyze(Mode.UNCACHED, sql).required("rows_read").asLong())
          .as(sql)
          .isZero();
    }
  }

  @Test
  void topNAndLimitStopEarly() throws Exception {
    // The newest part is large enough for the broker to scan it before the others.
    addLoad(DAY_COUNT, DAY_COUNT, 70_000);
    String newest = "SELECT * FROM events ORDER BY at DESC, id LIMIT 10";
    session.assertPrunes(newest);
    assertThat(session.explainAnalyze(Mode.UNCACHED, newest).required("chunks_read").asLong())
        .isLessThan(DAY_COUNT);
    session.compareRows("SELECT * FROM events WHERE id % 5000 = 0 ORDER BY at DESC, id LIMIT 20");
    session.compareRows(
        "SELECT count(*) FROM (SELECT id FROM events WHERE id % 5000 = 0 LIMIT 20) AS limited");
    session.assertPrunes(
        "SELECT * FROM events WHERE dropped ORDER BY tower, id LIMIT 10 OFFSET 20");
    assertThat(session.measureBytesRead(Mode.UNCACHED, "SELECT * FROM events LIMIT 10"))
        .isLessThan(session.measureBytesRead(Mode.UNCACHED, "SELECT * FROM events") / 2);
  }

  @Test
  void joinKeysAndSubqueriesPrune() throws Exception {
    session.createTable("towers", "tower smallint, region text", "");
    session.loadQueryResult("towers", "SELECT n, 'r' || n / 20 FROM generate_series(0, 899) AS n");
    String join =
        "SELECT region, avg(duration) FROM events JOIN towers USING (tower) WHERE region IN ('r3', 'r4') GROUP BY 1";
    String subquery =
        "SELECT sum(price) FROM events WHERE tower IN (SELECT tower FROM towers WHERE region = 'r3')";
    for (int round = 0; round < 2; round++) {
      session.assertPrunes(join);
      session.assertPrunes(subquery);
      session.loadCsv("towers", "950,r3\n");
    }
    session.assertPrunes(
        "SELECT sum(price) FROM events WHERE at > (SELECT max(at) - interval '1 hour' FROM events)");
  }

  @Test
  void compactionAndLoadRemovalKeepAnswers() throws Exception {
    session.executeOnSkipline("CREATE INDEX by_subscriber ON events (subscriber)");
    session.executeOnSkipline(HOURLY_ROLLUP);
    for (int load = DAY_COUNT; load < DAY_COUNT + 10; load++) {
      addLoad(load, 2, 500);
    }
    Instant deadline = Instant.now().plusSeconds(120);
    do {
      assertThat(Instant.now()).as("time of the last check for compaction").isBefore(deadline);
      compareEveryProjection();
      Thread.sleep(200);
    } while (!session
        .querySkipline(
            "SELECT count(DISTINCT coalesce(projection_name, '')) FROM system.parts WHERE table_name = 'events' AND load_count > 1")
        .equals(List.of("3")));
    for (int load : List.of(DAY_COUNT + 1, DAY_COUNT + 4, 2)) {
      session.executeOnSkipline("ALTER TABLE events DROP LOAD 'load-" + load + "'");
      session.executeOnPostgres("DELETE FROM events WHERE id / " + ROWS_PER_DAY + " = " + load);
      compareEveryProjection();
    }
  }

  private void compareEveryProjection() throws SQLException {
    session.assertUsesProjections(
        "SELECT tower / 100, count(*), sum(id), min(device) FROM events GROUP BY 1");
    session.assertUsesProjections(
        "SELECT count(*), sum(tower) FROM events WHERE subscriber > 1000000000", "by_subscriber");
    session.assertUsesProjections(
        "SELECT model, count(*), sum(price), max(duration) FROM events GROUP BY 1", "hourly");
  }

  /** Adds rows on one UTC day. Day 2 has the end of daylight saving time in New York. */
  private void addLoad(int load, int day, int rowCount) throws Exception {
    session.executeOnSkipline("SET skipline.load_id = 'load-" + load + "'");
    session.loadQueryResult(
        "events",
        """
        SELECT n, timestamptz '2024-11-01 00:00Z' + (%d * 86400 + abs(hashint4(n) %% 86400)) * interval '1 second',
          abs(hashint4(n + 1000000) %% 1000), CASE WHEN n %% 9000 <> 17 THEN hashint4(n %% 25000 + 2000000) END,
          md5(n::text), 'm' || nullif(n %% 7, 0), n %% 11 = 0, nullif(abs(hashint4(-n) %% 3000), 7), n %% 9973 / 100.0
        FROM generate_series(%d, %d) AS n
        """
            .formatted(day, load * ROWS_PER_DAY, load * ROWS_PER_DAY + rowCount - 1));
  }

  /** Returns the comma-separated values of {@code column} in the first {@code count} rows. */
  private String listLiterals(String column, int count) {
    return session
        .queryPostgres(
            "SELECT string_agg(quote_literal("
                + column
                + "), ', ') FROM events WHERE id < "
                + count)
        .rows()
        .getFirst()
        .getFirst();
  }
}
