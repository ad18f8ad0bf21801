package dev.skipline.storage.encoding;

import static dev.skipline.storage.encoding.DoubleFormat.ROUNDING_BIAS;
import static dev.skipline.storage.encoding.DoubleFormat.ROUNDING_BIAS_BITS;
import static dev.skipline.storage.encoding.Species.DOUBLES;
import static dev.skipline.storage.encoding.Species.HALF_INTS;
import static dev.skipline.storage.encoding.Species.LONGS;
import static dev.skipline.storage.encoding.Species.LONG_LANES;
import static java.util.Objects.requireNonNull;

import jdk.incubator.vector.DoubleVector;
import jdk.incubator.vector.IntVector;
import jdk.incubator.vector.LongVector;
import jdk.incubator.vector.VectorOperators;
import org.jspecify.annotations.Nullable;

/**
 * The rounding errors of a chunk's doubles in a decimal format, as small integers. Each value is
 * exactly {@code (key + residual * unit) / 10^scale}, so two integer sums give the exact sum of the
 * values. The <i>offset</i> of a residual is the residual plus {@code maxMagnitude}.
 *
 * @param unit a power of two
 */
public record DecimalResiduals(KeyRange range, DoubleFormat format, double unit, int maxMagnitude) {
  /** The sum of 2^20 keys of this magnitude is exact in a double. */
  private static final long MAX_KEY = 1L << 32;

  private static final int MAX_MAGNITUDE = 1 << 29;

  /** Returns null unless {@code range} has decimals whose keys and residuals are small. */
  public static @Nullable DecimalResiduals of(KeyRange range) {
    long first = range.first();
    long last = range.getLastKey();
    if (!Species.HAS_FMA || !range.hasDecimals() || first < -MAX_KEY || last > MAX_KEY) {
      return null;
    }
    DoubleFormat format = requireNonNull(range.format());
    long greatestMagnitude = Math.max(1, Math.max(-first, last));
    // A key that the divisor's odd factor divides gives a binary fraction, which may be exact.
    long oddFactor = (long) format.getDivisor() >> format.scale();
    if (first % oddFactor == 0
        && range.step() % oddFactor == 0
        && (!format.isFloat() || greatestMagnitude / oddFactor <= 1 << Float.PRECISION)) {
      return new DecimalResiduals(range, format, 1, 0);
    }
    // A value is a multiple of its last place, and 10^scale is a multiple of 2^scale.
    long leastMagnitude = Math.max(1, Math.max(first, -last));
    double unit = Math.min(1, Math.scalb(findLastPlace(format, leastMagnitude), format.scale()));
    double maxMagnitude = findLastPlace(format, greatestMagnitude) / 2 * format.getDivisor() / unit;
    return maxMagnitude < MAX_MAGNITUDE
        ? new DecimalResiduals(range, format, unit, (int) maxMagnitude)
        : null;
  }

  private static double findLastPlace(DoubleFormat format, long key) {
    double value = format.decodeKey(key);
    return format.isFloat() ? Math.ulp((float) value) : Math.ulp(value);
  }

  public int getMaxOffset() {
    return 2 * maxMagnitude;
  }

  /** Writes the offset of the residual of each of {@code offsets[0..count)} in the range. */
  public void computeOffsets(int[] offsets, int count, int[] output) {
    int i = computeVectors(offsets, count, 0, output, null);
    for (; i < count; i++) {
      output[i] = computeOffset(offsets[i]);
    }
  }

  /** Like {@link #computeOffsets}, and adds {@code offsets[i] << shift} to each result. */
  public void packWords(int[] offsets, int count, int shift, long[] words) {
    if (maxMagnitude == 0) {
      for (int i = 0; i < count; i++) {
        words[i] = (long) offsets[i] << shift;
      }
      return;
    }
    int i = computeVectors(offsets, count, shift, null, words);
    for (; i < count; i++) {
      words[i] = ((long) offsets[i] << shift) + computeOffset(offsets[i]);
    }
  }

  private int computeOffset(int offset) {
    long key = range.getKey(offset);
    return (int) (Math.fma(format.decodeKey(key), format.getDivisor(), (double) -key) / unit)
        + maxMagnitude;
  }

  /** Writes whole vectors to the output that is not null, and returns the number of elements. */
  private int computeVectors(
      int[] offsets, int count, int shift, int @Nullable [] output, long @Nullable [] words) {
    double divisor = format.getDivisor();
    long droppedBits = format.getDroppedBits();
    DoubleVector steps = DoubleVector.broadcast(DOUBLES, (double) range.step());
    DoubleVector firsts = DoubleVector.broadcast(DOUBLES, (double) range.first());
    DoubleVector negatedDivisors = DoubleVector.broadcast(DOUBLES, -divisor);
    DoubleVector scales = DoubleVector.broadcast(DOUBLES, -1 / unit);
    DoubleVector biases = DoubleVector.broadcast(DOUBLES, ROUNDING_BIAS + maxMagnitude);
    int i = 0;
    for (; i <= count - LONG_LANES; i += LONG_LANES) {
      IntVector narrow = IntVector.fromArray(HALF_INTS, offsets, i);
      DoubleVector keys =
          ((DoubleVector) narrow.convertShape(VectorOperators.I2D, DOUBLES, 0)).fma(steps, firsts);
      DoubleVector values = DoubleFormat.divideKeys(keys, divisor);
      if (droppedBits != 0) {
        values = DoubleFormat.roundQuotients(values, droppedBits);
      }
      LongVector biased =
          values.fma(negatedDivisors, keys).fma(scales, biases).reinterpretAsLongs();
      if (output != null) {
        ((IntVector) biased.convertShape(VectorOperators.L2I, HALF_INTS, 0)).intoArray(output, i);
      } else if (words != null) {
        ((LongVector) narrow.convertShape(VectorOperators.I2L, LONGS, 0))
            .lanewise(VectorOperators.LSHL, shift)
            .add(biased.sub(ROUNDING_BIAS_BITS))
            .intoArray(words, i);
      }
    }
    return i;
  }

  /** Returns about the sum of {@code rowCount} values whose offsets total {@code offsetSum}. */
  public double approximateSum(long rowCount, long offsetSum) {
    return sumKeys(rowCount, offsetSum) / format.getDivisor();
  }

  /** Returns what the sum of those values exceeds {@link #approximateSum} by. */
  public double computeError(long rowCount, long offsetSum, long residualOffsetSum) {
    double divisor = format.getDivisor();
    double remainder =
        Math.fma(-approximateSum(rowCount, offsetSum), divisor, sumKeys(rowCount, offsetSum));
    return (remainder + (double) (residualOffsetSum - rowCount * maxMagnitude) * unit) / divisor;
  }

  private double sumKeys(long rowCount, long offsetSum) {
    return (double) (range.first() * rowCount + range.step() * offsetSum);
  }
}
