package dev.skipline.core.function;

import dev.skipline.core.regex.RequiredBytes;
import dev.skipline.core.vector.ScratchArrays;
import dev.skipline.core.vector.TextVector;
import it.unimi.dsi.fastutil.bytes.ByteArrayList;
import java.util.BitSet;
import jdk.incubator.vector.ByteVector;
import jdk.incubator.vector.VectorSpecies;

/**
 * The offsets at which a literal occurs in the buffer of a text vector, whatever its rows. Marking
 * them takes a few SIMD instructions per 64 bytes, and a row is then searched without a branch.
 */
record LiteralBitmap(long[] words) {
  /** Stands for any one byte in a literal; it is no byte of UTF-8 text. */
  static final byte ANY_BYTE = (byte) 0xFF;

  static final int MAX_LITERAL_BYTES = 48;

  /** The bytes of a literal that are compared even if the first ones have not matched. */
  private static final int UNCONDITIONAL_BYTES = 4;

  private static final int MAX_BYTES_PER_ROW = 256;
  private static final int MIN_ROW_COUNT = 16;
  private static final VectorSpecies<Byte> SPECIES = ByteVector.SPECIES_PREFERRED;

  /** Returns the end of the rows' bytes, or -1 if they are cheaper to read row by row. */
  static int findDenseEnd(TextVector text, int rowCount) {
    int[] ends = text.ends();
    int end = 0;
    for (int row = 0; row < rowCount; row++) {
      end = Math.max(end, ends[row]);
    }
    return rowCount >= MIN_ROW_COUNT && end <= (long) MAX_BYTES_PER_ROW * rowCount ? end : -1;
  }

  /**
   * Marks the occurrences that start before {@code end}. With {@code ignoresCase}, the lowercase
   * ASCII letters of {@code literal} match in either case.
   */
  static LiteralBitmap markLiteral(byte[] text, int end, byte[] literal, boolean ignoresCase) {
    byte[] ignoredBits = new byte[literal.length];
    for (int index = 0; index < literal.length; index++) {
      boolean foldsCase = ignoresCase && literal[index] >= 'a' && literal[index] <= 'z';
      ignoredBits[index] = literal[index] == ANY_BYTE ? ANY_BYTE : (byte) (foldsCase ? 0x20 : 0);
    }
    long[] words = ScratchArrays.takeLongs(end / Long.SIZE + 3);
    int vectorEnd = Math.min(end, text.length - SPECIES.length() - literal.length);
    int offset = 0;
    for (; offset < vectorEnd; offset += SPECIES.length()) {
      long bits = -1L;
      for (int index = 0;
          index < literal.length && (index < UNCONDITIONAL_BYTES || bits != 0);
          index++) {
        bits &= findEqualBytes(text, offset + index, ignoredBits[index], literal[index]);
      }
      words[offset >> 6] |= bits << offset;
    }
    for (; offset < end && offset <= text.length - literal.length; offset++) {
      int index = 0;
      while (index < literal.length
          && (text[offset + index] | ignoredBits[index]) == literal[index]) {
        index++;
      }
      words[offset >> 6] |= index == literal.length ? 1L << offset : 0;
    }
    return new LiteralBitmap(words);
  }

  /**
   * Returns a literal that, in any case, matches all that has {@code required}. It is empty if no
   * byte is known.
   */
  static byte[] findCommonLiteral(RequiredBytes required) {
    ByteArrayList literal = new ByteArrayList();
    for (BitSet set : required.sets()) {
      int last = set.length() - 1;
      boolean isLetter = last >= 'a' && last <= 'z' && set.get(last - ('a' - 'A'));
      if (set.cardinality() == (isLetter ? 2 : 1)) {
        literal.add((byte) last);
      } else if (!literal.isEmpty()) {
        literal.add(ANY_BYTE);
      }
    }
    return literal.toByteArray();
  }

  /** Returns a bit for each byte of a vector at {@code offset}. */
  static long findEqualBytes(byte[] text, int offset, byte ignoredBits, byte expected) {
    return ByteVector.fromArray(SPECIES, text, offset).or(ignoredBits).eq(expected).toLong();
  }

  /** Returns 1 if the literal starts at {@code offset}, and otherwise 0. */
  int getBit(int offset) {
    return (int) (words[offset >> 6] >>> offset) & 1;
  }

  /**
   * Returns the first occurrence from {@code start} on, or an offset above {@code last} if there is
   * none up to there. {@code start} may be one past the end that was marked.
   */
  int findNext(int start, int last) {
    int offset = start;
    long bits = readBits(offset);
    while (last - offset >= Long.SIZE && bits == 0) {
      offset += Long.SIZE;
      bits = readBits(offset);
    }
    return offset + Long.numberOfTrailingZeros(bits);
  }

  private long readBits(int offset) {
    return (words[offset >> 6] >>> offset) | ((words[(offset >> 6) + 1] << 1) << ~offset);
  }
}
