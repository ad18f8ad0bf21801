package dev.skipline.engine.group;

import static com.google.common.base.Preconditions.checkState;

import dev.skipline.core.memory.MemoryReservation;
import dev.skipline.engine.vector.Vectors;
import dev.skipline.storage.encoding.Species;
import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.Arrays;
import jdk.incubator.vector.LongVector;
import jdk.incubator.vector.VectorOperators;
import jdk.incubator.vector.VectorSpecies;
import org.jspecify.annotations.Nullable;

/**
 * A linear-probing table of keys of a fixed number of 64-bit words, given as one array per word.
 * The low bits of a key's first word are zero; in a slot they hold the key's ID plus one. A slot
 * holds a key of up to two words, so a hit reads one cache line, and only the hash of a longer key.
 */
final class PackedKeyTable {
  /** The most keys of one call. */
  static final int BLOCK_ROWS = 256;

  /** The slot words that stay in the L2 cache. */
  private static final int MAX_CACHED_WORDS = 1 << 17;

  /** Smaller tables are in the L1 cache. */
  private static final int MIN_PREFETCHED_WORDS = 1 << 13;

  /** A table for fewer key words is at most a quarter full, and any other at most half. */
  private static final int MAX_SPARSE_KEY_WORDS = 1 << 12;

  /**
   * An insertion compares a <i>window</i> of consecutive words at once, so that neither a collision
   * nor a new key is a branch miss. A wider one would read more cache lines.
   */
  private static final VectorSpecies<Long> WINDOW =
      Species.LONG_LANES >= 4 ? LongVector.SPECIES_256 : LongVector.SPECIES_128;

  private static final int WINDOW_WORDS = WINDOW.length();

  /** All bits are set in the second word of each two-word slot. */
  private static final long[] SECOND_WORDS = {0, -1, 0, -1};

  /** With an {@link #order}, the keys that share its field start in 2^this consecutive slots. */
  private static final int SPREAD_BITS = 5;

  private static final int[] ALL_ROWS = Vectors.createSequence(0, BLOCK_ROWS);

  private final int width;
  private final int slotWidth;
  private final long idMask;
  private final MemoryReservation memory;
  private long[] slots = {};
  private int slotBits;

  /** The keys in ID order. */
  private final long[][] keys;

  private int keyCount;
  private boolean appendsOnly;

  /** Whether so many keys of the last call were new that a separate lookup would not pay. */
  private boolean hadManyNewKeys = true;

  /** Null if slots follow a hash of all words. */
  private @Nullable KeyOrder order;

  /** The rows less the slots that insertions have read beyond their windows, under this order. */
  private long probeBalance;

  private int[] missingRows = {};

  /** The index in {@link #slots} at which the search for each row starts. */
  private int[] firstIndexes = {};

  private long[] hashes = {};

  /** Each row's difference from the key in its first slot. */
  private long[] differences = {};

  /** Keeps the compiler from removing the loads of {@link #prefetchWindows}. */
  long prefetchedBits;

  PackedKeyTable(int width, int idBitCount, MemoryReservation memory) {
    this.width = width;
    slotWidth = width == 2 ? 2 : 1;
    this.memory = memory;
    idMask = (1L << idBitCount) - 1;
    keys = new long[width][];
    Arrays.fill(keys, LongArrays.EMPTY_ARRAY);
  }

  void setAppendsOnly(boolean appendsOnly) {
    this.appendsOnly = appendsOnly;
  }

  /**
   * Makes the slots of an empty table follow {@code newOrder}, until that causes long searches. It
   * does not apply to keys of over two words.
   */
  void setOrder(KeyOrder newOrder) {
    checkState(keyCount == 0, "the table has %s keys", keyCount);
    order = width <= 2 ? newOrder : null;
    probeBalance = BLOCK_ROWS;
  }

  void clearKeys() {
    if (!appendsOnly && keyCount > 0) {
      Arrays.fill(slots, 0);
    }
    keyCount = 0;
    hadManyNewKeys = true;
  }

  int getKeyCount() {
    return keyCount;
  }

  /** Whether the bits of an ID suffice for {@code count} more keys. */
  boolean hasIdsFor(int count) {
    return (long) keyCount + count <= idMask;
  }

  /** Returns each word of the keys, by ID. */
  long[][] getKeys() {
    return keys;
  }

  /** Writes the IDs of the first {@code count} keys to {@code ids} from {@code offset}. */
  void mapKeys(long[][] input, int count, boolean insert, int[] ids, int offset) {
    ensureCapacity(keyCount + (insert ? count : 0));
    if (appendsOnly) {
      for (int word = 0; word < width; word++) {
        System.arraycopy(input[word], 0, keys[word], keyCount, count);
      }
      for (int i = 0; i < count; i++) {
        ids[offset + i] = keyCount + i;
      }
      keyCount += count;
      return;
    }
    findFirstIndexes(input, count);
    boolean skipsLookup =
        insert && hadManyNewKeys && (width <= 2 || slots.length <= MAX_CACHED_WORDS);
    if (skipsLookup && slots.length >= MIN_PREFETCHED_WORDS) {
      prefetchWindows(count);
    }
    int remainingCount = skipsLookup ? count : findInFirstSlots(input, count, ids, offset);
    int[] rows = skipsLookup ? ALL_ROWS : missingRows;
    int oldKeyCount = keyCount;
    if (insert && width == 1) {
      addNarrowKeys(input[0], rows, remainingCount, ids, offset);
    } else if (insert && width == 2) {
      addWideKeys(input[0], input[1], rows, remainingCount, ids, offset);
    } else {
      for (int i = 0; i < remainingCount; i++) {
        ids[offset + rows[i]] = mapKey(input, rows[i], insert);
      }
    }
    hadManyNewKeys = 2 * (keyCount - oldKeyCount) > count;
    probeBalance += count;
    if (order != null && probeBalance < 0) {
      order = null;
      moveSlots(slotBits);
    }
  }

  private void findFirstIndexes(long[][] input, int count) {
    hashes = LongArrays.grow(hashes, count, 0);
    differences = LongArrays.grow(differences, count, 0);
    firstIndexes = IntArrays.grow(firstIndexes, count, 0);
    missingRows = IntArrays.grow(missingRows, count, 0);
    Arrays.fill(hashes, 0, count, 0);
    for (int word = 0; word < width; word++) {
      mixWords(input[word], count, hashes);
    }
    if (order != null) {
      applyOrder(order, input[order.word()], count, slotBits, hashes);
    }
    convertToIndexes(hashes, count, Long.SIZE - slotBits, slotWidth, firstIndexes);
  }

  private static void mixWords(long[] words, int count, long[] hashes) {
    for (int i = 0; i < count; i++) {
      hashes[i] = mixWord(hashes[i], words[i]);
    }
  }

  private static void applyOrder(
      KeyOrder order, long[] words, int count, int slotBits, long[] hashes) {
    for (int i = 0; i < count; i++) {
      hashes[i] = applyOrder(order, words[i], slotBits, hashes[i]);
    }
  }

  private static long applyOrder(KeyOrder order, long word, int slotBits, long hash) {
    return order.hashWord(word) + (hash >>> Math.max(0, slotBits - SPREAD_BITS));
  }

  private static void convertToIndexes(
      long[] hashes, int count, int shift, int stride, int[] indexes) {
    for (int i = 0; i < count; i++) {
      indexes[i] = stride * (int) (hashes[i] >>> shift);
    }
  }

  /** Loads the first window of each row, in a loop whose cache misses overlap. */
  private void prefetchWindows(int count) {
    long[] table = slots;
    int[] indexes = firstIndexes;
    int lastOffset = slotWidth * WINDOW_WORDS - 1;
    long bits = 0;
    for (int i = 0; i < count; i++) {
      bits |=
          table[indexes[i] & (table.length - 1)]
              | table[(indexes[i] + lastOffset) & (table.length - 1)];
    }
    prefetchedBits = bits;
  }

  /**
   * Looks up keys in their first slots, and lists the others in {@link #missingRows}. With no
   * branch and no store to the table, the cache misses of the rows overlap.
   */
  private int findInFirstSlots(long[][] input, int count, int[] ids, int offset) {
    if (width == 1) {
      return findNarrowKeys(input[0], count, ids, offset);
    }
    if (width == 2) {
      findWideKeys(input[0], input[1], count, ids, offset);
    } else {
      findLongKeys(input, count, ids, offset);
    }
    int[] rows = missingRows;
    int missingCount = 0;
    for (int i = 0; i < count; i++) {
      rows[missingCount] = i;
      missingCount += ids[offset + i] >>> 31;
    }
    return missingCount;
  }

  /** Returns the ID in a slot, given its XOR with a key, or -1 if it does not hold the key. */
  private int toId(long firstDifference, long otherDifferences) {
    long difference = (firstDifference & ~idMask) | otherDifferences;
    return (int) ((firstDifference - 1) | ((difference | -difference) >> 63));
  }

  private void findWideKeys(long[] first, long[] second, int count, int[] ids, int offset) {
    long[] table = slots;
    int[] indexes = firstIndexes;
    for (int i = 0; i < count; i++) {
      ids[offset + i] = toId(table[indexes[i]] ^ first[i], table[indexes[i] + 1] ^ second[i]);
    }
  }

  /** Works word by word, so that the loops are short enough for many loads to be in flight. */
  private void findLongKeys(long[][] input, int count, int[] ids, int offset) {
    long[] table = slots;
    long[] rowDifferences = differences;
    for (int i = 0; i < count; i++) {
      ids[offset + i] = toId(table[firstIndexes[i]] ^ (hashes[i] & ~idMask), 0);
      rowDifferences[i] = 0;
    }
    for (int word = 0; word < width && keyCount > 0; word++) {
      long[] keyWords = keys[word];
      long[] words = input[word];
      for (int i = 0; i < count; i++) {
        rowDifferences[i] |= keyWords[Math.max(0, ids[offset + i])] ^ words[i];
      }
    }
    for (int i = 0; i < count; i++) {
      ids[offset + i] |= (int) ((rowDifferences[i] | -rowDifferences[i]) >> 63);
    }
  }

  private int findNarrowKeys(long[] input, int count, int[] ids, int offset) {
    long[] table = slots;
    int[] indexes = firstIndexes;
    int[] rows = missingRows;
    long mask = idMask;
    int missingCount = 0;
    if (table.length > MAX_CACHED_WORDS) {
      // A short loop keeps more cache misses in flight.
      for (int i = 0; i < count; i++) {
        differences[i] = table[indexes[i] & (table.length - 1)];
      }
    }
    for (int i = 0; i < count; i++) {
      long id = (table[indexes[i] & (table.length - 1)] ^ input[i]) - 1;
      ids[offset + i] = (int) id;
      rows[missingCount] = i;
      missingCount += (int) ((id | (mask - 1 - id)) >>> 63);
    }
    return missingCount;
  }

  private void addNarrowKeys(long[] input, int[] rows, int count, int[] ids, int offset) {
    long[] table = slots;
    long[] keyWords = keys[0];
    int[] indexes = firstIndexes;
    long mask = idMask;
    int nextId = keyCount;
    long probeCount = 0;
    for (int i = 0; i < count; i++) {
      int row = rows[i];
      long key = input[row];
      int index = indexes[row];
      if (index <= table.length - WINDOW_WORDS) {
        LongVector window = LongVector.fromArray(WINDOW, table, index);
        long stops = window.and(~mask).eq(key).or(window.eq(0)).toLong();
        index += Long.numberOfTrailingZeros(stops | 1 << WINDOW_WORDS);
      }
      long entry = table[index & (table.length - 1)];
      while (!isMatchOrEmpty(entry & mask, (entry & ~mask) ^ key)) {
        entry = table[++index & (table.length - 1)];
        probeCount++;
      }
      long newMask = ((entry & mask) - 1) >> 63;
      entry |= (key + nextId + 1) & newMask;
      table[index & (table.length - 1)] = entry;
      keyWords[nextId] = key;
      nextId -= (int) newMask;
      ids[offset + row] = (int) (entry & mask) - 1;
    }
    keyCount = nextId;
    probeBalance -= probeCount;
  }

  /** Whether {@code idBits} or {@code keyDifference} is 0, with one branch. */
  private static boolean isMatchOrEmpty(long idBits, long keyDifference) {
    return (keyDifference & (-idBits >> 63)) == 0;
  }

  private void addWideKeys(
      long[] firstWords, long[] secondWords, int[] rows, int count, int[] ids, int offset) {
    long[] table = slots;
    long[] firstKeyWords = keys[0];
    long[] secondKeyWords = keys[1];
    int[] indexes = firstIndexes;
    long mask = idMask;
    int nextId = keyCount;
    long probeCount = 0;
    LongVector secondLanes = LongVector.fromArray(WINDOW, SECOND_WORDS, 0);
    LongVector keyBits = secondLanes.or(~mask);
    for (int i = 0; i < count; i++) {
      int row = rows[i];
      long first = firstWords[row];
      long second = secondWords[row];
      int index = indexes[row];
      if (index <= table.length - 2 * WINDOW_WORDS) {
        LongVector key = secondLanes.and(first ^ second).lanewise(VectorOperators.XOR, first);
        LongVector low = LongVector.fromArray(WINDOW, table, index);
        LongVector high = LongVector.fromArray(WINDOW, table, index + WINDOW_WORDS);
        long equal =
            low.and(keyBits).eq(key).toLong() | high.and(keyBits).eq(key).toLong() << WINDOW_WORDS;
        long empty = low.eq(0).toLong() | high.eq(0).toLong() << WINDOW_WORDS;
        long stops = ((equal & equal >>> 1) | empty) & 0x55;
        index += Long.numberOfTrailingZeros(stops | 1 << (2 * WINDOW_WORDS));
      }
      index &= table.length - 1;
      long entry = table[index];
      while (!isMatchOrEmpty(
          entry & mask, ((entry & ~mask) ^ first) | (table[index + 1] ^ second))) {
        index = (index + 2) & (table.length - 1);
        entry = table[index];
        probeCount++;
      }
      long newMask = ((entry & mask) - 1) >> 63;
      entry |= (first + nextId + 1) & newMask;
      table[index] = entry;
      table[index + 1] = second;
      firstKeyWords[nextId] = first;
      secondKeyWords[nextId] = second;
      nextId -= (int) newMask;
      ids[offset + row] = (int) (entry & mask) - 1;
    }
    keyCount = nextId;
    probeBalance -= probeCount;
  }

  private int mapKey(long[][] input, int row, boolean insert) {
    long firstWord = width > 2 ? hashes[row] & ~idMask : input[0][row];
    int index = firstIndexes[row];
    for (; slots[index] != 0; index = findNextIndex(index)) {
      int id = toId(slots[index] ^ firstWord, 0);
      if (id >= 0 && hasKey(id, input, row)) {
        return id;
      }
    }
    if (!insert) {
      return -1;
    }
    // Keys of up to two words are added by their own loops.
    for (int word = 0; word < width; word++) {
      keys[word][keyCount] = input[word][row];
    }
    slots[index] = firstWord + keyCount + 1;
    return keyCount++;
  }

  private boolean hasKey(int id, long[][] input, int row) {
    for (int word = 0; word < width && width > 1; word++) {
      if (keys[word][id] != input[word][row]) {
        return false;
      }
    }
    return true;
  }

  private int findNextIndex(int index) {
    return (index + slotWidth) & (slots.length - 1);
  }

  private static long mixWord(long hash, long word) {
    long product = (hash ^ word) * 0x9E3779B97F4A7C15L;
    return (product ^ (product >>> 32)) * 0xD6E8FEB86659FD93L;
  }

  void ensureCapacity(int capacity) {
    for (int word = 0; word < width && keys[word].length < capacity; word++) {
      keys[word] = memory.growArray(keys[word], capacity);
    }
    long minSlots = (capacity < MAX_SPARSE_KEY_WORDS / slotWidth ? 4L : 2L) * capacity + 1;
    if (appendsOnly || slots.length >= minSlots * slotWidth) {
      return;
    }
    moveSlots(Long.SIZE - Long.numberOfLeadingZeros(minSlots));
  }

  private void moveSlots(int newSlotBits) {
    long[] oldSlots = slots;
    slots = memory.growArray(LongArrays.EMPTY_ARRAY, (long) slotWidth << newSlotBits);
    slotBits = newSlotBits;
    // A slot index is a prefix of the hash, so both tables are traversed sequentially.
    for (int oldIndex = 0; oldIndex < oldSlots.length; oldIndex += slotWidth) {
      if (oldSlots[oldIndex] != 0) {
        moveSlot(oldSlots, oldIndex);
      }
    }
    memory.addBytes((long) -Long.BYTES * oldSlots.length);
  }

  private void moveSlot(long[] oldSlots, int oldIndex) {
    long firstWord = oldSlots[oldIndex] & ~idMask;
    long hash = width > 2 ? firstWord : mixWord(0, firstWord);
    hash = width == 2 ? mixWord(hash, oldSlots[oldIndex + 1]) : hash;
    if (order != null) {
      hash =
          applyOrder(order, order.word() == 0 ? firstWord : oldSlots[oldIndex + 1], slotBits, hash);
    }
    int index = slotWidth * (int) (hash >>> -slotBits);
    while (slots[index] != 0) {
      index = findNextIndex(index);
    }
    slots[index] = oldSlots[oldIndex];
    slots[index + slotWidth - 1] = oldSlots[oldIndex + slotWidth - 1];
  }

  /** Frees the slots. Only {@link #getKeys} and {@link #releaseKeys} may be called afterwards. */
  void releaseSlots() {
    memory.addBytes((long) -Long.BYTES * slots.length);
    slots = LongArrays.EMPTY_ARRAY;
  }

  void releaseKeys() {
    for (long[] words : keys) {
      memory.addBytes((long) -Long.BYTES * words.length);
    }
  }
}
