package dev.skipline.engine.group;

import dev.skipline.core.memory.MemoryReservation;
import dev.skipline.core.vector.TextVector;
import dev.skipline.core.vector.Vector;
import dev.skipline.engine.vector.TextDictionary;
import dev.skipline.engine.vector.TextHashes;
import dev.skipline.engine.vector.Vectors;
import java.util.Arrays;

/** Interns strings in one byte array, indexed by a linear-probing table. */
final class TextInterner implements ValueInterner {
  private static final int BLOCK_ROWS = 128;
  private static final int MAX_CACHED_VALUES = 1 << 12;

  private final MemoryReservation memory;

  /** The high 32 bits of the hash, then the ID plus one; 0 when empty. */
  private long[] slots = new long[16];

  private long[] hashes = {};
  private final int[] prefetchBuffer = new int[BLOCK_ROWS];
  private byte[] bytes = {};

  /** Has one more element than there are values, so that a lookup need not read {@link #ends}. */
  private int[] starts = {0};

  private int[] ends = {};
  private boolean[] nulls = {};
  private int byteCount;
  private int valueCount;
  private int nullId = -1;
  private boolean appendsOnly;

  TextInterner(MemoryReservation memory) {
    this.memory = memory;
  }

  void setAppendsOnly(boolean appendsOnly) {
    this.appendsOnly = appendsOnly;
  }

  @Override
  public void clearValues() {
    if (!appendsOnly) {
      Arrays.fill(slots, 0);
    }
    Arrays.fill(nulls, false);
    // Selections of the values share the old bytes.
    bytes = new byte[bytes.length];
    byteCount = 0;
    valueCount = 0;
    nullId = -1;
  }

  @Override
  public void mapValues(Vector values, int rowCount, boolean insert, int[] ids) {
    TextVector text = (TextVector) values;
    if (appendsOnly) {
      for (int row = 0; row < rowCount; row++) {
        ids[row] =
            text.isNull(row)
                ? mapNull(true)
                : appendValue(text.bytes(), text.starts()[row], text.getLength(row));
      }
      return;
    }
    TextDictionary dictionary = TextDictionary.find(text, rowCount);
    if (dictionary == null) {
      mapRows(text, rowCount, insert, ids);
      return;
    }
    int[] idsByCode = new int[dictionary.values().size()];
    mapRows(dictionary.values(), idsByCode.length, insert, idsByCode);
    int[] codes = dictionary.codes();
    for (int row = 0; row < rowCount; row++) {
      ids[row] = idsByCode[codes[row]];
    }
  }

  private void mapRows(TextVector text, int rowCount, boolean insert, int[] ids) {
    hashes = memory.growArray(hashes, rowCount);
    TextHashes.hashTexts(text, rowCount, hashes);
    for (int from = 0; from < rowCount; from += BLOCK_ROWS) {
      int to = Math.min(rowCount, from + BLOCK_ROWS);
      boolean exceedsCache = valueCount > MAX_CACHED_VALUES;
      if (exceedsCache) {
        prefetchSlots(from, to, ids);
      }
      findHashes(from, to, ids);
      if (exceedsCache) {
        prefetchValues(from, to, ids);
      }
      verifyValues(text, from, to, ids);
      for (int row = from; row < to; row++) {
        if (text.isNull(row)) {
          ids[row] = mapNull(insert);
        } else if (ids[row] < 0) {
          ids[row] = mapText(text, row, insert);
        }
      }
    }
  }

  /** Short loops keep many more cache misses in flight. The values that these store are unused. */
  private void prefetchSlots(int from, int to, int[] scratch) {
    for (int row = from; row < to; row++) {
      scratch[row] = (int) slots[(int) (hashes[row] >>> 32) & (slots.length - 1)];
    }
  }

  private void prefetchValues(int from, int to, int[] ids) {
    int[] offsets = prefetchBuffer;
    for (int row = from; row < to; row++) {
      offsets[row - from] = starts[ids[row] + 1];
    }
    for (int i = 0; i < to - from; i++) {
      offsets[i] = bytes[Math.max(0, offsets[i] - 1)] + bytes[Math.max(0, offsets[i] - 24)];
    }
  }

  /** Writes the ID in the first two slots of each row that has its hash, or else -1. */
  private void findHashes(int from, int to, int[] ids) {
    long[] table = slots;
    for (int row = from; row < to; row++) {
      long hash = hashes[row];
      int slot = (int) (hash >>> 32);
      ids[row] =
          Math.max(
                  matchHash(table[slot & (table.length - 1)], hash),
                  matchHash(table[(slot + 1) & (table.length - 1)], hash))
              - 1;
    }
  }

  private static int matchHash(long entry, long hash) {
    return (int) (entry & ((((entry ^ hash) >>> 32) - 1) >> 63));
  }

  /** Replaces by -1 each ID whose value differs from its row. */
  private void verifyValues(TextVector text, int from, int to, int[] ids) {
    byte[] rowBytes = text.bytes();
    int[] rowStarts = text.starts();
    int[] rowEnds = text.ends();
    for (int row = from; row < to; row++) {
      int id = ids[row];
      if (id >= 0 && !hasValue(id, rowBytes, rowStarts[row], rowEnds[row] - rowStarts[row])) {
        ids[row] = -1;
      }
    }
  }

  private boolean hasValue(int id, byte[] source, int start, int length) {
    return starts[id + 1] - starts[id] == length
        && Vectors.areBytesEqual(bytes, starts[id], source, start, length);
  }

  private int mapNull(boolean insert) {
    if (nullId < 0 && insert) {
      nullId = appendValue(bytes, 0, 0);
    }
    return nullId;
  }

  private int mapText(TextVector text, int row, boolean insert) {
    long hash = hashes[row] & (-1L << 32);
    int start = text.starts()[row];
    int end = text.ends()[row];
    int mask = slots.length - 1;
    int slot = (int) (hash >>> 32) & mask;
    for (; slots[slot] != 0; slot = (slot + 1) & mask) {
      int id = (int) slots[slot] - 1;
      if ((slots[slot] ^ hash) >>> 32 == 0 && hasValue(id, text.bytes(), start, end - start)) {
        return id;
      }
    }
    if (!insert) {
      return -1;
    }
    int id = appendValue(text.bytes(), start, end - start);
    slots[slot] = hash | (id + 1L);
    if (2 * valueCount > slots.length) {
      growSlots((slots.length < 1 << 14 ? 4L : 2L) * slots.length);
    }
    return id;
  }

  private int appendValue(byte[] source, int start, int length) {
    if (valueCount + 1 == starts.length || length > bytes.length - byteCount) {
      bytes = memory.growArray(bytes, (long) byteCount + length);
      starts = memory.growArray(starts, valueCount + 2L);
      ends = memory.growArray(ends, starts.length);
    }
    Vectors.copyText(source, start, bytes, byteCount, length);
    byteCount += length;
    starts[valueCount + 1] = byteCount;
    ends[valueCount] = byteCount;
    return valueCount++;
  }

  private void growSlots(long slotCount) {
    long[] grown = memory.growArray(new long[0], slotCount);
    int mask = grown.length - 1;
    for (long entry : slots) {
      if (entry != 0) {
        int slot = (int) (entry >>> 32) & mask;
        while (grown[slot] != 0) {
          slot = (slot + 1) & mask;
        }
        grown[slot] = entry;
      }
    }
    memory.addBytes(-8L * slots.length);
    slots = grown;
  }

  int getByteCount() {
    return byteCount;
  }

  @Override
  public int getValueCount() {
    return valueCount;
  }

  @Override
  public Vector getValues() {
    if (nullId >= 0) {
      nulls = memory.growArray(nulls, valueCount);
      nulls[nullId] = true;
    }
    return new TextVector(valueCount, bytes, starts, ends, nullId >= 0 ? nulls : null);
  }
}
