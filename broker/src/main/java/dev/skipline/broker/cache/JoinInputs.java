package dev.skipline.broker.cache;

import dev.skipline.core.join.JoinPolicy;
import dev.skipline.core.schema.Projection;
import dev.skipline.core.vector.Batch;
import dev.skipline.engine.spill.SpillPolicy;
import dev.skipline.planner.access.AccessPlanner;
import dev.skipline.planner.database.QueryContext;
import dev.skipline.planner.database.TableQuery;
import dev.skipline.storage.part.Part;
import dev.skipline.storage.part.Table;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the rows that joins read from small tables in the result cache, as one batch. A hit returns
 * the same vectors, with which the optimizer finds their sorted keys, dictionaries and digests.
 */
public record JoinInputs(ResultCache cache) {
  /** An entry also keeps those prepared forms alive. */
  private static final int BYTES_PER_VECTOR_BYTE = 3;

  /** Listing the parts of a larger table would be slow, and its loads soon outdate an entry. */
  private static final long MAX_TABLE_CHUNKS = 2048;

  /** A larger input has only forms of a few bits per row. */
  private static final double LARGE_BYTES_PER_VECTOR_BYTE = 1.25;

  /** One input may take this fraction of the cache. */
  private static final int MAX_SHARE_DIVISOR = 6;

  private static long estimateRetainedBytes(Batch rows) {
    return (long)
        (rows.estimateBytes()
            * (rows.rowCount() > JoinPolicy.MAX_TABLE_ROWS
                ? LARGE_BYTES_PER_VECTOR_BYTE
                : BYTES_PER_VECTOR_BYTE));
  }

  /** Returns the size up to which an input from {@code table} is worth reading for the cache. */
  public long getMaxInputBytes(Table table, QueryContext context) {
    return context.isCacheEnabled()
            && table.getParts(Projection.BASE_ID).getChunkCount() <= MAX_TABLE_CHUNKS
        ? Math.min(cache.getCapacityBytes() / MAX_SHARE_DIVISOR, SpillPolicy.MAX_OPERATOR_BYTES)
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
            ResultCache.createJoinInputPlan(query),
            query.table().getParts(Projection.BASE_ID).streamParts().map(Part::getId).toList());
    ResultCache.Entry entry = cache.awaitEntry(key, context);
    try {
      List<Batch> cached = entry.isOwned() ? null : entry.awaitResult(context);
      if (cached != null) {
        AccessPlanner.recordTableSize(query.table(), context);
        return cached.getFirst();
      }
      Batch rows = reader.get();
      // The entry of its scan serves a smaller input as quickly.
      if (rows != null && entry.isOwned() && rows.rowCount() > JoinPolicy.MAX_LISTED_KEYS) {
        entry.publishResult(List.of(rows), estimateRetainedBytes(rows));
      }
      return rows;
    } finally {
      entry.abandon(context);
    }
  }
}
