package dev.skipline.storage.part;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * A sorted run of one projection's rows within one UTC day of event time, or of stray rows: the
 * unit that a commit adds or removes. Its content never changes; repair changes only the replicas
 * of its files.
 *
 * @param day days since 1970-01-01, {@link #NO_DAY}, or a {@linkplain #isStrayDay stray day}
 * @param minTime the least value of the table's time column among the base rows that the part
 *     represents, in that column's unit; unspecified for {@link #NO_DAY}
 * @param maxTime the greatest such value
 * @param rowCount without the rows that its deletion vector hides
 * @param loadNumbers the loads whose rows it represents, ascending
 * @param manifest the synopses of the segments and their chunks
 * @param buckets null unless it is a part of an index, and for those of releases without buckets
 * @param deletions null unless some of its rows are hidden. Its times and synopses then still bound
 *     the others, but need not be exact.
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
    List<StoredFile> segments,
    @Nullable BucketLayout buckets,
    @Nullable Deletions deletions) {
  /**
   * A part's {@link DeletionVector}.
   *
   * @param rowCount the rows that it hides
   * @param firstWriteId the write that hid the first of them
   * @param segmentIndexes null except in {@linkplain #withSegments a subset}, where it has the
   *     index in the vector of each segment
   */
  public record Deletions(
      StoredFile file, long rowCount, long firstWriteId, @Nullable List<Integer> segmentIndexes) {
    /** Returns the index in the vector of the part's segment with index {@code segment}. */
    int getVectorIndex(int segment) {
      return segmentIndexes == null ? segment : segmentIndexes.get(segment);
    }
  }

  /** The day of rows whose time is NULL, and of all rows of a table without a time column. */
  public static final int NO_DAY = Integer.MIN_VALUE;

  /** The stray day of new loads. */
  public static final int STRAY_DAY = NO_DAY + 1;

  /** Less than the day of any time. */
  static final int LAST_STRAY_DAY = STRAY_DAY + (1 << 28);

  public Part {
    segments = PackedFileList.copyOf(segments);
  }

  /** Creates a part without a deletion vector. */
  public Part(
      int projectionId,
      int day,
      long minTime,
      long maxTime,
      long rowCount,
      int chunkCount,
      List<Long> loadNumbers,
      StoredFile manifest,
      List<StoredFile> segments,
      @Nullable BucketLayout buckets) {
    this(
        projectionId,
        day,
        minTime,
        maxTime,
        rowCount,
        chunkCount,
        loadNumbers,
        manifest,
        segments,
        buckets,
        null);
  }

  /** Creates a part without buckets or a deletion vector. */
  public Part(
      int projectionId,
      int day,
      long minTime,
      long maxTime,
      long rowCount,
      int chunkCount,
      List<Long> loadNumbers,
      StoredFile manifest,
      List<StoredFile> segments) {
    this(
        projectionId,
        day,
        minTime,
        maxTime,
        rowCount,
        chunkCount,
        loadNumbers,
        manifest,
        segments,
        null);
  }

  /**
   * Returns whether {@code day} is a pseudo-day, whose parts hold rows of any times but NULL: those
   * that were far from the usual days of their load. It has no parts of rollups.
   */
  public static boolean isStrayDay(int day) {
    return day >= STRAY_DAY && day <= LAST_STRAY_DAY;
  }

  /** Returns a stray day that only the write {@code writeId} uses. */
  public static int computeStrayDay(long writeId) {
    return STRAY_DAY + 1 + Math.floorMod(writeId, LAST_STRAY_DAY - STRAY_DAY);
  }

  public boolean isStray() {
    return isStrayDay(day);
  }

  /**
   * Returns the source of a rewrite that copies the rows of this base part from {@code firstTime}
   * to {@code lastTime} into {@code newDay}, which is its own day unless both are stray.
   */
  public Part withTimes(int newDay, long firstTime, long lastTime) {
    return new Part(
        projectionId,
        newDay,
        Math.max(minTime, firstTime),
        Math.min(maxTime, lastTime),
        rowCount,
        chunkCount,
        loadNumbers,
        manifest,
        segments,
        buckets,
        deletions);
  }

  /** Returns a new set of the loads that {@code parts} represent. */
  public static Set<Long> collectLoadNumbers(List<Part> parts) {
    Set<Long> loadNumbers = new HashSet<>();
    parts.forEach(part -> loadNumbers.addAll(part.loadNumbers()));
    return loadNumbers;
  }

  /** Returns the loads of one day's {@code baseParts} that its {@code derivedParts} lack. */
  public static Set<Long> collectMissingLoads(List<Part> baseParts, List<Part> derivedParts) {
    Set<Long> loadNumbers = collectLoadNumbers(baseParts);
    derivedParts.forEach(part -> part.loadNumbers().forEach(loadNumbers::remove));
    return loadNumbers;
  }

  public Part withProjectionId(int id) {
    return new Part(
        id,
        day,
        minTime,
        maxTime,
        rowCount,
        chunkCount,
        loadNumbers,
        manifest,
        segments,
        buckets,
        deletions);
  }

  /** Returns an ID that stands for the part's visible rows. */
  public FileId getId() {
    return deletions == null ? manifest.id() : deletions.file.id();
  }

  /** Returns the write that sorted its rows, which a deletion vector does not change. */
  public long getWriteId() {
    return manifest.id().writeId();
  }

  /** Returns this part without {@code addedCount} more rows, which {@code vectorFile} hides too. */
  public Part hideRows(StoredFile vectorFile, long addedCount) {
    long writeId = vectorFile.id().writeId();
    return new Part(
        projectionId,
        day,
        minTime,
        maxTime,
        rowCount - addedCount,
        chunkCount,
        loadNumbers,
        manifest,
        segments,
        buckets,
        new Deletions(
            vectorFile,
            getDeletedRowCount() + addedCount,
            deletions == null ? writeId : Math.min(deletions.firstWriteId, writeId),
            null));
  }

  public long getDeletedRowCount() {
    return deletions == null ? 0 : deletions.rowCount;
  }

  /** Returns this part without naming {@code emptyLoads}, of which it has no visible row. */
  public Part withoutLoads(Set<Long> emptyLoads) {
    return new Part(
        projectionId,
        day,
        minTime,
        maxTime,
        rowCount,
        chunkCount,
        loadNumbers.stream().filter(load -> !emptyLoads.contains(load)).toList(),
        manifest,
        segments,
        buckets,
        deletions);
  }

  /** Returns this part with each of its files as {@code mapper} gives it. */
  public Part mapFiles(UnaryOperator<StoredFile> mapper) {
    return new Part(
        projectionId,
        day,
        minTime,
        maxTime,
        rowCount,
        chunkCount,
        loadNumbers,
        mapper.apply(manifest),
        segments.stream().map(mapper).toList(),
        buckets,
        deletions == null
            ? null
            : new Deletions(
                mapper.apply(deletions.file),
                deletions.rowCount,
                deletions.firstWriteId,
                deletions.segmentIndexes));
  }

  /** Returns this part with only its segment list and bucket layout replaced. */
  public Part withLayout(List<StoredFile> newSegments, @Nullable BucketLayout newBuckets) {
    return new Part(
        projectionId,
        day,
        minTime,
        maxTime,
        rowCount,
        chunkCount,
        loadNumbers,
        manifest,
        newSegments,
        newBuckets,
        deletions);
  }

  /**
   * Returns the source of a rewrite that reads only {@code subset} of the segments, which holds
   * rows of {@code subsetLoadNumbers}. Its row count is an estimate, and its manifest does not
   * apply.
   */
  public Part withSegments(List<StoredFile> subset, List<Long> subsetLoadNumbers) {
    return new Part(
        projectionId,
        day,
        minTime,
        maxTime,
        rowCount * subset.size() / segments.size(),
        chunkCount,
        subsetLoadNumbers,
        manifest,
        subset,
        null,
        deletions == null
            ? null
            : new Deletions(
                deletions.file,
                deletions.rowCount,
                deletions.firstWriteId,
                subset.stream().map(segments::indexOf).map(deletions::getVectorIndex).toList()));
  }

  public long getSegmentBytes() {
    return ((PackedFileList) segments).getByteCount();
  }

  /** Returns 0 for a part without buckets. */
  public int getBucketCount() {
    return buckets == null ? 0 : buckets.bucketCount();
  }
}
