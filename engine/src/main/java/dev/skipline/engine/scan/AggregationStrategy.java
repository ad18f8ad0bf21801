package dev.skipline.engine.scan;

import org.jspecify.annotations.Nullable;

/**
 * One way to add the rows of an {@link AggregationPass} to an aggregator. {@link StrategyChooser}
 * selects one per pass, so its loops over blocks and rows are its own. An instance belongs to one
 * worker, and may hold states back from pass to pass.
 */
interface AggregationStrategy {
  /**
   * Adds every row of {@code pass}, or returns false and adds none. Unless the pass has one group,
   * it also creates the groups of the rows, even if it has no input.
   */
  boolean addRows(AggregationPass pass);

  /** Returns a superset of the group IDs of the last pass, or null if it does not know them. */
  default int @Nullable [] listPassGroups() {
    return null;
  }

  /** Moves the states that are indexed by key code to the aggregator, before those codes change. */
  default void flushCodeStates() {}

  /** Moves all other states that it has held back to the aggregator. This reads no segment. */
  default void flushStates() {}
}
