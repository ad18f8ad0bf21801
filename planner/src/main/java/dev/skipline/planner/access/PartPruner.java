package dev.skipline.planner.access;

import dev.skipline.core.filter.Filter;
import dev.skipline.core.filter.LongDomain;
import dev.skipline.engine.plan.ScanOutput;
import dev.skipline.planner.database.QueryContext;
import dev.skipline.planner.database.QueryStatistics;
import dev.skipline.planner.database.QueryStatistics.Counter;
import dev.skipline.storage.manifest.Manifest;
import dev.skipline.storage.part.Part;
import dev.skipline.storage.part.Table;
import dev.skipline.storage.synopsis.Pruner;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.NavigableMap;
import java.util.Set;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Rules out parts by the catalog's time bounds, then parts, segments and chunks by their manifests.
 */
record PartPruner(Table table, PartStorage storage, QueryContext context) {
  /** Pruning a part is mostly cache misses, so long ranges are pruned on several cores. */
  private static final int PARTS_PER_SLICE = 1024;

  /** Returns the parts of a projection whose time bounds admit {@code filter}, oldest day first. */
  List<PartRead> selectParts(int projectionId, Filter filter) {
    List<PartRead> reads = new ArrayList<>();
    Integer timeColumnId = table.schema().timeColumnId();
    LongDomain times =
        timeColumnId == null ? null : (LongDomain) Filters.findDomain(filter, timeColumnId);
    // Every part inside the window of a conjunction has the same residual.
    boolean isConjunction =
        Filters.splitConjuncts(filter).stream()
            .allMatch(conjunct ->
                conjunct instanceof Filter.InDomain || conjunct instanceof Filter.Residual);
    Filter interiorResidual = null;
    for (Part part : listParts(projectionId, times)) {
      boolean isInterior = isConjunction && (times == null || isWithin(part, times));
      Filter residual =
          isInterior && interiorResidual != null ? interiorResidual : applyTimeBounds(filter, part);
      interiorResidual = isInterior ? residual : interiorResidual;
      if (!residual.equals(Filter.NONE)) {
        reads.add(new PartRead(part, residual));
      }
    }
    return reads;
  }

  /** Returns the parts of a projection that overlap {@code times}; all of them if it is null. */
  List<Part> listParts(int projectionId, @Nullable LongDomain times) {
    List<Part> parts = new ArrayList<>();
    for (List<Part> day : listDays(table.getParts(projectionId).getPartsByDay(), times)) {
      for (Part part : day) {
        if (times == null || mayMatch(part, times)) {
          parts.add(part);
        }
      }
    }
    return parts;
  }

  /** Omits the days before the last one that has a row at or before the start of {@code times}. */
  private static Collection<List<Part>> listDays(
      NavigableMap<Integer, List<Part>> days, @Nullable LongDomain times) {
    if (times != null && !times.includesNull() && times.bounds().length > 0) {
      for (List<Part> day : days.descendingMap().values()) {
        if (day.getFirst().minTime() <= times.bounds()[0]) {
          return days.tailMap(day.getFirst().day()).values();
        }
      }
    }
    return days.values();
  }

  /** Returns {@code filter} without the time predicates that the bounds of {@code part} decide. */
  Filter applyTimeBounds(Filter filter, Part part) {
    Integer timeColumnId = table.schema().timeColumnId();
    return timeColumnId == null
        ? filter
        : Filters.replaceLeaves(
            filter,
            leaf ->
                leaf instanceof Filter.InDomain inDomain
                        && inDomain.column().column() == timeColumnId
                    ? decideLeaf(inDomain, part)
                    : leaf);
  }

  private static boolean mayMatch(Part part, LongDomain times) {
    return part.day() == Part.NO_DAY
        ? times.includesNull()
        : times.overlapsRange(part.minTime(), part.maxTime());
  }

  private static Filter decideLeaf(Filter.InDomain leaf, Part part) {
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
  List<ScanTask> planTasks(List<PartRead> reads, IntUnaryOperator resultGroups) {
    return pruneParts(reads, resultGroups, context.getStatistics());
  }

  /** Returns the rows in the chunks of {@code reads} that may match. */
  long estimateRows(List<PartRead> reads) {
    return ScanTask.sumRows(pruneParts(reads, _ -> 0, new QueryStatistics()));
  }

  List<ScanTask> pruneParts(
      List<PartRead> reads, IntUnaryOperator resultGroups, QueryStatistics statistics) {
    long startNanos = System.nanoTime();
    Set<Integer> columnIds = new HashSet<>();
    List<Part> parts = new ArrayList<>(reads.size());
    for (PartRead read : reads) {
      Filters.collectDomainColumns(read.filter(), columnIds);
      parts.add(read.part());
    }
    List<PartSynopses> synopses = storage.loadSynopses(parts, columnIds, context);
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

  private List<ScanTask> pruneSlice(
      List<PartRead> reads,
      List<PartSynopses> synopses,
      int from,
      IntUnaryOperator resultGroups,
      QueryStatistics statistics) {
    List<ScanTask> tasks = new ArrayList<>();
    QueryStatistics sliceStatistics = new QueryStatistics();
    for (int i = from; i < Math.min(reads.size(), from + PARTS_PER_SLICE); i++) {
      context.checkCancellation();
      prunePart(reads.get(i), synopses.get(i), resultGroups.applyAsInt(i), tasks, sliceStatistics);
    }
    for (Counter counter :
        List.of(
            Counter.CHUNKS_AFTER_PART_PRUNING,
            Counter.CHUNKS_AFTER_SEGMENT_PRUNING,
            Counter.CHUNKS_AFTER_CHUNK_PRUNING)) {
      statistics.addCount(counter, sliceStatistics.getCount(counter));
    }
    return tasks;
  }

  private static void prunePart(
      PartRead read,
      PartSynopses synopses,
      int resultGroup,
      List<ScanTask> tasks,
      QueryStatistics statistics) {
    Filter filter = Pruner.simplifyFilter(read.filter(), id -> synopses.getColumn(id).part(), 0);
    if (filter.equals(Filter.NONE)) {
      return;
    }
    Manifest manifest = synopses.manifest();
    int segmentChunkCount = 0;
    int chunkCount = 0;
    for (Pruner.Group segments :
        Pruner.pruneUnits(
            filter, id -> synopses.getColumn(id).segments(), 0, manifest.getSegmentCount())) {
      for (int segment : segments.units()) {
        int first = manifest.getFirstChunk(segment);
        int end = manifest.getFirstChunk(segment + 1);
        segmentChunkCount += end - first;
        for (Pruner.Group chunks :
            Pruner.pruneUnits(
                segments.residual(), id -> synopses.getColumn(id).chunks(), first, end)) {
          long rowCount = 0;
          for (int chunk : chunks.units()) {
            rowCount += manifest.getRowCount(first + chunk);
          }
          chunkCount += chunks.units().length;
          tasks.add(
              new ScanTask(
                  read.part(), segment, chunks.units(), chunks.residual(), rowCount, resultGroup));
        }
      }
    }
    statistics.addCount(Counter.CHUNKS_AFTER_PART_PRUNING, manifest.getChunkCount());
    statistics.addCount(Counter.CHUNKS_AFTER_SEGMENT_PRUNING, segmentChunkCount);
    statistics.addCount(Counter.CHUNKS_AFTER_CHUNK_PRUNING, chunkCount);
  }

  /** Prunes and scans {@code reads} as one result group. */
  ScanStream startScan(List<PartRead> reads, ScanOutput output) {
    return storage.startScan(planTasks(reads, _ -> 0), output, context);
  }
}
