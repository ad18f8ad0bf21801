package dev.skipline.catalog.maintenance;

import com.google.common.cache.CacheBuilder;
import com.google.common.cache.CacheLoader;
import com.google.common.cache.LoadingCache;
import com.google.common.util.concurrent.AtomicLongMap;
import dev.skipline.catalog.state.CatalogState;
import dev.skipline.catalog.state.Commit;
import dev.skipline.catalog.state.LoadExpiry;
import dev.skipline.catalog.state.LoadOrigin;
import dev.skipline.catalog.state.LoadRecord;
import dev.skipline.catalog.state.LoadedFiles;
import dev.skipline.catalog.state.OverwriteHistory;
import dev.skipline.catalog.state.Removal;
import dev.skipline.core.error.SqlException;
import dev.skipline.core.error.SqlState;
import dev.skipline.core.schema.SchemaChange;
import dev.skipline.storage.part.Table;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Bounds the records of loads. They identify retries, so the catalog discards only those of expired
 * loads, and only at a limit. Thread-safe.
 */
final class LoadRecordLimits {
  /** With the definitions and the parts, a snapshot must fit a message of 1 GiB. */
  private static final long MAX_TOTAL_BYTES = 640 << 20;

  /** An expiry frees this fraction of a table's limit beyond what one request needs. */
  private static final int EXPIRY_DIVISOR = 16;

  // Estimates of encoded sizes.
  private static final int RECORD_BYTES = 320;
  private static final int NUMBER_BYTES = 8;
  private static final int OVERWRITE_BYTES = 48;

  /** The heap size of an entry of {@link OverwriteHistory#deletedRowCounts}. */
  private static final int DELETED_COUNT_BYTES = 48;

  /** By identity, since a state shares the loads of unchanged tables with its predecessor. */
  private final LoadingCache<Map<String, LoadRecord>, Long> tableSizes =
      CacheBuilder.newBuilder()
          .weakKeys()
          .build(CacheLoader.from(loads -> estimateBytes(loads.values())));

  private final LoadingCache<List<LoadRecord>, Long> removalSizes =
      CacheBuilder.newBuilder().weakKeys().build(CacheLoader.from(LoadRecordLimits::estimateBytes));

  /** By table ID, the records of the requests that are being committed. */
  private final AtomicLongMap<Long> reservedBytes = AtomicLongMap.create();

  private final long maxTotalBytes;

  /** Less than the total, so that the loads of one table cannot stop those of all others. */
  private final long maxTableBytes;

  LoadRecordLimits(long availableBytes) {
    maxTotalBytes = Math.min(MAX_TOTAL_BYTES, availableBytes);
    maxTableBytes = maxTotalBytes / 4 * 3;
  }

  /** Counts the new records of one request until it is closed. */
  final class Reservation implements AutoCloseable {
    private final Map<Long, Long> bytesByTable = new HashMap<>();

    /** Returns whether they fit {@code state}, which is read after them. */
    boolean fitsState(CatalogState state) {
      if (bytesByTable.isEmpty()) {
        return true;
      }
      Map<Long, Long> sizes = computeTableSizes(state);
      return bytesByTable.keySet().stream()
              .allMatch(id -> sizes.getOrDefault(id, 0L) <= maxTableBytes)
          && sumSizes(sizes) <= maxTotalBytes;
    }

    /** Returns a change that makes room for them, or null if no load has expired {@code today}. */
    SchemaChange.@Nullable ExpireLoadRecords planExpiry(CatalogState state, long today) {
      Map<Long, Long> sizes = computeTableSizes(state);
      long totalExcess = sumSizes(sizes) - maxTotalBytes;
      for (long tableId :
          sizes.keySet().stream()
              .sorted(Comparator.comparingLong(id -> -sizes.getOrDefault(id, 0L)))
              .toList()) {
        Table table = state.findTable(tableId);
        long excess = Math.max(totalExcess, sizes.getOrDefault(tableId, 0L) - maxTableBytes);
        if (table != null && table.schema().retentionDays() > 0 && excess > 0) {
          Integer lastDay =
              chooseLastDay(
                  state,
                  table,
                  today - table.schema().retentionDays(),
                  excess + maxTableBytes / EXPIRY_DIVISOR);
          if (lastDay != null) {
            return new SchemaChange.ExpireLoadRecords(tableId, lastDay);
          }
        }
      }
      return null;
    }

    @Override
    public void close() {
      if (!bytesByTable.isEmpty()) {
        bytesByTable.forEach((tableId, byteCount) -> reservedBytes.addAndGet(tableId, -byteCount));
        reservedBytes.removeAllZeros();
      }
    }
  }

  SqlException createLimitError() {
    return SqlException.of(
        SqlState.PROGRAM_LIMIT_EXCEEDED,
        "the catalog's records of loads and their files may take %d MiB for one table and %d MiB for all; purge removals, lower retention_days, drop a table, or give the catalog members a larger heap",
        maxTableBytes >> 20,
        maxTotalBytes >> 20);
  }

  /** Returns the bytes of the stored and the reserved records by table ID. */
  private Map<Long, Long> computeTableSizes(CatalogState state) {
    Map<Long, Long> sizes = new HashMap<>(reservedBytes.asMap());
    state
        .loads()
        .forEach(
            (tableId, loads) -> sizes.merge(tableId, tableSizes.getUnchecked(loads), Long::sum));
    for (Removal removal : state.retained().removals().values()) {
      sizes.merge(removal.schema().id(), removalSizes.getUnchecked(removal.loads()), Long::sum);
    }
    return sizes;
  }

  private static long sumSizes(Map<Long, Long> sizes) {
    return sizes.values().stream().mapToLong(Long::longValue).sum();
  }

  /**
   * Returns the first day before {@code firstKeptDay} whose expiry frees {@code byteCount}, or else
   * the last that frees anything; null if none does.
   */
  private static @Nullable Integer chooseLastDay(
      CatalogState state, Table table, long firstKeptDay, long byteCount) {
    LoadExpiry expiry = new LoadExpiry(state, table);
    Map<Integer, Long> freedBytesByDay = new TreeMap<>();
    for (LoadRecord load : state.getLoads(table.schema().id()).values()) {
      OptionalInt day = LoadExpiry.findExpiryDay(load);
      if (day.isPresent() && day.getAsInt() < firstKeptDay) {
        LoadRecord reduced = expiry.reduceRecord(load, day.getAsInt());
        long freedBytes =
            estimateBytes(List.of(load)) - (reduced == null ? 0 : estimateBytes(List.of(reduced)));
        if (freedBytes > 0) {
          freedBytesByDay.merge(day.getAsInt(), freedBytes, Long::sum);
        }
      }
    }
    Integer lastDay = null;
    long totalBytes = 0;
    for (Map.Entry<Integer, Long> day : freedBytesByDay.entrySet()) {
      if (totalBytes < byteCount) {
        lastDay = day.getKey();
        totalBytes += day.getValue();
      }
    }
    return lastDay;
  }

  Reservation reserveRecords(List<Commit> commits) {
    Reservation reservation = new Reservation();
    for (Commit commit : commits) {
      Commit.NewLoad load = commit.load();
      if (load != null) {
        long byteCount = estimateBytes(load.loadId(), load.digest(), load.origin(), load.files());
        reservation.bytesByTable.merge(commit.tableId(), byteCount, Long::sum);
        reservedBytes.addAndGet(commit.tableId(), byteCount);
      }
    }
    return reservation;
  }

  /**
   * Throws PROGRAM_LIMIT_EXCEEDED if {@code commit} is one restorable DELETE too many. Each adds a
   * count to every load that it changes, which a later DELETE merges once the removal has ended.
   */
  void checkDeletion(CatalogState state, Commit commit) {
    Commit.Deletion deletion = commit.deletion();
    if (deletion == null || !deletion.retainsRows()) {
      return;
    }
    long maxCount = maxTableBytes / DELETED_COUNT_BYTES - deletion.rowCountsByLoad().size();
    List<Map<Long, Long>> counts =
        state.getLoads(commit.tableId()).values().stream()
            .map(load -> load.getOverwrites().deletedRowCounts())
            .toList();
    if (counts.stream().mapToLong(Map::size).sum() > maxCount
        && counts.stream()
                .flatMap(byRemoval -> byRemoval.keySet().stream())
                .filter(state.retained().removals()::containsKey)
                .count()
            > maxCount) {
      throw SqlException.of(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          "the catalog's records of the restorable DELETE statements of a table may take %d MiB; purge some of its removals, or combine the statements",
          maxTableBytes >> 20);
    }
  }

  private static long estimateBytes(Collection<LoadRecord> loads) {
    long byteCount = 0;
    for (LoadRecord load : loads) {
      OverwriteHistory history = load.getOverwrites();
      long numberCount =
          (long) load.days().size()
              + load.rootNumbers().size()
              + history.reverted().size()
              + history.emptiedDays().size()
              + 2L * (history.deletedRowCounts().size() + load.expiredStrayDays().size());
      byteCount +=
          estimateBytes(load.loadId(), load.digest(), load.origin(), load.files())
              + NUMBER_BYTES * numberCount
              + (long) OVERWRITE_BYTES * (history.applied().size() + history.removedBy().size());
      for (String digest : load.supersededDigests()) {
        byteCount += digest.length();
      }
    }
    return byteCount;
  }

  private static long estimateBytes(
      String loadId, String digest, @Nullable LoadOrigin origin, @Nullable LoadedFiles files) {
    return (long) RECORD_BYTES
        + loadId.length()
        + digest.length()
        + (origin == null ? 0 : origin.packedFileNames().length())
        + (files == null ? 0 : files.countCharacters());
  }
}
