package dev.skipline.worker.store;

import static com.google.common.base.Preconditions.checkState;
import static java.time.temporal.ChronoField.NANO_OF_SECOND;

import com.google.common.collect.Iterables;
import com.google.common.io.MoreFiles;
import com.google.common.util.concurrent.Striped;
import dev.skipline.catalog.files.LocalFile;
import dev.skipline.core.error.SqlException;
import dev.skipline.core.error.SqlState;
import dev.skipline.storage.disk.DiskAccount;
import dev.skipline.storage.disk.DiskScheduler;
import dev.skipline.storage.io.Corruption;
import dev.skipline.storage.io.DurableFiles;
import dev.skipline.storage.io.Fingerprints;
import dev.skipline.storage.io.WrittenFiles;
import dev.skipline.storage.part.FileId;
import dev.skipline.storage.segment.Segment;
import dev.skipline.worker.store.IdentityLog.Entry;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.Lock;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The immutable files of one storage node. A file is visible only once it is complete and durable.
 * A damaged file stays readable until it is replaced or deleted: readers verify block checksums,
 * and its other blocks may be the last copy. Thread-safe.
 */
public final class FileStore {
  private static final Logger LOGGER = LoggerFactory.getLogger(FileStore.class);

  private final Drive drive;
  private final IdentityLog identities;
  private final Map<FileId, Entry> files = new ConcurrentHashMap<>();
  private final Set<FileId> unconfirmedFiles = ConcurrentHashMap.newKeySet();

  /** The unconfirmed files that readers must not use. */
  private final Set<FileId> blockedFiles = ConcurrentHashMap.newKeySet();

  private final Set<FileId> damagedFiles = ConcurrentHashMap.newKeySet();

  /** The copies that were deleted while the drive took no writes. */
  private final Set<LocalFile> deferredDeletions = ConcurrentHashMap.newKeySet();

  private final Striped<Lock> fileLocks = Striped.lock(256);
  private final List<Consumer<FileId>> changeListeners = new CopyOnWriteArrayList<>();
  private volatile @Nullable Integer nodeId;

  public FileStore(Path dataDirectory) throws IOException {
    identities = new IdentityLog(dataDirectory.resolve("file-identities"));
    drive =
        new Drive(
            dataDirectory.toAbsolutePath().normalize(),
            new Drive.Listener() {
              @Override
              public void addFiles() throws IOException {
                addDriveFiles();
              }

              @Override
              public void removeFiles() {
                removeDriveFiles();
              }

              @Override
              public void completeDeletions() {
                deleteDeferredCopies();
              }

              @Override
              public void readAnyFile() throws IOException {
                Entry entry = Iterables.getFirst(files.values(), null);
                if (entry != null) {
                  FileVerifier.readFirstBlock(getPath(entry.file()));
                }
              }
            });
    drive.openDrive();
  }

  public Drive getDrive() {
    return drive;
  }

  private void addDriveFiles() throws IOException {
    Map<FileId, Entry> recordedEntries = identities.readEntries();
    for (Path path : MoreFiles.listFiles(drive.fileDirectory)) {
      LocalFile file = LocalFile.fromPath(path);
      if (file == null) {
        continue;
      }
      Lock lock = fileLocks.get(file.id());
      lock.lock();
      try {
        if (files.containsKey(file.id())) {
          continue;
        }
        Entry entry = recordedEntries.get(file.id());
        if (entry == null || entry.file().checksum() != file.checksum()) {
          entry = computeEntry(path, file);
          unconfirmedFiles.add(file.id());
          blockedFiles.add(file.id());
        }
        files.put(file.id(), entry);
      } finally {
        lock.unlock();
      }
    }
  }

  private void removeDriveFiles() {
    for (FileId id : files.keySet()) {
      Lock lock = fileLocks.get(id);
      lock.lock();
      try {
        forgetFile(id);
      } finally {
        lock.unlock();
      }
      notifyListeners(id);
    }
  }

  /** The caller must hold the file's lock. */
  private void forgetFile(FileId id) {
    unconfirmedFiles.remove(id);
    files.remove(id);
    blockedFiles.remove(id);
    damagedFiles.remove(id);
  }

  /** Derives the identity of a file without a record, such as one that an earlier release wrote. */
  private Entry computeEntry(Path path, LocalFile file) throws IOException {
    try {
      int fingerprint = Fingerprints.computeFingerprint(path);
      if (fingerprint == file.checksum()) {
        return new Entry(file, 0);
      }
      if (FileVerifier.computeChecksum(path, _ -> {}) == file.checksum()) {
        return new Entry(file.withFingerprint(fingerprint), stampFile(path));
      }
    } catch (IOException failure) {
      if (FileVerifier.isProcessFailure(path, failure)) {
        throw failure;
      }
    }
    LOGGER.warn("File {} is corrupt or truncated", path);
    damagedFiles.add(file.id());
    return new Entry(file, 0);
  }

  /** Sets the node whose replicas these are; null while it is unknown or refused. */
  public void setNodeId(@Nullable Integer nodeId) {
    this.nodeId = nodeId;
  }

  public boolean belongsToNode(int expectedNodeId) {
    return Objects.equals(nodeId, expectedNodeId);
  }

  /** Refuses a request for another node, whose address this one may have taken over. */
  public void checkNodeId(int expectedNodeId) {
    if (!belongsToNode(expectedNodeId)) {
      throw SqlException.of(
          SqlState.CLUSTER_UNAVAILABLE,
          "the process at this address is not storage node %d",
          expectedNodeId);
    }
  }

  /** Returns a directory for files that may be published. It is emptied when the node starts. */
  public Path getTemporaryDirectory() {
    return drive.temporaryDirectory;
  }

  public long getUsableBytes() {
    return drive.getUsableBytes();
  }

  /** Throws DISK_FULL unless {@code byteCount} more bytes fit. */
  public void checkSpace(long byteCount) {
    long usableBytes = getUsableBytes();
    if (byteCount > usableBytes) {
      throw SqlException.of(
          SqlState.DISK_FULL,
          "storage disk is full: %d bytes required, %d usable%s",
          byteCount,
          usableBytes,
          drive.acceptsWrites() ? "" : "; the drive has failed or is read-only");
    }
  }

  /** Calls {@code listener} after a file has been published, replaced or deleted. */
  public void addChangeListener(Consumer<FileId> listener) {
    changeListeners.add(listener);
  }

  /** Moves {@code source}, a file in a temporary directory, into the store durably. */
  public void publishFile(Path source, LocalFile file) throws IOException {
    Path target = getPath(file);
    WrittenFiles.writeBackInTurns(source, 0, file.byteCount(), DiskScheduler.SHARED);
    Lock lock = fileLocks.get(file.id());
    lock.lock();
    try (var _ = drive.getWriteGate().acquirePermit()) {
      if (!drive.acceptsWrites()) {
        throw new IOException("the drive of " + target + " takes no new files");
      }
      Entry existing = files.get(file.id());
      boolean hasOtherName = existing != null && existing.file().checksum() != file.checksum();
      checkState(
          !hasOtherName || damagedFiles.contains(file.id()),
          "file %s already exists with other content",
          file.id());
      if (hasOtherName) {
        deleteCopy(getFile(file.id()));
      }
      long modificationNanos = stampFile(source);
      try {
        DurableFiles.moveFile(source, target);
      } catch (IOException failure) {
        // The sync after the rename may have failed, and nothing collects an unlisted file.
        if ((existing == null || hasOtherName) && !Files.exists(source)) {
          Files.deleteIfExists(target);
        }
        throw failure;
      }
      putEntry(new Entry(file, modificationNanos));
      damagedFiles.remove(file.id());
      if (drive.hasFailed()) {
        // The drive's files may have been removed before this one was added.
        forgetFile(file.id());
        throw new IOException("the drive of " + target + " has failed");
      }
    } finally {
      lock.unlock();
    }
    notifyListeners(file.id());
    WrittenFiles.putOnProbation(target, file.byteCount(), DiskScheduler.SHARED.getProbationQueue());
  }

  /** Deletes a file if it exists. The caller must hold a committed tombstone for it. */
  public void deleteFile(FileId id) throws IOException {
    Lock lock = fileLocks.get(id);
    lock.lock();
    try {
      Entry entry = files.get(id);
      if (entry != null) {
        deleteCopy(entry.file());
      }
      forgetFile(id);
    } finally {
      lock.unlock();
    }
    notifyListeners(id);
  }

  private void deleteCopy(LocalFile file) throws IOException {
    if (drive.acceptsWrites()) {
      try (var _ = drive.getWriteGate().acquirePermit()) {
        Files.deleteIfExists(getPath(file));
      }
    } else {
      deferredDeletions.add(file);
    }
  }

  /** Skips a copy that is listed again, since it may have become a replica. */
  private void deleteDeferredCopies() {
    for (LocalFile file : List.copyOf(deferredDeletions)) {
      Lock lock = fileLocks.get(file.id());
      lock.lock();
      try {
        Entry listed = files.get(file.id());
        if (listed == null || listed.file().checksum() != file.checksum()) {
          Files.deleteIfExists(getPath(file));
        }
        deferredDeletions.remove(file);
      } catch (IOException failure) {
        LOGGER.debug("Cannot delete file {}", getPath(file), failure);
      } finally {
        lock.unlock();
      }
    }
  }

  /** Returns the files that must be copied elsewhere because the drive takes no writes. */
  public List<FileId> listReadOnlyFiles() {
    return drive.acceptsWrites() ? List.of() : List.copyOf(files.keySet());
  }

  /** Returns all files, damaged ones included. */
  public List<LocalFile> listFiles() {
    return files.values().stream().map(Entry::file).toList();
  }

  /** Returns the files in the directory, those whose deletion is deferred included. */
  public List<FileId> listDirectory() throws IOException {
    // A crash must not bring back a file that was reported as deleted.
    DurableFiles.syncPath(drive.fileDirectory);
    List<FileId> ids = new ArrayList<>();
    for (Path path : MoreFiles.listFiles(drive.fileDirectory)) {
      try {
        LocalFile file = LocalFile.fromPath(path);
        if (file != null) {
          ids.add(file.id());
        }
      } catch (NoSuchFileException _) {
        // The file was deleted after the listing.
      }
    }
    return ids;
  }

  /** Returns the files that were corrupt, truncated or missing when last verified. */
  public Set<FileId> listDamagedFiles() {
    return Set.copyOf(damagedFiles);
  }

  public boolean containsFile(FileId id) {
    return files.containsKey(id);
  }

  public boolean isDamaged(FileId id) {
    return damagedFiles.contains(id);
  }

  /** Returns a file's identity, or throws UNDEFINED_FILE. */
  public LocalFile getFile(FileId id) {
    return getEntry(id).file();
  }

  private Entry getEntry(FileId id) {
    Entry entry = files.get(id);
    if (entry == null) {
      throw SqlException.of(SqlState.UNDEFINED_FILE, "file %s is not on this node", id);
    }
    return entry;
  }

  public Path getPath(LocalFile file) {
    return drive.fileDirectory.resolve(file.getFileName());
  }

  /**
   * Returns the path of a file whose fingerprint is the recorded one. Call it after opening the
   * file. The reader must still verify the checksums of the blocks that it uses.
   */
  public Path checkIdentity(FileId id) throws IOException {
    if (blockedFiles.contains(id)) {
      throw SqlException.of(
          SqlState.IO_ERROR, "the other replicas of file %s have not confirmed this copy", id);
    }
    return checkFingerprint(getEntry(id));
  }

  /**
   * Returns the identity of a file that is on the disk and not known to be damaged, or null. Throws
   * if the process cannot tell, since a caller may discard a file that no node reports.
   */
  @Nullable LocalFile findUndamagedFile(FileId id) {
    Entry entry = files.get(id);
    if (entry == null || damagedFiles.contains(id)) {
      return null;
    }
    try {
      checkFingerprint(entry);
      return entry.file();
    } catch (IOException failure) {
      if (FileVerifier.isProcessFailure(getPath(entry.file()), failure)) {
        throw SqlException.from(failure);
      }
      return null;
    } catch (SqlException _) {
      return null;
    }
  }

  private Path checkFingerprint(Entry entry) throws IOException {
    LocalFile file = entry.file();
    Path path = getPath(file);
    if (readModificationNanos(path) != entry.modificationNanos()
        && Fingerprints.computeFingerprint(path) != file.fingerprint()) {
      throw Corruption.createError(
          "file " + path + " is corrupt: its content does not match its recorded identity");
    }
    return path;
  }

  /** Opens a segment and checks its identity. */
  public Segment openSegment(FileId id) throws IOException {
    Segment segment = Segment.open(getPath(getFile(id)));
    try {
      checkIdentity(id);
      return segment;
    } catch (IOException | RuntimeException failure) {
      segment.close();
      throw failure;
    }
  }

  /**
   * Reads a whole file from the disk in the turns of {@code account}, records whether it is
   * damaged, and returns whether it is intact. A failure of the process, such as a lack of file
   * descriptors, records nothing.
   *
   * @param throttle receives the byte count of each read
   */
  boolean verifyFile(FileId id, IntConsumer throttle, DiskAccount account) {
    return verifyFile(id, throttle, account, damagedFiles.contains(id));
  }

  /** Also reads through the page cache, which may hold a bad read of an intact block. */
  void verifySuspectedFile(FileId id) {
    verifyFile(id, _ -> {}, DiskScheduler.SHARED.getMaintenanceAccount(), true);
  }

  private boolean verifyFile(
      FileId id, IntConsumer throttle, DiskAccount account, boolean verifiesPageCache) {
    Entry entry = files.get(id);
    if (entry == null) {
      return false;
    }
    Path path = getPath(entry.file());
    boolean isIntact;
    try {
      isIntact =
          (!verifiesPageCache || FileVerifier.isIntact(path, entry.file(), throttle))
              && FileVerifier.isIntactOnDisk(path, entry.file(), throttle, account);
    } catch (IOException failure) {
      LOGGER.warn("Cannot verify file {}: {}", path, failure.toString());
      return false;
    }
    Lock lock = fileLocks.get(id);
    lock.lock();
    try {
      // The unlocked read may have raced with a replacement or deletion.
      if (entry.equals(files.get(id))) {
        if (!isIntact && damagedFiles.add(id)) {
          LOGGER.warn("File {} is corrupt, truncated or missing", path);
        } else if (isIntact && damagedFiles.remove(id)) {
          LOGGER.info("File {} is intact again", path);
        }
      }
    } finally {
      lock.unlock();
    }
    return isIntact;
  }

  /** Returns the files whose identity was computed from their content at startup. */
  public List<LocalFile> listUnconfirmedFiles() {
    return unconfirmedFiles.stream()
        .map(files::get)
        .filter(Objects::nonNull)
        .map(Entry::file)
        .toList();
  }

  public boolean hasBlockedFiles() {
    return !blockedFiles.isEmpty();
  }

  /** Sets whether readers may use an unconfirmed file. */
  public void setReadable(FileId id, boolean isReadable) {
    if (isReadable) {
      blockedFiles.remove(id);
    } else if (unconfirmedFiles.contains(id) && blockedFiles.add(id)) {
      notifyListeners(id);
    }
  }

  /**
   * Records the identity that an unconfirmed file must have. If it differs, the file is damaged.
   */
  public void confirmIdentity(LocalFile expected) {
    FileId id = expected.id();
    Lock lock = fileLocks.get(id);
    lock.lock();
    try {
      if (!unconfirmedFiles.contains(id)) {
        return;
      }
      Entry entry = getEntry(id);
      if (entry.file().equals(expected)) {
        putEntry(entry);
        return;
      }
      LOGGER.warn("File {} has the content of another file", getPath(entry.file()));
      damagedFiles.add(id);
      putEntry(new Entry(entry.file().withFingerprint(expected.fingerprint()), 0));
    } finally {
      lock.unlock();
    }
    notifyListeners(id);
  }

  /** The caller must hold the file's lock. */
  private void putEntry(Entry entry) {
    FileId id = entry.file().id();
    files.put(id, entry);
    unconfirmedFiles.remove(id);
    blockedFiles.remove(id);
    try (var _ = drive.getWriteGate().acquirePermit()) {
      identities.appendEntry(entry);
      identities.compactEntries(files.keySet());
    } catch (IOException failure) {
      LOGGER.warn("Cannot record the identity of file {}: {}", id, failure.toString());
    }
  }

  private void notifyListeners(FileId id) {
    changeListeners.forEach(listener -> listener.accept(id));
  }

  /**
   * Gives a file a modification time that no other file has, so that a copy of another file over it
   * changes that time even if the copy preserves times. The kernel's own times are too coarse.
   * Returns the time, or 0 if the file system does not store it exactly.
   */
  private static long stampFile(Path path) throws IOException {
    Instant time =
        Instant.now().with(NANO_OF_SECOND, ThreadLocalRandom.current().nextInt(1_000_000_000));
    FileTime stamp = FileTime.from(time);
    Files.setLastModifiedTime(path, stamp);
    long storedNanos = readModificationNanos(path);
    return storedNanos == stamp.to(TimeUnit.NANOSECONDS) ? storedNanos : 0;
  }

  private static long readModificationNanos(Path path) throws IOException {
    // An entry's 0 must match no file.
    return Math.max(1, Files.getLastModifiedTime(path).to(TimeUnit.NANOSECONDS));
  }
}
