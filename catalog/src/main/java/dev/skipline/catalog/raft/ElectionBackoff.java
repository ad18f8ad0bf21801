package dev.skipline.catalog.raft;

import com.google.common.base.Ticker;
import java.time.Duration;

/**
 * Scales a member's election timeouts while the members are slow. A member that is down or
 * partitioned causes no backoff, so a failover stays fast. Thread-safe.
 */
final class ElectionBackoff {
  static final Duration MIN_TIMEOUT = Duration.ofMillis(200);

  /** A follower checks for silence once per timeout, so detection takes up to twice this. */
  static final Duration MAX_TIMEOUT = Duration.ofMillis(320);

  private static final Duration MAX_PING_SILENCE = Duration.ofMillis(100);
  private static final int MAX_FACTOR = 8;

  /** A shorter term doubles the factor, and each such time without a failure halves it. */
  private static final Duration STABLE_TIME = Duration.ofSeconds(5);

  private final Ticker ticker;
  private int peakFactor = 1;
  private long failureNanos;
  private long term = -1;
  private long termStartNanos;
  private long appendNanos;

  ElectionBackoff(Ticker ticker) {
    this.ticker = ticker;
    termStartNanos = ticker.read() - STABLE_TIME.toNanos();
    failureNanos = termStartNanos;
  }

  /** Records an append that this member has sent or received. */
  synchronized void recordAppend(long leaderTerm) {
    long nowNanos = ticker.read();
    if (leaderTerm > term) {
      if (nowNanos - termStartNanos < STABLE_TIME.toNanos()) {
        recordFailure(nowNanos);
      }
      term = leaderTerm;
      termStartNanos = nowNanos;
    } else if (nowNanos - appendNanos > getMinTimeout().toNanos()) {
      // The leader is alive, and its silence could have caused an election.
      recordFailure(nowNanos);
    }
    appendNanos = nowNanos;
  }

  /** Records the answer to a vote request, even if the election has ended. */
  synchronized void recordVote(Duration latency) {
    if (latency.compareTo(getMaxPingSilence()) > 0) {
      recordFailure(ticker.read());
    }
  }

  private void recordFailure(long nowNanos) {
    // A resumed member answers many requests at once.
    if (nowNanos - failureNanos >= MAX_TIMEOUT.toNanos()) {
      peakFactor = Math.min(2 * getFactor(), MAX_FACTOR);
      failureNanos = nowNanos;
    }
  }

  private synchronized int getFactor() {
    long halvingCount = (ticker.read() - failureNanos) / STABLE_TIME.toNanos();
    return Math.max(1, peakFactor >> Math.min(halvingCount, Integer.SIZE - 1));
  }

  Duration getMinTimeout() {
    return MIN_TIMEOUT.multipliedBy(getFactor());
  }

  Duration getMaxTimeout() {
    return MAX_TIMEOUT.multipliedBy(getFactor());
  }

  /** Returns how long a member may ignore pings before it counts as paused. */
  Duration getMaxPingSilence() {
    return MAX_PING_SILENCE.multipliedBy(getFactor());
  }
}
