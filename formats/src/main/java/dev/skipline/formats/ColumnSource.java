package dev.skipline.formats;

import dev.skipline.core.schema.Column;
import dev.skipline.core.vector.Vector;
import dev.skipline.core.vector.VectorBuilder;
import java.util.Collections;
import org.jspecify.annotations.Nullable;

/** Rows that are decoded a column at a time, so that memory does not grow with the column count. */
public interface ColumnSource {
  int getRowCount();

  /**
   * Returns all rows of {@code column}, or null if the source lacks it, which means NULL in every
   * row. The vector may use the arrays of {@code buffer}.
   */
  @Nullable Vector readColumn(Column column, VectorBuffer buffer);

  /** Does the same if the source has {@code column} in coded form, and otherwise returns null. */
  default @Nullable CodedColumn readCodes(Column column, VectorBuffer buffer) {
    return null;
  }

  /** Returns all rows of {@code column} in arrays of their own. */
  default Vector copyColumn(Column column) {
    Vector vector = readColumn(column, new VectorBuffer());
    return vector != null
        ? vector
        : VectorBuilder.buildVector(column.type(), Collections.nCopies(getRowCount(), null));
  }
}
