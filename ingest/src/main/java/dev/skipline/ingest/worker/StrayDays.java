package dev.skipline.ingest.worker;

import dev.skipline.ingest.worker.WriteProtocol.DayRange;
import dev.skipline.storage.part.Part;
import java.util.Collection;
import java.util.List;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;

/**
 * Finds the days of a new load whose rows are too few and too far from its other rows to get parts
 * of their own; see journal/compaction.md.
 */
public final class StrayDays {
  /** A day with this share of the load's rows, or with this many rows, is one of its usual days. */
  private static final double MIN_USUAL_SHARE = 0.02;

  private static final long MIN_USUAL_ROWS = 4096;

  /** Rows this near to a usual day are merely late or early. */
  private static final int MAX_LATE_DAYS = 3;

  /** If more of a load is far from its usual days, it is history, and rollups should cover it. */
  private static final double MAX_STRAY_SHARE = 0.02;

  /** Even then, this many days with fewer rows than this are stray. */
  private static final int MIN_SPARSE_DAY_COUNT = 128;

  private static final long SPARSE_DAY_ROWS = 32;

  private StrayDays() {}

  /** Returns whether a day has so many rows of a load that it is never stray. */
  public static boolean isUsualDay(long dayRowCount, long loadRowCount) {
    return dayRowCount >= Math.min(MIN_USUAL_ROWS, MIN_USUAL_SHARE * loadRowCount);
  }

  static Set<Integer> selectDays(Collection<DayRange> days) {
    long rowCount = sumRows(days);
    NavigableSet<Integer> usualDays =
        days.stream()
            .filter(day -> isUsualDay(day.rowCount(), rowCount))
            .map(DayRange::day)
            .collect(Collectors.toCollection(TreeSet::new));
    List<DayRange> strays =
        days.stream()
            .filter(day -> day.day() != Part.NO_DAY)
            .filter(day ->
                usualDays
                    .subSet(day.day() - MAX_LATE_DAYS, true, day.day() + MAX_LATE_DAYS, true)
                    .isEmpty())
            .toList();
    if (sumRows(strays) > MAX_STRAY_SHARE * rowCount) {
      strays = strays.stream().filter(day -> day.rowCount() < SPARSE_DAY_ROWS).toList();
      if (strays.size() < MIN_SPARSE_DAY_COUNT) {
        return Set.of();
      }
    }
    return strays.stream().map(DayRange::day).collect(Collectors.toSet());
  }

  private static long sumRows(Collection<DayRange> days) {
    return days.stream().mapToLong(DayRange::rowCount).sum();
  }
}
