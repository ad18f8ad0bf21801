package dev.skipline.broker.cache;

import static java.util.Objects.requireNonNull;

import dev.skipline.core.filter.Filter;
import dev.skipline.engine.plan.ScanOutput;
import dev.skipline.planner.access.PartRead;
import dev.skipline.storage.part.Part;
import dev.skipline.storage.part.PartSet;
import dev.skipline.storage.part.Table;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.Predicate;

/**
 * Parts whose merged partial aggregate is one cache entry. A single part is reusable by every
 * window that covers it. But storage nodes return a partial per unit, so a plan with large partials
 * gets one <i>block</i> per calendar month for the settled days that its window covers completely.
 */
record CacheUnit(ResultCache.Key key, List<PartRead> reads) {
  /** From this length on, partials of unknown size are assumed to be large. */
  private static final int LONG_WINDOW_DAYS = 14;

  /** Late rows and compaction still change the parts of a table's last days. */
  private static final int UNSETTLED_DAYS = 3;

  /**
   * Days that settle after a block was cached stay single parts, until there are more than this.
   */
  private static final int MAX_APPENDED_DAYS = 4;

  private record Block(Filter filter, LocalDate month) {}

  /**
   * Divides {@code allReads}. Those of parts that are not stray are of one projection and in
   * ascending order of day. Where there is a choice, it takes the units that {@code isCached}.
   */
  static List<CacheUnit> divideReads(
      ResultCache cache,
      Table table,
      List<PartRead> allReads,
      ScanOutput output,
      ResultCache.PartialSize size,
      Predicate<ResultCache.Key> isCached) {
    List<CacheUnit> units = new ArrayList<>();
    Map<Filter, ResultCache.Plan> plans = new HashMap<>();
    Function<List<PartRead>, CacheUnit> createUnit =
        members ->
            new CacheUnit(
                new ResultCache.Key(
                    plans.computeIfAbsent(
                        members.getFirst().filter(),
                        filter -> cache.createPartialPlan(filter, output)),
                    PartRead.listIds(members)),
                members);
    List<PartRead> reads = new ArrayList<>();
    for (PartRead read : allReads) {
      if (read.part().isStray()) {
        units.add(createUnit.apply(List.of(read)));
      } else {
        reads.add(read);
      }
    }
    if (reads.isEmpty()) {
      return units;
    }
    boolean isLong =
        (long) reads.getLast().part().day() - reads.getFirst().part().day() >= LONG_WINDOW_DAYS;
    List<PartRead> singleReads = new ArrayList<>();
    if (isLong || size == ResultCache.PartialSize.LARGE) {
      for (List<PartRead> block : collectBlocks(table, reads, singleReads)) {
        CacheUnit unit = createUnit.apply(block);
        boolean isSmall = size == ResultCache.PartialSize.SMALL;
        int length =
            unit.findCachedPrefix(isCached, isSmall ? Integer.MAX_VALUE : MAX_APPENDED_DAYS);
        if (length == 0 && !isSmall && !unit.hasMostlyCachedParts(isCached)) {
          length = block.size();
        }
        if (length > 0) {
          units.add(createUnit.apply(block.subList(0, length)));
        }
        singleReads.addAll(block.subList(length, block.size()));
      }
    } else {
      singleReads = reads;
    }
    singleReads.forEach(read -> units.add(createUnit.apply(List.of(read))));
    return units;
  }

  private boolean hasMostlyCachedParts(Predicate<ResultCache.Key> isCached) {
    long cachedRowCount = 0;
    for (PartRead read : reads) {
      if (isCached.test(new ResultCache.Key(key.plan(), List.of(read.part().getId())))) {
        cachedRowCount += read.part().rowCount();
      }
    }
    return 2 * cachedRowCount > PartRead.sumRows(reads);
  }

  /** Returns the most leading reads that are cached as one unit and omit only whole days, or 0. */
  private int findCachedPrefix(Predicate<ResultCache.Key> isCached, int maxOmittedDays) {
    int length = reads.size();
    for (int omittedDays = 0; length > 0 && omittedDays <= maxOmittedDays; omittedDays++) {
      if (isCached.test(new ResultCache.Key(key.plan(), key.partIds().subList(0, length)))) {
        return length;
      }
      int day = reads.get(length - 1).part().day();
      while (length > 0 && reads.get(length - 1).part().day() == day) {
        length--;
      }
    }
    return 0;
  }

  /** Returns the reads of each block, and adds all others to {@code singleReads}. */
  private static Collection<List<PartRead>> collectBlocks(
      Table table, List<PartRead> reads, List<PartRead> singleReads) {
    PartSet parts = table.getParts(reads.getFirst().part().projectionId());
    long lastSettledDay = findCurrentDay(parts) - UNSETTLED_DAYS;
    Map<Block, List<PartRead>> blocks = new LinkedHashMap<>();
    for (int from = 0, to = 0; from < reads.size(); from = to) {
      int day = reads.get(from).part().day();
      Filter filter = reads.get(from).filter();
      while (to < reads.size()
          && reads.get(to).part().day() == day
          && reads.get(to).filter().equals(filter)) {
        to++;
      }
      boolean isBlocked =
          day <= lastSettledDay
              && to - from == requireNonNull(parts.getPartsByDay().get(day)).size();
      List<PartRead> target =
          isBlocked
              ? blocks.computeIfAbsent(
                  new Block(filter, LocalDate.ofEpochDay(day).withDayOfMonth(1)),
                  _ -> new ArrayList<>())
              : singleReads;
      target.addAll(reads.subList(from, to));
    }
    return blocks.values();
  }

  /** Returns the last day with 1% of the mean day's rows, which skips stray rows dated later. */
  private static long findCurrentDay(PartSet parts) {
    long minRowCount = parts.getRowCount() / parts.getPartsByDay().size() / 100;
    return parts.getPartsByDay().descendingMap().entrySet().stream()
        .filter(day -> day.getValue().stream().mapToLong(Part::rowCount).sum() >= minRowCount)
        .findFirst()
        .orElseThrow()
        .getKey();
  }
}
