package dev.skipline.core.function;

import static org.assertj.core.api.Assertions.assertThat;

import dev.skipline.core.type.DataType;
import dev.skipline.core.type.Decimals;
import dev.skipline.core.vector.LongVector;
import dev.skipline.core.vector.ObjectVector;
import dev.skipline.core.vector.Vector;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.RoundingMode;
import java.util.List;
import java.util.Random;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class DecimalKernelsTest {
  private static final int CASE_COUNT = 300_000;

  private final Random random = new Random(1);

  @Test
  void arithmeticEqualsBigDecimalInValueAndScale() {
    compareKernel((left, right) -> computeRow('+', left, right), BigDecimal::add);
    compareKernel((left, right) -> computeRow('-', left, right), BigDecimal::subtract);
    compareKernel((left, right) -> computeRow('*', left, right), BigDecimal::multiply);
    compareKernel(
        (left, right) -> right.signum() == 0 ? null : computeRow('/', left, right),
        Decimals::divide);
  }

  @Test
  void comparisonEqualsBigDecimal() {
    compareKernel(
        (left, right) -> {
          Vector[] longs = DecimalKernels.findComparableLongs(createArguments(left, right), 1);
          return longs == null
              ? null
              : LongVector.of(
                  Long.compare(Kernels.getLongs(longs[0])[0], Kernels.getLongs(longs[1])[0]));
        },
        (left, right) -> (long) left.compareTo(right));
  }

  @Test
  void roundingEqualsBigDecimal() {
    for (RoundingMode mode :
        List.of(
            RoundingMode.HALF_UP, RoundingMode.DOWN, RoundingMode.FLOOR, RoundingMode.CEILING)) {
      compareKernel(
          (left, right) ->
              DecimalKernels.roundValues(
                  ObjectVector.ofValue(left),
                  LongVector.of(right.scale()),
                  mode,
                  DataType.NUMERIC,
                  1),
          (left, right) -> left.setScale(right.scale(), mode));
    }
  }

  private static @Nullable Vector computeRow(char operator, BigDecimal left, BigDecimal right) {
    return DecimalKernels.computeArithmetic(operator, createArguments(left, right), 1);
  }

  private static Vector[] createArguments(BigDecimal left, BigDecimal right) {
    return new Vector[] {ObjectVector.ofValue(left), ObjectVector.ofValue(right)};
  }

  private void compareKernel(
      BiFunction<BigDecimal, BigDecimal, @Nullable Vector> kernel,
      BiFunction<BigDecimal, BigDecimal, Object> reference) {
    int completedCount = 0;
    for (int i = 0; i < CASE_COUNT; i++) {
      BigDecimal left = generateValue();
      BigDecimal right = generateValue();
      Vector result = kernel.apply(left, right);
      if (result != null) {
        completedCount++;
        assertThat(result.getValue(0))
            .as("%s and %s", left, right)
            .isEqualTo(reference.apply(left, right));
      }
    }
    assertThat(completedCount).isGreaterThan(CASE_COUNT / 4);
  }

  /** Favors the neighbors of powers of two and ten, and of the values halfway between digits. */
  private BigDecimal generateValue() {
    int bitCount = random.nextInt(random.nextBoolean() ? 40 : 128);
    BigInteger base =
        switch (random.nextInt(4)) {
          case 0 -> BigInteger.ONE.shiftLeft(bitCount);
          case 1 -> BigInteger.TEN.pow(bitCount * 3 / 10);
          case 2 ->
              BigInteger.TEN.pow(bitCount / 4).multiply(BigInteger.valueOf(5L * random.nextInt(9)));
          default -> new BigInteger(bitCount, random);
        };
    BigInteger unscaled = base.add(BigInteger.valueOf(random.nextInt(3) - 1L));
    return new BigDecimal(
        random.nextBoolean() ? unscaled : unscaled.negate(),
        random.nextInt(random.nextBoolean() ? 5 : 45));
  }
}
