package dev.skipline.integration;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.Sets;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Two changes: the first begins, the second commits, and the first commits. The tables must then
 * equal those of a serial order, or the first has failed with a documented error and changed
 * nothing. The seed chooses the rows, an index, and whether a savepoint stages the first change.
 */
final class ConflictPair {
  private static final String COPY_ROWS = "INSERT INTO archive TABLE calls";
  private static final String COPY_FIRST_LOAD =
      "INSERT INTO archive SELECT * FROM calls WHERE id < 100";
  private static final String ERASE_ROWS = "DELETE FROM calls WHERE subscriber = 0 WITH PURGE";
  private static final String DROP_FIRST_LOAD = "ALTER TABLE calls DROP LOAD 'first'";
  private static final String REPLACE_FIRST_LOAD = "SET skipline.replace_load_id = 'first'; ";
  private static final String INSERT_CORRECTION =
      "INSERT INTO calls SELECT day, id, subscriber, amount * 60 FROM calls WHERE id < 100";

  enum Change {
    LOAD("INSERT INTO calls VALUES ('2026-01-01', 50, 0, 1), ('2026-01-02', 51, 1, 1)"),
    COPY(COPY_ROWS),
    DELETE("DELETE FROM calls WHERE subscriber = 1 AND day = '2026-01-02'"),
    ERASE(ERASE_ROWS),
    TRUNCATE("TRUNCATE calls"),
    DROP_LOAD(DROP_FIRST_LOAD),
    REPLACE_LOAD(
        REPLACE_FIRST_LOAD
            + "SET skipline.load_id = 'first'; INSERT INTO calls VALUES ('2026-01-01', 60, 0, 2)"),
    CORRECT_LOAD(REPLACE_FIRST_LOAD + "SET skipline.load_id = 'first'; " + INSERT_CORRECTION),
    OVERWRITE(
        "COPY calls FROM STDIN (FORMAT csv, REPLACE_START '1999-01-01', REPLACE_END '2026-01-04')\n2026-01-01,70,0,3\n"),
    MOVE_BY_TRUNCATE(COPY_ROWS, "TRUNCATE calls"),
    MOVE_BY_DROP_TABLE(COPY_ROWS, "DROP TABLE IF EXISTS calls"),
    MOVE_BY_DELETE(COPY_FIRST_LOAD, "DELETE FROM calls WHERE id < 100"),
    MOVE_BY_DROP_LOAD(COPY_FIRST_LOAD, DROP_FIRST_LOAD),
    RESTORE_DELETED("RESTORE REMOVAL $deleted"),
    RESTORE_EXPIRED("RESTORE REMOVAL $expired"),
    RESTORE_REPLACED("RESTORE REMOVAL $replaced"),
    RESTORE_AND_ERASE("RESTORE REMOVAL $deleted", ERASE_ROWS),
    RENAME("ALTER TABLE calls RENAME TO renamed"),
    SWAP(
        "ALTER TABLE calls RENAME TO renamed; CREATE TABLE calls "
            + ConflictFixture.COLUMNS
            + "; SET skipline.load_id = 'first'; INSERT INTO calls VALUES ('2026-01-01', 80, 0, 4)"),
    COMPACTION(ConflictFixture.COMPACTION);

    final ImmutableList<String> statements;

    Change(String... statements) {
      this.statements = ImmutableList.copyOf(statements);
    }

    /** Whether the manual rules out an error if {@code other} commits during this change. */
    boolean tolerates(Change other) {
      return other == COMPACTION
          || other == COPY
          || (other == LOAD && Set.of(LOAD, COPY, DELETE, ERASE, DROP_LOAD).contains(this));
    }

    /** Whether it must fail rather than remove rows that appeared after its statement. */
    boolean keepsLaterRows() {
      return this == TRUNCATE || this == OVERWRITE;
    }
  }

  /** The tables after two transactions, and the error of the second. */
  private record SerialResult(Map<String, List<String>> tables, @Nullable SQLException error) {}

  private final TestCluster cluster;
  private final Change first;
  private final Change second;
  private final long seed;
  private final Map<Boolean, SerialResult> serialResults = new HashMap<>();

  ConflictPair(TestCluster cluster, Change first, Change second, long seed) {
    this.cluster = cluster;
    this.first = first;
    this.second = second;
    this.seed = seed;
  }

  /** Returns what went wrong, with the second change after each statement of the first. */
  List<String> listViolations() throws Exception {
    List<String> violations = new ArrayList<>();
    for (int count = 1; count <= first.statements.size(); count++) {
      try (ConflictFixture fixture = new ConflictFixture(cluster, seed)) {
        String violation = findViolation(fixture, count);
        if (violation != null) {
          violations.add(
              "%s after statement %d of %s: %s".formatted(second, count, first, violation));
        }
      }
    }
    return violations;
  }

  private void createTables(ConflictFixture fixture) throws Exception {
    fixture.createTables(
        Stream.concat(first.statements.stream(), second.statements.stream()).toList());
  }

  /** Commits {@link #second} after {@code statementCount} statements of {@link #first}. */
  private @Nullable String findViolation(ConflictFixture fixture, int statementCount)
      throws Exception {
    createTables(fixture);
    Set<String> initialRows = first.keepsLaterRows() ? collectRows(fixture.readTables()) : Set.of();
    List<String> beginning = new ArrayList<>(first.statements.subList(0, statementCount));
    beginning.addFirst("BEGIN");
    // The transaction of an overwrite cannot read it.
    if (first != Change.OVERWRITE && (second == Change.COMPACTION || (seed & 1) == 0)) {
      beginning.add("SAVEPOINT staged; SELECT count(*) FROM archive");
    }
    SQLException error = fixture.tryStatements(fixture.firstSession, beginning);
    if (error == null) {
      error = fixture.tryTransaction(fixture.secondSession, second.statements);
    }
    if (error != null) {
      return "a statement without a concurrent commit failed: " + error;
    }
    Map<String, List<String>> secondOnly = fixture.readTables();
    List<String> ending =
        new ArrayList<>(first.statements.subList(statementCount, first.statements.size()));
    ending.add("COMMIT");
    error = fixture.tryStatements(fixture.firstSession, ending);
    Map<String, List<String>> actual = fixture.readTables();
    if (error != null) {
      if (!actual.equals(secondOnly)) {
        return "the tables changed despite " + error;
      }
      return isDocumented(error) ? null : "undocumented " + error.getSQLState() + " " + error;
    }
    if (first.keepsLaterRows()
        && !collectRows(actual)
            .containsAll(Sets.difference(collectRows(secondOnly), initialRows))) {
      return "later rows were removed";
    }
    // The same rows under the same load ID are a resend, which succeeds and changes nothing.
    boolean isResend = first == Change.CORRECT_LOAD && second == first && actual.equals(secondOnly);
    return isResend || matchesSerialOrder(actual, false) || matchesSerialOrder(actual, true)
        ? null
        : "no serial order gives " + actual;
  }

  private boolean isDocumented(SQLException error) throws Exception {
    if (first.tolerates(second)) {
      return false;
    }
    if (error.getSQLState().equals("40001")
        || (error.getSQLState().equals("55000")
            && String.valueOf(error.getMessage()).contains("after this statement began"))) {
      return true;
    }
    SQLException serialError = getSerialResult(true).error;
    return serialError != null && Objects.equals(serialError.getSQLState(), error.getSQLState());
  }

  private boolean matchesSerialOrder(Map<String, List<String>> actual, boolean isReversed)
      throws Exception {
    SerialResult serial = getSerialResult(isReversed);
    return serial.error == null && serial.tables.equals(actual);
  }

  private SerialResult getSerialResult(boolean isReversed) throws Exception {
    SerialResult result = serialResults.get(isReversed);
    if (result == null) {
      List<Change> order =
          Stream.of(isReversed ? second : first, isReversed ? first : second)
              .filter(change -> change != Change.COMPACTION)
              .toList();
      try (ConflictFixture fixture = new ConflictFixture(cluster, seed)) {
        createTables(fixture);
        SQLException error = null;
        for (Change change : order) {
          error =
              error != null
                  ? error
                  : fixture.tryTransaction(fixture.firstSession, change.statements);
        }
        result = new SerialResult(fixture.readTables(), error);
      }
      serialResults.put(isReversed, result);
    }
    return result;
  }

  private static Set<String> collectRows(Map<String, List<String>> tables) {
    Set<String> rows = new HashSet<>();
    tables.values().forEach(rows::addAll);
    return rows;
  }
}
