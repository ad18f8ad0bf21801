package dev.skipline.core.function;

import static dev.skipline.core.vector.ScratchArrays.takeUninitializedDoubles;
import static dev.skipline.core.vector.ScratchArrays.takeUninitializedLongs;
import static jdk.incubator.vector.VectorOperators.ASHR;
import static jdk.incubator.vector.VectorOperators.GE;
import static jdk.incubator.vector.VectorOperators.LSHL;
import static jdk.incubator.vector.VectorOperators.XOR;

import dev.skipline.core.type.Decimal128;
import dev.skipline.core.type.Decimals;
import dev.skipline.core.vector.UnboxedDecimals;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import java.util.stream.LongStream;
import jdk.incubator.vector.DoubleVector;
import jdk.incubator.vector.LongVector;
import jdk.incubator.vector.VectorMask;
import jdk.incubator.vector.VectorSpecies;
import org.jspecify.annotations.Nullable;

/**
 * {@link Decimals#divide} in SIMD lanes. A quotient is estimated in doubles, with a relative error
 * below 2^-50. Its remainder is then small enough to be exact modulo 2^64, and corrects the
 * estimate. Each step is a method of its own, so that the JIT compiler inlines all of its vectors.
 */
final class DecimalDivision {
  private static final VectorSpecies<Double> DOUBLES = DoubleVector.SPECIES_PREFERRED;
  private static final VectorSpecies<Long> LONGS = DOUBLES.withLanes(long.class);

  /** Within these limits the remainder fits in a long, and its own quotient in a double. */
  private static final double MAX_DIVIDEND = 0x1p111;

  private static final double MAX_DIVISOR = 0x1p60;
  private static final double MAX_QUOTIENT = 0x1p98;

  /** Adding this to a double below 2^51 rounds it, and leaves the integer in the low bits. */
  private static final double ROUNDER = 0x1.8p52;

  private static final long ROUNDER_BITS = Double.doubleToRawLongBits(ROUNDER);

  /** A digit key is the leading digit in base 10,000, plus its exponent in units of this. */
  private static final int WEIGHT_BITS = 14;

  private static final double WEIGHT_UNIT = 1 << WEIGHT_BITS;

  /** A smaller difference of the digit keys gives a scale above {@link Decimal128#MAX_SCALE}. */
  private static final double MIN_KEY_DIFFERENCE =
      1 + WEIGHT_UNIT * Math.ceilDiv(Decimals.MIN_SIGNIFICANT_DIGITS - Decimal128.MAX_SCALE, 4);

  /** The powers of ten modulo 2^64. */
  private static final long[] WRAPPED_POWERS =
      LongStream.iterate(1, power -> power * 10).limit(2 * Decimal128.MAX_SCALE + 1).toArray();

  private DecimalDivision() {}

  /** Returns null if a quotient exceeds the limits of {@link Decimal128}. */
  static @Nullable UnboxedDecimals divideRows(
      UnboxedDecimals left, UnboxedDecimals right, boolean @Nullable [] nulls, int rowCount) {
    int length = DOUBLES.loopBound(rowCount + DOUBLES.length() - 1);
    double[] dividends = left.approximateUnscaled(rowCount, length);
    double[] divisors = right.approximateUnscaled(rowCount, length);
    double[] leftKeys = findDigitKeys(left, dividends, rowCount);
    double[] rightKeys = findDigitKeys(right, divisors, rowCount);
    long[] remainders = takeUninitializedLongs(length);
    long[] exactDivisors = takeUninitializedLongs(length);
    System.arraycopy(right.lows(), 0, exactDivisors, 0, rowCount);
    byte[] scales = new byte[rowCount];
    for (int row = 0; row < rowCount; row++) {
      // The subtraction borrows from the exponent unless the dividend's digit is the greater.
      double keyDifference = leftKeys[row] - rightKeys[row] - 1 + ROUNDER;
      int weight = (int) Double.doubleToRawLongBits(keyDifference) >> WEIGHT_BITS;
      int leftScale = left.getScale(row);
      int rightScale = right.getScale(row);
      int scale =
          Math.max(Decimals.MIN_SIGNIFICANT_DIGITS - 4 * weight, Math.max(leftScale, rightScale));
      int exponent = Math.min(scale, Decimal128.MAX_SCALE) - leftScale + rightScale;
      scales[row] = (byte) scale;
      dividends[row] *= Decimals.approximatePower(exponent);
      remainders[row] = left.lows()[row] * WRAPPED_POWERS[exponent];
    }
    IntArrayList boxedRows = new IntArrayList();
    boolean[] skippedRows = nulls == null ? new boolean[length] : Arrays.copyOf(nulls, length);
    Arrays.fill(skippedRows, rowCount, length, true);
    findBoxedRows(dividends, divisors, leftKeys, rightKeys, skippedRows, boxedRows);
    long[] uppers = takeUninitializedLongs(length);
    long[] lowers = takeUninitializedLongs(length);
    estimateQuotients(length, dividends, divisors, uppers, lowers);
    computeRemainders(length, remainders, exactDivisors, dividends, uppers, lowers);
    correctQuotients(length, remainders, exactDivisors, divisors, lowers);
    joinParts(length, dividends, divisors, uppers, lowers);
    UnboxedDecimals output = new UnboxedDecimals(lowers, uppers, scales, 0);
    Decimal128 quotient = new Decimal128();
    for (int row = 0; nulls != null && row < rowCount; row++) {
      // The lanes of a NULL row may hold any number.
      scales[row] &= (byte) (nulls[row] ? 0 : -1);
    }
    for (int row : boxedRows.toIntArray()) {
      if (!quotient.setValue(Decimals.divide(left.boxValue(row), right.boxValue(row)))) {
        return null;
      }
      output.writeRow(row, quotient);
    }
    return output;
  }

  /** Adds the rows outside the limits of the lanes, without a branch for each NULL. */
  private static void findBoxedRows(
      double[] dividends,
      double[] divisors,
      double[] leftKeys,
      double[] rightKeys,
      boolean[] skippedRows,
      IntArrayList boxedRows) {
    for (int row = 0; row < skippedRows.length; row += DOUBLES.length()) {
      DoubleVector dividend = DoubleVector.fromArray(DOUBLES, dividends, row).abs();
      DoubleVector divisor = DoubleVector.fromArray(DOUBLES, divisors, row).abs();
      long boxedLanes =
          DoubleVector.fromArray(DOUBLES, leftKeys, row)
              .sub(DoubleVector.fromArray(DOUBLES, rightKeys, row))
              .compare(GE, MIN_KEY_DIFFERENCE)
              .and(divisor.lt(MAX_DIVISOR))
              .and(dividend.lt(MAX_DIVIDEND))
              .and(dividend.lt(divisor.mul(MAX_QUOTIENT)))
              .or(VectorMask.fromArray(DOUBLES, skippedRows, row))
              .not()
              .toLong();
      for (; boxedLanes != 0; boxedLanes &= boxedLanes - 1) {
        boxedRows.add(row + Long.numberOfTrailingZeros(boxedLanes));
      }
    }
  }

  /** Returns the digit keys: 0 for zero, and NaN where doubles cannot tell the digit. */
  private static double[] findDigitKeys(UnboxedDecimals values, double[] unscaled, int rowCount) {
    int length = DOUBLES.loopBound(rowCount + DOUBLES.length() - 1);
    double[] keys = takeUninitializedDoubles(length);
    double[] digits = takeUninitializedDoubles(length);
    for (int row = 0; row < rowCount; row++) {
      digits[row] = unscaled[row] * Decimals.approximatePower(32 - values.getScale(row));
    }

    extractWeights(length, digits, keys);
    addDigits(length, unscaled, digits, keys);
    return keys;
  }

  /** Divides {@code digits}, which are the values times 10^32, down to between 1 and 10,000. */
  private static void extractWeights(int length, double[] digits, double[] keys) {
    for (int row = 0; row < length; row += DOUBLES.length()) {
      // This factor outweighs the rounding errors, but no digit of a magnitude below 2^43.
      DoubleVector digit = DoubleVector.fromArray(DOUBLES, digits, row).abs().mul(1 + 0x1p-47);
      DoubleVector key = DoubleVector.broadcast(DOUBLES, -8 * WEIGHT_UNIT);
      var isLarge = digit.compare(GE, 1e32);
      digit = digit.blend(digit.mul(1e-32), isLarge);
      key = key.blend(0.0, isLarge);
      isLarge = digit.compare(GE, 1e16);
      digit = digit.blend(digit.mul(1e-16), isLarge);
      key = key.blend(key.add(4 * WEIGHT_UNIT), isLarge);
      isLarge = digit.compare(GE, 1e8);
      digit = digit.blend(digit.mul(1e-8), isLarge);
      key = key.blend(key.add(2 * WEIGHT_UNIT), isLarge);
      isLarge = digit.compare(GE, 1e4);
      digit.blend(digit.mul(1e-4), isLarge).intoArray(digits, row);
      key.blend(key.add(WEIGHT_UNIT), isLarge).intoArray(keys, row);
    }
  }

  private static void addDigits(int length, double[] unscaled, double[] digits, double[] keys) {
    for (int row = 0; row < length; row += DOUBLES.length()) {
      DoubleVector magnitude = DoubleVector.fromArray(DOUBLES, unscaled, row).abs();
      DoubleVector digit = DoubleVector.fromArray(DOUBLES, digits, row);
      DoubleVector whole = digit.sub(0.5).add(ROUNDER).sub(ROUNDER);
      var isNearWhole = digit.sub(whole).sub(0.5).abs().compare(GE, 0.5 - 0x1p-30);
      var isUnknown =
          isNearWhole.and(magnitude.compare(GE, 0x1p43)).or(digit.lt(1)).or(digit.compare(GE, 1e4));
      DoubleVector.fromArray(DOUBLES, keys, row)
          .add(whole)
          .blend(Double.NaN, isUnknown)
          .blend(0.0, magnitude.eq(0))
          .intoArray(keys, row);
    }
  }

  /** Estimates the magnitude of each quotient as {@code upper * 2^48 + lower}. */
  private static void estimateQuotients(
      int length, double[] dividends, double[] divisors, long[] uppers, long[] lowers) {
    for (int row = 0; row < length; row += DOUBLES.length()) {
      DoubleVector estimate =
          DoubleVector.fromArray(DOUBLES, dividends, row)
              .div(DoubleVector.fromArray(DOUBLES, divisors, row))
              .abs();
      DoubleVector upper = estimate.mul(0x1p-48).add(ROUNDER);
      DoubleVector lower = estimate.sub(upper.sub(ROUNDER).mul(0x1p48)).add(ROUNDER);
      upper.reinterpretAsLongs().sub(ROUNDER_BITS).intoArray(uppers, row);
      lower.reinterpretAsLongs().sub(ROUNDER_BITS).intoArray(lowers, row);
    }
  }

  /**
   * Replaces the low words of the dividends by the remainders of the magnitudes, plus half of the
   * divisor, and each divisor by its magnitude.
   */
  private static void computeRemainders(
      int length,
      long[] remainders,
      long[] exactDivisors,
      double[] dividends,
      long[] uppers,
      long[] lowers) {
    for (int row = 0; row < length; row += DOUBLES.length()) {
      LongVector sign =
          DoubleVector.fromArray(DOUBLES, dividends, row).reinterpretAsLongs().lanewise(ASHR, 63);
      LongVector divisor = LongVector.fromArray(LONGS, exactDivisors, row).abs();
      LongVector estimate =
          LongVector.fromArray(LONGS, uppers, row)
              .lanewise(LSHL, 48)
              .add(LongVector.fromArray(LONGS, lowers, row));
      LongVector.fromArray(LONGS, remainders, row)
          .lanewise(XOR, sign)
          .sub(sign)
          .sub(estimate.mul(divisor))
          .add(divisor.lanewise(ASHR, 1))
          .intoArray(remainders, row);
      divisor.intoArray(exactDivisors, row);
    }
  }

  /** Adds the floor of {@code remainder / divisor} to each of {@code lowers}. */
  private static void correctQuotients(
      int length, long[] remainders, long[] exactDivisors, double[] divisors, long[] lowers) {
    for (int row = 0; row < length; row += DOUBLES.length()) {
      LongVector remainder = LongVector.fromArray(LONGS, remainders, row);
      // AVX2 cannot convert longs to doubles.
      DoubleVector upper =
          remainder.lanewise(ASHR, 32).add(ROUNDER_BITS).reinterpretAsDoubles().sub(ROUNDER);
      DoubleVector lower =
          remainder.and(0xFFFF_FFFFL).add(ROUNDER_BITS).reinterpretAsDoubles().sub(ROUNDER);
      LongVector nearest =
          upper
              .mul(0x1p32)
              .add(lower)
              .div(DoubleVector.fromArray(DOUBLES, divisors, row).abs())
              .add(ROUNDER)
              .reinterpretAsLongs()
              .sub(ROUNDER_BITS);
      remainder
          .sub(nearest.mul(LongVector.fromArray(LONGS, exactDivisors, row)))
          .lanewise(ASHR, 63)
          .add(nearest)
          .add(LongVector.fromArray(LONGS, lowers, row))
          .intoArray(lowers, row);
    }
  }

  /** Replaces the two parts of each magnitude by the high and the low word of the quotient. */
  private static void joinParts(
      int length, double[] dividends, double[] divisors, long[] uppers, long[] lowers) {
    for (int row = 0; row < length; row += DOUBLES.length()) {
      LongVector sign =
          DoubleVector.fromArray(DOUBLES, dividends, row)
              .mul(DoubleVector.fromArray(DOUBLES, divisors, row))
              .reinterpretAsLongs()
              .lanewise(ASHR, 63);
      LongVector upper = LongVector.fromArray(LONGS, uppers, row).lanewise(XOR, sign).sub(sign);
      LongVector lower = LongVector.fromArray(LONGS, lowers, row).lanewise(XOR, sign).sub(sign);
      upper.add(lower.lanewise(ASHR, 48)).lanewise(ASHR, 16).intoArray(uppers, row);
      upper.lanewise(LSHL, 48).add(lower).intoArray(lowers, row);
    }
  }
}
