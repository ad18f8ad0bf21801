package dev.skipline.sql;

import dev.skipline.engine.plan.SortKey;
import java.util.List;
import java.util.stream.IntStream;

/** One ORDER BY item. */
public record OrderItem(Node expression, boolean descending, boolean nullsFirst) {
  public SortKey toSortKey(int column) {
    return new SortKey(column, descending, nullsFirst);
  }

  /** Returns sort keys whose columns are the indexes of {@code items}. */
  public static List<SortKey> toSortKeys(List<OrderItem> items) {
    return IntStream.range(0, items.size())
        .mapToObj(index -> items.get(index).toSortKey(index))
        .toList();
  }
}
