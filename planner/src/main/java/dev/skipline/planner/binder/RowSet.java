package dev.skipline.planner.binder;

import com.google.common.collect.Iterables;
import dev.skipline.core.type.ValueOrder;
import dev.skipline.core.vector.Batch;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The rows of a subquery, for the three-valued test {@code (a, b) IN (subquery)}. */
final class RowSet {
  private static final int BYTES_PER_FIELD = 96;

  private final Batch rows;
  private final Set<List<@Nullable Object>> completeRows = new HashSet<>();
  private final List<List<@Nullable Object>> rowsWithNulls = new ArrayList<>();

  /** The caller charges {@link #estimateBytes}. */
  RowSet(Batch rows) {
    this.rows = rows;

    for (int row = 0; row < rows.rowCount(); row++) {
      List<@Nullable Object> fields = normalizeRow(rows, row);
      (fields.contains(null) ? rowsWithNulls : completeRows).add(fields);
    }
  }

  /** Returns the size of the normalized {@code rows} in a hash set. */
  static long estimateBytes(Batch rows) {
    return rows.estimateBytes() + (long) BYTES_PER_FIELD * rows.rowCount() * rows.columns().size();
  }

  /** Returns a list that equals that of each row that is not distinct from {@code row}. */
  static List<@Nullable Object> normalizeRow(Batch rows, int row) {
    return normalizeFields(boxRow(rows, row));
  }

  static List<@Nullable Object> boxRow(Batch rows, int row) {
    List<@Nullable Object> fields = new ArrayList<>(rows.columns().size());
    rows.columns().forEach(column -> fields.add(column.getValue(row)));
    return fields;
  }

  private static List<@Nullable Object> normalizeFields(List<@Nullable Object> fields) {
    List<@Nullable Object> normalized = new ArrayList<>(fields.size());
    fields.forEach(field -> normalized.add(field == null ? null : ValueOrder.normalize(field)));
    return normalized;
  }

  Batch getRows() {
    return rows;
  }

  /** Returns null if no row equals {@code fields}, but one differs only where either is NULL. */
  @Nullable Boolean testMembership(List<@Nullable Object> fields) {
    List<@Nullable Object> key = normalizeFields(fields);
    if (completeRows.contains(key)) {
      return true;
    }
    for (List<@Nullable Object> row :
        key.contains(null) ? Iterables.concat(rowsWithNulls, completeRows) : rowsWithNulls) {
      if (mayBeEqual(key, row)) {
        return null;
      }
    }
    return false;
  }

  private static boolean mayBeEqual(List<@Nullable Object> left, List<@Nullable Object> right) {
    for (int index = 0; index < left.size(); index++) {
      Object field = left.get(index);
      if (field != null && right.get(index) != null && !field.equals(right.get(index))) {
        return false;
      }
    }
    return true;
  }
}
