package dev.skipline.ingest.worker;

import dev.skipline.core.error.SqlException;
import dev.skipline.planner.database.QueryContext;
import dev.skipline.rpc.Empty;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Runs a bounded number of blocking tasks, started by one thread, and reports the first failure.
 */
public final class TaskGroup {
  private final int maxRunningCount;
  private int runningCount;
  private @Nullable SqlException failure;
  private CompletableFuture<Empty> nextCompletion = new CompletableFuture<>();

  public TaskGroup(int maxRunningCount) {
    this.maxRunningCount = maxRunningCount;
  }

  public void startTask(Runnable task, QueryContext context) {
    awaitRunningCount(maxRunningCount - 1, context);
    synchronized (this) {
      runningCount++;
    }
    Thread.startVirtualThread(() -> {
      try {
        task.run();
        finishTask(null);
      } catch (RuntimeException | Error cause) {
        finishTask(SqlException.from(cause));
      }
    });
  }

  /** Returns when all tasks have succeeded, and throws as soon as one has failed. */
  public void awaitTasks(QueryContext context) {
    awaitRunningCount(0, context);
  }

  synchronized void checkFailure() {
    if (failure != null) {
      throw failure;
    }
  }

  private void awaitRunningCount(int limit, QueryContext context) {
    while (true) {
      CompletableFuture<Empty> completion;
      synchronized (this) {
        checkFailure();
        if (runningCount <= limit) {
          return;
        }
        completion = nextCompletion;
      }
      context.awaitResult(completion);
    }
  }

  private synchronized void finishTask(@Nullable SqlException taskFailure) {
    runningCount--;
    if (failure == null) {
      failure = taskFailure;
    }
    nextCompletion.complete(Empty.INSTANCE);
    nextCompletion = new CompletableFuture<>();
  }
}
