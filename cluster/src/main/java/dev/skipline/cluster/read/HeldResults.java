package dev.skipline.cluster.read;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNull;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.Scheduler;
import dev.skipline.core.error.SqlException;
import dev.skipline.core.error.SqlState;
import dev.skipline.core.vector.Batch;
import dev.skipline.engine.aggregate.PartialPartitioner;
import dev.skipline.engine.memory.MemoryBudget;
import dev.skipline.engine.plan.ScanResult;
import java.time.Duration;
import java.util.List;
import java.util.UUID;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Large results that wait on a storage node, charged to its memory, until a broker or the nodes of
 * a distributed merge fetch them. Replies of many nodes thus cannot exhaust a broker. Thread-safe.
 */
final class HeldResults {

  private static final class Entry {
    final MemoryBudget memory;
    @Nullable ScanResult result;
    List<List<Batch>> partitions = List.of();

    Entry(ScanResult result, MemoryBudget memory) {
      this.result = result;
      this.memory = memory;
    }
  }

  private final Supplier<MemoryBudget> budgets;
  private final Cache<UUID, Entry> entries;

  HeldResults(Supplier<MemoryBudget> budgets, Duration idleTimeout) {
    this.budgets = budgets;
    entries =
        Caffeine.newBuilder()
            .expireAfterAccess(idleTimeout)
            .scheduler(Scheduler.systemScheduler())
            .executor(Runnable::run)
            .<UUID, Entry>removalListener((_, entry, _) -> requireNonNull(entry).memory.close())
            .build();
  }

  /** Returns a reply body with {@code result} itself if it is small, otherwise with a reference. */
  ReadProtocol.Body packResult(ScanResult result, long maxInlineBytes) {
    long[] partialBytes = new long[result.partials().size()];
    long byteCount = 0;
    for (int i = 0; i < partialBytes.length; i++) {
      partialBytes[i] = Batch.sumBytes(result.partials().get(i));
      byteCount += partialBytes[i];
    }
    if (byteCount <= maxInlineBytes) {
      return new ReadProtocol.Scanned(result);
    }
    MemoryBudget memory = budgets.get();
    memory.reserveBytes(byteCount);
    UUID resultId = UUID.randomUUID();
    entries.put(resultId, new Entry(result, memory));
    boolean hasLargeGroup =
        PartialPartitioner.hasLargeGroup(result.partials().stream().flatMap(List::stream).toList());
    return new ReadProtocol.Held(resultId, partialBytes, hasLargeGroup, result.statistics());
  }

  ReadProtocol.Body takeResult(UUID resultId) {
    Entry entry = entries.asMap().remove(resultId);
    return entry == null || entry.result == null
        ? new ReadProtocol.Expired()
        : new ReadProtocol.Scanned(entry.result);
  }

  private static SqlException createExpiryError(ReadProtocol.PartitionRequest request) {
    return SqlException.of(
        SqlState.CLUSTER_UNAVAILABLE, "held result %s has expired", request.resultId());
  }

  /** Restarts the idle timeout of a result. Returns false if it is not held. */
  boolean renewResult(UUID resultId) {
    return entries.getIfPresent(resultId) != null;
  }

  void discardResult(UUID resultId) {
    entries.invalidate(resultId);
  }

  /**
   * Returns one partition. The result stays, so that the merge of that partition can be repeated.
   */
  ReadProtocol.Partition getPartition(ReadProtocol.PartitionRequest request) {
    List<Batch> partials = selectPartials(request);
    long byteCount = Batch.sumBytes(partials);
    return new ReadProtocol.Partition(
        byteCount > request.maxBytes() ? List.of() : partials, byteCount);
  }

  private List<Batch> selectPartials(ReadProtocol.PartitionRequest request) {
    Entry entry = entries.getIfPresent(request.resultId());
    if (entry == null) {
      throw createExpiryError(request);
    }
    ReadProtocol.Share share = request.share();
    synchronized (entry) {
      if (share == null) {
        if (entry.result == null) {
          throw createExpiryError(request);
        }
        return entry.result.partials().get(request.resultIndex());
      }
      if (entry.result != null) {
        entry.partitions =
            PartialPartitioner.partitionPartials(
                share.groups(),
                entry.result.partials().stream().flatMap(List::stream).toList(),
                share.partitionCount(),
                share.splitsByValue());
        entry.result = null;
      }
      checkArgument(
          entry.partitions.size() == share.partitionCount(),
          "partition count of a held result changed");
      return entry.partitions.get(share.partitionIndex());
    }
  }
}
