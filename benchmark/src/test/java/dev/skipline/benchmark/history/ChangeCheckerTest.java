package dev.skipline.benchmark.history;

import static org.assertj.core.api.Assertions.assertThat;

import dev.skipline.benchmark.history.EventTable.Row;
import dev.skipline.benchmark.history.HistoryEntry.Change;
import dev.skipline.benchmark.history.HistoryEntry.Digest;
import dev.skipline.benchmark.history.HistoryEntry.Read;
import dev.skipline.benchmark.history.HistoryEntry.Target;
import dev.skipline.benchmark.history.RowChange.Contents;
import dev.skipline.benchmark.history.RowChange.Kind;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Plants errors around a change that runs from time 400 to 500 and begins version 4. */
class ChangeCheckerTest {
  private static final EventTable EVENTS = EventTable.create("events", 1, 5000);
  private static final EventTable TABLE = EVENTS.toChangedTable();
  private static final EventQuery ALL = EventQuery.ofRetainedRows(TABLE);
  private static final EventQuery FIRST_DAY =
      ALL.withRange(TABLE.startSecond(), TABLE.startSecond() + EventTable.DAY_SECONDS);

  private final List<HistoryEntry> entries = new ArrayList<>();
  private Contents contents = Contents.EMPTY;
  private Target target = Target.CHANGED;
  private List<Row> oldRows = List.of();
  private List<Row> newRows = List.of();
  @TempDir Path directory;

  @BeforeEach
  void recordCorrectHistory() {
    addChange(100, 110, new RowChange(Kind.COPY, 1, ALL));
    addChange(200, 210, new RowChange(Kind.CREATE_TABLE_AS, 0, ALL));
    addChange(300, 310, new RowChange(Kind.COPY, 2, ALL));
  }

  @ParameterizedTest
  @EnumSource
  void acceptsEitherStateDuringAChange(Kind kind) throws IOException {
    addTestedChange(kind, 500);
    addRead(320, 3, oldRows);
    addRead(410, 3, oldRows);
    addRead(420, 4, newRows);
    addRead(510, 4, newRows);
    addRead(520, 9, newRows);
    assertThat(findViolations()).isEmpty();
  }

  @ParameterizedTest
  @EnumSource
  void detectsLostChange(Kind kind) throws IOException {
    addTestedChange(kind, 500);
    addRead(510, 4, oldRows);
    assertViolation("P1/P2");
  }

  @ParameterizedTest
  @EnumSource
  void detectsChangeBeforeItWasSent(Kind kind) throws IOException {
    addTestedChange(kind, 500);
    addRead(320, 4, newRows);
    assertViolation("P1/P2");
  }

  /** One row of the old state remains, or one row of the new state is missing. */
  @ParameterizedTest
  @EnumSource
  void detectsPartialChange(Kind kind) throws IOException {
    addTestedChange(kind, 500);
    List<Row> remaining = oldRows.stream().filter(row -> !newRows.contains(row)).limit(1).toList();
    addRead(
        410,
        4,
        remaining.isEmpty()
            ? newRows.subList(1, newRows.size())
            : Stream.concat(newRows.stream(), remaining.stream()).toList());
    assertViolation("P1/P2");
  }

  @ParameterizedTest
  @EnumSource(names = {"COPY", "INSERT", "OVERWRITE", "CREATE_TABLE_AS", "INSERT_SELECT"})
  void detectsRetryThatAddsRows(Kind kind) throws IOException {
    addTestedChange(kind, 500);
    addRead(510, 4, Stream.concat(newRows.stream(), Stream.of(newRows.getLast())).toList());
    assertViolation("P1/P2");
  }

  @ParameterizedTest
  @EnumSource
  void detectsTwoStatesInOneVersion(Kind kind) throws IOException {
    addTestedChange(kind, 500);
    addRead(410, 4, oldRows);
    addRead(420, 4, newRows);
    assertViolation("P2");
  }

  @ParameterizedTest
  @EnumSource
  void detectsUnacknowledgedChangeThatIsUndone(Kind kind) throws IOException {
    addTestedChange(kind, HistoryEntry.NEVER);
    addRead(410, 4, newRows);
    addRead(420, 5, oldRows);
    assertViolation("P2");
  }

  @Test
  void acceptsChangeWithoutEffectWithinAVersion() throws IOException {
    addTestedChange(Kind.TRUNCATE, 500);
    addChange(600, 610, new RowChange(Kind.TRUNCATE, 0, ALL));
    addRead(510, 4, newRows);
    addRead(620, 4, newRows);
    assertThat(findViolations()).isEmpty();
  }

  /** The backup has version 3, and is read after the source has served version 4. */
  @Test
  void detectsRestoredRowsOfAnotherVersion() throws IOException {
    addTestedChange(Kind.OVERWRITE, 500);
    addRead(320, 3, oldRows);
    addRead(510, 4, newRows);
    addRead(330, 600, Read.RESTORED_BROKER, 3, oldRows);
    assertThat(findViolations()).isEmpty();
    addRead(330, 600, Read.RESTORED_BROKER, 3, newRows);
    assertViolation("P2");
  }

  @Test
  void detectsBackupWithoutAnEarlierChange() throws IOException {
    addTestedChange(Kind.INSERT, 500);
    addRead(510, 600, Read.RESTORED_BROKER, 3, oldRows);
    assertViolation("P1/P2");
  }

  private void addTestedChange(Kind kind, long acknowledgedMicros) {
    boolean isCopy = kind == Kind.CREATE_TABLE_AS;
    target = isCopy ? Target.COPY : Target.CHANGED;
    oldRows = isCopy ? contents.copiedRows() : contents.rows();
    addChange(400, acknowledgedMicros, new RowChange(kind, 3, FIRST_DAY));
    newRows = isCopy ? contents.copiedRows() : contents.rows();
  }

  private void addChange(long startMicros, long acknowledgedMicros, RowChange change) {
    entries.add(new Change(startMicros, acknowledgedMicros, change));
    contents = change.applyTo(contents, TABLE);
  }

  private void addRead(long startMicros, long version, List<Row> rows) {
    addRead(startMicros, startMicros + 5, 0, version, rows);
  }

  private void addRead(long startMicros, long endMicros, int broker, long version, List<Row> rows) {
    EventQuery query =
        new EventQuery(
            ALL.fromSecond(), ALL.toSecond(), ALL.selection(), 0, EventQuery.Shape.TOTALS);
    Digest result = Digest.of(query, query.evaluateQuery(Stream.of(LoadRows.of(rows))));
    entries.add(new Read(startMicros, endMicros, broker, "", target, query, version, result));
  }

  private void assertViolation(String guarantee) throws IOException {
    assertThat(findViolations()).singleElement().asString().startsWith(guarantee + ":");
  }

  private List<String> findViolations() throws IOException {
    return HistoryCheckerTest.findViolations(directory, EVENTS, entries);
  }
}
