package dev.skipline.planner.access;

import com.github.benmanes.caffeine.cache.AsyncCache;
import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.google.common.collect.Interner;
import com.google.common.collect.Interners;
import dev.skipline.core.codec.RecordCodec;
import dev.skipline.core.filter.Filter;
import dev.skipline.core.vector.Batch;
import dev.skipline.core.vector.BatchCursor;
import dev.skipline.engine.plan.ScanOutput;
import dev.skipline.engine.plan.SortKey;
import dev.skipline.planner.database.QueryContext;
import dev.skipline.planner.database.QueryStatistics;
import dev.skipline.planner.database.TableQuery;
import dev.skipline.storage.part.FileId;
import java.nio.ByteBuffer;
import java.time.LocalDate;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Complete results of plans over immutable parts, which therefore need no invalidation. An entry
 * that is still being computed lets identical concurrent requests share one execution. Thread-safe.
 */
public final class ResultCache {
  private static final int ENTRY_OVERHEAD_BYTES = 256;
  private static final long MAX_BLOCK_KEY_BYTES = 32 << 20;

  private record PlanDefinition(
      Filter filter,
      ScanOutput output,
      boolean partial,
      List<SortKey> groupOrder,
      long groupLimit) {}

  /** A serialized plan, shared by all its entries. */
  static final class Plan {
    private final byte[] bytes;
    private final int hash;

    private Plan(ByteBuffer encoded) {
      bytes = new byte[encoded.remaining()];
      encoded.get(bytes);
      hash = Arrays.hashCode(bytes);
    }

    @Override
    public boolean equals(Object other) {
      return other instanceof Plan plan && Arrays.equals(bytes, plan.bytes);
    }

    @Override
    public int hashCode() {
      return hash;
    }
  }

  record Key(Plan plan, List<FileId> partIds) {}

  record Block(Plan plan, LocalDate month) {}

  private final Interner<Plan> plans = Interners.newWeakInterner();
  private final AsyncCache<Key, Optional<List<Batch>>> entries;
  private final long maxEntryBytes;

  /** The key under which a plan's parts in one month were last cached together. */
  private final Cache<Block, Key> blockKeys =
      Caffeine.newBuilder()
          .maximumWeight(MAX_BLOCK_KEY_BYTES)
          .executor(Runnable::run)
          .<Block, Key>weigher((_, key) -> weighEntry(key, Optional.empty()))
          .build();

  public ResultCache(long capacityBytes) {
    maxEntryBytes = Math.min(capacityBytes / 32, 16 << 20);
    entries =
        Caffeine.newBuilder()
            .maximumWeight(capacityBytes)
            .executor(Runnable::run)
            .weigher(ResultCache::weighEntry)
            .buildAsync();
  }

  private static int weighEntry(Key key, Optional<List<Batch>> result) {
    long byteCount = ENTRY_OVERHEAD_BYTES + key.plan.bytes.length + 8L * key.partIds.size();
    for (Batch batch : result.orElse(List.of())) {
      byteCount += batch.estimateBytes();
    }
    return Math.clamp(byteCount, 0, Integer.MAX_VALUE);
  }

  /**
   * Returns the block's earlier key if {@code partIds} has all of its parts, otherwise a key for
   * {@code partIds}.
   */
  Key chooseBlockKey(Block block, Set<FileId> partIds) {
    return blockKeys
        .asMap()
        .compute(
            block,
            (_, earlier) ->
                earlier != null && partIds.containsAll(earlier.partIds)
                    ? earlier
                    : new Key(block.plan, List.copyOf(partIds)));
  }

  long getMaxEntryBytes() {
    return maxEntryBytes;
  }

  Plan createPartialPlan(Filter filter, ScanOutput output) {
    return internPlan(new PlanDefinition(filter, output, true, List.of(), ScanOutput.NO_LIMIT));
  }

  Plan createFinalPlan(Filter filter, TableQuery query) {
    return internPlan(
        new PlanDefinition(filter, query.output(), false, query.groupOrder(), query.groupLimit()));
  }

  private Plan internPlan(PlanDefinition definition) {
    return plans.intern(new Plan(RecordCodec.encode(PlanDefinition.class, definition)));
  }

  /** Returns the entry of {@code key}. The caller becomes its owner if there was none. */
  Entry acquireEntry(Key key) {
    CompletableFuture<Optional<List<Batch>>> created = new CompletableFuture<>();
    CompletableFuture<Optional<List<Batch>>> existing = entries.asMap().putIfAbsent(key, created);
    return new Entry(key, existing == null ? created : existing, existing == null);
  }

  /** An owner must publish or abandon all of its entries before it waits for another's. */
  final class Entry {
    private final Key key;
    private final CompletableFuture<Optional<List<Batch>>> result;
    private final boolean owned;

    private Entry(Key key, CompletableFuture<Optional<List<Batch>>> result, boolean owned) {
      this.key = key;
      this.result = result;
      this.owned = owned;
    }

    boolean isOwned() {
      return owned;
    }

    /** Waits for the owner. Returns null if it failed, was cancelled or had too large a result. */
    @Nullable List<Batch> awaitResult(QueryContext context) {
      List<Batch> batches = context.awaitResult(result).orElse(null);
      if (batches != null) {
        context.getStatistics().addCount(QueryStatistics.Counter.CACHE_HITS, 1);
      }
      return batches;
    }

    void publishResult(List<Batch> batches) {
      result.complete(Optional.of(batches));
    }

    /** Removes the entry, unless another caller owns it or it has been published. */
    void abandon() {
      if (owned && !result.isDone()) {
        entries.asMap().remove(key, result);
        result.complete(Optional.empty());
      }
    }
  }

  /**
   * Returns the cached result of {@code key}, or that of {@code source}, caching it if it is small.
   */
  BatchCursor readThrough(Key key, Supplier<BatchCursor> source, QueryContext context) {
    Entry entry = acquireEntry(key);
    if (!entry.isOwned()) {
      List<Batch> batches = entry.awaitResult(context);
      return batches == null ? source.get() : BatchCursor.of(batches);
    }
    try {
      return bufferResult(source.get(), entry);
    } finally {
      entry.abandon();
    }
  }

  private BatchCursor bufferResult(BatchCursor cursor, Entry entry) {
    Deque<Batch> buffered = new ArrayDeque<>();
    try {
      for (long byteCount = 0;
          byteCount <= maxEntryBytes;
          byteCount += buffered.getLast().estimateBytes()) {
        Batch batch = cursor.readBatch();
        if (batch == null) {
          cursor.close();
          List<Batch> batches = List.copyOf(buffered);
          entry.publishResult(batches);
          return BatchCursor.of(batches);
        }
        buffered.add(batch);
      }
    } catch (RuntimeException | Error failure) {
      cursor.close();
      throw failure;
    }
    return new BatchCursor() {
      @Override
      public @Nullable Batch readBatch() {
        return buffered.isEmpty() ? cursor.readBatch() : buffered.removeFirst();
      }

      @Override
      public void close() {
        cursor.close();
      }
    };
  }
}
