package dev.skipline.core.task;

/**
 * Identifies the work that a request belongs to, on every node that takes part in it.
 *
 * @param queryId random, and the same in all requests of one statement
 * @param remainingMillis the time from the creation of this record to the deadline, or {@link
 *     #NO_DEADLINE}. It is relative because the clocks of nodes differ.
 */
public record TaskContext(
    long queryId, WorkloadGroup workloadGroup, long remainingMillis, long semanticsVersion) {
  public static final long NO_DEADLINE = Long.MAX_VALUE;

  /** Returns whether the deadline has passed {@code elapsedMillis} after the record arrived. */
  public boolean isExpiredAfter(long elapsedMillis) {
    return elapsedMillis >= remainingMillis;
  }
}
