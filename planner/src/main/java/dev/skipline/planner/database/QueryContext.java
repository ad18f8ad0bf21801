package dev.skipline.planner.database;

import dev.skipline.core.error.SqlException;
import dev.skipline.engine.memory.MemoryBudget;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;

/** The settings, memory, figures and cancellation of one running statement. */
public final class QueryContext {
  private final boolean pruningEnabled;
  private final boolean cacheEnabled;
  private final MemoryBudget memory;
  private final QueryStatistics statistics = new QueryStatistics();
  private final CompletableFuture<SqlException> cancellation = new CompletableFuture<>();

  public QueryContext(boolean pruningEnabled, boolean cacheEnabled, MemoryBudget memory) {
    this.pruningEnabled = pruningEnabled;
    this.cacheEnabled = pruningEnabled && cacheEnabled;
    this.memory = memory;
  }

  public boolean isPruningEnabled() {
    return pruningEnabled;
  }

  public boolean isCacheEnabled() {
    return cacheEnabled;
  }

  public MemoryBudget getMemory() {
    return memory;
  }

  public QueryStatistics getStatistics() {
    return statistics;
  }

  /**
   * Fails the statement with {@code reason}. Any thread may call it, as does the statement timeout.
   */
  public void cancel(SqlException reason) {
    cancellation.complete(reason);
  }

  public void checkCancellation() {
    if (cancellation.isDone()) {
      throw cancellation.join();
    }
  }

  /** Waits for {@code future}, and throws its failure or the reason of a cancellation. */
  public <T> T awaitResult(CompletableFuture<T> future) {
    try {
      if (!future.isDone()) {
        CompletableFuture.anyOf(future, cancellation).join();
      }
      checkCancellation();
      return future.join();
    } catch (CompletionException failure) {
      throw SqlException.from(failure);
    }
  }
}
