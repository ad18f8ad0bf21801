package dev.skipline.planner.access;

import java.time.Duration;

/** The tuning constants of lookups. Costs are in scanned base rows; see journal/lookups.md. */
public final class LookupPolicy {
  /** Probing the membership filters of this many rows costs as much as scanning one. */
  static final int PROBED_ROWS_PER_COST = 20;

  /** The cost of fetching a hit from the base layout, and that of each of its columns. */
  static final int HIT_COST = 40_000;

  static final int HIT_COLUMN_COST = 5_000;

  /** Membership filters pass about this share of the pages that lack a key. */
  static final double FALSE_PAGE_SHARE = 2e-4;

  /** A hit costs about one page, so more hits than base pages gain nothing. */
  static final int ROWS_PER_HIT = 512;

  static final int MIN_HIT_LIMIT = 64;
  static final int MAX_HIT_LIMIT = 500_000;

  /** An index is used for this many keys without an estimate of the base scan. */
  static final int MAX_UNESTIMATED_KEYS = 16;

  /** A LIMIT fetches this many more hits, so that equal times seldom need a second probe. */
  static final int SPARE_HIT_COUNT = 16;

  /** The bounds on the index parts that the first round of a LIMIT reads. */
  static final int MIN_FIRST_ROUND_PARTS = 16;

  static final int MAX_FIRST_ROUND_PARTS = 512;

  /** A scan that reads at most this share of its planned rows has found a rare key. */
  static final double MAX_LOOKUP_READ_SHARE = 0.25;

  /** So has one that returns at most this share. */
  static final double MAX_LOOKUP_RESULT_SHARE = 1.0 / 4096;

  /** Rows of a learned index are held back up to this size, so that its failure can be hidden. */
  static final long MAX_BUFFERED_BYTES = 4 << 20;

  /** A key is hot from this many lookups on one broker, none this long after the previous. */
  static final int MIN_HOT_LOOKUPS = 16;

  static final Duration MAX_HOT_LOOKUP_GAP = Duration.ofSeconds(2);

  /** Filtering more rows on the broker would cost more than a scan that prunes them. */
  static final int MAX_HOT_KEY_ROWS = 1 << 15;

  /** A column with fewer distinct values in a sample gets no learned index. */
  public static final int MIN_DISTINCT_KEYS = 4096;

  /**
   * A locator is built once it would have saved this many scans of its rows; a wider index, more.
   */
  public static final int MIN_SAVED_SCANS = 4;

  /** An index covers the newest days that hold this share of its saving. */
  public static final double MIN_COVERED_SHARE = 0.95;

  /** It covers older days too, unless omitting them leaves at most this share of the rows. */
  public static final double MAX_SHORTENED_SHARE = 0.7;

  /** One of fewer days will soon be built again, so it must save this many times as much. */
  public static final int SHORT_INDEX_FACTOR = 8;

  /** An included byte per row must save this many scans, and this share of the best density. */
  public static final double MIN_SAVED_SCANS_PER_BYTE = 0.1;

  public static final double MIN_RELATIVE_DENSITY = 0.05;

  /** No index takes more of the budget, so that an error of its estimate displaces few others. */
  public static final double MAX_BUDGET_SHARE = 0.6;

  private LookupPolicy() {}
}
