package dev.skipline.worker.store;

import dev.skipline.catalog.files.LocalFile;
import dev.skipline.storage.disk.DiskAccount;
import dev.skipline.storage.io.ChecksummedFile;
import dev.skipline.storage.io.Fingerprints;
import dev.skipline.storage.io.PageCache;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.nio.ByteBuffer;
import java.nio.channels.ClosedChannelException;
import java.nio.channels.FileChannel;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.OpenOption;
import java.nio.file.Path;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.IntConsumer;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/** Compares whole files with their identity. A throttle receives the byte count of each read. */
final class FileVerifier {
  private static final int READ_BYTES = 256 << 10;
  private static final OpenOption DIRECT_IO = loadDirectOption();
  private static final Set<Path> DIRECT_IO_DIRECTORIES = ConcurrentHashMap.newKeySet();

  private interface ChecksumReader {
    int readChecksum() throws IOException;
  }

  private FileVerifier() {}

  /**
   * Returns false if the file is missing, unreadable or has other content.
   *
   * @throws IOException if the process cannot tell, as when it has no free file descriptor
   */
  static boolean isIntact(Path path, LocalFile file, IntConsumer throttle) throws IOException {
    return matchesIdentity(path, file, () -> computeChecksum(path, throttle));
  }

  /**
   * Like {@link #isIntact}, but reads in the turns of {@code account} and not from the page cache,
   * which may hold an intact copy of a damaged block.
   */
  static boolean isIntactOnDisk(
      Path path, LocalFile file, IntConsumer throttle, DiskAccount account) throws IOException {
    return matchesIdentity(
        path,
        file,
        () -> {
          try (FileChannel channel = openUncached(path);
              Arena arena = Arena.ofConfined()) {
            return computeChecksum(channel, allocateAlignedBuffer(arena), throttle, account);
          }
        });
  }

  /** Reads the first block of a file from the disk, not from the page cache. */
  static void readFirstBlock(Path path) throws IOException {
    try (FileChannel channel = openUncached(path);
        Arena arena = Arena.ofConfined()) {
      channel.read(allocateAlignedBuffer(arena));
    }
  }

  private static boolean matchesIdentity(Path path, LocalFile file, ChecksumReader reader)
      throws IOException {
    try {
      return reader.readChecksum() == file.checksum()
          && (file.fingerprint() == file.checksum()
              || Fingerprints.computeFingerprint(path) == file.fingerprint());
    } catch (IOException failure) {
      if (isProcessFailure(path, failure)) {
        throw failure;
      }
      return false;
    }
  }

  /**
   * Returns whether {@code failure} says nothing about the file: an interruption, or a failed open
   * of a file that the calls that need no descriptor find readable. Java does not expose errno.
   */
  static boolean isProcessFailure(Path path, IOException failure) {
    return switch (failure) {
      case ClosedChannelException _ -> true;
      case FileSystemException _, FileNotFoundException _ ->
          Files.isRegularFile(path) && Files.isReadable(path);
      default -> false;
    };
  }

  /** Falls back to buffered reads only in a directory where direct I/O has never worked. */
  static FileChannel openUncached(Path path) throws IOException {
    Path directory = path.resolveSibling("");
    if (DIRECT_IO_DIRECTORIES.contains(directory) || supportsDirectIo(path)) {
      DIRECT_IO_DIRECTORIES.add(directory);
      return FileChannel.open(path, DIRECT_IO);
    }
    ChecksummedFile.evictFile(path);
    return FileChannel.open(path);
  }

  private static boolean supportsDirectIo(Path path) {
    try (FileChannel channel = FileChannel.open(path, DIRECT_IO);
        Arena arena = Arena.ofConfined()) {
      // A read past the end tests the alignment, and cannot fail for a damaged block.
      channel.read(allocateAlignedBuffer(arena), (channel.size() + READ_BYTES) & -READ_BYTES);
      // The kernel reports nothing about a file that was just deleted.
      return !PageCache.isDirectIoUnsupported(path) && Files.exists(path);
    } catch (IOException | UnsupportedOperationException _) {
      return false;
    }
  }

  /** With a heap buffer, JDK 25 leaks its temporary native buffer on every direct read. */
  private static ByteBuffer allocateAlignedBuffer(Arena arena) {
    return arena.allocate(READ_BYTES, READ_BYTES).asByteBuffer();
  }

  /** The JDK exports this option, but naming its class causes a warning that has no suppression. */
  private static OpenOption loadDirectOption() {
    try {
      return (OpenOption)
          Class.forName("com.sun.nio.file.ExtendedOpenOption").getField("DIRECT").get(null);
    } catch (ReflectiveOperationException failure) {
      throw new LinkageError("the JDK has no ExtendedOpenOption.DIRECT", failure);
    }
  }

  static int computeChecksum(Path path, IntConsumer throttle) throws IOException {
    try (FileChannel channel = FileChannel.open(path)) {
      return computeChecksum(
          channel, ByteBuffer.allocate(Math.clamp(channel.size(), 1, READ_BYTES)), throttle, null);
    }
  }

  /** Reads in the turns of {@code account}, or at once if it is null. */
  private static int computeChecksum(
      FileChannel channel, ByteBuffer buffer, IntConsumer throttle, @Nullable DiskAccount account)
      throws IOException {
    CRC32C checksum = new CRC32C();

    // Direct I/O refuses a read at the unaligned end of a file.
    long remaining = channel.size();
    while (remaining > 0) {
      try (var _ =
          account == null ? null : account.acquirePermit(Math.min(remaining, READ_BYTES), 1)) {
        if (channel.read(buffer.clear()) <= 0) {
          break;
        }
      }
      remaining -= buffer.position();
      throttle.accept(buffer.position());
      checksum.update(buffer.flip());
    }
    return (int) checksum.getValue();
  }
}
