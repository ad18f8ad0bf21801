package dev.skipline.integration.differential;

import static org.assertj.core.api.Assertions.assertThat;

import dev.skipline.integration.differential.ExpressionGenerator.Production;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Compares the errors and the numeric scales of filtered, grouped and sorted table scans. */
class ScanOutcomeDifferentialTest extends DifferentialTestBase {
  private static final int LOAD_COUNT = 3;

  /** Each evaluates its expression for exactly the rows that its predicate, if any, leaves. */
  private static final List<String> FAILING_TEMPLATES =
      List.of(
          "SELECT count(DISTINCT %1$s) FROM %2$s WHERE %3$s",
          "SELECT %1$s AS key, count(*) FROM %2$s WHERE %3$s GROUP BY 1",
          "SELECT id, %1$s AS exact FROM %2$s WHERE %3$s",
          "SELECT count(*) FROM %2$s WHERE CASE WHEN %3$s THEN %1$s IS NULL END",
          "SELECT count(*) FROM %2$s WHERE %1$s IS NOT NULL");

  /** In each, SQL defines which of several equal values is returned. */
  private static final List<String> SCALE_TEMPLATES =
      List.of(
          "SELECT %1$s AS exact, id FROM %2$s WHERE %3$s ORDER BY 1, 2 LIMIT 50",
          "SELECT %1$s AS exact, (%1$s)::text AS text, count(*) FROM %2$s WHERE %3$s GROUP BY 1, 2",
          "SELECT min(%1$s), max(%1$s), sum(DISTINCT %1$s) FROM %2$s WHERE %3$s GROUP BY length(split_part((%1$s)::text, '.', 2))");

  @Test
  void expressionsFailOnlyWherePostgresFails() throws Exception {
    RandomSource random = new RandomSource(SEED, 0);
    try (DifferentialSession session = openSession()) {
      RandomTable table = createTable("failing", session, random);
      ExpressionGenerator expressions =
          new ExpressionGenerator(random, type -> table.generateLeaf(type, 1));
      PredicateGenerator predicates = new PredicateGenerator(table, random, expressions);
      int queryCount = 0;
      int failureCount = 0;
      for (int round = 0; round < SCALE; round++) {
        for (ValueType type : RandomTable.COLUMN_TYPES) {
          for (Production production : ExpressionGenerator.listProductions(type)) {
            if (!production.mayFail() || production.isApproximate()) {
              continue;
            }
            for (String template : FAILING_TEMPLATES) {
              String expression = expressions.expandProduction(production, type, 0);
              // PostgreSQL raises the error of a constant even if no row reaches it.
              if (table.columns.stream().noneMatch(column -> expression.contains(column.name))) {
                continue;
              }
              String predicate = predicates.generateColumnTest(random.chooseOne(table.columns));
              queryCount++;
              failureCount +=
                  session.compareRowsOrDataErrors(
                          template.formatted(expression, table.name, predicate))
                      ? 1
                      : 0;
            }
          }
        }
      }
      assertThat(failureCount).isBetween(queryCount / 10, queryCount * 9 / 10);
    }
  }

  @Test
  void numericScalesMatch() throws Exception {
    RandomSource random = new RandomSource(SEED, 1);
    try (DifferentialSession session = openSession()) {
      RandomTable table = createTable("scales", session, random);
      ExpressionGenerator expressions =
          new ExpressionGenerator(random, type -> table.generateLeaf(type, 1));
      PredicateGenerator predicates = new PredicateGenerator(table, random, expressions);
      for (int round = 0; round < 40 * SCALE; round++) {
        String value = expressions.expandTemplate("{{numeric};{mixed_scale}}", round % 2);
        for (String template : SCALE_TEMPLATES) {
          session.compareRows(
              template.formatted(value, table.name, predicates.generatePredicate(1)));
        }
      }
    }
  }

  @Test
  void distinctAggregatesUseTheirGroupsOwnValues() throws Exception {
    try (DifferentialSession session = openSession()) {
      for (String rows :
          List.of(
              "(1, 1.0), (2, 1.00), (2, 1.00)",
              "(1, interval '1 day'), (2, interval '24 hours')",
              "(1, 0::float8), (2, '-0'::float8)")) {
        session.compareRows(
            "SELECT g, sum(DISTINCT x), array_agg(DISTINCT x) FROM (VALUES %s) v(g, x) GROUP BY g"
                .formatted(rows));
      }
    }
  }

  private static RandomTable createTable(
      String name, DifferentialSession session, RandomSource random) throws Exception {
    RandomTable table = new RandomTable(name, true, session, random);
    for (int load = 0; load < LOAD_COUNT; load++) {
      table.addLoad(load, LOAD_COUNT, 1000);
    }
    return table;
  }
}
