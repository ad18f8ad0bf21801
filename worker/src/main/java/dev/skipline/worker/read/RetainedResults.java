package dev.skipline.worker.read;

import static java.util.Objects.requireNonNull;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.Scheduler;
import dev.skipline.core.error.SqlException;
import dev.skipline.core.error.SqlState;
import dev.skipline.core.vector.Batch;
import dev.skipline.engine.aggregate.PartialPartitioner;
import dev.skipline.engine.aggregate.PartialSizes;
import dev.skipline.engine.exchange.GroupMerge;
import dev.skipline.engine.exchange.OutputSpace;
import dev.skipline.engine.exchange.PageRange;
import dev.skipline.engine.exchange.TaskOutput;
import dev.skipline.engine.partition.PackedRows;
import dev.skipline.engine.plan.ScanOutput;
import dev.skipline.engine.plan.ScanResult;
import dev.skipline.engine.plan.ScanStatistics;
import dev.skipline.engine.spill.SpillSpace;
import dev.skipline.rpc.NodeTask;
import dev.skipline.rpc.RpcServer.ChargedResponse;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.UUID;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Large results of scans and outputs of tasks that wait on a storage node, charged to its memory,
 * until a broker or other tasks pull them. Replies of many nodes thus cannot exhaust a broker. One
 * that is neither pulled nor renewed expires, as after its broker's death. A node that needs the
 * memory drops a result, and the broker computes it again. Thread-safe.
 */
final class RetainedResults {
  /** Outputs spill once they take this share of the heap. */
  private static final int OUTPUT_HEAP_DIVISOR = 6;

  /**
   * Holds a scan's result, which becomes an output if it is pulled by bucket, or a task's output.
   */
  private static final class Entry {
    final NodeTask task;
    @Nullable ScanResult result;
    volatile @Nullable TaskOutput output;
    int valueBucketCount;

    Entry(NodeTask task) {
      this.task = task;
    }

    void close() {
      TaskOutput current = output;
      if (current != null) {
        current.close();
      }
      task.close();
    }
  }

  private final Cache<UUID, Entry> entries;
  private final OutputSpace outputSpace;

  RetainedResults(Duration idleTimeout, SpillSpace spillSpace) {
    outputSpace =
        new OutputSpace(spillSpace, Runtime.getRuntime().maxMemory() / OUTPUT_HEAP_DIVISOR);
    entries =
        Caffeine.newBuilder()
            .expireAfterAccess(idleTimeout)
            .scheduler(Scheduler.systemScheduler())
            .executor(Runnable::run)
            .<UUID, Entry>evictionListener((_, entry, _) -> requireNonNull(entry).close())
            .build();
  }

  /** Returns a reply body with {@code result} itself if it is small, otherwise with a reference. */
  ReadProtocol.Body packResult(
      ScanResult result, ScanOutput output, long maxInlineBytes, NodeTask producer) {
    long[] partialBytes = new long[result.partials().size()];
    long byteCount = 0;
    for (int i = 0; i < partialBytes.length; i++) {
      partialBytes[i] = Batch.sumBytes(result.partials().get(i));
      byteCount += partialBytes[i];
    }
    if (byteCount <= maxInlineBytes) {
      return new ReadProtocol.Scanned(result);
    }
    Entry entry = createEntry(producer);
    entry.result = result;
    UUID resultId = addEntry(entry, producer);
    try {
      producer.getMemory().releaseBytes(byteCount);
      entry.task.getMemory().reserveBytes(byteCount);
    } catch (SqlException failure) {
      discardResult(resultId);
      throw failure;
    }
    List<Batch> partials = result.partials().stream().flatMap(List::stream).toList();
    return new ReadProtocol.RetainedResult(
        resultId,
        partialBytes,
        PartialPartitioner.hasLargeGroup(partials),
        result.statistics(),
        null,
        0,
        PartialPartitioner.hasDenseSets(output, partials),
        PartialSizes.measurePartials(output, partials));
  }

  /**
   * Returns a reply body for the output that {@code writer} fills: its cells if they are few, and
   * otherwise a reference.
   *
   * @param writer returns what it has scanned, which is {@code chunkCount} chunks
   */
  ReadProtocol.Body writeOutput(
      NodeTask producer,
      ExchangeProtocol.TaskLimits limits,
      int chunkCount,
      Function<TaskOutput, ScanStatistics> writer) {
    Entry entry = createEntry(producer);
    TaskOutput output =
        new TaskOutput(outputSpace, entry.task.getMemory(), limits.maxMemoryBytes());
    entry.output = output;
    boolean isRetained = false;
    try {
      ScanStatistics statistics = writer.apply(output);
      output.seal();
      if (output.sumBytes() <= limits.maxInlineBytes()) {
        List<Batch> batches = joinCells(output.readPage(PageRange.ALL, Long.MAX_VALUE).cells());
        return new ReadProtocol.Scanned(new ScanResult(List.of(batches), chunkCount, statistics));
      }
      producer.getCancellation().throwIfCanceled();
      isRetained = true;
      return new ReadProtocol.RetainedResult(
          addEntry(entry, producer),
          new long[] {output.sumBytes()},
          false,
          statistics,
          output.getBucketBytes(),
          output.getSpilledBytes(),
          false,
          null);
    } finally {
      if (!isRetained) {
        entry.close();
      }
    }
  }

  private static List<Batch> joinCells(List<PackedRows> cells) {
    return cells.isEmpty() ? List.of() : List.of(PackedRows.concatenateCells(cells));
  }

  private static Entry createEntry(NodeTask producer) {
    producer.getCancellation().throwIfCanceled();
    NodeTask task = producer.tryCreateSibling();
    if (task == null) {
      throw new SqlException(SqlState.QUERY_CANCELED, "the query has ended");
    }
    return new Entry(task);
  }

  private UUID addEntry(Entry entry, NodeTask producer) {
    UUID resultId = UUID.randomUUID();
    entries.put(resultId, entry);
    entry.task.getCancellation().addListener(_ -> discardResult(resultId));
    producer.addResponseLossListener(() -> discardResult(resultId));
    return resultId;
  }

  /** Removes a result, which stays charged until its reply is sent. */
  ChargedResponse<ReadProtocol.Reply> takeResult(
      UUID resultId, Function<ReadProtocol.Body, ReadProtocol.Reply> replyFactory) {
    Entry entry = entries.asMap().remove(resultId);
    ScanResult result = entry == null ? null : entry.result;
    return new ChargedResponse<>(
        replyFactory.apply(
            result == null ? new ReadProtocol.Expired() : new ReadProtocol.Scanned(result)),
        entry == null ? null : entry.task);
  }

  private @Nullable Entry accessEntry(UUID resultId) {
    Entry entry = entries.getIfPresent(resultId);
    if (entry != null) {
      entry.task.recordActivity();
    }
    return entry;
  }

  private static SqlException createExpiryError(ExchangeProtocol.PageRequest request) {
    return SqlException.of(
        SqlState.CLUSTER_UNAVAILABLE, "held result %s has expired", request.resultId());
  }

  /** Restarts the idle timeout of a result. Returns false if it is not held. */
  boolean renewResult(UUID resultId) {
    return accessEntry(resultId) != null;
  }

  void discardResult(UUID resultId) {
    Entry entry = entries.asMap().remove(resultId);
    if (entry != null) {
      entry.close();
    }
  }

  /** Like {@link #readPage}, with a task for the encoded copy. */
  ChargedResponse<ExchangeProtocol.Page> pullPage(ExchangeProtocol.PageRequest request) {
    ExchangeProtocol.Page page = readPage(request);
    Entry entry = accessEntry(request.resultId());
    return new ChargedResponse<>(page, entry == null ? null : entry.task.tryCreateSibling());
  }

  /** Returns one page. The result stays, so that the task that reads it can be repeated. */
  ExchangeProtocol.Page readPage(ExchangeProtocol.PageRequest request) {
    Entry entry = accessEntry(request.resultId());
    if (entry == null) {
      throw createExpiryError(request);
    }
    List<Batch> batches;
    PageRange next;
    if (request.readsResultGroup()) {
      synchronized (entry) {
        if (entry.result == null) {
          throw createExpiryError(request);
        }
        batches = entry.result.partials().get(request.range().bucket());
      }
      next = PageRange.ofBuckets(0, 0);
    } else {
      TaskOutput.Page page =
          getOutput(entry, request).readPage(request.range(), request.maxBytes());
      batches = joinCells(page.cells());
      next = page.next();
    }
    long byteCount = Batch.sumBytes(batches);
    return new ExchangeProtocol.Page(
        byteCount > request.reservedBytes() ? List.of() : batches, byteCount, next);
  }

  private TaskOutput getOutput(Entry entry, ExchangeProtocol.PageRequest request) {
    GroupMerge merge = request.merge();
    synchronized (entry) {
      // A repeated scan that had to spill is partitioned by key before its first pull.
      if (entry.result != null
          || (merge != null && merge.valueBucketCount() != entry.valueBucketCount)) {
        try {
          // A local reader that is canceled or preempted must not destroy what other tasks read.
          return entry
              .task
              .getCancellation()
              .callBound(() -> partitionResult(entry, requireNonNull(merge)));
        } catch (RuntimeException | Error failure) {
          discardResult(request.resultId());
          throw failure;
        }
      }
      return requireNonNull(entry.output);
    }
  }

  private TaskOutput partitionResult(Entry entry, GroupMerge merge) {
    try (TaskOutput byKey = entry.output) {
      TaskOutput output = new TaskOutput(outputSpace, entry.task.getMemory(), Long.MAX_VALUE);
      entry.output = output;
      entry.valueBucketCount = merge.valueBucketCount();
      if (byKey == null) {
        moveResult(entry, merge, output);
      }
      for (PageRange range = PageRange.ALL; byKey != null && !range.isEmpty(); ) {
        TaskOutput.Page page = byKey.readPage(range, ReadProtocol.MAX_INLINE_BYTES);
        joinCells(page.cells())
            .forEach(cells -> merge.packPartial(cells).forEach(output::addPacked));
        range = page.next();
      }
      output.seal();
      return output;
    }
  }

  private static void moveResult(Entry entry, GroupMerge merge, TaskOutput output) {
    Deque<Batch> partials = new ArrayDeque<>();
    requireNonNull(entry.result).partials().forEach(partials::addAll);
    entry.result = null;
    while (!partials.isEmpty()) {
      List<Batch> next = merge.takeNextPartials(partials);
      List<Batch> packed = merge.packPartials(next);
      entry.task.getMemory().releaseBytes(Batch.sumBytes(next));
      packed.forEach(output::addPacked);
    }
  }

  List<UUID> listResultIds() {
    return List.copyOf(entries.asMap().keySet());
  }
}
