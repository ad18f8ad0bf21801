package dev.skipline.cluster.input;

import dev.skipline.storage.io.BitPacker;
import dev.skipline.storage.io.LittleEndian;
import jdk.incubator.vector.ByteVector;
import jdk.incubator.vector.VectorMask;
import jdk.incubator.vector.VectorSpecies;

/** Converts between NULL flags and a {@link PackedBits} bitmap in which 1 means not NULL. */
public final class NullBits {
  /** The widest species whose masks fit a long. */
  static final VectorSpecies<Byte> SPECIES =
      ByteVector.SPECIES_PREFERRED.length() > Long.SIZE
          ? ByteVector.SPECIES_512
          : ByteVector.SPECIES_PREFERRED;

  private static final long LANE_MASK = BitPacker.getMask(SPECIES.length());

  private NullBits() {}

  /** Sets {@code nulls[from..from + count)} and returns how many rows are not NULL. */
  public static int unpackFlags(byte[] bitmap, int offset, boolean[] nulls, int from, int count) {
    int valueCount = 0;
    int row = 0;
    for (; row + SPECIES.length() <= count; row += SPECIES.length()) {
      long bits = LittleEndian.getLong(bitmap, offset + (row >>> 3)) & LANE_MASK;
      VectorMask.fromLong(SPECIES, bits ^ LANE_MASK).intoArray(nulls, from + row);
      valueCount += Long.bitCount(bits);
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
    for (int row = 0; row < count; row += Long.SIZE) {
      LittleEndian.putLong(
          bitmap, offset + (row >>> 3), readWord(nulls, row, Math.min(Long.SIZE, count - row)));
    }
  }

  /** Returns the bitmap of up to 64 rows. */
  static long readWord(boolean[] nulls, int from, int count) {
    long nullBits = 0;
    int row = 0;
    for (; row + SPECIES.length() <= count; row += SPECIES.length()) {
      nullBits |= VectorMask.fromArray(SPECIES, nulls, from + row).toLong() << row;
    }
    for (; row < count; row++) {
      nullBits |= nulls[from + row] ? 1L << row : 0;
    }
    return ~nullBits & BitPacker.getMask(count);
  }
}
