package dev.skipline.planner.access;

import static java.util.Objects.requireNonNull;

import dev.skipline.core.filter.Filter;
import dev.skipline.engine.plan.ScanOutput;
import dev.skipline.storage.part.FileId;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Parts whose merged partial aggregate is one cache entry. Storage nodes return a partial per unit,
 * so a long window uses one unit per month for its settled days, and single parts for the rest.
 */
record CacheUnit(ResultCache.Key key, List<PartRead> reads) {

  private static final int MIN_BLOCKED_WINDOW_DAYS = 14;

  /** Late rows and compaction still change the parts of a window's last days. */
  private static final int UNSETTLED_DAYS = 3;

  /** Divides {@code reads}, which are in ascending order of day, into units. */
  static List<CacheUnit> divideReads(ResultCache cache, List<PartRead> reads, ScanOutput output) {
    List<CacheUnit> units = new ArrayList<>();
    if (reads.isEmpty()) {
      return units;
    }
    long firstDay = reads.getFirst().part().day();
    long lastDay = reads.getLast().part().day();
    boolean usesBlocks = lastDay - firstDay >= MIN_BLOCKED_WINDOW_DAYS;
    Map<Filter, ResultCache.Plan> plans = new HashMap<>();
    Map<ResultCache.Block, Map<FileId, PartRead>> blocks = new LinkedHashMap<>();
    for (PartRead read : reads) {
      ResultCache.Plan plan =
          plans.computeIfAbsent(read.filter(), filter -> cache.createPartialPlan(filter, output));
      int day = read.part().day();
      // A sliding window loses a day of its first month daily, which would invalidate that block.
      if (usesBlocks
          && day <= lastDay - UNSETTLED_DAYS
          && getMonthStart(day).toEpochDay() >= firstDay) {
        blocks
            .computeIfAbsent(
                new ResultCache.Block(plan, getMonthStart(day)), _ -> new LinkedHashMap<>())
            .put(read.part().getId(), read);
      } else {
        units.add(ofPart(plan, read));
      }
    }
    blocks.forEach((block, remaining) -> {
      ResultCache.Key key = cache.chooseBlockKey(block, remaining.keySet());
      units.add(
          new CacheUnit(
              key,
              key.partIds().stream().map(id -> requireNonNull(remaining.remove(id))).toList()));
      remaining.values().forEach(read -> units.add(ofPart(block.plan(), read)));
    });
    return units;
  }

  private static LocalDate getMonthStart(int day) {
    return LocalDate.ofEpochDay(day).withDayOfMonth(1);
  }

  private static CacheUnit ofPart(ResultCache.Plan plan, PartRead read) {
    return new CacheUnit(new ResultCache.Key(plan, List.of(read.part().getId())), List.of(read));
  }
}
