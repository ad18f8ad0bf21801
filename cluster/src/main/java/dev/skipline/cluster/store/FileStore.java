package dev.skipline.cluster.store;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import com.google.common.util.concurrent.Striped;
import dev.skipline.core.error.SqlException;
import dev.skipline.core.error.SqlState;
import dev.skipline.storage.part.FileId;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.OpenOption;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.locks.Lock;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import java.util.zip.CRC32C;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The immutable files of one storage node. A file is visible only once it is complete and durable.
 * A damaged file stays readable until it is replaced or deleted: readers verify block checksums,
 * and its other blocks may be the last copy. Thread-safe.
 */
public final class FileStore {
  private static final Logger LOGGER = LoggerFactory.getLogger(FileStore.class);

  /** Free space that new files must leave, for logs and metadata. */
  private static final long RESERVED_BYTES = 16 << 20;

  private static final int READ_BYTES = 256 << 10;
  private static final OpenOption DIRECT_IO = loadDirectOption();

  private final Path fileDirectory;
  private final Path temporaryDirectory;
  private final Map<FileId, LocalFile> files = new ConcurrentHashMap<>();
  private final Set<FileId> damagedFiles = ConcurrentHashMap.newKeySet();
  private final Striped<Lock> fileLocks = Striped.lock(256);
  private final List<Consumer<FileId>> changeListeners = new CopyOnWriteArrayList<>();

  public FileStore(Path dataDirectory) throws IOException {
    fileDirectory = dataDirectory.resolve("files");
    temporaryDirectory = dataDirectory.resolve("temporary");
    DurableFiles.createDirectories(fileDirectory);
    DurableFiles.createDirectories(temporaryDirectory);
    MoreFiles.deleteDirectoryContents(temporaryDirectory, RecursiveDeleteOption.ALLOW_INSECURE);
    // A listed file counts as a replica, even if the process died right after its rename.
    DurableFiles.syncPath(fileDirectory);
    for (Path path : MoreFiles.listFiles(fileDirectory)) {
      LocalFile file = LocalFile.fromPath(path);
      if (file != null) {
        files.put(file.id(), file);
      }
    }
  }

  /** Returns a directory on the same file system, which is emptied when the node starts. */
  public Path getTemporaryDirectory() {
    return temporaryDirectory;
  }

  public long getUsableBytes() {
    return Math.max(0, fileDirectory.toFile().getUsableSpace() - RESERVED_BYTES);
  }

  public long getStoredBytes() {
    return files.values().stream().mapToLong(LocalFile::byteCount).sum();
  }

  /** Throws DISK_FULL unless {@code byteCount} more bytes fit. */
  public void checkSpace(long byteCount) {
    long usableBytes = getUsableBytes();
    if (byteCount > usableBytes) {
      throw SqlException.of(
          SqlState.DISK_FULL,
          "storage disk is full: %d bytes required, %d usable",
          byteCount,
          usableBytes);
    }
  }

  /** Calls {@code listener} after a file has been published, replaced or deleted. */
  public void addChangeListener(Consumer<FileId> listener) {
    changeListeners.add(listener);
  }

  /** Moves {@code source}, a file in the temporary directory, into the store durably. */
  public void publishFile(Path source, LocalFile file) throws IOException {
    Lock lock = fileLocks.get(file.id());
    lock.lock();
    try {
      LocalFile existing = files.get(file.id());
      checkState(
          existing == null || existing.checksum() == file.checksum(),
          "file %s already exists with other content",
          file.id());
      DurableFiles.moveFile(source, getPath(file));
      files.put(file.id(), file);
      damagedFiles.remove(file.id());
    } finally {
      lock.unlock();
    }
    changeListeners.forEach(listener -> listener.accept(file.id()));
  }

  /** Deletes a file if it exists. The caller must hold a committed tombstone for it. */
  public void deleteFile(FileId id) throws IOException {
    Lock lock = fileLocks.get(id);
    lock.lock();
    try {
      LocalFile file = files.get(id);
      if (file != null) {
        Files.deleteIfExists(getPath(file));
      }
      files.remove(id);
      damagedFiles.remove(id);
    } finally {
      lock.unlock();
    }
    changeListeners.forEach(listener -> listener.accept(id));
  }

  /** Returns all files, damaged ones included. */
  public List<LocalFile> listFiles() {
    return List.copyOf(files.values());
  }

  /** Returns the files found corrupt, truncated or missing since the node started. */
  public Set<FileId> listDamagedFiles() {
    return Set.copyOf(damagedFiles);
  }

  /** Returns a file's entry, or throws UNDEFINED_FILE. */
  public LocalFile getFile(FileId id) {
    LocalFile file = files.get(id);
    if (file == null) {
      throw SqlException.of(SqlState.UNDEFINED_FILE, "file %s is not on this node", id);
    }
    return file;
  }

  public Path getPath(LocalFile file) {
    return fileDirectory.resolve(file.getFileName());
  }

  /**
   * Compares a file with its checksum and records it as damaged on a mismatch or read error.
   *
   * @param throttle receives the byte count of each read
   */
  public void verifyFile(FileId id, IntConsumer throttle) {
    LocalFile file = files.get(id);
    if (file == null || damagedFiles.contains(id) || isIntact(file, throttle)) {
      return;
    }
    // The unlocked read may have raced with a replacement or deletion.
    Lock lock = fileLocks.get(id);
    lock.lock();
    try {
      if (files.containsKey(id) && !isIntact(file, _ -> {})) {
        LOGGER.warn("File {} is corrupt, truncated or missing", getPath(file));
        damagedFiles.add(id);
      }
    } finally {
      lock.unlock();
    }
  }

  /**
   * Returns whether a file matches its checksum when read with direct I/O, which evicts nothing
   * from the page cache. Also returns false if the file system has no direct I/O.
   */
  boolean isIntactOnDisk(LocalFile file, IntConsumer throttle) {
    try (FileChannel channel = FileChannel.open(getPath(file), DIRECT_IO);
        Arena arena = Arena.ofConfined()) {
      // With a heap buffer, JDK 25 leaks its temporary native buffer on every direct read.
      ByteBuffer buffer = arena.allocate(READ_BYTES, READ_BYTES).asByteBuffer();
      return computeChecksum(channel, buffer, throttle) == file.checksum();
    } catch (IOException | UnsupportedOperationException _) {
      return false;
    }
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

  private boolean isIntact(LocalFile file, IntConsumer throttle) {
    try {
      return computeChecksum(getPath(file), throttle) == file.checksum();
    } catch (IOException _) {
      return false;
    }
  }

  static int computeChecksum(Path path, IntConsumer throttle) throws IOException {
    try (FileChannel channel = FileChannel.open(path)) {
      return computeChecksum(
          channel, ByteBuffer.allocate(Math.clamp(channel.size(), 1, READ_BYTES)), throttle);
    }
  }

  private static int computeChecksum(FileChannel channel, ByteBuffer buffer, IntConsumer throttle)
      throws IOException {
    CRC32C checksum = new CRC32C();

    // Direct I/O refuses a read at the unaligned end of a file.
    long remaining = channel.size();
    while (remaining > 0 && channel.read(buffer.clear()) > 0) {
      remaining -= buffer.position();
      throttle.accept(buffer.position());
      checksum.update(buffer.flip());
    }
    return (int) checksum.getValue();
  }
}
