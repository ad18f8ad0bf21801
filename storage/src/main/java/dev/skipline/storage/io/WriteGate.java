package dev.skipline.storage.io;

import com.google.common.util.concurrent.Uninterruptibles;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.locks.ReadWriteLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Ends the writes to a path when its owner closes. Each write holds a permit, so it does not matter
 * which thread runs it: shutting down an executor or an RPC server does not wait for its tasks.
 * Thread-safe.
 */
public final class WriteGate implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(WriteGate.class);
  private static final Duration CLOSE_TIMEOUT = Duration.ofSeconds(5);

  /** The thread that acquired it must close it. */
  public interface Permit extends AutoCloseable {
    @Override
    void close();
  }

  private final Path path;
  private final ReadWriteLock lock = new ReentrantReadWriteLock();
  private volatile boolean isClosed;

  public WriteGate(Path path) {
    this.path = path;
  }

  /** Never blocks. Throws once {@link #close} has been called. */
  public Permit acquirePermit() throws IOException {
    if (!tryEnter()) {
      throw new IOException("cannot write to " + path + ": the node is shutting down");
    }
    return lock.readLock()::unlock;
  }

  /** Runs {@code write} with a permit, or skips it once {@link #close} has been called. */
  public void runIfOpen(Runnable write) {
    if (tryEnter()) {
      try {
        write.run();
      } finally {
        lock.readLock().unlock();
      }
    }
  }

  public boolean isClosed() {
    return isClosed;
  }

  private boolean tryEnter() {
    if (!lock.readLock().tryLock()) {
      return false;
    }
    if (isClosed) {
      lock.readLock().unlock();
      return false;
    }
    return true;
  }

  /** Refuses new writes and waits for the running ones, unless the disk hangs. */
  @Override
  public void close() {
    isClosed = true;
    if (Uninterruptibles.tryLockUninterruptibly(lock.writeLock(), CLOSE_TIMEOUT)) {
      lock.writeLock().unlock();
    } else {
      LOGGER.warn("A write to {} has not ended in {} s", path, CLOSE_TIMEOUT.toSeconds());
    }
  }
}
