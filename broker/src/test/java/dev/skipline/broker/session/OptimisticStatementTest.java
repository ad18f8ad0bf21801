package dev.skipline.broker.session;

import static org.assertj.core.api.Assertions.assertThat;

import dev.skipline.core.error.SqlState;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Statements that start on a snapshot whose validation the test decides. */
class OptimisticStatementTest extends SessionFixture {
  private static final String VERSION_SQL = "SELECT count(*), load_version() FROM towers";

  private final CompletableFuture<Boolean> validation = new CompletableFuture<>();

  @BeforeEach
  void enableOptimisticSnapshots() {
    // Loads the classes, so that a scan usually starts before the timeout of its validation.
    runSql(VERSION_SQL);
    database.queries.clear();
    database.validation = validation;
  }

  @Test
  void validStatementRunsOnce() {
    database.queryListener = () -> validation.complete(true);
    assertThat(runSql(VERSION_SQL)).containsExactly("3|2");
    assertThat(database.queries).hasSize(1);
  }

  @Test
  void restartedStatementHasOneRecord() {
    database.queryListener = () -> validation.complete(false);
    runSql("SELECT count(*) FROM calls");
    assertThat(database.queries).hasSizeLessThanOrEqualTo(2);
    assertThat(
            runSql("SELECT state FROM system.queries WHERE query = 'SELECT count(*) FROM calls'"))
        .containsExactly("finished");
  }

  @Test
  void statementRestartsIfValidationNeverEnds() {
    assertThat(runSql(VERSION_SQL)).containsExactly("3|2");
  }

  @Test
  void errorThatRemainsIsReported() {
    assertFails("SELECT missing FROM towers", SqlState.UNDEFINED_COLUMN);
    assertFails("SELECT 1 / (tower - 1) FROM towers", SqlState.DIVISION_BY_ZERO);
  }

  @Test
  void cancelRequestAppliesToRestart() {
    database.queryListener = session::cancelStatement;
    assertFails(VERSION_SQL, SqlState.QUERY_CANCELED);
    assertThat(database.queries).hasSize(1);
  }

  @Test
  void timeoutAppliesToRestart() {
    runSql("SET statement_timeout = 200");
    assertFails("SELECT pg_sleep(60)", SqlState.QUERY_CANCELED);
  }

  @Test
  void volatileFunctionWaitsForValidation() {
    // The subquery runs first, so a discarded attempt would run it twice.
    runSql("SELECT count(*) FROM calls WHERE id < (SELECT count(*) FROM towers) * random()");
    assertThat(database.queries)
        .filteredOn(query -> query.table().schema().name().equals("towers"))
        .hasSize(1);
  }

  @Test
  void repeatableReadFixesNoOptimisticSnapshot() {
    runSql("BEGIN ISOLATION LEVEL REPEATABLE READ");
    runSql(VERSION_SQL);
    assertThat(validation.getNumberOfDependents()).isZero();
    runSql("COMMIT");
  }
}
