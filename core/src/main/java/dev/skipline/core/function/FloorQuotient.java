package dev.skipline.core.function;

import static dev.skipline.core.function.Kernels.getLongs;
import static dev.skipline.core.vector.ScratchArrays.takeLongs;

import dev.skipline.core.expression.Expression;
import dev.skipline.core.expression.Expression.Call;
import dev.skipline.core.expression.Expression.Constant;
import dev.skipline.core.type.DataType;
import dev.skipline.core.type.Decimals;
import dev.skipline.core.type.Representation;
import dev.skipline.core.vector.LongVector;
import dev.skipline.core.vector.Vector;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.RoundingMode;
import org.jspecify.annotations.Nullable;

/**
 * {@code floor(dividend / divisor)} for a dividend that is held as a long and a positive whole
 * constant, as in Grafana's time buckets. The quotient is a NUMERIC, but its floor can be computed
 * in longs.
 *
 * @param unscaledDivisor the divisor at the dividend's scale
 */
public record FloorQuotient(Expression dividend, BigDecimal divisor, long unscaledDivisor) {
  /**
   * A quotient has 16 significant digits, so that of a shorter dividend never rounds to a whole
   * number.
   */
  public static final int EXACT_DIGITS = 16;

  private static final long EXACT_LIMIT = Decimals.getPowerOfTen(EXACT_DIGITS);

  /** Returns the parts of {@code call}, or null if it has another form. */
  public static @Nullable FloorQuotient matchCall(Call call) {
    FloorQuotient quotient =
        call.function().equals("floor") ? matchQuotient(call.arguments().getFirst()) : null;
    return quotient != null && quotient.dividend.type().getRepresentation() == Representation.LONG
        ? quotient
        : null;
  }

  /**
   * Returns the type of the floor of the NUMERIC {@code operand}. It is a DECIMAL for a quotient of
   * few integer digits, also if the dividend is a WIDE_DECIMAL, which {@link #matchCall} rejects.
   */
  static DataType findFloorType(Expression operand) {
    FloorQuotient quotient = matchQuotient(operand);
    return quotient == null
        ? DataType.NUMERIC
        : Decimals.selectType(quotient.dividend.type().getIntegerDigits() + 1, 0);
  }

  /** Whether {@code call} has this form in all but the representation of its dividend. */
  public static boolean hasWideDividend(Call call) {
    return call.function().equals("floor")
        && matchQuotient(call.arguments().getFirst()) != null
        && matchCall(call) == null;
  }

  private static @Nullable FloorQuotient matchQuotient(Expression expression) {
    if (expression instanceof Call quotient
        && quotient.function().equals("/")
        && quotient.arguments().get(1) instanceof Constant(BigDecimal divisor, _)
        && divisor.signum() > 0
        && divisor.stripTrailingZeros().scale() <= 0
        && quotient.arguments().getFirst() instanceof Call cast
        && cast.function().equals("cast")) {
      Expression dividend = cast.arguments().getFirst();
      BigInteger unscaledDivisor = divisor.movePointRight(dividend.type().scale()).toBigInteger();
      if (dividend.type().getIntegerDigits() <= 15 && unscaledDivisor.bitLength() < 63) {
        return new FloorQuotient(dividend, divisor, unscaledDivisor.longValue());
      }
    }
    return null;
  }

  /** Returns the result for each value of the dividend. */
  public Vector divideVector(Vector dividends, int rowCount) {
    long[] input = getLongs(dividends);
    long[] output = takeLongs(rowCount);
    for (int row = 0; row < rowCount; row++) {
      long value = input[row];
      output[row] =
          Math.abs(value) < EXACT_LIMIT
              ? Math.floorDiv(value, unscaledDivisor)
              : divideRounded(value);
    }
    return new LongVector(rowCount, output, dividends.nulls());
  }

  private long divideRounded(long unscaled) {
    return Decimals.divide(BigDecimal.valueOf(unscaled, dividend.type().scale()), divisor)
        .setScale(0, RoundingMode.FLOOR)
        .longValue();
  }
}
