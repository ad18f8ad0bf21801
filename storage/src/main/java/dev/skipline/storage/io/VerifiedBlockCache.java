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

  private VerifiedBlockCache() {}

  /**
   * Like {@link ChecksummedFile#copyBlock}, into an array that the thread's next call may reuse.
   */
  static byte[] getBlock(ChecksummedFile file, int offset, int readEnd) {
    int block = offset >>> ChecksummedFile.BLOCK_SHIFT;
    VerifiedBlockCache cache = INSTANCES.get();
    long key = file.getInstanceNumber() << BLOCK_NUMBER_BITS | block;
    int slot = (HashCommon.mix((int) (key / SLOT_COUNT)) + block) & (SLOT_COUNT - 1);
    if (cache.keys[slot] != key) {
      file.copyBlock(offset, readEnd, cache.clearSlot(slot), 0);
      cache.keys[slot] = key;
    }
    return cache.blocks[slot];
  }

  private byte[] clearSlot(int slot) {
    keys[slot] = 0;
    if (blocks[slot] == null) {
      blocks[slot] = new byte[ChecksummedFile.BLOCK_BYTES];
    }
    return blocks[slot];
  }
}
