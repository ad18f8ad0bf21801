package dev.skipline.broker.cache;

import dev.skipline.core.filter.Filter;
import dev.skipline.core.filter.LongDomain;
import dev.skipline.core.schema.Projection;
import dev.skipline.planner.access.Filters;
import dev.skipline.planner.access.PartRead;
import dev.skipline.storage.part.Part;
import dev.skipline.storage.part.Table;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Divides the base parts that a window's edges cut. The whole hours inside the window get a filter
 * that stays the same for an hour while the window slides, so that their result can be cached.
 */
final class EdgeSplitter {
  private static final long MICROS_PER_HOUR = TimeUnit.HOURS.toMicros(1);

  /** A sparser part has several hours in each chunk, and both of its reads would scan them. */
  private static final long MIN_ROWS_PER_HOUR = 1 << 16;

  private EdgeSplitter() {}

  /**
   * Returns the reads that other windows can reuse, and adds the partial hours to {@code
   * partialHourReads}.
   */
  static List<PartRead> splitReads(
      Table table, List<PartRead> reads, List<PartRead> partialHourReads) {
    List<PartRead> reusable = new ArrayList<>(reads.size());
    for (PartRead read : reads) {
      Filter.InDomain leaf = findTimeConjunct(table, read);
      if (leaf == null) {
        reusable.add(read);
        continue;
      }
      // Times outside the part select nothing, so they are included to make the domain canonical.
      LongDomain partTimes = LongDomain.ofRange(read.part().minTime(), read.part().maxTime());
      LongDomain hours =
          partTimes
              .complement()
              .union(leaf.domain())
              .retainWholeUnits(MICROS_PER_HOUR)
              .intersect(partTimes);
      addRead(read, leaf, hours, reusable);
      addRead(
          read,
          leaf,
          partTimes.intersect(leaf.domain()).intersect(hours.complement()),
          partialHourReads);
    }
    return reusable;
  }

  private static Filter.@Nullable InDomain findTimeConjunct(Table table, PartRead read) {
    Part part = read.part();
    if (part.projectionId() == Projection.BASE_ID
        && part.day() != Part.NO_DAY
        && !part.isStray()
        && part.rowCount()
            >= MIN_ROWS_PER_HOUR * ((part.maxTime() - part.minTime()) / MICROS_PER_HOUR)) {
      for (Filter conjunct : Filters.splitConjuncts(read.filter())) {
        if (conjunct instanceof Filter.InDomain leaf
            && Objects.equals(leaf.column().column(), table.schema().timeColumnId())) {
          return leaf;
        }
      }
    }
    return null;
  }

  private static void addRead(
      PartRead read, Filter.InDomain leaf, LongDomain times, List<PartRead> target) {
    if (!times.isEmpty()) {
      List<Filter> conjuncts = new ArrayList<>(Filters.splitConjuncts(read.filter()));
      conjuncts.set(conjuncts.indexOf(leaf), new Filter.InDomain(leaf.column(), times));
      target.add(new PartRead(read.part(), Filter.allOf(conjuncts)));
    }
  }
}
