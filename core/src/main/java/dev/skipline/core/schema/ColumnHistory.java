package dev.skipline.core.schema;

import com.google.common.collect.ImmutableSortedMap;
import com.google.common.collect.Maps;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;

/**
 * What a table keeps from the changes to its columns and their order.
 *
 * @param lastColumnId no column has ever had a greater ID. Every change to a column skips one ID,
 *     so that loads notice the change as they notice a new column.
 * @param droppedColumnsByRemoval the columns that can be restored, whose values rewrites must keep
 * @param firstClusteredWriteId the base parts of earlier writes may be sorted by other columns
 */
public record ColumnHistory(
    int lastColumnId, Map<Long, Column> droppedColumnsByRemoval, long firstClusteredWriteId) {
  static final ColumnHistory EMPTY = new ColumnHistory(0, Map.of(), 0);

  public ColumnHistory {
    droppedColumnsByRemoval = ImmutableSortedMap.copyOf(droppedColumnsByRemoval);
  }

  public ColumnHistory withLastColumnId(int columnId) {
    return new ColumnHistory(columnId, droppedColumnsByRemoval, firstClusteredWriteId);
  }

  public ColumnHistory withDroppedColumn(long removalId, Column column) {
    Map<Long, Column> columns = new HashMap<>(droppedColumnsByRemoval);
    columns.put(removalId, column);
    return new ColumnHistory(lastColumnId, columns, firstClusteredWriteId);
  }

  /** Returns a copy with only the dropped columns of {@code removalIds}. */
  public ColumnHistory retainRemovals(Set<Long> removalIds) {
    return new ColumnHistory(
        lastColumnId,
        Maps.filterKeys(droppedColumnsByRemoval, removalIds::contains),
        firstClusteredWriteId);
  }

  public ColumnHistory withFirstClusteredWriteId(long writeId) {
    return new ColumnHistory(lastColumnId, droppedColumnsByRemoval, writeId);
  }
}
