package dev.skipline.engine.sort;

import dev.skipline.core.type.ValueOrder;
import dev.skipline.core.vector.Batch;
import dev.skipline.core.vector.Vector;
import dev.skipline.engine.plan.SortKey;
import java.util.List;

/** Compares rows in PostgreSQL's order with the C collation. */
public final class RowComparator {
  private RowComparator() {}

  public static int compareRows(
      Batch left, int leftRow, Batch right, int rightRow, List<SortKey> order) {
    for (SortKey key : order) {
      Vector leftColumn = left.getColumn(key.column());
      Vector rightColumn = right.getColumn(key.column());
      boolean isLeftNull = leftColumn.isNull(leftRow);
      if (isLeftNull != rightColumn.isNull(rightRow)) {
        return isLeftNull == key.nullsFirst() ? -1 : 1;
      }
      int result =
          isLeftNull ? 0 : ValueOrder.compareRows(leftColumn, leftRow, rightColumn, rightRow);
      if (result != 0) {
        return (result < 0) == key.descending() ? 1 : -1;
      }
    }
    return 0;
  }
}
