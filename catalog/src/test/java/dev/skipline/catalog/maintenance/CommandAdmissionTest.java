package dev.skipline.catalog.maintenance;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.skipline.catalog.TestCatalog;
import dev.skipline.catalog.state.CatalogCommand;
import dev.skipline.catalog.state.CatalogEntry;
import dev.skipline.catalog.state.CatalogState;
import dev.skipline.catalog.state.CommandResult;
import dev.skipline.catalog.state.Commit;
import dev.skipline.catalog.state.LoadExpiry;
import dev.skipline.catalog.state.LoadRecord;
import dev.skipline.core.access.AccessChange;
import dev.skipline.core.access.ObjectPrivilege;
import dev.skipline.core.access.Permission;
import dev.skipline.core.access.Securable;
import dev.skipline.core.error.SqlState;
import dev.skipline.core.schema.Projection;
import dev.skipline.core.schema.SchemaChange;
import dev.skipline.core.schema.TableSchema;
import dev.skipline.core.schema.User;
import dev.skipline.storage.part.FileId;
import dev.skipline.storage.part.Part;
import dev.skipline.storage.part.StoredFile;
import dev.skipline.storage.part.Table;
import java.time.Duration;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The leader refuses a slow or large request before it enters the log. */
class CommandAdmissionTest {
  /** Allows 1 MiB of definitions and 1 MiB of load records. */
  private static final long HEAP_BYTES = 8 << 20;

  private final List<CatalogCommand> loggedCommands = new ArrayList<>();
  private volatile CatalogState state = createState(CatalogCommand.RefuseRequest.FEATURE_LEVEL);
  private final CommandAdmission admission = createAdmission(Duration.ofMinutes(1));

  @ParameterizedTest
  @ValueSource(ints = {5, 6})
  void refusesSlowTransaction(int featureLevel) throws Exception {
    state = createState(featureLevel);
    CatalogCommand command =
        new CatalogCommand.CommitTransaction(
            IntStream.range(0, 1000)
                .<CatalogCommand>mapToObj(
                    index -> new CatalogCommand.ChangeSchema(TestCatalog.createTable("t" + index)))
                .toList());
    CommandResult result = createAdmission(Duration.ofNanos(-1)).commitRequest("slow", command);
    assertThat(result.errorState()).isEqualTo(SqlState.PROGRAM_LIMIT_EXCEEDED);
    assertThat(loggedCommands).doesNotContain(command).hasSize(featureLevel - 5);
    if (featureLevel == 6) {
      assertThat(admission.commitRequest("slow", command)).as("a delayed copy").isEqualTo(result);
    }
    assertThat(state.tables()).containsOnlyKeys("calls", "towers");
  }

  @Test
  void refusesSlowTransactionOfManyLoads() throws Exception {
    List<CatalogCommand> steps = new ArrayList<>();
    for (int index = 0; index < 100; index++) {
      steps.add(createCommit("calls").withLoad("load_" + index, "digest_" + index));
    }
    CatalogCommand command = new CatalogCommand.CommitTransaction(steps);
    assertThat(createAdmission(Duration.ofNanos(-1)).commitRequest("slow", command).errorMessage())
        .contains("CPU time");
    submitCommand(command).getValueOrThrow();
  }

  @Test
  void refusesDeletionsUntilTheirRemovalsEnd() throws Exception {
    Map<Long, Long> rowCountsByLoad = new HashMap<>();
    for (int index = 0; index < 200; index++) {
      Commit commit = createCommit("calls").withLoad("load_" + index, "digest_" + index);
      submitCommand(commit).getValueOrThrow();
      rowCountsByLoad.put(commit.writeId(), 0L);
    }
    Commit.Deletion deletion = new Commit.Deletion(rowCountsByLoad, true);
    // 81 removals of 200 loads with 48 bytes each fit 768 KiB.
    for (int index = 0; index < 81; index++) {
      submitCommand(createCommit("calls").withDeletion(deletion)).getValueOrThrow();
    }
    assertThat(submitCommand(createCommit("calls").withDeletion(deletion)).errorState())
        .isEqualTo(SqlState.PROGRAM_LIMIT_EXCEEDED);
    changeSchema(new SchemaChange.PurgeRemoval(state.retained().removals().firstKey()));
    submitCommand(createCommit("calls").withDeletion(deletion)).getValueOrThrow();
  }

  @Test
  void refusesGrantByTheSizeOfItsEffect() throws Exception {
    List<String> roles = IntStream.range(0, 700).mapToObj(index -> "role_" + index).toList();
    for (String role : roles) {
      changeSchema(new SchemaChange.CreateUser(new User(role, 1, "", Set.of()))).getValueOrThrow();
    }
    assertThat(changeSchema(createGrant(roles, 100)).errorMessage()).contains("may take 1 MiB");
    assertThat(changeSchema(createGrant(roles, 1600)).errorState())
        .isEqualTo(SqlState.PROGRAM_LIMIT_EXCEEDED);
    changeSchema(createGrant(roles, 10)).getValueOrThrow();
    changeSchema(TestCatalog.createTable("later")).getValueOrThrow();
  }

  @Test
  void concurrentTransactionsShareTheLimitOnDefinitions() throws Exception {
    List<Callable<CommandResult>> requests = new ArrayList<>();
    for (int index = 0; index < 16; index++) {
      String name = "schema_" + index;
      changeSchema(new SchemaChange.CreateSchema(name, false)).getValueOrThrow();
      CatalogCommand step =
          new CatalogCommand.ChangeSchema(
              new SchemaChange.CommentOnSchema(name, "x".repeat(300 << 10)));
      requests.add(() -> submitCommand(new CatalogCommand.CommitTransaction(List.of(step))));
    }
    try (ExecutorService executor = Executors.newFixedThreadPool(requests.size())) {
      assertThat(executor.invokeAll(requests).stream().map(Future::resultNow))
          .filteredOn(result -> result.errorState() == null)
          .hasSize(3);
    }
  }

  @Test
  void recordsOfOneTableLeaveRoomForOthersUntilItIsPurged() throws Exception {
    for (int index = 0; index < 7; index++) {
      commitLoad("calls", "load_" + index).getValueOrThrow();
    }
    assertThat(commitLoad("calls", "last").errorState()).isEqualTo(SqlState.PROGRAM_LIMIT_EXCEEDED);
    for (int index = 0; index < 3; index++) {
      commitLoad("towers", "load_" + index).getValueOrThrow();
    }
    changeSchema(new SchemaChange.DropTable(state.tables().get("calls").schema().id()));
    assertThat(commitLoad("towers", "last").errorState())
        .isEqualTo(SqlState.PROGRAM_LIMIT_EXCEEDED);
    changeSchema(new SchemaChange.PurgeRemoval(state.retained().removals().firstKey()));
    commitLoad("towers", "last").getValueOrThrow();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void tableWithRetentionOutlivesTheLimitOnRecords(boolean keepsFutureRows) throws Exception {
    long tableId = state.tables().get("calls").schema().id();
    changeSchema(new SchemaChange.SetRetention(tableId, 10)).getValueOrThrow();
    changeSchema(new SchemaChange.SetGracePeriod(0)).getValueOrThrow();
    int today = getToday();
    for (int day = today - 100; day < today - 20; day++) {
      Commit load = keepsFutureRows ? createLoad(day, today + 1000) : createLoad(day);
      submitCommand(load).getValueOrThrow();
      submitCommand(createExpiry(day)).getValueOrThrow();
    }
    Map<String, LoadRecord> loads = state.getLoads(tableId);
    assertThat(loads.values()).filteredOn(load -> !load.hasExpiredFiles()).hasSizeBetween(6, 7);
    assertThat(loads).hasSizeBetween(keepsFutureRows ? 81 : 7, keepsFutureRows ? 81 : 8);
    assertThat(List.of(101, 100, 30, 21))
        .map(age -> LoadExpiry.isExpiredDay(LoadExpiry.findExpiredDays(loads), today - age))
        .containsExactly(false, true, true, false);

    // Other tables take the room of expired loads, but the loads of kept days stay.
    for (int index = 0; index < 7; index++) {
      commitLoad("towers", "load_" + index).getValueOrThrow();
    }
    submitCommand(createLoad(today - 9)).getValueOrThrow();
    submitCommand(createLoad(today - 8)).getValueOrThrow();
    var _ = submitCommand(createLoad(today - 7));
    assertThat(submitCommand(createLoad(today)).errorState())
        .isEqualTo(SqlState.PROGRAM_LIMIT_EXCEEDED);
  }

  @ParameterizedTest
  @ValueSource(ints = {5, 6})
  void expiryKeepsTheFirstDayOfARaisedRetention(int featureLevel) throws Exception {
    state = createState(featureLevel);
    long tableId = state.tables().get("calls").schema().id();
    int today = getToday();
    submitCommand(createLoad(today - 4)).getValueOrThrow();
    changeSchema(new SchemaChange.SetRetention(tableId, 4)).getValueOrThrow();
    SqlState errorState = submitCommand(createExpiry(today - 4)).errorState();
    assumeTrue(getToday() == today, "midnight has passed");
    assertThat(errorState).isEqualTo(SqlState.SERIALIZATION_FAILURE);
    changeSchema(new SchemaChange.SetRetention(tableId, 3)).getValueOrThrow();
    submitCommand(createExpiry(today - 4)).getValueOrThrow();
  }

  /** An expected failure of V8: the removal's copies of the records count toward the total. */
  @Test
  void truncationOfAFullTableStillBlocksOtherTablesUntilItIsPurged() throws Exception {
    for (int index = 0; index < 7; index++) {
      commitLoad("calls", "load_" + index).getValueOrThrow();
    }
    long tableId = state.tables().get("calls").schema().id();
    changeSchema(new SchemaChange.TruncateTable(tableId, state.loadVersion())).getValueOrThrow();
    assertThat(commitLoad("towers", "first").errorState())
        .as("if this is null, V8 is fixed: expect that, and edit docs/known-issues.md")
        .isEqualTo(SqlState.PROGRAM_LIMIT_EXCEEDED);
    changeSchema(new SchemaChange.PurgeRemoval(state.retained().removals().firstKey()));
    commitLoad("towers", "first").getValueOrThrow();
  }

  private static int getToday() {
    return (int) LocalDate.now(ZoneOffset.UTC).toEpochDay();
  }

  /** Returns a load of the table calls with 100 KiB of file entries, and a row on each day. */
  private Commit createLoad(int... days) throws InterruptedException {
    long writeId = createCommit("calls").writeId();
    List<Part> parts = new ArrayList<>();
    for (int day : days) {
      StoredFile manifest =
          new StoredFile(new FileId(writeId, parts.size()), 1, 0, List.of(1, 2, 3));
      parts.add(
          TestCatalog.createPart(Projection.BASE_ID, day, 1, List.of(writeId), List.of(manifest)));
    }
    String loadId = "day_" + days[0];
    return Commit.of(writeId, state.tables().get("calls").schema(), List.of(), parts)
        .withLoad(TestCatalog.createLoad(loadId, loadId, 3200));
  }

  private Commit createExpiry(int day) throws InterruptedException {
    long writeId = createCommit("calls").writeId();
    Table table = state.tables().get("calls");
    return Commit.of(
            writeId, table.schema(), table.getParts(Projection.BASE_ID).getDayParts(day), List.of())
        .withRetention();
  }

  /** Commits a load with 100 KiB of file entries. */
  private CommandResult commitLoad(String tableName, String loadId) throws InterruptedException {
    return submitCommand(
        createCommit(tableName).withLoad(TestCatalog.createLoad(loadId, loadId, 3200)));
  }

  private Commit createCommit(String tableName) throws InterruptedException {
    TableSchema table = state.tables().get(tableName).schema();
    long writeId = submitCommand(new CatalogCommand.BeginWrite(table.id())).getValueOrThrow();
    return Commit.of(writeId, table, List.of(), List.of());
  }

  private SchemaChange createGrant(List<String> roles, int columnCount) {
    List<Permission> permissions =
        IntStream.rangeClosed(1, columnCount)
            .mapToObj(columnId -> new Permission(ObjectPrivilege.SELECT, columnId))
            .toList();
    return new SchemaChange.ChangeAccess(
        new AccessChange.ChangeGrants(
            Securable.ofTable(state.tables().get("calls").schema()),
            new AccessChange.GrantClause(
                AccessChange.Action.GRANT, permissions, false, roles, false)));
  }

  private static CatalogState createState(int featureLevel) {
    TestCatalog catalog = new TestCatalog(3, 1, featureLevel);
    catalog.changeSchema(TestCatalog.createTable("calls"));
    catalog.changeSchema(TestCatalog.createTable("towers"));
    return catalog.getState();
  }

  private CommandAdmission createAdmission(Duration maxCpuTime) {
    return new CommandAdmission(() -> state, this::commitToLog, maxCpuTime, HEAP_BYTES);
  }

  private synchronized CommandResult commitToLog(String requestId, CatalogCommand command) {
    loggedCommands.add(command);
    state = state.applyEntry(new CatalogEntry(requestId, System.currentTimeMillis(), command));
    return state.findResult(requestId);
  }

  private CommandResult changeSchema(SchemaChange change) throws InterruptedException {
    return submitCommand(new CatalogCommand.ChangeSchema(change));
  }

  private CommandResult submitCommand(CatalogCommand command) throws InterruptedException {
    return admission.commitRequest(UUID.randomUUID().toString(), command);
  }
}
