package dev.skipline.integration.differential;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Lists;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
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
      session.createTable("regions", "region text, country text", "");
      session.loadCsv("regions", "r0,c0\nr1,c1\nr2,c1\nr9,c2\n");
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"syntax", "subqueries", "joins", "windows"})
  void fixedQueriesMatch(String topic) throws Exception {
    try (DifferentialSession session = openSession()) {
      for (String sql : Files.readAllLines(Path.of("src/test/resources/sql", topic + ".sql"))) {
        session.compareOutcomes(sql, DifferentialSession.Mode.values());
      }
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
