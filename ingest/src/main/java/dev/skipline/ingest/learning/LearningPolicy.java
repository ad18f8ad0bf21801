package dev.skipline.ingest.learning;

import java.time.Duration;

/** The tuning constants of learning that are no settings. See journal/learned-rollups.md. */
final class LearningPolicy {
  /** The advisor and the builder look for work this often. */
  static final Duration POLL_INTERVAL = Duration.ofSeconds(1);

  /** The leader sends its workload log to all catalog members this often, if it has new queries. */
  static final Duration CHECKPOINT_INTERVAL = Duration.ofSeconds(10);

  /** The most learned projections of a table. */
  static final int MAX_PROJECTION_COUNT = 64;

  /**
   * A candidate is admitted only while fewer than this many projections wait for their first build
   * with more than 1 / {@link #OVERTAKING_FACTOR} of its priority.
   */
  static final int MAX_UNBUILT_COUNT = 3;

  static final int OVERTAKING_FACTOR = 2;

  /**
   * A backfill takes CPU time from queries once it would have saved its cost this many times. Other
   * builds use idle cores.
   */
  static final double URGENT_PRIORITY = 1;

  /** On a node without idle cores, building gets this share of its CPU budget. */
  static final double URGENT_CPU_SHARE = 0.7;

  static final double ROUTINE_CPU_SHARE = 0.1;

  /** Building a byte of a projection costs as much as scanning this many rows. */
  static final double ROLLUP_BUILD_COST_PER_BYTE = 30;

  static final double INDEX_BUILD_COST_PER_BYTE = 20;

  /** A projection at the threshold that no query uses is dropped after this many half-lives. */
  static final int UNUSED_HALF_LIFE_COUNT = 24;

  /** A candidate displaces other projections if it saves this many times as much as they do. */
  static final int DISPLACEMENT_FACTOR = 2;

  /** A rollup is built once it would have saved this share of the cost of building it. */
  static final double MIN_REPAID_SHARE = 0.2;

  /**
   * In the choice between rollups, building for as long as a row's scan counts as this many bytes.
   */
  static final double BYTES_PER_BUILD_COST = 0.05;

  /** The most rows that a rollup may be predicted to have per base row. */
  static final double MAX_GROUP_SHARE = 0.125;

  /** An analyst refines one question about this many times, and then nobody repeats it. */
  static final int BURST_QUERY_COUNT = 8;

  /** A column with at most this many values is stored itself, and so is a bin with this many. */
  static final int MAX_PLAIN_VALUES = 16;

  static final int MAX_BIN_COUNT = 128;

  /** The columns and derived keys of a table that one search considers. */
  static final int MAX_SAMPLED_EXPRESSIONS = 256;

  /** For each time bucket and age, a search grows this many of the seeds that it tries. */
  static final int GROWN_SEED_COUNT = 3;

  static final int MAX_TRIED_SEEDS = 24;

  /** A step of growth adds the best of this many sets of this many keys. */
  static final int MAX_TRIED_EXTENSIONS = 24;

  static final int MAX_ADDED_KEYS = 3;

  /** A key that no logged query needs of a rollup is added if it raises the rows by less. */
  static final double MAX_SPARE_KEY_GROWTH = 0.1;

  /** Such a key or aggregate must be needed for this share of all logged rows. */
  static final double MIN_SPARE_POPULARITY = 0.002;

  /** Growth ends after this many steps without a gain. */
  static final int MAX_FAILED_EXTENSIONS = 2;

  /** A search that changes nothing is followed by a pause of this many times its duration. */
  static final int IDLE_SEARCH_FACTOR = 10;

  static final Duration MAX_SEARCH_PAUSE = Duration.ofSeconds(20);

  /** A rollup that proved too large or useless is not chosen again for this long. */
  static final Duration REJECTION_PERIOD = Duration.ofHours(1);

  /** Small loads are collected for this long, so that each does not get a part of every rollup. */
  static final Duration SMALL_BUILD_INTERVAL = Duration.ofSeconds(30);

  /** One commit costs each storage node about as much as a plain scan of this many rows. */
  static final long STEP_ROWS_PER_NODE = 2_000_000_000L;

  /** Building a row of a locator costs as much as scanning this many, and so does a column. */
  static final int INDEX_BUILD_COST = 140;

  static final int INCLUDED_BUILD_COST = 25;

  /** Indexes and rollups are backfilled in turns while their priorities are within this factor. */
  static final int ALTERNATION_FACTOR = 4;

  /** The backfill of an index is joined by those with at least this share of its priority. */
  static final double MIN_JOINED_INDEX_PRIORITY = 1.0 / 16;

  static final Duration BUILD_RETRY_DELAY = Duration.ofSeconds(10);

  private LearningPolicy() {}
}
