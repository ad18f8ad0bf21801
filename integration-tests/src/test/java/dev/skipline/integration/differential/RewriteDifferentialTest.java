package dev.skipline.integration.differential;

import static org.assertj.core.api.Assertions.assertThat;

import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/**
 * Compares the queries in {@code rewrites.sql}, on which a plan that is almost equivalent gives
 * another answer, and every aggregate and window function on generated arguments.
 */
class RewriteDifferentialTest extends DifferentialTestBase {
  private static final List<String> WINDOW_CALLS =
      List.of(
          "{row_number;rank;dense_rank;percent_rank;cume_dist}()",
          "ntile({1;3;1000})",
          "array_agg({{number};{mixed_scale};{text}})",
          "string_agg({text}, '-')",
          "{lag;lead}({{number};{mixed_scale};{text};{time};{interval}}{;, {digit};, -1;, NULL::int})",
          "{lag;lead}({number}, id % 3, {{number};{digit};{decimal}})",
          "{first_value;last_value}({{number};{mixed_scale};{text};{time};{interval}})",
          "nth_value({{number};{mixed_scale};{text}}, {1;2;5})");

  private static final List<String> RANGE_KEYS =
      List.of(
          "{whole} {;DESC} RANGE BETWEEN {digit} {PRECEDING AND 256;FOLLOWING AND 65536} FOLLOWING",
          "{{numeric};{mixed_scale};{float}} {;DESC;NULLS FIRST} RANGE BETWEEN {0;0.5;100} PRECEDING AND {0;0.1;2} {PRECEDING;FOLLOWING}",
          "{time} {;DESC} RANGE BETWEEN interval '{1 hour;1 day;1 month}' PRECEDING AND interval '{0;90 minutes;1 day}' FOLLOWING");

  @Test
  void rewrittenQueriesMatch() throws Exception {
    try (DifferentialSession session = openSession()) {
      session.createTable(
          "readings", "sensor int, raw text, total int, samples int, price numeric(6, 2)", "");
      session.createTable("tags", "sensor int, tag text", "");
      session.createTable(
          "levels", "sensor int, level float8, negative_zero float8, shifted float8", "");
      String prices =
          "prices AS SELECT coalesce(price, 0) AS price, sum(CASE WHEN sensor = 1 THEN price ELSE 0 END), min(coalesce(price, 0)) FROM readings GROUP BY 1";
      session.executeOnPostgres("CREATE VIEW " + prices);
      for (String view :
          List.of(
              prices,
              "tag_counts AS SELECT tag, 'a'::text AS origin, count(*) FROM tags GROUP BY 1, 2",
              "level_counts AS SELECT sensor, level, count(*), min(level), max(level), sum(level), var_pop(shifted) FROM levels GROUP BY 1, 2")) {
        session.executeOnSkipline("CREATE MATERIALIZED VIEW " + view);
      }
      session.loadCsv("readings", "1,40,10,2,1.50\n1,2,9,3,2.25\n2,offline,0,0,\n3,7,8,4,3.00\n");
      session.loadCsv("tags", "1,a\n1,b\n3,a\n");
      session.loadCsv("levels", "1,-0,-0,900000001\n1,0,-0,900000002\n3,-0,,900000004\n");
      session.loadCsv("levels", "1,-0,-0,900000005\n2,0,-0,\n");
      ExpressionGenerator.readResourceLines("rewrites.sql", "--").forEach(session::compareRows);

      // The join keeps the row that fails.
      session.compareOutcomes(
          "SELECT tag, sum(total / samples) FROM readings r JOIN tags t ON t.sensor <= r.sensor GROUP BY 1",
          DifferentialSession.Mode.values());
      for (String call : List.of("ntile(0)", "nth_value(total, 0)")) {
        session.compareOutcomes(
            "SELECT " + call + " OVER () FROM readings", DifferentialSession.Mode.values());
      }
      // Storage nodes aggregate first even if the arguments and keys can fail.
      assertThat(
              session.querySkipline(
                  "EXPLAIN SELECT tag, substr(raw, 1, 1), sum(total * samples) FROM readings r JOIN tags t ON t.sensor = r.sensor AND length(tag) <= samples GROUP BY 1, 2"))
          .anyMatch(line ->
              line.matches(
                  " *Aggregate: sum\\(\\(?total \\* samples.* by sensor, samples, substr.*"));
      session.compareRows(
          IntStream.range(0, 2500)
              .mapToObj(index -> "price + %d.125, %d".formatted(index % 90, index))
              .collect(Collectors.joining(", ", "SELECT sum(greatest(", ")) FROM readings")));

      session.assertUsesProjections(
          "SELECT count(*) FROM tags WHERE tag IN ('a', 'c')", "tag_counts");
      session.assertUsesProjections(
          "SELECT count(*) FROM levels WHERE level + 1 > 0", "level_counts");
      session.assertUsesProjections(
          "SELECT sum(CASE WHEN sensor = 1 THEN price ELSE 0 END) FROM readings", "prices");
    }
  }

  /** PostgreSQL moves these filters below the subquery, so it cannot be the reference. */
  @Test
  void filterThatDistinguishesEqualKeysSeesWholeGroups() throws Exception {
    try (DifferentialSession session = openSession()) {
      session.createTable("zeros", "id int, zero float8", "");
      session.loadCsv("zeros", "1,-0\n2,0\n");
      assertThat(
              session.querySkipline(
                  "SELECT n FROM (SELECT zero, count(*) OVER (PARTITION BY zero) n FROM zeros) z WHERE zero::text = '-0'"))
          .containsExactly("2");
      assertThat(
              session.querySkipline(
                  "SELECT id FROM (SELECT DISTINCT ON (zero) id, zero FROM zeros ORDER BY zero, id DESC) z WHERE zero::text = '-0'"))
          .isEmpty();
      // Either value may stand for the group, but the group has both rows.
      assertThat(
              session.querySkipline(
                  "SELECT n FROM (SELECT span, count(*) n FROM (VALUES (interval '1 month'), ('30 days')) v(span) GROUP BY 1) z WHERE span::text = '1 mon'"
                      + " UNION ALL SELECT n FROM (SELECT span, count(*) n FROM (VALUES (interval '1 month'), ('30 days')) v(span) GROUP BY 1) z WHERE span::text = '30 days'"))
          .containsExactly("2");
    }
  }

  @Test
  void aggregateAndWindowFunctionsMatch() throws Exception {
    RandomSource random = new RandomSource(SEED, 0);
    try (DifferentialSession session = openSession()) {
      RandomTable table = new RandomTable("arguments", false, session, random);
      for (int load = 0; load < 2; load++) {
        table.addLoad(
            load, 40, (column, _) -> random.drawBoolean(0.15) ? null : column.drawValue(0.4));
      }
      ExpressionGenerator generator =
          new ExpressionGenerator(random, type -> table.generateLeaf(type, 0.9));
      int queryCount = 0;
      int comparedCount = 0;
      for (int round = 0; round < 8 * SCALE; round++) {
        List<String> queries = new ArrayList<>();
        for (String line : ExpressionGenerator.readResourceLines("aggregates.grammar", "#")) {
          queries.addAll(listAggregateQueries(line, generator, random));
        }
        for (String template : WINDOW_CALLS) {
          queries.add(formatWindowQuery(generator.expandTemplate(template, 1), "exact", generator));
        }
        for (String key : RANGE_KEYS) {
          queries.add(
              generator.expandTemplate(
                  "SELECT id, sum(id) OVER (ORDER BY " + key + ") FROM arguments", 0));
        }
        for (String sql : queries) {
          // PostgreSQL's intermediate sums of extreme values overflow where the result does not.
          SQLException error = session.queryPostgres(sql).error();
          if (error == null || !error.getSQLState().equals("22003")) {
            session.compareRows(sql);
            comparedCount++;
          }
        }
        queryCount += queries.size();
      }
      assertThat(comparedCount).isGreaterThan(queryCount * 4 / 5);
    }
  }

  private static List<String> listAggregateQueries(
      String line, ExpressionGenerator generator, RandomSource random) {
    String alias = line.startsWith("~") ? "approximate" : line.startsWith("=") ? "key" : "exact";
    String call = generator.expandTemplate(line.replaceFirst("^[~=] ", ""), random.drawInt(0, 1));
    boolean allowsWindow = !call.contains("DISTINCT") && !call.contains("ORDER BY");
    call += generator.expandTemplate("{;; FILTER (WHERE {boolean})}", 1);
    List<String> queries = new ArrayList<>();
    queries.add("SELECT id, " + call + " AS exact FROM arguments GROUP BY 1");
    queries.add(
        "SELECT id %% %d, %s AS %s FROM arguments GROUP BY 1"
            .formatted(random.chooseOne(List.of(1, 7, 30)), call, alias));
    if (allowsWindow) {
      queries.add(formatWindowQuery(call, alias, generator));
    }
    return queries;
  }

  private static String formatWindowQuery(
      String call, String alias, ExpressionGenerator generator) {
    String window =
        generator.expandTemplate(
            "{;PARTITION BY id % 5;PARTITION BY {{boolean};sign({float})}} ORDER BY {;{{number};{mixed_scale};{text};{time}}{; DESC},} id"
                + " {;ROWS BETWEEN {UNBOUNDED;2} PRECEDING AND {1 PRECEDING;CURRENT ROW;3 FOLLOWING};GROUPS 1 PRECEDING}",
            0);
    return "SELECT id, %s OVER (%s) AS %s FROM arguments".formatted(call, window, alias);
  }
}
