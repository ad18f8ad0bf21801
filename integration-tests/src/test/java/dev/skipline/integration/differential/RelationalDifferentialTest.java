package dev.skipline.integration.differential;

import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;

/**
 * Compares joins, subqueries, unions and window functions, from the templates in {@code
 * relational.grammar}.
 */
class RelationalDifferentialTest extends DifferentialTestBase {
  private static final Pattern VARIABLE = Pattern.compile("\\$([a-z_]+)");

  @Test
  void randomQueriesMatch() throws Exception {
    try (DifferentialSession session = openSession()) {
      for (int index = 0; index < 3 * SCALE; index++) {
        compareQueries(session, new RandomSource(SEED, index));
        session.executeOnBoth("DROP TABLE facts, dimension");
      }
    }
  }

  private static void compareQueries(DifferentialSession session, RandomSource random)
      throws Exception {
    session.setTimeZone(random.chooseOne(TIME_ZONES));
    RandomTable table = new RandomTable("facts", true, session, random);
    QueryGenerator queries = new QueryGenerator(table, random);
    session.executeOnSkipline(queries.generateIndexDefinition());
    session.executeOnSkipline(queries.generateRollupDefinition());
    for (int load = 0; load < 3; load++) {
      table.addLoad(load, 3, 500);
    }
    // The dimension is a sample of the facts, so every pair of like-named columns has matches.
    session.createTable(
        "dimension",
        "d_id bigint, d_load_index smallint, "
            + table.columns.stream()
                .map(column -> "d_" + column.getDefinition())
                .collect(Collectors.joining(", ")),
        "");
    session.loadQueryResult("dimension", "SELECT * FROM facts WHERE id < 8 OR id % 100 = 0");
    session.executeOnPostgres("ANALYZE facts, dimension");

    ExpressionGenerator expressions =
        new ExpressionGenerator(random, type -> table.generateLeaf(type, 1));
    for (String template : ExpressionGenerator.readResourceLines("relational.grammar", "#")) {
      for (int repetition = 0; repetition < 10; repetition++) {
        String key = random.chooseOne(table.columns).name;
        String group = table.chooseColumn(RandomColumn::hasFewValues).name;
        session.compareRows(
            VARIABLE
                .matcher(expressions.expandTemplate(template, 0))
                .replaceAll(match ->
                    Matcher.quoteReplacement(
                        switch (match.group(1)) {
                          case "key" -> key;
                          case "group" -> group;
                          case "aggregates" ->
                              QueryGenerator.formatSelectList(
                                  random.drawList(1, 2, queries::generateAggregate));
                          case "predicate" -> queries.generatePredicate();
                          case "dimension_predicate" ->
                              queries
                                  .generatePredicate()
                                  .replaceAll("\\b[a-z]{4,}_\\d+\\b", "d_$0");
                          default ->
                              throw new IllegalArgumentException(
                                  "unknown variable " + match.group());
                        })));
      }
    }
  }
}
