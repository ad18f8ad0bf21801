package dev.skipline.core.task;

import static java.util.Objects.requireNonNull;

import com.google.common.math.LongMath;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The work that waits for a core, in levels by the {@link ResourceAccount#getSizeNanos size} of its
 * statement. The levels have fixed shares, so that small statements go first and large ones still
 * finish. In each level, workload groups share by weight. A group's statements run to completion,
 * the one with the least remaining time and then the oldest first, so that few hold memory and one
 * that is refused under overload has cost little. Not thread-safe.
 */
final class RunQueue<T> {
  /** The shares of the levels while all wait. */
  private static final List<Integer> LEVEL_WEIGHTS = List.of(81, 27, 9, 3, 1);

  record Entry<T>(T work, ResourceAccount account, int level, long rankNanos) {}

  private final class Level {
    final FairQueue<Entry<T>> entries =
        new FairQueue<>(
            Comparator.<Entry<T>>comparingLong(Entry::rankNanos)
                .thenComparingLong(entry -> entry.account.getSequence()));
    final int weight;
    long virtualNanos;

    Level(int weight) {
      this.weight = weight;
    }
  }

  private final List<Level> levels = LEVEL_WEIGHTS.stream().map(Level::new).toList();
  private final int coreCount;
  private final long firstLevelNanos;
  private long systemVirtualNanos;
  private int size;

  RunQueue(int coreCount) {
    this.coreCount = coreCount;
    firstLevelNanos =
        CpuPolicy.FIRST_LEVEL_NANOS_PER_CORE * Math.max(CpuPolicy.MIN_SCALED_CORE_COUNT, coreCount);
  }

  /** Thread-safe. */
  int computeLevel(ResourceAccount account) {
    int level = Math.min(LEVEL_WEIGHTS.size() - 1, computeSizeClass(account.getSizeNanos()));
    return level == CpuPolicy.LONG_LEVEL
            && account.getCpuWait().getNanos() > CpuPolicy.MAX_INTERACTIVE_WAIT_NANOS
        ? CpuPolicy.FIRST_AGING_LEVEL
        : level;
  }

  /** Returns the level that a statement would have if there were no last one. */
  private int computeSizeClass(long sizeNanos) {
    int sizeClass = 0;
    while (sizeNanos > getUpperBoundNanos(sizeClass)) {
      sizeClass++;
    }
    return sizeClass;
  }

  private long getUpperBoundNanos(int sizeClass) {
    return LongMath.saturatedMultiply(
        firstLevelNanos, LongMath.saturatedPow(CpuPolicy.LEVEL_SIZE_RATIO, sizeClass));
  }

  /**
   * Returns the statement's remaining time. An unknown one counts as a part of its used time,
   * rounded to a size class so that the rank rarely changes.
   */
  private long estimateRemainingNanos(ResourceAccount account) {
    long usedBoundNanos =
        getUpperBoundNanos(computeSizeClass(account.applyDiscount(account.getUsedNanos())));
    return Math.max(
        account.applyDiscount(account.estimateRemainingNanos()),
        usedBoundNanos / (2 * CpuPolicy.LEVEL_SIZE_RATIO));
  }

  private long computeRank(ResourceAccount account, int level) {
    long remainingNanos = estimateRemainingNanos(account);
    return level < CpuPolicy.FIRST_AGING_LEVEL
        ? remainingNanos
        : CpuScheduler.computeAgingRank(account.getAgeStartNanos(), remainingNanos);
  }

  /**
   * Returns the size from which a new statement would be served after one of {@code sizeNanos} and
   * {@code ageNanos}. Thread-safe.
   */
  long computeAgedSize(long sizeNanos, long ageNanos) {
    int level = Math.min(LEVEL_WEIGHTS.size() - 1, computeSizeClass(sizeNanos));
    if (level < CpuPolicy.FIRST_AGING_LEVEL) {
      return sizeNanos;
    }
    double halvingCount =
        (double) Math.min(ageNanos, CpuPolicy.MAX_AGE_NANOS) / CpuPolicy.AGING_HALF_LIFE_NANOS;
    return Math.max(getUpperBoundNanos(level - 1), (long) (sizeNanos / Math.pow(2, halvingCount)));
  }

  /** Moves the entries that have waited too long for a level without aging. */
  void moveOverdueEntries() {
    List<Entry<T>> overdue = new ArrayList<>();
    levels
        .get(CpuPolicy.LONG_LEVEL)
        .entries
        .removeIf(entry -> computeLevel(entry.account) > entry.level && overdue.add(entry));
    for (Entry<T> entry : overdue) {
      forgetEntry(entry);
      add(entry.account, entry.work);
    }
  }

  void add(ResourceAccount account, T work) {
    int index = computeLevel(account);
    long rankNanos = computeRank(account, index);
    account.addCpuDemand(1, 0);
    Level level = levels.get(index);
    // An idle level earns no credit.
    level.virtualNanos = Math.max(level.virtualNanos, systemVirtualNanos);
    level.entries.add(account.getGroup(), new Entry<>(work, account, index, rankNanos));
    size++;
  }

  /**
   * Removes the next entry that may start while {@code busyCount} threads hold cores. While one of
   * level 0 waits, the cores may be oversubscribed, so it starts before the end of a slice.
   */
  @Nullable Entry<T> poll(int busyCount, ReservedCores reserved) {
    // Levels that may not start would otherwise lose their shares to a saturated level 0.
    boolean mayOversubscribe = !levels.getFirst().entries.isEmpty();
    ReservedCores applied = hasShortBacklog() ? reserved : reserved.withoutCompiler();
    Level next = null;
    for (int index = 0;
        index < levels.size()
            && busyCount < applied.computeLimit(mayOversubscribe ? 0 : index, coreCount);
        index++) {
      Level level = levels.get(index);
      if (!level.entries.isEmpty() && (next == null || level.virtualNanos < next.virtualNanos)) {
        next = level;
      }
    }
    if (next == null) {
      return null;
    }
    systemVirtualNanos = Math.max(systemVirtualNanos, next.virtualNanos);
    Entry<T> entry = requireNonNull(next.entries.poll());
    forgetEntry(entry);
    return entry;
  }

  /**
   * Only such a backlog justifies idle cores for the compiler. New query shapes keep it busy in a
   * warm process too, where its cores would come from the few that long statements have.
   */
  private boolean hasShortBacklog() {
    return countEntries(CpuPolicy.LONG_LEVEL) >= CpuPolicy.SHORT_BACKLOG_PER_CORE * coreCount;
  }

  /** Returns whether the next statement of an aging level has waited {@code nanos} in all. */
  boolean hasAgingEntryWaited(long nanos) {
    return levels.subList(CpuPolicy.FIRST_AGING_LEVEL, levels.size()).stream()
        .map(level -> level.entries.peek())
        .anyMatch(entry -> entry != null && entry.account.getCpuWait().getNanos() >= nanos);
  }

  private void forgetEntry(Entry<T> entry) {
    entry.account.addCpuDemand(-1, 0);
    size--;
  }

  /** Returns the number of entries in the first {@code levelCount} levels. */
  int countEntries(int levelCount) {
    int count = 0;
    for (int index = 0; index < levelCount; index++) {
      count += levels.get(index).entries.size();
    }
    return count;
  }

  int countEntries(int levelCount, WorkloadGroup group) {
    return IntStream.range(0, levelCount)
        .map(index -> levels.get(index).entries.countItems(group))
        .sum();
  }

  /** Charges a turn that began in the level with {@code index}. */
  void chargeService(WorkloadGroup group, int index, long nanos) {
    Level level = levels.get(index);
    level.entries.chargeService(group, (double) nanos);
    level.virtualNanos =
        Math.min(
            level.virtualNanos + nanos / level.weight,
            systemVirtualNanos + CpuPolicy.MAX_LEVEL_DEBT_NANOS);
  }

  void removeIf(Predicate<T> condition) {
    for (Level level : levels) {
      level.entries.removeIf(entry -> {
        boolean isRemoved = condition.test(entry.work);
        if (isRemoved) {
          forgetEntry(entry);
        }
        return isRemoved;
      });
    }
  }

  int size() {
    return size;
  }
}
