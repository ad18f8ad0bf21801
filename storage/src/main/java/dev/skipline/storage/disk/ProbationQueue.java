package dev.skipline.storage.disk;

import com.google.common.base.Suppliers;
import it.unimi.dsi.fastutil.longs.Long2IntLinkedOpenHashMap;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.function.Supplier;

/**
 * Keeps one-off scans from filling the page cache. What a large request reads enters a small FIFO
 * queue, and is evicted when it leaves the queue while memory is short. A range that is read again
 * soon after its eviction skips the queue, and stays for as long as the kernel keeps it.
 * Thread-safe.
 */
public final class ProbationQueue {
  private record Range(long key, int byteCount, long readNanos, Runnable eviction) {}

  private final Supplier<MemoryStatus> memory;
  private final long minAgeNanos;
  private final Queue<Range> ranges = new ArrayDeque<>();

  /** The sizes of the ranges evicted last, by key, oldest first. */
  private final Long2IntLinkedOpenHashMap evictedRanges = new Long2IntLinkedOpenHashMap();

  private long queuedBytes;
  private long evictedBytes;

  /** Creates a queue that keeps each range for {@code minAge}, so that its own scan can use it. */
  public ProbationQueue(Supplier<MemoryStatus> memory, Duration minAge) {
    this.memory = memory;
    minAgeNanos = minAge.toNanos();
  }

  static ProbationQueue createForMachine() {
    return new ProbationQueue(
        Suppliers.memoizeWithExpiration(MemoryStatus::readStatus, Duration.ofMillis(250)),
        DiskPolicy.MIN_PROBATION_TIME);
  }

  /**
   * Records a range that was just read, and evicts older ones on the calling thread.
   *
   * @param key the same for each read of about this range of this file
   */
  public void addRange(long key, int byteCount, Runnable eviction) {
    enqueueRange(new Range(key, byteCount, System.nanoTime(), eviction))
        .forEach(range -> range.eviction.run());
  }

  private synchronized List<Range> enqueueRange(Range added) {
    if (evictedRanges.containsKey(added.key)) {
      return List.of();
    }
    ranges.add(added);
    queuedBytes += computeWeight(added);
    List<Range> victims = new ArrayList<>();
    MemoryStatus status = memory.get();
    while (!ranges.isEmpty()
        && queuedBytes > status.cacheBytes() / DiskPolicy.PROBATION_CACHE_DIVISOR
        && System.nanoTime() - ranges.element().readNanos >= minAgeNanos) {
      Range oldest = ranges.remove();
      queuedBytes -= computeWeight(oldest);
      if (status.isShort()) {
        victims.add(oldest);
        evictedBytes += computeWeight(oldest);
        evictedRanges.addTo(oldest.key, computeWeight(oldest));
      }
    }
    // A scan of more than the page cache must not be admitted by its own repetition.
    while (!evictedRanges.isEmpty() && evictedBytes > status.cacheBytes()) {
      evictedBytes -= evictedRanges.removeFirstInt();
    }
    return victims;
  }

  /** A minimum weight bounds the number of entries. */
  private static int computeWeight(Range range) {
    return Math.max(range.byteCount, DiskPolicy.MIN_READ_COST_BYTES);
  }
}
