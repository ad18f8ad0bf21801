package dev.skipline.cluster.rewrite;

import dev.skipline.core.schema.Projection;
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

  /** Adding little to a large part waits one idle second for this many bytes of that part. */
  private static final long BYTES_PER_IDLE_SECOND = 4 << 20;

  private CompactionPolicy() {}

  /** Returns how many of the table's (projection, day) pairs still have parts to merge. */
  public static long countPendingMerges(Table table) {
    return streamPendingMerges(table).count();
  }

  /** Returns the parts that are still to be merged, by projection and day. */
  public static Stream<List<Part>> streamPendingMerges(Table table) {
    return table.partsByProjection().values().stream()
        .flatMap(parts -> parts.getPartsByDay().values().stream())
        .map(CompactionPolicy::listCandidates)
        .filter(candidates -> candidates.size() > 1);
  }

  /**
   * Returns the parts to merge now, or none. While loads arrive, a merge must at least triple its
   * largest input, so a row is rewritten a logarithmic number of times.
   *
   * @param idleTime the time since a load last added rows to the day
   */
  static List<Part> selectMerge(List<Part> dayParts, Duration idleTime) {
    List<Part> candidates = listCandidates(dayParts);
    if (candidates.size() < 2) {
      return List.of();
    }
    long totalBytes = candidates.stream().mapToLong(CompactionPolicy::getTierBytes).sum();
    long largestBytes = getTierBytes(candidates.getLast());
    if (idleTime.compareTo(MIN_IDLE_TIME) >= 0
        && (2 * largestBytes <= totalBytes
            || idleTime.toSeconds() >= largestBytes / BYTES_PER_IDLE_SECOND)) {
      return candidates;
    }
    for (int count = candidates.size(); count >= TIER_PART_COUNT; count--) {
      long bytes = getTierBytes(candidates.get(count - 1));
      if (3 * bytes <= totalBytes) {
        return candidates.subList(0, count);
      }
      totalBytes -= bytes;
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

  private static long getTierBytes(Part part) {
    return Math.max(MIN_TIER_BYTES, part.getSegmentBytes());
  }
}
