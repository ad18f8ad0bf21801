package dev.skipline.core.task;

import dev.skipline.core.codec.Tag;

/**
 * Identifies the work that a request belongs to, on every node that takes part in it.
 *
 * @param queryId random, and the same in all requests of one statement
 * @param remainingMillis the time from the creation of this record to the deadline, or {@link
 *     #NO_DEADLINE}. It is relative because the clocks of nodes differ.
 * @param usedNanos the CPU time per node that the statement has had before this request
 * @param expectedNanos the least CPU time per node that it is expected to have had at the end of
 *     its current scan; 0 if unknown
 * @param isNarrow whether the statement has only scanned the rows of a day or two, or looked up a
 *     few keys, and should thus be quick
 * @param ageNanos the time since the statement started
 */
public record TaskContext(
    long queryId,
    WorkloadGroup workloadGroup,
    long remainingMillis,
    long semanticsVersion,
    @Tag(Tag.FIRST_HINT) long usedNanos,
    long expectedNanos,
    boolean isNarrow,
    long ageNanos) {
  public static final long NO_DEADLINE = Long.MAX_VALUE;

  /** A narrow statement is scheduled and refused as if it were smaller by this factor. */
  public static final int NARROW_SIZE_DIVISOR = 8;

  /** Creates the context of work of unknown size. */
  public TaskContext(
      long queryId, WorkloadGroup workloadGroup, long remainingMillis, long semanticsVersion) {
    this(queryId, workloadGroup, remainingMillis, semanticsVersion, 0, 0, false, 0);
  }

  /** Returns whether the deadline has passed {@code elapsedMillis} after the record arrived. */
  public boolean isExpiredAfter(long elapsedMillis) {
    return elapsedMillis >= remainingMillis;
  }
}
