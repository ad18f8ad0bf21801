package dev.skipline.ingest.rewrite;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Sets;
import dev.skipline.catalog.state.CatalogState;
import dev.skipline.catalog.state.Commit;
import dev.skipline.core.filter.Filter;
import dev.skipline.core.filter.LongDomain;
import dev.skipline.core.memory.MemoryBudget;
import dev.skipline.core.schema.Column;
import dev.skipline.core.schema.LearnedProjection;
import dev.skipline.core.schema.Projection;
import dev.skipline.ingest.worker.RowMatcher;
import dev.skipline.ingest.worker.StoredShuffle;
import dev.skipline.ingest.worker.TaskGroup;
import dev.skipline.ingest.worker.WriteJob;
import dev.skipline.planner.database.QueryContext;
import dev.skipline.planner.database.RowSelector;
import dev.skipline.storage.part.DeletedRows;
import dev.skipline.storage.part.FileId;
import dev.skipline.storage.part.Part;
import dev.skipline.storage.part.StoredFile;
import dev.skipline.storage.part.Table;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Prepares the commit of one DELETE. It gives each base or index part with selected rows a new
 * deletion vector, and writes none of their segments. A rollup cannot subtract, so its parts of the
 * days and loads that lose rows are computed again. No predicate is stored. Restorable rows are
 * copied into parts of their own, so a restore does not depend on later compactions. Learned parts
 * are treated like declared ones, within the limits of a {@link LearnedCorrection}.
 */
public final class RowDeleter {
  private static final Logger LOGGER = LoggerFactory.getLogger(RowDeleter.class);

  /** Bounds the bitmaps and values that the broker holds. */
  private static final int MAX_CONCURRENT_DAYS = 4;

  private final WriteJob job;
  private final CatalogState state;
  private final Table table;
  private final RowMatcher matcher;
  private final QueryContext context;

  /** Holds the bitmaps of the deleted rows until the commit is prepared. */
  private final MemoryBudget memory;

  private final LearnedCorrection correction;
  private final RowMatcher learnedMatcher;

  /** The columns that the indexes store. */
  private final List<Column> indexedColumns;

  /**
   * The caller must hold a lease on {@code state}.
   *
   * @param correctsLearnedParts if false, the commit discards the learned parts that lose rows
   */
  public RowDeleter(
      WriteJob job, CatalogState state, boolean correctsLearnedParts, QueryContext context) {
    this.job = job;
    this.state = state;
    this.context = context;
    memory = new MemoryBudget("deletion", Long.MAX_VALUE, context.getMemory());
    Table stored = state.getTable(job.getSchema().id());
    table =
        correctsLearnedParts && state.featureLevel() >= Commit.Deletion.LEARNED_PARTS_LEVEL
            ? stored
            : stored.withLearnedProjections(List.of());
    matcher = new RowMatcher(job, state, context);
    correction = new LearnedCorrection(job, state, table, context);
    learnedMatcher = new RowMatcher(job, state, correction.getContext());
    indexedColumns =
        table
            .streamProjections()
            .flatMap(projection ->
                projection instanceof Projection.Index index
                    ? table.schema().collectStoredColumnIds(index).stream()
                    : Stream.empty())
            .distinct()
            .map(table.schema()::getColumn)
            .toList();
  }

  /** Returns the base parts whose times admit {@code bounds}. */
  public static List<Part> findCandidates(Table table, Filter bounds) {
    Stream<Part> parts = table.getParts(Projection.BASE_ID).streamParts();
    for (Filter conjunct : bounds instanceof Filter.And and ? and.operands() : List.of(bounds)) {
      if (conjunct instanceof Filter.InDomain leaf
          && Objects.equals(leaf.column().column(), table.schema().timeColumnId())
          && leaf.domain() instanceof LongDomain times) {
        parts =
            parts.filter(part ->
                part.day() == Part.NO_DAY
                    ? times.includesNull()
                    : times.overlapsRange(part.minTime(), part.maxTime()));
      }
    }
    return parts.toList();
  }

  /** Builds the new files, and returns their commit; null if no row is selected. Call it once. */
  public @Nullable Commit prepareCommit(RowSelector selector, boolean isRestorable) {
    try (memory;
        correction) {
      return buildCommit(selector, isRestorable);
    }
  }

  private @Nullable Commit buildCommit(RowSelector selector, boolean isRestorable) {
    List<DayDeletion> days = new ArrayList<>();
    TaskGroup tasks = new TaskGroup(MAX_CONCURRENT_DAYS);
    findCandidates(table, selector.filter()).stream()
        .collect(Collectors.groupingBy(Part::day, TreeMap::new, Collectors.toList()))
        .forEach((day, candidates) -> {
          DayDeletion deletion = new DayDeletion(day);
          days.add(deletion);
          tasks.startTask(() -> deletion.runTask(candidates, selector), context);
        });
    tasks.awaitTasks(context);
    days.removeIf(day -> day.rowCountsByLoad.isEmpty());
    if (days.isEmpty()) {
      return null;
    }

    boolean retainsRows =
        isRestorable && state.retained().gracePeriodMillis() > 0 && !table.schema().isTemporary();
    List<Part> removedParts = new ArrayList<>();
    List<Part> addedParts = new ArrayList<>();
    Map<Long, Long> rowCountsByLoad = new TreeMap<>();
    RewritePlan derivations = new RewritePlan();
    for (DayDeletion day : days) {
      removedParts.addAll(day.removedParts);
      addedParts.addAll(day.addedParts);
      day.rowCountsByLoad.forEach((load, count) -> rowCountsByLoad.merge(load, count, Long::sum));
      derivations.deriveProjections(
          table,
          day.day,
          day.baseParts,
          part -> day.isAffected(part) && !day.maskedIndexIds.contains(part.projectionId()));
      if (day.day == days.getLast().day || derivations.isFull(state.nodes().size())) {
        removedParts.addAll(derivations.getRemovedParts());
        addedParts.addAll(derivations.buildParts(job, state, context));
        derivations = new RewritePlan();
      }
    }
    Commit.Deletion deletion = new Commit.Deletion(rowCountsByLoad, retainsRows);
    List<Part> retainedParts = retainsRows ? retainRows(days) : List.of();
    addedParts.addAll(correction.deriveParts(removedParts, addedParts));
    Commit commit =
        Commit.of(job.getWriteId(), table.schema(), removedParts, addedParts)
            .withRetainedParts(retainedParts)
            .withDeletion(deletion)
            .omitKeptSegments(state)
            .withRowRevisions(state);
    LOGGER.info(
        "Write {} deletes {} rows from {} days of table {}, and has written {} bytes per replica",
        job.getWriteId(),
        deletion.countRows(),
        days.size(),
        table.schema().name(),
        commit.listNewFiles().stream().mapToLong(StoredFile::byteCount).sum());
    return commit;
  }

  /** Returns parts with exactly the deleted rows. A part that loses all its rows is not copied. */
  private List<Part> retainRows(List<DayDeletion> days) {
    List<Part> retained = new ArrayList<>();
    Map<Integer, Set<Long>> copiedLoadsByDay = new HashMap<>();
    StoredShuffle shuffle =
        new StoredShuffle(job, table.schema().withRestorableColumns(), state, context);
    for (DayDeletion day : days) {
      for (Part part : table.getParts(Projection.BASE_ID).getDayParts(day.day)) {
        Map<StoredFile, DeletedRows> rowsBySegment = new HashMap<>();
        Set<Long> loads = new HashSet<>();
        for (StoredFile segment : part.segments()) {
          RowMatcher.Matches found = day.baseMatches.get(segment.id());
          if (found != null) {
            rowsBySegment.put(segment, found.rows());
            loads.addAll(found.rowCountsByLoad().keySet());
          }
        }
        if (rowsBySegment.values().stream().mapToLong(DeletedRows::countRows).sum()
            == part.rowCount()) {
          retained.add(part.withoutLoads(Sets.difference(Set.copyOf(part.loadNumbers()), loads)));
        } else {
          copiedLoadsByDay.computeIfAbsent(day.day, _ -> new TreeSet<>()).addAll(loads);
          rowsBySegment.forEach((segment, rows) -> shuffle.addSelectedRows(part, segment, rows));
        }
      }
    }
    retained.addAll(
        shuffle.buildParts((_, day) -> List.copyOf(requireNonNull(copiedLoadsByDay.get(day)))));
    return retained;
  }

  /** The new vectors of one day. One thread computes them. */
  private final class DayDeletion {
    final int day;
    final List<Part> removedParts = new ArrayList<>();
    final List<Part> addedParts = new ArrayList<>();
    final Map<Long, Long> rowCountsByLoad = new TreeMap<>();

    /** The deleted base rows by segment, without their values. */
    final Map<FileId, RowMatcher.Matches> baseMatches = new HashMap<>();

    /** The indexes that got vectors. The other projections must be derived again. */
    final Set<Integer> maskedIndexIds = new HashSet<>();

    /** All base parts of the day after the deletion. */
    List<Part> baseParts = List.of();

    /** The loads of the base parts among {@link #removedParts}. */
    private final Set<Long> replacedLoads = new HashSet<>();

    /** Holds the vectors and values, which only {@link #runTask} needs. */
    private final MemoryBudget taskMemory = new MemoryBudget("deletion", Long.MAX_VALUE, memory);

    private final DeletionVectors vectors = new DeletionVectors(job, state, taskMemory, context);

    DayDeletion(int day) {
      this.day = day;
    }

    /** The catalog requires new projection parts for every load of a replaced base part. */
    boolean isAffected(Part part) {
      return !Collections.disjoint(
          part.loadNumbers(),
          part.projectionId() == Projection.BASE_ID ? rowCountsByLoad.keySet() : replacedLoads);
    }

    void runTask(List<Part> candidates, RowSelector selector) {
      try (taskMemory) {
        context.callBound(() -> {
          deleteRows(candidates, selector);
          return null;
        });
      } finally {
        vectors.clearVectors();
      }
    }

    private void deleteRows(List<Part> candidates, RowSelector selector) {
      Map<StoredFile, RowMatcher.MatchRequest> requests = new HashMap<>();
      candidates.forEach(part ->
          requests.putAll(
              matcher.planSearch(part, vectors.getVector(part), selector, indexedColumns)));
      Map<FileId, RowMatcher.Matches> matches = matcher.findMatches(requests, taskMemory);
      Map<FileId, DeletedRows> rowsBySegment = new HashMap<>();
      matches.forEach((segment, found) -> {
        rowsBySegment.put(segment, found.rows());
        var retained = new RowMatcher.Matches(found.rows(), found.rowCountsByLoad(), null);
        taskMemory.releaseBytes(retained.estimateBytes());
        memory.reserveBytes(retained.estimateBytes());
        baseMatches.put(segment, retained);
        found
            .rowCountsByLoad()
            .forEach((load, count) -> rowCountsByLoad.merge(load, count, Long::sum));
      });
      if (matches.isEmpty()) {
        return;
      }
      List<Part> original = table.getParts(Projection.BASE_ID).getDayParts(day);
      List<Part> masked = vectors.hideRows(original, rowsBySegment);
      Set<Long> emptyLoads =
          EmptyLoads.findEmptyLoads(job, state, masked, rowCountsByLoad.keySet());
      baseParts = masked.stream().map(part -> part.withoutLoads(emptyLoads)).toList();
      original.stream().filter(this::isAffected).forEach(removedParts::add);
      replacedLoads.addAll(Part.collectLoadNumbers(removedParts));
      masked.stream()
          .filter(this::isAffected)
          .forEach(part -> addedParts.add(part.withoutLoads(emptyLoads)));
      if (!indexedColumns.isEmpty() && tryReserveEntries(matches.values())) {
        for (Projection projection : table.schema().projections()) {
          if (projection instanceof Projection.Index index) {
            maskIndex(index, matcher, matches.values(), emptyLoads);
          }
        }
        for (LearnedProjection learned : table.learnedProjections()) {
          if (learned.projection() instanceof Projection.Index index) {
            correction.runStep(
                () -> maskIndex(index, learnedMatcher, matches.values(), emptyLoads));
          }
        }
      }
    }

    /** Returns false if the rows are too many to find their index entries by value. */
    private boolean tryReserveEntries(Collection<RowMatcher.Matches> matches) {
      if (matches.stream().anyMatch(found -> found.values() == null)) {
        return false;
      }
      long byteCount =
          matches.stream()
              .flatMap(found -> requireNonNull(found.values()).stream())
              .mapToLong(EqualRowFinder::estimateBytes)
              .sum();
      return byteCount <= taskMemory.getAvailableBytes() / (2 * MAX_CONCURRENT_DAYS)
          && taskMemory.tryReserveBytes(byteCount);
    }

    private void maskIndex(
        Projection.Index index,
        RowMatcher entryMatcher,
        Collection<RowMatcher.Matches> matches,
        Set<Long> emptyLoads) {
      List<Part> parts =
          table.getParts(index.id()).getDayParts(day).stream().filter(this::isAffected).toList();
      if (parts.isEmpty()) {
        return;
      }
      EqualRowFinder finder = EqualRowFinder.createForIndex(table.schema(), index, parts);
      matches.forEach(found ->
          requireNonNull(found.values()).forEach(rows -> finder.addRows(rows, indexedColumns)));
      Map<FileId, DeletedRows> rowsBySegment =
          finder.findEntries(entryMatcher, vectors::getVector, taskMemory);
      if (rowsBySegment == null) {
        return;
      }
      List<Part> masked =
          vectors.hideRows(parts, rowsBySegment).stream()
              .map(part -> part.withoutLoads(emptyLoads))
              .toList();
      // A load whose remaining keys are all NULL has no entry, but a part must still cover it.
      if (Part.collectLoadNumbers(masked)
              .equals(Sets.difference(Part.collectLoadNumbers(parts), emptyLoads))
          && masked.stream().noneMatch(part -> part.loadNumbers().isEmpty())) {
        maskedIndexIds.add(index.id());
        // A commit that named a learned part would fail once that part is merged or dropped.
        removedParts.addAll(table.isLearned(index.id()) ? List.of() : parts);
        addedParts.addAll(masked);
      }
    }
  }
}
