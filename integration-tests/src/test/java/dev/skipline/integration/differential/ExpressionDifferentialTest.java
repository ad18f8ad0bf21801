package dev.skipline.integration.differential;

import static org.assertj.core.api.Assertions.assertThat;

import dev.skipline.integration.differential.DifferentialSession.Mode;
import dev.skipline.integration.differential.ExpressionGenerator.Production;
import java.sql.SQLException;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;

/** Compares the types, text and errors of scalar expressions with PostgreSQL's. */
class ExpressionDifferentialTest extends DifferentialTestBase {
  private static final int ROW_COUNT = 120;

  @Test
  void constantExpressionsMatch() throws Exception {
    try (DifferentialSession session = openSession()) {
      for (String expression :
          ExpressionGenerator.readResourceLines("constant-expressions.sql", "--")) {
        session.compareOutcomes("SELECT " + expression, Mode.UNCACHED);
      }
    }
  }

  @Test
  void everyProductionMatchesOnColumnsAndLiterals() throws Exception {
    RandomSource random = new RandomSource(SEED, 0);
    try (DifferentialSession session = openSession()) {
      RandomTable table = createTable("operands", session, random);
      ExpressionGenerator generator =
          new ExpressionGenerator(random, type -> table.generateLeaf(type, 0.7));
      Set<String> errorStates = new HashSet<>();
      for (int round = 0; round < 12 * SCALE; round++) {
        session.setTimeZone(TIME_ZONES.get(round % TIME_ZONES.size()));
        for (ValueType type : ValueType.values()) {
          for (Production production : ExpressionGenerator.listProductions(type)) {
            String sql =
                formatQuery(
                    table,
                    generator.expandProduction(production, type, 0),
                    production.isApproximate() ? "approximate" : "exact");
            if (!production.mayFail() || session.queryPostgres(sql).error() == null) {
              assertThat((Throwable) session.compareOutcomes(sql, Mode.UNCACHED).error())
                  .as(sql)
                  .isNull();
              continue;
            }
            // Rows can fail with different errors, so each is compared by itself.
            for (int id : random.drawList(12, 12, () -> random.drawInt(0, ROW_COUNT - 1))) {
              SQLException error =
                  session.compareOutcomes(sql + " WHERE id = " + id, Mode.UNCACHED).error();
              errorStates.add(error == null ? "00000" : error.getSQLState());
            }
          }
        }
      }
      assertThat(errorStates)
          .contains("00000", "22003", "22012", "22P02", "22008")
          .noneMatch(state -> state.startsWith("42"));
    }
  }

  @Test
  void nestedExpressionsMatch() throws Exception {
    RandomSource random = new RandomSource(SEED, 1);
    try (DifferentialSession session = openSession()) {
      RandomTable table = createTable("nested_operands", session, random);
      ExpressionGenerator generator =
          new ExpressionGenerator(random, type -> table.generateLeaf(type, 0.8));
      for (String zone : TIME_ZONES) {
        session.setTimeZone(zone);
        for (int i = 0; i < 250 * SCALE; i++) {
          String sql =
              formatQuery(
                  table,
                  generator.generateExpression(random.chooseOne(List.of(ValueType.values())), 3),
                  "exact");
          assertThat((Throwable) session.compareOutcomes(sql, Mode.UNCACHED).error())
              .as(sql)
              .isNull();
        }
      }
    }
  }

  private static RandomTable createTable(
      String name, DifferentialSession session, RandomSource random) throws Exception {
    RandomTable table = new RandomTable(name, false, session, random);
    table.addLoad(
        0,
        ROW_COUNT,
        (column, _) ->
            random.drawBoolean(0.1)
                ? null
                : column.type.isDateTime() && random.drawBoolean(0.7)
                    ? column.type.drawValue(random, ValueType.drawNotableInstant(random))
                    : column.drawValue(0.4));
    return table;
  }

  /** Also selects the operand columns, so that a failure shows their values. */
  private static String formatQuery(RandomTable table, String expression, String alias) {
    String operands =
        table.columns.stream()
            .filter(column -> expression.matches("(?s).*\\b" + column.name + "\\b.*"))
            .map(column -> ", " + column.name)
            .collect(Collectors.joining());
    return "SELECT id" + operands + ", " + expression + " AS " + alias + " FROM " + table.name;
  }
}
