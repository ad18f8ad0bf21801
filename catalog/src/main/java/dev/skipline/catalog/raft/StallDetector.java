package dev.skipline.catalog.raft;

import java.util.Arrays;

/**
 * Detects a leader whose disk hangs: Ratis applies no entry before the leader has flushed it, and
 * keeps sending heartbeats. It counts checks instead of time, so a paused process is not stalled.
 */
final class StallDetector {
  /** At least 15 s at the supervisor's interval. */
  static final int MAX_STALLED_CHECK_COUNT = 150;

  private long lastAppliedIndex;
  private int stalledCheckCount;

  /**
   * Returns whether the followers alone have had a majority beyond {@code appliedIndex} for too
   * many consecutive checks. {@code matchIndexes} is empty unless the member leads.
   */
  boolean checkStall(long appliedIndex, long[] matchIndexes, int voterCount) {
    boolean isBehind =
        Arrays.stream(matchIndexes).filter(index -> index > appliedIndex).count() > voterCount / 2;
    stalledCheckCount = isBehind && appliedIndex == lastAppliedIndex ? stalledCheckCount + 1 : 0;
    lastAppliedIndex = appliedIndex;
    return stalledCheckCount > MAX_STALLED_CHECK_COUNT;
  }
}
