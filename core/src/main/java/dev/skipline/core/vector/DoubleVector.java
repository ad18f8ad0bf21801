package dev.skipline.core.vector;

import dev.skipline.core.codec.Tag;
import org.jspecify.annotations.Nullable;

/** REAL and DOUBLE PRECISION values. */
@Tag(2)
public record DoubleVector(int size, double[] values, boolean @Nullable [] nulls)
    implements Vector {
  @Override
  public @Nullable Double getValue(int row) {
    return isNull(row) ? null : values[row];
  }

  @Override
  public DoubleVector selectRows(int[] rows, int count) {
    double[] selected = new double[count];
    for (int i = 0; i < count; i++) {
      selected[i] = values[rows[i]];
    }
    return new DoubleVector(count, selected, NullFlags.selectRows(nulls, rows, count));
  }

  @Override
  public long estimateBytes() {
    return 48 + (nulls == null ? 8L : 9L) * values.length;
  }
}
