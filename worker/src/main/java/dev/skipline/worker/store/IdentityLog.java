package dev.skipline.worker.store;

import dev.skipline.catalog.files.LocalFile;
import dev.skipline.storage.io.Corruption;
import dev.skipline.storage.io.DurableFiles;
import dev.skipline.storage.part.FileId;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;

/**
 * Stores the identities of a node's files outside those files. It is not fsynced: a file whose
 * record is lost or damaged is compared with its other replicas instead. Thread-safe.
 *
 * <pre>
 * record   write ID (i64), file index (i32), byte count (i64), checksum, fingerprint (i32 each),
 *          modification time (i64), CRC32C of these; big-endian. A file's last record applies.
 * </pre>
 */
final class IdentityLog {
  private static final int RECORD_BYTES = 40;
  private static final int CHECKED_BYTES = RECORD_BYTES - Integer.BYTES;
  private static final int MAX_OBSOLETE_RECORD_COUNT = 10_000;

  /**
   * A file's identity.
   *
   * @param modificationNanos the modification time at which the content matched the fingerprint, or
   *     0
   */
  record Entry(LocalFile file, long modificationNanos) {}

  private final Path path;

  IdentityLog(Path path) {
    this.path = path;
  }

  synchronized Map<FileId, Entry> readEntries() throws IOException {
    Map<FileId, Entry> entries = new HashMap<>();
    byte[] bytes = Files.exists(path) ? Files.readAllBytes(path) : new byte[0];
    for (int offset = 0; offset + RECORD_BYTES <= bytes.length; offset += RECORD_BYTES) {
      ByteBuffer input = ByteBuffer.wrap(bytes, offset, RECORD_BYTES);
      FileId id = new FileId(input.getLong(), input.getInt());
      Entry entry =
          new Entry(
              new LocalFile(id, input.getLong(), input.getInt(), input.getInt()), input.getLong());
      if (input.getInt() == Corruption.computeChecksum(bytes, offset, CHECKED_BYTES)) {
        entries.put(id, entry);
      }
    }
    return entries;
  }

  synchronized void appendEntry(Entry entry) throws IOException {
    try (RandomAccessFile output = new RandomAccessFile(path.toFile(), "rw")) {
      // Overwrites a partial last record.
      output.seek(output.length() / RECORD_BYTES * RECORD_BYTES);
      output.write(encodeEntry(entry));
    }
  }

  /** Drops the records of files outside {@code storedIds}, a live view, once they are many. */
  synchronized void compactEntries(Set<FileId> storedIds) throws IOException {
    if (path.toFile().length() / RECORD_BYTES > 2L * storedIds.size() + MAX_OBSOLETE_RECORD_COUNT) {
      Map<FileId, Entry> entries = readEntries();
      entries.keySet().retainAll(storedIds);
      ByteBuffer output = ByteBuffer.allocate(entries.size() * RECORD_BYTES);
      entries.values().forEach(entry -> output.put(encodeEntry(entry)));
      DurableFiles.writeFile(path, output.array());
    }
  }

  private static byte[] encodeEntry(Entry entry) {
    LocalFile file = entry.file();
    ByteBuffer output =
        ByteBuffer.allocate(RECORD_BYTES)
            .putLong(file.id().writeId())
            .putInt(file.id().index())
            .putLong(file.byteCount())
            .putInt(file.checksum())
            .putInt(file.fingerprint())
            .putLong(entry.modificationNanos());
    return output.putInt(Corruption.computeChecksum(output.array(), 0, CHECKED_BYTES)).array();
  }
}
