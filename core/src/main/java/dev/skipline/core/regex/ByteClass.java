package dev.skipline.core.regex;

import com.google.common.collect.RangeSet;
import jdk.incubator.vector.ByteVector;
import jdk.incubator.vector.VectorOperators;
import jdk.incubator.vector.VectorSpecies;

/** A set of ASCII characters with all other bytes or none, which finds runs of its members. */
final class ByteClass {
  private static final VectorSpecies<Byte> SPECIES = ByteVector.SPECIES_128;
  private static final int LANES = 16;

  /** By the high four bits of a byte, its bit in an element of {@link #exceptions}. */
  private static final byte[] BITS = {1, 2, 4, 8, 16, 32, 64, -128, 0, 0, 0, 0, 0, 0, 0, 0};

  /** By their low four bits, the ASCII characters whose membership is not that of other bytes. */
  private final byte[] exceptions = new byte[LANES];

  private final boolean hasOtherBytes;

  ByteClass(RangeSet<Integer> codePoints, boolean hasOtherBytes) {
    this.hasOtherBytes = hasOtherBytes;
    for (int value = 0; value <= Byte.MAX_VALUE; value++) {
      if (codePoints.contains(value) != hasOtherBytes) {
        exceptions[value % LANES] |= BITS[value / LANES];
      }
    }
  }

  boolean contains(byte value) {
    return ((exceptions[value & 15] & BITS[value >> 4 & 15]) == 0) == hasOtherBytes;
  }

  /** Returns the offset of the first byte from {@code start} on that is no member, or the limit. */
  int skipMembers(byte[] bytes, int start, int limit) {
    int position = start;
    int inversion = hasOtherBytes ? 0 : (1 << LANES) - 1;
    while (position <= bytes.length - LANES) {
      int others = findExceptions(bytes, position) ^ inversion;
      if (others != 0 || position + LANES >= limit) {
        return Math.min(limit, position + Integer.numberOfTrailingZeros(others));
      }
      position += LANES;
    }
    while (position < limit && contains(bytes[position])) {
      position++;
    }
    return position;
  }

  private int findExceptions(byte[] bytes, int offset) {
    ByteVector text = ByteVector.fromArray(SPECIES, bytes, offset);
    ByteVector rows = text.and((byte) 15).selectFrom(ByteVector.fromArray(SPECIES, exceptions, 0));
    ByteVector bits =
        text.lanewise(VectorOperators.LSHR, 4).selectFrom(ByteVector.fromArray(SPECIES, BITS, 0));
    return (int) rows.and(bits).compare(VectorOperators.NE, 0).toLong();
  }
}
