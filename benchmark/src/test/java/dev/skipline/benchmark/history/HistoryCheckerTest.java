package dev.skipline.benchmark.history;

import static org.assertj.core.api.Assertions.assertThat;

import dev.skipline.benchmark.history.EventTable.Row;
import dev.skipline.benchmark.history.HistoryEntry.Digest;
import dev.skipline.benchmark.history.HistoryEntry.Read;
import dev.skipline.benchmark.history.HistoryEntry.Write;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/** Appends planted faults to a correct history in which version N holds loads 1 to N. */
class HistoryCheckerTest {
  private static final EventTable TABLE = EventTable.create("events", 1, 5000);
  private static final EventQuery BY_LOAD = EventQuery.ofRetainedRows(TABLE);
  private static final EventQuery EXPIRED = EventQuery.ofExpiredRows(TABLE);
  private static final EventQuery EXPORT = createQuery(EventQuery.Shape.ALL_ROWS);

  private final List<HistoryEntry> entries = new ArrayList<>();
  @TempDir Path directory;

  @BeforeEach
  void recordCorrectHistory() {
    SplittableRandom random = new SplittableRandom(1);
    for (int load = 1; load <= 3; load++) {
      entries.add(new Write(100L * load, 100L * load + 10, load, null));
      for (int index = 0; index < 20; index++) {
        addRead(
            100L * load + 20 + index,
            load,
            EventQuery.sampleQuery(TABLE, load, random),
            generateRows(IntStream.rangeClosed(1, load).toArray()));
      }
    }
  }

  @Test
  void acceptsEitherOrderOfConcurrentWrites() throws IOException {
    entries.add(new Write(400, 500, 4, null));
    entries.add(new Write(410, 510, 5, 1));
    entries.add(new Write(600, HistoryEntry.NEVER, null, 2));
    addRead(420, 3, BY_LOAD, generateRows(1, 2, 3));
    addRead(430, 4, EXPORT, generateRows(2, 3, 5));
    addRead(440, 5, BY_LOAD, generateRows(2, 3, 4, 5));
    addRead(700, 5, BY_LOAD, generateRows(2, 3, 4, 5));
    addRead(800, 6, BY_LOAD, generateRows(3, 4, 5));
    assertThat(findViolations()).isEmpty();
  }

  @Test
  void detectsVersionOlderThanOneSeen() throws IOException {
    entries.add(new Write(400, 500, 4, null));
    addRead(410, 4, BY_LOAD, generateRows(1, 2, 3, 4));
    addRead(420, 3, BY_LOAD, generateRows(1, 2, 3));
    assertViolation("P3");
  }

  @Test
  void detectsStaleVersionAfterAcknowledgement() throws IOException {
    entries.add(new Write(400, 410, 4, null));
    addRead(420, 3, BY_LOAD, generateRows(1, 2, 3));
    assertViolation("P1");
  }

  @Test
  void detectsDroppedChunk() throws IOException {
    List<Row> rows = generateRows(1, 2, 3);
    addRead(400, 3, EXPORT, rows.subList(64, rows.size()));
    assertViolation("P1/P2");
  }

  @Test
  void detectsDuplicatedChunk() throws IOException {
    List<Row> rows = generateRows(1, 2, 3);
    addRead(400, 3, BY_LOAD, Stream.concat(rows.stream(), rows.stream().limit(64)).toList());
    assertViolation("P1/P2");
  }

  @Test
  void detectsChunkReadInPlaceOfAnother() throws IOException {
    List<Row> rows = generateRows(1, 2, 3);
    addRead(
        400,
        3,
        EXPORT,
        Stream.concat(rows.stream().skip(64), rows.stream().skip(64).limit(64)).toList());
    assertViolation("P1/P2");
  }

  @Test
  void detectsHalfVisibleLoad() throws IOException {
    entries.add(new Write(400, 500, 4, null));
    addRead(410, 4, EXPORT, generateRows(4, 1, 2, 3).stream().skip(100).toList());
    assertViolation("P1/P2");
  }

  @Test
  void detectsHalfVisibleReplacement() throws IOException {
    entries.add(new Write(400, 500, 4, 1));
    addRead(410, 4, EXPORT, generateRows(1, 2, 3, 4));
    assertViolation("P1/P2");
  }

  @Test
  void detectsLostLoad() throws IOException {
    entries.add(new Write(400, 410, 4, null));
    entries.add(new Write(420, 430, 5, null));
    addRead(440, 4, BY_LOAD, generateRows(1, 2, 3, 5));
    assertViolation("P1/P2");
  }

  @Test
  void detectsUnacknowledgedLoadThatDisappears() throws IOException {
    entries.add(new Write(400, HistoryEntry.NEVER, 4, null));
    addRead(410, 4, BY_LOAD, generateRows(1, 2, 3, 4));
    addRead(420, 5, BY_LOAD, generateRows(1, 2, 3));
    assertViolation("P1/P2");
  }

  @Test
  void detectsVisibleAbandonedLoad() throws IOException {
    addRead(400, 4, BY_LOAD, generateRows(1, 2, 3, 4));
    assertViolation("P1/P2");
  }

  @Test
  void detectsWronglyEmptyResult() throws IOException {
    addRead(400, 3, EXPORT, List.of());
    assertViolation("P1/P2");
  }

  @Test
  void detectsPartlyExpiredRows() throws IOException {
    addRead(400, 4, EXPIRED, generateRows(3).stream().skip(5).toList());
    assertViolation("P2");
  }

  @Test
  void detectsFailureOnlyWhereAvailabilityIsRequired() throws IOException {
    entries.add(
        new HistoryEntry.Episode(400, 450, 460, "kill_all", List.of("kill"), false, List.of()));
    entries.add(new HistoryEntry.FailedRead(410, 420, 0, "", BY_LOAD, "08006"));
    assertThat(findViolations()).isEmpty();
    entries.add(
        new HistoryEntry.Episode(500, 550, 560, "kill_leader", List.of("kill"), true, List.of(1)));
    entries.add(new HistoryEntry.FailedRead(510, 520, 1, "", BY_LOAD, "08006"));
    assertThat(findViolations()).isEmpty();
    entries.add(new HistoryEntry.FailedRead(510, 520, 0, "", BY_LOAD, "58000"));
    assertViolation("availability");
  }

  @Test
  void detectsExpiredRowsThatReturn() throws IOException {
    addRead(400, 4, BY_LOAD, generateRows(1, 2, 3));
    entries.add(new Write(410, 420, 6, null));
    addRead(430, 5, EXPIRED, generateRows(6));
    assertThat(findViolations()).isEmpty();
    addRead(440, 6, EXPIRED, generateRows(3, 6));
    assertViolation("P2");
  }

  @Test
  void detectsRetentionOfRowsWithinTheLimit() throws IOException {
    entries.add(new Write(400, 410, -4, null));
    addRead(420, 4, BY_LOAD, generateRows(1, 2, 3, -4));
    assertThat(findViolations()).isEmpty();
    addRead(430, 5, BY_LOAD, generateRows(1, 2, 3));
    assertViolation("P1/P2");
  }

  @Test
  void detectsRetryThatAddsRows() throws IOException {
    addRead(400, 4, BY_LOAD, generateRows(1, 2, 3, 3));
    assertViolation("P1/P2");
  }

  @Test
  void detectsRemovedLoadThatReturns() throws IOException {
    entries.add(new Write(400, 410, null, 2));
    addRead(420, 4, BY_LOAD, generateRows(1, 3));
    addRead(430, 5, BY_LOAD, generateRows(1, 2, 3));
    assertViolation("P1/P2");
  }

  /** An index, a rollup or a cache entry lacks the load that a full scan of its version has. */
  @ParameterizedTest
  @EnumSource
  void detectsAnswerFromAnOlderVersion(EventQuery.Shape shape) throws IOException {
    entries.add(new Write(400, 500, 7, null));
    addRead(410, 4, BY_LOAD, generateRows(1, 2, 3, 7));
    addRead(420, 4, createQuery(shape), generateRows(1, 2, 3));
    assertViolation("P1/P2");
  }

  @ParameterizedTest
  @EnumSource(names = {"TOP_DEVICES", "SAMPLED_DEVICES", "SAMPLED_REMAINDERS", "DISTINCT_DEVICES"})
  void detectsLostMergePartition(EventQuery.Shape shape) throws IOException {
    entries.add(new Write(400, 410, -1, null));
    List<Row> rows = generateRows(1, 2, 3, -1);
    addRead(420, 4, createQuery(shape), rows);
    assertThat(findViolations()).isEmpty();
    addRead(
        430, 4, createQuery(shape), rows.stream().filter(row -> row.device() % 2 == 0).toList());
    assertViolation("P1/P2");
  }

  @ParameterizedTest
  @CsvSource({
    "true,,load IDs",
    "false,23505 used,load IDs",
    "false,XX000 bug,errors",
    "true,42704 unknown,errors"
  })
  void detectsWrongOutcomeOfAWrite(boolean requiresRefusal, String error, String guarantee)
      throws IOException {
    entries.add(new HistoryEntry.Attempt(400, 410, 0, "repeat 1", true, "23505 removed"));
    entries.add(new HistoryEntry.Attempt(400, 410, 0, "repeat 1", requiresRefusal, "58000 down"));
    assertThat(findViolations()).isEmpty();
    entries.add(new HistoryEntry.Attempt(420, 430, 0, "repeat 1", requiresRefusal, error));
    assertViolation(guarantee);
  }

  @ParameterizedTest
  @CsvSource({
    "90000010,0,08006",
    "510,1,08P01",
    "510,1,53100",
    "40000000,1,58000",
    "40000000,1,40003"
  })
  void detectsWriteErrorThatNoFaultExplains(long startMicros, int broker, String error)
      throws IOException {
    entries.add(
        new HistoryEntry.Episode(500, 550, 560, "kill_broker", List.of("kill"), true, List.of(1)));
    entries.add(
        new HistoryEntry.Episode(
            90_000_000,
            90_000_050,
            90_000_060,
            "fill",
            List.of("fill disk of storage-1"),
            true,
            List.of()));
    entries.add(new HistoryEntry.Attempt(400, 410, 0, "load 4", false, "40001"));
    entries.add(new HistoryEntry.Attempt(490, 520, 0, "load 4", false, "08006"));
    entries.add(new HistoryEntry.Attempt(90_000_010, 90_000_020, 0, "load 4", false, "53100"));
    assertThat(findViolations()).isEmpty();
    entries.add(
        new HistoryEntry.Attempt(startMicros, startMicros + 10, broker, "load 4", false, error));
    assertViolation("errors");
  }

  @ParameterizedTest
  @CsvSource({"XX000 bug", "40001 conflict", "08P01 bad message"})
  void detectsInternalErrorOfAQuery(String error) throws IOException {
    entries.add(new HistoryEntry.FailedRead(410, 420, 0, "", BY_LOAD, error));
    assertViolation("errors");
  }

  @Test
  void detectsUnusedFeature() {
    Map<Feature, Long> counts =
        Stream.of(Feature.values())
            .collect(
                Collectors.toMap(
                    feature -> feature, feature -> feature == Feature.HEDGED_QUERIES ? 0L : 1L));
    entries.add(new HistoryEntry.Activity(400, counts));
    assertThat(new HistoryChecker(entries).listUnusedFeatures())
        .containsExactly(Feature.HEDGED_QUERIES, Feature.RESTORED_BACKUP_QUERIES);
  }

  private void addRead(long startMicros, long version, EventQuery query, List<Row> rows) {
    Digest result = Digest.of(query, query.evaluateQuery(Stream.of(LoadRows.of(rows))));
    entries.add(
        new Read(
            startMicros,
            startMicros + 5,
            0,
            "",
            HistoryEntry.Target.EVENTS,
            query,
            result.rowCount() == 0 ? null : version,
            result));
  }

  private static EventQuery createQuery(EventQuery.Shape shape) {
    return new EventQuery(
        BY_LOAD.fromSecond(), BY_LOAD.toSecond(), EventQuery.Selection.ALL, 0, shape);
  }

  private static List<Row> generateRows(int... loads) {
    return IntStream.of(loads).mapToObj(TABLE::generateRows).flatMap(List::stream).toList();
  }

  private void assertViolation(String guarantee) throws IOException {
    assertThat(findViolations())
        .isNotEmpty()
        .allMatch(violation -> violation.startsWith(guarantee));
  }

  private List<String> findViolations() throws IOException {
    return findViolations(directory, TABLE, entries);
  }

  /** Checks {@code entries} after a round trip through a file in {@code directory}. */
  static List<String> findViolations(Path directory, EventTable table, List<HistoryEntry> entries)
      throws IOException {
    Path file = directory.resolve("history.jsonl");
    try (HistoryFile history = new HistoryFile(file, table)) {
      for (HistoryEntry entry : entries) {
        history.appendEntry(entry);
      }
    }
    return new HistoryChecker(HistoryFile.readEntries(file)).findViolations();
  }
}
