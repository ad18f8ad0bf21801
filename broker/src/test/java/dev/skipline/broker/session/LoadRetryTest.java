package dev.skipline.broker.session;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Splitter;
import com.google.common.collect.Lists;
import dev.skipline.core.error.SqlException;
import dev.skipline.core.error.SqlState;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Which COPY statements a session accepts after a load that did not commit. */
class LoadRetryTest extends SessionFixture {
  private static final String REFUSED = "refused";
  private static final int SEQUENCE_LENGTH = 3;
  private static final List<String> STEPS =
      List.of(
          "BEGIN; SAVEPOINT s",
          "ROLLBACK TO s",
          "ROLLBACK",
          "COMMIT",
          "SET load_id = a",
          "SET load_id = b",
          "SET replace_load_id = x",
          "SET LOCAL load_id = b",
          "SET LOCAL load_id = ''",
          "SET LOCAL replace_load_id = ''",
          "COPY 1",
          "COPY invalid");

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SET load_id = a; SET replace_load_id = x; COPY invalid",
        "BEGIN; SAVEPOINT s; SET LOCAL load_id = a; SET replace_load_id = x; COPY 1; ROLLBACK TO s"
      })
  void noStepSequenceAllowsIncompleteRetry(String failure) {
    for (List<String> steps : Lists.cartesianProduct(Collections.nCopies(SEQUENCE_LENGTH, STEPS))) {
      String script = failure + "; " + String.join("; ", steps) + "; COMMIT";
      String outcome = probeCopy(script + "; SET load_id = a");
      if (database.committedLoadIds.contains("a")) {
        assertThat(outcome).as(script).isNotEqualTo(REFUSED);
        continue;
      }
      assertThat(outcome).as(script).isIn(REFUSED, "a|x");
      if (!steps.contains("SET load_id = b")) {
        assertThat(probeCopy(script)).as(script).isIn(REFUSED, "a|x");
      }
      runScript("SET load_id = a; SET replace_load_id = x; COPY 1; COPY 2");
      assertThat(database.committedLoadIds).as(script).endsWith("a", (String) null);
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SET load_id = b; COPY invalid; SET load_id = a",
        "BEGIN; SET load_id = b; COPY 1; ROLLBACK; SET load_id = a",
        "SET load_id = b; SET replace_load_id = ''; COPY 1; SET load_id = a",
        "SET load_id = b; COPY 1; SET replace_load_id = x",
        "RESET load_id; COPY 1; SET load_id = a",
        "BEGIN; SET LOCAL load_id = b; COPY 1; COMMIT",
        "BEGIN; SET LOCAL load_id = ''; COPY 1; COMMIT"
      })
  void refusesIncompleteRetryAfterAnotherLoad(String script) {
    assertThat(probeCopy("SET load_id = a; SET replace_load_id = x; COPY invalid; " + script))
        .isEqualTo(REFUSED);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "COPY 1; SET load_id = a; COPY 2; ROLLBACK",
        "COPY 1; SAVEPOINT s; SET replace_load_id = x; COPY 2; ROLLBACK TO s",
        "COPY 1; SAVEPOINT s; SET replace_load_id = x; COPY 2; ROLLBACK TO s; COMMIT",
        "SET load_id = b; COPY 1; SAVEPOINT s; SET load_id = a; COPY 2; ROLLBACK TO s",
        "SET load_id = b; COPY 1; SAVEPOINT s; SET load_id = a; COPY 2; ROLLBACK TO s; COMMIT",
        "SET load_id = a; COPY 1; SET replace_load_id = x; COPY 2; ROLLBACK; SET load_id = a"
      })
  void refusesIncompleteRetryOfSecondCopyInTransaction(String script) {
    assertThat(probeCopy("BEGIN; " + script)).isEqualTo(REFUSED);
  }

  @Test
  void refusesCopyWhoseHiddenSettingsWereCleared() {
    assertThat(probeCopy("SET load_id = a; BEGIN; SET LOCAL load_id = ''; COPY 1; ROLLBACK"))
        .isEqualTo(REFUSED);
  }

  @Test
  void nextLoadDoesNotInheritReplacementOfSecondCopy() {
    assertThat(
            probeCopy(
                "BEGIN; COPY 1; SET replace_load_id = x; SAVEPOINT s; COPY 2; ROLLBACK TO s; COMMIT; SET load_id = b"))
        .isEqualTo("b|");
  }

  @Test
  void loadContinuesAfterRollbackOfUnresolvedCopy() {
    String script =
        "BEGIN; SET load_id = a; SET replace_load_id = x; COPY 1; SAVEPOINT s; COPY missing FROM STDIN; ROLLBACK TO s";
    assertThat(probeCopy(script)).isEqualTo("a|x");
    assertThat(probeCopy(script + "; COMMIT")).isEqualTo("|");
    assertThat(database.committedLoadIds).containsExactly("a");
  }

  @Test
  void acceptsExplicitlyDifferentLoad() {
    String failure = "SET load_id = a; SET replace_load_id = x; COPY invalid; ";
    assertThat(probeCopy(failure + "SET load_id = b")).isEqualTo("b|");
    assertThat(probeCopy(failure + "SET load_id = b; COPY 1")).isEqualTo("|");
    assertThat(probeCopy(failure + "RESET load_id; COPY invalid")).isEqualTo("|");
    assertThat(probeCopy(failure + "RESET load_id; SET replace_load_id = x")).isEqualTo("|x");
    assertThat(probeCopy(failure + "RESET replace_load_id; SET load_id = a")).isEqualTo("a|");
    assertThat(probeCopy(failure + "SET replace_load_id = y; SET load_id = a")).isEqualTo("a|y");
    assertThat(probeCopy(failure + "RESET ALL; SET load_id = a")).isEqualTo("a|");
    assertThat(
            probeCopy(
                "BEGIN; SET load_id = b; COPY 1; SAVEPOINT s; "
                    + failure
                    + "ROLLBACK TO s; SET load_id = b"))
        .isEqualTo("b|");
  }

  /**
   * Runs {@code script} on a reset session and a new table, and then a COPY that is rolled back.
   * Returns that COPY's load ID and replaced ID, or {@link #REFUSED}.
   */
  private String probeCopy(String script) {
    database.dropTables();
    runSql("RESET ALL; CREATE TABLE t (n int)");
    database.committedLoadIds.clear();
    runScript(script);
    try {
      return runSql(
              "BEGIN; COPY t FROM STDIN; SELECT current_setting('skipline.load_id'), current_setting('skipline.replace_load_id')")
          .getFirst();
    } catch (SqlException failure) {
      assertThat(failure.getState())
          .as(script)
          .isEqualTo(SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE);
      return REFUSED;
    } finally {
      runSql("ROLLBACK");
    }
  }

  /**
   * Sends each statement as a request. Settings lack the prefix {@code skipline.}, and {@code COPY
   * value} loads that value.
   */
  private void runScript(String script) {
    for (String statement : Splitter.on("; ").split(script)) {
      try {
        if (statement.matches("COPY \\w+")) {
          runSql("COPY t FROM STDIN", statement.substring("COPY ".length()));
        } else {
          runSql(statement.replaceFirst("\\w*load_id", "skipline.$0"));
        }
      } catch (SqlException failure) {
        assertThat(failure.getState())
            .as(statement)
            .isNotIn(SqlState.SYNTAX_ERROR, SqlState.UNDEFINED_OBJECT, SqlState.INTERNAL_ERROR);
      }
    }
  }
}
