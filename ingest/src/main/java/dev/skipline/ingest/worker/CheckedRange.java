package dev.skipline.ingest.worker;

import dev.skipline.core.error.SqlException;
import dev.skipline.core.error.SqlState;
import dev.skipline.formats.SplitBytes;
import dev.skipline.storage.io.LittleEndian;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicLong;
import java.util.zip.CRC32C;

/**
 * A mapped range of a temporary file. The kernel may read a page from the disk again at any time,
 * so each block is copied, and used only if the copy matches its checksum. Thread-safe.
 */
final class CheckedRange implements SplitBytes {
  static final int BLOCK_BYTES = 4096;

  private static final int CACHE_SLOT_COUNT = 64;
  private static final AtomicLong NEXT_BLOCK_KEY = new AtomicLong(1);
  private static final ThreadLocal<BlockCache> CACHES = ThreadLocal.withInitial(BlockCache::new);

  /** One thread's verified copies. An empty slot has the key 0. */
  private static final class BlockCache {
    final long[] keys = new long[CACHE_SLOT_COUNT];
    final byte[][] blocks = new byte[CACHE_SLOT_COUNT][BLOCK_BYTES];
  }

  private final MemorySegment mapping;
  private final int[] checksums;
  private final long firstBlockKey;

  CheckedRange(MemorySegment mapping, int[] checksums) {
    this.mapping = mapping;
    this.checksums = checksums;
    firstBlockKey = NEXT_BLOCK_KEY.getAndAdd(checksums.length);
  }

  long getByteCount() {
    return mapping.byteSize();
  }

  /** Reads a little-endian value. */
  long readLong(long offset) {
    int start = (int) (offset % BLOCK_BYTES);
    return start <= BLOCK_BYTES - Long.BYTES
        ? LittleEndian.getLong(readBlock(offset), start)
        : LittleEndian.getLong(readBytes(offset, Long.BYTES), 0);
  }

  @Override
  public void copyBytes(long offset, byte[] target, int targetOffset, int length) {
    Objects.checkFromIndexSize(offset, length, getByteCount());
    for (int copied = 0; copied < length; ) {
      int start = (int) ((offset + copied) % BLOCK_BYTES);
      int count = Math.min(length - copied, BLOCK_BYTES - start);
      System.arraycopy(readBlock(offset + copied), start, target, targetOffset + copied, count);
      copied += count;
    }
  }

  /** Returns the block that holds {@code offset}, in an array that the next call may reuse. */
  private byte[] readBlock(long offset) {
    int index = (int) (Objects.checkIndex(offset, getByteCount()) / BLOCK_BYTES);
    long key = firstBlockKey + index;
    int slot = (int) (key % CACHE_SLOT_COUNT);
    BlockCache cache = CACHES.get();
    byte[] block = cache.blocks[slot];
    if (cache.keys[slot] != key) {
      cache.keys[slot] = 0;
      long start = (long) index * BLOCK_BYTES;
      int length = (int) Math.min(BLOCK_BYTES, getByteCount() - start);
      MemorySegment.copy(mapping, ValueLayout.JAVA_BYTE, start, block, 0, length);
      CRC32C checksum = new CRC32C();
      checksum.update(block, 0, length);
      if ((int) checksum.getValue() != checksums[index]) {
        throw new SqlException(SqlState.DATA_CORRUPTED, "a temporary file of the write is corrupt");
      }
      cache.keys[slot] = key;
    }
    return block;
  }
}
