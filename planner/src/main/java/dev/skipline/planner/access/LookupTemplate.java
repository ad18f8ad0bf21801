package dev.skipline.planner.access;

import dev.skipline.core.schema.Column;
import dev.skipline.core.schema.TableSchema;
import java.util.List;

/**
 * Lookups by one column. Its usage is in {@link WorkloadLog.TemplateUsage#dayRows}.
 *
 * @param fetchedColumnIds if empty, the usage is the cost of searching the base layout for the
 *     keys. Otherwise it is that of fetching the hits, which an index with these columns saves.
 *     Ascending.
 */
public record LookupTemplate(long tableId, int keyColumnId, List<Integer> fetchedColumnIds)
    implements Template {
  @Override
  public boolean fitsSchema(TableSchema schema) {
    List<Integer> columnIds = schema.columns().stream().map(Column::id).toList();
    return columnIds.contains(keyColumnId) && columnIds.containsAll(fetchedColumnIds);
  }
}
