package dev.skipline.planner.optimizer;

import dev.skipline.core.join.JoinPolicy;

/** The tuning constants of join planning. See journal/staged-planning.md. */
public final class OptimizerPolicy {
  /** The most rows of a join input that the broker reads ahead of the rest of the plan. */
  public static final int MAX_STAGE_ROWS = JoinPolicy.MAX_TABLE_ROWS;

  /** Up to this many rows, an input is read ahead whatever the size of the other input. */
  static final int SMALL_STAGE_ROWS = 200_000;

  /** A larger input is read ahead only if the other input has this many times its rows. */
  static final double MIN_PROBE_RATIO = 2;

  /** The most rows of a join input whose ranges are turned into keys. */
  static final int MAX_RANGE_JOIN_ROWS = 100_000;

  /** Keys filter a table beyond their own join only if they are at most this share of its keys. */
  static final double MAX_FILTER_SELECTIVITY = 0.5;

  /** The most inputs whose join orders are all compared; more are first merged greedily. */
  static final int MAX_EXHAUSTIVE_INPUTS = 9;

  /** The cost of a build row, relative to a probe row or a result row. */
  static final double BUILD_ROW_COST = 8;

  /** The same for a row that has been read already. */
  static final double KNOWN_BUILD_ROW_COST = 2;

  /**
   * Building on an input also costs by the size of its table, whose other joins then leave the
   * scan. This is the exponent of that size in a geometric mean with the input's rows.
   */
  static final double TABLE_SIZE_WEIGHT = 0.25;

  /** An input that the broker and the nodes cache counts as this many times smaller. */
  static final double REUSED_INPUT_PREFERENCE = 16;

  /** Filters of a reused input read only columns with at most this many values. */
  static final double MAX_REUSED_FILTER_VALUES = 64;

  /**
   * The keys of a reused input of over {@link #MAX_STAGE_ROWS} fill at least 1 in so many of their
   * range.
   */
  static final double MAX_REUSED_KEY_SPARSITY = 8;

  /** An input of up to this many rows is read ahead if the other table has far more to prune. */
  static final double MEDIUM_STAGE_ROWS = 1_000_000;

  static final double MIN_TABLE_ROWS_PER_STAGE_ROW = 16;

  /** The cost of a probe row that is sent to its hash partition. */
  static final double SHUFFLED_ROW_COST = 5;

  /**
   * A smaller join input supplies group keys within the scan, where its dictionary codes are cheap.
   */
  static final double MIN_DEFERRED_JOIN_ROWS = 10_000;

  /** A CTE with several references runs once if it aggregates to at most this many rows. */
  public static final double MAX_SHARED_RESULT_ROWS = 200_000;

  private OptimizerPolicy() {}
}
