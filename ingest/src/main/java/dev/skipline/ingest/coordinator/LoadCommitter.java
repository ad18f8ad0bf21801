package dev.skipline.ingest.coordinator;

import dev.skipline.catalog.Catalog;
import dev.skipline.catalog.CatalogLease;
import dev.skipline.catalog.files.FileClient;
import dev.skipline.catalog.files.MissingFile;
import dev.skipline.catalog.state.CatalogState;
import dev.skipline.catalog.state.Commit;
import dev.skipline.catalog.state.CommitConflicts;
import dev.skipline.catalog.state.LoadRecord;
import dev.skipline.catalog.state.OverwriteRules;
import dev.skipline.catalog.state.PartSets;
import dev.skipline.catalog.state.RangeOverwrite;
import dev.skipline.catalog.state.Removal;
import dev.skipline.catalog.state.Restoration;
import dev.skipline.catalog.state.TimeRange;
import dev.skipline.core.error.SqlException;
import dev.skipline.core.error.SqlState;
import dev.skipline.core.schema.Projection;
import dev.skipline.core.schema.TableSchema;
import dev.skipline.formats.RowExtent;
import dev.skipline.ingest.rewrite.DeletionBarrier;
import dev.skipline.ingest.rewrite.RangeRewriter;
import dev.skipline.ingest.rewrite.Retention;
import dev.skipline.ingest.rewrite.RewritePlan;
import dev.skipline.ingest.worker.WriteJob;
import dev.skipline.planner.database.QueryContext;
import dev.skipline.storage.part.Part;
import dev.skipline.storage.part.PartSet;
import dev.skipline.storage.part.Table;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Commits a new load, the removal of loads or the restoration of removed rows. When a concurrent
 * commit or schema change breaks a precondition, it redoes only the parts whose sources have
 * changed.
 */
final class LoadCommitter {
  private static final Logger LOGGER = LoggerFactory.getLogger(LoadCommitter.class);

  /** Backfills, schema changes and restarts of storage nodes can each cost an attempt. */
  private static final int MAX_ATTEMPTS = 100;

  private final Catalog catalog;
  private final WriteJob job;
  private final QueryContext context;
  private final RewritePlan.BuiltParts builtParts = new RewritePlan.BuiltParts();

  LoadCommitter(Catalog catalog, WriteJob job, QueryContext context) {
    this.catalog = catalog;
    this.job = job;
    this.context = context;
  }

  /**
   * Returns the load version that first held the load.
   *
   * @param loadParts the new load's parts, under the schema with which {@code job} began
   */
  long commitLoad(
      Commit.NewLoad load,
      List<Part> loadParts,
      RemovalTargets replacedLoads,
      LoadContent content,
      DuplicateCheck duplicates,
      RevivalCheck revivals,
      @Nullable RangeOverwrite overwrite) {
    RowExtent rows = measureRows(loadParts);
    try {
      return commitWithRetries(state -> {
        Commit.NewLoad checkedLoad =
            content.describeQueries(
                state, job.getSchema().id(), duplicates.checkLoad(state, load), rows);
        Commit commit = prepareLoad(state, checkedLoad, loadParts, replacedLoads, overwrite);
        return revivals.checkCommit(state, commit, rows, !replacedLoads.loadIds().isEmpty());
      });
    } catch (SqlException failure) {
      boolean isRefusal =
          failure.getState() == SqlState.UNIQUE_VIOLATION
              || failure.getState() == SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE;
      if (isRefusal && replacedLoads.loadIds().equals(List.of(load.loadId()))) {
        // Among loads that overwrite one ID the last wins, so a client that is still there may
        // repeat its own.
        try (CatalogLease lease = catalog.readState()) {
          replacedLoads.checkTargets(
              lease.getState(), replacedLoads.loadIds(), SqlState.SERIALIZATION_FAILURE);
        }
      }
      throw failure;
    }
  }

  /** The main day of the result is a stray day only if all rows are stray. */
  private static RowExtent measureRows(List<Part> loadParts) {
    List<Part> baseParts =
        loadParts.stream().filter(part -> part.projectionId() == Projection.BASE_ID).toList();
    Map<Integer, Long> rowCountsByDay =
        baseParts.stream()
            .collect(Collectors.groupingBy(Part::day, Collectors.summingLong(Part::rowCount)));
    return baseParts.stream()
        .sorted(Comparator.comparingInt(Part::day))
        .map(part ->
            part.day() == Part.NO_DAY
                ? new RowExtent(
                    part.rowCount(),
                    Long.MAX_VALUE,
                    Long.MIN_VALUE,
                    part.day(),
                    rowCountsByDay.getOrDefault(part.day(), 0L))
                : new RowExtent(
                    part.rowCount(),
                    part.minTime(),
                    part.maxTime(),
                    part.day(),
                    part.isStray() ? 0 : rowCountsByDay.getOrDefault(part.day(), 0L)))
        .reduce(RowExtent::merge)
        .orElse(RowExtent.EMPTY);
  }

  private Commit prepareLoad(
      CatalogState state,
      Commit.NewLoad newLoad,
      List<Part> loadParts,
      RemovalTargets replacedLoads,
      @Nullable RangeOverwrite overwrite) {
    List<Part> parts = adaptToSchema(state, loadParts);
    LoadRecord original = state.getLoads(job.getSchema().id()).get(newLoad.loadId());
    // The repetition of a committed overwrite must keep the rows that were loaded since.
    if (overwrite != null && (original == null || !newLoad.matchesDigest(original.digest()))) {
      return createRewriter(state).prepareOverwrite(overwrite, _ -> true, parts).withLoad(newLoad);
    }
    Commit.NewLoad load =
        original != null && Retention.lacksKeptRows(getTable(state), original)
            ? newLoad.withReloadOfExpiredRows()
            : newLoad;
    List<String> removedIds = new ArrayList<>(replacedLoads.loadIds());
    if (original == null || original.removed()) {
      // A load that overwrites its own ID may be the first with it.
      removedIds.remove(load.loadId());
    }
    // The repetition of a live load removes no other content.
    if (original == null || original.removed() || !load.matchesDigest(original.digest())) {
      replacedLoads.checkTargets(state, removedIds);
    }
    if (original != null && original.isReloadedBy(load)) {
      // This refuses a reload that replaces loads which the original did not.
      var _ =
          original.isRepeatedBy(
              load::matchesDigest,
              load.lastColumnId(),
              replacedLoads.loadIds(),
              state.getLoads(job.getSchema().id()));
      List<LoadRecord> reloaded = addMissedOverwrites(state, List.of(original));
      OverwriteRules.checkReload(state, job.getSchema().id(), reloaded.getFirst());
      return prepareRemoval(
              state, List.of(load.loadId()), excludeOverwrittenRows(state, reloaded, parts), false)
          .withLoad(load);
    }
    // The catalog refuses a replacement whose time bounds overlap an overwritten range.
    List<Part> outsideParts =
        excludeOverwrittenRows(
            state,
            addMissedOverwrites(
                state, RemovalTargets.resolveIds(state, job.getSchema().id(), removedIds).loads()),
            parts);
    boolean hasAllRows = PartSets.countBaseRows(outsideParts) == PartSets.countBaseRows(parts);
    return prepareRemoval(state, removedIds, hasAllRows ? outsideParts : parts).withLoad(load);
  }

  /** Throws if the catalog would have to record such an overwrite, and cannot yet. */
  private List<LoadRecord> addMissedOverwrites(CatalogState state, List<LoadRecord> loads) {
    List<LoadRecord> completed =
        OverwriteRules.addMissedOverwrites(state, job.getSchema().id(), loads);
    if (!completed.equals(loads)) {
      checkUpgraded(state, "replacing a load that lacks rows of a range that was overwritten");
    }
    return completed;
  }

  static void checkUpgraded(CatalogState state, String operation) {
    if (state.featureLevel() < LoadRecord.FEATURE_LEVEL) {
      throw SqlException.of(
          SqlState.FEATURE_NOT_SUPPORTED,
          "%s needs `skipline admin finalize-upgrade` to protocol version %d",
          operation,
          LoadRecord.FEATURE_LEVEL);
    }
  }

  private List<Part> excludeOverwrittenRows(
      CatalogState state, List<LoadRecord> replaced, List<Part> parts) {
    List<TimeRange> ranges = OverwriteRules.listOverwrittenRanges(replaced);
    return ranges.isEmpty() ? parts : createRewriter(state).excludeRanges(parts, ranges);
  }

  /** Commits the plan that {@code planDiscard} makes for a state. */
  void discardLostRows(Function<CatalogState, RewritePlan> planDiscard) {
    commitWithRetries(state -> {
      RewritePlan plan = planDiscard.apply(state);
      return Commit.of(
              job.getWriteId(),
              getTable(state).schema(),
              plan.getRemovedParts(),
              plan.buildParts(job, state, builtParts, context))
          .withDiscardedRows();
    });
  }

  void removeLoads(RemovalTargets targets) {
    commitWithRetries(state -> {
      targets.checkTargets(state, targets.loadIds());
      return prepareRemoval(state, targets.loadIds(), List.of());
    });
  }

  void restoreRemoval(long removalId, RemovalTargets successors) {
    commitWithRetries(state -> {
      Restoration restoration = Restoration.of(state, removalId);
      OverwriteRules.checkRestoration(state, restoration);
      if (!OverwriteRules.findExpiredDays(state, restoration).isEmpty()) {
        checkUpgraded(state, "restoring some rows of a day that retention has removed");
      }
      if (!successors.loads().isEmpty()
          || OverwriteRules.findRepetition(state, restoration.removal()) != null) {
        new LossRecovery(catalog, job.getClient(), successors.tableId())
            .checkRetainedRows(state, restoration.removal());
      }
      Commit commit = prepareRestoration(state, restoration);
      successors.checkTargets(state, commit.removedLoadIds());
      return commit.withRestoredRemoval(removalId);
    });
  }

  private long commitWithRetries(Function<CatalogState, Commit> prepareCommit) {
    try (DeletionBarrier barrier = new DeletionBarrier(catalog, job.getSchema().id())) {
      return commitWithRetries(prepareCommit, barrier);
    }
  }

  private long commitWithRetries(
      Function<CatalogState, Commit> prepareCommit, DeletionBarrier barrier) {
    for (int attempt = 1; ; attempt++) {
      try (CatalogLease lease = catalog.readState()) {
        Commit commit = prepareCommit.apply(lease.getState()).withRowRevisions(lease.getState());
        context.checkCancellation();
        try {
          return job.commitWrite(commit, context);
        } catch (SqlException failure) {
          CommitConflicts.checkRetryable(failure, commit, lease.getState());
          if (attempt == MAX_ATTEMPTS) {
            throw failure;
          }
          LOGGER.info("Write {} is prepared again: {}", job.getWriteId(), failure.getMessage());
          barrier.recordConflict();
        }
      }
    }
  }

  /** Returns a new load's parts for the indexes and rollups that the table has in {@code state}. */
  private List<Part> adaptToSchema(CatalogState state, List<Part> loadParts) {
    Set<Integer> projectionIds = getTable(state).schema().collectProjectionIds();
    List<Part> parts = new ArrayList<>(loadParts);
    parts.removeIf(part -> !projectionIds.contains(part.projectionId()));
    projectionIds.removeAll(job.getSchema().collectProjectionIds());
    RewritePlan newProjections = new RewritePlan();
    loadParts.stream()
        .filter(part -> part.projectionId() == Projection.BASE_ID)
        .collect(Collectors.groupingBy(Part::day))
        .values()
        .forEach(dayParts ->
            projectionIds.forEach(
                id -> newProjections.derivePart(id, dayParts, Set.of(job.getWriteId()))));
    parts.addAll(newProjections.buildParts(job, state, builtParts, context));
    return parts;
  }

  /** Returns a commit that removes the loads {@code loadIds} and adds {@code newParts}. */
  private Commit prepareRemoval(CatalogState state, List<String> loadIds, List<Part> newParts) {
    return prepareRemoval(state, loadIds, newParts, state.retained().gracePeriodMillis() > 0);
  }

  private Commit prepareRemoval(
      CatalogState state, List<String> loadIds, List<Part> newParts, boolean retainsRows) {
    Table table = getTable(state);
    // The catalog refuses the removal of an unknown load.
    List<LoadRecord> loads =
        loadIds.stream()
            .map(state.getLoads(table.schema().id())::get)
            .filter(Objects::nonNull)
            .toList();
    RewritePlan removal = RewritePlan.planRemoval(table, loads);
    List<Part> addedParts = new ArrayList<>(newParts);
    try {
      addedParts.addAll(removal.buildParts(job, state, builtParts, context));
    } catch (SqlException failure) {
      context.checkCancellation();
      List<Part> unreadableParts = findUnreadableBaseParts(state, removal.getRemovedParts());
      if (unreadableParts.isEmpty()) {
        throw failure;
      }
      addedParts.addAll(
          RewritePlan.planRemoval(table, loads, unreadableParts)
              .buildParts(job, state, builtParts, context));
    }
    Commit commit =
        Commit.of(job.getWriteId(), table.schema(), removal.getRemovedParts(), addedParts)
            .withRemovedLoads(loadIds);
    if (!retainsRows) {
      return commit;
    }
    Set<Long> loadNumbers = loads.stream().map(LoadRecord::loadNumber).collect(Collectors.toSet());
    return commit.withRetainedParts(
        extractLoads(state, removal.getRemovedParts(), loadNumbers::contains));
  }

  /** Returns the base parts with a lost file on the days of {@code parts}. */
  private List<Part> findUnreadableBaseParts(CatalogState state, List<Part> parts) {
    PartSet base = getTable(state).getParts(Projection.BASE_ID);
    List<Part> dayParts =
        parts.stream()
            .map(Part::day)
            .distinct()
            .flatMap(day -> base.getDayParts(day).stream())
            .toList();
    return MissingFile.findMissingFiles(new FileClient(job.getClient()), state, dayParts).stream()
        .filter(file -> file.isLost() && file.holdsBaseRows())
        .map(MissingFile::part)
        .toList();
  }

  private Commit prepareRestoration(CatalogState state, Restoration restoration) {
    if (restoration.removal().kind().dividesDays()) {
      return createRewriter(state).prepareReversal(restoration);
    }
    TableSchema schema = getTable(state).schema();
    List<Part> parts =
        new ArrayList<>(
            RewritePlan.planRestoredProjections(schema, restoration)
                .buildParts(job, state, builtParts, context));
    Removal removal = restoration.removal();
    OverwriteRules.Repetition repetition = OverwriteRules.findRepetition(state, removal);
    if (repetition != null) {
      return createRewriter(state)
          .prepareOverwrite(
              new RangeOverwrite(repetition.overwrite().range(), state.loadVersion()),
              repetition.loadNumbers()::contains,
              parts);
    }
    if (removal.kind() != Removal.Kind.RETENTION) {
      return prepareRemoval(
          state, removal.listSuccessors(state).stream().map(LoadRecord::loadId).toList(), parts);
    }
    Predicate<Long> isRestored = restoration.loadNumbers()::contains;
    parts.addAll(extractLoads(state, restoration.mixedParts(), isRestored));
    return Commit.of(job.getWriteId(), schema, List.of(), parts)
        .withRetainedParts(extractLoads(state, restoration.mixedParts(), isRestored.negate()));
  }

  private List<Part> extractLoads(
      CatalogState state, List<Part> parts, Predicate<Long> isSelected) {
    return RewritePlan.planExtraction(parts, isSelected)
        .buildParts(job, state, builtParts, context);
  }

  private RangeRewriter createRewriter(CatalogState state) {
    return new RangeRewriter(job, state, builtParts, context);
  }

  private Table getTable(CatalogState state) {
    return state.getTable(job.getSchema().id());
  }
}
