package dev.skipline.broker.cache;

import com.github.benmanes.caffeine.cache.AsyncCache;
import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.google.common.hash.HashCode;
import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import com.google.common.primitives.Ints;
import dev.skipline.broker.read.GroupQuery;
import dev.skipline.broker.read.RemoteGroups;
import dev.skipline.core.codec.RecordCodec;
import dev.skipline.core.expression.Expression;
import dev.skipline.core.filter.Filter;
import dev.skipline.core.join.SharedArrays;
import dev.skipline.core.memory.ErasableCaches;
import dev.skipline.core.memory.MemoryReservation;
import dev.skipline.core.task.SemanticsVersion;
import dev.skipline.core.task.TaskMemory;
import dev.skipline.core.vector.Batch;
import dev.skipline.core.vector.BatchCursor;
import dev.skipline.core.vector.ChargedCursor;
import dev.skipline.engine.plan.GroupSelection;
import dev.skipline.engine.plan.ScanOutput;
import dev.skipline.planner.access.LookupPolicy;
import dev.skipline.planner.database.ElapsedTime.Wait;
import dev.skipline.planner.database.QueryContext;
import dev.skipline.planner.database.QueryStatistics;
import dev.skipline.planner.database.TableQuery;
import dev.skipline.storage.part.FileId;
import dev.skipline.storage.part.Table;
import java.util.ArrayDeque;
import java.util.Base64;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Complete results of plans over immutable parts, which therefore need no invalidation. An entry
 * that is still being computed lets identical concurrent requests share one execution. Thread-safe.
 */
public final class ResultCache {
  private static final int ENTRY_OVERHEAD_BYTES = 256;
  private static final int FEATURE_LEVEL_SHIFT = 56;
  private static final long MIN_LARGE_PARTIAL_BYTES = 48 << 10;

  /** Smaller partials are large too if one from each segment would add up to this. */
  private static final long MIN_LARGE_TOTAL_BYTES = 16 << 20;

  /** What earlier queries have shown about the partials of a grouping. */
  enum PartialSize {
    UNKNOWN,
    SMALL,
    LARGE
  }

  private record PlanDefinition(
      long semanticsVersion,
      Filter filter,
      ScanOutput output,
      boolean partial,
      GroupSelection groupSelection) {}

  /** The SHA-256 digest of a serialized plan. */
  record Plan(HashCode digest) {}

  /** What decides the size of a plan's partials. Expressions can be large, so it has their hash. */
  record Grouping(long tableId, int valueCount, int valuesHash, boolean truncated) {
    static Grouping of(Table table, ScanOutput.Groups groups, ScanOutput output) {
      List<Expression> values = GroupQuery.listGroupingValues(groups);
      return new Grouping(
          table.schema().id(),
          values.size(),
          values.hashCode(),
          output instanceof ScanOutput.LeadingGroups);
    }
  }

  public record Key(Plan plan, List<FileId> partIds) {
    /** Returns its key in the shared cache. */
    String computeDigest() {
      Hasher hasher = Hashing.sha256().newHasher().putBytes(plan.digest().asBytes());
      partIds.forEach(id -> hasher.putLong(id.writeId()).putInt(id.index()));
      return Base64.getEncoder().encodeToString(hasher.hash().asBytes());
    }
  }

  /**
   * How an entry's owner ended.
   *
   * @param batches null if it has no result
   * @param byteCount the memory that the entry keeps alive
   */
  private record Outcome(@Nullable List<Batch> batches, long byteCount, boolean isOwnerCanceled) {}

  /** The outcome of an owner that reads {@code rowCount} rows for all its entries. */
  private static final class PendingOutcome extends CompletableFuture<Outcome> {
    final long rowCount;

    PendingOutcome(long rowCount) {
      this.rowCount = rowCount;
    }
  }

  private final AsyncCache<Key, Outcome> entries;
  private final long capacityBytes;
  private final long maxEntryBytes;
  private volatile int featureLevel;

  private final Cache<Grouping, Long> largestPartialBytes =
      Caffeine.newBuilder().maximumSize(10_000).executor(Runnable::run).build();

  private final Cache<Integer, AtomicLong> lookupCounts =
      Caffeine.newBuilder()
          .maximumSize(10_000)
          .expireAfterAccess(LookupPolicy.MAX_HOT_LOOKUP_GAP)
          .executor(Runnable::run)
          .build();

  public ResultCache(long capacityBytes) {
    this.capacityBytes = capacityBytes;
    maxEntryBytes = Math.min(capacityBytes / 48, 16 << 20);
    entries =
        Caffeine.newBuilder()
            .maximumWeight(capacityBytes)
            .executor(Runnable::run)
            .weigher(ResultCache::weighEntry)
            .buildAsync();
    ErasableCaches.registerCache(entries, cache -> cache.synchronous().invalidateAll());
  }

  private static int weighEntry(Key key, Outcome outcome) {
    return Ints.saturatedCast(ENTRY_OVERHEAD_BYTES + 8L * key.partIds.size() + outcome.byteCount);
  }

  public void setFeatureLevel(int level) {
    featureLevel = level;
  }

  /**
   * Returns the version in all keys. It includes the feature level, since a node of an earlier
   * release can compute results that this one has corrected.
   */
  long getKeyVersion() {
    return (long) featureLevel << FEATURE_LEVEL_SHIFT | SemanticsVersion.CACHE_VERSION;
  }

  long getCapacityBytes() {
    return capacityBytes;
  }

  PartialSize getPartialSize(Grouping grouping, long segmentCount) {
    Long byteCount = largestPartialBytes.getIfPresent(grouping);
    if (byteCount == null) {
      return grouping.valueCount == 0 ? PartialSize.SMALL : PartialSize.UNKNOWN;
    }
    return byteCount >= MIN_LARGE_PARTIAL_BYTES || byteCount * segmentCount >= MIN_LARGE_TOTAL_BYTES
        ? PartialSize.LARGE
        : PartialSize.SMALL;
  }

  /** A selective filter makes any grouping small, so one large partial outweighs all small ones. */
  void recordPartialBytes(Grouping grouping, long byteCount) {
    if (grouping.valueCount > 0) {
      largestPartialBytes.asMap().merge(grouping, byteCount, Math::max);
    }
  }

  /** Counts a lookup of a key, and returns how many have come in close succession. */
  public long countLookup(int keyHash) {
    return lookupCounts.get(keyHash, _ -> new AtomicLong()).incrementAndGet();
  }

  boolean hasEntry(Key key) {
    return entries.asMap().containsKey(key);
  }

  public long getMaxEntryBytes() {
    return maxEntryBytes;
  }

  public Plan createPartialPlan(Filter filter, ScanOutput output) {
    return digestPlan(filter, output, true, GroupSelection.ALL);
  }

  public Plan createFinalPlan(Filter filter, TableQuery query) {
    return digestPlan(filter, query.output(), false, query.groupSelection());
  }

  /** Returns a plan that differs from that of the scan, which runs while this entry is owned. */
  Plan createJoinInputPlan(TableQuery query) {
    Plan scan = createFinalPlan(new Filter.Residual(query.predicate()), query);
    return new Plan(Hashing.sha256().hashBytes(scan.digest().asBytes()));
  }

  private Plan digestPlan(
      Filter filter, ScanOutput output, boolean isPartial, GroupSelection selection) {
    SharedArrays arrays = SharedArrays.createNamer();
    var definition =
        new PlanDefinition(
            getKeyVersion(),
            arrays.rewriteFilter(filter),
            output.mapExpressions(arrays::rewriteExpression),
            isPartial,
            selection);
    return new Plan(
        TaskMemory.callScoped(() ->
            Hashing.sha256().hashBytes(RecordCodec.encode(PlanDefinition.class, definition))));
  }

  /** Returns the entry of {@code key}. The caller becomes its owner if there was none. */
  Entry acquireEntry(Key key) {
    return acquireEntry(key, 0);
  }

  /** {@code rowCount} is the size of the whole read that the entry is a part of. */
  Entry acquireEntry(Key key, long rowCount) {
    CompletableFuture<Outcome> created = new PendingOutcome(rowCount);
    CompletableFuture<Outcome> existing = entries.asMap().putIfAbsent(key, created);
    return new Entry(key, existing == null ? created : existing, existing == null);
  }

  /**
   * Like {@link #acquireEntry}, but waits for another owner. If that one is canceled, as by its
   * timeout, one of its waiters succeeds it.
   */
  Entry awaitEntry(Key key, QueryContext context) {
    while (true) {
      Entry entry = acquireEntry(key);
      if (entry.owned || !context.awaitResult(entry.result, Wait.SHARED_RESULT).isOwnerCanceled) {
        return entry;
      }
    }
  }

  /** An owner must publish or abandon all of its entries before it waits for another's. */
  final class Entry {
    private final Key key;
    private final CompletableFuture<Outcome> result;
    private final boolean owned;

    private Entry(Key key, CompletableFuture<Outcome> result, boolean owned) {
      this.key = key;
      this.result = result;
      this.owned = owned;
    }

    boolean isOwned() {
      return owned;
    }

    boolean isPending() {
      return !result.isDone();
    }

    /** Returns whether its owner still works on a read of more than {@code rowCount} rows. */
    boolean hasLargerOwner(long rowCount) {
      return !result.isDone()
          && result instanceof PendingOutcome pending
          && pending.rowCount > rowCount;
    }

    /** Waits for the owner. Returns null if it failed, was cancelled or had too large a result. */
    @Nullable List<Batch> awaitResult(QueryContext context) {
      List<Batch> batches = context.awaitResult(result, Wait.SHARED_RESULT).batches;
      if (batches != null) {
        context.getStatistics().addCount(QueryStatistics.Counter.CACHE_HITS, 1);
      }
      return batches;
    }

    void publishResult(List<Batch> batches, QueryContext context) {
      publishResult(batches, Batch.sumBytes(batches), context);
    }

    /** Waits until the owner's snapshot is validated. Only published results are shared. */
    void publishResult(List<Batch> batches, long byteCount, QueryContext context) {
      context.getValidation().awaitSuccess();
      result.complete(new Outcome(batches, byteCount, false));
    }

    /** Removes the entry, unless another caller owns it or it has been published. */
    void abandon(QueryContext context) {
      if (owned && !result.isDone()) {
        entries.asMap().remove(key, result);
        result.complete(new Outcome(null, 0, context.getCancellation().isCanceled()));
      }
    }
  }

  /**
   * Returns the cached result of {@code key}, or that of {@code source}, caching it if it is small.
   */
  public BatchCursor readThrough(Key key, Supplier<BatchCursor> source, QueryContext context) {
    return readThrough(key, source, _ -> {}, context);
  }

  /** Also passes a result that it adds to the cache to {@code listener}. */
  BatchCursor readThrough(
      Key key, Supplier<BatchCursor> source, Consumer<List<Batch>> listener, QueryContext context) {
    Entry entry = awaitEntry(key, context);
    if (!entry.isOwned()) {
      List<Batch> batches = entry.awaitResult(context);
      return batches == null ? source.get() : new ChargedCursor(batches, context.getMemory());
    }
    try {
      BatchCursor cursor = source.get();
      return cursor instanceof RemoteGroups
          ? cursor
          : bufferResult(cursor, entry, listener, context);
    } finally {
      entry.abandon(context);
    }
  }

  private BatchCursor bufferResult(
      BatchCursor cursor, Entry entry, Consumer<List<Batch>> listener, QueryContext context) {
    Deque<Batch> buffered = new ArrayDeque<>();
    MemoryReservation memory = new MemoryReservation(context.getMemory());
    try {
      for (long byteCount = 0;
          byteCount <= maxEntryBytes;
          byteCount += buffered.getLast().estimateBytes()) {
        Batch batch = cursor.readBatch();
        if (batch == null) {
          cursor.close();
          List<Batch> batches = List.copyOf(buffered);
          entry.publishResult(batches, context);
          listener.accept(batches);
          return new ChargedCursor(batches, context.getMemory());
        }
        buffered.add(batch);
      }
      memory.setBytes(Batch.sumBytes(List.copyOf(buffered)));
    } catch (RuntimeException | Error failure) {
      cursor.close();
      throw failure;
    }
    return new BatchCursor() {
      @Override
      public @Nullable Batch readBatch() {
        if (!buffered.isEmpty()) {
          return buffered.removeFirst();
        }
        memory.close();
        return cursor.readBatch();
      }

      @Override
      public void close() {
        memory.close();
        cursor.close();
      }
    };
  }
}
