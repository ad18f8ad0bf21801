package dev.skipline.storage.encoding;

import dev.skipline.core.vector.DoubleVector;
import dev.skipline.core.vector.LongVector;
import dev.skipline.core.vector.ObjectVector;
import dev.skipline.core.vector.TextVector;
import dev.skipline.core.vector.Vector;
import it.unimi.dsi.fastutil.ints.IntArrays;

/**
 * Separates a vector into its {@link ValueRows} and their values, in arrays that the next use
 * overwrites.
 */
final class NullRemover {
  private int[] rows = {};
  private long[] longs = {};
  private double[] doubles = {};
  private int[] starts = {};
  private int[] ends = {};

  ValueRows findValueRows(Vector vector) {
    int rowCount = vector.size();
    int valueCount = rowCount;
    boolean[] nulls = vector.nulls();
    if (nulls != null) {
      rows = IntArrays.ensureCapacity(rows, rowCount, 0);
      valueCount = BitmapKernels.listValueRows(nulls, rowCount, rows);
    }
    return new ValueRows(rowCount, valueCount, valueCount == rowCount ? null : rows);
  }

  /**
   * Returns the values of the {@code count} rows that {@link #findValueRows} found in {@code
   * vector}.
   */
  Vector selectValues(Vector vector, int count) {
    if (count == vector.size()) {
      return vector;
    }
    return switch (vector) {
      case LongVector source -> {
        longs = longs.length < count ? new long[rows.length] : longs;
        for (int i = 0; i < count; i++) {
          longs[i] = source.values()[rows[i]];
        }
        yield new LongVector(count, longs, null);
      }
      case DoubleVector source -> {
        doubles = doubles.length < count ? new double[rows.length] : doubles;
        for (int i = 0; i < count; i++) {
          doubles[i] = source.values()[rows[i]];
        }
        yield new DoubleVector(count, doubles, null);
      }
      case TextVector source -> {
        starts = IntArrays.ensureCapacity(starts, rows.length, 0);
        ends = IntArrays.ensureCapacity(ends, rows.length, 0);
        for (int i = 0; i < count; i++) {
          starts[i] = source.starts()[rows[i]];
          ends[i] = source.ends()[rows[i]];
        }
        yield new TextVector(count, source.bytes(), starts, ends, null);
      }
      case ObjectVector _ -> throw new IllegalArgumentException("OBJECT columns are not stored");
    };
  }
}
