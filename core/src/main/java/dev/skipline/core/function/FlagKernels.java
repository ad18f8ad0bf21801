package dev.skipline.core.function;

import static dev.skipline.core.vector.ScratchArrays.takeUninitializedLongs;

import jdk.incubator.vector.LongVector;
import jdk.incubator.vector.VectorMask;
import jdk.incubator.vector.VectorSpecies;

/**
 * Conversions between NULL flags and booleans as 0 or 1. The JIT compiler gives a scalar loop a
 * branch, which real data makes unpredictable.
 */
public final class FlagKernels {
  private static final VectorSpecies<Long> SPECIES = LongVector.SPECIES_PREFERRED;

  private FlagKernels() {}

  public static long[] convertToLongs(boolean[] flags, int count) {
    long[] output = takeUninitializedLongs(count);
    int row = 0;
    for (; row < SPECIES.loopBound(count); row += SPECIES.length()) {
      LongVector.zero(SPECIES)
          .blend(1L, VectorMask.fromArray(SPECIES, flags, row))
          .intoArray(output, row);
    }
    for (; row < count; row++) {
      output[row] = flags[row] ? 1 : 0;
    }
    return output;
  }

  static boolean[] convertToFlags(long[] values, int count) {
    boolean[] output = new boolean[count];
    int row = 0;
    for (; row < SPECIES.loopBound(count); row += SPECIES.length()) {
      LongVector.fromArray(SPECIES, values, row).eq(1L).intoArray(output, row);
    }
    for (; row < count; row++) {
      output[row] = values[row] == 1;
    }
    return output;
  }
}
