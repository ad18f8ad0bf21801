package dev.skipline.engine.collect;

import dev.skipline.engine.vector.Vectors;
import dev.skipline.storage.io.LittleEndian;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.ByteOrder;

/**
 * Serialized {@link WordCodec} rows of one format, which may repeat. From protocol 6, a set of
 * strings may have such sections among its {@link TextEntries}. Rollups never store them.
 *
 * <pre>
 * 255, which also starts a long entry                                  1 byte
 * 2^63 + isPartitioned * 2^40 + format * 2^32 + the bytes of the rows  8 bytes
 * the rows
 * </pre>
 *
 * @param isPartitioned whether the rows ascend by partition, which is the top 9 bits of a row's
 *     first word
 */
record WordSection(int format, boolean isPartitioned, ByteRange rows) {
  static final int PARTITION_BITS = LongRun.PARTITION_BITS;

  static final int HEADER_BYTES = 1 + Long.BYTES;

  private static final long PARTITIONED_FLAG = 1L << 40;
  private static final ValueLayout.OfLong WORD =
      ValueLayout.JAVA_LONG_UNALIGNED.withOrder(ByteOrder.LITTLE_ENDIAN);

  /** Whether a section starts at {@code offset}, instead of an entry. */
  static boolean isSection(byte[] bytes, int offset) {
    return bytes[offset] == -1 && LittleEndian.getLong(bytes, offset + 1) < 0;
  }

  static WordSection readSection(byte[] bytes, int offset) {
    long header = LittleEndian.getLong(bytes, offset + 1);
    int start = offset + HEADER_BYTES;
    return new WordSection(
        (int) (header >>> Integer.SIZE) & (WordCodec.FORMAT_COUNT - 1),
        (header & PARTITIONED_FLAG) != 0,
        new ByteRange(bytes, start, start + (int) header));
  }

  /** Returns the rows in {@code words[0..wordCount)} in their order. */
  static WordSection writeRows(int format, long[] words, int wordCount) {
    byte[] bytes = new byte[ByteRange.checkSize((long) wordCount * Long.BYTES)];
    MemorySegment.copy(words, 0, MemorySegment.ofArray(bytes), WORD, 0, wordCount);
    return new WordSection(format, false, new ByteRange(bytes, 0, bytes.length));
  }

  /** Returns the rows in {@code words[0..wordCount)} by partition. */
  static WordSection partitionRows(int format, long[] words, int wordCount) {
    int width = WordCodec.getWidth(format);
    byte[] bytes = new byte[ByteRange.checkSize((long) wordCount * Long.BYTES)];
    int[] offsets = new int[LongRun.PARTITION_COUNT];
    for (int index = 0; index < wordCount; index += width) {
      offsets[selectPartition(words[index])] += width * Long.BYTES;
    }
    Vectors.convertCountsToOffsets(offsets);
    for (int index = 0; index < wordCount; index += width) {
      int partition = selectPartition(words[index]);
      int offset = offsets[partition];
      offsets[partition] = offset + width * Long.BYTES;
      // The first and the last word are the whole of most rows.
      LittleEndian.putLong(bytes, offset, words[index]);
      LittleEndian.putLong(bytes, offset + (width - 1) * Long.BYTES, words[index + width - 1]);
      for (int word = 1; word < width - 1; word++) {
        LittleEndian.putLong(bytes, offset + word * Long.BYTES, words[index + word]);
      }
    }
    return new WordSection(format, true, new ByteRange(bytes, 0, bytes.length));
  }

  static int selectPartition(long firstWord) {
    return (int) (firstWord >>> -PARTITION_BITS);
  }

  ByteRange writeHeader() {
    byte[] bytes = new byte[HEADER_BYTES];
    writeHeader(format, isPartitioned, rows.getLength(), bytes, 0);
    return new ByteRange(bytes, 0, HEADER_BYTES);
  }

  static void writeHeader(
      int format, boolean isPartitioned, int rowBytes, byte[] target, int offset) {
    target[offset] = -1;
    LittleEndian.putLong(
        target,
        offset + 1,
        Long.MIN_VALUE
            | (isPartitioned ? PARTITIONED_FLAG : 0)
            | ((long) format << Integer.SIZE)
            | rowBytes);
  }

  int getWordCount() {
    return rows.getLength() / Long.BYTES;
  }

  /** Returns the partition of the row that starts at word {@code index}. */
  int getPartition(int index) {
    return selectPartition(getWord(index));
  }

  long getWord(int index) {
    return LittleEndian.getLong(rows.bytes(), rows.start() + index * Long.BYTES);
  }

  /**
   * Returns the index of the first word of the rows from {@code partition} on, which is at least
   * {@code from}. The section must be partitioned.
   */
  int findPartition(int partition, int from, int width) {
    int index = from;
    int wordCount = getWordCount();
    // A stride of several rows touches each cache line once, which prefetches it for a copy.
    for (int stride = 8 * width;
        index + stride < wordCount && getPartition(index + stride) < partition; ) {
      index += stride;
    }
    while (index < wordCount && getPartition(index) < partition) {
      index += width;
    }
    return index;
  }

  /** Returns the words {@code [from, to)} as a section that shares the bytes of this one. */
  WordSection sliceWords(int from, int to) {
    return new WordSection(
        format,
        isPartitioned,
        new ByteRange(
            rows.bytes(), rows.start() + from * Long.BYTES, rows.start() + to * Long.BYTES));
  }

  /** Copies the words {@code [from, to)} to {@code target} from {@code targetIndex}. */
  void copyWords(int from, int to, long[] target, int targetIndex) {
    MemorySegment.copy(
        MemorySegment.ofArray(rows.bytes()),
        WORD,
        rows.start() + (long) from * Long.BYTES,
        target,
        targetIndex,
        to - from);
  }
}
