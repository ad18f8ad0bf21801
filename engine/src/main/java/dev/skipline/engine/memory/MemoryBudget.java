package dev.skipline.engine.memory;

import dev.skipline.core.error.SqlException;
import dev.skipline.core.error.SqlState;
import org.jspecify.annotations.Nullable;

/** A thread-safe limit on heap bytes: one per process, and a child of it per query. */
public final class MemoryBudget implements AutoCloseable {
  private final String name;
  private final long limitBytes;
  private final @Nullable MemoryBudget parent;
  private long reservedBytes;
  private boolean closed;

  public MemoryBudget(String name, long limitBytes, @Nullable MemoryBudget parent) {
    this.name = name;
    this.limitBytes = limitBytes;
    this.parent = parent;
  }

  /** Reserves {@code bytes}, or throws OUT_OF_MEMORY and reserves nothing. */
  public synchronized void reserveBytes(long bytes) {
    if (closed) {
      throw SqlException.of(SqlState.QUERY_CANCELED, "%s has ended", name);
    }
    if (bytes > limitBytes - reservedBytes) {
      throw SqlException.of(
          SqlState.OUT_OF_MEMORY, "%s memory limit of %d MiB exceeded", name, limitBytes >> 20);
    }
    if (parent != null) {
      try {
        parent.reserveBytes(bytes);
      } catch (SqlException failure) {
        // Memory that other queries hold makes this an overload, which a retry can overcome.
        boolean retryable =
            failure.getState() == SqlState.OUT_OF_MEMORY
                && reservedBytes + bytes <= parent.limitBytes;
        throw retryable
            ? new SqlException(SqlState.INSUFFICIENT_RESOURCES, failure.getMessage())
            : failure;
      }
    }
    reservedBytes += bytes;
  }

  /** Returns what this budget's own limit leaves, whatever its parent has left. */
  public synchronized long getUnreservedBytes() {
    return limitBytes - reservedBytes;
  }

  public synchronized void releaseBytes(long bytes) {
    long released = Math.min(bytes, reservedBytes);
    reservedBytes -= released;
    if (parent != null) {
      parent.releaseBytes(released);
    }
  }

  /** Releases everything and refuses later reservations. */
  @Override
  public synchronized void close() {
    closed = true;
    releaseBytes(reservedBytes);
  }
}
