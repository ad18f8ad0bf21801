package dev.skipline.storage.encoding;

import static dev.skipline.storage.encoding.Species.DOUBLES;
import static dev.skipline.storage.encoding.Species.HALF_INTS;
import static dev.skipline.storage.encoding.Species.LONG_LANES;
import static java.util.Objects.requireNonNull;

import jdk.incubator.vector.DoubleVector;
import jdk.incubator.vector.IntVector;
import jdk.incubator.vector.VectorOperators;
import org.jspecify.annotations.Nullable;

/**
 * The rounding errors of doubles in a decimal format, as small integers. Each value is exactly
 * {@code (key + residual * unit) / 10^scale}, so two integer sums give the exact sum of the values.
 *
 * @param unit a power of two
 * @param maxMagnitude bounds the residuals
 */
public record DecimalResiduals(DoubleFormat format, double unit, int maxMagnitude) {
  /** The sum of 2^20 keys of this magnitude is exact in a double. */
  private static final long MAX_KEY = 1L << 32;

  /** Returns null unless {@code range} has decimals whose residuals are below 2^{@code bitCount}. */
  public static @Nullable DecimalResiduals of(KeyRange range, int bitCount) {
    long first = range.first();
    long last = range.getLastKey();
    if (!Species.HAS_FMA || !range.hasDecimals() || first < -MAX_KEY || last > MAX_KEY) {
      return null;
    }
    DoubleFormat format = requireNonNull(range.format());
    if (format.scale() == 0 && !format.isFloat()) {
      return new DecimalResiduals(format, 1, 0);
    }
    // A value is a multiple of its last place, and 10^scale is a multiple of 2^scale.
    long leastMagnitude = Math.max(1, Math.max(first, -last));
    double unit = Math.min(1, Math.scalb(findLastPlace(format, leastMagnitude), format.scale()));
    double maxError = findLastPlace(format, Math.max(1, Math.max(-first, last))) / 2;
    double maxMagnitude = Math.floor(maxError * format.getDivisor() / unit);
    return maxMagnitude < 1 << bitCount
        ? new DecimalResiduals(format, unit, (int) maxMagnitude)
        : null;
  }

  private static double findLastPlace(DoubleFormat format, long key) {
    double value = format.decodeKey(key);
    return format.isFloat() ? Math.ulp((float) value) : Math.ulp(value);
  }

  /** Whether the keys and residuals of both can be added. */
  public boolean hasSameUnit(@Nullable DecimalResiduals other) {
    return other != null && format.scale() == other.format.scale() && unit == other.unit;
  }

  /** Returns the range of the offsets that {@link #computeOffsets} writes. */
  public KeyRange getRange() {
    return new KeyRange(-maxMagnitude, 1, 2 * maxMagnitude, null);
  }

  /** Writes the offset of the residual of each of {@code offsets[0..count)} in {@code range}. */
  public void computeOffsets(int[] offsets, int count, KeyRange range, int[] output) {
    double divisor = format.getDivisor();
    long droppedBits = format.getDroppedBits();
    DoubleVector steps = DoubleVector.broadcast(DOUBLES, (double) range.step());
    DoubleVector firsts = DoubleVector.broadcast(DOUBLES, (double) range.first());
    DoubleVector negatedDivisors = DoubleVector.broadcast(DOUBLES, -divisor);
    DoubleVector scales = DoubleVector.broadcast(DOUBLES, -1 / unit);
    DoubleVector biases = DoubleVector.broadcast(DOUBLES, DoubleFormat.ROUNDING_BIAS + maxMagnitude);
    int i = 0;
    for (; i <= count - LONG_LANES; i += LONG_LANES) {
      DoubleVector keys =
          ((DoubleVector)
                  IntVector.fromArray(HALF_INTS, offsets, i)
                      .convertShape(VectorOperators.I2D, DOUBLES, 0))
              .fma(steps, firsts);
      DoubleVector values = DoubleFormat.divideKeys(keys, divisor);
      if (droppedBits != 0) {
        values = DoubleFormat.roundQuotients(values, droppedBits);
      }
      ((IntVector)
              values
                  .fma(negatedDivisors, keys)
                  .fma(scales, biases)
                  .reinterpretAsLongs()
                  .convertShape(VectorOperators.L2I, HALF_INTS, 0))
          .intoArray(output, i);
    }
    for (; i < count; i++) {
      long key = range.getKey(offsets[i]);
      output[i] = (int) (Math.fma(format.decodeKey(key), divisor, (double) -key) / unit) + maxMagnitude;
    }
  }

  /** Returns an approximation of the sum of the values whose keys total {@code keySum}. */
  public double divideKeys(long keySum) {
    return (double) keySum / format.getDivisor();
  }

  /** Returns what the sum of those values exceeds {@link #divideKeys} by. */
  public double computeError(long keySum, long residualSum) {
    double divisor = format.getDivisor();
    double remainder = Math.fma(-divideKeys(keySum), divisor, (double) keySum);
    return (remainder + (double) residualSum * unit) / divisor;
  }
}
