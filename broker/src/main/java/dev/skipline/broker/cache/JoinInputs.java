package dev.skipline.broker.cache;

import com.google.common.hash.HashCode;
import com.google.common.hash.Hashing;
import dev.skipline.core.join.JoinPolicy;
import dev.skipline.core.join.LookupTable;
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

  /** One input may take this fraction of the cache. */
  private static final int MAX_SHARE_DIVISOR = 6;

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
    ResultCache.Entry entry =
        cache.awaitEntry(createKey(cache.createJoinInputPlan(query), query), context);
    try {
      List<Batch> cached = entry.isOwned() ? null : entry.awaitResult(context);
      if (cached != null) {
        AccessPlanner.recordTableSize(query.table(), context);
        return cached.getFirst();
      }
      Batch rows = reader.get();
      // The entry of its scan serves a smaller input as quickly.
      if (rows != null && entry.isOwned() && rows.rowCount() > JoinPolicy.MAX_LISTED_KEYS) {
        entry.publishResult(List.of(rows), BYTES_PER_VECTOR_BYTE * rows.estimateBytes(), context);
      }
      return rows;
    } finally {
      entry.abandon(context);
    }
  }

  /**
   * Returns the cached table of {@code query}, or else that of {@code builder}. Null stands for
   * rows that do not suit one, which is cached too.
   */
  public @Nullable LookupTable readLookupTable(
      TableQuery query,
      int keyIndex,
      QueryContext context,
      Supplier<@Nullable LookupTable> builder) {
    HashCode digest =
        Hashing.sha256()
            .newHasher()
            .putBytes(cache.createJoinInputPlan(query).digest().asBytes())
            .putInt(keyIndex)
            .hash();
    ResultCache.Entry entry =
        cache.awaitEntry(createKey(new ResultCache.Plan(digest), query), context);
    try {
      List<Batch> cached = entry.isOwned() ? null : entry.awaitResult(context);
      if (cached != null) {
        AccessPlanner.recordTableSize(query.table(), context);
        return cached.isEmpty() ? null : LookupTable.fromRow(cached.getFirst());
      }
      LookupTable table = builder.get();
      if (entry.isOwned()) {
        entry.publishResult(
            table == null ? List.of() : List.of(table.toRow()),
            table == null ? 0 : table.estimateBytes(),
            context);
      }
      return table;
    } finally {
      entry.abandon(context);
    }
  }

  private static ResultCache.Key createKey(ResultCache.Plan plan, TableQuery query) {
    return new ResultCache.Key(
        plan, query.table().getParts(Projection.BASE_ID).streamParts().map(Part::getId).toList());
  }
}
