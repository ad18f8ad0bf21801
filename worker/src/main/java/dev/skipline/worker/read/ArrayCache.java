package dev.skipline.worker.read;

import dev.skipline.core.codec.RecordCodec;
import dev.skipline.core.error.SqlException;
import dev.skipline.core.memory.ErasableCaches;
import dev.skipline.core.memory.MemoryBudget;
import dev.skipline.core.memory.MemoryHolder;
import dev.skipline.core.vector.Vector;
import dev.skipline.core.vector.VectorList;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The key sets and join table columns that requests name by digest, with the indexes built on them.
 * They are charged to the node's pool, which takes back the unused ones, least recent first. An
 * array that does not fit is charged to the request that carried it. Thread-safe.
 */
final class ArrayCache implements MemoryHolder, AutoCloseable {
  /** The cache may use this fraction of the node's pool. */
  private static final int POOL_SHARE_DIVISOR = 4;

  private static final class Entry {
    final VectorList array;
    long chargedBytes;
    int leaseCount;

    Entry(VectorList array) {
      this.array = array;
    }
  }

  private final LinkedHashMap<String, Entry> entries = new LinkedHashMap<>(16, 0.75f, true);
  private final MemoryBudget memory;

  ArrayCache(MemoryBudget nodePool) {
    memory =
        new MemoryBudget(
            "join table cache", nodePool.getLimitBytes() / POOL_SHARE_DIVISOR, nodePool);
    memory.setHolder(this);
    ErasableCaches.registerCache(this, cache -> cache.evictEntries(Long.MAX_VALUE));
  }

  /** The arrays of one request, which stay cached until it is closed. */
  final class Lease implements AutoCloseable {
    private final Map<String, VectorList> arrays = new HashMap<>();
    private final Map<String, Entry> pinned = new HashMap<>();
    private final List<String> missingDigests = new ArrayList<>();

    Map<String, VectorList> getArrays() {
      return arrays;
    }

    List<String> getMissingDigests() {
      return missingDigests;
    }

    @Override
    public void close() {
      releaseEntries(pinned);
    }
  }

  /** Returns an array without pinning it; null if it is not cached. */
  synchronized @Nullable VectorList findArray(String digest) {
    Entry entry = entries.get(digest);
    return entry == null ? null : entry.array;
  }

  /**
   * Finds or decodes each of {@code references}. Decoding is charged to {@code taskMemory}.
   *
   * @param copies by digest, arrays from other nodes, whose decoded bytes are charged already
   */
  Lease acquireArrays(
      List<ReadProtocol.ArrayReference> references,
      Map<String, VectorList> copies,
      MemoryBudget taskMemory) {
    Lease lease = new Lease();
    try {
      for (ReadProtocol.ArrayReference reference : references) {
        VectorList array = copies.get(reference.digest());
        if (array == null) {
          if (pinEntry(reference.digest(), lease)) {
            continue;
          }
          if (reference.content() == null) {
            lease.missingDigests.add(reference.digest());
            continue;
          }
          taskMemory.reserveBytes(reference.decodedBytes());
          array = new VectorList(RecordCodec.decode(Vector.class, reference.content().slice()));
        }
        if (addEntry(reference.digest(), array, lease)) {
          taskMemory.releaseBytes(reference.decodedBytes());
        } else {
          lease.arrays.put(reference.digest(), array);
        }
      }
      return lease;
    } catch (RuntimeException | Error failure) {
      lease.close();
      throw failure;
    }
  }

  private synchronized boolean pinEntry(String digest, Lease lease) {
    Entry entry = entries.get(digest);
    if (entry != null) {
      entry.leaseCount++;
      lease.pinned.put(digest, entry);
      lease.arrays.put(digest, entry.array);
    }
    return entry != null;
  }

  private synchronized boolean addEntry(String digest, VectorList array, Lease lease) {
    Entry entry = new Entry(array);
    if (!entries.containsKey(digest) && updateCharge(entry)) {
      entries.put(digest, entry);
    }
    return pinEntry(digest, lease);
  }

  /** Takes over the charge for the indexes that the request built, or else drops their entries. */
  private synchronized void releaseEntries(Map<String, Entry> pinned) {
    pinned.forEach((digest, entry) -> {
      boolean isCharged = updateCharge(entry);
      if (--entry.leaseCount == 0 && !isCharged) {
        entries.remove(digest);
        memory.releaseBytes(entry.chargedBytes);
      }
    });
    pinned.clear();
  }

  private boolean updateCharge(Entry entry) {
    long addedBytes = entry.array.estimateBytes() - entry.chargedBytes;
    if (addedBytes == 0) {
      return true;
    }
    if (entry.chargedBytes + addedBytes > memory.getLimitBytes()) {
      return false;
    }
    evictEntries(addedBytes - memory.getUnreservedBytes());
    if (addedBytes > memory.getUnreservedBytes() || !memory.tryReserveBytes(addedBytes)) {
      return false;
    }
    entry.chargedBytes += addedBytes;
    return true;
  }

  private synchronized void evictEntries(long bytes) {
    long remainingBytes = bytes;
    for (Iterator<Entry> iterator = entries.values().iterator();
        remainingBytes > 0 && iterator.hasNext(); ) {
      Entry entry = iterator.next();
      if (entry.leaseCount == 0) {
        iterator.remove();
        memory.releaseBytes(entry.chargedBytes);
        remainingBytes -= entry.chargedBytes;
      }
    }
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
    evictEntries(Long.MAX_VALUE);
  }
}
