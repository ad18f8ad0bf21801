package dev.skipline.ingest.rewrite;

import dev.skipline.catalog.CatalogClient;
import dev.skipline.catalog.CatalogLease;
import dev.skipline.catalog.placement.PlacementInput;
import dev.skipline.catalog.state.CatalogState;
import dev.skipline.catalog.state.Commit;
import dev.skipline.catalog.state.CommitConflicts;
import dev.skipline.catalog.state.PendingWrite;
import dev.skipline.core.error.SqlException;
import dev.skipline.core.memory.MemoryBudget;
import dev.skipline.core.schema.Projection;
import dev.skipline.ingest.rewrite.Compactor.DayKey;
import dev.skipline.ingest.worker.NodeSlots;
import dev.skipline.ingest.worker.WriteJob;
import dev.skipline.planner.database.QueryContext;
import dev.skipline.rpc.RpcClient;
import dev.skipline.storage.part.Part;
import dev.skipline.storage.part.Table;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Builds and commits some merges of one table while DELETEs continue. It commits only when no write
 * has reserved their days, and delays new DELETEs if that is the only way to find such a moment.
 */
final class MergeJob {
  private static final Logger LOGGER = LoggerFactory.getLogger(MergeJob.class);
  private static final int MAX_COMMIT_ATTEMPTS = 10;

  private static final MemoryBudget MEMORY_POOL =
      new MemoryBudget("merges", Runtime.getRuntime().maxMemory() / 8, null);

  private final CatalogClient catalog;
  private final RpcClient client;
  private final long tableId;
  private final QueryContext context;
  private final DeletionBarrier barrier;
  private final long startNanos = System.nanoTime();

  /** Those that may still commit. They have no outputs until they are built. */
  private final Map<DayKey, Merge> merges = new HashMap<>();

  MergeJob(
      CatalogClient catalog,
      RpcClient client,
      long tableId,
      Map<DayKey, List<Part>> sourcesByDay,
      QueryContext context) {
    this.catalog = catalog;
    this.client = client;
    this.tableId = tableId;
    this.context = context;
    barrier = new DeletionBarrier(catalog, tableId);
    sourcesByDay.forEach((day, sources) -> merges.put(day, new Merge(sources, List.of())));
  }

  /**
   * Returns the days whose merges it has built in vain. Call it once.
   *
   * @param blocksDeletes whether new DELETEs wait during the build too
   * @param throttlingSlots null unless it is a purge, which may use the loads' disk reserve; see
   *     {@link WriteJob#throttleTasks}
   */
  Set<DayKey> runMerges(boolean blocksDeletes, @Nullable NodeSlots throttlingSlots) {
    try (CatalogLease lease = catalog.readState()) {
      if (!updateSources(lease.getState())) {
        return Set.of();
      }
      PlacementInput.checkAcceptsFiles(lease.getState());
    }
    try (barrier;
        WriteJob job = new WriteJob(catalog, client, tableId, true)) {
      if (throttlingSlots != null) {
        job.throttleTasks(throttlingSlots);
        if (!isBackupRunning()) {
          job.allowLoadReserve();
        }
      } else if (isBackupRunning() || !dropsDeletedRows()) {
        job.avoidLoadReserve();
      }
      if (blocksDeletes && !awaitReservations(job)) {
        return Set.copyOf(merges.keySet());
      }
      // An erasure that this state lacks has a greater ID than the write. It therefore covers each
      // output to which its rows are transferred.
      try (CatalogLease lease = catalog.readState()) {
        if (!updateSources(lease.getState())) {
          return Set.of();
        }
        buildMerges(job, lease.getState());
        Set<DayKey> discardedDays = new HashSet<>(merges.keySet());
        if (commitMerges(job, lease.getState().getTable(tableId))) {
          discardedDays.removeAll(merges.keySet());
        }
        return discardedDays;
      }
    }
  }

  /** A backup keeps the sources, so the outputs then only add to the disks. */
  private boolean isBackupRunning() {
    return !catalog.getCachedState().retained().holds().endWriteIds().isEmpty();
  }

  private boolean dropsDeletedRows() {
    return merges.values().stream()
        .flatMap(merge -> merge.sources().stream())
        .anyMatch(part -> part.deletions() != null);
  }

  /** Takes the sources as they are in {@code state}, and returns whether any merge remains. */
  private boolean updateSources(CatalogState state) {
    Table table = state.getTable(tableId);
    for (DayKey day : List.copyOf(merges.keySet())) {
      merges.computeIfPresent(
          day,
          (_, merge) -> {
            List<Part> sources = Merge.findSuccessors(table, merge.sources());
            return sources == null ? null : new Merge(sources, List.of());
          });
    }
    return !merges.isEmpty();
  }

  private void buildMerges(WriteJob job, CatalogState state) {
    RewritePlan plan = new RewritePlan();
    merges.values().forEach(merge -> plan.mergeParts(merge.sources()));
    List<Part> outputs = plan.buildParts(job, state, context);
    merges.replaceAll((day, merge) ->
        new Merge(
            merge.sources(),
            outputs.stream()
                .filter(
                    part -> part.projectionId() == day.projectionId() && part.day() == day.day())
                .toList()));
  }

  /** Returns whether it has committed the merges that remain. */
  private boolean commitMerges(WriteJob job, Table sourceTable) {
    for (int attempt = 1; attempt <= MAX_COMMIT_ATTEMPTS; attempt++) {
      if (attempt > 1 && !awaitReservations(job)) {
        return false;
      }
      try (CatalogLease lease = catalog.readState()) {
        CatalogState state = lease.getState();
        if (state.getTable(tableId).schema().epoch() != sourceTable.schema().epoch()) {
          return false;
        }
        DeletionTransfer transfer = new DeletionTransfer(job, sourceTable, state, MEMORY_POOL);
        for (DayKey day : List.copyOf(merges.keySet())) {
          merges.computeIfPresent(day, (_, merge) -> tryTransfer(transfer, merge));
        }
        if (merges.isEmpty()) {
          return false;
        }
        if (PendingWrite.collectReservingWrites(state, tableId, listDays()).isEmpty()
            && tryCommit(job, state)) {
          merges.values().forEach(merge -> logMerge(sourceTable, merge));
          return true;
        }
      }
    }
    return false;
  }

  private @Nullable Merge tryTransfer(DeletionTransfer transfer, Merge merge) {
    try {
      return transfer.updateMerge(merge);
    } catch (SqlException failure) {
      context.checkCancellation();
      // The message can have a value of a row.
      LOGGER.warn(
          "A merge of table {} cannot take over the rows that were deleted meanwhile: SQLSTATE {}",
          tableId,
          failure.getState().getCode());
      return null;
    }
  }

  /** Returns false after a conflict. */
  private boolean tryCommit(WriteJob job, CatalogState state) {
    Commit commit =
        Commit.of(
                job.getWriteId(),
                state.getTable(tableId).schema(),
                merges.values().stream().flatMap(merge -> merge.sources().stream()).toList(),
                merges.values().stream().flatMap(merge -> merge.outputs().stream()).toList())
            .withRowRevisions(state)
            .withYield(state);
    try {
      job.commitWrite(commit, context);
      return true;
    } catch (SqlException failure) {
      CommitConflicts.checkRetryable(failure, commit, state);
      return false;
    }
  }

  /** The wait also ends once other writes have replaced a source of each merge. */
  private boolean awaitReservations(WriteJob job) {
    // Clients wait for the job from now on.
    job.detectStallsPromptly();
    return barrier.awaitReservations(
        listDays(),
        state ->
            merges.values().stream()
                .allMatch(merge ->
                    Merge.findSuccessors(state.getTable(tableId), merge.sources()) == null),
        context);
  }

  private List<Integer> listDays() {
    return merges.keySet().stream().map(DayKey::day).distinct().toList();
  }

  /**
   * The parts of a single load are as they were loaded, so the log gives the write amplification.
   */
  private void logMerge(Table table, Merge merge) {
    List<Part> loaded =
        merge.sources().stream().filter(source -> source.loadNumbers().size() == 1).toList();
    for (Part part : merge.outputs()) {
      Projection projection = table.findProjection(part.projectionId());
      LOGGER.info(
          "Merged {} parts of table {}, projection {}, with {} new rows and {} new bytes, into {} rows and {} bytes in {} ms",
          merge.sources().size(),
          table.schema().name(),
          projection == null ? "base" : projection.name(),
          loaded.stream().mapToLong(Part::rowCount).sum(),
          CatalogState.countBytes(loaded),
          part.rowCount(),
          CatalogState.countBytes(List.of(part)),
          TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNanos));
    }
  }
}
