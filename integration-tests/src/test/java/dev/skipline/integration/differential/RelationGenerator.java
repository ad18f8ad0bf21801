package dev.skipline.integration.differential;

import java.io.IOException;
import java.math.BigDecimal;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/**
 * Generates nested joins, groupings, windows and set operations over tables with skewed keys. Every
 * relation has the {@link #COLUMNS}, and the rows of each query are fully determined.
 */
record RelationGenerator(RandomSource random) {
  static final String COLUMNS = "k bigint, t text, v integer, n numeric(12, 2)";
  private static final List<String> TABLES = List.of("first_facts", "second_facts");

  /** A fifth of the rows share one key, and a tenth have none. */
  void createTables(DifferentialSession session, int rowCount) throws IOException, SQLException {
    for (String table : TABLES) {
      session.createTable(table, COLUMNS, "");
      for (int load = 0; load < 4; load++) {
        StringBuilder csv = new StringBuilder();
        for (int row = 0; row < rowCount / 4; row++) {
          long key = random.drawBoolean(0.2) ? 7 : random.drawLong(0, rowCount / 3);
          csv.append(random.drawBoolean(0.1) ? "" : key)
              .append(',')
              .append(random.drawBoolean(0.05) ? "" : "text " + random.drawInt(0, rowCount / 5))
              .append(',')
              .append(random.drawBoolean(0.05) ? "" : random.drawInt(-300, 300))
              .append(',')
              .append(
                  random.drawBoolean(0.05)
                      ? ""
                      : BigDecimal.valueOf(random.drawLong(-2000, 2000), 2))
              .append('\n');
        }
        session.loadCsv(table, csv.toString());
      }
    }
    session.createTable("few_keys", COLUMNS, "");
    session.loadQueryResult(
        "few_keys", "SELECT k % 20, t, v, n FROM first_facts ORDER BY t, v, n, k LIMIT 30");
    session.executeOnPostgres("ANALYZE");
  }

  String generateQuery() {
    String relation = generateRelation(random.drawInt(1, 3));
    return switch (random.drawInt(0, 5)) {
      case 0 ->
          "SELECT count(*), sum(k), count(DISTINCT t), max(v), sum(n) FROM %s r"
              .formatted(relation);
      case 1 -> "SELECT * FROM %s r ORDER BY %s".formatted(relation, generateTotalOrder());
      case 2 ->
          "SELECT * FROM %s r ORDER BY %s LIMIT %d OFFSET %d"
              .formatted(
                  relation,
                  generateTotalOrder(),
                  random.chooseOne(List.of(1, 40, 100_000)),
                  random.drawInt(0, 30));
      case 3 ->
          "SELECT count(*) FROM (SELECT * FROM %s r LIMIT %d) l"
              .formatted(relation, random.drawInt(0, 500));
      default -> "SELECT * FROM %s r".formatted(relation);
    };
  }

  private String generateTotalOrder() {
    List<String> keys = new ArrayList<>(List.of("k", "t", "v", "n"));
    Collections.rotate(keys, random.drawInt(0, 3));
    keys.replaceAll(key -> key + random.chooseOne("", " DESC", " NULLS FIRST", " DESC NULLS LAST"));
    return String.join(", ", keys);
  }

  private String generateKeys() {
    return random.chooseOne("k", "k", "k", "t", "k, t", "n", "k % 50", "v, k");
  }

  private String generateRelation(int depth) {
    if (depth == 0) {
      return "(SELECT * FROM %s WHERE %s)"
          .formatted(
              random.chooseOne(TABLES),
              random.chooseOne("true", "true", "v > 0", "k % 3 <> 0", "t LIKE '%1%'", "v > 1000"));
    }
    String input = generateRelation(depth - 1);
    String select =
        switch (random.drawInt(0, 9)) {
          case 0, 1 -> generateGrouping(input);
          case 2 -> generateWindow(input);
          case 3 -> {
            String keys = generateKeys();
            yield "SELECT DISTINCT ON (%s) * FROM %s a ORDER BY %s, %s"
                .formatted(keys, input, keys, generateTotalOrder());
          }
          case 4 ->
              "SELECT * FROM %s a %s SELECT * FROM %s b"
                  .formatted(
                      input,
                      random.chooseOne(
                          "UNION ALL", "UNION ALL", "UNION", "EXCEPT", "INTERSECT", "EXCEPT ALL"),
                      generateOther(depth));
          case 5 -> generateSemiJoin(input, generateOther(depth));
          default -> generateJoin(input, generateOther(depth), depth == 1);
        };
    return "(" + select + ")";
  }

  private String generateOther(int depth) {
    return random.drawBoolean(0.15) ? "few_keys" : generateRelation(random.drawInt(0, depth - 1));
  }

  private String generateGrouping(String input) {
    String having = random.chooseOne("", "", " HAVING count(*) > 1");
    return random
            .chooseOne(
                "SELECT k, max(t) t, count(*)::int v, sum(n) n FROM %s a GROUP BY k",
                "SELECT count(DISTINCT k) k, t, min(v) v, round(avg(n), 2) n FROM %s a GROUP BY t",
                "SELECT k, t, percentile_disc(0.5) WITHIN GROUP (ORDER BY v) v, sum(k) * 1.00 n FROM %s a GROUP BY k, t",
                "SELECT min(k) k, min(t) t, v, n FROM %s a GROUP BY v, n")
            .formatted(input)
        + having;
  }

  private String generateWindow(String input) {
    String partition = "PARTITION BY " + generateKeys();
    String window = partition + " ORDER BY " + generateTotalOrder();
    return switch (random.drawInt(0, 2)) {
      case 0 ->
          "SELECT k, t, lag(v) OVER w v, n FROM %s a WINDOW w AS (%s)".formatted(input, window);
      case 1 ->
          "SELECT k, t, (count(*) OVER (PARTITION BY %s))::int v, sum(n) OVER (%s ORDER BY v) n FROM %s a"
              .formatted(generateKeys(), partition, input);
      default ->
          "SELECT k, t, v, n FROM (SELECT *, %s() OVER (%s) r FROM %s a) w WHERE r <= %d"
              .formatted(
                  random.chooseOne("row_number", "rank"), window, input, random.drawInt(1, 3));
    };
  }

  private String generateSemiJoin(String left, String right) {
    String test =
        switch (random.drawInt(0, 2)) {
          case 0 ->
              "a.k %sIN (SELECT k FROM %s b WHERE %s)"
                  .formatted(
                      random.chooseOne("", "NOT "),
                      right,
                      random.chooseOne("true", "k IS NOT NULL"));
          default ->
              "%sEXISTS (SELECT FROM %s b WHERE %s)"
                  .formatted(
                      random.chooseOne("", "NOT "),
                      right,
                      random.chooseOne(
                          "a.k = b.k",
                          "a.k = b.k AND a.v > b.v + 200",
                          "a.t = b.t AND a.k <> b.k"));
        };
    return "SELECT * FROM %s a WHERE %s".formatted(left, test);
  }

  /** Only a join of two tables may pair the frequent key with itself, which bounds the rows. */
  private String generateJoin(String left, String right, boolean allowsManyMatches) {
    String condition =
        allowsManyMatches && random.drawBoolean(0.5)
            ? random.chooseOne(
                "a.k = b.k AND a.v BETWEEN b.v AND b.v + 3",
                "a.t = b.t",
                "a.n = b.n AND a.v < b.v",
                "a.k = b.v + 8")
            : random.chooseOne(
                "a.k = b.k AND a.t = b.t",
                "a.k = b.k AND a.v = b.v AND a.n <= b.n",
                "a.k = b.k AND a.n = b.n",
                "a.t = b.t AND a.k + 1 = b.k + 1");
    return "SELECT %s k, coalesce(b.t, a.t) t, a.v, b.n FROM %s a %s JOIN %s b ON %s"
        .formatted(
            random.chooseOne("a.k", "b.k", "coalesce(a.k, b.k)"),
            left,
            random.chooseOne("INNER", "LEFT", "RIGHT", "FULL"),
            right,
            condition);
  }
}
