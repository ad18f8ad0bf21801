package dev.skipline.core.schema;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A table definition.
 *
 * @param id never reused, even by a table of the same name
 * @param epoch grows whenever the columns or the set of projections change
 * @param columns the visible columns, with IDs from 1
 * @param timeColumnId a DATE, TIMESTAMP or TIMESTAMPTZ column
 * @param retentionDays days of event time to keep; 0 keeps everything
 */
public record TableSchema(
    long id,
    String name,
    long epoch,
    List<Column> columns,
    @Nullable Integer timeColumnId,
    List<Integer> clusterColumnIds,
    List<Projection> projections,
    int retentionDays) {
  public Column getColumn(int columnId) {
    if (columnId == Column.LOAD_NUMBER.id()) {
      return Column.LOAD_NUMBER;
    }
    for (Column column : columns) {
      if (column.id() == columnId) {
        return column;
      }
    }
    throw new IllegalArgumentException("table " + name + " has no column ID " + columnId);
  }
}
