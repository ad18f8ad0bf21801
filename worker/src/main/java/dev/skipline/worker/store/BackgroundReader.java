package dev.skipline.worker.store;

import dev.skipline.storage.disk.DiskScheduler;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;

/** Reads files in the disk's share of maintenance, and around the page cache. */
public final class BackgroundReader {
  private BackgroundReader() {}

  /**
   * Reads up to {@code length} bytes; fewer at the end of the file.
   *
   * @param length a power of two of at least the block size, which divides {@code offset}
   */
  public static byte[] readRange(Path path, long offset, int length) throws IOException {
    try (FileChannel channel = FileVerifier.openUncached(path);
        Arena arena = Arena.ofConfined()) {
      int expectedLength = Math.clamp(channel.size() - offset, 0, length);
      ByteBuffer buffer = arena.allocate(length, length).asByteBuffer();
      try (var _ = DiskScheduler.SHARED.getMaintenanceAccount().acquirePermit(expectedLength, 1)) {
        int readCount = 1;
        while (buffer.position() < expectedLength && readCount > 0) {
          readCount = channel.read(buffer, offset + buffer.position());
        }
      }
      byte[] content = new byte[buffer.flip().remaining()];
      buffer.get(content);
      return content;
    }
  }
}
