package dev.skipline.core.task;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import java.util.Comparator;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The work that waits for a core. Requests are in three classes by the CPU time that they have had,
 * with fixed shares, so that short ones go first and long ones still finish. In each class workload
 * groups share by weight, and a group's request with the least CPU time goes first. Not
 * thread-safe.
 */
final class RunQueue<T> {
  record Entry<T>(
      T work, WorkloadGroup group, long attainedNanos, long sequence, WaitTimer timer) {}

  private final class SizeClass {
    final FairQueue<Entry<T>> entries =
        new FairQueue<>(
            Comparator.<Entry<T>>comparingLong(Entry::attainedNanos)
                .thenComparingLong(Entry::sequence));
    final int weight;
    long virtualNanos;

    SizeClass(int weight) {
      this.weight = weight;
    }
  }

  private final SizeClass shortRequests = new SizeClass(CpuPolicy.SHORT_WEIGHT);
  private final SizeClass mediumRequests = new SizeClass(CpuPolicy.MEDIUM_WEIGHT);
  private final SizeClass longRequests = new SizeClass(CpuPolicy.LONG_WEIGHT);
  private final List<SizeClass> classes = List.of(shortRequests, mediumRequests, longRequests);
  private final Multiset<WorkloadGroup> newRequests = HashMultiset.create();
  private long systemVirtualNanos;
  private long nextSequence;

  private SizeClass selectClass(long attainedNanos) {
    return attainedNanos < CpuPolicy.MEDIUM_REQUEST_NANOS
        ? shortRequests
        : attainedNanos < CpuPolicy.LONG_REQUEST_NANOS ? mediumRequests : longRequests;
  }

  void add(ResourceAccount account, T work) {
    Entry<T> entry =
        new Entry<>(
            work, account.getGroup(), account.getCoreNanos(), nextSequence++, account.getCpuWait());
    entry.timer.beginWait();
    if (entry.attainedNanos < CpuPolicy.LONG_REQUEST_NANOS) {
      newRequests.add(entry.group);
    }
    SizeClass sizeClass = selectClass(entry.attainedNanos);
    // An idle class earns no credit.
    sizeClass.virtualNanos = Math.max(sizeClass.virtualNanos, systemVirtualNanos);
    sizeClass.entries.add(entry.group, entry);
  }

  /**
   * Removes the next entry that may start while {@code busyCount} threads hold cores. While a short
   * request waits, the cores may be oversubscribed, so it starts before the end of a slice.
   */
  @Nullable Entry<T> poll(int busyCount, int coreCount) {
    if (busyCount >= (shortRequests.entries.isEmpty() ? coreCount : 2 * coreCount + 2)) {
      return null;
    }
    SizeClass next = null;
    for (SizeClass sizeClass : classes) {
      if (!sizeClass.entries.isEmpty()
          && (next == null || sizeClass.virtualNanos < next.virtualNanos)) {
        next = sizeClass;
      }
    }
    if (next == null) {
      return null;
    }
    systemVirtualNanos = Math.max(systemVirtualNanos, next.virtualNanos);
    return forgetEntry(next.entries.poll());
  }

  private @Nullable Entry<T> forgetEntry(@Nullable Entry<T> entry) {
    if (entry != null) {
      entry.timer.endWait();
      if (entry.attainedNanos < CpuPolicy.LONG_REQUEST_NANOS) {
        newRequests.remove(entry.group);
      }
    }
    return entry;
  }

  /** Returns the groups of the waiting requests that are not long. */
  Multiset<WorkloadGroup> getNewRequests() {
    return newRequests;
  }

  /** Returns the number of waiting requests, except the long ones of other groups. */
  int countCompetitors(WorkloadGroup group) {
    return newRequests.size() + longRequests.entries.countItems(group);
  }

  /** Charges a turn that began when its request had had {@code attainedNanos}. */
  void chargeService(WorkloadGroup group, long attainedNanos, long nanos) {
    SizeClass sizeClass = selectClass(attainedNanos);
    sizeClass.entries.chargeService(group, (double) nanos);
    sizeClass.virtualNanos =
        Math.min(
            sizeClass.virtualNanos + nanos / sizeClass.weight,
            systemVirtualNanos + CpuPolicy.MAX_CLASS_DEBT_NANOS);
  }

  void removeIf(Predicate<T> condition) {
    for (SizeClass sizeClass : classes) {
      sizeClass.entries.removeIf(entry -> condition.test(entry.work) && forgetEntry(entry) != null);
    }
  }

  int size() {
    return shortRequests.entries.size()
        + mediumRequests.entries.size()
        + longRequests.entries.size();
  }
}
