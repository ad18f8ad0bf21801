package dev.skipline.storage.encoding;

import dev.skipline.core.type.SortKeys;
import dev.skipline.storage.io.Corruption;
import jdk.incubator.vector.DoubleVector;
import jdk.incubator.vector.LongVector;
import jdk.incubator.vector.VectorOperators;

/**
 * A lossless mapping between the doubles of one chunk and integer keys in the same order. Key 0 is
 * always 0.0. The decimal formats follow ALP (Afroozeh, Kuffó and Boncz, 2023) but have no
 * exceptions, which would break the order.
 *
 * @param isFloat whether values are rounded to float precision
 * @param scale a key is the value times {@code 10^scale}, or its IEEE 754 bits for {@link #BITS}
 */
public record DoubleFormat(boolean isFloat, int scale) {
  private static final int BITS = 15;
  private static final int SAMPLE_SIZE = 32;

  /** The significand bits that a double has more than a float. */
  private static final int FLOAT_SHIFT = Double.PRECISION - Float.PRECISION;

  private static final double[] POWERS_OF_TEN = {
    1e0, 1e1, 1e2, 1e3, 1e4, 1e5, 1e6, 1e7, 1e8, 1e9, 1e10, 1e11, 1e12, 1e13, 1e14
  };

  /** Adding this rounds a magnitude below 2^51 to an integer held in the low bits of the sum. */
  static final double ROUNDING_BIAS = 0x1.8p52;

  static final long ROUNDING_BIAS_BITS = Double.doubleToRawLongBits(ROUNDING_BIAS);

  public static DoubleFormat fromByte(int encoded) {
    Corruption.check(encoded >>> 1 <= BITS, "unknown double format");
    return new DoubleFormat((encoded & 1) != 0, encoded >>> 1);
  }

  public int toByte() {
    return (scale << 1) | (isFloat ? 1 : 0);
  }

  /** Chooses a format for {@code values[0..count)}, and writes their keys to {@code keys}. */
  public static DoubleFormat encodeValues(double[] values, int count, long[] keys) {
    boolean isFloat = true;
    for (int i = 0; i < count && isFloat; i++) {
      isFloat = (float) values[i] == values[i] || Double.isNaN(values[i]);
    }
    // A value that one scale cannot hold usually rules out the next scales too.
    int rejectedRow = 0;
    for (int scale = 0; scale < BITS; scale++) {
      DoubleFormat format = new DoubleFormat(isFloat, scale);
      if (format.isExact(values[rejectedRow]) && format.fitsSample(values, count)) {
        rejectedRow = format.encodeDecimals(values, count, keys);
        if (rejectedRow == count) {
          return format;
        }
      }
    }
    for (int i = 0; i < count; i++) {
      keys[i] =
          isFloat
              ? flipNegative(Float.floatToIntBits((float) values[i]))
              : flipNegative(Double.doubleToLongBits(values[i]));
    }
    return new DoubleFormat(isFloat, BITS);
  }

  boolean isDecimal() {
    return scale != BITS;
  }

  public double decodeKey(long key) {
    if (scale == BITS) {
      return isFloat ? Float.intBitsToFloat(flipNegative((int) key)) : SortKeys.toDouble(key);
    }
    double value = (double) key / POWERS_OF_TEN[scale];
    return isFloat ? (float) value : value;
  }

  /** The SIMD form of {@link #decodeKey}. */
  public void decodeKeys(long[] keys, int count, double[] output) {
    int i =
        scale != BITS
            ? decodeDecimals(keys, count, output)
            : isFloat ? 0 : ArrayKernels.convertSortKeys(keys, count, output);
    for (; i < count; i++) {
      output[i] = decodeKey(keys[i]);
    }
  }

  double getDivisor() {
    return POWERS_OF_TEN[scale];
  }

  /** Returns the low significand bits that are 0 in every value. */
  long getDroppedBits() {
    return isFloat ? (1L << FLOAT_SHIFT) - 1 : 0;
  }

  /** Decodes whole vectors of keys and returns their number. */
  private int decodeDecimals(long[] keys, int count, double[] output) {
    long droppedBits = getDroppedBits();
    double divisor = getDivisor();
    int i = 0;
    for (; i <= count - Species.LONG_LANES; i += Species.LONG_LANES) {
      DoubleVector dividends =
          LongVector.fromArray(Species.LONGS, keys, i)
              .add(ROUNDING_BIAS_BITS)
              .reinterpretAsDoubles()
              .sub(ROUNDING_BIAS);
      roundQuotients(divideKeys(dividends, divisor), droppedBits).intoArray(output, i);
    }
    return i;
  }

  /**
   * A product with the reciprocal, corrected by its exact remainder, is within 2^-50 units in the
   * last place of the quotient. The quotient is at least 2^-34 units from a rounding boundary,
   * because the divisor's odd factor is below 2^33. So both round alike.
   */
  static DoubleVector divideKeys(DoubleVector keys, double divisor) {
    if (!Species.HAS_FMA) {
      return keys.div(divisor);
    }
    DoubleVector reciprocals = DoubleVector.broadcast(Species.DOUBLES, 1 / divisor);
    DoubleVector estimates = keys.mul(reciprocals);
    return estimates
        .fma(DoubleVector.broadcast(Species.DOUBLES, -divisor), keys)
        .fma(reciprocals, estimates);
  }

  /**
   * A quotient is 0 or in the range of normal floats, so rounding its bits to the nearest even
   * multiple of 2^29 rounds it to a float.
   */
  static DoubleVector roundQuotients(DoubleVector quotients, long droppedBits) {
    LongVector bits = quotients.reinterpretAsLongs();
    return bits.add(droppedBits >>> 1)
        .add(bits.lanewise(VectorOperators.LSHR, FLOAT_SHIFT).and(droppedBits & 1))
        .and(~droppedBits)
        .reinterpretAsDoubles();
  }

  private boolean fitsSample(double[] values, int count) {
    for (int i = 0; i < SAMPLE_SIZE; i++) {
      if (!isExact(values[Sampling.getIndex(i, count)])) {
        return false;
      }
    }
    return true;
  }

  /** Returns the first row that this format cannot hold, or {@code count}. */
  private int encodeDecimals(double[] values, int count, long[] keys) {
    for (int i = 0; i < count; i++) {
      if (!isExact(values[i])) {
        return i;
      }
      keys[i] = roundToKey(values[i]);
    }
    return count;
  }

  private boolean isExact(double value) {
    // Larger keys would take more bits than the IEEE 754 form.
    return Math.abs(value * POWERS_OF_TEN[scale]) < (isFloat ? 0x1p27 : 0x1p50)
        && Double.doubleToRawLongBits(decodeKey(roundToKey(value)))
            == Double.doubleToRawLongBits(value);
  }

  private long roundToKey(double value) {
    return Double.doubleToRawLongBits(value * POWERS_OF_TEN[scale] + ROUNDING_BIAS)
        - ROUNDING_BIAS_BITS;
  }

  private static int flipNegative(int bits) {
    return bits ^ ((bits >> 31) >>> 1);
  }

  private static long flipNegative(long bits) {
    return bits ^ ((bits >> 63) >>> 1);
  }

  @Override
  public String toString() {
    return (isFloat ? "float" : "double") + (scale == BITS ? " bits" : " decimal");
  }
}
