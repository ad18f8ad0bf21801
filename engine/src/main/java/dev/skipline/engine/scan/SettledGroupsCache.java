package dev.skipline.engine.scan;

import dev.skipline.core.error.SqlException;
import dev.skipline.core.expression.Expression.ColumnReference;
import dev.skipline.core.memory.ErasableCaches;
import dev.skipline.core.memory.MemoryBudget;
import dev.skipline.core.memory.MemoryHolder;
import dev.skipline.core.vector.Batch;
import dev.skipline.engine.aggregate.KeyedScan;
import dev.skipline.engine.plan.ScanOutput;
import dev.skipline.engine.plan.SegmentScan;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicIntegerArray;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A storage node's partial groups of {@link KeyedScan#settledScans}, by key range, so that a
 * sliding window scans only its edges. Segments are immutable, so no entry is ever invalid. The
 * node's pool takes back unused entries, least recent first. Thread-safe.
 */
public final class SettledGroupsCache implements MemoryHolder, AutoCloseable {
  /** The cache may use this fraction of the node's pool. */
  private static final int POOL_SHARE_DIVISOR = 8;

  /** Bounds the keys and ranges, which are not charged. */
  private static final int MAX_ENTRY_COUNT = 64;

  private static final int[] NO_CHUNKS = {};

  /** Arrays are compared by identity, so {@code scans} have theirs in {@code chunks}. */
  private record Key(
      ScanOutput.Groups groups,
      ColumnReference key,
      List<SegmentScan> scans,
      List<IntList> chunks) {
    static Key of(KeyedScan keyed) {
      List<SegmentScan> scans = keyed.settledScans();
      return new Key(
          keyed.groups(),
          keyed.key(),
          scans.stream().map(scan -> scan.selectChunks(NO_CHUNKS, scan.firstRow())).toList(),
          scans.stream().map(scan -> IntList.of(scan.chunks())).toList());
    }
  }

  /** The groups of some scans. It stays cached until each task that acquired it has closed it. */
  final class Entry implements AutoCloseable {
    final KeyRanges ranges;
    private final Map<Integer, List<Batch>> partialsByRange = new HashMap<>();
    private long chargedBytes;
    private int leaseCount;
    private boolean isFull;

    private Entry(KeyRanges ranges) {
      this.ranges = ranges;
    }

    /** Returns null if the range is not cached. Nobody may modify the batches. */
    @Nullable List<Batch> findPartials(int range) {
      synchronized (SettledGroupsCache.this) {
        return partialsByRange.get(range);
      }
    }

    /** Once a range does not fit, the entry serves only those that it has. */
    void addPartials(int range, List<Batch> partials) {
      long byteCount = partials.stream().mapToLong(Batch::estimateBytes).sum();
      synchronized (SettledGroupsCache.this) {
        if (isFull || partialsByRange.containsKey(range)) {
          return;
        }
        isFull = chargedBytes + byteCount > memory.getLimitBytes() / 2 || !chargeBytes(byteCount);
        if (!isFull) {
          chargedBytes += byteCount;
          partialsByRange.put(range, partials);
        }
      }
    }

    @Override
    public void close() {
      synchronized (SettledGroupsCache.this) {
        leaseCount--;
      }
    }
  }

  private final LinkedHashMap<Key, Entry> entries = new LinkedHashMap<>(16, 0.75f, true);

  /** Filling an entry costs time and memory, so a key gets one only when it recurs. */
  private final AtomicIntegerArray recentKeyHashes = new AtomicIntegerArray(1024);

  private final MemoryBudget memory;

  public SettledGroupsCache(MemoryBudget nodePool) {
    memory =
        new MemoryBudget(
            "settled groups cache", nodePool.getLimitBytes() / POOL_SHARE_DIVISOR, nodePool);
    memory.setHolder(this);
    ErasableCaches.registerCache(this, SettledGroupsCache::clearEntries);
  }

  /**
   * Returns the entry of the settled scans of {@code keyed}, or null if they are to have none yet.
   *
   * @param divideChunks gives the ranges of a new entry
   */
  @Nullable Entry acquireEntry(KeyedScan keyed, Supplier<KeyRanges> divideChunks) {
    if (keyed.settledScans().isEmpty()) {
      return null;
    }
    Key key = Key.of(keyed);
    Entry entry = pinEntry(key, null);
    int hash = key.hashCode();
    return entry != null
            || recentKeyHashes.getAndSet(Math.floorMod(hash, recentKeyHashes.length()), hash)
                != hash
        ? entry
        : pinEntry(key, new Entry(divideChunks.get()));
  }

  private synchronized @Nullable Entry pinEntry(Key key, @Nullable Entry created) {
    Entry entry = entries.computeIfAbsent(key, _ -> created);
    if (entry != null) {
      entry.leaseCount++;
      evictEntries(0);
    }
    return entry;
  }

  private boolean chargeBytes(long byteCount) {
    evictEntries(byteCount - memory.getUnreservedBytes());
    return byteCount <= memory.getUnreservedBytes() && memory.tryReserveBytes(byteCount);
  }

  private synchronized void evictEntries(long bytes) {
    long remainingBytes = bytes;
    Iterator<Entry> iterator = entries.values().iterator();
    while (iterator.hasNext() && (remainingBytes > 0 || entries.size() > MAX_ENTRY_COUNT)) {
      Entry entry = iterator.next();
      if (entry.leaseCount == 0) {
        iterator.remove();
        memory.releaseBytes(entry.chargedBytes);
        remainingBytes -= entry.chargedBytes;
      }
    }
  }

  /** Also empties the entries in use, whose tasks then scan the remaining ranges. */
  private synchronized void clearEntries() {
    for (Entry entry : entries.values()) {
      entry.isFull = true;
      entry.partialsByRange.clear();
      memory.releaseBytes(entry.chargedBytes);
    }
    entries.clear();
  }

  @Override
  public boolean isIdle() {
    return true;
  }

  @Override
  public void revokeMemory(long bytes, SqlException reason) {
    evictEntries(bytes);
  }

  @Override
  public void close() {
    clearEntries();
  }
}
