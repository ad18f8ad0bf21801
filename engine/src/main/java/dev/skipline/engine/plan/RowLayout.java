package dev.skipline.engine.plan;

import static java.util.Objects.requireNonNull;

import dev.skipline.core.expression.Expression.ColumnReference;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Maps the column IDs of a plan to indexes into the batches of one operator. */
public final class RowLayout {
  private final Map<Integer, Integer> indexes;

  public RowLayout(List<ColumnReference> columns) {
    indexes = HashMap.newHashMap(columns.size());
    for (int index = 0; index < columns.size(); index++) {
      indexes.put(columns.get(index).column(), index);
    }
  }

  public int getIndex(int columnId) {
    return requireNonNull(indexes.get(columnId), "column is not an output of the input operator");
  }

  public List<SortKey> resolveOrder(List<SortKey> order) {
    List<SortKey> resolved = new ArrayList<>(order);
    resolved.replaceAll(
        key -> new SortKey(getIndex(key.column()), key.descending(), key.nullsFirst()));
    return resolved;
  }
}
