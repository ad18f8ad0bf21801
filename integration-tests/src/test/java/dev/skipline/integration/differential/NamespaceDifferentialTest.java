package dev.skipline.integration.differential;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Splitter;
import dev.skipline.integration.differential.DifferentialSession.Mode;
import java.util.EnumSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** Compares schemas, views, comments and ALTER TABLE with PostgreSQL. */
class NamespaceDifferentialTest extends DifferentialTestBase {
  private static final int STEP_COUNT = 130;

  /** Each line is a statement, which must end alike, or a query, which must give the same rows. */
  @Test
  void scriptedStatementsMatch() throws Exception {
    try (DifferentialSession session = openSession()) {
      for (String sql : ExpressionGenerator.readResourceLines("namespaces.sql", "--")) {
        if (sql.startsWith("SET ")) {
          session.executeOnPostgres(sql);
          session.executeInEveryMode(sql);
        } else if (sql.startsWith("COPY ")) {
          List<String> parts = Splitter.on(' ').limit(3).splitToList(sql);
          session.loadQueryResult(parts.get(1), parts.get(2));
        } else if (sql.startsWith("SELECT ") || sql.startsWith("TABLE ")) {
          session.compareOutcomes(sql, Mode.values());
        } else if (session.compareStatement(sql)) {
          ChangingSchemas.checkViewDefinitions(session);
        }
      }
    }
  }

  @Test
  void queriesMatchAfterEveryRandomChange() throws Exception {
    Set<ChangingSchemas.Change> appliedChanges = EnumSet.noneOf(ChangingSchemas.Change.class);
    for (int index = 0; index < SCALE; index++) {
      try (DifferentialSession session = openSession()) {
        ChangingSchemas schemas = new ChangingSchemas(session, new RandomSource(SEED, index));
        for (int step = 0; step < STEP_COUNT; step++) {
          Optional<ChangingSchemas.Change> change = schemas.applyRandomChange();
          if (change.isPresent()) {
            appliedChanges.add(change.get());
            schemas.compareContents();
          }
        }
        session.executeOnBoth("DROP SCHEMA raw, mart CASCADE");
      }
    }
    assertThat(appliedChanges).containsExactly(ChangingSchemas.Change.values());
  }
}
