package dev.skipline.core.memory;

import dev.skipline.core.error.SqlException;

/** The owner of a query's budget, from which a full pool can take memory back. Thread-safe. */
public interface MemoryHolder {
  /** Returns whether the query has been waiting for its client. Must not block. */
  boolean isIdle();

  /**
   * Starts to release at least {@code bytes}, or all that the query holds, without blocking. A
   * query that cannot spill fails with {@code reason}.
   */
  void revokeMemory(long bytes, SqlException reason);
}
