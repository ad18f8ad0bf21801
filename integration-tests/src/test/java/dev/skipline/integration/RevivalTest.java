package dev.skipline.integration;

import static com.google.common.base.Preconditions.checkState;
import static org.assertj.core.api.Assertions.assertThat;

import dev.skipline.cli.admin.BackupCommand;
import dev.skipline.cli.load.LoadCommand;
import java.io.IOException;
import java.io.StringReader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.assertj.core.api.SoftAssertions;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.postgresql.PGConnection;

/**
 * Repeats and replaces a load on every route, after every kind of removal and a change of columns.
 * No retry or replacement revives or doubles a row, a success has all its rows, and the deliberate
 * reloads work.
 */
class RevivalTest {
  private static final long SEED = Long.getLong("revival.seed", 1);
  private static final String SUCCESS = "00000";
  private static final Pattern SQL_STATE = Pattern.compile("SQLSTATE (\\w{5})");

  // Every retention in the test is days away from these dates.
  @SuppressWarnings("TimeInStaticInitializer")
  private static final LocalDate TODAY = LocalDate.now(ZoneOffset.UTC);

  private static final LocalDate OLD_DAY = TODAY.minusDays(30);

  /** Has the row that is deleted. */
  private static final Input FIRST = new Input(0, OLD_DAY, "first");

  private static final Input SECOND = new Input(10, TODAY, "second");
  private static final Input CORRECTED = new Input(10, TODAY, "corrected");
  private static final List<Input> ORIGINAL = List.of(FIRST, SECOND);
  private static final List<Input> OTHER =
      List.of(new Input(20, OLD_DAY, "other"), new Input(30, TODAY, "other"));

  private static TestCluster cluster;
  private static int tableCount;

  @TempDir Path directory;

  enum Route {
    COMMAND,
    COPY,
    INSERT,
    /** An INSERT whose rows stay on the storage nodes. */
    QUERY
  }

  private enum Step {
    DELETE,
    ERASE,
    DROP,
    TRUNCATE,
    REPLACE,
    OVERWRITE,
    EXPIRE
  }

  /** Ten rows of one day. */
  private record Input(int firstId, LocalDate day, String note) {
    Stream<String> formatRows(String format) {
      return IntStream.range(firstId, firstId + 10).mapToObj(id -> format.formatted(id, day, note));
    }

    String formatCsv() {
      return formatRows("%d,%s,%s\n").collect(Collectors.joining("", "id,day,note\n", ""));
    }
  }

  private record Request(
      Route route,
      List<Input> inputs,
      @Nullable String loadId,
      @Nullable String replacedId,
      boolean isOverwrite) {
    static Request of(Route route, List<Input> inputs, @Nullable String loadId) {
      return new Request(route, inputs, loadId, null, false);
    }

    List<String> listRows() {
      return inputs.stream().flatMap(input -> input.formatRows("%d|%s|%s")).toList();
    }
  }

  private record Scenario(String table, Route route, List<Step> steps, String columnChange) {
    boolean hasStep(Step... kinds) {
      return Stream.of(kinds).anyMatch(steps::contains);
    }
  }

  @BeforeAll
  static void startCluster() throws Exception {
    cluster = TestCluster.startWithSingleMember(3, 1);
    cluster.executeSql("CREATE TABLE staging (id int, day date, note text)");
    for (Input input : List.of(FIRST, SECOND, CORRECTED, OTHER.getFirst(), OTHER.getLast())) {
      cluster.copyCsv("staging", input.formatRows("%d,%s,%s\n").collect(Collectors.joining()));
    }
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  @Test
  void noRetryOrReplacementRevivesRows() throws Exception {
    Random random = new Random(SEED);
    List<List<Step>> histories =
        List.of(
            List.of(),
            List.of(Step.DELETE),
            List.of(Step.ERASE),
            List.of(Step.DROP),
            List.of(Step.TRUNCATE),
            List.of(Step.REPLACE),
            List.of(Step.OVERWRITE),
            List.of(Step.EXPIRE),
            List.of(Step.DELETE, Step.DROP),
            List.of(Step.DELETE, Step.REPLACE),
            List.of(Step.DROP, Step.ERASE),
            List.of(Step.REPLACE, Step.ERASE),
            List.of(Step.OVERWRITE, Step.ERASE),
            List.of(Step.EXPIRE, Step.ERASE));
    List<String> columnChanges =
        new ArrayList<>(
            List.of(
                "ADD added text",
                "DROP spare",
                "DROP spare, ADD spare text",
                "ALTER id TYPE bigint"));
    List<Scenario> scenarios = new ArrayList<>();
    for (List<Step> steps : histories) {
      Collections.shuffle(columnChanges, random);
      for (Route route : Route.values()) {
        Scenario scenario =
            new Scenario(
                createTable(),
                route,
                steps,
                columnChanges.get(scenarios.size() % columnChanges.size()));
        assertThat(sendLoad(scenario.table, Request.of(route, ORIGINAL, "a"))).isEqualTo(SUCCESS);
        // Retention runs in the background, while other scenarios are checked.
        if (scenario.hasStep(Step.EXPIRE)) {
          setRetention(scenario.table, 10);
        }
        scenarios.add(scenario);
      }
    }
    SoftAssertions softly = new SoftAssertions();
    for (Scenario scenario : scenarios) {
      for (Step step : scenario.steps) {
        runStep(scenario, step);
      }
      cluster.executeSql("ALTER TABLE " + scenario.table + " " + scenario.columnChange);
      checkRetries(scenario, softly);
      if (scenario.hasStep(Step.DELETE, Step.ERASE)) {
        checkReplacements(scenario, random, softly);
      }
      checkDeliberateLoads(scenario, softly);
    }
    softly.assertAll();
  }

  private void runStep(Scenario scenario, Step step) throws Exception {
    String table = scenario.table;
    switch (step) {
      case DELETE -> cluster.executeSql("DELETE FROM " + table + " WHERE id = 7");
      case ERASE -> cluster.executeSql("DELETE FROM " + table + " WHERE id = 7 WITH PURGE");
      case DROP -> cluster.executeSql("ALTER TABLE " + table + " DROP LOAD 'a'");
      case TRUNCATE -> cluster.executeSql("TRUNCATE " + table);
      case REPLACE ->
          assertThat(sendLoad(table, new Request(Route.COPY, OTHER, "a", "a", false)))
              .isEqualTo(SUCCESS);
      case OVERWRITE ->
          assertThat(sendLoad(table, new Request(Route.COPY, OTHER, "overwrite", null, true)))
              .isEqualTo(SUCCESS);
      case EXPIRE -> {
        cluster.waitUntilResult("SELECT count(*) FROM " + table, "10");
        setRetention(table, 400);
      }
    }
  }

  /** Sends the original request again, and its files without an ID. */
  private void checkRetries(Scenario scenario, SoftAssertions softly) throws Exception {
    List<String> before = listRows(scenario.table);
    if (scenario.route == Route.COMMAND || scenario.route == Route.COPY) {
      Request rerun = Request.of(Route.COMMAND, ORIGINAL, null);
      // A file whose load is gone may be read with other options, unless rows were deleted.
      if (scenario.route == Route.COMMAND
          || scenario.hasStep(Step.DELETE, Step.ERASE)
          || !scenario.hasStep(Step.DROP, Step.TRUNCATE, Step.REPLACE)) {
        boolean isSkipped = scenario.route == Route.COMMAND && scenario.steps.isEmpty();
        checkLoad(scenario, rerun, before, softly, isSkipped ? SUCCESS : "23505");
      }
    }
    Request retry = Request.of(scenario.route, ORIGINAL, "a");
    if (scenario.route == Route.QUERY || scenario.hasStep(Step.DROP, Step.TRUNCATE, Step.REPLACE)) {
      checkLoad(scenario, retry, before, softly, "23505");
    } else if (!scenario.hasStep(Step.EXPIRE)) {
      checkLoad(scenario, retry, before, softly, SUCCESS);
    } else if (scenario.hasStep(Step.ERASE)) {
      checkLoad(scenario, retry, before, softly, "55000");
    } else {
      checkLoad(scenario, retry, retry.listRows(), softly, SUCCESS);
    }
  }

  /** Sends the input with the deleted row in every way that replaces something. */
  private void checkReplacements(Scenario scenario, Random random, SoftAssertions softly)
      throws Exception {
    List<String> before = listRows(scenario.table);
    boolean isFile = scenario.route == Route.COMMAND || scenario.route == Route.COPY;
    List<Request> requests = new ArrayList<>();
    if (isFile) {
      for (Route route : List.of(Route.COMMAND, Route.COPY)) {
        List<Input> inputs = List.of(FIRST, CORRECTED);
        requests.add(new Request(route, inputs, "a", "a", false));
        requests.add(new Request(route, inputs, null, null, true));
        requests.add(new Request(route, random.nextBoolean() ? ORIGINAL : inputs, "c", null, true));
        if (scenario.hasStep(Step.DROP)) {
          requests.add(Request.of(route, inputs, "a"));
        } else {
          requests.add(new Request(route, ORIGINAL, "b", "a", false));
        }
      }
    } else if (scenario.route == Route.INSERT || !scenario.hasStep(Step.REPLACE)) {
      requests.add(new Request(Route.INSERT, ORIGINAL.reversed(), "a", "a", false));
      if (!scenario.hasStep(Step.DROP)) {
        requests.add(new Request(Route.INSERT, ORIGINAL, "b", "a", false));
      }
    }
    requests.add(new Request(Route.QUERY, ORIGINAL, "a", "a", false));
    Collections.shuffle(requests, random);
    for (Request request : requests) {
      checkLoad(scenario, request, before, softly, "55000", "23505");
    }
  }

  private void checkDeliberateLoads(Scenario scenario, SoftAssertions softly) throws Exception {
    List<Input> fresh = List.of(new Input(40, OLD_DAY, "fresh"), new Input(50, TODAY, "fresh"));
    Route fileRoute = scenario.route == Route.COMMAND ? Route.COPY : Route.COMMAND;
    Request overwrite =
        new Request(
            fileRoute,
            scenario.hasStep(Step.DELETE, Step.ERASE) ? fresh : ORIGINAL,
            "d",
            null,
            true);
    checkLoad(scenario, overwrite, overwrite.listRows(), softly, SUCCESS);
    cluster.executeSql("TRUNCATE " + scenario.table);
    Request reload = Request.of(scenario.route, ORIGINAL, "e");
    checkLoad(scenario, reload, reload.listRows(), softly, SUCCESS);
    Request correction = new Request(scenario.route, List.of(FIRST, CORRECTED), "f", "e", false);
    checkLoad(scenario, correction, correction.listRows(), softly, SUCCESS);
  }

  private void checkLoad(
      Scenario scenario,
      Request request,
      List<String> expectedRows,
      SoftAssertions softly,
      String... expectedStates)
      throws Exception {
    String description = "seed %d, %s, %s".formatted(SEED, scenario, request);
    softly
        .assertThat(sendLoad(scenario.table, request))
        .as(description)
        .isIn(List.of(expectedStates));
    softly.assertThat(listRows(scenario.table)).as(description).isEqualTo(expectedRows);
  }

  @Test
  void perFileRerunDoesNotSkipAFileWithDeletedRows() throws Exception {
    String table = createTable();
    Path file = writeFile(FIRST);
    runCommand(table, "--per-file", file.toString()).assertSuccess();
    cluster.executeSql("DELETE FROM " + table + " WHERE id = 7");
    CommandResult rerun = runCommand(table, "--per-file", file.toString());
    assertThat(rerun.exitStatus()).isEqualTo(1);
    assertThat(rerun.errors()).contains("DELETE removed rows");
    assertThat(listRows(table)).hasSize(9);
  }

  @Test
  void retryNamingAReplacedColumnRevivesNoDroppedLoad() throws Exception {
    for (Route route : List.of(Route.COPY, Route.INSERT)) {
      String table = createTable();
      assertThat(sendLoad(table, Request.of(route, ORIGINAL, "a"))).isEqualTo(SUCCESS);
      cluster.executeSql("ALTER TABLE " + table + " DROP LOAD 'a'");
      cluster.executeSql("ALTER TABLE " + table + " DROP note, ADD note text");
      assertThat(sendLoad(table, Request.of(route, ORIGINAL, "a"))).isEqualTo("23505");
      assertThat(sendLoad(table, Request.of(route, OTHER, "a"))).isEqualTo(SUCCESS);
    }
  }

  @Test
  void restoredRowDoesNotMakeAnExpiredDayComplete() throws Exception {
    String table = createTable();
    Request request = Request.of(Route.COPY, ORIGINAL, "a");
    assertThat(sendLoad(table, request)).isEqualTo(SUCCESS);
    cluster.executeSql("DELETE FROM " + table + " WHERE id = 7");
    expireOldDay(table);
    cluster.executeSql("PURGE REMOVAL " + findRemovalId(table, "retention"));
    cluster.executeSql("RESTORE REMOVAL " + findRemovalId(table, "delete"));
    assertThat(listIncompleteLoads(table)).containsExactly("a");
    assertThat(sendLoad(table, request)).isEqualTo(SUCCESS);
    assertThat(listRows(table)).isEqualTo(request.listRows());
    assertThat(listIncompleteLoads(table)).isEmpty();
  }

  @Test
  void resendOmitsARangeThatWasOverwrittenWhileItsLoadWasDropped() throws Exception {
    String table = createTable();
    Request request = Request.of(Route.COPY, ORIGINAL, "a");
    assertThat(sendLoad(table, request)).isEqualTo(SUCCESS);
    expireOldDay(table);
    cluster.executeSql("ALTER TABLE " + table + " DROP LOAD 'a'");
    Input corrected = new Input(0, OLD_DAY, "corrected");
    runCommand(
            table,
            "--replace-range",
            OLD_DAY.toString(),
            OLD_DAY.plusDays(1).toString(),
            writeFile(corrected).toString())
        .assertSuccess();
    cluster.executeSql("RESTORE REMOVAL " + findRemovalId(table, "drop_load"));
    assertThat(sendLoad(table, request)).isEqualTo("55000");
    cluster.executeSql("PURGE REMOVAL " + findRemovalId(table, "overwrite"));
    assertThat(sendLoad(table, request)).isEqualTo(SUCCESS);
    assertThat(sendLoad(table, new Request(Route.COPY, ORIGINAL, "b", "a", false)))
        .isEqualTo("55000");
    assertThat(listRows(table))
        .isEqualTo(Request.of(Route.COPY, List.of(corrected, SECOND), null).listRows());
  }

  @Test
  void spellingOfAPartitionValueDoesNotMakeAFileNew() throws Exception {
    String table = createTable();
    List<String> paths = new ArrayList<>();
    for (String partition : List.of("spare=09", "spare=9", "spare=009", "spare=10")) {
      Path partitionDirectory = Files.createDirectory(directory.resolve(partition));
      paths.add(Files.writeString(partitionDirectory.resolve("a.csv"), "id\n1\n").toString());
    }
    assertThat(runCommand(table, paths.get(0), paths.get(2)).errors()).contains("same content");
    runCommand(table, "--load-id=a", paths.getFirst()).assertSuccess();
    for (String path : paths) {
      runCommand(table, path).assertSuccess();
    }
    cluster.executeSql("ALTER TABLE " + table + " DROP LOAD 'a'");
    assertThat(runCommand(table, "--load-id=a", paths.get(1)).errors()).contains("23505");
    assertThat(cluster.queryRows("SELECT spare FROM " + table)).containsExactly("10");
  }

  @Test
  void copyOfATableKeepsRecognizingItsFiles() throws Exception {
    String source = createTable();
    String copy = source + "_copy";
    assertThat(sendLoad(source, Request.of(Route.COMMAND, ORIGINAL, "a"))).isEqualTo(SUCCESS);
    cluster.executeSql("DELETE FROM " + source + " WHERE id = 7");
    cluster.executeSql(
        "CREATE TABLE %s WITH (time_column = 'day') AS SELECT * FROM %s".formatted(copy, source));
    cluster.executeSql("DROP TABLE " + source);
    Request rerun = Request.of(Route.COMMAND, List.of(SECOND), null);
    assertThat(sendLoad(copy, rerun)).isEqualTo("23505");
    assertThat(sendLoad(copy, new Request(Route.COPY, ORIGINAL, "b", null, true)))
        .isEqualTo("55000");
    assertThat(sendLoad(copy, Request.of(Route.COMMAND, OTHER, null))).isEqualTo(SUCCESS);

    cluster.executeSql("PURGE REMOVAL " + findRemovalId(source, "drop_table"));
    assertThat(sendLoad(copy, rerun)).isEqualTo("23505");
    Input later = new Input(40, TODAY.plusDays(1), "later");
    assertThat(sendLoad(copy, Request.of(Route.COMMAND, List.of(later), null))).isEqualTo(SUCCESS);
    assertThat(listRows(copy)).hasSize(49).doesNotHaveDuplicates();
  }

  @Test
  void replacementOfAnIdThatIsNotLiveRevivesNoRow() throws Exception {
    String table = createTable();
    assertThat(sendLoad(table, Request.of(Route.COPY, ORIGINAL, "a"))).isEqualTo(SUCCESS);
    cluster.executeSql("DELETE FROM " + table + " WHERE id = 7");
    assertThat(sendLoad(table, new Request(Route.COPY, ORIGINAL, "b", "b", false)))
        .isEqualTo("55000");
    assertThat(sendLoad(table, new Request(Route.COPY, OTHER, "b", "b", false))).isEqualTo(SUCCESS);
  }

  @Test
  void overwriteRevivesNoRowOfADroppedCopy() throws Exception {
    String source = createTable();
    String table = createTable();
    assertThat(sendLoad(source, Request.of(Route.COPY, ORIGINAL, "a"))).isEqualTo(SUCCESS);
    cluster.executeSql(
        "SET skipline.load_id = 'copy'; INSERT INTO %s SELECT * FROM %s".formatted(table, source));
    cluster.executeSql("DELETE FROM " + table + " WHERE id = 7");
    cluster.executeSql("ALTER TABLE " + table + " DROP LOAD 'copy'");
    assertThat(sendLoad(table, new Request(Route.COPY, ORIGINAL, "b", null, true)))
        .isEqualTo("55000");
    assertThat(sendLoad(table, new Request(Route.COPY, OTHER, "b", null, true))).isEqualTo(SUCCESS);
  }

  /** How a table is replaced by a copy of its rows. */
  enum Swap {
    KEEPING_SOURCE,
    PURGING_SOURCE,
    /** The source has more files than the copy lists. */
    KEEPING_LARGE_SOURCE,
    PURGING_LARGE_SOURCE,
    THROUGH_TEMPORARY_TABLE
  }

  @ParameterizedTest
  @EnumSource
  void noRetryOrReplacementRevivesRowsAfterSwap(Swap swap) throws Exception {
    String table = createTable();
    boolean isLarge = swap == Swap.KEEPING_LARGE_SOURCE || swap == Swap.PURGING_LARGE_SOURCE;
    List<Input> inputs = new ArrayList<>(ORIGINAL);
    for (int index = 0; isLarge && index < 20; index++) {
      inputs.add(new Input(1000 + 10 * index, OLD_DAY, "filler"));
    }
    assertThat(sendLoad(table, Request.of(Route.COPY, inputs, "a"))).isEqualTo(SUCCESS);
    assertThat(sendLoad(table, Request.of(Route.INSERT, OTHER, "i"))).isEqualTo(SUCCESS);
    cluster.executeSql("DELETE FROM " + table + " WHERE id = 7");
    swapTable(table, swap);

    String copyId =
        cluster
            .queryRows(
                "SELECT load_id FROM system.loads WHERE table_name = '%s' AND row_count > 0"
                    .formatted(table))
            .getFirst();
    Scenario scenario = new Scenario(table, Route.COPY, List.of(), swap.name());
    SoftAssertions softly = new SoftAssertions();
    List<String> rows = new ArrayList<>(listRows(table));
    for (Route route : List.of(Route.COMMAND, Route.COPY)) {
      for (Request request :
          List.of(
              Request.of(route, ORIGINAL, "a"),
              new Request(route, ORIGINAL, "a", "a", false),
              new Request(route, List.of(FIRST), "b", "b", false),
              new Request(route, List.of(FIRST), "b", copyId, false),
              new Request(route, ORIGINAL, "b", null, true),
              new Request(route, ORIGINAL, null, null, true))) {
        checkLoad(scenario, request, rows, softly, "55000");
      }
      checkLoad(
          scenario,
          new Request(route, List.of(CORRECTED), "i", "i", false),
          rows,
          softly,
          "23505",
          "55000");
    }
    checkLoad(scenario, Request.of(Route.INSERT, OTHER, "i"), rows, softly, "23505");
    checkLoad(scenario, new Request(Route.INSERT, OTHER, "i", "i", false), rows, softly, "23505");

    int nextId = 2000;
    // The job continues with late rows of the copy's days, and a new ID stays deliberate.
    for (Route route : List.of(Route.COMMAND, Route.COPY, Route.INSERT)) {
      Input next = new Input(nextId, TODAY.plusDays(1), "next");
      nextId += 100;
      String loadId = route.name();
      softly
          .assertThat(sendLoad(table, new Request(route, List.of(next), loadId, loadId, false)))
          .isEqualTo(SUCCESS);
      Input late = new Input(next.firstId + 10, OLD_DAY, "late");
      softly
          .assertThat(sendLoad(table, Request.of(route, List.of(late), loadId + " late")))
          .isEqualTo(SUCCESS);
    }
    Request correction = new Request(Route.COPY, List.of(CORRECTED), "c", null, true);
    softly
        .assertThat(sendLoad(table, correction))
        .isEqualTo(swap == Swap.PURGING_LARGE_SOURCE ? "55000" : SUCCESS);
    softly.assertAll();
  }

  @ParameterizedTest
  @EnumSource(names = {"PURGING_SOURCE", "PURGING_LARGE_SOURCE"})
  void copyWithoutDeletedRowsAcceptsOverwritesButNoRerunOfOne(Swap swap) throws Exception {
    String table = createTable();
    Request overwrite = new Request(Route.COMMAND, ORIGINAL, null, null, true);
    assertThat(sendLoad(table, overwrite)).isEqualTo(SUCCESS);
    List<Input> later =
        IntStream.range(0, 20)
            .mapToObj(index -> new Input(100 + 10 * index, TODAY, "later"))
            .toList();
    assertThat(sendLoad(table, Request.of(Route.COPY, later, "later"))).isEqualTo(SUCCESS);
    swapTable(table, swap);
    assertThat(sendLoad(table, overwrite)).isEqualTo("23505");
    assertThat(listRows(table)).hasSize(220);
    assertThat(sendLoad(table, new Request(Route.COMMAND, ORIGINAL, "again", null, true)))
        .isEqualTo(SUCCESS);
    assertThat(listRows(table)).isEqualTo(overwrite.listRows());
  }

  @Test
  void partialCopyAcceptsTheOtherLoadsUnderTheirIds() throws Exception {
    String source = createTable();
    Request old = Request.of(Route.COPY, List.of(FIRST), "old");
    Request recent = new Request(Route.COPY, List.of(SECOND), "recent", "recent", false);
    assertThat(List.of(sendLoad(source, old), sendLoad(source, recent))).containsOnly(SUCCESS);
    String partial = createTable();
    String empty = createTable();
    cluster.executeSql(
        "SET skipline.load_id = 'copy'; INSERT INTO %s SELECT * FROM %s WHERE id < 10"
            .formatted(partial, source));
    cluster.executeSql("INSERT INTO %s SELECT * FROM %s WHERE id < 0".formatted(empty, source));
    assertThat(List.of(sendLoad(partial, recent), sendLoad(empty, old))).containsOnly(SUCCESS);
    assertThat(sendLoad(partial, old)).isEqualTo("23505");
    assertThat(sendLoad(partial, new Request(Route.COPY, List.of(FIRST), "old", "copy", false)))
        .isEqualTo(SUCCESS);
    assertThat(listRows(partial)).hasSize(20);
  }

  @ParameterizedTest
  @CsvSource({"a, a, 0", "a, a, 1", "b, c, 0", "b, c, 1"})
  void replacedCopyKeepsRefusingItsStagedFile(String secondId, String thirdId, int dayShift)
      throws Exception {
    for (boolean erasesFirst : List.of(true, false)) {
      String source = createTable();
      String table = createTable();
      assertThat(sendLoad(source, Request.of(Route.COPY, List.of(FIRST), "a"))).isEqualTo(SUCCESS);
      cluster.executeSql(
          "SET skipline.load_id = 'a'; INSERT INTO %s SELECT id, day - %d, note FROM %3$s; TRUNCATE %3$s"
              .formatted(table, dayShift, source));
      String erasure = "DELETE FROM " + table + " WHERE id = 7 WITH PURGE";
      if (erasesFirst) {
        cluster.executeSql(erasure);
      }
      assertThat(sendLoad(table, new Request(Route.COPY, OTHER, secondId, "a", false)))
          .isEqualTo(SUCCESS);
      if (!erasesFirst) {
        cluster.executeSql(erasure);
      }
      assertThat(sendLoad(table, new Request(Route.COPY, List.of(FIRST), thirdId, secondId, false)))
          .isEqualTo("55000");
      assertThat(
              sendLoad(table, new Request(Route.COPY, List.of(SECOND), thirdId, secondId, false)))
          .isEqualTo(SUCCESS);
    }
  }

  @Test
  void stagedFileRevivesNoRow() throws Exception {
    String source = createTable();
    assertThat(sendLoad(source, Request.of(Route.COPY, List.of(FIRST), "s"))).isEqualTo(SUCCESS);
    String copying =
        "SET skipline.load_id = 'd'; SET skipline.replace_load_id = '%s'; INSERT INTO %s TABLE %s";

    String swapped = createTable();
    cluster.executeSql(copying.formatted("", swapped, source));
    cluster.executeSql("DELETE FROM " + swapped + " WHERE id = 7");
    swapTable(swapped, Swap.PURGING_SOURCE);
    assertThat(
            KnownIssues.findSqlState(
                () -> cluster.executeSql(copying.formatted("", swapped, source))))
        .isIn("23505", "55000");

    String replaced = createTable();
    assertThat(sendLoad(replaced, Request.of(Route.COPY, List.of(FIRST), "c"))).isEqualTo(SUCCESS);
    cluster.executeSql("DELETE FROM " + replaced + " WHERE id = 7");
    assertThat(
            KnownIssues.findSqlState(
                () -> cluster.executeSql(copying.formatted("c", replaced, source))))
        .isEqualTo("55000");
    // A copy of the table itself has no deleted row.
    cluster.executeSql("CREATE TABLE %1$s_saved AS TABLE %1$s".formatted(replaced));
    cluster.executeSql(copying.formatted("c", replaced, replaced + "_saved"));
    assertThat(List.of(listRows(swapped), listRows(replaced))).allMatch(rows -> rows.size() == 9);
  }

  @Test
  void copyOfManyLoadsRefusesAFileWithDeletedRows() throws Exception {
    String table = createTableOfManyLoads(Route.COPY);
    cluster.executeSql("DELETE FROM " + table + " WHERE id = 7");
    swapTable(table, Swap.PURGING_LARGE_SOURCE);
    assertThat(sendLoad(table, Request.of(Route.COPY, List.of(FIRST), "a"))).isEqualTo("55000");
    assertThat(sendLoad(table, Request.of(Route.COPY, OTHER, "b"))).isEqualTo(SUCCESS);
    assertThat(sendLoad(table, Request.of(Route.COPY, List.of(FIRST), null))).isEqualTo(SUCCESS);
  }

  @Test
  void retryDoublesNoRowOfACopyOfManyLoads() throws Exception {
    String table = createTableOfManyLoads(Route.COPY);
    swapTable(table, Swap.PURGING_LARGE_SOURCE);
    assertThat(sendLoad(table, Request.of(Route.COPY, List.of(FIRST), "a"))).isEqualTo("23505");
    assertThat(listRows(table)).doesNotHaveDuplicates();
    assertThat(sendLoad(table, Request.of(Route.COPY, List.of(FIRST), "b"))).isEqualTo(SUCCESS);
  }

  @ParameterizedTest
  @CsvSource({"false, 23505", "true, 55000"})
  void copyWithUnknownIdsRefusesEveryIdInItsDays(boolean deletesRow, String expectedState)
      throws Exception {
    String table = createTableOfManyLoads(Route.COPY);
    if (deletesRow) {
      cluster.executeSql("DELETE FROM " + table + " WHERE id = 7");
    }
    swapDatedRows(table, createTable());
    List<String> rows = listRows(table);
    assertThat(sendLoad(table, Request.of(Route.COPY, List.of(FIRST), "a")))
        .isEqualTo(expectedState);
    assertThat(listRows(table)).isEqualTo(rows);
    assertThat(sendLoad(table, Request.of(Route.COPY, List.of(SECOND), "b"))).isEqualTo(SUCCESS);
    assertThat(sendLoad(table, Request.of(Route.COPY, List.of(FIRST), null))).isEqualTo(SUCCESS);
  }

  @Test
  @ExpectedFailure("V17")
  void retriedQueryDoublesNoRowOfACopyWithUnknownIds() throws Exception {
    String table = createTableOfManyLoads(Route.QUERY);
    swapDatedRows(table, createTable());
    var _ = sendLoad(table, Request.of(Route.QUERY, List.of(FIRST), "a"));
    assertThat(listRows(table)).doesNotHaveDuplicates();
  }

  @Test
  @ExpectedFailure("V17")
  void retryDoublesNoRowOfAnOlderTableWithUnknownIds() throws Exception {
    String successor = createTable();
    String table = createTableOfManyLoads(Route.COPY);
    swapDatedRows(table, successor);
    var _ = sendLoad(table, Request.of(Route.COPY, List.of(FIRST), "a"));
    assertThat(listRows(table)).doesNotHaveDuplicates();
  }

  @Test
  void correctionThroughATemporaryTableRefusesNoNewId() throws Exception {
    String table = createTableOfManyLoads(Route.COPY);
    try (Connection connection = cluster.connect()) {
      // A later load of a table is too small to list the IDs.
      TestCluster.executeSql(
          connection, "CREATE TEMP TABLE corrected AS TABLE " + table + " LIMIT 0");
      TestCluster.executeSql(
          connection, "INSERT INTO corrected SELECT * FROM " + table + " WHERE id = 7");
      TestCluster.executeSql(
          connection,
          "DELETE FROM %1$s WHERE id = 7; INSERT INTO %1$s TABLE corrected; DROP TABLE corrected"
              .formatted(table));
    }
    assertThat(sendLoad(table, Request.of(Route.COPY, List.of(OTHER.getFirst()), "b")))
        .isEqualTo(SUCCESS);
    swapTable(table, Swap.PURGING_SOURCE);
    Input late = new Input(200, OLD_DAY, "late");
    assertThat(sendLoad(table, Request.of(Route.COPY, List.of(late), "c"))).isEqualTo(SUCCESS);
    assertThat(sendLoad(table, Request.of(Route.COPY, List.of(OTHER.getFirst()), "b")))
        .isEqualTo("23505");
  }

  /** Replaces {@code table} with a copy that is too small to list its load IDs. */
  private static void swapDatedRows(String table, String successor) throws Exception {
    cluster.executeSql("ALTER TABLE " + successor + " RENAME TO swapped");
    cluster.executeSql("INSERT INTO swapped TABLE %s LIMIT 0".formatted(table));
    cluster.executeSql(
        "INSERT INTO swapped SELECT * FROM %s WHERE day IS NOT NULL".formatted(table));
    cluster.executeSql("DROP TABLE %1$s; ALTER TABLE swapped RENAME TO %1$s".formatted(table));
    cluster.executeSql("PURGE REMOVAL " + findRemovalId(table, "drop_table"));
  }

  @Test
  void overwriteRevivesNoRowOfACopyThatFiltersLoadsAndShiftsTimes() throws Exception {
    String source = createTable();
    String table = createTable();
    for (Input input : ORIGINAL) {
      assertThat(sendLoad(source, Request.of(Route.COPY, List.of(input), input.note)))
          .isEqualTo(SUCCESS);
    }
    cluster.executeSql(
        "INSERT INTO %s SELECT id, day - 5, note FROM %s WHERE id < 10".formatted(table, source));
    cluster.executeSql("DELETE FROM " + table + " WHERE id = 7 WITH PURGE");
    assertThat(overwriteDay(table, FIRST).errors()).contains("55000");
    overwriteDay(table, OTHER.getFirst()).assertSuccess();
  }

  @ParameterizedTest
  @ValueSource(strings = {"day - 1", "day - 20", "date_trunc('year', day - 1)::date"})
  void retryDoublesNoRowOfACopyThatMovesTimesBack(String expression) throws Exception {
    String table = createTable();
    // East of UTC, the latest local times can be of the next day.
    LocalDate day = TODAY.plusDays(1);
    Request identified = Request.of(Route.COPY, List.of(new Input(0, day, "identified")), "a");
    Request anonymous = Request.of(Route.COMMAND, List.of(new Input(10, day, "anonymous")), null);
    assertThat(List.of(sendLoad(table, identified), sendLoad(table, anonymous)))
        .containsOnly(SUCCESS);
    cluster.executeSql(
        ("BEGIN; CREATE TABLE swapped WITH (time_column = 'day') AS SELECT id, %s AS day, note FROM %s;"
                + " DROP TABLE %2$s; ALTER TABLE swapped RENAME TO %2$s; COMMIT")
            .formatted(expression, table));
    cluster.executeSql("PURGE REMOVAL " + findRemovalId(table, "drop_table"));
    assertThat(List.of(sendLoad(table, identified), sendLoad(table, anonymous)))
        .containsOnly("23505");
    Input next = new Input(100, day.plusDays(1), "next");
    assertThat(sendLoad(table, Request.of(Route.COMMAND, List.of(next), null))).isEqualTo(SUCCESS);
  }

  @Test
  void copyRefusesTheDaysOfExpiredLoadRecords() throws Exception {
    String table = createTable();
    for (Input input : ORIGINAL) {
      assertThat(sendLoad(table, Request.of(Route.COPY, List.of(input), input.note)))
          .isEqualTo(SUCCESS);
    }
    expireOldDay(table);
    cluster.executeSql("DELETE FROM " + table + " WHERE id = 7 WITH PURGE");
    CompatibilityCommands.expireLoadRecords(cluster, table, OLD_DAY);
    swapTable(table, Swap.THROUGH_TEMPORARY_TABLE);
    assertThat(sendLoad(table, Request.of(Route.COPY, List.of(FIRST), FIRST.note)))
        .isEqualTo("55000");
    assertThat(overwriteDay(table, FIRST).errors()).contains("55000");
    overwriteDay(table, CORRECTED).assertSuccess();
  }

  private String createTableOfManyLoads(Route firstRoute) throws Exception {
    String table = createTable();
    checkState(sendLoad(table, Request.of(firstRoute, List.of(FIRST), "a")).equals(SUCCESS));
    try (Connection connection = cluster.connect()) {
      for (int id = 100; id < 145; id++) {
        TestCluster.executeSql(connection, "INSERT INTO " + table + " VALUES (" + id + ")");
      }
    }
    return table;
  }

  @Test
  void deletionInACopyAllowsOverwritesOfOtherDays() throws Exception {
    String reused = createTable();
    String staged = createTable();
    for (Input input : ORIGINAL) {
      cluster.executeSql("TRUNCATE " + reused);
      assertThat(sendLoad(reused, Request.of(Route.COPY, List.of(input), input.note)))
          .isEqualTo(SUCCESS);
      cluster.executeSql(
          "SET skipline.load_id = '%s'; INSERT INTO %s TABLE %s"
              .formatted(input.note, staged, reused));
    }
    String rewritten = createTable();
    for (Input input : ORIGINAL) {
      assertThat(sendLoad(rewritten, Request.of(Route.COPY, List.of(input), input.note)))
          .isEqualTo(SUCCESS);
    }
    cluster.executeSql(
        "SET skipline.replace_load_id = 'second'; INSERT INTO %1$s SELECT * FROM %1$s WHERE id >= 10"
            .formatted(rewritten));
    for (String table : List.of(staged, rewritten)) {
      cluster.executeSql("DELETE FROM " + table + " WHERE id = 17");
      for (Input input : List.of(OTHER.getFirst(), FIRST)) {
        overwriteDay(table, input).assertSuccess();
      }
      assertThat(overwriteDay(table, SECOND).errors()).contains("55000");
      assertThat(listRows(table)).hasSize(19);
    }
  }

  @ParameterizedTest
  @EnumSource
  void resendRevivesNoRowAfterItsLoadRecordHasExpired(Route route) throws Exception {
    String table = createTable();
    Request forgotten = Request.of(route, List.of(FIRST), "a");
    // Its rows of the future keep its record, whose times overlap every later overwrite.
    Input future = new Input(60, TODAY.plusDays(1000), "future");
    Request reduced =
        Request.of(
            route == Route.QUERY ? Route.COPY : route, List.of(OTHER.getFirst(), future), "b");
    assertThat(List.of(sendLoad(table, forgotten), sendLoad(table, reduced))).containsOnly(SUCCESS);
    expireOldDay(table);
    cluster.executeSql("DELETE FROM " + table + " WHERE id IN (7, 27, 67) WITH PURGE");
    CompatibilityCommands.expireLoadRecords(cluster, table, OLD_DAY);
    String condition = " WHERE table_name = '" + table + "'";
    assertThat(cluster.queryRows("SELECT load_id FROM system.loads" + condition))
        .containsExactly("b");
    assertThat(cluster.queryRows("SELECT 1 FROM system.load_files" + condition)).isEmpty();

    Scenario scenario = new Scenario(table, route, List.of(Step.EXPIRE, Step.ERASE), "");
    SoftAssertions softly = new SoftAssertions();
    List<String> rows = listRows(table);
    for (Request request :
        List.of(
            forgotten,
            reduced,
            new Request(route, List.of(FIRST), "a", "a", false),
            new Request(route, List.of(future), "c", "b", false),
            new Request(Route.COPY, List.of(FIRST, SECOND, OTHER.getLast()), null, null, true),
            Request.of(Route.COMMAND, List.of(FIRST, SECOND, OTHER.getLast()), null),
            Request.of(Route.COMMAND, List.of(future), null))) {
      if (request.route != Route.QUERY || !request.inputs.contains(future)) {
        checkLoad(scenario, request, rows, softly, "55000", "23505");
      }
    }
    softly.assertAll();

    // Later loads may have late rows of those days.
    assertThat(
            sendLoad(
                table, Request.of(route, List.of(OTHER.getFirst(), SECOND, OTHER.getLast()), "c")))
        .isEqualTo(SUCCESS);
    overwriteDay(table, CORRECTED).assertSuccess();
    assertThat(sendLoad(table, Request.of(Route.COPY, List.of(FIRST), null))).isEqualTo(SUCCESS);
  }

  private CommandResult overwriteDay(String table, Input input) throws IOException {
    return runCommand(
        table,
        "--replace-range",
        input.day.toString(),
        input.day.plusDays(1).toString(),
        writeFile(input).toString());
  }

  /** The new table has its rows in the load "copy". */
  private static void swapTable(String table, Swap swap) throws Exception {
    try (Connection connection = cluster.connect()) {
      String source = table;
      if (swap == Swap.THROUGH_TEMPORARY_TABLE) {
        source = "intermediate";
        TestCluster.executeSql(connection, "CREATE TEMP TABLE intermediate AS TABLE " + table);
      }
      String creation = "CREATE TABLE swapped WITH (time_column = 'day') AS TABLE " + source;
      if (swap == Swap.KEEPING_LARGE_SOURCE || swap == Swap.PURGING_LARGE_SOURCE) {
        // Only the first load of a table lists more than a few files per row.
        TestCluster.executeSql(connection, creation + " LIMIT 0");
        creation = "INSERT INTO swapped TABLE " + source;
      }
      TestCluster.executeSql(connection, creation);
      TestCluster.executeSql(
          connection, "DROP TABLE %1$s; ALTER TABLE swapped RENAME TO %1$s".formatted(table));
    }
    if (swap != Swap.KEEPING_SOURCE && swap != Swap.KEEPING_LARGE_SOURCE) {
      cluster.executeSql("PURGE REMOVAL " + findRemovalId(table, "drop_table"));
    }
  }

  @Test
  void queryOfTheTableItselfReplacesALoadWithDeletedRows() throws Exception {
    String table = createTable();
    assertThat(sendLoad(table, Request.of(Route.COPY, ORIGINAL, "a"))).isEqualTo(SUCCESS);
    cluster.executeSql("DELETE FROM " + table + " WHERE id = 7");
    cluster.executeSql(
        ("SET skipline.distribution = always; SET skipline.load_id = 'b';"
                + " SET skipline.replace_load_id = 'a'; INSERT INTO %1$s SELECT * FROM %1$s")
            .formatted(table));
    cluster.executeSql("DELETE FROM " + table + " WHERE id = 17");
    assertThat(sendLoad(table, new Request(Route.COPY, List.of(SECOND), "c", "b", false)))
        .isEqualTo("55000");
    assertThat(listRows(table)).hasSize(18);
  }

  @Test
  void rerunThatReplacesItselfKeepsEachValueInItsColumn() throws Exception {
    cluster.executeSql("CREATE TABLE self_replaced (a int, b int)");
    String[] arguments = {
      "--load-id=a",
      "--replace=a",
      "--header=false",
      Files.writeString(directory.resolve("pair.csv"), "1,2\n").toString()
    };
    runCommand("self_replaced", arguments).assertSuccess();
    cluster.executeSql("ALTER TABLE self_replaced DROP a, ADD c int");
    assertThat(runCommand("self_replaced", arguments).errors()).contains("55000");
    assertThat(cluster.queryRows("SELECT b FROM self_replaced")).containsExactly("2");
  }

  @Test
  void resendKeepsAValueWhoseHeaderMatchesAnAddedColumn() throws Exception {
    cluster.executeSql("CREATE TABLE rematched (day date, cellid int) WITH (time_column = 'day')");
    String rows = "day,cell_id\n%s,1\n%s,1\n".formatted(OLD_DAY, TODAY);
    String[] arguments = {
      "--load-id=a", Files.writeString(directory.resolve("cells.csv"), rows).toString()
    };
    runCommand("rematched", arguments).assertSuccess();
    setRetention("rematched", 10);
    cluster.waitUntilResult("SELECT count(*) FROM rematched", "1");
    setRetention("rematched", 400);
    cluster.executeSql("ALTER TABLE rematched ADD cell_id text");
    runCommand("rematched", arguments);
    assertThat(cluster.queryRows("SELECT DISTINCT cellid FROM rematched")).containsExactly("1");
  }

  @Test
  void resendOfAnIncompleteLoadKeepsEachValueInItsColumn() throws Exception {
    String rows = "%s,1,2\n%s,1,2\n".formatted(OLD_DAY, TODAY);
    Path named = Files.writeString(directory.resolve("named.csv"), "day,a,b\n" + rows);
    Path unnamed = Files.writeString(directory.resolve("unnamed.csv"), rows);
    record Change(String table, Path file, String actions, boolean keepsColumns) {}
    List<Change> changes =
        List.of(
            new Change("renamed", named, "RENAME a TO c", false),
            new Change("migrated", named, "RENAME a TO c; ADD a int", false),
            new Change("exchanged", named, "RENAME a TO c; RENAME b TO a; RENAME c TO b", false),
            new Change("dropped", named, "DROP a", false),
            new Change("shifted", unnamed, "DROP a, ADD c int", false),
            new Change("positional", unnamed, "RENAME a TO c", true),
            new Change("widened", named, "ALTER a TYPE bigint", true));
    Map<Change, String[]> argumentsByChange = new HashMap<>();
    for (Change change : changes) {
      cluster.executeSql(
          "CREATE TABLE %s (day date, a int, b int) WITH (time_column = 'day')"
              .formatted(change.table));
      String option = change.file.equals(named) ? "--ignore-extra-columns" : "--header=false";
      argumentsByChange.put(change, new String[] {"--load-id=a", option, change.file.toString()});
      runCommand(change.table, argumentsByChange.get(change)).assertSuccess();
      setRetention(change.table, 10);
    }
    for (Change change : changes) {
      cluster.waitUntilResult("SELECT count(*) FROM " + change.table, "1");
      setRetention(change.table, 400);
      for (String action : change.actions.split("; ", -1)) {
        cluster.executeSql("ALTER TABLE " + change.table + " " + action);
      }
      String query = "SELECT * FROM %s WHERE day = '%s'".formatted(change.table, TODAY);
      List<String> intactRows = cluster.queryRows(query);
      CommandResult resend = runCommand(change.table, argumentsByChange.get(change));
      assertThat(cluster.queryRows(query)).as(change.table).isEqualTo(intactRows);
      assertThat(resend.errors().contains("55000"))
          .as("%s", resend)
          .isEqualTo(!change.keepsColumns);
      assertThat(listIncompleteLoads(change.table)).hasSize(change.keepsColumns ? 0 : 1);
    }
  }

  @ParameterizedTest
  @EnumSource
  void lateRetryOfLargeQueryDoesNotUndoLaterReplacement(Route laterRoute) throws Exception {
    String table = createTable();
    Request first = new Request(Route.QUERY, List.of(FIRST, CORRECTED), "a", "a", false);
    Request second = new Request(laterRoute, OTHER, "a", "a", false);
    // The same query may refresh its own result.
    for (Request request : List.of(Request.of(Route.COPY, ORIGINAL, "a"), first, first, second)) {
      assertThat(sendLoad(table, request)).as("%s", request).isEqualTo(SUCCESS);
    }
    assertThat(sendLoad(table, first)).isEqualTo("23505");
    assertThat(listRows(table)).isEqualTo(second.listRows());
    assertThat(sendLoad(table, new Request(Route.QUERY, ORIGINAL, "a", "a", false)))
        .isEqualTo(SUCCESS);
  }

  /** Release 0.2.0 loaded this file under {@code hour=09}. */
  @Test
  void paddedPartitionValueOfEarlierReleaseIsRecognized() throws Exception {
    restoreTableOfEarlierRelease("padded", 1);
    for (String name : List.of("hour=9", "hour=009", "hour=8")) {
      Path partition = Files.createDirectory(directory.resolve(name));
      runCommand("padded", Files.writeString(partition.resolve("a.csv"), "id\n1\n").toString())
          .assertSuccess();
    }
    assertThat(cluster.queryRows("TABLE padded")).containsExactlyInAnyOrder("1|8", "1|9");
  }

  /** Release 0.2.0 created the table by CREATE TABLE AS, with the row (1, 2026-01-01). */
  @Test
  @ExpectedFailure("V20")
  void copyOfEarlierReleaseAcceptsNewFileOfItsDay() throws Exception {
    restoreTableOfEarlierRelease("copied", 1);
    Path file = Files.writeString(directory.resolve("new.csv"), "id,day\n2,2026-01-01\n");
    CommandResult result = runCommand("copied", file.toString());
    checkState(result.exitStatus() == 0 || result.errors().contains("23505"), "%s", result);
    assertThat(cluster.queryRows("SELECT id FROM copied ORDER BY id")).containsExactly("1", "2");
  }

  /**
   * Release 0.2.0 loaded three rows, deleted one, expired the day that had it and another, and
   * restored the deleted row. The table has no retention now.
   */
  @Test
  @ExpectedFailure("V15")
  void rowThatEarlierReleaseRestoredDoesNotMakeAnExpiredDayComplete() throws Exception {
    restoreTableOfEarlierRelease("expired", 2);
    assertThat(listIncompleteLoads("expired")).containsExactly("a");
  }

  /** Throws no AssertionError, which an expected failure would accept. */
  private static void restoreTableOfEarlierRelease(String table, int expectedRowCount)
      throws Exception {
    CommandResult result =
        CommandResult.runInProcess(
            new BackupCommand(),
            "restore",
            "src/test/resources/compatibility/backup-0.2.0",
            "--data-directory=" + cluster.getLocalCluster().getDirectory(),
            "--table=" + table);
    checkState(result.exitStatus() == 0, "%s", result);
    List<String> rows = cluster.queryRows("TABLE " + table);
    checkState(rows.size() == expectedRowCount, "table %s has the rows %s", table, rows);
  }

  private static String createTable() throws Exception {
    String table = "revival_" + tableCount++;
    cluster.executeSql(
        "CREATE TABLE "
            + table
            + " (id int, day date, note text, spare int) WITH (time_column = 'day')");
    return table;
  }

  private static void setRetention(String table, int days) throws Exception {
    cluster.executeSql("ALTER TABLE %s SET (retention_days = %d)".formatted(table, days));
  }

  private static void expireOldDay(String table) throws Exception {
    setRetention(table, 10);
    cluster.waitUntilResult("SELECT count(*) FROM " + table, "10");
    setRetention(table, 400);
  }

  private static String findRemovalId(String table, String cause) throws Exception {
    return cluster
        .queryRows(
            "SELECT removal_id FROM system.removals WHERE table_name = '%s' AND cause = '%s'"
                .formatted(table, cause))
        .getFirst();
  }

  private static List<String> listIncompleteLoads(String table) throws Exception {
    return cluster.queryRows(
        "SELECT load_id FROM system.loads WHERE incomplete AND table_name = '" + table + "'");
  }

  private static List<String> listRows(String table) throws Exception {
    return cluster.queryRows("SELECT id, day, note FROM " + table + " ORDER BY id");
  }

  /** Returns the SQLSTATE. An overwrite covers both days. */
  private String sendLoad(String table, Request request) throws IOException {
    if (request.route == Route.COMMAND) {
      return sendFiles(table, request);
    }
    try (Connection connection = cluster.connect()) {
      TestCluster.executeSql(connection, "BEGIN");
      if (request.loadId != null) {
        TestCluster.executeSql(connection, "SET skipline.load_id = '" + request.loadId + "'");
      }
      if (request.replacedId != null) {
        TestCluster.executeSql(
            connection, "SET skipline.replace_load_id = '" + request.replacedId + "'");
      }
      for (Input input : request.inputs) {
        sendInput(connection, table + " (id, day, note)", request, input);
      }
      TestCluster.executeSql(connection, "COMMIT");
      return SUCCESS;
    } catch (SQLException failure) {
      return String.valueOf(failure.getSQLState());
    }
  }

  private static void sendInput(Connection connection, String target, Request request, Input input)
      throws IOException, SQLException {
    if (request.route == Route.COPY) {
      String range =
          request.isOverwrite
              ? ", REPLACE_START '%s', REPLACE_END '%s'".formatted(OLD_DAY, TODAY.plusDays(1))
              : "";
      connection
          .unwrap(PGConnection.class)
          .getCopyAPI()
          .copyIn(
              "COPY %s FROM STDIN (FORMAT csv, HEADER%s)".formatted(target, range),
              new StringReader(input.formatCsv()));
    } else if (request.route == Route.INSERT) {
      TestCluster.executeSql(
          connection,
          input
              .formatRows("(%d, '%s', '%s')")
              .collect(Collectors.joining(", ", "INSERT INTO " + target + " VALUES ", "")));
    } else {
      TestCluster.executeSql(connection, "SET skipline.distribution = always");
      TestCluster.executeSql(
          connection,
          "INSERT INTO %s SELECT * FROM staging WHERE day = '%s' AND note = '%s'"
              .formatted(target, input.day, input.note));
    }
  }

  private String sendFiles(String table, Request request) throws IOException {
    List<String> arguments = new ArrayList<>(List.of("--parallel=2"));
    if (request.loadId != null) {
      arguments.add("--load-id=" + request.loadId);
    }
    if (request.replacedId != null) {
      arguments.add("--replace=" + request.replacedId);
    }
    if (request.isOverwrite) {
      arguments.addAll(
          List.of("--replace-range", OLD_DAY.toString(), TODAY.plusDays(1).toString()));
    }
    for (Input input : request.inputs) {
      arguments.add(writeFile(input).toString());
    }
    CommandResult result = runCommand(table, arguments.toArray(String[]::new));
    Matcher state = SQL_STATE.matcher(result.errors());
    return result.exitStatus() == 0 ? SUCCESS : state.find() ? state.group(1) : result.errors();
  }

  private Path writeFile(Input input) throws IOException {
    return Files.writeString(
        directory.resolve(input.note + input.firstId + ".csv"), input.formatCsv());
  }

  private static CommandResult runCommand(String table, String... arguments) throws IOException {
    return CommandResult.runInProcess(
        new LoadCommand(),
        Stream.concat(
                Stream.of("--url=" + cluster.getUrl(), "--table=" + table), Stream.of(arguments))
            .toArray(String[]::new));
  }
}
