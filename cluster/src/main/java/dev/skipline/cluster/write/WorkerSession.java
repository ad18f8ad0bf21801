package dev.skipline.cluster.write;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import dev.skipline.core.error.SqlException;
import dev.skipline.core.error.SqlState;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The temporary files of one write on one storage node. None is fsynced. Thread-safe. */
final class WorkerSession implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(WorkerSession.class);
  private static final Duration EXPIRY = Duration.ofSeconds(60);

  private final Path directory;
  private final Arena arena = Arena.ofShared();
  private final Map<Long, Run> runs = new ConcurrentHashMap<>();
  private final Map<Integer, Long> uploadedBytes = new ConcurrentHashMap<>();
  private volatile long renewalNanos = System.nanoTime();
  private volatile boolean isClosed;

  WorkerSession(Path temporaryDirectory, long writeId) {
    try {
      directory = Files.createTempDirectory(temporaryDirectory, "write-" + writeId + "-");
    } catch (IOException failure) {
      throw SqlException.from(failure);
    }
  }

  /** Reports a session that has expired, or that a restart has lost. */
  static SqlException createMissingError() {
    return new SqlException(
        SqlState.CLUSTER_UNAVAILABLE, "the node no longer has the write's temporary files");
  }

  void renew() {
    renewalNanos = System.nanoTime();
  }

  boolean isExpired() {
    return System.nanoTime() - renewalNanos > EXPIRY.toNanos();
  }

  /** Ends the calling task if the write has been aborted. */
  void checkOpen() {
    if (isClosed) {
      throw createMissingError();
    }
  }

  Path resolvePath(String kind, long id) {
    return directory.resolve(kind + "-" + id);
  }

  synchronized MemorySegment mapFile(FileChannel channel) throws IOException {
    checkOpen();
    return channel.map(FileChannel.MapMode.READ_ONLY, 0, channel.size(), arena);
  }

  void addUploadedBytes(int pieceId, long byteCount) {
    uploadedBytes.merge(pieceId, byteCount, Long::sum);
  }

  /** Detects a restart during the upload, after which the piece's file would have a hole. */
  void checkUploaded(int pieceId, long byteCount) {
    if (!Objects.equals(uploadedBytes.remove(pieceId), byteCount)) {
      throw createMissingError();
    }
  }

  void addRun(long runId, Run run) {
    runs.put(runId, run);
  }

  Run getRun(long runId) {
    Run run = runs.get(runId);
    if (run == null) {
      throw createMissingError();
    }
    return run;
  }

  @Override
  public synchronized void close() {
    isClosed = true;
    arena.close();
    try {
      // After the rename, a task that is still running cannot add a file.
      Path renamed =
          Files.move(directory, directory.resolveSibling(directory.getFileName() + "-closed"));
      MoreFiles.deleteRecursively(renamed, RecursiveDeleteOption.ALLOW_INSECURE);
    } catch (IOException failure) {
      LOGGER.warn("Cannot delete {}: {}", directory, failure.toString());
    }
  }
}
