package dev.skipline.planner.access;

import dev.skipline.core.expression.Expression;
import dev.skipline.core.filter.Filter;
import dev.skipline.core.schema.Projection;
import dev.skipline.planner.database.TableQuery;
import dev.skipline.storage.part.Table;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Finds an index that has the rows of each key of a window or grouping together: on the same nodes
 * in all days, and adjacent within a segment.
 */
public final class GroupingIndexes {
  /** An index is pruned by little but its days, so it may have this many times the rows to read. */
  private static final double MAX_ROW_RATIO = 1.5;

  private GroupingIndexes() {}

  /**
   * Returns a declared index that stores all columns of {@code query} and begins with one of {@code
   * keys}.
   */
  public static Projection.@Nullable Index findIndex(
      TableQuery query, List<? extends Expression> keys) {
    Table table = query.table();
    for (Projection.Index index : table.listIndexes()) {
      if (!table.isLearned(index.id())
          && keys.contains(table.schema().getColumn(index.keyColumnIds().getFirst()).toReference())
          && table
              .schema()
              .collectStoredColumnIds(index)
              .containsAll(
                  AccessPlanner.collectColumnIds(
                      new Filter.Residual(query.predicate()), query.output()))) {
        return index;
      }
    }
    return null;
  }

  /** Returns reads of {@code index} in place of {@code reads}, unless these are far fewer rows. */
  public static List<PartRead> selectReads(
      PartPruner pruner, Projection.@Nullable Index index, Filter filter, List<PartRead> reads) {
    if (index == null
        || !pruner.context().isPruningEnabled()
        || reads.stream()
            .anyMatch(
                read -> read.part().projectionId() != Projection.BASE_ID || read.isLookup())) {
      return reads;
    }
    List<PartRead> indexReads = pruner.selectParts(index.id(), filter);
    if (reads.isEmpty()
        || pruner.estimateRows(indexReads) > MAX_ROW_RATIO * pruner.estimateRows(reads)) {
      return reads;
    }
    pruner.context().getStatistics().addProjection(index.name());
    return indexReads;
  }
}
