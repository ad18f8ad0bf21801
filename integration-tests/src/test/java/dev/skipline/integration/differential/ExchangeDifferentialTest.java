package dev.skipline.integration.differential;

import static org.assertj.core.api.Assertions.assertThat;

import dev.skipline.integration.differential.DifferentialSession.Mode;
import java.sql.SQLException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

/** Compares queries whose operators run on the storage nodes. */
class ExchangeDifferentialTest extends DifferentialTestBase {
  private static final List<String> REQUIRED_FIGURES =
      List.of("exchange_tasks", "skew_tasks", "exchange_spilled_bytes");

  /** Every operator is distributed, with tiny tasks and pages, and with outputs that spill. */
  @Test
  void randomQueriesMatch() throws Exception {
    try (DifferentialSession session = openSession()) {
      RelationGenerator generator = new RelationGenerator(new RandomSource(SEED, 0));
      generator.createTables(session, 6000);
      session.executeInEveryMode("SET skipline.distribution = always");
      Map<String, Long> totals = new HashMap<>();
      for (int index = 0; index < 120 * SCALE; index++) {
        String sql = generator.generateQuery();
        QueryOutcome expected =
            session.compareOutcomes(sql, List.of(Mode.values()).get(index % Mode.values().length));
        assertThat((Throwable) expected.error()).as(sql).isNull();
        if (!REQUIRED_FIGURES.stream().allMatch(figure -> totals.getOrDefault(figure, 0L) > 0)) {
          JsonNode figures = session.explainAnalyze(Mode.UNCACHED, sql);
          REQUIRED_FIGURES.forEach(
              figure -> totals.merge(figure, figures.required(figure).asLong(), Long::sum));
        }
      }
      assertThat(totals).allSatisfy((figure, total) -> assertThat(total).as(figure).isPositive());
    }
  }

  @Test
  void onlyLargeInputsAreDistributed() throws Exception {
    try (DifferentialSession session = openSession()) {
      session.createTable(
          "visits",
          "id bigint, account bigint, site integer, amount integer",
          "cluster_by = 'site'");
      session.loadQueryResult(
          "visits",
          "SELECT i, CASE WHEN i % 10 > 0 THEN i * 7919 % 500009 END, i % 97, i * 31 % 100003 FROM generate_series(1::bigint, 900000) i");
      session.executeOnPostgres("ANALYZE visits");
      assertExchangeCount(session, 0, "SELECT site, count(*) FROM visits GROUP BY 1 ORDER BY 1");
      assertExchangeCount(session, 0, "SELECT * FROM visits ORDER BY amount, id LIMIT 10");
      assertExchangeCount(
          session,
          0,
          "SELECT id, lag(amount) OVER (PARTITION BY site ORDER BY id) FROM visits WHERE id < 500");
      // The second window and the grouping reuse the exchange of the first window.
      assertExchangeCount(
          session,
          2,
          """
          SELECT count(*), sum(n) FROM (SELECT account, max(r + s) n FROM (
            SELECT account, rank() OVER (PARTITION BY account ORDER BY amount) r,
              sum(amount) OVER (PARTITION BY account ORDER BY id) s FROM visits) w GROUP BY 1) g
          """);
      assertExchangeCount(
          session,
          3,
          "SELECT id, amount FROM visits ORDER BY amount + site DESC, id LIMIT 5 OFFSET 800000");
      // Histograms of a stored sort key leave few rows to sort.
      assertExchangeCount(
          session,
          0,
          "SELECT id, amount FROM visits ORDER BY amount DESC, id LIMIT 5 OFFSET 800000");
      JsonNode topRows =
          assertExchangeCount(
              session,
              2,
              "SELECT id FROM (SELECT id, row_number() OVER (PARTITION BY site ORDER BY amount, id) r FROM visits) w WHERE r <= 3");
      assertThat(topRows.required("exchange_bytes").asLong()).isLessThan(900_000);
      // The optimizer cannot tell how few rows the expression selects.
      JsonNode join =
          assertExchangeCount(
              session,
              3,
              "SELECT a.id, b.site FROM visits a JOIN visits b ON a.account = b.id AND a.site < b.site WHERE least(b.amount % 100, 1) <> 1");
      assertThat(join.required("exchange_key_filters").asLong()).isEqualTo(1);
    }
  }

  @Test
  void joinByKeyAndTimeIsNotGroupedFirst() throws Exception {
    try (DifferentialSession session = openSession()) {
      session.createTable(
          "logins", "account bigint, site integer, ts timestamp", "time_column = 'ts'");
      session.loadQueryResult(
          "logins",
          "SELECT i * 7919 % 15013, i % 97, timestamp '2026-01-01' + i * interval '1 second' FROM generate_series(1::bigint, 60000) i");
      session.executeOnPostgres("ANALYZE logins");
      String sql =
          "SELECT count(*) FROM logins a JOIN logins b ON a.account = b.account AND b.ts > a.ts AND b.ts < a.ts + interval '5 hours'";
      assertThat(assertExchangeCount(session, 0, sql).toString()).doesNotContain("count(*) by");
      assertThat(assertExchangeCount(session, 0, sql.replaceFirst(" AND .*", "")).toString())
          .contains("count(*) by account");
    }
  }

  @Test
  void largeWindowPartitionsAreDivided() throws Exception {
    try (DifferentialSession session = openSession()) {
      session.createTable(
          "readings",
          "id bigint, meter integer, label text, level integer, amount numeric(9, 2)",
          "cluster_by = 'level'");
      session.loadQueryResult(
          "readings",
"""
SELECT i, CASE WHEN i % 3 = 0 THEN 7 WHEN i % 3 = 1 THEN i % 500 END, 'label ' || i % 2,
  CASE WHEN i % 11 > 0 THEN i * 7919 % 1009 END, CASE WHEN i % 7 > 0 THEN i * 31 % 10007 / 100.0 END
FROM generate_series(1::bigint, 6000) i
""");
      session.executeInEveryMode("SET skipline.distribution = always");
      for (String partitions :
          List.of("", "PARTITION BY meter", "PARTITION BY label, id % 2 = 0")) {
        for (String select :
            List.of(
                "row_number() OVER w, lag(label, 3) OVER w, lead(amount, 400, 0) OVER w, ntile(7) OVER w, sum(amount) OVER w FROM readings WINDOW w AS (%s ORDER BY level DESC, id)",
                "rank() OVER w, dense_rank() OVER w, cume_dist() OVER w, percent_rank() OVER w, count(amount) OVER w FROM readings WINDOW w AS (%s ORDER BY level / 3)",
                "avg(amount) OVER (w ROWS BETWEEN 5 PRECEDING AND 2 FOLLOWING), max(label || id) OVER (w ROWS BETWEEN UNBOUNDED PRECEDING AND 3 PRECEDING), first_value(id) OVER (w ROWS 9 PRECEDING) FROM readings WINDOW w AS (%s ORDER BY amount NULLS FIRST, id)",
                "amount - avg(amount) OVER w, count(*) FILTER (WHERE level > 9) OVER w FROM readings WINDOW w AS (%s)")) {
          String sql = "SELECT id, " + select.formatted(partitions);
          assertThat((Throwable) session.compareOutcomes(sql, Mode.UNCACHED).error())
              .as(sql)
              .isNull();
          assertThat(session.explainAnalyze(Mode.UNCACHED, sql).required("skew_tasks").asLong())
              .as(sql)
              .isGreaterThan(1);
        }
      }
    }
  }

  @Test
  void windowFollowsTheBucketsOfACoveringIndex() throws Exception {
    try (DifferentialSession session = openSession()) {
      session.createTable(
          "trips", "id bigint, rider bigint, site integer, fare integer", "cluster_by = 'site'");
      session.executeOnSkipline("CREATE INDEX trips_by_rider ON trips (rider) INCLUDE (id)");
      session.loadQueryResult(
          "trips",
          "SELECT i, CASE WHEN i % 100 > 0 THEN i * 7919 % 2003 END, i % 97, i % 13 FROM generate_series(1::bigint, 20000) i");
      session.executeInEveryMode("SET skipline.distribution = always");
      String window =
          "SELECT id, rider, lag(id) OVER (PARTITION BY rider ORDER BY id) previous FROM trips";
      JsonNode figures = assertExchangeCount(session, 2, window);
      assertThat(figures.toString()).contains("index buckets of rider", "trips_by_rider");
      assertExchangeCount(
          session,
          4,
          "SELECT w.id, previous, fare FROM (%s) w JOIN trips t ON t.id = w.rider"
              .formatted(window));
      assertThat(assertExchangeCount(session, 2, window.replace("lag(id)", "lag(fare)")).toString())
          .doesNotContain("trips_by_rider");
    }
  }

  /** Compares the rows too, and returns the figures of the query. */
  private static JsonNode assertExchangeCount(
      DifferentialSession session, int expectedCount, String sql) throws SQLException {
    assertThat((Throwable) session.compareOutcomes(sql, Mode.UNCACHED).error()).isNull();
    JsonNode figures = session.explainAnalyze(Mode.UNCACHED, sql);
    List<String> plan = figures.required("plan").valueStream().map(JsonNode::asString).toList();
    assertThat(plan.stream().filter(line -> line.contains("Exchange:")))
        .as(String.join("\n", plan))
        .hasSize(expectedCount);
    return figures;
  }
}
