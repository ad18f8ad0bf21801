package dev.skipline.planner.access;

import com.google.common.collect.Iterables;
import dev.skipline.core.filter.Domain;
import dev.skipline.core.filter.Filter;
import dev.skipline.core.filter.LongDomain;
import dev.skipline.core.schema.Column;
import dev.skipline.core.schema.Projection;
import dev.skipline.planner.database.QueryContext;
import dev.skipline.planner.database.QueryStatistics;
import dev.skipline.planner.database.QueryStatistics.Counter;
import dev.skipline.storage.part.Part;
import dev.skipline.storage.part.PartSet;
import dev.skipline.storage.part.Table;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Rules out parts by the catalog's time bounds, then parts, segments and chunks by their manifests.
 */
public record PartPruner(
    Table table, SynopsisSource synopsisSource, QueryContext context, ReadObserver observer) {
  /** Pruning a part is mostly cache misses, so long ranges are pruned on several cores. */
  private static final int PARTS_PER_SLICE = 1024;

  public PartPruner(Table table, SynopsisSource synopsisSource, QueryContext context) {
    this(table, synopsisSource, context, ReadObserver.NONE);
  }

  /** Returns the parts of a projection whose time bounds admit {@code filter}, oldest day first. */
  public List<PartRead> selectParts(int projectionId, Filter filter) {
    List<PartRead> reads = new ArrayList<>();
    Integer timeColumnId = table.schema().timeColumnId();
    LongDomain times =
        timeColumnId == null ? null : (LongDomain) Filters.findDomain(filter, timeColumnId);
    // Every part inside the window of a conjunction has the same residual.
    boolean isConjunction =
        Filters.splitConjuncts(filter).stream()
            .allMatch(conjunct ->
                conjunct instanceof Filter.Residual
                    || (conjunct instanceof Filter.InDomain leaf && !isLoadLeaf(leaf)));
    Filter interiorResidual = null;
    ResidualResolver resolver = new ResidualResolver(context.isPruningEnabled());
    for (Part part : listParts(projectionId, times)) {
      boolean isInterior = isConjunction && (times == null || isWithin(part, times));
      Filter residual =
          isInterior && interiorResidual != null ? interiorResidual : applyTimeBounds(filter, part);
      interiorResidual = isInterior ? residual : interiorResidual;
      if (timeColumnId != null) {
        residual = resolver.resolveTimes(residual, timeColumnId, part);
      }
      if (!residual.equals(Filter.NONE)) {
        reads.add(new PartRead(part, residual));
      }
    }
    return reads;
  }

  /** Returns the parts of a projection that overlap {@code times}; all of them if it is null. */
  public List<Part> listParts(int projectionId, @Nullable LongDomain times) {
    List<Part> parts = new ArrayList<>();
    for (List<Part> day : listDays(table.getParts(projectionId), times)) {
      for (Part part : day) {
        if (times == null || mayMatch(part, times)) {
          parts.add(part);
        }
      }
    }
    return parts;
  }

  /**
   * Omits the calendar days before the last one that has a row at or before the start of {@code
   * times}.
   */
  static Iterable<List<Part>> listDays(PartSet parts, @Nullable LongDomain times) {
    if (times != null && !times.includesNull() && times.bounds().length > 0) {
      for (List<Part> day : parts.getCalendarDays().descendingMap().values()) {
        if (day.getFirst().minTime() <= times.bounds()[0]) {
          return Iterables.concat(
              parts.getStrayDays().values(),
              parts.getPartsByDay().tailMap(day.getFirst().day()).values());
        }
      }
    }
    return parts.getPartsByDay().values();
  }

  /**
   * Returns {@code filter} without the predicates that the times and loads of {@code part} decide.
   */
  public Filter applyTimeBounds(Filter filter, Part part) {
    return Filters.replaceLeaves(
        filter,
        leaf -> leaf instanceof Filter.InDomain inDomain ? decideLeaf(inDomain, part) : leaf);
  }

  private static boolean isLoadLeaf(Filter.InDomain leaf) {
    return leaf.column().column() == Column.LOAD_NUMBER.id();
  }

  private static boolean mayMatch(Part part, LongDomain times) {
    return part.day() == Part.NO_DAY
        ? times.includesNull()
        : times.overlapsRange(part.minTime(), part.maxTime());
  }

  private Filter decideLeaf(Filter.InDomain leaf, Part part) {
    if (isLoadLeaf(leaf)) {
      long loadCount =
          part.loadNumbers().stream().filter(((LongDomain) leaf.domain())::contains).count();
      if (loadCount == 0) {
        return Filter.NONE;
      }
      return loadCount == part.loadNumbers().size() ? Filter.ALL : leaf;
    }
    if (!Objects.equals(leaf.column().column(), table.schema().timeColumnId())) {
      return leaf;
    }
    LongDomain times = (LongDomain) leaf.domain();
    if (!mayMatch(part, times)) {
      return Filter.NONE;
    }
    return isWithin(part, times) ? Filter.ALL : leaf;
  }

  static boolean isWithin(Part part, LongDomain times) {
    return part.day() == Part.NO_DAY
        ? times.includesNull()
        : times.containsRange(part.minTime(), part.maxTime());
  }

  /**
   * Returns the chunks of {@code reads} that may match, and records the pruning figures.
   *
   * @param resultGroups gives the ascending result group for the index of each read
   */
  public List<ScanTask> planTasks(List<PartRead> reads, IntUnaryOperator resultGroups) {
    List<ScanTask> tasks = pruneParts(reads, resultGroups, context.getStatistics());
    observer.recordScan(reads, tasks);
    int dayCount = ScanTask.countDays(tasks);
    context.recordScannedDays(
        dayCount > QueryContext.MAX_NARROW_DAY_COUNT && isSelective(reads, tasks) ? 1 : dayCount);
    return tasks;
  }

  /**
   * Whether a scan of many days is expected as quickly as that of one: pruning has left at most a
   * mean day's rows, or it looks up a few keys.
   */
  private boolean isSelective(List<PartRead> reads, List<ScanTask> tasks) {
    PartSet base = table.getParts(Projection.BASE_ID);
    return context.isPruningEnabled()
        && ((ScanTask.sumRows(tasks) * base.getPartsByDay().size() <= base.getRowCount()
                && tasks.stream()
                    .allMatch(task -> task.part().projectionId() == Projection.BASE_ID))
            || KeyLists.isKeyLookup(this, reads));
  }

  /** Returns the rows in the chunks of {@code reads} that may match. */
  public long estimateRows(List<PartRead> reads) {
    return ScanTask.sumRows(pruneParts(reads, _ -> 0, new QueryStatistics()));
  }

  public List<ScanTask> pruneParts(
      List<PartRead> reads, IntUnaryOperator resultGroups, QueryStatistics statistics) {
    long startNanos = System.nanoTime();
    observer.recordPruning(reads);
    List<PartSynopses> synopses = loadSynopses(reads);
    List<ScanTask> tasks = new ArrayList<>();
    if (reads.size() <= PARTS_PER_SLICE) {
      tasks = pruneSlice(reads, synopses, 0, resultGroups, statistics);
    } else {
      IntStream.range(0, Math.ceilDiv(reads.size(), PARTS_PER_SLICE))
          .parallel()
          .mapToObj(slice ->
              pruneSlice(reads, synopses, slice * PARTS_PER_SLICE, resultGroups, statistics))
          .toList()
          .forEach(tasks::addAll);
    }
    statistics.addCount(Counter.PLANNING_NANOS, System.nanoTime() - startNanos);
    return tasks;
  }

  /**
   * A lookup in a learned index needs only the synopses of its key. The keys are rare, so a chunk
   * has nearly all values of the other columns, whose synopses would only fill the broker's cache.
   */
  private List<PartSynopses> loadSynopses(List<PartRead> reads) {
    Map<Set<Integer>, IntArrayList> lookupsByKey = new HashMap<>();
    IntArrayList others = new IntArrayList();
    Set<Integer> columnIds = new HashSet<>();
    ResidualResolver resolver = new ResidualResolver(context.isPruningEnabled());
    IntArrayList group = others;
    for (int index = 0; index < reads.size(); index++) {
      PartRead read = reads.get(index);
      if (index == 0 || !read.hasSameSelection(reads.get(index - 1))) {
        Integer keyColumnId = findLearnedKey(read);
        if (keyColumnId != null) {
          group = lookupsByKey.computeIfAbsent(Set.of(keyColumnId), _ -> new IntArrayList());
        } else {
          group = others;
          Filters.collectDomainColumns(read.filter(), columnIds);
          resolver.collectColumns(read.filter(), columnIds);
        }
      }
      group.add(index);
    }
    PartSynopses[] synopses = new PartSynopses[reads.size()];
    BiConsumer<Set<Integer>, IntArrayList> loadGroup =
        (groupColumnIds, indexes) -> {
          List<Part> parts =
              indexes.intStream().mapToObj(index -> reads.get(index).part()).toList();
          List<PartSynopses> loaded = synopsisSource.loadSynopses(parts, groupColumnIds, context);
          for (int position = 0; position < parts.size(); position++) {
            synopses[indexes.getInt(position)] = loaded.get(position);
          }
        };
    lookupsByKey.forEach(loadGroup);
    if (!others.isEmpty()) {
      loadGroup.accept(columnIds, others);
    }
    return Arrays.asList(synopses);
  }

  /** Returns the ID of the key column if {@code read} seeks a list of keys in a learned index. */
  private @Nullable Integer findLearnedKey(PartRead read) {
    int projectionId = read.part().projectionId();
    if (read.part().buckets() == null || !table.isLearned(projectionId)) {
      return null;
    }
    int keyColumnId = table.getIndex(projectionId).keyColumnIds().getFirst();
    Domain keys = Filters.findDomain(read.filter(), keyColumnId);
    return keys != null && HashedKeys.countKeys(keys) >= 0 ? keyColumnId : null;
  }

  private List<ScanTask> pruneSlice(
      List<PartRead> reads,
      List<PartSynopses> synopses,
      int from,
      IntUnaryOperator resultGroups,
      QueryStatistics statistics) {
    SegmentPruner pruner = new SegmentPruner(table, context.isPruningEnabled());
    for (int i = from; i < Math.min(reads.size(), from + PARTS_PER_SLICE); i++) {
      context.checkCancellation();
      pruner.prunePart(reads.get(i), synopses.get(i), resultGroups.applyAsInt(i));
    }
    return pruner.finishTasks(statistics);
  }
}
