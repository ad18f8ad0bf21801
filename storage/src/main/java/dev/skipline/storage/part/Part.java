package dev.skipline.storage.part;

import java.util.List;

/**
 * A sorted run of one projection's rows within one UTC day of event time: the unit that a commit
 * adds or removes. Its content never changes; repair changes only the replicas of its files.
 *
 * @param day days since 1970-01-01, or {@link #NO_DAY}
 * @param minTime the least value of the table's time column among the base rows that the part
 *     represents, in that column's unit; unspecified for {@link #NO_DAY}
 * @param maxTime the greatest such value
 * @param loadNumbers the loads whose rows it represents, ascending
 * @param manifest the synopses of the segments and their chunks
 */
public record Part(
    int projectionId,
    int day,
    long minTime,
    long maxTime,
    long rowCount,
    int chunkCount,
    List<Long> loadNumbers,
    StoredFile manifest,
    List<StoredFile> segments) {
  /** The day of rows whose time is NULL, and of all rows of a table without a time column. */
  public static final int NO_DAY = Integer.MIN_VALUE;

  public Part {
    segments = PackedFileList.copyOf(segments);
  }

  public FileId getId() {
    return manifest.id();
  }

  public long getSegmentBytes() {
    return ((PackedFileList) segments).getByteCount();
  }
}
