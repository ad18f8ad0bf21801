package dev.skipline.planner.database;

import dev.skipline.core.schema.Projection;
import dev.skipline.storage.part.Table;

/** Describes stored columns from their synopses, without reading rows. */
public interface TableStatistics {
  TableStatistics NONE =
      (table, _) ->
          ColumnStatistics.ofUnknown((double) table.getParts(Projection.BASE_ID).getRowCount());

  ColumnStatistics describeColumn(Table table, int columnId);

  /**
   * Returns the size up to which the broker keeps a join input from {@code table} for later
   * queries.
   */
  default long getMaxCachedInputBytes(Table table) {
    return 0;
  }
}
