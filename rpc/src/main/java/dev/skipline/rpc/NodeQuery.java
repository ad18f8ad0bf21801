package dev.skipline.rpc;

import dev.skipline.core.error.SqlException;
import dev.skipline.core.memory.MemoryBudget;
import dev.skipline.core.memory.MemoryHolder;
import dev.skipline.core.task.ResourceAccount;
import dev.skipline.core.task.TaskContext;
import dev.skipline.core.task.WorkloadGroup;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The tasks of one query on this node, and their common budget. It ends with its last task. */
final class NodeQuery implements MemoryHolder {
  private static final String BUDGET_NAME = "query on a storage node";

  /** Exceeds the interval at which a broker renews the results that it still needs. */
  private static final long IDLE_NANOS = Duration.ofSeconds(2).toNanos();

  private final MemoryBudget memory;
  private final long taskLimitBytes;
  private final Consumer<NodeQuery> endListener;
  private final List<NodeTask> tasks = new CopyOnWriteArrayList<>();
  private volatile long activityNanos = System.nanoTime();
  private boolean hasEnded;

  NodeQuery(MemoryBudget pool, long taskLimitBytes, Consumer<NodeQuery> endListener) {
    memory = new MemoryBudget(BUDGET_NAME, pool.getLimitBytes(), pool);
    this.taskLimitBytes = taskLimitBytes;
    this.endListener = endListener;
  }

  /** Returns null if the query has ended. */
  synchronized @Nullable NodeTask tryCreateTask(TaskContext context) {
    if (hasEnded) {
      return null;
    }
    if (tasks.isEmpty()) {
      memory.setHolder(this);
    }
    NodeTask task =
        new NodeTask(this, context, new MemoryBudget(BUDGET_NAME, taskLimitBytes, memory));
    tasks.add(task);
    recordActivity();
    return task;
  }

  synchronized void removeTask(NodeTask task) {
    tasks.remove(task);
    if (tasks.isEmpty()) {
      hasEnded = true;
      memory.close();
      endListener.accept(this);
    }
  }

  void recordActivity() {
    activityNanos = System.nanoTime();
  }

  boolean hasTask(NodeTask task) {
    return tasks.contains(task);
  }

  boolean isNarrow() {
    return tasks.stream().allMatch(NodeTask::isNarrow);
  }

  boolean isInGroup(WorkloadGroup group) {
    return tasks.stream().anyMatch(task -> task.getAccount().getGroup().equals(group));
  }

  Optional<ResourceAccount> findRunningAccount() {
    return tasks.stream()
        .filter(NodeTask::isRunning)
        .map(NodeTask::getAccount)
        .max(Comparator.comparingLong(ResourceAccount::estimateRemainingNanos));
  }

  long getReservedBytes() {
    return memory.getReservedBytes();
  }

  @Override
  public boolean isIdle() {
    return System.nanoTime() - activityNanos > IDLE_NANOS
        && tasks.stream().noneMatch(NodeTask::isRunning);
  }

  @Override
  public void revokeMemory(long bytes, SqlException reason) {
    tasks.forEach(task -> task.getCancellation().cancel(reason));
  }
}
