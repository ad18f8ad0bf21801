package dev.skipline.core.vector;

import org.jspecify.annotations.Nullable;

/** Unconstrained numerics, intervals and arrays. */
public record ObjectVector(int size, Object[] values, boolean @Nullable [] nulls)
    implements Vector {
  @Override
  public @Nullable Object getValue(int row) {
    return isNull(row) ? null : values[row];
  }

  @Override
  public ObjectVector selectRows(int[] rows, int count) {
    Object[] selected = new Object[count];
    for (int i = 0; i < count; i++) {
      selected[i] = values[rows[i]];
    }
    return new ObjectVector(count, selected, NullFlags.selectRows(nulls, rows, count));
  }

  @Override
  public long estimateBytes() {
    return 48 + 56L * values.length;
  }
}
