package dev.skipline.engine.group;

import dev.skipline.core.memory.MemoryReservation;
import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.Arrays;

/**
 * A linear-probing table of keys of a fixed number of 64-bit words. The low {@link #ID_BITS} bits
 * of a key's first word are zero; in a slot they hold the key's ID plus one, so a hit reads one
 * cache line.
 */
final class PackedKeyTable {
  static final int ID_BITS = 30;
  private static final long ID_MASK = (1L << ID_BITS) - 1;

  private final int width;
  private final MemoryReservation memory;
  private long[] slots = {};
  private int slotBits;

  /** The keys in ID order. */
  private long[] keys = {};

  private int keyCount;
  private boolean appendsOnly;
  private int[] missingRows = {};

  /** Each row's hash, and then its difference from its first slot. */
  private long[] rowWords = {};

  PackedKeyTable(int width, MemoryReservation memory) {
    this.width = width;
    this.memory = memory;
  }

  void setAppendsOnly(boolean appendsOnly) {
    this.appendsOnly = appendsOnly;
  }

  void clearKeys() {
    if (!appendsOnly) {
      Arrays.fill(slots, 0);
    }
    keyCount = 0;
  }

  int getKeyCount() {
    return keyCount;
  }

  long getKeyWord(int id, int word) {
    return keys[id * width + word];
  }

  /** Writes the IDs of {@code count} consecutive keys to {@code ids} from {@code offset}. */
  void mapKeys(long[] input, int count, boolean insert, int[] ids, int offset) {
    ensureCapacity(keyCount + (insert ? count : 0));
    if (appendsOnly) {
      System.arraycopy(input, 0, keys, keyCount * width, count * width);
      for (int i = 0; i < count; i++) {
        ids[offset + i] = keyCount + i;
      }
      keyCount += count;
      return;
    }
    int missingCount = findInFirstSlots(input, count, ids, offset);
    if (2 * missingCount < count) {
      for (int i = 0; i < missingCount; i++) {
        ids[offset + missingRows[i]] = mapKey(input, missingRows[i] * width, insert);
      }
    } else if (insert && width == 1) {
      addNarrowKeys(input, count, ids, offset);
    } else if (insert && width == 2) {
      addWideKeys(input, count, ids, offset);
    } else {
      for (int i = 0; i < count; i++) {
        ids[offset + i] = mapKey(input, i * width, insert);
      }
    }
  }

  /**
   * Looks up keys in their first slots, and lists the others in {@link #missingRows}. With no
   * branch and no store to the table, the cache misses of the rows overlap.
   */
  private int findInFirstSlots(long[] input, int count, int[] ids, int offset) {
    missingRows = IntArrays.grow(missingRows, count, 0);
    long[] table = slots;
    if (width == 1) {
      for (int i = 0; i < count; i++) {
        long difference = table[(int) (mixWord(0, input[i]) >>> -slotBits)] ^ input[i];
        ids[offset + i] = toId(difference, 0);
      }
    } else if (width > 2) {
      findLongKeys(input, count, ids, offset);
    } else {
      for (int i = 0; i < count; i++) {
        int index = 2 * (int) (mixWord(mixWord(0, input[2 * i]), input[2 * i + 1]) >>> -slotBits);
        ids[offset + i] = toId(table[index] ^ input[2 * i], table[index + 1] ^ input[2 * i + 1]);
      }
    }
    int missing = 0;
    for (int i = 0; i < count; i++) {
      missingRows[missing] = i;
      missing += ids[offset + i] >>> 31;
    }

    return missing;
  }

  /** Works word by word, so that the loops are short enough for many loads to be in flight. */
  private void findLongKeys(long[] input, int count, int[] ids, int offset) {
    rowWords = LongArrays.grow(rowWords, count, 0);
    long[] words = rowWords;
    long[] table = slots;
    int stride = width;
    Arrays.fill(words, 0, count, 0);
    for (int word = 0; word < stride; word++) {
      for (int i = 0; i < count; i++) {
        words[i] = mixWord(words[i], input[i * stride + word]);
      }
    }
    for (int i = 0; i < count; i++) {
      ids[offset + i] = stride * (int) (words[i] >>> -slotBits);
      words[i] = 0;
    }
    for (int word = 1; word < stride; word++) {
      for (int i = 0; i < count; i++) {
        words[i] |= table[ids[offset + i] + word] ^ input[i * stride + word];
      }
    }
    for (int i = 0; i < count; i++) {
      ids[offset + i] = toId(table[ids[offset + i]] ^ input[i * stride], words[i]);
    }
  }

  /**
   * Given the XOR of a slot and a key, returns the slot's ID if it holds the key, and otherwise -1.
   */
  private static int toId(long firstDifference, long secondDifference) {
    long difference = (firstDifference & ~ID_MASK) | secondDifference;
    return (int) ((firstDifference - 1) | ((difference | -difference) >> 63));
  }

  /**
   * Adds keys of one word. Whether a key is new is unpredictable, so both cases run the same stores
   * and only a collision branches.
   */
  private void addNarrowKeys(long[] input, int count, int[] ids, int offset) {
    long[] table = slots;
    long[] keyWords = keys;
    int nextId = keyCount;
    for (int i = 0; i < count; i++) {
      long key = input[i];
      int index = (int) (mixWord(0, key) >>> -slotBits);
      long entry = table[index];
      while (areBothNonzero(entry, (entry & ~ID_MASK) ^ key)) {
        index = (index + 1) & (table.length - 1);
        entry = table[index];
      }
      long newMask = ((entry & ID_MASK) - 1) >> 63;
      entry |= (key + nextId + 1) & newMask;
      table[index] = entry;
      keyWords[nextId] = key;
      nextId -= (int) newMask;
      ids[offset + i] = (int) (entry & ID_MASK) - 1;
    }
    keyCount = nextId;
  }

  /** Like {@link #addNarrowKeys}, for keys of two words. */
  private void addWideKeys(long[] input, int count, int[] ids, int offset) {
    long[] table = slots;
    long[] keyWords = keys;
    int nextId = keyCount;
    for (int i = 0; i < count; i++) {
      long first = input[2 * i];
      long second = input[2 * i + 1];
      int index = 2 * (int) (mixWord(mixWord(0, first), second) >>> -slotBits);
      long entry = table[index];
      while (areBothNonzero(entry, ((entry & ~ID_MASK) ^ first) | (table[index + 1] ^ second))) {
        index = (index + 2) & (table.length - 1);
        entry = table[index];
      }
      long newMask = ((entry & ID_MASK) - 1) >> 63;
      entry |= (first + nextId + 1) & newMask;
      table[index] = entry;
      table[index + 1] = second;
      keyWords[2 * nextId] = first;
      keyWords[2 * nextId + 1] = second;
      nextId -= (int) newMask;
      ids[offset + i] = (int) (entry & ID_MASK) - 1;
    }
    keyCount = nextId;
  }

  private static boolean areBothNonzero(long left, long right) {
    return ((left | -left) & (right | -right)) < 0;
  }

  private int mapKey(long[] input, int start, boolean insert) {
    int index = findFirstIndex(input, start);
    for (; slots[index] != 0; index = findNextIndex(index)) {
      long difference = (slots[index] & ~ID_MASK) ^ input[start];
      for (int word = 1; word < width; word++) {
        difference |= slots[index + word] ^ input[start + word];
      }
      if (difference == 0) {
        return (int) (slots[index] & ID_MASK) - 1;
      }
    }
    if (!insert) {
      return -1;
    }
    copyKey(input, start, keys, keyCount * width);
    copyKey(input, start, slots, index);
    slots[index] |= keyCount + 1L;
    return keyCount++;
  }

  private void copyKey(long[] source, int sourceIndex, long[] target, int targetIndex) {
    target[targetIndex] = source[sourceIndex];
    if (width == 2) {
      target[targetIndex + 1] = source[sourceIndex + 1];
    } else if (width > 2) {
      System.arraycopy(source, sourceIndex, target, targetIndex, width);
    }
  }

  private int findFirstIndex(long[] input, int start) {
    long hash = mixWord(0, input[start]);
    for (int word = 1; word < width; word++) {
      hash = mixWord(hash, input[start + word]);
    }
    return width * (int) (hash >>> -slotBits);
  }

  private int findNextIndex(int index) {
    return index + width == slots.length ? 0 : index + width;
  }

  private static long mixWord(long hash, long word) {
    long product = (hash ^ word) * 0x9E3779B97F4A7C15L;
    return (product ^ (product >>> 32)) * 0xD6E8FEB86659FD93L;
  }

  void ensureCapacity(int capacity) {
    keys = memory.growArray(keys, (long) capacity * width);
    // A table that fits the CPU cache stays sparser, since each collision is a branch miss.
    long minSlots = (capacity < 1 << 13 ? 4L : 2L) * capacity + 1;
    if (appendsOnly || slots.length >= minSlots * width) {
      return;
    }
    slotBits = 64 - Long.numberOfLeadingZeros(minSlots);
    long[] oldSlots = slots;
    slots = memory.growArray(LongArrays.EMPTY_ARRAY, (long) width << slotBits);
    // A slot index is a prefix of the hash, so both tables are traversed sequentially.
    for (int oldIndex = 0; oldIndex < oldSlots.length; oldIndex += width) {
      long id = oldSlots[oldIndex] & ID_MASK;
      if (id != 0) {
        oldSlots[oldIndex] -= id;
        int index = findFirstIndex(oldSlots, oldIndex);
        while (slots[index] != 0) {
          index = findNextIndex(index);
        }
        copyKey(oldSlots, oldIndex, slots, index);
        slots[index] |= id;
      }
    }
    memory.addBytes(-8L * oldSlots.length);
  }
}
