package dev.skipline.engine.group;

import static dev.skipline.storage.encoding.Species.LONGS;
import static dev.skipline.storage.encoding.Species.LONG_LANES;

import jdk.incubator.vector.LongVector;
import jdk.incubator.vector.VectorMask;
import jdk.incubator.vector.VectorOperators;

/** The inner loops of {@link WordLayout}. Packing sets bits of {@code words[0..count)}. */
final class WordKernels {
  private WordKernels() {}

  /** Returns the union of the bits of the differences from {@code base}. */
  static long packValues(
      long[] values, int from, int count, long base, int shift, long mask, long[] words) {
    LongVector unions = LongVector.zero(LONGS);
    int i = 0;
    for (; i <= count - LONG_LANES; i += LONG_LANES) {
      LongVector differences = LongVector.fromArray(LONGS, values, from + i).sub(base);
      unions = unions.or(differences);
      differences
          .and(mask)
          .lanewise(VectorOperators.LSHL, shift)
          .or(LongVector.fromArray(LONGS, words, i))
          .intoArray(words, i);
    }
    long union = unions.reduceLanes(VectorOperators.OR);
    for (; i < count; i++) {
      union |= values[from + i] - base;
      words[i] |= ((values[from + i] - base) & mask) << shift;
    }
    return union;
  }

  static long packValues(
      long[] values,
      boolean[] nulls,
      int from,
      int count,
      long base,
      int shift,
      long mask,
      long[] words) {
    long union = 0;
    for (int i = 0; i < count; i++) {
      long difference = (values[from + i] - base) & ((nulls[from + i] ? 1L : 0L) - 1);
      union |= difference;
      words[i] |= (difference & mask) << shift;
    }
    return union;
  }

  static void packFlags(boolean[] flags, int from, int count, long bit, long[] words) {
    int i = 0;
    for (; i <= count - LONG_LANES; i += LONG_LANES) {
      LongVector.zero(LONGS)
          .blend(bit, VectorMask.fromArray(LONGS, flags, from + i))
          .or(LongVector.fromArray(LONGS, words, i))
          .intoArray(words, i);
    }
    for (; i < count; i++) {
      words[i] |= flags[from + i] ? bit : 0;
    }
  }

  static void unpackValues(
      long[] words, int count, int shift, long mask, long base, long[] target) {
    for (int i = 0; i < count; i++) {
      target[i] = ((words[i] >>> shift) & mask) + base;
    }
  }
}
