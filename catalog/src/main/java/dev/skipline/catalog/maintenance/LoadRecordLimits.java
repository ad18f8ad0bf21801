package dev.skipline.catalog.maintenance;

import com.google.common.cache.CacheBuilder;
import com.google.common.cache.CacheLoader;
import com.google.common.cache.LoadingCache;
import com.google.common.util.concurrent.AtomicLongMap;
import dev.skipline.catalog.state.CatalogState;
import dev.skipline.catalog.state.Commit;
import dev.skipline.catalog.state.LoadOrigin;
import dev.skipline.catalog.state.LoadRecord;
import dev.skipline.catalog.state.LoadedFiles;
import dev.skipline.catalog.state.OverwriteHistory;
import dev.skipline.catalog.state.Removal;
import dev.skipline.core.error.SqlException;
import dev.skipline.core.error.SqlState;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Bounds the records of loads. The catalog keeps them as long as their table, since it could not
 * recognize the retry of a load that it had forgotten. Thread-safe.
 */
final class LoadRecordLimits {
  /** With the definitions and the parts, a snapshot must fit a message of 1 GiB. */
  private static final long MAX_TOTAL_BYTES = 640 << 20;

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

    /** Throws PROGRAM_LIMIT_EXCEEDED unless they fit {@code state}, which is read after them. */
    void checkFits(CatalogState state) {
      if (bytesByTable.isEmpty()) {
        return;
      }
      Map<Long, Long> sizes = new HashMap<>(reservedBytes.asMap());
      state
          .loads()
          .forEach(
              (tableId, loads) -> sizes.merge(tableId, tableSizes.getUnchecked(loads), Long::sum));
      for (Removal removal : state.retained().removals().values()) {
        sizes.merge(removal.schema().id(), removalSizes.getUnchecked(removal.loads()), Long::sum);
      }
      if (bytesByTable.keySet().stream().anyMatch(id -> sizes.getOrDefault(id, 0L) > maxTableBytes)
          || sizes.values().stream().mapToLong(Long::longValue).sum() > maxTotalBytes) {
        throw SqlException.of(
            SqlState.PROGRAM_LIMIT_EXCEEDED,
            "the catalog's records of loads and their files may take %d MiB for one table and %d MiB for all; purge removals, drop a table, or give the catalog members a larger heap",
            maxTableBytes >> 20,
            maxTotalBytes >> 20);
      }
    }

    @Override
    public void close() {
      if (!bytesByTable.isEmpty()) {
        bytesByTable.forEach((tableId, byteCount) -> reservedBytes.addAndGet(tableId, -byteCount));
        reservedBytes.removeAllZeros();
      }
    }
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
        + (files == null ? 0 : files.entries().length() + files.supersededEntries().length());
  }
}
