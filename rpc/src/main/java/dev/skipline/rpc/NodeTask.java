package dev.skipline.rpc;

import dev.skipline.core.error.SqlException;
import dev.skipline.core.memory.MemoryBudget;
import dev.skipline.core.task.Cancellation;
import dev.skipline.core.task.CpuScheduler;
import dev.skipline.core.task.ResourceAccount;
import dev.skipline.core.task.TaskContext;
import dev.skipline.core.task.TaskMemory;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** One request of a query on this node, or a result that the query keeps here. Thread-safe. */
public final class NodeTask implements AutoCloseable {
  private final NodeQuery query;
  private final TaskContext context;
  private final MemoryBudget memory;
  private final ResourceAccount account;
  private final Cancellation cancellation = new Cancellation();
  private final AtomicBoolean isClosed = new AtomicBoolean();
  private final Cancellation responseLoss = new Cancellation();
  private volatile boolean hasResponseLossListener;
  private volatile boolean isRunning;

  NodeTask(NodeQuery query, TaskContext context, MemoryBudget memory) {
    this.query = query;
    this.context = context;
    this.memory = memory;
    account = new ResourceAccount(context);
  }

  /** Returns {@link TaskContext#queryId}. */
  public long getQueryId() {
    return context.queryId();
  }

  /** Returns {@link TaskContext#isNarrow}. */
  boolean isNarrow() {
    return context.isNarrow();
  }

  public ResourceAccount getAccount() {
    return account;
  }

  public MemoryBudget getMemory() {
    return memory;
  }

  /**
   * Fires when the caller cancels or disconnects, at the deadline, and on a revocation of memory.
   */
  public Cancellation getCancellation() {
    return cancellation;
  }

  /** Runs {@code work} on the calling thread with this task's turns, cancellation and memory. */
  public <T> T callScheduled(Supplier<T> work) {
    return CpuScheduler.getShared()
        .callScheduled(
            account, () -> cancellation.callBound(() -> TaskMemory.callBound(memory, work)));
  }

  /**
   * Runs {@code listener} if the call fails or the caller cancels it, even after its response has
   * left. It never runs once the caller's future has completed normally.
   */
  public void addResponseLossListener(Runnable listener) {
    hasResponseLossListener = true;
    responseLoss.addListener(_ -> listener.run());
  }

  /** Returns what fires the listeners of {@link #addResponseLossListener}. */
  Cancellation getResponseLoss() {
    return responseLoss;
  }

  boolean hasResponseLossListener() {
    return hasResponseLossListener;
  }

  /**
   * Returns another task of the same query, for memory that outlives this task, or null if the
   * query has ended.
   */
  public @Nullable NodeTask tryCreateSibling() {
    return query.tryCreateTask(context);
  }

  /** Keeps the query from counting as idle for a while. */
  public void recordActivity() {
    query.recordActivity();
  }

  /** Returns false if any limit leaves no room for {@code bytes}, even the query's own. */
  boolean reserveIfFree(long bytes) {
    try {
      return memory.tryReserveBytes(bytes);
    } catch (SqlException _) {
      return false;
    }
  }

  boolean isRunning() {
    return isRunning;
  }

  /** A task does not run while it waits for its request, or for a peer to take its result. */
  void setRunning(boolean running) {
    recordActivity();
    isRunning = running;
  }

  /** Releases the task's memory. */
  @Override
  public void close() {
    if (isClosed.compareAndSet(false, true)) {
      memory.close();
      query.removeTask(this);
    }
  }
}
