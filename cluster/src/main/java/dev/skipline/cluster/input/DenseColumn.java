package dev.skipline.cluster.input;

import dev.skipline.core.vector.Vector;
import dev.skipline.storage.encoding.BitmapKernels;

/**
 * A column without its NULLs, so that the work on it is proportional to its values.
 *
 * @param values one for each row that is not NULL; it has no NULL flags
 */
public record DenseColumn(Validity validity, Vector values) {
  /** Returns the dense form of {@code vector}, which may share its arrays. */
  public static DenseColumn removeNulls(Vector vector) {
    boolean[] nulls = vector.nulls();
    if (nulls == null) {
      return new DenseColumn(Validity.ofValues(vector.size()), vector);
    }
    int[] rows = new int[vector.size()];
    int count = BitmapKernels.listValueRows(nulls, rows.length, rows);
    return new DenseColumn(
        Validity.ofValueRows(rows.length, rows, count),
        new VectorBuffer().selectValues(vector, rows, 0, count));
  }
}
