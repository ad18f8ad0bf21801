package dev.skipline.catalog;

import static dev.skipline.catalog.state.TransactionRules.countRows;
import static java.util.Objects.requireNonNullElse;

import dev.skipline.catalog.state.CatalogCommand;
import dev.skipline.catalog.state.CatalogState;
import dev.skipline.catalog.state.Commit;
import dev.skipline.catalog.state.CommitSplitter;
import dev.skipline.catalog.state.LoadRecord;
import dev.skipline.catalog.state.NameCollector;
import dev.skipline.catalog.state.Removal;
import dev.skipline.catalog.state.ResolvedNames;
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
import org.jspecify.annotations.Nullable;
import org.pcollections.PSortedMap;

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

  /** A table as the transaction first stored rows from it, after {@code stepCount} steps. */
  private record Copy(int stepCount, long loadVersion, long rowCount) {}

  private final CatalogClient client;
  private final Consumer<SqlException> terminateSession;

  // Guarded by this.
  private final List<TransactionStep> steps = new ArrayList<>();
  private final Map<Long, Copy> copiesByTable = new HashMap<>();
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

  /** Lets a later step discard {@code table} only if no other transaction changes its rows. */
  public synchronized void recordCopy(Table table, long loadVersion) {
    copiesByTable.putIfAbsent(
        table.schema().id(), new Copy(steps.size(), loadVersion, countRows(table)));
  }

  /**
   * A move of rows would lose a load that its copy lacks, and would double the rows that another
   * transaction has moved meanwhile.
   */
  private synchronized CatalogCommand.CheckTable createDiscardCheck(
      TableSchema table, long loadVersion) {
    Copy copy = copiesByTable.get(table.id());
    if (copy == null) {
      return new CatalogCommand.CheckTable(table.id(), table.epoch(), loadVersion, null);
    }
    CatalogState base = client.getCachedState();
    long ownRowCountChange =
        countRows(applySteps(base).getTable(table.id()))
            - countRows(replaySteps(base, copy.stepCount).getTable(table.id()));
    return new CatalogCommand.CheckTable(
        table.id(), table.epoch(), copy.loadVersion, copy.rowCount + ownRowCountChange);
  }

  /** Checks the same for a move by DELETE, which tolerates later loads that keep all their rows. */
  public synchronized void checkMove(TableSchema table) {
    Copy copy = copiesByTable.get(table.id());
    if (copy == null || table.isTemporary()) {
      return;
    }
    CatalogState base = client.getCachedState();
    PSortedMap<String, LoadRecord> ownLoads = applySteps(base).getLoads(table.id());
    long expectedRowCount = copy.rowCount;
    boolean hasConflict = false;
    for (LoadRecord load : base.getLoads(table.id()).values()) {
      if (!load.removed() && load.loadVersion() > copy.loadVersion) {
        expectedRowCount += load.rowCount();
        hasConflict |= ownLoads.getOrDefault(load.loadId(), load).countDeletedRows() > 0;
      }
      hasConflict |= load.restoreVersion() > copy.loadVersion;
    }
    if (hasConflict
        || expectedRowCount != countRows(replaySteps(base, copy.stepCount).getTable(table.id()))) {
      throw SqlException.of(
          SqlState.SERIALIZATION_FAILURE,
          "after this transaction copied table \"%s\", another one has removed or restored rows, or added rows that this one deletes; repeat the transaction",
          table.name());
    }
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
      view = new View(base, replaySteps(base, steps.size()));
    }
    return view.state;
  }

  private CatalogState replaySteps(CatalogState base, int stepCount) {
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
      for (TransactionStep step : steps.subList(0, stepCount)) {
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
    boolean isTemporary =
        createsTemporaryTable(change)
            || TransactionStep.listChangedTables(before, trial.state()).stream()
                .anyMatch(TableSchema::isTemporary);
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
              TransactionStep.createChecks(
                  change, before, trial.state(), table -> createDiscardCheck(table, loadVersion)),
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
    checkCancellation.run();
    long loadVersion =
        commands.isEmpty()
            ? state.loadVersion()
            : client.submitCommand(new CatalogCommand.CommitTransaction(commands));
    writeIds.forEach(client::forgetWrite);
    finishTransaction(remainingTables);
    return loadVersion;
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
    copiesByTable.clear();
    temporaryTables = remainingTables;
    memory.finishTransaction(remainingTables);
    temporaryOwners.keySet().retainAll(remainingTables.loads().keySet());
    view = null;
    writeIds.forEach(this::abortWrite);
  }

  /** Discards all but the first {@code stepCount} steps. */
  public synchronized void rollBackSteps(int stepCount) {
    copiesByTable.values().removeIf(copy -> copy.stepCount >= stepCount);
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
