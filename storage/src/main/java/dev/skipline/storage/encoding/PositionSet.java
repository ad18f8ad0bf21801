package dev.skipline.storage.encoding;

import dev.skipline.storage.io.ByteCursor;
import dev.skipline.storage.io.ByteSink;
import dev.skipline.storage.io.ChecksummedFile;
import dev.skipline.storage.io.LittleEndian;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.Arrays;

/**
 * A set of fewer than 65,536 indexes with constant-time rank.
 *
 * <p>The data starts with the rank of every 256th index and the total (u16 each). A bitmap follows
 * if at least one index in eight is a member, and otherwise the low byte of each member.
 */
final class PositionSet {
  private static final int GROUP_LENGTH = 256;

  /** Ranks of whole words are faster than a search if one index in this many is looked up. */
  private static final int MAX_INDEXED_SPARSITY = 512;

  private final VerifiedRange data;
  private final int memberCount;
  private final int membersOffset;
  private final boolean isBitmap;
  private final int length;

  /** The bitmap of a list's {@link #convertedPages}; a scan visits a sparse column repeatedly. */
  private long[] convertedWords = LongArrays.EMPTY_ARRAY;

  private long convertedPages;

  PositionSet(ChecksummedFile file, ByteCursor descriptor, int length) {
    this.length = length;
    memberCount = descriptor.readVarInt(length - 1);
    membersOffset = countRanks(length) * Short.BYTES;
    isBitmap = usesBitmap(memberCount, length);
    int memberBytes = isBitmap ? Math.ceilDiv(length, Long.SIZE) * Long.BYTES : memberCount;
    data = new VerifiedRange(file, descriptor.readOffset(), membersOffset + memberBytes);
  }

  /** Writes the ascending {@code positions[0..count)}, which are less than {@code length}. */
  static void writePositions(
      int[] positions, int count, int length, ByteSink descriptor, ByteSink data) {
    descriptor.writeVarLong(count);
    descriptor.writeVarLong(data.getPosition());
    int rank = 0;
    for (int group = 0; group < countRanks(length); group++) {
      int found =
          Arrays.binarySearch(
              positions, rank, Math.min(count, rank + GROUP_LENGTH), group * GROUP_LENGTH);
      rank = found < 0 ? ~found : found;
      data.writeShort(rank);
    }
    if (usesBitmap(count, length)) {
      int start = data.allocate((long) Math.ceilDiv(length, Long.SIZE) * Long.BYTES);
      byte[] bitmap = data.getArray();
      Arrays.fill(bitmap, start, data.size(), (byte) 0);
      // The word under construction stays in a register, which a new word clears without a branch.
      long bits = 0;
      int previousWord = 0;
      for (int i = 0; i < count; i++) {
        int word = positions[i] >>> 6;
        bits = (bits & ((word - previousWord - 1) >> 31)) | (1L << positions[i]);
        LittleEndian.putLong(bitmap, start + word * Long.BYTES, bits);
        previousWord = word;
      }
    } else {
      int start = data.allocate(count);
      byte[] lowBytes = data.getArray();
      for (int i = 0; i < count; i++) {
        lowBytes[start + i] = (byte) positions[i];
      }
    }
  }

  /** Returns the encoded size of {@code count} members among {@code length} indexes. */
  static long estimateBits(long count, int length) {
    return (long) countRanks(length) * Short.SIZE + Math.min(length, count * Byte.SIZE);
  }

  private static int countRanks(int length) {
    return Math.ceilDiv(length, GROUP_LENGTH) + 1;
  }

  private static boolean usesBitmap(int count, int length) {
    return count * Byte.SIZE >= length;
  }

  boolean isDense() {
    return isBitmap;
  }

  int getMemberCount() {
    return memberCount;
  }

  /** Returns the number of members below {@code index}, complemented if it is not a member. */
  int findIndex(int index) {
    int ranks = (int) data.getLong(index / GROUP_LENGTH * Short.BYTES);
    int rank = ranks & 0xFFFF;
    if (isBitmap) {
      int lastWord = index / Long.SIZE;
      for (int word = (index & -GROUP_LENGTH) / Long.SIZE; word < lastWord; word++) {
        rank += Long.bitCount(data.getLong(membersOffset + word * Long.BYTES));
      }
      long bits = data.getLong(membersOffset + lastWord * Long.BYTES);
      rank += Long.bitCount(bits & ~(-1L << index));
      return ((bits >>> index) & 1) != 0 ? rank : ~rank;
    }
    int end = ranks >>> Short.SIZE;
    while (rank < end) {
      int middle = (rank + end) >>> 1;
      int difference = ((int) data.getLong(membersOffset + middle) & 0xFF) - index % GROUP_LENGTH;
      if (difference == 0) {
        return middle;
      } else if (difference < 0) {
        rank = middle + 1;
      } else {
        end = middle;
      }
    }
    return ~rank;
  }

  /**
   * Writes {@link #findIndex} of each of {@code indexes[from..to)}, which do not descend, to {@code
   * buffers.positions}.
   */
  void findIndexes(int[] indexes, int from, int to, ReadBuffers.Level buffers) {
    int[] output = buffers.positions;
    int start = from == to ? 0 : indexes[from] & -GROUP_LENGTH;
    if (from == to || (to - from) * MAX_INDEXED_SPARSITY < indexes[to - 1] - start) {
      for (int i = from; i < to; i++) {
        output[i - from] = findIndex(indexes[i]);
      }
      return;
    }
    int end = indexes[to - 1] + 1;
    copyWords(start, end, buffers);
    long[] words = buffers.positionWords;
    int[] ranks = buffers.targets;
    for (int word = 0, rank = getRank(start), wordCount = Math.ceilDiv(end - start, Long.SIZE);
        word < wordCount;
        word++) {
      ranks[word] = rank;
      rank += Long.bitCount(words[word]);
    }
    for (int i = from; i < to; i++) {
      int index = indexes[i] - start;
      long lowerBits = words[index >>> 6] << ~index;
      // The sign is the bit of the index itself.
      int rank = ranks[index >>> 6] + Long.bitCount(lowerBits << 1);
      output[i - from] = rank ^ ~(int) (lowerBits >> 63);
    }
  }

  /** Loads the ranks and the members of the groups of {@code from} to {@code to} (exclusive). */
  private int loadGroups(int from, int to) {
    int firstGroup = from / GROUP_LENGTH;
    int endGroup = Math.ceilDiv(to, GROUP_LENGTH);
    int origin = data.loadBytes(firstGroup * Short.BYTES, (endGroup + 1) * Short.BYTES);
    int start =
        isBitmap
            ? firstGroup * GROUP_LENGTH / Byte.SIZE
            : getGroupRank(data.getBytes(), origin, firstGroup);
    int end =
        isBitmap
            ? Math.ceilDiv(to, Long.SIZE) * Long.BYTES
            : getGroupRank(data.getBytes(), origin, endGroup);
    return data.loadBytes(membersOffset + start, membersOffset + end);
  }

  /** Returns the number of members below {@code index}, which must be less than the length. */
  int getRank(int index) {
    int group = index / GROUP_LENGTH;
    if (index % GROUP_LENGTH == 0) {
      int origin = data.loadBytes(group * Short.BYTES, (group + 1) * Short.BYTES);
      return getGroupRank(data.getBytes(), origin, group);
    }
    int found = findIndex(index);
    return found < 0 ? ~found : found;
  }

  /**
   * Writes the members from {@code from} to {@code to} (exclusive), less {@code from}, to {@code
   * output} and returns their count. The range is not empty and at most {@link
   * SelectedRange#MAX_ROWS} long.
   */
  int readPositions(int from, int to, int[] output) {
    return isBitmap ? readBitmapPositions(from, to, output) : readListedPositions(from, to, output);
  }

  /**
   * Writes the bitmap of {@code from}, a multiple of 64, to {@code to} into {@code
   * buffers.positionWords}, and returns the number of members.
   */
  int readWords(int from, int to, ReadBuffers.Level buffers) {
    copyWords(from, to, buffers);
    return BitmapKernels.countBits(buffers.positionWords, 0, Math.ceilDiv(to - from, Long.SIZE));
  }

  /** Like {@link #readWords}, without counting. */
  void copyWords(int from, int to, ReadBuffers.Level buffers) {
    long[] words = buffers.positionWords;
    int wordCount = Math.ceilDiv(to - from, Long.SIZE);
    if (isBitmap) {
      int position = loadGroups(from, to) + membersOffset + from / Byte.SIZE;
      BitmapKernels.convertToWords(data.getBytes(), position, wordCount, words);
    } else if (convertedPages == 0 && to - from < SelectedRange.MAX_ROWS) {
      convertListToWords(from & -GROUP_LENGTH, to, words, 0);
      System.arraycopy(words, from % GROUP_LENGTH / Long.SIZE, words, 0, wordCount);
    } else {
      convertPages(from, to);
      System.arraycopy(convertedWords, from / Long.SIZE, words, 0, wordCount);
    }
    words[wordCount - 1] &= -1L >>> -to;
  }

  private void convertPages(int from, int to) {
    long pages = ColumnChunk.getAllPages(to) & (-1L << (from / ColumnChunk.PAGE_ROWS));
    if ((pages & ~convertedPages) == 0) {
      return;
    }
    if (convertedPages == 0) {
      convertedWords = new long[ColumnChunk.countPages(length) * ColumnChunk.PAGE_WORDS];
    }
    int start = from & -ColumnChunk.PAGE_ROWS;
    int end = Math.min(length, ColumnChunk.countPages(to) * ColumnChunk.PAGE_ROWS);
    convertListToWords(start, end, convertedWords, start / Long.SIZE);
    convertedPages |= pages;
  }

  /** Writes the words of whole groups, of which the first starts at {@code from}. */
  private void convertListToWords(int from, int to, long[] words, int firstWord) {
    int firstGroup = from / GROUP_LENGTH;
    int endGroup = Math.ceilDiv(to, GROUP_LENGTH);
    int origin = loadGroups(from, to);
    int members = origin + membersOffset;
    byte[] bytes = data.getBytes();
    boolean[] flags = ReadBuffers.get().flags;
    int batchGroups = SelectedRange.MAX_ROWS / GROUP_LENGTH;
    int next = members + getGroupRank(bytes, origin, firstGroup);
    for (int batch = firstGroup; batch < endGroup; batch += batchGroups) {
      int count = Math.min(batchGroups, endGroup - batch);
      Arrays.fill(flags, 0, count * GROUP_LENGTH, false);
      for (int group = 0; group < count; group++) {
        int endRank = getGroupRank(bytes, origin, batch + group + 1);
        next = setFlags(bytes, next, members + endRank, flags, group * GROUP_LENGTH);
      }
      BitmapKernels.packFlags(
          flags,
          count * GROUP_LENGTH / Long.SIZE,
          words,
          firstWord + (batch - firstGroup) * GROUP_LENGTH / Long.SIZE);
    }
  }

  /**
   * Sets the flag at {@code offset} plus each of {@code lowBytes[from..to)}, and returns {@code
   * to}. A step takes eight members, repeating the first in place of missing ones, so that a sparse
   * group has no unpredictable branch.
   */
  private static int setFlags(byte[] lowBytes, int from, int to, boolean[] flags, int offset) {
    for (int next = from; next < to; next += Math.min(Long.BYTES, to - next)) {
      long members = LittleEndian.getLong(lowBytes, next);
      long present = -1L >>> -(Math.min(Long.BYTES, to - next) * Byte.SIZE);
      members = (members & present) | ((members & 0xFF) * 0x0101010101010101L & ~present);
      for (int shift = 0; shift < Long.SIZE; shift += Byte.SIZE) {
        flags[offset + ((int) (members >>> shift) & 0xFF)] = true;
      }
    }
    return to;
  }

  private int readBitmapPositions(int from, int to, int[] output) {
    int members = loadGroups(from, to) + membersOffset;
    byte[] bytes = data.getBytes();
    int count = 0;
    for (int start = from & -Long.SIZE; start < to; start += Long.SIZE) {
      long bits = LittleEndian.getLong(bytes, members + start / Byte.SIZE);
      bits &= start < from ? -1L << from : -1L;
      bits &= start + Long.SIZE > to ? -1L >>> -to : -1L;
      count = BitmapKernels.appendSetBits(bits, start - from, output, count);
    }
    return count;
  }

  private int readListedPositions(int from, int to, int[] output) {
    int firstRank = getRank(from);
    int origin = loadGroups(from, to);
    byte[] bytes = data.getBytes();
    int count = 0;
    for (int group = from / GROUP_LENGTH; group * GROUP_LENGTH < to; group++) {
      int end = getGroupRank(bytes, origin, group + 1) - firstRank;
      BitmapKernels.widenBytes(
          bytes,
          origin + membersOffset + firstRank + count,
          end - count,
          group * GROUP_LENGTH - from,
          output,
          count);
      count = end;
    }
    while (count > 0 && output[count - 1] >= to - from) {
      count--;
    }
    return count;
  }

  private static int getGroupRank(byte[] bytes, int origin, int group) {
    return (char) LittleEndian.getLong(bytes, origin + group * Short.BYTES);
  }
}
