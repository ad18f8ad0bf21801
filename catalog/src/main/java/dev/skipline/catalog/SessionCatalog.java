package dev.skipline.catalog;

import dev.skipline.catalog.state.CatalogCommand;
import dev.skipline.catalog.state.CatalogState;
import dev.skipline.catalog.state.Commit;
import dev.skipline.catalog.state.CommitSplitter;
import dev.skipline.catalog.state.PendingWrite;
import dev.skipline.core.error.SqlException;
import dev.skipline.core.error.SqlState;
import dev.skipline.core.schema.SchemaChange;
import dev.skipline.storage.part.StoredFile;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One session's view of the catalog: the committed state, followed by the session's own
 * <i>steps</i>. A step is a command that is applied to the broker's copy only, and whose write
 * stays open. COMMIT submits the steps of a transaction as one entry. The steps of temporary tables
 * are never submitted, so their files are collected when the session or its broker ends.
 *
 * <p>Changes go directly to the catalog unless they are {@linkplain #stageChanges staged}, follow
 * an uncommitted step or concern a temporary table. Thread-safe.
 */
public final class SessionCatalog implements Catalog, AutoCloseable {
  /** Every step is applied again after each commit of the cluster. */
  private static final int MAX_STEP_COUNT = 1000;

  /**
   * @param tableId 0 if it concerns no single table
   * @param loadVersion the latest one that was known when the step was made
   */
  private record Step(
      CatalogCommand command, long tableId, boolean isTemporary, long loadVersion) {}

  /** The size of one replica of all files that a session has written to its temporary tables. */
  public static final long MAX_TEMPORARY_BYTES =
      Long.getLong("skipline.maxTemporaryBytes", 256 << 20);

  private record View(CatalogState base, CatalogState state) {}

  private final CatalogClient client;

  // Guarded by this.
  private final List<Step> steps = new ArrayList<>();
  private final Map<Long, Long> lockWriteIdsByTable = new HashMap<>();
  private @Nullable View view;
  private boolean isStaging;

  /** The leading steps, which earlier transactions made to temporary tables. */
  private int committedStepCount;

  public SessionCatalog(CatalogClient client) {
    this.client = client;
  }

  /** Runs {@code action}, whose changes become steps. */
  public void stageChanges(Runnable action) {
    boolean wasStaging = setStaging(true);
    try {
      action.run();
    } finally {
      setStaging(wasStaging);
    }
  }

  private synchronized boolean setStaging(boolean value) {
    boolean previous = isStaging;
    isStaging = value;
    return previous;
  }

  /** Whether a change would now become a step, whatever its table. */
  public synchronized boolean isStaging() {
    return isStaging || getStepCount() > 0;
  }

  /** Whether the transaction has locked a table other than {@code tableId}. */
  public synchronized boolean holdsOtherLock(long tableId) {
    return lockWriteIdsByTable.keySet().stream().anyMatch(id -> id != tableId);
  }

  /** Returns the number of uncommitted steps. */
  public synchronized int getStepCount() {
    return steps.size() - committedStepCount;
  }

  @Override
  public CatalogLease readState() {
    CatalogLease lease = client.readState();
    try {
      CatalogState state = applySteps(lease.getState());
      return new CatalogLease(state, lease::close);
    } catch (RuntimeException failure) {
      lease.close();
      throw failure;
    }
  }

  @Override
  public CatalogState getCachedState() {
    return applySteps(client.getCachedState());
  }

  private synchronized CatalogState applySteps(CatalogState base) {
    if (steps.isEmpty()) {
      return base;
    }
    if (view == null || view.base.position() != base.position()) {
      CatalogState state = base;
      for (int index = 0; index < steps.size(); index++) {
        try {
          state = applyStep(state, steps.get(index).command);
        } catch (SqlException rejection) {
          if (index >= committedStepCount) {
            throw createConflictError(rejection);
          }
          close();
          throw SqlException.of(
              SqlState.SERIALIZATION_FAILURE,
              "the temporary tables of this session were lost: %s",
              rejection.getMessage());
        }
      }
      view = new View(base, state);
    }
    return view.state;
  }

  /** Replicas are confirmed again at COMMIT, so a node's restart does not end the transaction. */
  private static CatalogState applyStep(CatalogState state, CatalogCommand command) {
    return state.applyStep(
        command instanceof Commit commit ? commit.withoutConfirmation() : command);
  }

  private static SqlException createConflictError(SqlException rejection) {
    return SqlException.of(
        SqlState.SERIALIZATION_FAILURE,
        "could not serialize access due to a concurrent change; repeat the transaction: %s",
        rejection.getMessage());
  }

  @Override
  public void changeSchema(SchemaChange change) {
    List<SchemaChange> changes =
        change instanceof SchemaChange.ChangeAll all ? all.changes() : List.of(change);
    if (!isStaging() && changes.stream().noneMatch(this::isTemporary)) {
      client.changeSchema(change);
      return;
    }
    List<Step> added = new ArrayList<>();
    for (SchemaChange each : changes) {
      if (each instanceof SchemaChange.PurgeRemoval || each instanceof SchemaChange.RestoreTable) {
        throw createRemovalError();
      }
      long tableId = each instanceof SchemaChange.OfTable ofTable ? ofTable.tableId() : 0;
      SchemaChange identified = each;
      if (each instanceof SchemaChange.CreateTable
          || each instanceof SchemaChange.CreateProjection) {
        long id = client.submitCommand(new CatalogCommand.ReserveId(tableId != 0));
        identified = new SchemaChange.CreateWithId(each, id);
        tableId = tableId != 0 ? tableId : id;
      } else if (each instanceof SchemaChange.AddColumn
          || each instanceof SchemaChange.ReplaceColumn) {
        // Later steps and pending loads name the column by this ID.
        int columnId = getCachedState().getTable(tableId).schema().lastColumnId() + 1;
        identified = new SchemaChange.CreateWithId(each, columnId);
      }
      added.add(
          createStep(new CatalogCommand.ChangeSchema(identified), tableId, isTemporary(each)));
    }
    addSteps(added);
  }

  private Step createStep(CatalogCommand command, long tableId, boolean isTemporary) {
    return new Step(command, tableId, isTemporary, client.getCachedState().loadVersion());
  }

  /** A removal that a step makes gets its ID only at COMMIT. */
  private static SqlException createRemovalError() {
    return new SqlException(
        SqlState.ACTIVE_SQL_TRANSACTION,
        "RESTORE and PURGE must be the only change in their transaction and be followed by COMMIT");
  }

  private boolean isTemporary(SchemaChange change) {
    return change instanceof SchemaChange.CreateTable create
        ? create.table().isTemporary()
        : change instanceof SchemaChange.OfTable ofTable && isTemporary(ofTable.tableId());
  }

  private synchronized boolean isTemporary(long tableId) {
    return steps.stream().anyMatch(step -> step.isTemporary && step.tableId == tableId);
  }

  /** Adds all of {@code added}, or throws the first rejection. */
  private synchronized CatalogState addSteps(List<Step> added) {
    if (steps.size() + added.size() > MAX_STEP_COUNT
        && !added.stream().allMatch(SessionCatalog::dropsTable)) {
      throw SqlException.of(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          "a transaction and the temporary tables of its session may have %d changes in all",
          MAX_STEP_COUNT);
    }
    if (Stream.concat(steps.stream(), added.stream())
            .mapToLong(step ->
                step.isTemporary && step.command instanceof Commit commit
                    ? commit.listNewFiles().stream().mapToLong(StoredFile::byteCount).sum()
                    : 0)
            .sum()
        > MAX_TEMPORARY_BYTES) {
      throw createQuotaError();
    }
    CatalogState base = client.getCachedState();
    CatalogState state = applySteps(base);
    for (Step step : added) {
      state = applyStep(state, step.command);
    }
    steps.addAll(added);
    view = new View(base, state);
    return state;
  }

  public static SqlException createQuotaError() {
    return SqlException.of(
        SqlState.CONFIGURATION_LIMIT_EXCEEDED,
        "the temporary tables of a session may take %d MiB; drop one",
        MAX_TEMPORARY_BYTES >> 20);
  }

  /** Returns the client that reads and commits without this session's steps. */
  public CatalogClient getClient() {
    return client;
  }

  private static boolean dropsTable(Step step) {
    return step.command instanceof CatalogCommand.ChangeSchema(var change)
        && change instanceof SchemaChange.DropTable;
  }

  @Override
  public OpenWrite beginWrite(long tableId) {
    return CatalogClient.describeWrite(
        this, client.openWrite(new CatalogCommand.BeginStagedWrite(tableId)), tableId);
  }

  @Override
  public long commitWrite(Commit commit) {
    boolean isTemporary = isTemporary(commit.tableId());
    if (!isStaging() && !isTemporary) {
      return client.commitWrite(commit);
    }
    if (commit.restoredRemovalId() != null) {
      throw createRemovalError();
    }
    return addSteps(List.of(createStep(commit, commit.tableId(), isTemporary))).loadVersion();
  }

  @Override
  public void prepareWrite(CatalogCommand command) {
    client.prepareWrite(command);
  }

  @Override
  public synchronized void abortWrite(long writeId) {
    if (steps.stream()
        .noneMatch(step -> step.command instanceof Commit commit && commit.writeId() == writeId)) {
      client.abortWrite(writeId);
    }
  }

  /** Takes the lock of a table for all days until the transaction ends; false if another has it. */
  public boolean tryLockTable(long tableId) {
    Long writeId = findLockWrite(tableId);
    if (writeId == null) {
      try (CatalogLease lease = client.readState()) {
        if (lease.getState().findLock(tableId) != null) {
          return false;
        }
      }
    }
    long holderId =
        writeId != null ? writeId : client.openWrite(new CatalogCommand.BeginStagedWrite(tableId));
    try {
      client.prepareWrite(new CatalogCommand.LockDays(holderId, PendingWrite.DayLock.ALL_DAYS));
    } catch (SqlException failure) {
      if (writeId == null) {
        client.abortWrite(holderId);
      }
      if (failure.getState() == SqlState.LOCK_NOT_AVAILABLE) {
        return false;
      }
      throw failure;
    }
    synchronized (this) {
      lockWriteIdsByTable.put(tableId, holderId);
    }
    return true;
  }

  /**
   * Lets compaction work on a locked table, except on {@code days} and those that steps rewrite.
   */
  public void narrowLock(long tableId, Set<Integer> days) {
    Set<Integer> lockedDays = new TreeSet<>(days);
    for (Step step : listUncommittedSteps()) {
      if (step.tableId == tableId && step.command instanceof Commit commit) {
        commit.removedParts().forEach(part -> lockedDays.add(part.day()));
      }
    }
    Long writeId = findLockWrite(tableId);
    if (writeId == null) {
      return;
    }
    client.prepareWrite(
        new CatalogCommand.LockDays(
            writeId, new PendingWrite.DayLock(false, List.copyOf(lockedDays))));
  }

  private synchronized @Nullable Long findLockWrite(long tableId) {
    return lockWriteIdsByTable.get(tableId);
  }

  private synchronized List<Step> listUncommittedSteps() {
    return List.copyOf(steps.subList(committedStepCount, steps.size()));
  }

  /**
   * Commits the steps as one entry and returns the load version after it. After a failure the
   * caller may repeat it or roll back.
   *
   * @param confirmReplicas returns a commit whose new files are known to be on their replicas
   */
  public long commitSteps(UnaryOperator<Commit> confirmReplicas) {
    List<Step> permanentSteps =
        listUncommittedSteps().stream().filter(step -> !step.isTemporary).toList();
    List<CatalogCommand> commands = new ArrayList<>(createLoadChecks(permanentSteps));
    for (Step step : permanentSteps) {
      List<CatalogCommand> pieces =
          step.command instanceof Commit commit
              ? CommitSplitter.splitCommit(confirmReplicas.apply(commit))
              : List.of(step.command);
      pieces.subList(0, pieces.size() - 1).forEach(client::prepareWrite);
      commands.add(pieces.getLast());
    }
    long loadVersion = client.getCachedState().loadVersion();
    if (!commands.isEmpty()) {
      // The next DELETE finds the lock free as soon as this one is acknowledged.
      synchronized (this) {
        lockWriteIdsByTable
            .values()
            .forEach(writeId -> commands.add(new CatalogCommand.AbortWrite(writeId)));
      }
      loadVersion = client.submitCommand(new CatalogCommand.CommitTransaction(commands));
    }
    finishTransaction(permanentSteps, !commands.isEmpty());
    return loadVersion;
  }

  /**
   * A step that discards data also discards that of later loads, which the other steps have not
   * copied. Without other steps, the transaction simply follows those loads.
   */
  private static List<CatalogCommand> createLoadChecks(List<Step> permanentSteps) {
    if (permanentSteps.stream().allMatch(SessionCatalog::discardsData)) {
      return List.of();
    }
    return permanentSteps.stream()
        .filter(SessionCatalog::discardsData)
        .<CatalogCommand>map(
            step -> new CatalogCommand.CheckNoNewLoad(step.tableId, step.loadVersion))
        .toList();
  }

  private static boolean discardsData(Step step) {
    return step.command instanceof CatalogCommand.ChangeSchema(var change)
        && (change instanceof SchemaChange.TruncateTable
            || change instanceof SchemaChange.DropTable
            || change instanceof SchemaChange.DropColumn);
  }

  private synchronized void finishTransaction(List<Step> permanentSteps, boolean hasReleasedLocks) {
    for (Step step : permanentSteps) {
      if (step.command instanceof Commit commit) {
        client.forgetWrite(commit.writeId());
      }
    }
    if (hasReleasedLocks) {
      lockWriteIdsByTable.values().forEach(client::forgetWrite);
    }
    Set<Long> droppedTableIds =
        steps.stream()
            .filter(SessionCatalog::dropsTable)
            .map(Step::tableId)
            .collect(Collectors.toSet());
    Predicate<Step> isFinished =
        step -> !step.isTemporary || droppedTableIds.contains(step.tableId);
    abortWrites(steps.stream().filter(isFinished).toList());
    steps.removeIf(isFinished);
    committedStepCount = steps.size();
    rollBackSteps(0);
  }

  /** Discards all but the first {@code stepCount} uncommitted steps; with 0, also the locks. */
  public synchronized void rollBackSteps(int stepCount) {
    List<Step> discarded =
        steps.subList(Math.min(committedStepCount + stepCount, steps.size()), steps.size());
    abortWrites(discarded);
    discarded.clear();
    view = null;
    if (stepCount == 0) {
      lockWriteIdsByTable.values().forEach(client::abortWrite);
      lockWriteIdsByTable.clear();
    }
  }

  private void abortWrites(List<Step> discarded) {
    for (Step step : discarded) {
      if (step.command instanceof Commit commit) {
        client.abortWrite(commit.writeId());
      }
    }
  }

  /** Rolls back and drops the temporary tables. The view stays usable. */
  @Override
  public synchronized void close() {
    committedStepCount = 0;
    rollBackSteps(0);
  }
}
