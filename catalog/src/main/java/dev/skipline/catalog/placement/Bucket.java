package dev.skipline.catalog.placement;

import dev.skipline.storage.part.BucketLayout;
import dev.skipline.storage.part.Part;
import dev.skipline.storage.part.StoredFile;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** One of the {@code count} hash buckets of an index. */
public record Bucket(int projectionId, int index, int count) {
  /**
   * Returns a bucket for the parts of a small rollup, which {@code dayCount} consecutive days
   * share. Only writers use it: those parts are repaired and moved like any others.
   */
  public static Bucket ofRollupDays(int projectionId, int day, int dayCount) {
    return new Bucket(Objects.hash(projectionId, Math.floorDiv(day, dayCount), dayCount), 0, 1);
  }

  /** Returns the bucket of a segment of {@code part}, or null if the part has no buckets. */
  public static @Nullable Bucket ofSegment(Part part, int segment) {
    BucketLayout layout = part.buckets();
    return layout == null
        ? null
        : new Bucket(part.projectionId(), layout.getBucket(segment), layout.bucketCount());
  }

  /** Returns the bucket of a file of {@code part}; null for its manifest too. */
  public static @Nullable Bucket ofFile(Part part, StoredFile file) {
    int segment = part.buckets() == null ? -1 : part.segments().indexOf(file);
    return segment < 0 ? null : ofSegment(part, segment);
  }
}
