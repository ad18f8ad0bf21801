package dev.skipline.planner.access;

import java.time.Duration;

/** The tuning constants of lookups. Costs are in scanned base rows; see journal/lookups.md. */
public final class LookupPolicy {

  /** A hit costs about one page, so more hits than base pages gain nothing. */
  public static final int ROWS_PER_HIT = 512;

  /**
   * Passing a hit through the broker costs as much as filtering this many rows; see
   * journal/fan-out.md. That matters only beyond {@link #CHEAP_HIT_COUNT} hits.
   */
  private static final int FILTERED_ROWS_PER_HIT = 4096;

  private static final int CHEAP_HIT_COUNT = 4096;
  private static final int MIN_HIT_LIMIT = 64;
  private static final int MAX_HIT_LIMIT = 500_000;

  /** Probing the membership filters of this many rows costs as much as scanning one. */
  static final int PROBED_ROWS_PER_COST = 20;

  /** An index is used for this many keys without an estimate of the base scan. */
  public static final int MAX_UNESTIMATED_KEYS = 16;

  /** A LIMIT fetches this many more hits, so that equal times seldom need a second probe. */
  public static final int SPARE_HIT_COUNT = 16;

  /** The bounds on the index parts that the first round of a LIMIT reads. */
  public static final int MIN_FIRST_ROUND_PARTS = 16;

  public static final int MAX_FIRST_ROUND_PARTS = 512;

  /** A key is hot from this many lookups on one broker, none this long after the previous. */
  public static final int MIN_HOT_LOOKUPS = 16;

  public static final Duration MAX_HOT_LOOKUP_GAP = Duration.ofSeconds(2);

  /** Filtering more rows on the broker would cost more than a scan that prunes them. */
  public static final int MAX_HOT_KEY_ROWS = 1 << 15;

  private LookupPolicy() {}

  /**
   * Returns the most hits that are cheaper to locate than {@code baseRowCount} rows are to scan.
   */
  public static int computeHitLimit(long baseRowCount) {
    return Math.clamp(
        baseRowCount / ROWS_PER_HIT,
        MIN_HIT_LIMIT,
        Math.clamp(baseRowCount / FILTERED_ROWS_PER_HIT, CHEAP_HIT_COUNT, MAX_HIT_LIMIT));
  }
}
