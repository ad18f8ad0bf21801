package dev.skipline.engine.collect;

import dev.skipline.storage.io.LittleEndian;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A set of longs within a narrow range. Serialized: the first value, the words, and one more byte,
 * by which its length differs from that of any list of longs.
 *
 * @param firstWord the first value divided by 64
 */
record LongBitmap(long firstWord, long[] words) {
  /** A bitmap that fits the CPU cache is worth keeping even if it is larger than the list. */
  private static final int MAX_SPARSE_WORDS = 1 << 17;

  static boolean isSerializedBitmap(ByteRange longs) {
    return longs.getLength() % Long.BYTES != 0;
  }

  static LongBitmap deserialize(ByteRange range) {
    long[] words = new long[range.getLength() / Long.BYTES - 1];
    Arrays.setAll(
        words,
        word -> LittleEndian.getLong(range.bytes(), range.start() + (word + 1) * Long.BYTES));
    return new LongBitmap(LittleEndian.getLong(range.bytes(), range.start()) >> 6, words);
  }

  /** Returns the shorter of the serialized bitmap and the list of its values. */
  ByteRange serialize() {
    if (countValues() <= words.length + 1) {
      return listValues();
    }
    byte[] bytes = new byte[(words.length + 1) * Long.BYTES + 1];
    ByteBuffer.wrap(bytes)
        .order(ByteOrder.LITTLE_ENDIAN)
        .asLongBuffer()
        .put(firstWord << 6)
        .put(words);
    return new ByteRange(bytes, 0, bytes.length);
  }

  /** Returns the union of bitmaps and lists, not all empty, or null if it is too sparse. */
  static @Nullable LongBitmap findUnion(
      List<LongBitmap> bitmaps, List<ByteRange> lists, long listBytes) {
    long maxWordCount = Math.max(listBytes / Long.BYTES, Math.min(listBytes, MAX_SPARSE_WORDS));
    long first = Long.MAX_VALUE;
    long last = Long.MIN_VALUE;
    for (LongBitmap bitmap : bitmaps) {
      maxWordCount +=
          Math.max(bitmap.words.length, Math.min(bitmap.countValues(), 4L * bitmap.words.length));
      first = Math.min(first, bitmap.firstWord);
      last = Math.max(last, bitmap.firstWord + bitmap.words.length - 1);
    }
    for (ByteRange list : lists) {
      for (int offset = list.start(); offset < list.end(); offset += Long.BYTES) {
        long word = LittleEndian.getLong(list.bytes(), offset) >> 6;
        first = Math.min(first, word);
        last = Math.max(last, word);
        if (last - first >= maxWordCount) {
          return null;
        }
      }
    }
    if (last - first >= maxWordCount) {
      return null;
    }
    LongBitmap union = new LongBitmap(first, new long[(int) (last - first + 1)]);
    bitmaps.forEach(union::addBitmap);
    lists.forEach(union::addList);
    return union;
  }

  /** Adds {@code value} if it is within the range, and returns whether it is. */
  boolean offerValue(long value) {
    long word = (value >> 6) - firstWord;
    if (word < 0 || word >= words.length) {
      return false;
    }
    words[(int) word] |= 1L << value;
    return true;
  }

  private void addList(ByteRange list) {
    for (int offset = list.start(); offset < list.end(); offset += Long.BYTES) {
      offerValue(LittleEndian.getLong(list.bytes(), offset));
    }
  }

  private void addBitmap(LongBitmap other) {
    int shift = (int) (other.firstWord - firstWord);
    for (int word = 0; word < other.words.length; word++) {
      words[shift + word] |= other.words[word];
    }
  }

  int countValues() {
    long count = 0;
    for (long word : words) {
      count += Long.bitCount(word);
    }
    return Math.toIntExact(count);
  }

  ByteRange listValues() {
    byte[] entries = new byte[ValueLists.checkSize((long) countValues() * Long.BYTES)];
    int offset = 0;
    for (int word = 0; word < words.length; word++) {
      for (long bits = words[word]; bits != 0; bits &= bits - 1, offset += Long.BYTES) {
        LittleEndian.putLong(
            entries, offset, ((firstWord + word) << 6) + Long.numberOfTrailingZeros(bits));
      }
    }
    return new ByteRange(entries, 0, offset);
  }
}
