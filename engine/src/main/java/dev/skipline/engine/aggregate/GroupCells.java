package dev.skipline.engine.aggregate;

import dev.skipline.core.memory.MemoryReservation;
import dev.skipline.core.type.DataType;
import dev.skipline.core.type.SortKeys;
import dev.skipline.core.type.ValueOrder;
import dev.skipline.core.vector.DoubleVector;
import dev.skipline.core.vector.LongVector;
import dev.skipline.core.vector.Vector;
import dev.skipline.core.vector.VectorBuilder;
import dev.skipline.engine.vector.Vectors;
import java.util.Arrays;

/** One replaceable value of any type for each group. It is NULL until it is set. */
final class GroupCells {
  private static final int VECTOR_OBJECT_BYTES = 64;

  private final DataType type;
  private final MemoryReservation memory;
  private boolean[] present = {};

  /** The reversible sort keys, if the type has them. */
  private long[] sortKeys = {};

  /** Otherwise a one-row vector for each value. */
  private Vector[] vectors = {};

  GroupCells(DataType type, MemoryReservation memory) {
    this.type = type;
    this.memory = memory;
  }

  void ensureCapacity(int groupCount) {
    present = memory.growArray(present, groupCount);
    if (Vectors.hasSortKeys(type)) {
      sortKeys = memory.growArray(sortKeys, groupCount);
    } else {
      vectors = memory.growArray(vectors, groupCount);
    }
  }

  boolean isNull(int group) {
    return !present[group];
  }

  /** Compares a row with the value of {@code group}. Neither may be NULL. */
  int compareRow(Vector values, int row, int group) {
    return switch (values) {
      case LongVector longs -> Long.compare(longs.values()[row], sortKeys[group]);
      case DoubleVector doubles ->
          Long.compare(
              SortKeys.fromDouble(doubles.values()[row]),
              SortKeys.fromDouble(SortKeys.toDouble(sortKeys[group])));
      default -> ValueOrder.compareRows(values, row, vectors[group], 0);
    };
  }

  /** Copies a row that is not NULL. */
  void setValue(int group, Vector values, int row) {
    switch (values) {
      case LongVector longs -> sortKeys[group] = longs.values()[row];
      case DoubleVector doubles ->
          sortKeys[group] = SortKeys.fromDoubleWithSignedZero(doubles.values()[row]);
      default -> {
        VectorBuilder builder = new VectorBuilder(type, 1);
        builder.appendRow(values, row);
        Vector copy = builder.build();
        memory.addBytes(
            copy.estimateBytes()
                + (present[group] ? -vectors[group].estimateBytes() : VECTOR_OBJECT_BYTES));
        vectors[group] = copy;
      }
    }
    present[group] = true;
  }

  /** Returns the values of the groups {@code [from, from + count)}. */
  Vector buildValues(int from, int count) {
    if (Vectors.hasSortKeys(type)) {
      boolean[] nulls = new boolean[count];
      for (int i = 0; i < count; i++) {
        nulls[i] = !present[from + i];
      }
      return Vectors.fromSortKeys(
          type, count, Arrays.copyOfRange(sortKeys, from, from + count), nulls);
    }
    VectorBuilder values = new VectorBuilder(type, count);
    for (int group = from; group < from + count; group++) {
      if (present[group]) {
        values.appendRow(vectors[group], 0);
      } else {
        values.appendNull();
      }
    }
    return values.build();
  }
}
