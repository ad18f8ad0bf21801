package dev.skipline.storage.encoding;

import static dev.skipline.storage.encoding.Species.BYTES;
import static dev.skipline.storage.encoding.Species.BYTE_LANES;
import static dev.skipline.storage.encoding.SymbolTable.CODE_COUNT;

import dev.skipline.core.regex.RequiredBytes;
import dev.skipline.storage.io.ChecksummedFile;
import it.unimi.dsi.fastutil.bytes.ByteArrays;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.Arrays;
import java.util.BitSet;
import jdk.incubator.vector.ByteVector;
import jdk.incubator.vector.VectorOperators;

/**
 * Finds {@link RequiredBytes} in text that a {@link SymbolTable} has compressed. A vector filter
 * finds the codes that can cover the first required byte and that, with their successors, can cover
 * each of the first eight. Only from there are the codes matched one by one.
 *
 * <p>In a set of <i>alignments</i>, bit {@code ORIGIN + i} stands for a symbol that starts {@code
 * i} bytes after the first required byte; {@code i} may be negative.
 */
final class SymbolSearch {
  private static final int ORIGIN = Long.BYTES;

  /** The alignments that do not start after the first required byte. */
  private static final long LEADING_ALIGNMENTS = (2L << ORIGIN) - 1;

  private static final int PADDING_BYTES = 2 * Long.SIZE;

  private final byte[] symbolLengths;
  private final int length;

  /** By code, and by escaped byte, the alignments at which it agrees with the required bytes. */
  private final long[] symbolAlignments = new long[CODE_COUNT];

  private final long[] byteAlignments = new long[CODE_COUNT];

  /** By code, a bit for each of the first eight required bytes that it can cover. */
  private final byte[] coverageTable = new byte[CODE_COUNT];

  private final IntArrayList matches = new IntArrayList();
  private byte[] codes = {};
  private byte[] coverage = {};

  SymbolSearch(SymbolTable table, RequiredBytes required) {
    symbolLengths = table.lengths();
    length = required.sets().size();
    long requiredOffsets = ((1L << length) - 1) << ORIGIN;
    Arrays.fill(byteAlignments, ~requiredOffsets);
    for (int index = 0; index < length; index++) {
      BitSet set = required.sets().get(index);
      for (int value = set.nextSetBit(0); value >= 0; value = set.nextSetBit(value + 1)) {
        byteAlignments[value] |= 1L << (ORIGIN + index);
      }
    }
    for (int code = 0; code < SymbolTable.ESCAPE; code++) {
      long alignments = -1L;
      for (int index = 0; index < symbolLengths[code]; index++) {
        int value = (int) (table.symbols()[code] >>> (Byte.SIZE * index)) & 0xFF;
        alignments &= byteAlignments[value] >> index;
      }
      long covered = 0;
      for (int index = 0; index < symbolLengths[code]; index++) {
        covered |= alignments << index;
      }
      symbolAlignments[code] = symbolLengths[code] == 0 ? 0 : alignments;
      coverageTable[code] = (byte) ((covered | ~requiredOffsets) >>> ORIGIN);
    }
    coverageTable[SymbolTable.ESCAPE] = -1;
  }

  /**
   * Returns the ascending indexes of the codes in which a match starts, in a list that the next
   * call overwrites. It may have others too, since it ignores the ends of strings and may take an
   * escaped byte for a code.
   */
  IntList findMatches(ChecksummedFile file, int offset, int codeCount) {
    codes = ByteArrays.grow(codes, codeCount + PADDING_BYTES, 0);
    coverage = ByteArrays.grow(coverage, codeCount + PADDING_BYTES, 0);
    file.copyBytes(offset, codeCount, codes, 0);
    lookUpBytes(codes, codeCount, coverageTable, coverage);
    matches.clear();
    for (int first = 0; first < codeCount; first += BYTE_LANES) {
      for (long rest = findCandidates(coverage, first); rest != 0; rest &= rest - 1) {
        int index = first + Long.numberOfTrailingZeros(rest);
        if (startsMatch(index, codeCount)) {
          matches.add(index);
        }
      }
    }
    return matches;
  }

  /** Looks up whole vectors of {@code indexes} in a table of 256 bytes, one vector at a time. */
  private static void lookUpBytes(byte[] indexes, int count, byte[] table, byte[] output) {
    for (int i = 0; i < count; i += BYTE_LANES) {
      ByteVector vector = ByteVector.fromArray(BYTES, indexes, i);
      ByteVector lanes = vector.and((byte) (BYTE_LANES - 1));
      ByteVector parts = vector.and((byte) -BYTE_LANES);
      ByteVector result = lanes.selectFrom(ByteVector.fromArray(BYTES, table, 0));
      for (int part = BYTE_LANES; part < CODE_COUNT; part += BYTE_LANES) {
        result =
            result.blend(
                lanes.selectFrom(ByteVector.fromArray(BYTES, table, part)), parts.eq((byte) part));
      }
      result.intoArray(output, i);
    }
  }

  /** Returns a bit for each code of a vector at {@code first} that passes the filter. */
  private long findCandidates(byte[] bits, int first) {
    ByteVector own = ByteVector.fromArray(BYTES, bits, first);
    ByteVector union = own;
    for (int distance = 1; distance < Math.min(Byte.SIZE, length); distance++) {
      union = union.or(ByteVector.fromArray(BYTES, bits, first + distance));
    }
    return union.and(own.or((byte) -2)).compare(VectorOperators.EQ, (byte) -1).toLong();
  }

  private boolean startsMatch(int first, int codeCount) {
    long alignments = LEADING_ALIGNMENTS;
    for (int index = first; index < codeCount && alignments != 0; index++) {
      int code = codes[index] & 0xFF;
      alignments =
          code == SymbolTable.ESCAPE
              ? (alignments & byteAlignments[codes[++index] & 0xFF]) << 1
              : (alignments & symbolAlignments[code]) << symbolLengths[code];
      alignments &= ~LEADING_ALIGNMENTS;
      if (alignments >>> (ORIGIN + length) != 0) {
        return true;
      }
    }
    return false;
  }
}
