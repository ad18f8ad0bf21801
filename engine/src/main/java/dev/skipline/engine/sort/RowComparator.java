package dev.skipline.engine.sort;

import dev.skipline.core.type.ValueOrder;
import dev.skipline.core.vector.Batch;
import dev.skipline.core.vector.Vector;
import dev.skipline.engine.plan.SortKey;
import dev.skipline.engine.vector.Vectors;
import java.util.List;

/** Compares rows in PostgreSQL's order with the C collation. */
public final class RowComparator {
  private RowComparator() {}

  public static int compareRows(
      Batch left, int leftRow, Batch right, int rightRow, List<SortKey> order) {
    for (SortKey key : order) {
      int result =
          compareValues(
              left.getColumn(key.column()), leftRow, right.getColumn(key.column()), rightRow, key);
      if (result != 0) {
        return result;
      }
    }
    return 0;
  }

  public static int compareValues(
      Vector left, int leftRow, Vector right, int rightRow, SortKey key) {
    boolean isLeftNull = left.isNull(leftRow);
    if (isLeftNull != right.isNull(rightRow)) {
      return isLeftNull == key.nullsFirst() ? -1 : 1;
    }
    int result =
        isLeftNull ? 0 : Integer.signum(ValueOrder.compareRows(left, leftRow, right, rightRow));
    return key.descending() ? -result : result;
  }

  /** Returns a word per row, such that unequal words are in the order of their rows. */
  public static long[] toOrderedWords(Vector column, SortKey key) {
    long[] words = new long[column.size()];
    long[] sortKeys = Vectors.toSortKeys(column);
    long nullWord = key.nullsFirst() ? Long.MIN_VALUE : Long.MAX_VALUE;
    for (int row = 0; row < words.length; row++) {
      words[row] =
          column.isNull(row) ? nullWord : key.descending() ? ~sortKeys[row] : sortKeys[row];
    }
    return words;
  }
}
