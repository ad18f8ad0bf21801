package dev.skipline.core.vector;

/** The values of an {@link ObjectVector} in primitive arrays, on which kernels allocate nothing. */
public sealed interface UnboxedValues permits UnboxedDecimals, UnboxedIntervals {
  Object boxValue(int row);

  UnboxedValues selectRows(int[] rows, int count);
}
