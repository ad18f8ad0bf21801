package dev.skipline.storage.encoding;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The rows of a chunk that are not NULL. Encoders work on these rows' values alone, so a sparse
 * column takes time in proportion to its values.
 *
 * @param rows ascending; null if every row has a value
 */
public record ValueRows(int rowCount, int valueCount, int @Nullable [] rows) {
  int getNullCount() {
    return rowCount - valueCount;
  }

  /** Returns the number of values in the rows before {@code row}. */
  public int countValuesBefore(int row) {
    int found = rows == null ? row : Arrays.binarySearch(rows, 0, valueCount, row);
    return found < 0 ? ~found : found;
  }

  ValueRows copy() {
    return rows == null
        ? this
        : new ValueRows(rowCount, valueCount, Arrays.copyOf(rows, valueCount));
  }
}
