package dev.skipline.integration.differential;

import static org.assertj.core.api.Assertions.assertThat;

import dev.skipline.integration.differential.DifferentialSession.Mode;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Compares the matches, groups and errors of random regular expressions with PostgreSQL's. */
class RegexDifferentialTest extends DifferentialTestBase {
  private static final List<String> ATOMS =
      List.of(
          "a", "a", "b", "b", "c", "A", "é", "ab", ".", "[ab]", "[^a]", "\\w", "\\W", "\\s", "\\d",
          "()");
  private static final List<String> CONSTRAINTS =
      List.of("^", "$", "\\y", "\\Y", "\\m", "\\M", "\\A", "\\Z");
  private static final List<String> QUANTIFIERS =
      List.of("*", "+", "?", "*", "+", "?", "{2}", "{0}", "{1}", "{1,1}", "{0,2}", "{1,3}", "{2,}");
  private static final List<String> FLAGS = List.of("", "", "", "i", "n", "p", "w", "x", "q");

  /** Joined at random, these make mostly odd and often invalid patterns. */
  private static final List<String> FRAGMENTS =
      List.of(
          ("a b A é 1 2 , - - ] [ [ [^ ] ] ( ) (?: (?i) (?x) (?n) (?q) (?# ***= ***: * + ? { } {1 {1,2} {256} | ^ $ . # "
                  + "\\ \\\\ \\d \\D \\W \\s \\y \\b \\B \\n \\e \\q \\x41 \\x \\u00e9 \\U0001F600 \\u12 \\0 \\101 \\18 \\400 \\cJ \\- \\] "
                  + "[:alpha:] [:upper:] [:punct:] [:cntrl:] [:space:] [:word:] [:none:] [: :] [.a.] [.-.] [=a=] [[:<:]] a-c Z-a \t")
              .split(" "));

  private static final List<String> CHARACTERS =
      List.of(
          "a", "a", "a", "b", "b", "b", "c", "A", "é", "É", "😀", " ", "\n", "1", "-", "]", "{",
          "\\", "\t");

  @Test
  void matchesAndGroupsAgree() throws Exception {
    RandomSource random = new RandomSource(SEED, 0);
    try (DifferentialSession session = openSession()) {
      createTexts(session, "regex_texts", random);
      int comparedCount = 0;
      for (int round = 0; round < 800 * SCALE; round++) {
        String arguments = "t, '" + generateChoice(random, 3) + "'";
        String flags = random.chooseOne(FLAGS);
        String start = "id % 4 + 1";
        String sql =
            ("SELECT t, regexp_like(%1$s, '%2$s'), regexp_match(%1$s, '%2$s'), substring(%1$s),"
                    + " regexp_replace(%1$s, '<\\&|\\1|\\2|\\3>', 'g%2$s') AS global,"
                    + " regexp_replace(%1$s, '\\\\\\x', %3$s, id %% 3), regexp_split_to_array(%1$s, '%2$s'),"
                    + " regexp_count(%1$s, %3$s), regexp_substr(%1$s, %3$s, 2, '%2$s', id %% 3),"
                    + " regexp_instr(%1$s, %3$s, 1, id %% 2, '%2$s', id %% 3) FROM regex_texts")
                .formatted(arguments, flags, start);
        // PostgreSQL finds about one of these patterns in a thousand too complex.
        if (session.queryPostgres(sql).error() == null) {
          session.compareOutcomes(sql, Mode.UNCACHED);
          comparedCount++;
        }
      }
      assertThat(comparedCount).isGreaterThan(780 * SCALE);
    }
  }

  @Test
  void syntaxAndErrorsAgree() throws Exception {
    RandomSource random = new RandomSource(SEED, 1);
    try (DifferentialSession session = openSession()) {
      createTexts(session, "syntax_texts", random);
      int validCount = 0;
      int roundCount = 2500 * SCALE;
      for (int round = 0; round < roundCount; round++) {
        String pattern = String.join("", random.drawList(1, 6, () -> random.chooseOne(FRAGMENTS)));
        String sql =
            "SELECT t, t ~ '%1$s' AS exact, t ~* '[%1$s]' AS folded, regexp_replace(t, '%1$s', '<\\&>', 'g') FROM syntax_texts"
                .formatted(pattern);
        if (round % 2 == 0) {
          sql = sql.replace("'[" + pattern + "]'", "'" + pattern + "'");
        }
        validCount += session.compareOutcomes(sql, Mode.UNCACHED).error() == null ? 1 : 0;
      }
      assertThat(validCount).isBetween(roundCount / 10, roundCount * 9 / 10);
    }
  }

  @Test
  void chosenPatternsAgree() throws Exception {
    try (DifferentialSession session = openSession()) {
      for (String expression :
          List.of(
              "substring('+12425550100' from '^\\+(1|1242)\\d+')",
              "regexp_replace('ab?', 'a|ab|[+?]', 'X')",
              "'abc' ~* '[\\x{80}-\\x{ffff}]'",
              "'abc' ~* '[\\u0080-\\uffff]'",
              "'É' ~* 'é'",
              "'yes' ~ '^(Y|[Yy]es)$'",
              "'a12' ~ '^(A[0-9]+|[Aa]pple)'",
              "'e7' ~ '^([Ee]rror|E[0-9]+)$'",
              "regexp_match('a', 'a', 'g')",
              "regexp_like('a', 'a', 'z')",
              "regexp_substr('a', 'a', 0)",
              "md5(regexp_replace(repeat('ab', 100000), '(a|b)*?b', '\\1', 'g'))",
              "(SELECT count(*) FROM generate_series(1, 3000) n WHERE md5(n::text) || md5((-n)::text) ~ '[0-7].{14}[ab]$')")) {
        session.compareOutcomes("SELECT " + expression + " AS result", Mode.UNCACHED);
      }
    }
  }

  private static void createTexts(DifferentialSession session, String table, RandomSource random)
      throws Exception {
    session.createTable(table, "id integer, t text", "");
    StringBuilder csv = new StringBuilder();
    for (int id = 0; id < 60; id++) {
      List<String> characters = CHARACTERS.subList(0, id < 30 ? 7 : CHARACTERS.size());
      String text = String.join("", random.drawList(0, 8, () -> random.chooseOne(characters)));
      csv.append(id).append(",\"").append(text).append("\"\n");
    }
    session.loadCsv(table, csv.toString());
  }

  private static String generateChoice(RandomSource random, int depth) {
    return String.join(
        "|",
        random.drawList(
            1,
            random.drawBoolean(0.4) ? 3 : 1,
            () ->
                String.join(
                    "",
                    random.drawList(
                        random.drawBoolean(0.05) ? 0 : 1, 3, () -> generateItem(random, depth)))));
  }

  private static String generateItem(RandomSource random, int depth) {
    if (random.drawBoolean(0.07)) {
      return random.chooseOne(CONSTRAINTS);
    }
    String atom =
        depth > 0 && random.drawBoolean(0.3)
            ? (random.drawBoolean(0.75) ? "(" : "(?:") + generateChoice(random, depth - 1) + ")"
            : random.chooseOne(ATOMS);
    return random.drawBoolean(0.5)
        ? atom
        : atom + random.chooseOne(QUANTIFIERS) + (random.drawBoolean(0.25) ? "?" : "");
  }
}
