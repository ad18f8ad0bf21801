package dev.skipline.engine.sort;

import dev.skipline.core.type.SortKeys;
import dev.skipline.core.type.ValueOrder;
import dev.skipline.core.vector.Batch;
import dev.skipline.core.vector.DoubleVector;
import dev.skipline.core.vector.LongVector;
import dev.skipline.core.vector.ObjectVector;
import dev.skipline.core.vector.TextVector;
import dev.skipline.core.vector.Vector;
import dev.skipline.engine.plan.SortKey;
import java.util.Arrays;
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
      int result = isLeftNull ? 0 : compareValues(leftColumn, leftRow, rightColumn, rightRow);
      if (result != 0) {
        return (result < 0) == key.descending() ? 1 : -1;
      }
    }
    return 0;
  }

  /** Compares two values that are not NULL. */
  public static int compareValues(Vector left, int leftRow, Vector right, int rightRow) {
    return switch (left) {
      case LongVector longs ->
          Long.compare(longs.values()[leftRow], ((LongVector) right).values()[rightRow]);
      case DoubleVector doubles ->
          Long.compare(
              SortKeys.fromDouble(doubles.values()[leftRow]),
              SortKeys.fromDouble(((DoubleVector) right).values()[rightRow]));
      case TextVector text -> {
        TextVector other = (TextVector) right;
        yield Arrays.compareUnsigned(
            text.bytes(),
            text.starts()[leftRow],
            text.ends()[leftRow],
            other.bytes(),
            other.starts()[rightRow],
            other.ends()[rightRow]);
      }
      case ObjectVector objects ->
          ValueOrder.compare(objects.values()[leftRow], ((ObjectVector) right).values()[rightRow]);
    };
  }
}
