package dev.skipline.integration.differential;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

/** Histograms, sets, regressions and argument extremes, from base rows and from rollups. */
class AggregateStateDifferentialTest extends DifferentialTestBase {
  /** The values repeat often, rarely or never, so that each form of set and histogram occurs. */
  private static final String ROWS =
      """
      SELECT timestamptz '2026-03-01 00:00+00' + (n %% 4000) * interval '1 minute', n %% 7,
        nullif(n %% 13, 5), nullif((n * 7919 %% 10007) * (n * 31 %% 101) / 997, 3),
        n * 104729 %% 50021, hashint8(n)::bigint * 1000003, (n * 613 %% 40009) / 100.0,
        nullif(hashint8(n) %% 1000003, 0) / 8.0, nullif('model ' || n * n %% 97, 'model 4'),
        CASE WHEN n %% 3 = 0 THEN md5((n %% 9000)::text) ELSE '+1' || hashint8(n %% 30000) END
      FROM generate_series(%d::bigint, %d) n\
      """;

  private static final List<String> STORED_AGGREGATES =
      List.of(
          "percentile_cont(0.95) WITHIN GROUP (ORDER BY seconds), mode() WITHIN GROUP (ORDER BY seconds DESC), percentile_disc(ARRAY[0.1, 0.5]) WITHIN GROUP (ORDER BY seconds), count(*)",
          "percentile_cont(0.25) WITHIN GROUP (ORDER BY latency DESC), percentile_disc(0.99) WITHIN GROUP (ORDER BY price)",
          "percentile_disc(0.5) WITHIN GROUP (ORDER BY seconds) FILTER (WHERE region < 3), percentile_disc(0.5) WITHIN GROUP (ORDER BY seconds)",
          "mode() WITHIN GROUP (ORDER BY model), percentile_disc(0.3) WITHIN GROUP (ORDER BY model)",
          "percentile_cont(ARRAY[0.5, 0.75]) WITHIN GROUP (ORDER BY region), mode() WITHIN GROUP (ORDER BY cause)",
          "count(DISTINCT account), count(DISTINCT session), count(DISTINCT callee)",
          "count(DISTINCT callee) FILTER (WHERE region = 2), sum(DISTINCT account)",
          "count(DISTINCT (model, seconds)), count(DISTINCT region)",
          "regr_count(latency, seconds), regr_sxx(latency, seconds) AS approximate_1, regr_avgy(price, account) AS approximate_2",
          "corr(seconds * 2 + region, seconds) AS approximate",
          "arg_max(model, at), arg_min(price, callee), arg_max(cause, region)");

  @Test
  void statesInRollupsAnswerLikeBaseRows() throws Exception {
    try (DifferentialSession session = openSession()) {
      defineArgumentExtremes(session);
      session.createTable(
          "calls",
          "at timestamptz, region int, cause smallint, seconds int, account int, session bigint, price numeric(8, 2), latency float8, model text, callee text",
          "time_column = 'at'");
      session.loadQueryResult("calls", ROWS.formatted(1, 40_000));
      session.executeOnSkipline(
          """
          CREATE MATERIALIZED VIEW daily AS SELECT date_trunc('day', at), region, cause,
            percentile_cont(ARRAY[0.5, 0.9]) WITHIN GROUP (ORDER BY seconds) AS a,
            mode() WITHIN GROUP (ORDER BY seconds) AS b, count(*) AS c,
            percentile_cont(0.5) WITHIN GROUP (ORDER BY latency) AS d,
            mode() WITHIN GROUP (ORDER BY price) AS e, mode() WITHIN GROUP (ORDER BY model) AS f,
            count(DISTINCT account) AS g, count(DISTINCT session) AS h, count(DISTINCT callee) AS i,
            count(DISTINCT (model, seconds)) AS j, corr(latency, seconds) AS k,
            covar_pop(price, account) AS l, regr_slope(seconds * 2 + region, seconds) AS m,
            arg_max(model, at) AS n, arg_min(price, callee) AS o, regr_count(latency, seconds) AS p
          FROM calls GROUP BY 1, 2, 3\
          """);
      session.executeOnSkipline(
          "CREATE MATERIALIZED VIEW totals AS SELECT count(DISTINCT account) AS a, count(DISTINCT session) AS b, count(DISTINCT callee) AS c FROM calls");
      session.loadQueryResult("calls", ROWS.formatted(40_001, 90_000));
      session.loadQueryResult("calls", ROWS.formatted(90_001, 90_010));

      for (String aggregates : STORED_AGGREGATES) {
        for (String template :
            List.of(
                "SELECT %s FROM calls WHERE cause <> 1",
                "SELECT region, %s FROM calls GROUP BY 1",
                "SELECT cause, %s FROM calls WHERE at >= '2026-03-01 17:45+00' GROUP BY 1")) {
          session.assertUsesProjections(template.formatted(aggregates), "daily");
        }
        session.compareRows("SELECT %s FROM calls WHERE region = 9".formatted(aggregates));
      }
      session.assertUsesProjections(
          "SELECT count(DISTINCT account), count(DISTINCT session), count(DISTINCT callee) FROM calls",
          "totals");
      session.assertUsesProjections(
          "SELECT region, cause, count(DISTINCT callee) FROM calls GROUP BY 1, 2 ORDER BY 3 DESC, 1, 2 LIMIT 3",
          "daily");
      session.compareRows(
          "SELECT account, percentile_disc(0.5) WITHIN GROUP (ORDER BY price), mode() WITHIN GROUP (ORDER BY price), arg_max(callee, at) FROM calls GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 20");
      session.compareRows(
          "SELECT session, arg_min(callee, latency) OVER (ORDER BY session, at ROWS 3 PRECEDING) FROM calls WHERE account < 100");
      for (String call :
          List.of(
              "percentile_disc(ARRAY[0.5, 2]) WITHIN GROUP (ORDER BY seconds)",
              "mode(1) WITHIN GROUP (ORDER BY seconds)",
              "mode(seconds)",
              "corr(seconds)",
              "corr(seconds, model)",
              "corr(seconds * 1e300::float8, seconds)")) {
        session.compareOutcomes(
            "SELECT " + call + " FROM calls", DifferentialSession.Mode.UNCACHED);
      }
    }
  }

  @Test
  void firstGroupsByBoundedAggregatesMatch() throws Exception {
    try (DifferentialSession session = openSession()) {
      session.createTable(
          "events",
          "account int, device text, bytes bigint, capped int, price numeric(8, 2), level float8, label text",
          "");
      session.loadQueryResult(
          "events",
          """
          SELECT nullif(abs(hashint4(n)) % 60000, 7), 'd' || n % 70001, hashint4(-n)::bigint * 4099,
            least(abs(hashint4(3 * n)) % 1000, 950), CASE WHEN n % 4 > 0 THEN hashint4(5 * n) % 90000 / 100.0 END,
            CASE WHEN n % 40000 = 0 THEN 'NaN' WHEN n % 9000 > 0 THEN hashint4(7 * n) / 8::float8 END, md5(n::text)
          FROM generate_series(1, 120000) n\
          """);
      int boundedCount = 0;
      int queryCount = 0;
      RandomSource random = new RandomSource(SEED, 0);
      for (String function :
          List.of(
              "max(%s)",
              "min(%s)",
              "avg(%s)",
              "percentile_cont(0.5) WITHIN GROUP (ORDER BY %s)",
              "percentile_disc(0.9) WITHIN GROUP (ORDER BY %s)",
              "mode() WITHIN GROUP (ORDER BY %s)")) {
        for (String column : List.of("bytes", "capped", "price", "level", "label")) {
          if (column.equals("label") && (function.contains("avg") || function.contains("cont"))) {
            continue;
          }
          String sql =
              "SELECT %s, %s, count(*) FROM events %s GROUP BY 1 %s ORDER BY 2 %s, %s LIMIT %d"
                  .formatted(
                      random.chooseOne(List.of("account", "device")),
                      function.formatted(column),
                      random.chooseOne(List.of("", "WHERE capped > 100")),
                      random.chooseOne(
                          List.of("", "", "HAVING count(*) > 1", "HAVING count(*) > 7")),
                      random.chooseOne(List.of("", "DESC", "NULLS FIRST", "DESC NULLS LAST")),
                      random.chooseOne(List.of("1", "1 DESC", "3, 1")),
                      random.chooseOne(List.of(1, 10, 100, 1000)));
          session.compareRows(sql);
          boundedCount +=
              session
                  .explainAnalyze(DifferentialSession.Mode.UNCACHED, sql)
                  .required("bounded_top_groups")
                  .asInt();
          queryCount++;
        }
      }
      // Both the two scans and the fallback to all groups are covered.
      assertThat(boundedCount).isBetween(queryCount / 4, queryCount - 2);
    }
  }

  /** PostgreSQL lacks these functions. Their state is the best value and key, as text. */
  private static void defineArgumentExtremes(DifferentialSession session) throws Exception {
    for (String types :
        List.of("text timestamptz", "numeric text", "smallint int", "text float8")) {
      String[] typeNames = types.split(" ", -1);
      for (String name : List.of("arg_min", "arg_max")) {
        session.executeOnPostgres(
            """
            CREATE FUNCTION %1$s_step(state text[], value %2$s, key %3$s) RETURNS text[] STRICT
              RETURN CASE WHEN state = '{}' OR (key, value) %4$s (state[2]::%3$s, state[1]::%2$s)
                THEN ARRAY[value::text, key::text] ELSE state END;
            CREATE OR REPLACE FUNCTION read_%2$s(state text[]) RETURNS %2$s RETURN state[1]::%2$s;
            CREATE AGGREGATE %1$s(%2$s, %3$s)
              (SFUNC = %1$s_step, STYPE = text[], INITCOND = '{}', FINALFUNC = read_%2$s)\
            """
                .formatted(name, typeNames[0], typeNames[1], name.equals("arg_min") ? "<" : ">"));
      }
    }
  }
}
