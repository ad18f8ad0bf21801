package dev.skipline.ingest.worker;

import dev.skipline.core.error.SqlException;
import dev.skipline.core.error.SqlState;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.ByteBuffer;
import java.util.Collection;
import java.util.zip.CRC32C;

/** A byte range of a temporary file, and the CRC32C of what was written there. */
record CheckedRange(long offset, int length, int checksum) {
  private static final int BUFFER_BYTES = 1 << 15;

  static CheckedRange of(long offset, ByteBuffer bytes) {
    CRC32C checksum = new CRC32C();
    checksum.update(bytes.slice());
    return new CheckedRange(offset, bytes.remaining(), (int) checksum.getValue());
  }

  /** Throws DATA_CORRUPTED unless {@code file} still holds what was written to {@code ranges}. */
  static void verifyRanges(MemorySegment file, Collection<CheckedRange> ranges) {
    // CRC32C refuses the buffers of a shared arena, so the bytes are copied.
    byte[] buffer = new byte[BUFFER_BYTES];
    for (CheckedRange range : ranges) {
      CRC32C checksum = new CRC32C();
      for (int position = 0; position < range.length; position += buffer.length) {
        int count = Math.min(buffer.length, range.length - position);
        MemorySegment.copy(file, ValueLayout.JAVA_BYTE, range.offset + position, buffer, 0, count);
        checksum.update(buffer, 0, count);
      }
      if ((int) checksum.getValue() != range.checksum) {
        throw new SqlException(SqlState.DATA_CORRUPTED, "a temporary file of the write is corrupt");
      }
    }
  }
}
