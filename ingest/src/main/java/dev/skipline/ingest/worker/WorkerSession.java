package dev.skipline.ingest.worker;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import dev.skipline.core.error.SqlException;
import dev.skipline.core.error.SqlState;
import dev.skipline.core.task.Cancellation;
import dev.skipline.core.task.CpuScheduler;
import dev.skipline.storage.io.LoadReserve;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The temporary files of one write on one storage node. None is fsynced. Thread-safe. */
final class WorkerSession implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(WorkerSession.class);
  private static final Duration EXPIRY = Duration.ofSeconds(60);

  private final Path directory;
  private final Arena arena = Arena.ofShared();
  private final Map<Long, Run> runs = new ConcurrentHashMap<>();
  private final Map<Integer, Map<Long, BlockChecksums>> uploadsBySplit = new ConcurrentHashMap<>();
  private volatile long renewalNanos = System.nanoTime();
  private final Cancellation cancellation = new Cancellation();
  private final CpuLimit cpuLimit;
  private final AtomicLong diskBytes = new AtomicLong();
  private volatile boolean leavesLoadReserve;

  /** Only the builds of learned data have a CPU limit. */
  private final boolean isLearning;

  private final boolean isDeferrable;

  // Guarded by this.
  private final Queue<RunFile> idleRunFiles = new ArrayDeque<>();
  private int runFileCount;
  private boolean isClosed;

  WorkerSession(Path temporaryDirectory, long writeId) {
    this(temporaryDirectory, new WriteProtocol.Session(writeId, 0, false, false));
  }

  WorkerSession(Path temporaryDirectory, WriteProtocol.Session request) {
    cpuLimit = new CpuLimit(request.maxCpuNanos(), cancellation);
    isDeferrable = request.isDeferrable();
    isLearning = request.maxCpuNanos() > 0;
    try {
      directory = Files.createTempDirectory(temporaryDirectory, "write-" + request.writeId() + "-");
    } catch (IOException failure) {
      throw SqlException.from(failure);
    }
  }

  /** Reports a session that has expired, or that a restart has lost. */
  static SqlException createMissingError() {
    return new SqlException(
        SqlState.CLUSTER_UNAVAILABLE, "the node no longer has the write's temporary files");
  }

  void renew(WriteProtocol.Session request) {
    leavesLoadReserve = request.leavesLoadReserve();
    renewalNanos = System.nanoTime();
  }

  boolean isExpired() {
    return System.nanoTime() - renewalNanos > EXPIRY.toNanos();
  }

  /** Ends the calling task if the write has been aborted or has exceeded its CPU limit. */
  void checkOpen() {
    if (cancellation.isCanceled()) {
      throw cpuLimit.isExceeded()
          ? new SqlException(
              SqlState.CONFIGURATION_LIMIT_EXCEEDED, "the write has exceeded its CPU limit")
          : createMissingError();
    }
  }

  /** Returns what ends the evaluation of a task's expressions once the session closes. */
  Cancellation getCancellation() {
    return cancellation;
  }

  /** Work on a session's files. */
  interface Task<T> {
    T run(WorkerSession session) throws IOException;
  }

  /** Runs {@code task}. If the session closes meanwhile, its unmapped runs are not a bug. */
  <T> T runTask(Task<T> task) throws IOException {
    if (isLearning) {
      CpuScheduler.getShared().markLearningThread();
    }
    try (var _ = cpuLimit.startCharge()) {
      if (cpuLimit.isExceeded()) {
        checkOpen();
      }
      return task.run(this);
    } catch (IllegalStateException | IOException | SqlException failure) {
      checkOpen();
      throw failure;
    }
  }

  /** Counts {@code byteCount} as written, and then {@linkplain #checkDiskSpace checks}. */
  void addDiskBytes(long byteCount) {
    diskBytes.addAndGet(byteCount);
    checkDiskSpace();
  }

  /** Throws DISK_FULL if the write has reached a {@link LoadReserve} that it must leave. */
  void checkDiskSpace() {
    if (isDeferrable) {
      LoadReserve.checkReserveIntact(directory);
    } else if (leavesLoadReserve) {
      LoadReserve.checkSpace(directory, diskBytes.get());
    }
  }

  Path resolvePath(String kind, long id) {
    return directory.resolve(kind + "-" + id);
  }

  /** Returns a file to which only the caller appends until it calls {@link #finishRun}. */
  synchronized RunFile acquireRunFile() {
    RunFile file = idleRunFiles.poll();
    return file != null ? file : new RunFile(resolvePath("runs", runFileCount++));
  }

  /** Returns the run that was written through {@code channel}, and releases {@code file}. */
  synchronized MemorySegment finishRun(RunFile file, FileChannel channel) throws IOException {
    checkOpen();
    MemorySegment run = file.mapRun(channel, arena);
    idleRunFiles.add(file);
    return run;
  }

  /** Releases {@code file} without a new run. */
  synchronized void abandonRun(RunFile file) {
    idleRunFiles.add(file);
  }

  void addUpload(WriteProtocol.Upload upload) {
    BlockChecksums checksums = new BlockChecksums();
    checksums.appendBytes(upload.bytes());
    uploadsBySplit
        .computeIfAbsent(upload.splitId(), _ -> new ConcurrentHashMap<>())
        .put(upload.offset(), checksums);
  }

  /** Returns the split's uploads by offset, or throws if a restart has lost some. */
  Map<Long, BlockChecksums> removeUploads(int splitId, long byteCount) {
    Map<Long, BlockChecksums> uploads = uploadsBySplit.remove(splitId);
    if (uploads == null
        || uploads.values().stream().mapToLong(BlockChecksums::getByteCount).sum() != byteCount) {
      throw createMissingError();
    }
    return uploads;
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
  public void close() {
    var _ = tryClose();
  }

  /**
   * Ends the tasks, and returns whether the files are deleted. A task that is in a system call can
   * prevent that, so the caller must repeat it until they are: an erasure waits for them.
   */
  synchronized boolean tryClose() {
    boolean isFirstAttempt = !isClosed;
    isClosed = true;
    cancellation.cancel(new SqlException(SqlState.QUERY_CANCELED, "the write has ended"));
    Path renamed = directory.resolveSibling(directory.getFileName() + "-closed");
    try {
      if (arena.scope().isAlive()) {
        arena.close();
      }
      if (!Files.notExists(directory)) {
        // After the rename, a task that is still running cannot add a file.
        Files.move(directory, renamed);
      }
      if (!Files.notExists(renamed)) {
        MoreFiles.deleteRecursively(renamed, RecursiveDeleteOption.ALLOW_INSECURE);
      }
      return true;
    } catch (IOException | IllegalStateException failure) {
      if (isFirstAttempt) {
        LOGGER.warn("Cannot delete {} yet: {}", directory, failure.toString());
      }
      return false;
    }
  }
}
