package dev.skipline.planner.access;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.google.common.collect.Sets;
import dev.skipline.core.filter.Filter;
import dev.skipline.core.filter.LongDomain;
import dev.skipline.core.schema.Column;
import dev.skipline.core.schema.Projection;
import dev.skipline.storage.part.Part;
import dev.skipline.storage.part.Table;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/**
 * The (day, load) pairs that some indexes lack. A declared index lacks none.
 *
 * @param missingLoadsByDay has no entry for a day that is completely covered
 */
record IndexCoverage(Map<Integer, Set<Long>> missingLoadsByDay) {
  private static final IndexCoverage COMPLETE = new IndexCoverage(Map.of());

  /** By table state, compared by identity, and then by projection ID. */
  private static final Cache<Table, Map<Integer, IndexCoverage>> COVERAGES =
      Caffeine.newBuilder().weakKeys().executor(Runnable::run).build();

  static IndexCoverage of(Table table, Projection.Index index) {
    return table.findLearnedProjection(index.id()) == null
        ? COMPLETE
        : COVERAGES
            .get(table, _ -> new ConcurrentHashMap<>())
            .computeIfAbsent(index.id(), id -> computeCoverage(table, id));
  }

  private static IndexCoverage computeCoverage(Table table, int projectionId) {
    Map<Integer, Set<Long>> missing = new HashMap<>();
    table
        .getParts(Projection.BASE_ID)
        .getPartsByDay()
        .forEach((day, baseParts) -> {
          Set<Long> loads =
              Part.collectMissingLoads(baseParts, table.getParts(projectionId).getDayParts(day));
          if (!loads.isEmpty()) {
            missing.put(day, loads);
          }
        });
    return new IndexCoverage(missing);
  }

  /** Returns what both cover. */
  IndexCoverage intersect(IndexCoverage other) {
    Map<Integer, Set<Long>> missing = new HashMap<>(missingLoadsByDay);
    other.missingLoadsByDay.forEach((day, loads) -> missing.merge(day, loads, Sets::union));
    return new IndexCoverage(missing);
  }

  /** Returns the reads of the rows that are covered, or of those that are not. */
  List<PartRead> selectReads(List<PartRead> reads, boolean isCovered) {
    if (missingLoadsByDay.isEmpty()) {
      return isCovered ? reads : List.of();
    }
    List<PartRead> selected = new ArrayList<>();
    for (PartRead read : reads) {
      Filter loads = selectLoads(read.part(), isCovered);
      if (loads.equals(Filter.ALL)) {
        selected.add(read);
      } else if (!loads.equals(Filter.NONE)) {
        selected.add(new PartRead(read.part(), Filter.allOf(List.of(read.filter(), loads))));
      }
    }
    return selected;
  }

  private Filter selectLoads(Part part, boolean isCovered) {
    Set<Long> missing = missingLoadsByDay.get(part.day());
    if (missing == null) {
      return isCovered ? Filter.ALL : Filter.NONE;
    }
    long[] loads =
        part.loadNumbers().stream()
            .filter(load -> missing.contains(load) != isCovered)
            .mapToLong(Long::longValue)
            .toArray();
    if (loads.length == 0 || loads.length == part.loadNumbers().size()) {
      return loads.length == 0 ? Filter.NONE : Filter.ALL;
    }
    return new Filter.InDomain(Column.LOAD_NUMBER.toReference(), LongDomain.ofKeys(loads));
  }
}
