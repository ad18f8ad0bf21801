package dev.skipline.broker.cache;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.google.common.primitives.Ints;
import dev.skipline.core.filter.Filter;
import dev.skipline.core.join.JoinPolicy;
import dev.skipline.core.schema.Projection;
import dev.skipline.core.vector.Batch;
import dev.skipline.engine.spill.SpillPolicy;
import dev.skipline.planner.access.AccessPlanner;
import dev.skipline.planner.database.QueryContext;
import dev.skipline.planner.database.QueryStatistics;
import dev.skipline.planner.database.TableQuery;
import dev.skipline.storage.part.Part;
import dev.skipline.storage.part.Table;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The rows that joins read from small tables, by query and immutable parts. A hit returns the same
 * vectors, with which the optimizer finds their sorted keys, dictionaries and digests. Thread-safe.
 */
public final class JoinInputCache {
  /** An entry also keeps those prepared forms alive. */
  private static final int BYTES_PER_VECTOR_BYTE = 3;

  /** Listing the parts of a larger table would be slow, and its loads soon outdate an entry. */
  private static final long MAX_TABLE_CHUNKS = 2048;

  /** A larger input has only forms of a few bits per row. */
  private static final double LARGE_BYTES_PER_VECTOR_BYTE = 1.25;

  /** One input may take this fraction of the cache. */
  private static final int MAX_SHARE_DIVISOR = 2;

  private final long capacityBytes;

  private final Cache<ResultCache.Key, Batch> entries;

  /** The reads in progress, for which other queries wait. */
  private final Map<ResultCache.Key, CompletableFuture<Boolean>> reads = new ConcurrentHashMap<>();

  public JoinInputCache(long capacityBytes) {
    this.capacityBytes = capacityBytes;
    entries =
        Caffeine.newBuilder()
            .maximumWeight(capacityBytes)
            .executor(Runnable::run)
            .weigher(JoinInputCache::weighEntry)
            .build();
  }

  private static int weighEntry(ResultCache.Key key, Batch rows) {
    double byteCount =
        rows.estimateBytes()
            * (rows.rowCount() > JoinPolicy.MAX_TABLE_ROWS
                ? LARGE_BYTES_PER_VECTOR_BYTE
                : BYTES_PER_VECTOR_BYTE);
    return Ints.saturatedCast((long) byteCount + 8L * key.partIds().size());
  }

  /** Returns the size up to which an input from {@code table} is worth reading for the cache. */
  public long getMaxInputBytes(Table table, QueryContext context) {
    return context.isCacheEnabled()
            && table.getParts(Projection.BASE_ID).getChunkCount() <= MAX_TABLE_CHUNKS
        ? Math.min(capacityBytes / MAX_SHARE_DIVISOR, SpillPolicy.MAX_OPERATOR_BYTES)
        : 0;
  }

  /**
   * Returns the cached rows of {@code query}, or else those of {@code reader}. Null stands for too
   * many rows.
   */
  public @Nullable Batch readThrough(
      TableQuery query, QueryContext context, Supplier<@Nullable Batch> reader) {
    if (getMaxInputBytes(query.table(), context) == 0) {
      return reader.get();
    }
    var key =
        new ResultCache.Key(
            ResultCache.createFinalPlan(new Filter.Residual(query.predicate()), query),
            query.table().getParts(Projection.BASE_ID).streamParts().map(Part::getId).toList());
    CompletableFuture<Boolean> ownRead = new CompletableFuture<>();
    try {
      Batch rows = entries.getIfPresent(key);
      CompletableFuture<Boolean> otherRead = rows == null ? reads.putIfAbsent(key, ownRead) : null;
      if (otherRead != null) {
        context.awaitResult(otherRead);
        rows = entries.getIfPresent(key);
      }
      if (rows != null) {
        context.getStatistics().addCount(QueryStatistics.Counter.CACHE_HITS, 1);
        AccessPlanner.recordTableSize(query.table(), context);
        return rows;
      }
      rows = reader.get();
      // The result cache serves a smaller input as quickly.
      if (rows != null && rows.rowCount() > JoinPolicy.MAX_LISTED_KEYS) {
        entries.put(key, rows);
      }
      return rows;
    } finally {
      reads.remove(key, ownRead);
      ownRead.complete(true);
    }
  }
}
