package dev.skipline.core.vector;

import static java.util.Objects.requireNonNull;

import dev.skipline.core.type.DataType;
import dev.skipline.core.type.Decimal128;
import dev.skipline.core.type.Decimals;
import java.math.BigDecimal;
import org.jspecify.annotations.Nullable;

/**
 * NUMERIC values, each within the limits of {@link Decimal128}.
 *
 * @param highs the upper 64 bits of the unscaled values; null if each fits in {@code lows}
 * @param scales the scale of each value; null if all have {@code commonScale}
 */
public record UnboxedDecimals(
    long[] lows, long @Nullable [] highs, byte @Nullable [] scales, int commonScale)
    implements UnboxedValues {

  public static UnboxedDecimals ofLongs(long[] unscaled, int scale) {
    return new UnboxedDecimals(unscaled, null, null, scale);
  }

  /** Returns zeros, for {@link #writeRow} to replace. */
  public static UnboxedDecimals allocate(int rowCount) {
    return new UnboxedDecimals(
        ScratchArrays.takeLongs(rowCount),
        ScratchArrays.takeLongs(rowCount),
        new byte[rowCount],
        0);
  }

  /** Returns the values of {@code vector} if it has them in this form. */
  public static @Nullable UnboxedDecimals find(Vector vector) {
    return vector instanceof ObjectVector objects
            && objects.unboxed() instanceof UnboxedDecimals decimals
        ? decimals
        : null;
  }

  /** Returns one row, or null if {@code value} has too many digits. */
  static @Nullable UnboxedDecimals unboxValue(BigDecimal value) {
    Decimal128 number = new Decimal128();
    return number.setValue(value)
        ? new UnboxedDecimals(
            new long[] {number.getLow()},
            number.fitsLong() ? null : new long[] {number.getHigh()},
            null,
            number.getScale())
        : null;
  }

  /** Whether the values are {@code lows} at {@code commonScale}. */
  public boolean isFixedPoint() {
    return highs == null && scales == null;
  }

  public void readRow(int row, Decimal128 target) {
    target.setValue(getHigh(row), lows[row], getScale(row));
  }

  /** Returns the unscaled values, with a relative error below 2^-51. */
  public double[] approximateUnscaled(int rowCount, int capacity) {
    double[] values = ScratchArrays.takeDoubles(capacity);
    for (int row = 0; row < rowCount; row++) {
      values[row] = (double) lows[row];
    }
    for (int row = 0; highs != null && row < rowCount; row++) {
      values[row] += (double) (highs[row] - (lows[row] >> 63)) * 0x1p64;
    }
    return values;
  }

  /** Requires {@code highs} and {@code scales}. */
  public void writeRow(int row, Decimal128 value) {
    lows[row] = value.getLow();
    requireNonNull(highs)[row] = value.getHigh();
    requireNonNull(scales)[row] = (byte) value.getScale();
  }

  @Override
  public BigDecimal boxValue(int row) {
    return Decimal128.toBigDecimal(getHigh(row), lows[row], getScale(row));
  }

  @Override
  public UnboxedDecimals selectRows(int[] rows, int count) {
    byte[] selectedScales = null;
    if (scales != null) {
      selectedScales = new byte[count];
      for (int i = 0; i < count; i++) {
        selectedScales[i] = scales[rows[i]];
      }
    }
    return new UnboxedDecimals(
        LongVector.of(lows).selectRows(rows, count).values(),
        highs == null ? null : LongVector.of(highs).selectRows(rows, count).values(),
        selectedScales,
        commonScale);
  }

  private long getHigh(int row) {
    return highs == null ? lows[row] >> 63 : highs[row];
  }

  public int getScale(int row) {
    return scales == null ? commonScale : scales[row];
  }

  /** Returns {@code vector} in this form if all its values are numerics of at most 18 digits. */
  public static Vector unboxValues(Vector vector) {
    if (!(vector instanceof ObjectVector objects) || objects.unboxed() != null) {
      return vector;
    }
    long[] lows = new long[vector.size()];
    byte[] scales = new byte[vector.size()];
    int commonScale = -1;
    boolean hasOneScale = true;
    for (int row = 0; row < lows.length; row++) {
      if (vector.isNull(row)) {
        continue;
      }
      if (!(objects.values()[row] instanceof BigDecimal number)
          || number.precision() > DataType.MAX_DECIMAL_PRECISION
          || number.scale() < 0
          || number.scale() > Decimal128.MAX_SCALE) {
        return vector;
      }
      lows[row] = number.scaleByPowerOfTen(number.scale()).longValue();
      scales[row] = (byte) number.scale();
      hasOneScale &= commonScale < 0 || commonScale == number.scale();
      commonScale = number.scale();
    }
    return commonScale < 0
        ? vector
        : ObjectVector.ofUnboxed(
            lows.length,
            new UnboxedDecimals(lows, null, hasOneScale ? null : scales, commonScale),
            vector.nulls());
  }

  /**
   * Returns the first {@code rowCount} values at one scale, or null if one then exceeds 64 bits.
   */
  public long @Nullable [] alignScales(int rowCount) {
    if (scales == null || highs != null) {
      return highs == null ? lows : null;
    }
    int maxScale = 0;
    for (int row = 0; row < rowCount; row++) {
      maxScale = Math.max(maxScale, scales[row]);
    }
    long[] aligned = new long[rowCount];
    for (int row = 0; row < rowCount; row++) {
      int shift = maxScale - scales[row];
      if (shift > DataType.MAX_DECIMAL_PRECISION) {
        return null;
      }
      long factor = Decimals.getPowerOfTen(shift);
      aligned[row] = lows[row] * factor;
      if (Math.multiplyHigh(lows[row], factor) != aligned[row] >> 63) {
        return null;
      }
    }
    return aligned;
  }
}
