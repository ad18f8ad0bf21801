package dev.skipline.integration.differential;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/**
 * Compares generated grouping sets whose keys and outputs have equal or nearly equal values, so
 * that the result depends on which key each expression reads.
 *
 * <p>PostgreSQL 15 assumes that keys with equal values sort alike, even if only one is NULL. So no
 * ORDER BY or DISTINCT has two keys, and no window sorts by a key itself.
 */
class GroupKeyDifferentialTest extends DifferentialTestBase {
  private static final int QUERY_COUNT = 400 * SCALE;

  /**
   * Related expressions, in which each {@code @} is a spelling of the column.
   *
   * @param keys may be keys, outputs and operands
   * @param uses larger expressions, of which {@code #} is one of {@code keys}
   */
  private record Family(String column, List<String> keys, List<String> uses) {
    Family(String column, String keys, String uses) {
      this(column, List.of(keys.split("; ")), List.of(uses.split("; ")));
    }
  }

  private static final List<Family> FAMILIES =
      List.of(
          new Family(
              "i",
              "@; @; @::int; @::bigint; @::numeric; @::float8; @ + 1; @ + '1'; 1 + @; @ % 2; mod(@, 2); +@; abs(@); coalesce(@, 0)",
              "# + 1; # + 10000000000; # * 1.5; # > 1.5; # + 0.5::float8; coalesce(#, 10000000000); #::text; # || 'a'; concat(#, 'a'); # IN (1, 2); # BETWEEN 1 AND 2; CASE # WHEN 1 THEN 0 ELSE # END; nullif(#, 2)"),
          new Family(
              "w",
              "@; @; @::int; @::bigint; @::numeric; @ + 1; @ + '1'; @ + 2 - 1",
              "# + 1; # * 1.5; # = 1; -#; greatest(#, 2)"),
          new Family(
              "n", "@; @; @::float8; round(@); @ + 1; @::int", "# + 1; # * 1.5; # > 1; abs(#)"),
          new Family(
              "v",
              "@; @; @::text; @::varchar(1); upper(@); upper(@::text); substr(@, 1, 1); substring(@, 1, 1); coalesce(@, 'z')",
              "upper(#); # || 'z'; # = 'a'; # LIKE 'a%'; length(#); concat(#, 'z'); coalesce(#, 'total'); # IN ('a', 'b')"),
          new Family(
              "t",
              "@; @; @::text; @::varchar; @ || ''",
              "# IS NULL; concat(#); coalesce(#, 'total')"),
          new Family(
              "c",
              "@; @; @::text; upper(@)",
              "upper(#); # || 'z'; # = 'a'; length(#); # LIKE 'a%'"),
          new Family(
              "d",
              "@; @; @::timestamp; @::timestamptz; date_trunc('month', @)",
              "# < timestamp '2020-02-01'; # + interval '1 day'; extract(year FROM #); date_trunc('year', #); to_char(#, 'MM')"));

  @Test
  void subtotalsMatch() throws Exception {
    try (DifferentialSession session = openSession()) {
      session.createTable(
          "key_left", "i int, w int, n numeric(6, 2), v varchar(8), t text, c char(4), d date", "");
      session.createTable(
          "key_right",
          "i int, w bigint, n numeric(6, 2), v varchar(8), t text, c char(4), d date",
          "");
      session.loadCsv(
          "key_left",
          "1,1,1.50,a,a,a,2020-01-05\n1,2,1.50,ab,b,a,2020-01-06\n2,2,2.25,b,b,b,2020-02-05\n3,,,,,,\n");
      session.loadCsv(
          "key_right", "1,1,1.50,a,a,a,2020-01-05\n2,4,3.00,c,c,c,2021-03-05\n,2,2.25,b,,b,\n");
      session.executeOnPostgres("SET enable_incremental_sort = off");
      ExpressionGenerator.readResourceLines("group-keys.sql", "--").forEach(session::compareRows);

      RandomSource random = new RandomSource(SEED, 0);
      int answeredCount = 0;
      for (int index = 0; index < QUERY_COUNT; index++) {
        String sql = new GroupQueryGenerator(random).generateQuery();
        // Skipline accepts some expressions that equal a key only in value.
        if (session.queryPostgres(sql).error() == null) {
          session.compareOutcomes(sql, DifferentialSession.Mode.UNCACHED);
          answeredCount++;
        }
      }
      assertThat(answeredCount).isGreaterThan(QUERY_COUNT * 2 / 3);
    }
  }

  /** PostgreSQL folds both keys to one expression, and then reads the first. */
  @Test
  void havingReadsTheFirstOfTwoKeysThatFoldAlike() throws Exception {
    try (DifferentialSession session = openSession()) {
      session.createTable("folded_keys", "i int", "");
      session.loadCsv("folded_keys", "1\n2\n");
      session.compareRows(
          "SELECT i = 1, NOT i <> 1 FROM folded_keys"
              + " GROUP BY GROUPING SETS ((i = 1), (NOT i <> 1)) HAVING (NOT i <> 1) IS NULL");
    }
  }

  /** PostgreSQL has an operator for each order of the operands, but here the two are one value. */
  @Test
  void refusesTwoSpellingsOfASumAsKeys() throws Exception {
    try (DifferentialSession session = openSession()) {
      session.createTable("merged_keys", "d date", "");
      session.loadCsv("merged_keys", "2020-01-05\n");
      assertThat(
              session.compareUnlessRefused(
                  "SELECT d + 1, 1 + d FROM merged_keys GROUP BY GROUPING SETS ((d + 1), (1 + d))"))
          .isTrue();
    }
  }

  /** Each line of the resource lists expressions that PostgreSQL equates, or nearly does. */
  @Test
  void spellingsReadTheSameKeys() throws Exception {
    try (DifferentialSession session = openSession()) {
      createSpellings(session, "spellings");
      for (String line : ExpressionGenerator.readResourceLines("key-spellings.sql", "--")) {
        List<String> spellings = List.of(line.split("; "));
        for (String key : spellings) {
          // concat keeps an output from being the key itself.
          String outputs =
              spellings.stream()
                  .map(spelling -> "%s, concat(%s)".formatted(spelling, spelling))
                  .collect(Collectors.joining(", "));
          String sql =
              "SELECT %s FROM spellings GROUP BY i, w, n, t, d, ROLLUP ((%s))"
                  .formatted(outputs, key);
          session.compareRows(sql);
        }
      }
    }
  }

  @Test
  void pairsOfSpellingsHaveTheSameSubtotalsOrAreRefused() throws Exception {
    try (DifferentialSession session = openSession()) {
      createSpellings(session, "spelling_pairs");
      int pairCount = 0;
      int refusedCount = 0;
      for (String line : ExpressionGenerator.readResourceLines("key-spellings.sql", "--")) {
        List<String> spellings = List.of(line.split("; "));
        for (int first = 0; first < spellings.size(); first++) {
          for (String second : spellings.subList(first + 1, spellings.size())) {
            String sql =
                "SELECT %1$s, %2$s, concat(%1$s), concat(%2$s), grouping(%1$s), grouping(%2$s) FROM spelling_pairs spellings GROUP BY GROUPING SETS ((%1$s), (%2$s))"
                    .formatted(spellings.get(first), second);
            refusedCount += session.compareUnlessRefused(sql) ? 1 : 0;
            pairCount++;
          }
        }
      }
      assertThat(refusedCount).isLessThan(pairCount / 10);
    }
  }

  /** PostgreSQL converts the integer as the cast does, and so reads the key. */
  @Test
  void refusesAKeyThatDiffersOnlyInACastToNumeric() throws Exception {
    try (DifferentialSession session = openSession()) {
      createSpellings(session, "numeric_casts");
      assertThat(
              session.compareUnlessRefused(
                  "SELECT i * n FROM numeric_casts GROUP BY i, n, ROLLUP (i::numeric * n)"))
          .isTrue();
      session.compareRows("SELECT i::numeric * n FROM numeric_casts GROUP BY i, n, ROLLUP (1)");
    }
  }

  @Test
  void expressionsOverFoldedKeysAndSubqueriesMatchOrAreRefused() throws Exception {
    try (DifferentialSession session = openSession()) {
      createSpellings(session, "open_forms");
      for (String query :
          List.of(
              "CASE WHEN true THEN i END, i + 1 FROM open_forms GROUP BY i, ROLLUP (1)",
              "t::varchar, upper(t) FROM open_forms GROUP BY t, ROLLUP (1)",
              "t, concat(t::varchar) FROM open_forms GROUP BY t, ROLLUP (t::varchar)",
              "(SELECT i + 1) * 2 FROM open_forms GROUP BY i, ROLLUP ((SELECT i + 1))")) {
        session.compareUnlessRefused("SELECT " + query);
      }
    }
  }

  private static void createSpellings(DifferentialSession session, String table) throws Exception {
    session.createTable(table, "i int, w int, n numeric(6, 2), t text, d date", "");
    session.loadCsv(table, "1,1,10.00,a,2020-01-05\n2,3,100.00,b,2021-02-05\n3,,,,\n");
  }

  /** Generates one query over one family. */
  private static final class GroupQueryGenerator {
    private final RandomSource random;
    private final Family family;
    private final String source;
    private final List<String> spellings = new ArrayList<>();
    private final List<String> outputs = new ArrayList<>();
    private final List<String> keys = new ArrayList<>();

    GroupQueryGenerator(RandomSource random) {
      this.random = random;
      family = random.chooseOne(FAMILIES);
      spellings.addAll(List.of(family.column, "l." + family.column));
      if (random.drawBoolean(0.4)) {
        spellings.add("r." + family.column);
        source =
            "key_left l %s JOIN key_right r USING (%s)"
                .formatted(random.chooseOne("INNER", "LEFT", "RIGHT", "FULL"), family.column);
      } else {
        source = "key_left l";
      }
    }

    String generateQuery() {
      boolean isOrdered = random.drawBoolean(0.2);
      boolean isDistinct = !isOrdered && random.drawBoolean(0.1);
      boolean selectsKeys = !isOrdered && !isDistinct;
      if (selectsKeys) {
        outputs.addAll(random.drawList(1, 3, () -> spellColumns(random.chooseOne(family.keys))));
      }
      if (selectsKeys && random.drawBoolean(0.3)) {
        outputs.add(random.chooseOne(outputs));
      }
      int keyOutputCount = outputs.size();
      List<String> items =
          new ArrayList<>(random.drawList(1, 2, () -> generateItem(keyOutputCount)));
      if (random.drawBoolean(0.85)) {
        String columns = String.join(", ", spellings);
        items.add(
            random.drawInt(0, items.size()),
            random.chooseOne(columns, "ROLLUP ((" + columns + "))"));
      }
      random
          .drawList(0, 3, this::generateUse)
          .forEach(use -> outputs.add(selectsKeys ? use : "concat(" + use + ")"));
      outputs.add(
          random.chooseOne(
              "count(*)",
              "count(DISTINCT l.i)",
              "grouping(%s, %s)".formatted(random.chooseOne(keys), random.chooseOne(keys)),
              "count(*) OVER (PARTITION BY (%s) IS NULL)".formatted(generateOperand()),
              "rank() OVER (ORDER BY concat(%s))".formatted(generateOperand()),
              "count(%s) OVER ()".formatted(generateUse()),
              "(SELECT %s IS NULL)".formatted("l." + family.column)));
      String sql =
          "SELECT %s%s FROM %s GROUP BY %s%s"
              .formatted(
                  isDistinct ? "DISTINCT " : "",
                  IntStream.range(0, outputs.size())
                      .mapToObj(index -> outputs.get(index) + " AS o" + (index + 1))
                      .collect(Collectors.joining(", ")),
                  source,
                  random.drawBoolean(0.1) ? "DISTINCT " : "",
                  String.join(", ", items));
      if (random.drawBoolean(0.2)) {
        sql += " HAVING (%s) IS %sNULL".formatted(generateUse(), random.chooseOne("", "NOT "));
      }
      if (isOrdered) {
        sql +=
            " ORDER BY %s, %s LIMIT 5"
                .formatted(
                    generateOperand(),
                    IntStream.rangeClosed(1, outputs.size())
                        .mapToObj(Integer::toString)
                        .collect(Collectors.joining(", ")));
      }
      return sql;
    }

    private String generateItem(int keyOutputCount) {
      String first = generateKey(keyOutputCount);
      return random.drawBoolean(0.3)
          ? random.chooseOne("%s", "ROLLUP (%s)").formatted(first)
          : random
              .chooseOne("ROLLUP (%s, %s)", "CUBE (%s, %s)", "GROUPING SETS ((%s), (%s))")
              .formatted(first, generateKey(keyOutputCount));
    }

    /** Returns an ordinal, an alias or an expression, and records the expression. */
    private String generateKey(int keyOutputCount) {
      if (keyOutputCount == 0 || random.drawBoolean(0.3)) {
        keys.add(spellColumns(random.chooseOne(family.keys)));
        return keys.getLast();
      }
      int ordinal = random.drawInt(1, keyOutputCount);
      keys.add(outputs.get(ordinal - 1));
      return random.chooseOne(Integer.toString(ordinal), "o" + ordinal, keys.getLast());
    }

    private String generateOperand() {
      return random.drawBoolean(0.6)
          ? random.chooseOne(keys)
          : spellColumns(random.chooseOne(family.keys));
    }

    private String generateUse() {
      return random.chooseOne(family.uses).replace("#", "(" + generateOperand() + ")");
    }

    private String spellColumns(String template) {
      return template.replace("@", random.chooseOne(spellings));
    }
  }
}
