package dev.skipline.formats;

import dev.skipline.core.vector.Vector;

/** Receives decoded rows, one column of one block at a time. */
public interface ColumnSink {
  /**
   * Appends {@code rowCount} rows to a column. The caller may then reuse the arrays.
   *
   * @param validity a bit per row, 1 if the row has the next of {@code values} and 0 if it is NULL
   */
  void appendRows(int columnIndex, int rowCount, long[] validity, Vector values);
}
