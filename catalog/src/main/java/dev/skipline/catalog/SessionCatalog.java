package dev.skipline.catalog;

import static java.util.Objects.requireNonNullElse;

import dev.skipline.catalog.state.CatalogCommand;
import dev.skipline.catalog.state.CatalogState;
import dev.skipline.catalog.state.Commit;
import dev.skipline.catalog.state.CommitSplitter;
import dev.skipline.catalog.state.NameCollector;
import dev.skipline.catalog.state.Removal;
import dev.skipline.catalog.state.ResolvedNames;
import dev.skipline.catalog.state.RowConflicts;
import dev.skipline.catalog.state.TransactionRules;
import dev.skipline.core.error.SqlException;
import dev.skipline.core.error.SqlState;
import dev.skipline.core.memory.MemoryBudget;
import dev.skipline.core.schema.Authorization;
import dev.skipline.core.schema.SchemaChange;
import dev.skipline.core.schema.TableSchema;
import dev.skipline.core.schema.User;
import dev.skipline.storage.part.Table;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One session's view of the catalog: the committed state, its {@link TemporaryTables}, and the
 * <i>steps</i> of its transaction. A step is a command that is applied to the broker's copy only,
 * and whose write stays open. COMMIT submits the steps as one entry, and their preconditions detect
 * conflicts. See journal/transactions.md.
 *
 * <p>A change goes directly to the catalog unless it is {@linkplain #stageChanges staged}, follows
 * a step or concerns a temporary table. Thread-safe.
 */
public final class SessionCatalog implements Catalog {
  /** Every step is applied again after each commit of the cluster. */
  private static final int MAX_STEP_COUNT = 1000;

  private record View(CatalogState base, CatalogState state) {}

  private final CatalogClient client;
  private final Consumer<SqlException> terminateSession;

  // Guarded by this.
  private final List<TransactionStep> steps = new ArrayList<>();
  private final CopiedTables copiedTables = new CopiedTables();
  private final Map<Long, User> temporaryOwners = new HashMap<>();
  private final StagingMemory memory;
  private TemporaryTables temporaryTables = TemporaryTables.EMPTY;
  private @Nullable View view;

  /** The load version that the statement being staged has read; null between such statements. */
  private volatile @Nullable Long stagingVersion;

  /** {@code terminateSession} is called when the files of a temporary table have expired. */
  public SessionCatalog(
      CatalogClient client, Consumer<SqlException> terminateSession, MemoryBudget budget) {
    memory = new StagingMemory(budget);
    this.terminateSession = terminateSession;
    this.client = client;
  }

  /** Whether every node knows the commands of a transaction. */
  public boolean supportsSteps() {
    return client.getCachedState().featureLevel() >= CatalogCommand.CommitTransaction.FEATURE_LEVEL;
  }

  /**
   * Runs {@code action}, whose changes become steps. They discard no load after {@code
   * loadVersion}.
   */
  public void stageChanges(long loadVersion, Runnable action) {
    stagingVersion = loadVersion;
    try {
      action.run();
    } finally {
      stagingVersion = null;
    }
  }

  /** Records that the transaction stores rows that it reads from a table in {@code snapshot}. */
  public synchronized void recordCopy(long tableId, CatalogLease snapshot) {
    copiedTables.recordCopy(tableId, snapshot.getCommittedState(), steps.size());
  }

  /** Checks a DELETE that has found no row, perhaps since another transaction has moved them. */
  public synchronized void checkMove(long tableId) {
    var _ = copiedTables.checkMove(client.getCachedState(), tableId, _ -> false);
  }

  /** Checks the same for a statement that has found no relation or schema {@code localName}. */
  public synchronized void checkMissingName(String localName) {
    copiedTables.checkName(client.getCachedState(), localName, null);
  }

  private synchronized List<CatalogCommand.CheckRows> checkMove(Commit commit) {
    return Stream.ofNullable(copiedTables.checkMove(client.getCachedState(), commit)).toList();
  }

  /** Returns the preconditions of a change that was resolved at {@code loadVersion}. */
  private synchronized List<CatalogCommand.CheckRows> createRowChecks(
      SchemaChange change, List<TableSchema> changedTables, CatalogState after, long loadVersion) {
    CatalogState committed = client.getCachedState();
    List<CatalogCommand.CheckRows> checks = new ArrayList<>();
    if (change instanceof SchemaChange.BeginErasure erasure) {
      checks.add(
          new CatalogCommand.CheckRows(erasure.tableId(), erasure.loadVersion(), null, true));
    }
    for (TableSchema table : changedTables) {
      if (TransactionStep.discardsData(change, table, after)) {
        checks.add(
            requireNonNullElse(
                copiedTables.checkMove(committed, table.id(), null),
                new CatalogCommand.CheckRows(table.id(), loadVersion, null, false)));
      }
    }
    // No other transaction can change a table that is temporary or not yet committed.
    checks.removeIf(check -> committed.findTable(check.tableId()) == null);
    return checks;
  }

  private boolean isStaging() {
    return stagingVersion != null || getStepCount() > 0;
  }

  @Override
  public boolean stagesChanges(long tableId) {
    return isStaging() || isTemporary(tableId);
  }

  private boolean isTemporary(long tableId) {
    Table table = getCachedState().findTable(tableId);
    return table != null && table.schema().isTemporary();
  }

  public synchronized int getStepCount() {
    return steps.size();
  }

  /** Returns the table that the latest step has created. */
  public synchronized TableSchema getLastCreatedTable() {
    return getCachedState()
        .getTable(((CatalogCommand.WithReservedIds) steps.getLast().command()).firstId())
        .schema();
  }

  @Override
  public CatalogLease readState() {
    return addSteps(client.readState());
  }

  /** See {@link CatalogClient#readStateUnlessCanceled}. */
  public CatalogLease readStateUnlessCanceled() {
    return addSteps(client.readStateUnlessCanceled());
  }

  /** Like {@link #readState}, but it may lack the latest commits. */
  public CatalogLease leaseCachedState() {
    return addSteps(client.leaseCachedState());
  }

  /** See {@link CatalogClient#startOptimisticRead}. Returns null if the session has own changes. */
  public synchronized @Nullable OptimisticRead startOptimisticRead() {
    return steps.isEmpty() && !hasTemporaryTables() ? client.startOptimisticRead() : null;
  }

  private synchronized CatalogLease addSteps(CatalogLease lease) {
    try {
      // A lease also keeps the files of later states.
      CatalogState base = client.getCachedState();
      TemporaryTables committed = temporaryTables;
      return new CatalogLease(applySteps(base), () -> committed.addToState(base), lease::close);
    } catch (RuntimeException failure) {
      lease.close();
      throw failure;
    }
  }

  @Override
  public synchronized CatalogState getCachedState() {
    return applySteps(client.getCachedState());
  }

  private synchronized CatalogState applySteps(CatalogState base) {
    if (steps.isEmpty() && temporaryTables.tables().isEmpty()) {
      return base;
    }
    if (view == null || view.base.position() != base.position()) {
      view = new View(base, replaySteps(base));
    }
    return view.state;
  }

  private CatalogState replaySteps(CatalogState base) {
    if (temporaryTables.hasExpiredWrite(base)) {
      // Without the tables, their names would denote the permanent tables that they hide.
      SqlException reason =
          new SqlException(
              SqlState.ADMIN_SHUTDOWN,
              "terminating connection because its temporary tables expired while the broker had no contact with the catalog, or a backup was restored");
      terminateSession.accept(reason);
      throw reason;
    }
    CatalogState state = temporaryTables.addToState(base);
    try {
      for (TransactionStep step : steps) {
        step.rowChecks().forEach(check -> RowConflicts.checkRows(base, check));
        state = step.applyToState(state);
      }
    } catch (SqlException rejection) {
      throw TransactionRules.convertRejection(rejection);
    }
    return state;
  }

  /** Returns the command that applies {@code change} to the objects that {@code snapshot} has. */
  public static CatalogCommand.ChangeSchema bindChange(SchemaChange change, CatalogState snapshot) {
    DefinitionLimits.checkChange(snapshot, change);
    return new CatalogCommand.ChangeSchema(change, NameCollector.collectNames(change, snapshot));
  }

  @Override
  public void changeSchema(SchemaChange change, List<Authorization> authorizations) {
    changeSchema(new CatalogCommand.ChangeSchema(change), authorizations);
  }

  public void changeSchema(
      CatalogCommand.ChangeSchema command, List<Authorization> authorizations) {
    if (!isStaging() && !hasTemporaryTables() && !createsTemporaryTable(command.change())) {
      submitDefinition(command, authorizations);
      return;
    }
    try {
      applyDefinition(command, authorizations);
    } catch (SqlException rejection) {
      // The statement's snapshot had the table, so another transaction has dropped it.
      throw isStaging() && rejection.getState() == SqlState.UNDEFINED_TABLE
          ? TransactionRules.convertRejection(rejection)
          : rejection;
    }
  }

  /** Until an upgrade is finalized only the broker can check names, on the latest state. */
  private void submitDefinition(
      CatalogCommand.ChangeSchema command, List<Authorization> authorizations) {
    if (command.names() == null || supportsResolvedNames()) {
      client.changeSchema(command, authorizations);
      return;
    }
    try (CatalogLease lease = client.readState()) {
      var _ =
          TransactionRules.tryStep(
              lease.getState(),
              CatalogClient.authorizeCommand(command, authorizations),
              System.currentTimeMillis());
    }
    client.changeSchema(command.change(), authorizations);
  }

  private boolean supportsResolvedNames() {
    return client.getCachedState().featureLevel() >= ResolvedNames.FEATURE_LEVEL;
  }

  private void applyDefinition(
      CatalogCommand.ChangeSchema command, List<Authorization> authorizations) {
    SchemaChange change = command.change();
    CatalogState before = getCachedState();
    DefinitionLimits.checkChange(before, change);
    long timeMillis = System.currentTimeMillis();
    TransactionRules.StepResult trial =
        TransactionRules.tryStep(
            before, CatalogClient.authorizeCommand(command, authorizations), timeMillis);
    List<TableSchema> changedTables = TransactionStep.listChangedTables(before, trial.state());
    boolean isTemporary =
        createsTemporaryTable(change) || changedTables.stream().anyMatch(TableSchema::isTemporary);
    if (!isStaging() && !isTemporary) {
      submitDefinition(command, authorizations);
    } else if (isTemporary && change instanceof SchemaChange.ChangeAll(var changes)) {
      // Some of them may concern permanent tables.
      stageChanges(
          requireNonNullElse(stagingVersion, before.loadVersion()),
          () ->
              changes.forEach(each ->
                  changeSchema(
                      new CatalogCommand.ChangeSchema(each, command.names()), authorizations)));
    } else {
      checkRemovalsCommitted(change);
      long loadVersion = requireNonNullElse(stagingVersion, before.loadVersion());
      addStep(
          new TransactionStep(
              createRowChecks(change, changedTables, trial.state(), loadVersion),
              TransactionStep.createChecks(changedTables),
              reserveIds(command, trial),
              authorizations,
              isTemporary,
              timeMillis));
      if (createsTemporaryTable(change)) {
        recordTemporaryOwner(
            authorizations.getFirst().checkRights(before.users(), before.namespace()).getUser());
      }
    }
  }

  private synchronized void recordTemporaryOwner(User owner) {
    temporaryOwners.put(getLastCreatedTable().id(), owner);
  }

  /** Returns the roles that created the temporary tables, by table ID. */
  public synchronized Map<Long, User> getTemporaryOwners() {
    return Map.copyOf(temporaryOwners);
  }

  private synchronized boolean hasTemporaryTables() {
    return !temporaryTables.tables().isEmpty();
  }

  private static boolean createsTemporaryTable(SchemaChange change) {
    return change instanceof SchemaChange.CreateTable(TableSchema table) && table.isTemporary();
  }

  /** A removal that a step makes gets its ID only at COMMIT. */
  private void checkRemovalsCommitted(SchemaChange change) {
    switch (change) {
      case SchemaChange.ChangeAll(var changes) -> changes.forEach(this::checkRemovalsCommitted);
      case SchemaChange.PurgeRemoval(long removalId) -> getCommittedRemoval(removalId);
      case SchemaChange.RestoreColumn(long removalId) -> getCommittedRemoval(removalId);
      case SchemaChange.RestoreTable(long removalId) -> getCommittedRemoval(removalId);
      default -> {}
    }
  }

  private Removal getCommittedRemoval(long removalId) {
    return client.getCachedState().retained().getRemoval(removalId);
  }

  /** The files and later steps of the transaction name new objects by these IDs. */
  private CatalogCommand reserveIds(CatalogCommand command, TransactionRules.StepResult trial) {
    if (trial.idCount() + trial.projectionIdCount() == 0) {
      return command;
    }
    return new CatalogCommand.WithReservedIds(
        reserveIds(false, trial.idCount()),
        (int) reserveIds(true, trial.projectionIdCount()),
        command);
  }

  private long reserveIds(boolean isProjection, int count) {
    return count == 0
        ? 0
        : client.submitReservation(new CatalogCommand.ReserveIds(isProjection, count));
  }

  private synchronized void addStep(TransactionStep step) {
    if (steps.size() == MAX_STEP_COUNT) {
      throw SqlException.of(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          "a transaction may have %d loads and DDL statements",
          MAX_STEP_COUNT);
    }
    CatalogState base = client.getCachedState();
    step.rowChecks().forEach(check -> RowConflicts.checkRows(base, check));
    CatalogState state = step.applyToState(applySteps(base));
    if (step.isTemporary()) {
      var _ = TemporaryTables.extractTables(state);
    }
    memory.addStep(step.command());
    steps.add(step);
    view = new View(base, state);
  }

  @Override
  public OpenWrite beginWrite(long tableId) {
    return client.openWrite(
        stagesChanges(tableId)
            ? new CatalogCommand.BeginStagedWrite(tableId)
            : new CatalogCommand.BeginWrite(tableId),
        tableId,
        this);
  }

  @Override
  public long commitWrite(Commit commit, List<Authorization> statementAuthorizations) {
    List<Authorization> authorizations =
        CommitRequirements.addRequirements(statementAuthorizations, commit, getCachedState());
    // If others remove or restore rows of its loads from now on, the commit's parts are outdated.
    List<CatalogCommand.CheckRows> rowChecks = checkMove(commit);
    if (commit.overwrite() != null) {
      commit.overwrite().checkNoUndatedRestore(client.getCachedState(), commit.tableId());
    }
    if (!stagesChanges(commit.tableId())) {
      return client.commitWrite(commit, authorizations);
    }
    Long removalId = commit.restoredRemovalId();
    if (commit.overwrite() != null
        || (removalId != null && getCommittedRemoval(removalId).kind() == Removal.Kind.OVERWRITE)) {
      // The history of overwrites identifies each by its load version, which steps share.
      throw new SqlException(
          SqlState.FEATURE_NOT_SUPPORTED,
          "an overwrite of a range, or its restore, must be the only change of its transaction, which cannot read it, and needs a permanent table");
    }
    addStep(
        new TransactionStep(
            rowChecks,
            List.of(),
            commit,
            authorizations,
            isTemporary(commit.tableId()),
            System.currentTimeMillis()));
    return client.getCachedState().loadVersion();
  }

  @Override
  public void prepareWrite(CatalogCommand command) {
    client.prepareWrite(command);
  }

  @Override
  public synchronized void abortWrite(long writeId) {
    if (!collectWriteIds(steps).contains(writeId)
        && !temporaryTables.writeIds().contains(writeId)) {
      client.abortWrite(writeId);
    }
  }

  @Override
  public long submitCommand(CatalogCommand command) {
    return client.submitCommand(command);
  }

  @Override
  public synchronized boolean hasStagedRemoval(long tableId) {
    return steps.stream()
        .anyMatch(step ->
            step.command() instanceof Commit commit
                && commit.tableId() == tableId
                && !commit.removedParts().isEmpty());
  }

  private static Set<Long> collectWriteIds(List<TransactionStep> selected) {
    Set<Long> writeIds = new HashSet<>();
    for (TransactionStep step : selected) {
      if (step.command() instanceof Commit commit) {
        writeIds.add(commit.writeId());
      }
    }
    return writeIds;
  }

  /**
   * Commits the steps as one entry, and returns the load version after it. After a failure the
   * caller must roll back.
   *
   * @param confirmReplicas returns a commit whose new files are known to be on their replicas
   */
  public long commitSteps(UnaryOperator<Commit> confirmReplicas, Runnable checkCancellation) {
    CatalogState state;
    try (CatalogLease lease = readState()) {
      state = lease.getState();
    }
    TemporaryTables remainingTables = TemporaryTables.extractTables(state);
    List<TransactionStep> permanentSteps = listPermanentSteps();
    Set<Long> writeIds = collectWriteIds(permanentSteps);
    List<CatalogCommand> commands = new ArrayList<>();
    for (TransactionStep step : permanentSteps) {
      List<CatalogCommand> pieces =
          step.command() instanceof Commit commit
              ? CommitSplitter.splitCommit(confirmReplicas.apply(commit), writeIds.size())
              : List.of(supportsResolvedNames() ? step.command() : removeNames(step.command()));
      pieces.subList(0, pieces.size() - 1).forEach(client::prepareWrite);
      commands.addAll(step.listCommands(pieces.getLast()));
    }
    commands.addAll(0, listRowChecks(permanentSteps));
    checkCancellation.run();
    long loadVersion =
        commands.isEmpty()
            ? state.loadVersion()
            : client.submitCommand(new CatalogCommand.CommitTransaction(commands));
    writeIds.forEach(client::forgetWrite);
    finishTransaction(remainingTables);
    return loadVersion;
  }

  /** Until an upgrade is finalized only the broker can apply them, to the latest state. */
  private List<CatalogCommand> listRowChecks(List<TransactionStep> selected) {
    CatalogState committed = client.getCachedState();
    var checks = selected.stream().flatMap(step -> step.rowChecks().stream()).distinct();
    if (committed.featureLevel() >= RowConflicts.FEATURE_LEVEL) {
      return List.copyOf(checks.toList());
    }
    synchronized (this) {
      var _ = applySteps(committed);
    }
    return checks
        .<CatalogCommand>flatMap(
            check -> Stream.ofNullable(RowConflicts.createLegacyCheck(committed, check)))
        .toList();
  }

  private static CatalogCommand removeNames(CatalogCommand command) {
    return switch (command) {
      case CatalogCommand.ChangeSchema named -> new CatalogCommand.ChangeSchema(named.change());
      case CatalogCommand.WithReservedIds(long firstId, int firstProjectionId, var inner) ->
          new CatalogCommand.WithReservedIds(firstId, firstProjectionId, removeNames(inner));
      default -> command;
    };
  }

  private synchronized List<TransactionStep> listPermanentSteps() {
    return steps.stream().filter(step -> !step.isTemporary()).toList();
  }

  private synchronized void finishTransaction(TemporaryTables remainingTables) {
    Set<Long> writeIds = collectWriteIds(steps);
    writeIds.addAll(temporaryTables.writeIds());
    steps.clear();
    copiedTables.discardCopies(0);
    temporaryTables = remainingTables;
    memory.finishTransaction(remainingTables);
    temporaryOwners.keySet().retainAll(remainingTables.loads().keySet());
    view = null;
    writeIds.forEach(this::abortWrite);
  }

  /** Discards all but the first {@code stepCount} steps. */
  public synchronized void rollBackSteps(int stepCount) {
    copiedTables.discardCopies(stepCount);
    List<TransactionStep> discarded =
        steps.subList(Math.min(stepCount, steps.size()), steps.size());
    if (!discarded.isEmpty()) {
      collectWriteIds(discarded).forEach(client::abortWrite);
      discarded.clear();
      memory.rollBackSteps(stepCount);
      view = null;
    }
  }

  public synchronized void dropTemporaryTables() {
    temporaryTables.writeIds().forEach(client::abortWrite);
    temporaryTables = TemporaryTables.EMPTY;
    memory.dropTemporaryTables();
    view = null;
  }
}
