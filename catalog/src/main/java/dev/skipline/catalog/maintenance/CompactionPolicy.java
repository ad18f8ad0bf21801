package dev.skipline.catalog.maintenance;

import dev.skipline.core.schema.Projection;
import dev.skipline.core.schema.TableSchema;
import dev.skipline.storage.encoding.ColumnChunk;
import dev.skipline.storage.part.Part;
import dev.skipline.storage.part.Table;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;

/** Decides which parts of one projection and day to merge; see journal/compaction.md. */
public final class CompactionPolicy {
  private static final int TIER_PART_COUNT = 8;

  /** Below this size a part costs about the same to merge, however small it is. */
  private static final long MIN_TIER_BYTES = 256 << 10;

  /** A base part this large is as cheap to query as it would be after a merge. */
  private static final long FINAL_BASE_PART_BYTES = 512 << 20;

  private static final Duration MIN_IDLE_TIME = Duration.ofSeconds(10);

  /** Longer than the pause between two hourly loads, so that few more rows are to be expected. */
  private static final Duration FINAL_IDLE_TIME = Duration.ofHours(3);

  /** The next load is overdue after this many of the intervals between the earlier ones. */
  private static final int OVERDUE_FACTOR = 3;

  private CompactionPolicy() {}

  /** Returns how many of the table's (projection, day) pairs still have parts to merge. */
  public static long countPendingMerges(Table table) {
    return streamPendingMerges(table).count();
  }

  /** Returns the parts that will be merged soon if no load arrives, by projection and day. */
  public static Stream<List<Part>> streamPendingMerges(Table table) {
    return table.partsByProjection().values().stream()
        .flatMap(parts -> parts.getPartsByDay().values().stream())
        .map(dayParts -> selectRewrite(table.schema(), dayParts, MIN_IDLE_TIME, Duration.ZERO))
        .filter(parts -> !parts.isEmpty());
  }

  /**
   * Like {@link #selectMerge}, or else a base part from before the last change of cluster_by, or a
   * part with many deleted rows.
   */
  public static List<Part> selectRewrite(
      TableSchema schema, List<Part> dayParts, Duration idleTime, Duration loadInterval) {
    List<Part> merged = selectMerge(dayParts, idleTime, loadInterval);
    long firstWriteId = schema.getHistory().firstClusteredWriteId();
    return !merged.isEmpty()
        ? merged
        : dayParts.stream()
            .filter(part ->
                (part.projectionId() == Projection.BASE_ID && part.getWriteId() < firstWriteId)
                    || hasManyDeletedRows(part))
            .limit(1)
            .toList();
  }

  /** Whether at least a fifth of the stored rows, and at least a chunk's worth, are hidden. */
  private static boolean hasManyDeletedRows(Part part) {
    return part.getDeletedRowCount() >= Math.max(ColumnChunk.MAX_ROWS, part.rowCount() / 4);
  }

  /**
   * Returns the parts to merge now, or none. While loads arrive, a merge must at least triple its
   * largest input. Between periodic loads it must add one and a half times that input, once the
   * next load is overdue three quarters, and at the end a tenth. So a row is rewritten a
   * logarithmic number of times, and a late row never rewrites a large part.
   *
   * @param idleTime the time since a load last added rows to the day
   * @param loadInterval the shortest time between such loads; zero if there were too few to tell
   */
  public static List<Part> selectMerge(
      List<Part> dayParts, Duration idleTime, Duration loadInterval) {
    List<Part> candidates = listCandidates(dayParts);
    boolean isLoading = idleTime.compareTo(MIN_IDLE_TIME) < 0;
    boolean isFinal = idleTime.compareTo(FINAL_IDLE_TIME) >= 0;
    boolean expectsLoad =
        !isLoading && idleTime.compareTo(loadInterval.multipliedBy(OVERDUE_FACTOR)) < 0;
    double minGrowth = isLoading ? 2 : expectsLoad ? 1.5 : isFinal ? 0.1 : 0.75;
    long addedBytes = candidates.stream().mapToLong(Part::getSegmentBytes).sum();
    for (int count = candidates.size(); count >= (isLoading ? TIER_PART_COUNT : 2); count--) {
      long largestBytes = candidates.get(count - 1).getSegmentBytes();
      addedBytes -= largestBytes;
      if ((!expectsLoad && largestBytes <= MIN_TIER_BYTES)
          || addedBytes >= minGrowth * largestBytes) {
        return candidates.subList(0, count);
      }
    }
    return List.of();
  }

  /** Returns the parts that may still be merged, smallest first. */
  private static List<Part> listCandidates(List<Part> dayParts) {
    return dayParts.stream()
        .filter(part ->
            part.projectionId() != Projection.BASE_ID
                || part.getSegmentBytes() < FINAL_BASE_PART_BYTES)
        .sorted(Comparator.comparingLong(Part::getSegmentBytes))
        .toList();
  }
}
