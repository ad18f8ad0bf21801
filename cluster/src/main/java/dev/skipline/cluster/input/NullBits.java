package dev.skipline.cluster.input;

import jdk.incubator.vector.ByteVector;
import jdk.incubator.vector.VectorMask;
import jdk.incubator.vector.VectorSpecies;

/** Converts between NULL flags and a {@link PackedBits} bitmap in which 1 means not NULL. */
public final class NullBits {
  private static final VectorSpecies<Byte> SPECIES = ByteVector.SPECIES_128;
  private static final int LANE_MASK = 0xffff;

  private NullBits() {}

  /** Sets {@code nulls[from..from + count)} and returns how many rows are not NULL. */
  public static int unpackFlags(byte[] bitmap, int offset, boolean[] nulls, int from, int count) {
    int valueCount = 0;
    int row = 0;
    for (; row + SPECIES.length() <= count; row += SPECIES.length()) {
      int bits = PackedBits.readInt(bitmap, offset + (row >>> 3)) & LANE_MASK;
      VectorMask.fromLong(SPECIES, bits ^ LANE_MASK).intoArray(nulls, from + row);
      valueCount += Integer.bitCount(bits);
    }
    for (; row < count; row++) {
      int bit = (bitmap[offset + (row >>> 3)] >> (row & 7)) & 1;
      nulls[from + row] = bit == 0;
      valueCount += bit;
    }
    return valueCount;
  }

  /** Writes the bitmap of {@code nulls[0..count)} at {@code offset}. */
  public static void packFlags(boolean[] nulls, int count, byte[] bitmap, int offset) {
    int row = 0;
    for (; row + SPECIES.length() <= count; row += SPECIES.length()) {
      PackedBits.writeLong(
          bitmap, offset + (row >>> 3), ~VectorMask.fromArray(SPECIES, nulls, row).toLong());
    }
    long tail = 0;
    for (int i = row; i < count; i++) {
      tail |= nulls[i] ? 0 : 1L << (i - row);
    }
    PackedBits.writeLong(bitmap, offset + (row >>> 3), tail);
  }
}
