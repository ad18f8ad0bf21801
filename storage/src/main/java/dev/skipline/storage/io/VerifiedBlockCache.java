package dev.skipline.storage.io;

import it.unimi.dsi.fastutil.HashCommon;

/** One thread's copies of recently read blocks, each verified after it was copied. */
final class VerifiedBlockCache {
  /** A power of two. The 512 KiB hold the largest dictionary of numbers. */
  private static final int SLOT_COUNT = 128;

  private static final int BLOCK_NUMBER_BITS = 20;
  private static final ThreadLocal<VerifiedBlockCache> INSTANCES =
      ThreadLocal.withInitial(VerifiedBlockCache::new);

  /** The file's instance number and the block number of each slot; 0 if the slot is empty. */
  private final long[] keys = new long[SLOT_COUNT];

  private final byte[][] blocks = new byte[SLOT_COUNT][];

  private final int[] checksums = new int[SLOT_COUNT];

  /** The thread's reads that only checksums from the file itself have verified. */
  private long unpinnedReadCount;

  private long pinnedReadCount;

  private VerifiedBlockCache() {}

  static VerifiedBlockCache getCurrent() {
    return INSTANCES.get();
  }

  long getUnpinnedReadCount() {
    return unpinnedReadCount;
  }

  long getPinnedReadCount() {
    return pinnedReadCount;
  }

  void recordUnpinnedRead() {
    unpinnedReadCount++;
  }

  /**
   * Like {@link ChecksummedFile#copyBlocks} for one block, into an array that the thread's next
   * call may reuse.
   */
  static byte[] getBlock(ChecksummedFile file, int offset, int readEnd) {
    VerifiedBlockCache cache = INSTANCES.get();
    cache.unpinnedReadCount++;
    return cache.blocks[cache.fillSlot(file, offset, readEnd)];
  }

  /** Like {@link #getBlock}, for a block that must have {@code pinnedChecksum}. */
  static byte[] getPinnedBlock(ChecksummedFile file, int offset, int readEnd, int pinnedChecksum) {
    VerifiedBlockCache cache = INSTANCES.get();
    cache.pinnedReadCount++;
    int slot = cache.fillSlot(file, offset, readEnd);
    if (cache.checksums[slot] != pinnedChecksum) {
      throw file.createError("the block at offset " + offset + " was modified while open");
    }
    return cache.blocks[slot];
  }

  private int fillSlot(ChecksummedFile file, int offset, int readEnd) {
    int block = offset >>> ChecksummedFile.BLOCK_SHIFT;
    long key = file.getInstanceNumber() << BLOCK_NUMBER_BITS | block;
    int slot = (HashCommon.mix((int) (key / SLOT_COUNT)) + block) & (SLOT_COUNT - 1);
    if (keys[slot] != key) {
      checksums[slot] = file.copyBlocks(offset, 1, readEnd, clearSlot(slot), 0);
      keys[slot] = key;
    }
    return slot;
  }

  private byte[] clearSlot(int slot) {
    keys[slot] = 0;
    if (blocks[slot] == null) {
      blocks[slot] = new byte[ChecksummedFile.BLOCK_BYTES];
    }
    return blocks[slot];
  }
}
