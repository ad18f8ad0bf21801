package dev.skipline.core.join;

import com.google.common.math.IntMath;
import dev.skipline.core.vector.LongVector;
import dev.skipline.core.vector.VectorList;
import java.util.Arrays;
import jdk.incubator.vector.IntVector;
import jdk.incubator.vector.VectorOperators;
import jdk.incubator.vector.VectorSpecies;

/**
 * A code of 1, 2, 4, 8 or 16 bits for each integer of a range, and 0 for all others. Thread-safe.
 *
 * <p>Code {@code i} is at bit {@code i * width} of the little-endian words. The last code is 0, and
 * stands for every integer outside the range.
 */
public final class CodeArray implements VectorList.Index {
  private static final VectorSpecies<Integer> SPECIES = IntVector.SPECIES_PREFERRED;

  private final int[] words;

  CodeArray(int[] words) {
    this.words = words;
  }

  /** Returns the array that {@code list}, a result of {@link #createWords}, holds. */
  static CodeArray of(VectorList list) {
    return list.getIndex(
        CodeArray.class,
        elements -> {
          long[] wide = ((LongVector) elements).values();
          int[] narrow = new int[2 * elements.size()];
          Arrays.setAll(narrow, index -> (int) (wide[index >>> 1] >>> (index * Integer.SIZE)));
          return new CodeArray(narrow);
        });
  }

  /** Returns the least valid width that holds {@code maxCode}. */
  public static int computeWidth(int maxCode) {
    return IntMath.ceilingPowerOfTwo(Integer.SIZE - Integer.numberOfLeadingZeros(maxCode | 1));
  }

  /** Returns zeros for {@code codeCount} codes, which {@link #setCode} then fills. */
  public static long[] createWords(int codeCount, int width) {
    return new long[Math.toIntExact((long) codeCount * width / Long.SIZE + 1)];
  }

  /** The code at {@code index} must be 0 so far. */
  public static void setCode(long[] words, int width, int index, int code) {
    long bit = (long) index * width;
    words[(int) (bit >>> 6)] |= (long) code << bit;
  }

  /** Returns {@code value - first} if that is from 0 to {@code limit}, and else {@code limit}. */
  static int clampOffset(long value, long first, int limit) {
    return (int) Math.min(value - first + Long.MIN_VALUE, limit + Long.MIN_VALUE);
  }

  /** Writes the codes of {@code values[0..count)} in a range that begins at {@code first}. */
  void findCodes(long[] values, int count, long first, int width, int[] codes) {
    int widthLog2 = Integer.numberOfTrailingZeros(width);
    int[] offsets = loadWords(values, count, first, widthLog2, codes);
    int mask = (1 << width) - 1;
    for (int row = 0; row < count; row++) {
      codes[row] = codes[row] >>> (offsets[row] << widthLog2) & mask;
    }
  }

  /** Like {@link #findCodes}, for a width of 1. */
  void findFlags(long[] values, int count, long first, boolean[] flags) {
    int[] loaded = new int[count];
    int[] offsets = loadWords(values, count, first, 0, loaded);
    int row = 0;
    for (; row < SPECIES.loopBound(count); row += SPECIES.length()) {
      IntVector.fromArray(SPECIES, loaded, row)
          .lanewise(VectorOperators.LSHR, IntVector.fromArray(SPECIES, offsets, row))
          .and(1)
          .compare(VectorOperators.NE, 0)
          .intoArray(flags, row);
    }
    for (; row < count; row++) {
      flags[row] = (loaded[row] >>> offsets[row] & 1) != 0;
    }
  }

  /**
   * Returns each value's offset. The loads have a loop of their own, so that the others vectorize.
   */
  private int[] loadWords(long[] values, int count, long first, int widthLog2, int[] loaded) {
    int shift = Integer.numberOfTrailingZeros(Integer.SIZE) - widthLog2;
    int limit = (words.length << shift) - 1;
    int[] offsets = new int[count];
    for (int row = 0; row < count; row++) {
      offsets[row] = clampOffset(values[row], first, limit);
    }
    int[] source = words;
    for (int row = 0; row < count; row++) {
      loaded[row] = source[offsets[row] >>> shift];
    }
    return offsets;
  }

  @Override
  public long estimateBytes() {
    return (long) Integer.BYTES * words.length;
  }
}
