package dev.skipline.ingest.rewrite;

import static dev.skipline.storage.part.Part.collectLoadNumbers;

import com.google.common.collect.Sets;
import dev.skipline.catalog.state.CatalogState;
import dev.skipline.catalog.state.Commit;
import dev.skipline.catalog.state.LoadRecord;
import dev.skipline.catalog.state.RangeOverwrite;
import dev.skipline.catalog.state.Restoration;
import dev.skipline.catalog.state.TimeRange;
import dev.skipline.core.error.SqlException;
import dev.skipline.core.schema.Projection;
import dev.skipline.ingest.worker.LoadMeasurer;
import dev.skipline.ingest.worker.PartFiles;
import dev.skipline.ingest.worker.WriteJob;
import dev.skipline.planner.database.QueryContext;
import dev.skipline.storage.part.Part;
import dev.skipline.storage.part.Table;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Builds the commit that overwrites a range of event time, or that restores the overwritten rows.
 * The caller must hold a lease on {@code state}.
 */
public record RangeRewriter(
    WriteJob job, CatalogState state, RewritePlan.BuiltParts builtParts, QueryContext context) {

  /**
   * Returns a commit that removes the selected loads' rows in the range and adds {@code newParts}.
   * A part that lies within the range is retained without being copied.
   */
  public Commit prepareOverwrite(
      RangeOverwrite overwrite, Predicate<Long> isSelected, List<Part> newParts) {
    Table table = getTable();
    TimeRange range = overwrite.range();
    List<Part> overlapping =
        table
            .getParts(Projection.BASE_ID)
            .streamParts()
            .filter(part ->
                range.overlapsPart(part) && part.loadNumbers().stream().anyMatch(isSelected))
            .toList();
    List<Part> removed = addPartsOfEmptyLoads(overlapping);
    List<Part> divided =
        removed.stream()
            .filter(part ->
                !range.containsPart(part) || !part.loadNumbers().stream().allMatch(isSelected))
            .toList();
    Function<Part, Stream<Part>> selectInside =
        part -> Stream.of(part.withTimes(part.day(), range.start(), range.end() - 1));
    List<Part> retained = copyRows(divided, selectInside, isSelected);
    List<Part> kept =
        copyRows(
            divided,
            part -> Stream.of(selectBefore(part, range), selectAfter(part, range)),
            _ -> true);
    kept.addAll(copyRows(divided, selectInside, isSelected.negate()));

    RewritePlan plan = new RewritePlan();
    plan.removeParts(removed);
    Map<Integer, List<Part>> keptByDay = groupByDay(kept);
    groupByDay(removed)
        .forEach((day, removedParts) -> {
          List<Part> remaining = new ArrayList<>(listParts(Projection.BASE_ID, day));
          remaining.removeAll(removedParts);
          remaining.addAll(keptByDay.getOrDefault(day, List.of()));
          plan.deriveProjections(table, day, remaining, holdsAny(collectLoadNumbers(removedParts)));
        });
    kept.addAll(newParts);
    List<Part> overwritten = new ArrayList<>(removed);
    overwritten.removeAll(Set.copyOf(divided));
    overwritten.addAll(retained);
    return createCommit(plan, kept)
        .withRetainedParts(retained)
        .withRetainedRows(tryMeasureLoads(overwritten))
        .withOverwrite(overwrite);
  }

  /** Returns null if a part is unreadable, since an overwrite is a way to replace lost rows. */
  private @Nullable Map<Long, Commit.LoadRows> tryMeasureLoads(List<Part> parts) {
    try {
      return Compactor.areReadable(parts, state)
          ? LoadMeasurer.measureLoads(job, state, parts, context)
          : null;
    } catch (SqlException _) {
      context.checkCancellation();
      return null;
    }
  }

  /**
   * Returns {@code removed} and the other parts that would name one of their loads without rows.
   */
  private List<Part> addPartsOfEmptyLoads(List<Part> removed) {
    List<Part> parts = new ArrayList<>(removed);
    groupByDay(removed)
        .forEach((day, dayParts) -> {
          List<Part> others = new ArrayList<>(listParts(Projection.BASE_ID, day));
          others.removeAll(dayParts);
          Set<Long> emptyLoads =
              EmptyLoads.findEmptyLoads(job, state, others, collectLoadNumbers(dayParts));
          others.stream().filter(holdsAny(emptyLoads)).forEach(parts::add);
        });
    return parts;
  }

  /**
   * Returns a commit that restores the rows of an overwrite or DELETE, and removes the loads that
   * replaced them. Projections are derived again, since one of their parts has all rows of a load
   * and day.
   */
  public Commit prepareReversal(Restoration restoration) {
    Table table = getTable();
    List<LoadRecord> successors = restoration.removal().listSuccessors(state);
    Set<Long> removedLoads =
        successors.stream().map(LoadRecord::loadNumber).collect(Collectors.toSet());
    Map<Integer, List<Part>> restoredByDay = restoration.groupSourcesByDay();
    Set<Integer> days = new TreeSet<>(restoredByDay.keySet());
    successors.forEach(load -> days.addAll(load.listDays(table)));

    RewritePlan plan = new RewritePlan();
    for (int day : days) {
      List<Part> restored = restoredByDay.getOrDefault(day, List.of());
      Set<Long> restoredLoads =
          Sets.intersection(collectLoadNumbers(restored), restoration.loadNumbers());
      List<Part> dayParts = new ArrayList<>(listParts(Projection.BASE_ID, day));
      dayParts.addAll(restored);
      for (int projectionId : table.schema().collectProjectionIds()) {
        boolean isBase = projectionId == Projection.BASE_ID;
        Set<Long> changedLoads = new HashSet<>(removedLoads);
        if (!isBase) {
          changedLoads.addAll(restoredLoads);
        }
        List<Part> replaced =
            listParts(projectionId, day).stream().filter(holdsAny(changedLoads)).toList();
        plan.removeParts(replaced);
        plan.derivePart(
            projectionId,
            isBase ? replaced : dayParts,
            Sets.difference(Sets.union(collectLoadNumbers(replaced), changedLoads), removedLoads));
      }
    }
    Predicate<Long> isRestored = restoration.loadNumbers()::contains;
    List<Part> retained = extractLoads(plan.getRemovedParts(), removedLoads::contains);
    retained.addAll(extractLoads(restoration.mixedParts(), isRestored.negate()));
    return createCommit(plan, extractLoads(restoration.mixedParts(), isRestored))
        .withRemovedLoads(successors.stream().map(LoadRecord::loadId).toList())
        .withRetainedParts(retained);
  }

  /**
   * Returns the parts of a new load without its rows in {@code ranges}. The time bounds of no base
   * part then overlap one of them.
   */
  public List<Part> excludeRanges(List<Part> loadParts, List<TimeRange> ranges) {
    List<Part> baseParts =
        new ArrayList<>(
            loadParts.stream().filter(part -> part.projectionId() == Projection.BASE_ID).toList());
    Set<Integer> changedDays = new TreeSet<>();
    for (TimeRange range : ranges) {
      List<Part> divided = baseParts.stream().filter(range::overlapsPart).toList();
      divided.forEach(part -> changedDays.add(part.day()));
      baseParts.removeAll(divided);
      baseParts.addAll(copyRows(divided, part -> Stream.of(selectBefore(part, range)), _ -> true));
      baseParts.addAll(copyRows(divided, part -> Stream.of(selectAfter(part, range)), _ -> true));
    }
    RewritePlan plan = new RewritePlan();
    Map<Integer, List<Part>> basePartsByDay = groupByDay(baseParts);
    for (int day : changedDays) {
      for (Projection projection : getTable().schema().projections()) {
        plan.derivePart(
            projection.id(), basePartsByDay.getOrDefault(day, List.of()), Set.of(job.getWriteId()));
      }
    }
    List<Part> parts = buildParts(plan);
    parts.addAll(baseParts);
    loadParts.stream()
        .filter(
            part -> part.projectionId() != Projection.BASE_ID && !changedDays.contains(part.day()))
        .forEach(parts::add);
    return parts;
  }

  private static Part selectBefore(Part part, TimeRange range) {
    return part.withTimes(part.day(), Long.MIN_VALUE, range.start() - 1);
  }

  private static Part selectAfter(Part part, TimeRange range) {
    return part.withTimes(part.day(), range.end(), Long.MAX_VALUE);
  }

  private Commit createCommit(RewritePlan plan, List<Part> otherAddedParts) {
    List<Part> added = buildParts(plan);
    added.addAll(otherAddedParts);
    return Commit.of(job.getWriteId(), getTable().schema(), plan.getRemovedParts(), added);
  }

  /**
   * Returns new base parts with the rows of the selected loads in the sources that {@code
   * restrictTimes} gives for {@code parts}. Each names exactly the loads that have rows in it.
   */
  List<Part> copyRows(
      List<Part> parts, Function<Part, Stream<Part>> restrictTimes, Predicate<Long> isSelected) {
    RewritePlan plan = new RewritePlan();
    for (List<Part> sources :
        groupByDay(
                parts.stream()
                    .flatMap(restrictTimes)
                    .filter(part -> part.minTime() <= part.maxTime())
                    .toList())
            .values()) {
      plan.derivePart(
          Projection.BASE_ID, sources, Sets.filter(collectLoadNumbers(sources), isSelected::test));
    }
    List<Part> copies = new ArrayList<>();
    for (Part copy : buildParts(plan)) {
      Set<Long> loadNumbers = PartFiles.findLoads(job, state, copy, copy.loadNumbers());
      copies.add(copy.withSegments(copy.segments(), loadNumbers.stream().sorted().toList()));
    }
    return copies;
  }

  private List<Part> extractLoads(List<Part> parts, Predicate<Long> isSelected) {
    return buildParts(RewritePlan.planExtraction(parts, isSelected));
  }

  private List<Part> buildParts(RewritePlan plan) {
    return new ArrayList<>(plan.buildParts(job, state, builtParts, context));
  }

  private static Predicate<Part> holdsAny(Set<Long> loadNumbers) {
    return part -> !Collections.disjoint(loadNumbers, part.loadNumbers());
  }

  private static Map<Integer, List<Part>> groupByDay(List<Part> parts) {
    return parts.stream().collect(Collectors.groupingBy(Part::day));
  }

  private List<Part> listParts(int projectionId, int day) {
    return getTable().getParts(projectionId).getDayParts(day);
  }

  private Table getTable() {
    return state.getTable(job.getSchema().id());
  }
}
