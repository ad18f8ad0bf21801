package dev.skipline.planner.database;

import org.jspecify.annotations.Nullable;

/**
 * What one DELETE asks of a table.
 *
 * @param matches null unless a query has found the keys of {@code selector}
 * @param retainsRows whether the rows are restorable for the grace period
 */
public record RowDeletion(RowSelector selector, @Nullable Matches matches, boolean retainsRows) {

  /** The number of rows that the query found at {@code loadVersion}; later loads keep theirs. */
  public record Matches(long rowCount, long loadVersion) {}
}
