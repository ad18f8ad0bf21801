package dev.skipline.engine.aggregate;

import dev.skipline.core.expression.AggregateFunction;
import dev.skipline.core.type.Decimals;
import java.math.BigDecimal;
import java.math.BigInteger;
import org.jspecify.annotations.Nullable;

/** The final step of the variance and standard deviation functions. */
final class Variances {
  private Variances() {}

  /** Returns the degrees of freedom; the result is NULL unless they are positive. */
  static long getDivisor(AggregateFunction function, long count) {
    return function == AggregateFunction.VAR_SAMP || function == AggregateFunction.STDDEV_SAMP
        ? count - 1
        : count;
  }

  static boolean isDeviation(AggregateFunction function) {
    return function == AggregateFunction.STDDEV_SAMP || function == AggregateFunction.STDDEV_POP;
  }

  /** As in PostgreSQL, the deviation is the root of the rounded variance, at the same scale. */
  static @Nullable BigDecimal computeExact(
      AggregateFunction function, long count, BigDecimal sum, BigDecimal squareSum) {
    long divisor = getDivisor(function, count);
    if (divisor <= 0) {
      return null;
    }
    BigDecimal exactCount = BigDecimal.valueOf(count);
    BigDecimal numerator = exactCount.multiply(squareSum).subtract(sum.pow(2));
    if (numerator.signum() == 0) {
      return BigDecimal.ZERO;
    }
    BigDecimal variance =
        Decimals.divide(numerator, exactCount.multiply(BigDecimal.valueOf(divisor)));
    if (!isDeviation(function)) {
      return variance;
    }
    // Rounds half up: floor(root + 1/2) is (floor(2 * root) + 1) / 2.
    BigInteger doubledRoot =
        variance.movePointRight(2 * variance.scale()).toBigInteger().shiftLeft(2).sqrt();
    return new BigDecimal(doubledRoot.add(BigInteger.ONE).shiftRight(1), variance.scale());
  }
}
