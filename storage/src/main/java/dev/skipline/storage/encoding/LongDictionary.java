package dev.skipline.storage.encoding;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Finds the distinct values of a chunk and replaces values by their rank. Reusable. */
final class LongDictionary {
  /** Values from 0 up to this limit are indexed directly instead of hashed. */
  private static final int DIRECT_LIMIT = 1 << 16;

  private static final long HASH_MULTIPLIER = 0x9E3779B97F4A7C15L;

  private final long[] entries;
  private final long[] sortedEntries;
  private final char[] rowEntries;

  /** The index of an entry plus one, or 0 for an empty slot. */
  private final int[] slots;

  private byte[] presence = {};
  private char[] ranks = {};
  private int slotCount;
  private int size;
  private boolean isDirect;

  LongDictionary(int maxRowCount) {
    entries = new long[maxRowCount + 1];
    sortedEntries = new long[maxRowCount];
    rowEntries = new char[maxRowCount];
    slots = new int[countSlots(maxRowCount)];
  }

  private static int countSlots(int rowCount) {
    return 2 * Integer.highestOneBit(2 * rowCount - 1);
  }

  /**
   * Collects the distinct values among {@code values[0..count)}.
   *
   * @param range the greatest value if the least is 0; otherwise negative
   * @return false if {@code limit} was exceeded
   */
  boolean collectValues(long[] values, int count, long range, @Nullable DistinctLimit limit) {

    size = 0;
    isDirect = range >= 0 && range < Math.min(DIRECT_LIMIT, 8 * count);
    if (isDirect) {
      collectDirectly(values, count, (int) range);
      return true;
    }
    slotCount = countSlots(count);
    Arrays.fill(slots, 0, slotCount, 0);

    for (int from = 0; from < count; from += DistinctLimit.CHECK_INTERVAL) {
      int to = Math.min(count, from + DistinctLimit.CHECK_INTERVAL);
      for (int row = from; row < to; row++) {
        rowEntries[row] = (char) findOrAddEntry(values[row]);
      }

      if (limit != null && limit.isExceeded(to, size)) {
        return false;
      }
    }
    return true;
  }

  int size() {
    return size;
  }

  /** Returns an array that starts with the distinct values in ascending order. */
  long[] sortEntries() {
    System.arraycopy(entries, 0, sortedEntries, 0, size);
    if (!isDirect) {
      Arrays.sort(sortedEntries, 0, size);
    }
    return sortedEntries;
  }

  /**
   * Replaces each of the collected {@code values} by its index in {@link #sortEntries}, which it
   * returns.
   */
  long[] replaceByRanks(long[] values, int count) {
    long[] sorted = sortEntries();
    int indexCount = isDirect ? (int) sorted[size - 1] + 1 : size;
    if (ranks.length < indexCount) {
      ranks = new char[2 * indexCount];
    }
    for (int rank = 0; rank < size; rank++) {
      ranks[isDirect ? (int) sorted[rank] : findOrAddEntry(sorted[rank])] = (char) rank;
    }
    for (int row = 0; row < count; row++) {
      values[row] = ranks[isDirect ? (int) values[row] : rowEntries[row]];
    }
    return sorted;
  }

  private void collectDirectly(long[] values, int count, int maximum) {
    if (presence.length <= maximum) {
      presence = new byte[2 * maximum + 1];
    }
    byte[] isPresent = presence;
    Arrays.fill(isPresent, 0, maximum, (byte) 0);
    isPresent[0] = 1;
    isPresent[maximum] = 1;
    if (maximum > 1) {
      for (int row = 0; row < count; row++) {
        isPresent[(int) values[row]] = 1;
      }
    }
    int entryCount = 0;
    for (int value = 0; value <= maximum; value++) {
      entries[entryCount] = value;
      entryCount += isPresent[value];
    }
    size = entryCount;
  }

  private int findOrAddEntry(long value) {
    long product = value * HASH_MULTIPLIER;
    int slot = (int) (((product ^ (product >>> 32)) * HASH_MULTIPLIER) >>> 40);
    while (true) {
      slot &= slotCount - 1;
      int entry = slots[slot] - 1;
      if (entry < 0) {
        entries[size] = value;
        slots[slot] = size + 1;
        return size++;
      }
      if (entries[entry] == value) {
        return entry;
      }
      slot++;
    }
  }
}
