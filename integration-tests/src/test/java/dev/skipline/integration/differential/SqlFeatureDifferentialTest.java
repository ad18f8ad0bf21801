package dev.skipline.integration.differential;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Lists;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Compares fixed queries from {@code sql/*.sql}, and every combination of join and frame forms. */
class SqlFeatureDifferentialTest extends DifferentialTestBase {
  @BeforeAll
  static void createTables() throws Exception {
    try (DifferentialSession session = openSession()) {
      session.createTable(
          "calls",
          "id int, start_time timestamptz, tower int, seconds int, charge numeric(8, 2), kind text, dropped bool",
          "time_column = 'start_time', cluster_by = 'tower'");
      for (int load = 0; load < 2; load++) {
        session.loadQueryResult(
            "calls",
            """
            SELECT i, timestamptz '2027-01-01' + i * interval '7 min', nullif(i * i %% 29, 4),
              nullif(i * 37 %% 101, 5), nullif(i %% 53, 3) / 4.0, 'k' || nullif(i %% 5, 4), i %% 7 = 0
            FROM generate_series(%d, 599, 2) i
            """
                .formatted(load));
      }
      // Towers have unique keys and repairs have duplicates; both have NULL and unmatched keys.
      session.createTable("towers", "tower int, region text, height smallint", "");
      session.loadQueryResult(
          "towers",
          "SELECT nullif(i, 7), 'r' || nullif(i % 5, 4), i FROM generate_series(1, 26) i");
      session.createTable("repairs", "tower bigint, cost int", "");
      session.loadQueryResult(
          "repairs", "SELECT nullif(i % 11, 9), i * 3 FROM generate_series(1, 30) i");
      session.createTable("shifts", "code char(4), starts time", "");
      session.loadCsv(
          "shifts",
          "a,06:00\n\"ab  \",14:30:15.25\nabcd,24:00:00\n\" b\",10:15 PM\n,\n\"a     \",00:00\n");
      session.createTable("regions", "region text, country text", "");
      session.loadCsv("regions", "r0,c0\nr1,c1\nr2,c1\nr9,c2\n");
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "syntax",
        "subqueries",
        "joins",
        "windows",
        "grouping-sets",
        "lateral-and-recursive",
        "time-and-char"
      })
  void fixedQueriesMatch(String topic) throws Exception {
    try (DifferentialSession session = openSession()) {
      for (String sql : Files.readAllLines(Path.of("src/test/resources/sql", topic + ".sql"))) {
        session.compareOutcomes(sql, DifferentialSession.Mode.values());
      }
    }
  }

  @Test
  void keywordsAreQuotedAlike() throws Exception {
    try (DifferentialSession session = openSession()) {
      session.createTable("keyword_list", "word text", "");
      session.loadQueryResult("keyword_list", "SELECT word FROM pg_get_keywords()");
      assertThat(
              session
                  .compareRows("SELECT quote_ident(word), format('%I', word) FROM keyword_list")
                  .rows())
          .hasSizeGreaterThan(400);
    }
  }

  @Test
  void loadedCharValuesDropTrailingSpaces() throws Exception {
    try (DifferentialSession session = openSession()) {
      session.createTable("codes", "code char(6)", "");
      session.loadCsv("codes", "a\n\"a \"\nb\n");
      session.compareRows("SELECT code, code = 'a', count(*) FROM codes GROUP BY 1");
    }
  }

  @Test
  void joinFormsMatch() throws Exception {
    String join = " FROM calls c %s JOIN %s ON c.tower = d.tower %s ";
    for (String template :
        List.of(
            "SELECT id, d.tower, n" + join,
            "SELECT n / 9, count(*), count(id), avg(seconds)" + join + "GROUP BY 1",
            "SELECT n / 9, kind IS NULL, count(*), sum(seconds)" + join + "GROUP BY 1, 2")) {
      compareCombinations(
          template,
          List.of("INNER", "LEFT", "RIGHT", "FULL"),
          List.of(
              "towers d(tower, region, n)",
              "repairs d(tower, n)",
              "(SELECT 5 AS tower, 12 AS n) d"),
          List.of(
              "",
              "AND n > 10 AND dropped",
              "AND seconds > n",
              "AND false",
              "AND c.tower < 9",
              "AND d.tower < 9",
              "WHERE c.tower > 5",
              "WHERE d.tower IN (1, 5)",
              "WHERE n > 10",
              "WHERE dropped",
              "WHERE n IS NULL",
              "WHERE coalesce(id, 0) < 99",
              "WHERE seconds > n"));
    }
  }

  /**
   * Both a small and a large outer query, so that each input of the join is once the build input.
   */
  @Test
  void subqueriesThatBecomeJoinsMatch() throws Exception {
    for (String outer :
        List.of(
            "(SELECT id, tower, seconds AS n FROM calls) o",
            "(SELECT height AS id, tower, height * 3 AS n FROM towers) o")) {
      for (String inner :
          List.of("repairs i(tower, n)", "(SELECT tower, seconds AS n FROM calls) i")) {
        for (String test :
            List.of(
                "EXISTS (SELECT FROM %s)",
                "NOT EXISTS (SELECT DISTINCT i.n FROM %s LIMIT 1)",
                "EXISTS (SELECT FROM %s GROUP BY i.n / 9 HAVING count(*) > 1)",
                "(EXISTS (SELECT FROM %s) OR o.id < 5)",
                "o.n IN (SELECT i.n FROM %s)",
                "o.n NOT IN (SELECT i.n FROM %s)",
                "(o.n, o.tower) IN (SELECT i.n, i.tower FROM %s)",
                "(o.n, o.tower) NOT IN (SELECT i.n, i.tower FROM %s)",
                "o.n > ANY (SELECT i.n FROM %s)",
                "NOT o.n > ANY (SELECT i.n FROM %s)",
                "o.n >= ALL (SELECT i.n - 20 FROM %s)",
                "NOT o.n >= ALL (SELECT i.n FROM %s)",
                "o.n < (SELECT avg(i.n) + o.tower FROM %s)",
                "(SELECT count(*) FROM %s) = 0")) {
          compareCombinations(
              "SELECT id FROM " + outer + " WHERE " + test.formatted(inner + " WHERE %s"),
              List.of(
                  "i.tower = o.tower",
                  "i.tower = o.tower + 1 AND i.n > 30 AND o.id > 3",
                  "i.tower = o.tower AND i.n <> o.n",
                  "i.tower = o.tower AND i.n BETWEEN o.n - 9 AND o.n",
                  "i.n < 20",
                  "i.n < 0"));
        }
        compareCombinations(
            "SELECT %s FROM " + outer,
            Stream.of(
                    "id, (SELECT count(i.n) + 1 FROM %s WHERE i.tower = o.tower)",
                    "id, (SELECT i.tower FROM %s WHERE i.n = o.n AND i.tower = o.tower AND i.n = 57)",
                    "sum((SELECT max(i.n) FROM %s WHERE i.tower = o.tower))",
                    "id, NOT EXISTS (SELECT FROM %s WHERE i.tower = o.tower)")
                .map(template -> template.formatted(inner))
                .toList());
      }
    }
  }

  @Test
  void lateralFormsMatch() throws Exception {
    List<String> inputs =
        new ArrayList<>(
            List.of(
                "generate_series(1, t.tower % 4) l(n)",
                "unnest(ARRAY[t.tower, NULL]) WITH ORDINALITY l(n)",
                "(SELECT t.height * 2 AS n) l",
                "(SELECT t.height AS n WHERE t.tower > 5) l",
                "(SELECT generate_series(1, t.tower % 3) + 1 AS n, t.height) l"));
    for (String query :
        List.of(
            "SELECT id AS n, 1 FROM calls WHERE %s",
            "SELECT seconds AS n FROM calls WHERE %s ORDER BY charge DESC, id LIMIT 2",
            "SELECT id AS n, coalesce(kind, '') FROM calls WHERE %s ORDER BY id LIMIT 2 OFFSET 20",
            "SELECT id AS n FROM calls WHERE %s ORDER BY id LIMIT 0",
            "SELECT id + t.height AS n FROM calls WHERE %s ORDER BY id LIMIT 1",
            "SELECT 3 AS n FROM calls WHERE %s LIMIT 3",
            "SELECT * FROM (SELECT id AS n FROM calls WHERE %s ORDER BY id DESC) s LIMIT 1",
            "SELECT DISTINCT seconds / 30 AS n FROM calls WHERE %s ORDER BY 1 LIMIT 2",
            "SELECT count(*) + t.height AS n, max(id) FROM calls WHERE %s",
            "SELECT count(*) AS n, kind FROM calls WHERE %s GROUP BY 2 ORDER BY 1 DESC, 2 LIMIT 2",
            "SELECT sum(id) AS n FROM (SELECT id FROM calls WHERE %s ORDER BY id LIMIT 3) s")) {
      Stream.of(
              "tower = t.tower",
              "tower IS NOT DISTINCT FROM t.tower AND dropped AND t.height > 2",
              "tower = t.tower AND seconds > t.height")
          .forEach(condition -> inputs.add("(" + query.formatted(condition) + ") l"));
    }
    compareCombinations(
        "SELECT t.tower, l.* FROM towers t %s JOIN LATERAL %s ON %s",
        List.of("INNER", "LEFT"),
        inputs,
        List.of("true", "n > t.height / 4", "true WHERE n IS NULL OR t.tower < 3"));
  }

  @Test
  void membershipInManyValuesMatches() throws Exception {
    try (DifferentialSession session = openSession()) {
      session.executeOnBoth(
          "CREATE TABLE accounts AS SELECT nullif(i * 2, 4) AS number FROM generate_series(1, 600000) i");
      session.executeOnPostgres("ANALYZE accounts; SET work_mem = '256MB'");
      for (String values :
          List.of(
              "TABLE accounts",
              "SELECT coalesce(number, 0)::bigint FROM accounts",
              "SELECT number FROM accounts WHERE number % 2 <> 0")) {
        for (String query :
            List.of(
                "SELECT id, tower IN (%s) FROM calls",
                "SELECT id, CASE WHEN tower > 0 THEN 100 / tower IN (%s) END FROM calls",
                "SELECT id FROM calls WHERE dropped OR tower + 2 NOT IN (%s)",
                "SELECT kind, count(*) FILTER (WHERE (seconds IN (%s)) IS NULL) FROM calls GROUP BY 1",
                "SELECT tower IN (%s) AS is_known, count(*) FROM calls GROUP BY is_known ORDER BY 1",
                "SELECT count(*) FROM calls GROUP BY dropped, CASE WHEN tower NOT IN (%s) THEN kind END",
                "SELECT tower IN (%1$s), count(*) FROM calls GROUP BY tower IN (%1$s) ORDER BY tower IN (%1$s)",
                "SELECT tower, tower IN (%s), count(*) IN (%1$s) FROM calls GROUP BY 1")) {
          Throwable postgresError =
              session
                  .compareOutcomes(query.formatted(values), DifferentialSession.Mode.UNCACHED)
                  .error();
          assertThat(postgresError).isNull();
        }
      }
    }
  }

  @Test
  void rangeJoinFormsMatch() throws Exception {
    String series =
        """
        (SELECT t AS low, t + interval '%s' AS high
        FROM generate_series(timestamptz '2026-12-31 17:14', '2027-01-02', '7 hours') t) r
        """;
    String times = "(SELECT *, start_time AS x FROM calls) c %s JOIN ";
    for (String join :
        List.of(
            times + series.formatted("7 hours"),
            times + series.formatted("14 hours"),
            times + series.formatted("70 min"),
            "(SELECT *, seconds AS x FROM calls) c %s JOIN (VALUES (0, 9), (10, 50), (10, 50), (70, 60), (NULL, 80), (90, 90)) r(low, high)")) {
      for (String template :
          List.of(
              "SELECT id, low, high FROM " + join + " ON %s",
              "SELECT low, dropped, count(*), sum(id) FROM " + join + " ON %s GROUP BY 1, 2")) {
        compareCombinations(
            template,
            List.of("INNER", "LEFT", "RIGHT"),
            List.of(
                "x >= low AND x < high",
                "x BETWEEN low AND high",
                "high >= x AND low < x AND dropped"));
      }
    }
  }

  @Test
  void frameFormsMatch() throws Exception {
    compareCombinations(
        """
        SELECT id, count(*) OVER w, sum(id) OVER w, min(kind) OVER w, first_value(seconds) OVER w,
          last_value(seconds) OVER w, nth_value(seconds, 3) OVER w
        FROM calls WINDOW w AS (PARTITION BY dropped ORDER BY seconds %s %s BETWEEN %s)
        """,
        List.of("", "DESC", "NULLS FIRST"),
        List.of(", id ROWS", "RANGE", "GROUPS"),
        List.of(
            "UNBOUNDED PRECEDING AND 2 PRECEDING",
            "3 PRECEDING AND CURRENT ROW",
            "1 PRECEDING AND 3 PRECEDING",
            "0 PRECEDING AND 4 FOLLOWING",
            "CURRENT ROW AND UNBOUNDED FOLLOWING",
            "2 FOLLOWING AND 2147483647 FOLLOWING"));
  }

  @SafeVarargs
  private static void compareCombinations(String template, List<String>... choices)
      throws Exception {
    List<List<String>> axes = new ArrayList<>();
    for (List<String> choice : choices) {
      axes.add(choice);
    }
    try (DifferentialSession session = openSession()) {
      for (List<String> parts : Lists.cartesianProduct(axes)) {
        String sql = template.formatted(parts.toArray());
        Throwable postgresError =
            session.compareOutcomes(sql, DifferentialSession.Mode.UNCACHED).error();
        assertThat(postgresError).as(sql).isNull();
      }
    }
  }
}
