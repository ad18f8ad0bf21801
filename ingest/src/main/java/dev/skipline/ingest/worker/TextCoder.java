package dev.skipline.ingest.worker;

import dev.skipline.core.vector.TextVector;
import dev.skipline.engine.vector.Vectors;
import dev.skipline.formats.CodedColumn;
import dev.skipline.formats.ColumnLimit;
import dev.skipline.storage.encoding.TextDictionary;
import dev.skipline.storage.io.BitPacker;
import dev.skipline.storage.io.LittleEndian;
import java.util.stream.IntStream;

/** Assigns the codes of a {@link CodedColumn} to the strings of one column. */
final class TextCoder {
  private static final int MAX_KEY_BYTES = 3 * Long.BYTES;
  private static final int SLOT_WORDS = 4;
  private static final int MAX_SLOT_COUNT = 1 << 12;
  private static final int MIN_REJECTED_ENTRY_COUNT = 1024;

  /** Element {@code 16 + n} selects the first {@code n} bytes of a word. */
  private static final long[] PREFIX_MASKS =
      IntStream.rangeClosed(-16, MAX_KEY_BYTES)
          .mapToLong(length -> BitPacker.getMask(Math.clamp(length, 0, Long.BYTES) * Byte.SIZE))
          .toArray();

  private final TextDictionary dictionary = new TextDictionary();

  /**
   * A direct-mapped cache of short strings, whose lookups have no branch on the length. A slot is
   * three words of text padded with zeros, which text never contains, and the code or 0.
   */
  private long[] slots = new long[64 * SLOT_WORDS];

  private final int maxEntryCount;
  private int valueCount;

  TextCoder(int maxEntryCount) {
    this.maxEntryCount =
        Math.clamp(maxEntryCount, MIN_REJECTED_ENTRY_COUNT, CodedColumn.MAX_ENTRY_COUNT);
  }

  /**
   * Stores the code of each of {@code values}. Returns false if too many are distinct, or they are
   * long.
   */
  boolean assignCodes(TextVector values, long[] codes) {
    for (int index = 0; index < values.size(); index++) {
      codes[index] = findCode(values.bytes(), values.starts()[index], values.ends()[index]);
    }
    valueCount += values.size();
    return dictionary.size()
            <= Math.clamp(valueCount * 3L / 4, MIN_REJECTED_ENTRY_COUNT, maxEntryCount)
        && dictionary.getByteCount() <= (long) dictionary.size() * ColumnLimit.MAX_SHORT_TEXT_BYTES;
  }

  /** Returns the strings in the order of their codes. */
  TextVector getEntries() {
    return dictionary.getEntries(Vectors.createSequence(0, dictionary.size()));
  }

  private long findCode(byte[] bytes, int start, int end) {
    int length = end - start;
    if (length > MAX_KEY_BYTES || start > bytes.length - MAX_KEY_BYTES) {
      return dictionary.findOrAddEntry(bytes, start, end) + 1L;
    }
    long first = LittleEndian.getLong(bytes, start) & PREFIX_MASKS[length + 16];
    long second = LittleEndian.getLong(bytes, start + 8) & PREFIX_MASKS[length + 8];
    long third = LittleEndian.getLong(bytes, start + 16) & PREFIX_MASKS[length];
    long hash =
        (first + Long.rotateLeft(second, 19) + Long.rotateLeft(third, 37)) * 0x9E3779B97F4A7C15L;
    long[] cache = slots;
    int slot = (int) (((hash >>> Integer.SIZE) * cache.length) >>> Integer.SIZE) & -SLOT_WORDS;
    if (((cache[slot] ^ first) | (cache[slot + 1] ^ second) | (cache[slot + 2] ^ third)) != 0
        || cache[slot + 3] == 0) {
      cache[slot] = first;
      cache[slot + 1] = second;
      cache[slot + 2] = third;
      cache[slot + 3] = dictionary.findOrAddEntry(bytes, start, end) + 1L;
      if (cache.length
          < SLOT_WORDS
              * Math.min(Math.min(MAX_SLOT_COUNT, maxEntryCount / 8), 16 * dictionary.size())) {
        slots = new long[4 * cache.length];
      }
    }
    return cache[slot + 3];
  }
}
