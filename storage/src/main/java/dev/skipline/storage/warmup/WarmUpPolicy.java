package dev.skipline.storage.warmup;

import java.time.Duration;

/** The tuning constants of {@link WarmUp}. */
final class WarmUpPolicy {
  /** With the count, makes the samples span at least the last 100 s of traffic. */
  static final Duration SAMPLE_INTERVAL = Duration.ofMillis(50);

  static final int MAX_SAMPLE_COUNT = 2000;
  static final int MAX_SAMPLE_BYTES = 64 << 10;
  static final long MAX_TOTAL_BYTES = 8 << 20;

  /** A node that has had less traffic than this is not worth warming up. */
  static final int MIN_SAMPLE_COUNT = 200;

  static final Duration SAVE_INTERVAL = Duration.ofMinutes(1);

  /** The replay ends once compilation takes less than this share of a check interval. */
  static final double MAX_COMPILATION_SHARE = 0.15;

  static final Duration CHECK_INTERVAL = Duration.ofSeconds(2);

  private WarmUpPolicy() {}
}
