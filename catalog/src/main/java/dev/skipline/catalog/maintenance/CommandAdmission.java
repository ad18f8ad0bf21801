package dev.skipline.catalog.maintenance;

import static java.util.Objects.requireNonNull;

import dev.skipline.catalog.DefinitionLimits;
import dev.skipline.catalog.state.CatalogCommand;
import dev.skipline.catalog.state.CatalogEntry;
import dev.skipline.catalog.state.CatalogState;
import dev.skipline.catalog.state.CommandResult;
import dev.skipline.catalog.state.Commit;
import dev.skipline.catalog.state.LoadRecord;
import dev.skipline.catalog.state.TrialLimits;
import dev.skipline.core.error.SqlException;
import dev.skipline.core.schema.SchemaChange;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.BiFunction;
import java.util.function.Supplier;

/**
 * Keeps out of the log each request that would take too long to apply or make the state too large.
 * Once committed, an entry can be neither refused nor canceled, and a restart applies it again.
 * Thread-safe.
 */
final class CommandAdmission {
  /** A member holds the state and, while it writes snapshots, several encoded copies. */
  private static final int HEAP_DIVISOR = 8;

  /** Each commit of a transaction is compared with the earlier ones, which takes quadratic time. */
  private static final int MAX_UNTRIED_COMMIT_COUNT = 16;

  private final Supplier<CatalogState> getState;
  private final BiFunction<String, CatalogCommand, CommandResult> commitToLog;
  private final Duration maxCpuTime;
  private final long maxDefinitionBytes;
  private final LoadRecordLimits loadRecords;

  /** Held from the trial of a schema change to its commit, so that the next trial sees it. */
  private final Lock definitionLock = new ReentrantLock(true);

  private final Lock expiryLock = new ReentrantLock();

  /** {@code commitToLog} takes a request ID, and returns once the command is applied. */
  CommandAdmission(
      Supplier<CatalogState> getState,
      BiFunction<String, CatalogCommand, CommandResult> commitToLog,
      Duration maxCpuTime,
      long heapBytes) {
    this.getState = getState;
    this.commitToLog = commitToLog;
    this.maxCpuTime = maxCpuTime;
    maxDefinitionBytes = heapBytes / HEAP_DIVISOR;
    loadRecords = new LoadRecordLimits(heapBytes / HEAP_DIVISOR);
  }

  CommandResult commitRequest(String requestId, CatalogCommand command)
      throws InterruptedException {
    List<SchemaChange> changes = new ArrayList<>();
    List<Commit> commits = new ArrayList<>();
    collectSteps(command, changes, commits);
    if (changes.isEmpty() && !needsExactExpiry(getState.get(), commits)) {
      return commitIfAdmitted(requestId, command, changes, commits);
    }
    definitionLock.lockInterruptibly();
    try {
      return commitIfAdmitted(requestId, command, changes, commits);
    } finally {
      definitionLock.unlock();
    }
  }

  private CommandResult commitIfAdmitted(
      String requestId, CatalogCommand command, List<SchemaChange> changes, List<Commit> commits) {
    try (LoadRecordLimits.Reservation reservation = loadRecords.reserveRecords(commits)) {
      CatalogState state = getState.get();
      CommandResult earlierResult = state.findResult(requestId);
      if (earlierResult != null) {
        return earlierResult;
      }
      boolean fits = reservation.fitsState(state) || expireLoadRecords(reservation);
      try {
        if (!fits) {
          throw loadRecords.createLimitError();
        }
        if (needsExactExpiry(state, commits)) {
          checkExactExpiry(state, requestId, command);
        }
        commits.forEach(commit -> loadRecords.checkDeletion(state, commit));
        if (!changes.isEmpty() || commits.size() > MAX_UNTRIED_COMMIT_COUNT) {
          CatalogEntry entry = new CatalogEntry(requestId, System.currentTimeMillis(), command);
          CatalogState next = TrialLimits.runTrial(maxCpuTime, () -> state.applyEntry(entry));
          DefinitionLimits.checkGrowth(state, next, changes, maxDefinitionBytes);
        }
      } catch (SqlException refusal) {
        return refuseRequest(state, requestId, refusal);
      }
      return commitToLog.apply(requestId, command);
    }
  }

  /** Returns whether {@code reservation} fits once the records of expired loads have made room. */
  private boolean expireLoadRecords(LoadRecordLimits.Reservation reservation) {
    expiryLock.lock();
    try {
      long today = TimeUnit.MILLISECONDS.toDays(System.currentTimeMillis());
      for (CatalogState state = getState.get();
          !reservation.fitsState(state);
          state = getState.get()) {
        SchemaChange expiry =
            state.featureLevel() < LoadRecord.FEATURE_LEVEL
                ? null
                : reservation.planExpiry(state, today);
        if (expiry == null
            || commitToLog
                    .apply(UUID.randomUUID().toString(), new CatalogCommand.ChangeSchema(expiry))
                    .errorState()
                != null) {
          return false;
        }
      }
      return true;
    } finally {
      expiryLock.unlock();
    }
  }

  /** Below that level, members accept the removal of the first day that retention keeps. */
  private static boolean needsExactExpiry(CatalogState state, List<Commit> commits) {
    return state.featureLevel() < LoadRecord.FEATURE_LEVEL
        && commits.stream().anyMatch(Commit::retention);
  }

  /** Throws if the finalized cluster would reject {@code command}. */
  private static void checkExactExpiry(
      CatalogState state, String requestId, CatalogCommand command) {
    long timeMillis = System.currentTimeMillis();
    CatalogCommand upgrade = new CatalogCommand.RaiseFeatureLevel(LoadRecord.FEATURE_LEVEL);
    CatalogState next =
        state
            .applyEntry(new CatalogEntry(UUID.randomUUID().toString(), timeMillis, upgrade))
            .applyEntry(new CatalogEntry(requestId, timeMillis, command));
    var _ = requireNonNull(next.findResult(requestId)).getValueOrThrow();
  }

  /** The logged refusal keeps a delayed copy of the request from committing after it. */
  private CommandResult refuseRequest(CatalogState state, String requestId, SqlException refusal) {
    return state.featureLevel() >= CatalogCommand.RefuseRequest.FEATURE_LEVEL
        ? commitToLog.apply(
            requestId, new CatalogCommand.RefuseRequest(refusal.getState(), refusal.getMessage()))
        : new CommandResult(requestId, 0, 0, refusal.getState(), refusal.getMessage());
  }

  static void collectSteps(
      CatalogCommand command, List<SchemaChange> changes, List<Commit> commits) {
    switch (command) {
      case CatalogCommand.Authorized wrapper -> collectSteps(wrapper.command(), changes, commits);
      case CatalogCommand.WithReservedIds wrapper ->
          collectSteps(wrapper.command(), changes, commits);
      case CatalogCommand.CommitTransaction transaction ->
          transaction.steps().forEach(step -> collectSteps(step, changes, commits));
      case CatalogCommand.ChangeSchema step -> changes.add(step.change());
      case CatalogCommand.PublishCommit step -> commits.add(step.commit());
      case Commit commit -> commits.add(commit);
      default -> {}
    }
  }
}
