package dev.skipline.planner.access;

import com.google.common.math.LongMath;
import com.google.common.primitives.Longs;
import dev.skipline.core.expression.Expression;
import dev.skipline.core.filter.Filter;
import dev.skipline.core.filter.LongDomain;
import dev.skipline.core.schema.Column;
import dev.skipline.core.schema.Projection;
import dev.skipline.core.type.Timestamps;
import dev.skipline.core.type.TypeKind;
import dev.skipline.storage.part.Part;
import dev.skipline.storage.part.PartSet;
import dev.skipline.storage.part.Table;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The rows of a query's time range that no rollup has answered yet. A rollup answers only the (day,
 * load) pairs that its parts cover. Stray parts are left out; see {@link AccessPlan#addStrayReads}.
 */
final class UnansweredRows {
  static final LongDomain ALL_TIMES = LongDomain.NOT_NULL.withNull(true);

  private static final int MAX_EXTENDED_RANGES = 16;

  private final Table table;
  private final Expression.@Nullable ColumnReference timeColumn;

  /** The times at which the rows of all loads are unanswered. */
  private LongDomain times;

  /** Other times, at which only the rows of some loads are. They are left to the base layout. */
  private final Map<Set<Long>, LongDomain> timesByLoads = new LinkedHashMap<>();

  UnansweredRows(Table table, Expression.@Nullable ColumnReference timeColumn, LongDomain times) {
    this.table = table;
    this.timeColumn = timeColumn;
    this.times = times;
  }

  /**
   * Returns the times of {@code window}, extended to the start or end of a day where that adds no
   * row outside stray parts. A window that ends now thus has today as a whole day.
   */
  static LongDomain extendOverGaps(Table table, WindowedPredicate window) {
    LongDomain times = window.times();
    if (window.timeColumn() == null
        || window.timeColumn().type().kind() == TypeKind.DATE
        || times.getRangeCount() > MAX_EXTENDED_RANGES) {
      return times;
    }
    NavigableMap<Integer, List<Part>> days = table.getParts(Projection.BASE_ID).getCalendarDays();
    for (long bound : window.times().bounds()) {
      long day = Math.floorDiv(bound, Timestamps.MICROS_PER_DAY);
      List<Part> parts = days.get((int) day);
      if (parts != null && bound != Long.MIN_VALUE && bound != Long.MAX_VALUE) {
        long start = day * Timestamps.MICROS_PER_DAY;
        long minTime = parts.stream().mapToLong(Part::minTime).min().orElseThrow();
        long maxTime = parts.stream().mapToLong(Part::maxTime).max().orElseThrow();
        if (window.times().contains(minTime)) {
          times = times.union(LongDomain.ofRange(start, minTime));
        }
        if (window.times().contains(maxTime)) {
          times = times.union(LongDomain.ofRange(maxTime, start + Timestamps.MICROS_PER_DAY - 1));
        }
      }
    }
    return times;
  }

  /** Returns the times that another rollup may take. */
  LongDomain getTimes() {
    return times;
  }

  /** Removes the rows with {@code answeredTimes} that the parts of {@code rollupParts} cover. */
  void removeRows(PartSet rollupParts, LongDomain answeredTimes) {
    LongDomain uncoveredDays = LongDomain.EMPTY;
    for (List<Part> baseParts :
        PartPruner.listDays(table.getParts(Projection.BASE_ID), answeredTimes)) {
      if (baseParts.getFirst().isStray()) {
        continue;
      }
      List<Part> parts = rollupParts.getDayParts(baseParts.getFirst().day());
      if (parts.isEmpty()) {
        uncoveredDays = uncoveredDays.union(findDayTimes(baseParts));
        continue;
      }
      Set<Long> missingLoads = Part.collectMissingLoads(baseParts, parts);
      LongDomain missingTimes =
          missingLoads.isEmpty()
              ? LongDomain.EMPTY
              : findDayTimes(baseParts).intersect(answeredTimes);
      if (!missingTimes.isEmpty()) {
        timesByLoads.merge(missingLoads, missingTimes, LongDomain::union);
      }
    }
    times = times.intersect(answeredTimes.complement().union(uncoveredDays));
  }

  /** Returns all times of the UTC day of {@code dayParts}. */
  private LongDomain findDayTimes(List<Part> dayParts) {
    if (timeColumn == null) {
      return ALL_TIMES;
    }
    if (dayParts.getFirst().day() == Part.NO_DAY) {
      return LongDomain.EMPTY.withNull(true);
    }
    long unit = timeColumn.type().kind() == TypeKind.DATE ? 1 : Timestamps.MICROS_PER_DAY;
    long minTime = dayParts.stream().mapToLong(Part::minTime).min().orElseThrow();
    long maxTime = dayParts.stream().mapToLong(Part::maxTime).max().orElseThrow();
    return LongDomain.ofRange(
        LongMath.saturatedSubtract(minTime, Math.floorMod(minTime, unit)),
        LongMath.saturatedAdd(maxTime, unit - 1 - Math.floorMod(maxTime, unit)));
  }

  /** Returns the filter that selects these rows in the base layout or an index. */
  Filter createFilter() {
    Filter filter = selectTimes(times);
    if (timesByLoads.isEmpty()) {
      return filter;
    }
    List<Filter> alternatives = new ArrayList<>(List.of(filter));
    LongDomain allTimes = times;
    for (var entry : timesByLoads.entrySet()) {
      Filter loads =
          new Filter.InDomain(
              Column.LOAD_NUMBER.toReference(), LongDomain.ofKeys(Longs.toArray(entry.getKey())));
      alternatives.add(Filter.allOf(List.of(selectTimes(entry.getValue()), loads)));
      allTimes = allTimes.union(entry.getValue());
    }
    // A scan applies the redundant first conjunct before any expression that could raise an error.
    return Filter.allOf(List.of(selectTimes(allTimes), Filter.anyOf(alternatives)));
  }

  private Filter selectTimes(LongDomain selected) {
    if (selected.isEmpty()) {
      return Filter.NONE;
    }
    return timeColumn == null ? Filter.ALL : new Filter.InDomain(timeColumn, selected);
  }
}
