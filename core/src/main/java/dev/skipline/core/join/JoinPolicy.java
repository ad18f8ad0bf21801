package dev.skipline.core.join;

/** The tuning constants of key sets and of joins inside scans. */
public final class JoinPolicy {
  /** Up to this many keys stay an IN list, for which membership filters are probed. */
  public static final int MAX_LISTED_KEYS = 1024;

  /** A key set of up to this many ranges is sent and tested as a domain. */
  public static final int MAX_DOMAIN_RANGES = 128;

  /** A larger key set prunes only by its least and greatest key, and uses no index. */
  public static final int MAX_PRUNING_KEYS = 1 << 18;

  /** The most distinct values of a column that is looked up as codes. */
  public static final int MAX_DICTIONARY_SIZE = Character.MAX_VALUE;

  /**
   * The limits of a join table that is sent to every storage node, unless all its columns are
   * {@link CodeArray}s.
   */
  public static final int MAX_TABLE_ROWS = 4 << 20;

  public static final long MAX_TABLE_BYTES = 128 << 20;

  /** Requests carry a smaller array, and name a larger one. */
  static final long MIN_SHARED_BYTES = 8 << 10;

  /** Keys are indexed by a bitmap if it has at most this many bits, or this many per key. */
  static final long MAX_SMALL_BITMAP_BITS = 1 << 22;

  static final long MAX_BITMAP_BITS_PER_KEY = 256;

  /** The most integers from the least to the greatest key of a bitmap or a {@link CodeArray}. */
  public static final int MAX_KEY_RANGE = 1 << 29;

  /**
   * A column's codes are indexed by the key itself if that takes at most this many bits per key.
   */
  public static final int MAX_DIRECT_BITS_PER_KEY = 128;

  /** Whether keys whose greatest is {@code span} above their least suit a bitmap. */
  public static boolean prefersBitmap(long span, int keyCount) {
    return span >= 0
        && span
            < Math.clamp(MAX_BITMAP_BITS_PER_KEY * keyCount, MAX_SMALL_BITMAP_BITS, MAX_KEY_RANGE);
  }

  private JoinPolicy() {}
}
