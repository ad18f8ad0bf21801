package dev.skipline.catalog;

import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import dev.skipline.catalog.state.CatalogState;
import dev.skipline.catalog.state.LoadRecord;
import dev.skipline.catalog.state.TransactionRules;
import dev.skipline.core.error.SqlException;
import dev.skipline.core.error.SqlState;
import dev.skipline.core.schema.TableSchema;
import dev.skipline.storage.part.Part;
import dev.skipline.storage.part.PartSet;
import dev.skipline.storage.part.Table;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.pcollections.PSortedMap;

/**
 * The temporary tables of a session, as of its last commit. Their files belong to writes that stay
 * open, so the leader collects them when the session or its broker ends.
 *
 * @param loads by table ID, then load ID
 * @param writeIds the writes that have files in {@code tables}
 */
public record TemporaryTables(
    List<Table> tables, Map<Long, PSortedMap<String, LoadRecord>> loads, Set<Long> writeIds) {
  /** Limits the size of one replica of a session's temporary tables. */
  private static final long MAX_BYTES = Long.getLong("skipline.maxTemporaryBytes", 1 << 30);

  private static final int MAX_COMPRESSION_RATIO = 16;

  /** Each catalog read of the broker renews every open write. */
  private static final int MAX_WRITE_COUNT = 1000;

  static final TemporaryTables EMPTY = new TemporaryTables(List.of(), Map.of(), Set.of());

  /** Returns those that {@code state} has, or throws if they exceed a limit. */
  static TemporaryTables extractTables(CatalogState state) {
    List<Table> tables =
        state.tables().values().stream().filter(table -> table.schema().isTemporary()).toList();
    List<Part> parts =
        tables.stream()
            .flatMap(table -> table.partsByProjection().values().stream())
            .flatMap(PartSet::streamParts)
            .toList();
    Set<Long> writeIds =
        parts.stream()
            .flatMap(part -> Stream.of(part.getWriteId(), part.getId().writeId()))
            .collect(Collectors.toSet());
    if (CatalogState.countBytes(parts) > MAX_BYTES || writeIds.size() > MAX_WRITE_COUNT) {
      throw createQuotaError();
    }
    return new TemporaryTables(
        tables,
        Maps.toMap(Lists.transform(tables, table -> table.schema().id()), state::getLoads),
        writeIds);
  }

  /** Bounds the runs of a load into {@code table}, whose stored size is known only at its end. */
  public static void checkInputSize(TableSchema table, long byteCount) {
    if (table.isTemporary() && byteCount > MAX_COMPRESSION_RATIO * MAX_BYTES) {
      throw createQuotaError();
    }
  }

  private static SqlException createQuotaError() {
    return SqlException.of(
        SqlState.CONFIGURATION_LIMIT_EXCEEDED,
        "the temporary tables of a session may have %d MiB in %d loads; drop or truncate one",
        MAX_BYTES >> 20,
        MAX_WRITE_COUNT);
  }

  /**
   * Whether the leader has closed one of the writes, because the broker did not renew it, or a
   * restored backup has the ID of one of the tables.
   */
  boolean hasExpiredWrite(CatalogState state) {
    return !state.openWrites().keySet().containsAll(writeIds)
        || tables.stream().anyMatch(table -> state.findTable(table.schema().id()) != null);
  }

  CatalogState addToState(CatalogState state) {
    return tables.isEmpty() ? state : TransactionRules.addTables(state, tables, loads);
  }
}
