package dev.skipline.ingest.coordinator;

import static java.util.Objects.requireNonNull;

import dev.skipline.catalog.Catalog;
import dev.skipline.catalog.CatalogLease;
import dev.skipline.catalog.state.CatalogCommand;
import dev.skipline.catalog.state.CatalogState;
import dev.skipline.catalog.state.Commit;
import dev.skipline.catalog.state.CommitConflicts;
import dev.skipline.catalog.state.LoadRecord;
import dev.skipline.core.error.SqlException;
import dev.skipline.core.error.SqlState;
import dev.skipline.core.filter.Domain;
import dev.skipline.core.filter.Filter;
import dev.skipline.core.schema.Column;
import dev.skipline.ingest.rewrite.DeletionBarrier;
import dev.skipline.ingest.rewrite.RowDeleter;
import dev.skipline.ingest.worker.NodeSlots;
import dev.skipline.ingest.worker.WriteJob;
import dev.skipline.planner.database.QueryContext;
import dev.skipline.planner.database.RowDeletion;
import dev.skipline.planner.database.RowSelector;
import dev.skipline.storage.part.Part;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Commits one DELETE, and finds its rows again if a concurrent commit has replaced their parts. */
record DeleteCommitter(Catalog catalog, WriteJob job, RowDeletion deletion, QueryContext context) {
  private static final int MAX_ATTEMPTS = 10;

  /** Later attempts discard the learned parts, which shortens the time in which they conflict. */
  private static final int MAX_CORRECTING_ATTEMPTS = 3;

  /** Returns the number of deleted rows. */
  long deleteRows() {
    if (!catalog.getCachedState().getTable(job.getSchema().id()).learnedProjections().isEmpty()) {
      // Like any build of learned parts, their correction avoids slow nodes.
      job.shareSlots(new NodeSlots(), 0);
    }
    DeletionBarrier.awaitBarriers(catalog, job.getSchema().id(), context);
    try (DeletionBarrier barrier = new DeletionBarrier(catalog, job.getSchema().id())) {
      return commitWithRetries(barrier);
    }
  }

  private long commitWithRetries(DeletionBarrier barrier) {
    for (int attempt = 1; ; attempt++) {
      long startNanos = System.nanoTime();
      reserveLoads();
      try (CatalogLease lease = catalog.readState()) {
        CatalogState state = lease.getState();
        Commit commit =
            new RowDeleter(job, state, attempt <= MAX_CORRECTING_ATTEMPTS, context)
                .prepareCommit(restrictLoads(state), deletion.retainsRows());
        long rowCount = countRows(commit);
        checkRowCount(rowCount, state);
        if (commit == null) {
          return 0;
        }
        try {
          job.commitWrite(commit, context);
          return rowCount;
        } catch (SqlException failure) {
          CommitConflicts.checkRetryable(failure, commit, state);
          if (attempt == MAX_ATTEMPTS) {
            throw failure;
          }
          // Waiting longer than an attempt takes would save nothing.
          barrier.blockOtherDeletes(
              job.getWriteId(), Duration.ofNanos(System.nanoTime() - startNanos), context);
        }
      }
    }
  }

  private static long countRows(@Nullable Commit commit) {
    return commit == null ? 0 : requireNonNull(commit.deletion()).countRows();
  }

  /** Keeps merges of the parts that may lose rows from committing, until the transaction ends. */
  private void reserveLoads() {
    List<Part> parts =
        RowDeleter.findCandidates(
            catalog.getCachedState().getTable(job.getSchema().id()), deletion.selector().filter());
    if (!parts.isEmpty()) {
      catalog.prepareWrite(
          new CatalogCommand.ReserveLoads(
              job.getWriteId(), List.copyOf(Part.collectLoadNumbers(parts)), false));
    }
  }

  /** Returns the selector without the loads that the query of its keys has not seen. */
  private RowSelector restrictLoads(CatalogState state) {
    RowSelector selector = deletion.selector();
    RowDeletion.Matches matches = deletion.matches();
    if (matches == null || job.getSchema().isTemporary()) {
      return selector;
    }
    // The transaction's own loads have the version after that of the state.
    List<@Nullable Object> laterLoads =
        state.getLoads(job.getSchema().id()).values().stream()
            .filter(load ->
                load.loadVersion() > matches.loadVersion()
                    && load.loadVersion() <= state.loadVersion())
            .<@Nullable Object>map(LoadRecord::loadNumber)
            .toList();
    if (laterLoads.isEmpty()) {
      return selector;
    }
    Filter isSeen =
        new Filter.InDomain(
            Column.LOAD_NUMBER.toReference(),
            Domain.ofValues(Column.LOAD_NUMBER.type(), laterLoads).complement());
    return new RowSelector(
        Filter.allOf(List.of(selector.filter(), isSeen)),
        selector.keyColumns(),
        selector.keyHashes(),
        selector.seed());
  }

  private void checkRowCount(long rowCount, CatalogState state) {
    RowDeletion.Matches matches = deletion.matches();
    if (matches == null || matches.rowCount() == rowCount) {
      return;
    }
    throw state.loadVersion() != matches.loadVersion()
        ? SqlException.of(
            SqlState.SERIALIZATION_FAILURE,
            "the DELETE matched %d rows, but after a concurrent commit would remove %d; repeat it",
            matches.rowCount(),
            rowCount)
        : SqlException.of(
            SqlState.CARDINALITY_VIOLATION,
            "the DELETE matched %d rows but would remove %d, because a volatile condition chooses among equal rows",
            matches.rowCount(),
            rowCount);
  }
}
