package dev.skipline.core.join;

import dev.skipline.core.vector.Batch;
import dev.skipline.core.vector.LongVector;
import dev.skipline.core.vector.ObjectVector;
import dev.skipline.core.vector.Vector;
import dev.skipline.core.vector.VectorList;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;

/**
 * A large join input with unique, dense integer keys, as a few bits for each integer from {@code
 * minKey} to {@code maxKey}. Scans evaluate the join as lookups in it.
 *
 * @param keyBitmap a {@link CodeArray} that marks the keys
 * @param columns the other columns, in the order of the input
 */
public record LookupTable(
    long minKey, long maxKey, long keyCount, VectorList keyBitmap, List<Column> columns) {

  /** {@code codes} is a {@link CodeArray} of 1-based indexes into {@code values}. */
  public record Column(VectorList values, VectorList codes) {}

  private List<VectorList> listArrays() {
    List<VectorList> arrays = new ArrayList<>(List.of(keyBitmap));
    columns.forEach(column -> arrays.addAll(List.of(column.values, column.codes)));
    return arrays;
  }

  public long estimateBytes() {
    return listArrays().stream().mapToLong(VectorList::estimateBytes).sum();
  }

  /**
   * Returns this table as one row, for a cache. It shares the arrays, and with them their digests.
   */
  public Batch toRow() {
    List<Vector> fields = new ArrayList<>();
    List.of(minKey, maxKey, keyCount)
        .forEach(number -> fields.add(LongVector.of(new long[] {number})));
    listArrays().forEach(array -> fields.add(new ObjectVector(1, new Object[] {array}, null)));
    return new Batch(1, fields);
  }

  /** The inverse of {@link #toRow}. */
  public static LookupTable fromRow(Batch row) {
    List<Object> fields =
        row.columns().stream().map(field -> Objects.requireNonNull(field.getValue(0))).toList();
    List<Column> columns = new ArrayList<>();
    for (int index = 4; index < fields.size(); index += 2) {
      columns.add(new Column((VectorList) fields.get(index), (VectorList) fields.get(index + 1)));
    }
    return new LookupTable(
        (Long) fields.get(0),
        (Long) fields.get(1),
        (Long) fields.get(2),
        (VectorList) fields.get(3),
        columns);
  }
}
