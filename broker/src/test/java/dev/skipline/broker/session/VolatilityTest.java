package dev.skipline.broker.session;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Checks how often volatile expressions are evaluated. Each query is always true if they are
 * evaluated as written, and otherwise false with a probability near 1.
 */
class VolatilityTest extends SessionFixture {
  @ParameterizedTest
  @ValueSource(
      strings = {
        "CASE random() < 0.5 WHEN true THEN true WHEN false THEN true ELSE false END",
        "CASE random() < 0.5 WHEN true THEN CASE random() < 0.5 WHEN true THEN id >= 0 WHEN false THEN true END WHEN false THEN true END",
        "floor(random() * 2) NOT BETWEEN 0.25 AND 0.75",
        "0.5 NOT BETWEEN SYMMETRIC floor(random() * 2) * 2 - 2 AND 0.25",
        "floor(random() * 2) IN (id - id, id - id + 1)",
        "(floor(random() * 2), 1) IN ((0, 1), (1, 1))",
        "(floor(random() * 2), 1) <= (1, 1)",
        "floor(random() * 2)::text LIKE ANY (ARRAY['0', '1'])",
        "NOT (floor(random() * 2) = ALL (ARRAY[0, 1]))",
        "floor(random() * 2) <> ANY (SELECT 0 UNION SELECT 1)",
        "nullif(floor(random() * 2), 0) IS DISTINCT FROM 0",
        "coalesce(nullif(random() < 0.5, false), true)"
      })
  void evaluatesRepeatedOperandOnce(String predicate) {
    assertThat(runSql("SELECT count(*) FROM calls WHERE " + predicate)).containsExactly("1000");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT count(*) = count(DISTINCT k) FROM (SELECT floor(random() * 50) AS k FROM calls GROUP BY floor(random() * 50)) g",
        "SELECT count(*) = 25 FROM (SELECT FROM calls GROUP BY floor(random() * 50) HAVING floor(random() * 50) < 25) g",
        "SELECT max(r) < 0.2 FROM (SELECT random() AS r FROM calls ORDER BY random() LIMIT 20) s",
        "SELECT max(r) < 0.2 FROM (SELECT sum(random()) AS r FROM calls GROUP BY id ORDER BY sum(random()) LIMIT 20) s",
        "SELECT count(*) = 5 FROM (SELECT DISTINCT floor(random() * 5) FROM calls ORDER BY floor(random() * 5)) s",
        "SELECT bool_and(a = b) FROM (SELECT rank() OVER w AS a, row_number() OVER w AS b FROM calls WINDOW w AS (ORDER BY random())) s",
        "SELECT min(n) > 0 FROM (SELECT count(*) OVER (ORDER BY random() RANGE BETWEEN 0 PRECEDING AND 0 FOLLOWING) AS n FROM calls) s",
        "SELECT NOT bool_or(b) FROM (SELECT sum(floor(random() * 2)) BETWEEN 0.25 AND 0.75 AS b FROM calls GROUP BY id) s",
        "SELECT bool_and(r = r) FROM (SELECT random() AS r FROM calls) s WHERE r = r",
        "SELECT bool_and(n = position) FROM generate_series(1, (random() * 1000)::int + 1) WITH ORDINALITY g(n, position) HAVING count(n) = count(position)",
        "WITH r AS NOT MATERIALIZED (SELECT random() AS x) SELECT a.x = b.x FROM r a, r b",
        "WITH r AS (SELECT random() AS x) SELECT count(DISTINCT (SELECT x FROM r WHERE id >= 0)) = 1 FROM calls WHERE id < 9",
        "WITH r AS (SELECT random() AS x), s AS NOT MATERIALIZED (SELECT x FROM r) SELECT a.x = b.x FROM s a, s b"
      })
  void sharesOneValueAmongItsUses(String query) {
    assertThat(runSql(query)).containsExactly("t");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT count(*) = 1000 FROM (SELECT random() FROM calls LEFT JOIN towers USING (tower) GROUP BY 1) g",
        "SELECT count(*) = 2000 FROM (SELECT tower + random() FROM (TABLE calls UNION ALL TABLE calls) u GROUP BY 1) g",
        "SELECT max(n) < 200 FROM (SELECT count(*) AS n FROM calls c JOIN (TABLE towers UNION ALL TABLE towers) t ON c.tower = t.tower AND random() < 0.25 GROUP BY t.tower) g",
        "SELECT count(*) FILTER (WHERE a = b) = 0 FROM (SELECT random() AS a, random() AS b FROM calls) s"
      })
  void evaluatesOncePerRow(String query) {
    assertThat(runSql(query)).containsExactly("t");
  }

  @Test
  void evaluatesUnusedOutputForItsSideEffect() {
    assertThat(
            runSql(
                "SELECT clock_timestamp() >= now() + interval '50 ms' FROM (SELECT count(*) AS n FROM (SELECT pg_sleep(0.1) FROM towers) s) c WHERE n = 3"))
        .containsExactly("t");
  }

  @Test
  void statementTimeAdvancesWithinTransaction() {
    assertThat(runSql("SELECT statement_timestamp() = now()")).containsExactly("t");
    runSql("BEGIN");
    runSql("SELECT pg_sleep(0.01)");
    assertThat(
            runSql(
                "SELECT statement_timestamp() > now(), clock_timestamp() >= statement_timestamp()"))
        .containsExactly("t|t");
    runSql("COMMIT");
  }
}
