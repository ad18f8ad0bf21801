package dev.skipline.catalog.placement;

import dev.skipline.core.schema.Projection;
import dev.skipline.storage.part.Part;
import dev.skipline.storage.part.PartSet;
import dev.skipline.storage.part.Table;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.stream.Collectors;

/** Decides into how many buckets an index is divided; see journal/index-buckets.md. */
public final class BucketCountPolicy {
  /** Smaller buckets would make files that cost more to track than to read. */
  private static final long MIN_BUCKET_DAY_ROWS = 1 << 16;

  /** A change rewrites the whole index, so the count must be wrong by these factors. */
  private static final double MIN_GROWTH = 1.5;

  private static final int MIN_SHRINKAGE = 4;

  private BucketCountPolicy() {}

  /**
   * Returns the count for new parts of an index: a bucket per node, as far as the table's largest
   * day fills them.
   *
   * @param addedDayRows the most rows that the caller writes to one day
   */
  public static int chooseBucketCount(
      Table table, int projectionId, long addedDayRows, int nodeCount) {
    PartSet base = table.getParts(Projection.BASE_ID);
    long dayRows =
        base.getPartsByDay().keySet().stream()
            .mapToLong(base::countDayRows)
            .reduce(addedDayRows, Math::max);
    int filledCount = 1;
    while (filledCount < nodeCount && 4L * filledCount * MIN_BUCKET_DAY_ROWS <= dayRows) {
      filledCount *= 4;
    }
    int idealCount = Math.clamp(nodeCount, 1, filledCount);
    int currentCount =
        table.getParts(projectionId).streamParts().mapToInt(Part::getBucketCount).max().orElse(0);
    return idealCount >= MIN_GROWTH * currentCount || idealCount * MIN_SHRINKAGE < currentCount
        ? idealCount
        : currentCount;
  }

  /** Returns, by day, the parts of indexes that have no buckets or an outdated number of them. */
  public static Collection<List<Part>> listOutdatedParts(Table table, int nodeCount) {
    List<List<Part>> outdated = new ArrayList<>();
    for (Projection projection : table.streamProjections().toList()) {
      if (projection instanceof Projection.Index) {
        int bucketCount = chooseBucketCount(table, projection.id(), 0, nodeCount);
        outdated.addAll(
            table
                .getParts(projection.id())
                .streamParts()
                .filter(part -> part.getBucketCount() != bucketCount)
                .collect(Collectors.groupingBy(Part::day))
                .values());
      }
    }
    return outdated;
  }
}
