package dev.skipline.engine.scan;

import dev.skipline.core.memory.MemoryReservation;
import java.util.Arrays;

/**
 * Remembers the groups of one range of an index's keys, each with a <i>tag</i> that identifies its
 * other keys. The slots ascend with the key, so a sorted segment reads them in order. A slot keeps
 * its first group, and any other key is a miss. See journal/keyed-groupings.md.
 */
final class RunGroupCache {
  static final int TAG_BITS = 16;

  private static final int SLOT_COUNT = 1 << 16;
  private static final int GROUP_BITS = 20;

  /** An entry has the bits of a key's offset that its slot does not tell. */
  private static final int MAX_SHIFT = Long.SIZE - TAG_BITS - GROUP_BITS - 1;

  /** The check of {@link #computeCheck} above the group ID plus one; 0 if the slot is free. */
  private final long[] entries;

  private long minKey;
  private int shift;

  RunGroupCache(MemoryReservation memory) {
    entries = memory.growArray(new long[0], SLOT_COUNT);
  }

  /**
   * Empties the cache for keys within the inclusive bounds, which callers must not exceed. Returns
   * false if they are too far apart to be cached.
   */
  boolean beginRange(long newMinKey, long maxKey) {
    minKey = newMinKey;
    shift =
        Math.max(
            0, Long.numberOfLeadingZeros(SLOT_COUNT - 1) - Long.numberOfLeadingZeros(maxKey - minKey));
    if (shift > MAX_SHIFT) {
      return false;
    }
    Arrays.fill(entries, 0);
    return true;
  }

  private int findSlot(long offset, int tag) {
    return ((int) (offset >>> shift) + tag) & (SLOT_COUNT - 1);
  }

  private long computeCheck(long offset, int tag) {
    return ((offset & ((1L << shift) - 1)) << TAG_BITS | tag) << GROUP_BITS;
  }

  /**
   * Writes the group of each run that is cached, and lists the others.
   *
   * @param keys by row; {@code lastRows}, {@code tags} and {@code groups} are by run
   * @return the number of {@code missedRuns}
   */
  int findGroups(
      long[] keys, int[] lastRows, int[] tags, int runCount, int[] groups, int[] missedRuns) {
    long[] table = entries;
    int missCount = 0;
    for (int run = 0; run < runCount; run++) {
      long offset = keys[lastRows[run]] - minKey;
      long group = (table[findSlot(offset, tags[run])] ^ computeCheck(offset, tags[run])) - 1;
      groups[run] = (int) group;
      missedRuns[missCount] = run;
      missCount += (int) ((group | ((1L << GROUP_BITS) - 2 - group)) >>> 63);
    }
    return missCount;
  }

  /** Caches a group unless its slot is taken. */
  void addGroup(long key, int tag, int group) {
    long offset = key - minKey;
    int slot = findSlot(offset, tag);
    long old = entries[slot];
    // Whether a slot is free is unpredictable, so there is no branch.
    long isAdded = ((old - 1) & (group + 1L - (1L << GROUP_BITS))) >> 63;
    entries[slot] = old | (isAdded & (computeCheck(offset, tag) + group + 1));
  }
}
