package dev.skipline.planner.access;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.google.common.collect.Sets;
import dev.skipline.core.filter.Filter;
import dev.skipline.core.filter.LongDomain;
import dev.skipline.core.schema.Column;
import dev.skipline.core.schema.Projection;
import dev.skipline.storage.part.Part;
import dev.skipline.storage.part.PartSet;
import dev.skipline.storage.part.Table;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * The (day, load) pairs that some projections lack.
 *
 * @param missingLoadsByDay has no entry for a day that is completely covered
 */
public record LoadCoverage(Map<Integer, Set<Long>> missingLoadsByDay) {
  static final LoadCoverage COMPLETE = new LoadCoverage(Map.of());

  private record CacheEntry(PartSet baseParts, LoadCoverage coverage) {}

  /** By the identity of a projection's parts. */
  private static final Cache<PartSet, CacheEntry> ENTRIES =
      Caffeine.newBuilder().weakKeys().executor(Runnable::run).build();

  /** Returns what the projection lacks. The result is memoized. */
  public static LoadCoverage of(Table table, int projectionId) {
    PartSet baseParts = table.getParts(Projection.BASE_ID);
    PartSet parts = table.getParts(projectionId);
    CacheEntry entry = ENTRIES.getIfPresent(parts);
    if (entry == null || !entry.baseParts.equals(baseParts)) {
      entry = new CacheEntry(baseParts, computeCoverage(baseParts, parts));
      ENTRIES.put(parts, entry);
    }
    return entry.coverage;
  }

  private static LoadCoverage computeCoverage(PartSet baseParts, PartSet parts) {
    Map<Integer, Set<Long>> missing = new HashMap<>();
    baseParts
        .getPartsByDay()
        .forEach((day, dayParts) -> {
          Set<Long> loads = Part.collectMissingLoads(dayParts, parts.getDayParts(day));
          if (!loads.isEmpty()) {
            missing.put(day, loads);
          }
        });
    return new LoadCoverage(missing);
  }

  /** Returns what both cover. */
  LoadCoverage intersect(LoadCoverage other) {
    if (missingLoadsByDay.isEmpty()) {
      return other;
    }
    Map<Integer, Set<Long>> missing = new HashMap<>(missingLoadsByDay);
    other.missingLoadsByDay.forEach((day, loads) -> missing.merge(day, loads, Sets::union));
    return new LoadCoverage(missing);
  }

  /** Whether {@link #selectCoveredReads} would return a read. */
  public boolean coversAnyRow(List<PartRead> reads) {
    return reads.stream().anyMatch(read -> !selectLoads(read, true).equals(Filter.NONE));
  }

  /** Returns {@code reads} restricted to the covered rows. */
  public List<PartRead> selectCoveredReads(List<PartRead> reads) {
    return missingLoadsByDay.isEmpty() ? reads : selectReads(reads, true);
  }

  /** Returns {@code reads} restricted to the other rows. */
  public List<PartRead> selectUncoveredReads(List<PartRead> reads) {
    return missingLoadsByDay.isEmpty() ? List.of() : selectReads(reads, false);
  }

  private List<PartRead> selectReads(List<PartRead> reads, boolean isCovered) {
    List<PartRead> selected = new ArrayList<>();
    for (PartRead read : reads) {
      Filter loads = selectLoads(read, isCovered);
      if (loads.equals(Filter.ALL)) {
        selected.add(read);
      } else if (!loads.equals(Filter.NONE)) {
        selected.add(new PartRead(read.part(), Filter.allOf(List.of(read.filter(), loads))));
      }
    }
    return selected;
  }

  /** Returns the filter that restricts {@code read} further to the covered or the other loads. */
  private Filter selectLoads(PartRead read, boolean isCovered) {
    Set<Long> missing = missingLoadsByDay.get(read.part().day());
    if (missing == null) {
      return isCovered ? Filter.ALL : Filter.NONE;
    }
    List<Long> readLoads =
        Filters.findDomain(read.filter(), Column.LOAD_NUMBER.id()) instanceof LongDomain allowed
            ? read.part().loadNumbers().stream().filter(allowed::contains).toList()
            : read.part().loadNumbers();
    long[] loads =
        readLoads.stream()
            .filter(load -> missing.contains(load) != isCovered)
            .mapToLong(Long::longValue)
            .toArray();
    if (loads.length == 0 || loads.length == readLoads.size()) {
      return loads.length == 0 ? Filter.NONE : Filter.ALL;
    }
    return new Filter.InDomain(Column.LOAD_NUMBER.toReference(), LongDomain.ofKeys(loads));
  }
}
