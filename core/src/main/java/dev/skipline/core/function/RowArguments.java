package dev.skipline.core.function;

import static java.util.Objects.requireNonNull;

import dev.skipline.core.type.Interval;
import dev.skipline.core.vector.Vector;
import java.math.BigDecimal;
import org.jspecify.annotations.Nullable;

/** The arguments of a function in one row. None is NULL. */
record RowArguments(Vector[] vectors, int row) {
  /** Computes the boxed result for one row. */
  interface RowFunction {
    @Nullable Object apply(RowArguments arguments);
  }

  int size() {
    return vectors.length;
  }

  long getLong(int index) {
    return Kernels.getLongs(vectors[index])[row];
  }

  int getInt(int index) {
    return (int) getLong(index);
  }

  double getDouble(int index) {
    return Kernels.getDoubles(vectors[index])[row];
  }

  Object getValue(int index) {
    return requireNonNull(vectors[index].getValue(row));
  }

  String getString(int index) {
    return (String) getValue(index);
  }

  BigDecimal getNumeric(int index) {
    return (BigDecimal) getValue(index);
  }

  Interval getInterval(int index) {
    return (Interval) getValue(index);
  }
}
