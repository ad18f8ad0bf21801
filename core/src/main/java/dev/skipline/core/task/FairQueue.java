package dev.skipline.core.task;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Start-time fair queueing: the next item is the first of the workload group with the least service
 * per weight. A group earns no credit while it is idle. Not thread-safe.
 */
public final class FairQueue<T> {
  private static final int MIN_PRUNED_GROUP_COUNT = 256;

  private final class GroupQueue {
    final PriorityQueue<T> items = new PriorityQueue<>(2, order);
    double virtualTime = systemVirtualTime;
  }

  private final Comparator<? super T> order;
  private final Map<String, GroupQueue> groups = new HashMap<>();
  private final List<GroupQueue> backlogged = new ArrayList<>();
  private double systemVirtualTime;
  private int size;
  private int pruneGroupCount = MIN_PRUNED_GROUP_COUNT;

  /** Creates a queue whose items leave in {@code order} within each group. */
  public FairQueue(Comparator<? super T> order) {
    this.order = order;
  }

  public void add(WorkloadGroup group, T item) {
    GroupQueue queue = getGroupQueue(group);
    if (queue.items.isEmpty()) {
      queue.virtualTime = Math.max(queue.virtualTime, systemVirtualTime);
      backlogged.add(queue);
    }
    queue.items.add(item);
    size++;
  }

  /** Returns what {@link #poll} would, without removing it. */
  public @Nullable T peek() {
    GroupQueue next = findNextGroup();
    return next == null ? null : next.items.element();
  }

  /** Removes the next item. The caller reports its cost through {@link #chargeService}. */
  public @Nullable T poll() {
    GroupQueue next = findNextGroup();
    if (next == null) {
      return null;
    }
    systemVirtualTime = Math.max(systemVirtualTime, next.virtualTime);
    T item = next.items.remove();
    size--;
    if (next.items.isEmpty()) {
      backlogged.remove(next);
    }
    return item;
  }

  /** Records that {@code group} has received {@code amount} of service, in any one unit. */
  public void chargeService(WorkloadGroup group, double amount) {
    getGroupQueue(group).virtualTime += amount / group.weight();
  }

  public void removeIf(Predicate<? super T> condition) {
    size = 0;
    for (GroupQueue queue : backlogged) {
      queue.items.removeIf(condition);
      size += queue.items.size();
    }
    backlogged.removeIf(queue -> queue.items.isEmpty());
  }

  public int size() {
    return size;
  }

  public int countItems(WorkloadGroup group) {
    GroupQueue queue = groups.get(group.name());
    return queue == null ? 0 : queue.items.size();
  }

  public boolean isEmpty() {
    return size == 0;
  }

  private @Nullable GroupQueue findNextGroup() {
    GroupQueue next = null;
    for (GroupQueue queue : backlogged) {
      next = next == null || queue.virtualTime < next.virtualTime ? queue : next;
    }
    return next;
  }

  private GroupQueue getGroupQueue(WorkloadGroup group) {
    if (groups.size() > pruneGroupCount) {
      // An idle group without debt is the same as a new one.
      groups
          .values()
          .removeIf(queue -> queue.items.isEmpty() && queue.virtualTime <= systemVirtualTime);
      pruneGroupCount = Math.max(MIN_PRUNED_GROUP_COUNT, 2 * groups.size());
    }
    return groups.computeIfAbsent(group.name(), _ -> new GroupQueue());
  }
}
