package dev.skipline.core.function;

import jdk.incubator.vector.DoubleVector;
import jdk.incubator.vector.VectorMask;
import jdk.incubator.vector.VectorSpecies;

/** Finds the floating-point results that PostgreSQL may report as an overflow or an underflow. */
final class FloatingPointChecks {
  private static final VectorSpecies<Double> SPECIES = DoubleVector.SPECIES_PREFERRED;

  private FloatingPointChecks() {}

  /** Whether a result is infinite or NaN or, if {@code mayUnderflow}, zero without an operand. */
  static boolean hasSpecialResult(
      boolean mayUnderflow, double[] left, double[] right, double[] output, int rowCount) {
    int row = 0;
    for (; row < SPECIES.loopBound(rowCount); row += SPECIES.length()) {
      if (!DoubleVector.fromArray(SPECIES, output, row).abs().lt(Double.POSITIVE_INFINITY).allTrue()
          || (mayUnderflow
              && findZeros(output, row)
                  .andNot(findZeros(left, row))
                  .andNot(findZeros(right, row))
                  .anyTrue())) {
        return true;
      }
    }
    for (; row < rowCount; row++) {
      if (!Double.isFinite(output[row])
          || (mayUnderflow && output[row] == 0 && left[row] != 0 && right[row] != 0)) {
        return true;
      }
    }
    return false;
  }

  /** Writes 1 to NULL rows, in which {@code x / nullif(y, 0)} would leave special results. */
  static void replaceNullRows(double[] output, boolean[] nulls, int rowCount) {
    int row = 0;
    for (; row < SPECIES.loopBound(rowCount); row += SPECIES.length()) {
      DoubleVector.fromArray(SPECIES, output, row)
          .blend(1.0, VectorMask.fromArray(SPECIES, nulls, row))
          .intoArray(output, row);
    }
    for (; row < rowCount; row++) {
      output[row] = nulls[row] ? 1 : output[row];
    }
  }

  private static VectorMask<Double> findZeros(double[] values, int row) {
    return DoubleVector.fromArray(SPECIES, values, row).eq(0);
  }
}
