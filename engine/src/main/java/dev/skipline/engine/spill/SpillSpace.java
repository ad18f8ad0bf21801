package dev.skipline.engine.spill;

import dev.skipline.core.error.SqlException;
import dev.skipline.core.error.SqlState;
import dev.skipline.core.memory.MemoryBudget;
import dev.skipline.core.task.CancelableIo;
import dev.skipline.core.task.SharedThreadPool;
import dev.skipline.storage.io.LoadReserve;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.UUID;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * A node's directory and quota for data that does not fit in memory. Thread-safe. A file is
 * unlinked as soon as it is open, so the kernel frees its space when it is closed or the process
 * ends, whatever the cause.
 */
public final class SpillSpace {
  /** Refuses every file, so that an operator fails once it exceeds its memory. */
  public static final SpillSpace NONE = new SpillSpace(Path.of(""), 0);

  private final Path directory;
  private final long quotaBytes;
  private final long maxOperatorBytes;
  private final @Nullable Executor ioExecutor;
  private final AtomicLong usedBytes = new AtomicLong();
  private final AtomicLong writtenBytes = new AtomicLong();

  /** {@code directory} is created with the first file. */
  public SpillSpace(Path directory, long quotaBytes) {
    this(directory, quotaBytes, SpillPolicy.MAX_OPERATOR_BYTES);
  }

  /** An operator spills once it holds {@code maxOperatorBytes}, even if memory is plentiful. */
  public SpillSpace(Path directory, long quotaBytes, long maxOperatorBytes) {
    this(directory, quotaBytes, maxOperatorBytes, null);
  }

  private SpillSpace(
      Path directory, long quotaBytes, long maxOperatorBytes, @Nullable Executor ioExecutor) {
    this.ioExecutor = ioExecutor;
    this.maxOperatorBytes = maxOperatorBytes;
    this.directory = directory;
    this.quotaBytes = quotaBytes;
  }

  /**
   * Returns an empty space whose file I/O runs on other threads, so that a canceled statement does
   * not wait for a disk that hangs.
   */
  public SpillSpace withIoThreads() {
    return new SpillSpace(
        directory, quotaBytes, maxOperatorBytes, new SharedThreadPool("spill-io"));
  }

  void runIo(CancelableIo.Operation<?> operation) throws IOException {
    var _ = ioExecutor == null ? operation.call() : CancelableIo.callOn(ioExecutor, operation);
  }

  /** Does not wait for {@code operation} if the space has I/O threads. */
  void startIo(Runnable operation) {
    if (ioExecutor == null) {
      operation.run();
    } else {
      ioExecutor.execute(operation);
    }
  }

  public boolean isEnabled() {
    return quotaBytes > 0;
  }

  /**
   * Returns whether an operator must spill the {@code heldBytes} that it has charged to {@code
   * budget}. Operators ask after each batch, so they give memory back as other queries fill a pool.
   */
  public boolean shouldSpill(long heldBytes, MemoryBudget budget) {
    return isEnabled()
        && (heldBytes > maxOperatorBytes
            || (heldBytes > SpillPolicy.MIN_SPILLED_BYTES
                && heldBytes > budget.getAvailableBytes() / SpillPolicy.WORKING_MEMORY_FACTOR));
  }

  /** Returns an empty file, which takes no file descriptor before its first write. */
  public SpillFile createFile() {
    return new SpillFile(this);
  }

  public long getAvailableBytes() {
    return quotaBytes - usedBytes.get();
  }

  public long getUsedBytes() {
    return usedBytes.get();
  }

  /** Returns the bytes written since the start of the process. */
  public long getWrittenBytes() {
    return writtenBytes.get();
  }

  /**
   * Unlike a {@code FileChannel}, the result stays open if a thread that reads it is interrupted.
   */
  RandomAccessFile openFile() throws IOException {
    Path path = Files.createDirectories(directory).resolve(UUID.randomUUID() + ".spill");
    try {
      return new RandomAccessFile(path.toFile(), "rw");
    } finally {
      Files.deleteIfExists(path);
    }
  }

  void reserveBytes(long bytes) {
    if (usedBytes.addAndGet(bytes) > quotaBytes) {
      releaseBytes(bytes);
      throw SqlException.of(
          SqlState.DISK_FULL,
          "intermediate results exceed the spill quota of %d MiB; see --spill-quota-mib",
          quotaBytes >> 20);
    }
    writtenBytes.addAndGet(bytes);
  }

  void checkDiskSpace() {
    LoadReserve.checkSpace(directory, usedBytes.get());
  }

  void releaseBytes(long bytes) {
    usedBytes.addAndGet(-bytes);
  }
}
