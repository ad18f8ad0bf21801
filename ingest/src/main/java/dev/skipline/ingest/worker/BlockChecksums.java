package dev.skipline.ingest.worker;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.util.zip.CRC32C;

/** Computes the checksums of a {@link CheckedRange} while it is written. Not thread-safe. */
final class BlockChecksums {
  private final IntArrayList checksums = new IntArrayList();
  private final CRC32C checksum = new CRC32C();
  private long byteCount;

  void appendBytes(ByteBuffer bytes) {
    for (int position = bytes.position(); position < bytes.limit(); ) {
      int blockOffset = (int) (byteCount % CheckedRange.BLOCK_BYTES);
      if (blockOffset == 0) {
        checksum.reset();
        checksums.add(0);
      }
      int count = Math.min(bytes.limit() - position, CheckedRange.BLOCK_BYTES - blockOffset);
      checksum.update(bytes.slice(position, count));
      checksums.set(checksums.size() - 1, (int) checksum.getValue());
      position += count;
      byteCount += count;
    }
  }

  long getByteCount() {
    return byteCount;
  }

  /** Returns the appended bytes, which {@code file} holds from {@code offset}. */
  CheckedRange openRange(MemorySegment file, long offset) {
    return new CheckedRange(file.asSlice(offset, byteCount), checksums.toIntArray());
  }
}
