package dev.skipline.worker.store;

import dev.skipline.catalog.files.FileProtocol;
import dev.skipline.storage.disk.DiskScheduler;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.lang.foreign.Arena;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;

/** Reads files in the disk's share of maintenance, and if possible around the page cache. */
public final class BackgroundReader {
  private BackgroundReader() {}

  /**
   * Reads up to {@code length} bytes; fewer at the end of the file.
   *
   * @param length a power of two of at least the block size, which divides {@code offset}
   */
  public static byte[] readRange(Path path, long offset, int length) throws IOException {
    byte[] content = new byte[Math.clamp(Files.size(path) - offset, 0, length)];
    try (var _ = DiskScheduler.SHARED.getMaintenanceAccount().acquirePermit(content.length, 1)) {
      if (readDirect(path, offset, length, content)) {
        return content;
      }
      try (RandomAccessFile input = new RandomAccessFile(path.toFile(), "r")) {
        return FileProtocol.readRange(input, offset, length);
      }
    }
  }

  private static boolean readDirect(Path path, long offset, int length, byte[] content) {
    try (FileChannel channel = FileChannel.open(path, FileVerifier.DIRECT_IO);
        Arena arena = Arena.ofConfined()) {
      ByteBuffer buffer = arena.allocate(length, length).asByteBuffer();
      if (channel.read(buffer, offset) != content.length) {
        return false;
      }
      buffer.flip().get(content);
      return true;
    } catch (IOException | UnsupportedOperationException _) {
      return false;
    }
  }
}
