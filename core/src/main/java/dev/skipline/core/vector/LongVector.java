package dev.skipline.core.vector;

import dev.skipline.core.codec.Tag;
import org.jspecify.annotations.Nullable;

/** Booleans, integers, unscaled decimals, dates and timestamps. */
@Tag(1)
public record LongVector(int size, long[] values, boolean @Nullable [] nulls) implements Vector {
  public static LongVector of(long... values) {
    return new LongVector(values.length, values, null);
  }

  @Override
  public @Nullable Long getValue(int row) {
    return isNull(row) ? null : values[row];
  }

  @Override
  public LongVector selectRows(int[] rows, int count) {
    long[] selected = new long[count];
    for (int i = 0; i < count; i++) {
      selected[i] = values[rows[i]];
    }
    return new LongVector(count, selected, NullFlags.selectRows(nulls, rows, count));
  }

  @Override
  public long estimateBytes() {
    return 48 + (nulls == null ? 8L : 9L) * values.length;
  }
}
