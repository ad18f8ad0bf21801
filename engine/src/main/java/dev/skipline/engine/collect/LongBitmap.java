package dev.skipline.engine.collect;

import dev.skipline.core.memory.MemoryReservation;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.function.ObjIntConsumer;

/** A set of longs as one bit for each value of a range. */
final class LongBitmap implements BoundedLongSet {
  private final MemoryReservation memory;
  private long[] words = LongArrays.EMPTY_ARRAY;
  private long firstWord;

  LongBitmap(MemoryReservation memory) {
    this.memory = memory;
  }

  /** A batch should have several values for each cache line. */
  @Override
  public int getMinBatchSize() {
    return words.length / 4;
  }

  @Override
  public boolean coversWords(long first, long wordCount) {
    return first >= firstWord && first + wordCount <= firstWord + words.length;
  }

  /** The margins make room for the rare extremes, and amortize the copies for ascending values. */
  @Override
  public void growRange(long first, long wordCount) {
    long newFirstWord = first - wordCount / MARGIN_DIVISOR;
    long[] grown =
        memory.growArray(LongArrays.EMPTY_ARRAY, wordCount + wordCount / MARGIN_DIVISOR * 2);
    if (words.length > 0) {
      System.arraycopy(words, 0, grown, (int) (firstWord - newFirstWord), words.length);
    }
    releaseMemory();
    words = grown;
    firstWord = newFirstWord;
  }

  @Override
  public void releaseMemory() {
    memory.addBytes((long) -Long.BYTES * words.length);
  }

  @Override
  public int addValues(long[] values, int from, int to) {
    long[] bits = words;
    long first = firstWord;
    for (int i = from; i < to; i++) {
      long word = (values[i] >> 6) - first;
      if (Long.compareUnsigned(word, bits.length) >= 0) {
        return i;
      }
      bits[(int) word] |= 1L << values[i];
    }
    return to;
  }

  @Override
  public void addSection(ByteRange section) {
    int shift = (int) (LongSection.getLong(section, 0) - firstWord);
    for (int i = 0, wordCount = LongSection.countLongs(section) - 1; i < wordCount; i++) {
      words[shift + i] |= LongSection.getLong(section, i + 1);
    }
  }

  @Override
  public long countValues() {
    return countBits(words);
  }

  static long countBits(long[] words) {
    long count = 0;
    for (long word : words) {
      count += Long.bitCount(word);
    }
    return count;
  }

  @Override
  public void readValues(ObjIntConsumer<long[]> consumer) {
    // The deduplicator's shared block may hold the values that are being added.
    BitLister lister = new BitLister(new long[LongSection.BLOCK_VALUES], consumer);
    for (int word = 0; word < words.length; word++) {
      lister.addWord((firstWord + word) << 6, words[word]);
    }
    lister.flushValues();
  }

  @Override
  public ByteRange serialize() {
    long valueCount = countValues();
    if (valueCount < (long) Long.BYTES * words.length) {
      LongGaps writer = new LongGaps(valueCount, (long) Long.SIZE * words.length);
      readValues(writer::appendValues);
      return writer.buildSection();
    }
    // An unused margin may lie beyond the range of long.
    int start = 0;
    int end = words.length;
    while (words[start] == 0) {
      start++;
    }
    while (words[end - 1] == 0) {
      end--;
    }
    ByteRange section = LongSection.BITMAP.allocate((end - start + 1L) * Long.BYTES);
    LongSection.putLong(section, 0, firstWord + start);
    for (int word = start; word < end; word++) {
      LongSection.putLong(section, word - start + 1, words[word]);
    }
    return section;
  }
}
