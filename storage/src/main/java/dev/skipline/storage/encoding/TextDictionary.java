package dev.skipline.storage.encoding;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import dev.skipline.core.vector.TextVector;
import dev.skipline.storage.io.ByteSink;
import dev.skipline.storage.io.LittleEndian;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.Arrays;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;

/** Assigns IDs to distinct strings in order of first appearance, over one or more chunks. */
public final class TextDictionary {
  private static final Hasher64 HASHER =
      Hashing.komihash5_0(ThreadLocalRandom.current().nextLong());
  private static final int INITIAL_SLOT_COUNT = 256;
  private static final int RANGE_CACHE_BITS = 12;

  private final ByteSink bytes = new ByteSink();

  /** Entry {@code i} is {@code bytes[offsets[i]..offsets[i + 1])}. */
  private int[] offsets = new int[INITIAL_SLOT_COUNT];

  /** A hash in the high half and an ID plus one in the low half, or 0 for an empty slot. */
  private long[] slots = new long[INITIAL_SLOT_COUNT];

  // A direct-mapped cache from byte ranges of the current vector to IDs. In a vector decoded from a
  // dictionary, equal strings share one range, so most rows need no hashing.
  private final long[] cachedRanges = new long[1 << RANGE_CACHE_BITS];
  private final char[] cachedIds = new char[1 << RANGE_CACHE_BITS];

  /**
   * The ID plus one of each {@link ChunkValues#entryIndexes entry index}, or 0 until it is seen.
   */
  private int[] idsByEntry = {};

  private int size;

  public int size() {
    return size;
  }

  public int getByteCount() {
    return bytes.size();
  }

  public void clear() {
    if (size > 0) {
      size = 0;
      bytes.truncate(0);
      idsByEntry = IntArrays.EMPTY_ARRAY;
      slots = new long[INITIAL_SLOT_COUNT];
    }
  }

  /**
   * Adds the strings of {@code text} and writes the low 16 bits of their IDs to {@code ids}.
   * Returns false if the number of new entries exceeded {@code limit}.
   */
  public boolean addStrings(TextVector text, char[] ids, @Nullable DistinctLimit limit) {
    return addValues(
        new ChunkValues(new ValueRows(text.size(), text.size(), null), text, null, 0), ids, limit);
  }

  /** Does the same, with no limit, for strings of which few are equal. */
  public void addEntries(TextVector text, char[] ids) {
    for (int row = 0; row < text.size(); row++) {
      ids[row] = (char) findOrAddEntry(text.bytes(), text.starts()[row], text.ends()[row]);
    }
  }

  /** Does {@link #addStrings} for the values of {@code chunk}. */
  boolean addValues(ChunkValues chunk, char[] ids, @Nullable DistinctLimit limit) {
    TextVector text = (TextVector) chunk.values();
    int[] entryIndexes = chunk.entryIndexes();
    idsByEntry = IntArrays.ensureCapacity(idsByEntry, chunk.entryCount());
    int count = text.size();
    Arrays.fill(cachedRanges, -1);
    int initialSize = size;
    for (int from = 0; from < count; from += DistinctLimit.CHECK_INTERVAL) {
      int to = Math.min(count, from + DistinctLimit.CHECK_INTERVAL);
      if (entryIndexes == null) {
        addBatch(text, from, to, ids);
      } else {
        addIndexedBatch(text, entryIndexes, from, to, ids);
      }
      if (limit != null && limit.isExceeded(to, size - initialSize)) {
        return false;
      }
    }
    return true;
  }

  /** Returns the entries with the IDs {@code ids}, which are valid until the next change. */
  public TextVector getEntries(int[] ids) {
    int[] starts = new int[ids.length];
    int[] ends = new int[ids.length];
    for (int i = 0; i < ids.length; i++) {
      starts[i] = offsets[ids[i]];
      ends[i] = offsets[ids[i] + 1];
    }
    return new TextVector(ids.length, bytes.getArray(), starts, ends, null);
  }

  /** Returns all entries in arrays of their own, and clears the dictionary. */
  public TextVector takeEntries() {
    TextVector entries =
        new TextVector(
            size,
            bytes.toByteArray(),
            Arrays.copyOf(offsets, size),
            Arrays.copyOfRange(offsets, 1, size + 1),
            null);
    clear();
    return entries;
  }

  /** Returns the IDs below {@code count} in the order of their strings. */
  int[] sortIds(int count) {
    byte[] text = bytes.getArray();
    int commonLength = offsets[1];
    for (int id = 1; id < count && commonLength > 0; id++) {
      int mismatch = Arrays.mismatch(text, 0, commonLength, text, offsets[id], offsets[id + 1]);
      commonLength = mismatch < 0 ? commonLength : mismatch;
    }
    // Sort primitives made of six distinguishing bytes and the ID, then compare only the ties.
    long[] keys = new long[count];
    for (int id = 0; id < count; id++) {
      long prefix =
          Long.reverseBytes(
              LittleEndian.getPrefix(text, offsets[id] + commonLength, offsets[id + 1]));
      keys[id] = ((prefix ^ Long.MIN_VALUE) & ~0xFFFFL) | id;
    }
    Arrays.sort(keys);
    int[] ids = new int[count];
    int tieStart = 0;
    for (int i = 0; i < count; i++) {
      ids[i] = (int) keys[i] & 0xFFFF;
      if (i + 1 == count || (keys[i] ^ keys[i + 1]) >>> Short.SIZE != 0) {
        IntArrays.quickSort(ids, tieStart, i + 1, this::compareEntries);
        tieStart = i + 1;
      }
    }
    return ids;
  }

  private int compareEntries(int left, int right) {
    byte[] text = bytes.getArray();
    return Arrays.compareUnsigned(
        text, offsets[left], offsets[left + 1], text, offsets[right], offsets[right + 1]);
  }

  private void addIndexedBatch(TextVector text, int[] entryIndexes, int from, int to, char[] ids) {
    for (int row = copyKnownIds(entryIndexes, from, to, ids);
        row < to;
        row = copyKnownIds(entryIndexes, row, to, ids)) {
      idsByEntry[entryIndexes[row]] =
          findOrAddEntry(text.bytes(), text.starts()[row], text.ends()[row]) + 1;
    }
  }

  /** Resolves rows until the first whose entry has no ID, which it returns. */
  private int copyKnownIds(int[] entryIndexes, int from, int to, char[] ids) {
    int[] knownIds = idsByEntry;
    int row = from;
    for (; row < to && knownIds[entryIndexes[row]] != 0; row++) {
      ids[row] = (char) (knownIds[entryIndexes[row]] - 1);
    }
    return row;
  }

  private void addBatch(TextVector text, int from, int to, char[] ids) {
    int[] starts = text.starts();
    int[] ends = text.ends();
    for (int row = copyCachedIds(starts, ends, from, to, ids);
        row < to;
        row = copyCachedIds(starts, ends, row + 1, to, ids)) {
      int slot = getCacheSlot(starts[row]);
      cachedRanges[slot] = getRange(starts[row], ends[row]);
      cachedIds[slot] = (char) findOrAddEntry(text.bytes(), starts[row], ends[row]);
      ids[row] = cachedIds[slot];
    }
  }

  /**
   * Resolves rows until the first cache miss, which it returns. A loop without calls keeps its
   * state in registers.
   */
  private int copyCachedIds(int[] starts, int[] ends, int from, int to, char[] ids) {
    int row = from;
    for (; row < to; row++) {
      int slot = getCacheSlot(starts[row]);
      if (cachedRanges[slot] != getRange(starts[row], ends[row])) {
        break;
      }
      ids[row] = cachedIds[slot];
    }
    return row;
  }

  private static int getCacheSlot(int start) {
    return (start * 0x9E3779B1) >>> (Integer.SIZE - RANGE_CACHE_BITS);
  }

  private static long getRange(int start, int end) {
    return ((long) start << Integer.SIZE) | end;
  }

  /** Returns the ID of {@code text[start..end)}. */
  public int findOrAddEntry(byte[] text, int start, int end) {
    int hash = (int) HASHER.hashBytesToLong(text, start, end - start);
    int slot = hash & (slots.length - 1);
    for (; slots[slot] != 0; slot = (slot + 1) & (slots.length - 1)) {
      int id = (int) slots[slot] - 1;
      if ((int) (slots[slot] >>> Integer.SIZE) == hash
          && Arrays.equals(bytes.getArray(), offsets[id], offsets[id + 1], text, start, end)) {
        return id;
      }
    }
    bytes.writeBytes(text, start, end - start);
    size++;
    offsets = IntArrays.grow(offsets, size + 1);
    offsets[size] = bytes.size();
    slots[slot] = ((long) hash << Integer.SIZE) | size;
    if (3 * size > slots.length) {
      growSlots();
    }
    return size - 1;
  }

  private void growSlots() {
    long[] previous = slots;
    slots = new long[4 * previous.length];
    for (long entry : previous) {
      if (entry != 0) {
        int slot = (int) (entry >>> Integer.SIZE) & (slots.length - 1);
        while (slots[slot] != 0) {
          slot = (slot + 1) & (slots.length - 1);
        }
        slots[slot] = entry;
      }
    }
  }
}
