package dev.skipline.storage.segment;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;

/** The hashing of {@link MembershipFilter}, which is part of the file format. */
final class MembershipHash {
  static final int PAGE_PROBE_COUNT = 6;

  /** The probes of one key stay within 512 slots, at most two disk blocks. */
  private static final int WINDOW_BITS = 9;

  private static final Hasher64 TEXT_HASHER = Hashing.komihash5_0();

  private MembershipHash() {}

  /** Returns the key of a string. The key of an integer is its value. */
  static long getTextKey(byte[] bytes, int start, int end) {
    return TEXT_HASHER.hashBytesToLong(bytes, start, end - start);
  }

  /** Hashes {@code key} for filter number {@code filter}, so that filters err independently. */
  static long hashKey(long key, int filter) {
    // The SplitMix64 generator.
    long hash = key + (filter + 1L) * 0x9E3779B97F4A7C15L;
    hash = (hash ^ (hash >>> 30)) * 0xBF58476D1CE4E5B9L;
    hash = (hash ^ (hash >>> 27)) * 0x94D049BB133111EBL;
    return hash ^ (hash >>> 31);
  }

  static int getWordIndex(long hash, int wordCount) {
    return (int) (((hash >>> Integer.SIZE) * wordCount) >>> Integer.SIZE);
  }

  /** Returns the bits that a key sets in its word of the segment filter. */
  static long getBits(long hash) {
    return (1L << hash) | (1L << (hash >>> 6)) | (1L << (hash >>> 12)) | (1L << (hash >>> 18));
  }

  /**
   * Returns the slot of a page filter, which has under 2^18 of them, for probe number {@code
   * probe}.
   */
  static int getSlot(long hash, int probe, int slotCount) {
    int firstSlot = (int) (((hash >>> 46) * slotCount) >>> 18);
    int window = Math.min(1 << WINDOW_BITS, Integer.highestOneBit(slotCount));
    int slot = firstSlot - ((int) ((hash << WINDOW_BITS) >>> (probe * WINDOW_BITS)) & (window - 1));
    return slot + (slotCount & (slot >> 31));
  }
}
