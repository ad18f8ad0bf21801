package dev.skipline.integration.differential;

import static org.assertj.core.api.Assertions.assertThat;

import dev.skipline.integration.differential.DifferentialSession.Mode;
import java.time.Instant;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/**
 * Rollups and cached periods answer time series over unaligned windows, with PostgreSQL's results.
 * The days include the end of daylight saving time in Europe.
 */
class TimeSeriesDifferentialTest extends DifferentialTestBase {

  private static final Instant FIRST_TIME = Instant.parse("2024-10-22T00:00:00Z");
  private static final int DAY_SECONDS = 86_400;
  private static final int DAY_COUNT = 9;

  private final Random random = new Random(SEED);
  private DifferentialSession session;

  @BeforeEach
  void createTables() throws Exception {
    session = openSession();
    session.createTable(
        "usage",
        "at timestamptz, site int, kind text, account int, seconds int, price numeric(8, 2), amount numeric(24, 4)",
        "time_column = 'at'");
    loadRows(0, DAY_COUNT, 2500);
  }

  @AfterEach
  void verifyResults() throws Exception {
    try (var closed = session) {
      closed.executeOnBoth("DROP TABLE usage");
      closed.executeOnBoth("DROP TABLE IF EXISTS sites");
    }
  }

  /** Adds rows of {@code dayCount} days, of which a few have no time. */
  private void loadRows(int firstDay, int dayCount, int rowCount) throws Exception {
    session.loadQueryResult(
        "usage",
        """
        SELECT CASE WHEN n %% 200 <> 7 THEN timestamptz '%s' + abs(hashint4(n)) %% %d * interval '1 second' END,
          nullif(n %% 7, 6), 'k' || nullif(n %% 4, 3), nullif(abs(hashint4(-n)) %% 90, 5), nullif(n %% 11, 4),
          nullif(n %% 13, 2) * 1.25, nullif(n %% 5, 1) * 1234567890123456789.0125
        FROM generate_series(1, %d) AS number, LATERAL (SELECT number + %d AS n) AS shifted
        """
            .formatted(
                FIRST_TIME.plusSeconds((long) firstDay * DAY_SECONDS),
                dayCount * DAY_SECONDS,
                rowCount,
                random.nextInt(1 << 20)));
  }

  @SafeVarargs
  private <T> T choose(T... elements) {
    return elements[random.nextInt(elements.length)];
  }

  /** Returns a literal in one of the days, which is sometimes the start of an hour or day. */
  private String createTime(int firstDay, int dayCount) {
    int unit = choose(1, 1, 3600, DAY_SECONDS);
    long second = (long) firstDay * DAY_SECONDS + random.nextInt(dayCount * DAY_SECONDS);
    return "timestamptz '" + FIRST_TIME.plusSeconds(second / unit * unit) + "'";
  }

  private String createWindow() {
    return choose(
        "true",
        "at >= " + createTime(0, 2),
        "at BETWEEN " + createTime(0, 2) + " AND " + createTime(DAY_COUNT - 2, 3),
        "(at < " + createTime(3, 1) + " OR at > " + createTime(5, 2) + " OR at IS NULL)");
  }

  private void createView(String name, String bucket, String keys, String aggregates)
      throws Exception {
    session.executeOnSkipline(
        "CREATE MATERIALIZED VIEW %s AS SELECT %s AS bucket, %s, %s FROM usage GROUP BY 1, %3$s"
            .formatted(name, bucket, keys, aggregates));
  }

  @Test
  void rollupsAnswerBucketsWithoutAThreshold() throws Exception {
    String aggregates =
        "count(*), sum(seconds), sum(price) AS a, sum(amount) AS b, count(price) AS c";
    createView("daily", "date_trunc('day', at)", "kind, site", aggregates);
    List<String> templates =
        List.of(
            "SELECT CASE WHEN at >= $t THEN 'new' ELSE 'old' END, kind, count(*), avg(seconds) FROM usage WHERE $w GROUP BY 1, 2",
            "SELECT kind, count(*) FILTER (WHERE at > $t), sum(seconds) FILTER (WHERE $t >= at AND site = 2) FROM usage WHERE $w GROUP BY 1",
            "SELECT site, sum(CASE WHEN at < $t THEN seconds ELSE 0 END), sum(CASE WHEN at < $t THEN amount ELSE 0 END) FROM usage WHERE $w GROUP BY 1",
            "SELECT at BETWEEN $t AND $t + interval '50 hours', count(*) FROM usage WHERE $w GROUP BY 1",
            "SELECT count(*) FROM usage WHERE $w AND (at < $t AND kind = 'k1' OR at >= $t AND site = 3)",
            "SELECT date_bin('100 hours', at, $t), sum(price) FROM usage WHERE $w GROUP BY 1",
            "SELECT date_trunc('week', at, 'Europe/Dublin'), count(*) FROM usage WHERE $w GROUP BY 1",
            "SELECT CASE WHEN at < $t THEN 10 / (site + 1) WHEN site > 0 THEN 10 / site END, count(*) FROM usage WHERE $w GROUP BY 1");
    for (int round = 0; round < 3 * SCALE; round++) {
      if (round == 1) {
        createView(
            "hourly",
            choose("date_trunc('hour', at)", "floor(extract(epoch FROM at) / 1800) * 1800"),
            "kind, site",
            aggregates);
      }
      loadRows(random.nextInt(DAY_COUNT), 1, 40);
      for (String template : templates) {
        String sql = template.replace("$t", createTime(2, 5));
        session.compareRows(sql.replace("$w", createWindow()));
        assertThat(session.listProjections(sql.replace("$w", "true"))).as(sql).contains("daily");
      }
    }
  }

  @Test
  void rollupsAnswerLocalTimesInJoinedZones() throws Exception {
    session.createTable("sites", "site int, zone text", "");
    // No row joins the sites with an unknown zone.
    session.loadQueryResult(
        "sites",
        """
        SELECT n, CASE WHEN n > 30 THEN 'Unknown/Zone' ELSE (ARRAY['Europe/Dublin', 'Asia/Kolkata', 'America/New_York', NULL])[1 + n % 4] END
        FROM generate_series(0, 40) AS n
        """);
    createView("hourly", "date_trunc('hour', at)", "site", "count(*)");
    createView(
        "half_hourly", "date_bin('30 minutes', at, '1970-01-01Z')", "site, kind", "count(*)");
    for (String key :
        List.of(
            "extract(hour FROM $l)",
            "$l::date",
            "to_char($l, 'Dy HH24')",
            "date_trunc('day', $l)")) {
      String sql =
          "SELECT %s, count(*) FROM usage JOIN sites USING (site) WHERE at > %s GROUP BY 1"
              .formatted(key.replace("$l", "(at AT TIME ZONE zone)"), createTime(0, 2));
      session.assertUsesProjections(sql, "half_hourly");
    }
    session.assertUsesProjections(
        "SELECT extract(minute FROM at AT TIME ZONE zone), count(*) FROM usage JOIN sites USING (site) GROUP BY 1");
  }

  /** The backfill, the loads and their merge all store the states, and one fails for some rows. */
  @Test
  void rollupsStoreNumericStates() throws Exception {
    List<String> aggregates =
        List.of(
            "sum(amount)",
            "avg(seconds / 60.0)",
            "sum(price / nullif(seconds, 0))",
            "stddev(amount)",
            "min(seconds / 7.0)",
            "sum(amount * amount) FILTER (WHERE account > 80)");
    createView(
        "daily",
        "at::date",
        "kind, site",
        String.join(
            ", ",
            aggregates.stream().map(call -> call + " AS a" + aggregates.indexOf(call)).toList()));
    for (int round = 0; round < 2; round++) {
      for (String aggregate : aggregates) {
        session.assertUsesProjections(
            "SELECT kind, %s FROM usage WHERE %s GROUP BY 1".formatted(aggregate, createWindow()),
            "daily");
      }
      session.assertUsesProjections(
          "SELECT at::date, kind, site, sum(amount)::text, avg(amount) FROM usage GROUP BY 1, 2, 3",
          "daily");
      loadRows(0, DAY_COUNT, 300);
    }
  }

  @Test
  void cachedPeriodsAnswerLaterWindows() throws Exception {
    List<String> keys =
        List.of(
            "at::date",
            "date_trunc('hour', at)",
            "date_trunc('day', at, 'Europe/Dublin')",
            "date_trunc('hour', at AT TIME ZONE 'Europe/Dublin')",
            "date_trunc('hour', at AT TIME ZONE 'Asia/Kolkata')",
            "date_trunc('week', at)",
            "floor(extract(epoch FROM at) / 172800)");
    for (int round = 0; round < 3 * SCALE; round++) {
      for (String key : keys) {
        session.compareOutcomes(
            "SELECT %s, kind, count(DISTINCT account), percentile_disc(0.5) WITHIN GROUP (ORDER BY seconds), sum(price) FROM usage WHERE %s AND site <> 1 GROUP BY 1, 2 %s"
                .formatted(
                    key,
                    createWindow(),
                    choose("", "", "HAVING count(*) > 2", "ORDER BY 3 DESC, 1, 2 LIMIT 3")),
            Mode.CACHED);
      }
      loadRows(random.nextInt(DAY_COUNT), 1, 40);
    }
  }

  @Test
  void laterWindowReadsOnlyItsNewPeriods() throws Exception {
    String sql = "SELECT at::date, count(DISTINCT account) FROM usage WHERE at >= '%s' GROUP BY 1";
    session.compareRows(sql.formatted(FIRST_TIME));
    var figures =
        session.explainAnalyze(Mode.CACHED, sql.formatted(FIRST_TIME.plusSeconds(DAY_SECONDS)));
    assertThat(figures.required("rows_read").asLong()).isZero();
    assertThat(figures.required("cache_hits").asLong()).isEqualTo(DAY_COUNT - 1);
  }
}
