package dev.skipline.ingest.coordinator;

import com.google.common.base.Splitter;
import com.google.common.collect.Iterables;
import dev.skipline.catalog.state.CatalogState;
import dev.skipline.catalog.state.LoadDigests;
import dev.skipline.catalog.state.LoadExpiry;
import dev.skipline.catalog.state.LoadOrigin;
import dev.skipline.catalog.state.LoadRecord;
import dev.skipline.catalog.state.LoadedFiles;
import dev.skipline.catalog.state.SourceSummary;
import dev.skipline.core.schema.Projection;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Writes and searches the {@link SourceSummary} of a copy. Its keys must never change. */
final class SourceSummaries {
  private static final int KEY_LENGTH = 12;

  // The length of each list is proportional to the copy, so that frequent small queries of a large
  // table do not fill the catalog.
  private static final int MIN_LIST_LENGTH = 512;
  private static final int MIN_LIST_LENGTH_OF_FIRST_LOAD = 16 << 10;
  private static final int MAX_LIST_LENGTH = 512 << 10;
  private static final int ROWS_PER_CHARACTER = 256;

  private final BoundedList loadKeys;
  private final BoundedList entries;
  private final BoundedList deletedEntries;
  private final LongSummaryStatistics times = new LongSummaryStatistics();
  private boolean changesTimes;

  /** Distinct items of one length, or null once some are unknown or there are too many. */
  private static final class BoundedList {
    private final int itemLength;
    private final long maxItemCount;
    private @Nullable Set<String> items = new LinkedHashSet<>();

    BoundedList(int itemLength, long maxLength) {
      this.itemLength = itemLength;
      maxItemCount = maxLength / itemLength;
    }

    void addItems(@Nullable String concatenatedItems) {
      if (items == null || concatenatedItems == null) {
        items = null;
        return;
      }
      Iterables.addAll(items, splitItems(concatenatedItems, itemLength));
      if (items.size() > maxItemCount) {
        items = null;
      }
    }

    @Nullable String joinItems() {
      return items == null ? null : String.join("", items);
    }
  }

  private SourceSummaries(long maxKeyListLength, long maxListLength) {
    loadKeys = new BoundedList(KEY_LENGTH, maxKeyListLength);
    entries = new BoundedList(LoadedFiles.ENTRY_LENGTH, maxListLength);
    deletedEntries = new BoundedList(LoadedFiles.ENTRY_LENGTH, maxListLength);
  }

  /**
   * Returns the summary for a load of {@code rowCount} rows into the table {@code tableId}.
   *
   * @param loadNumbersByTable the loads that had rows in each source when it was read
   * @param changesTimes whether a query has computed the event times instead of copying them
   */
  static SourceSummary summarizeSources(
      CatalogState state,
      long tableId,
      Map<Long, Set<Long>> loadNumbersByTable,
      boolean changesTimes,
      @Nullable LoadOrigin origin,
      long rowCount) {
    long minLength =
        state.getLoads(tableId).isEmpty() ? MIN_LIST_LENGTH_OF_FIRST_LOAD : MIN_LIST_LENGTH;
    long maxLength = Math.min(MAX_LIST_LENGTH, minLength + rowCount / ROWS_PER_CHARACTER);
    Set<Long> newSourceIds = findNewSources(state, tableId, loadNumbersByTable.keySet());
    // Such a copy may take the place of its source, and a table has one per source at most.
    boolean listsAllIds =
        newSourceIds.stream()
            .map(state::findTable)
            .anyMatch(source ->
                source != null
                    && 2 * rowCount >= source.getParts(Projection.BASE_ID).getRowCount());
    SourceSummaries summary =
        new SourceSummaries(listsAllIds ? MAX_LIST_LENGTH : maxLength, maxLength);
    summary.changesTimes = changesTimes;
    List<Integer> expiredDays = null;
    for (long sourceId : newSourceIds) {
      expiredDays =
          SourceSummary.mergeDays(
              expiredDays, LoadExpiry.findExpiredDays(state.getLoads(sourceId)));
    }
    summary.addTimes(origin);
    boolean isSelective = false;
    for (Map.Entry<Long, Set<Long>> source : loadNumbersByTable.entrySet()) {
      long sourceId = source.getKey();
      List<LoadRecord> loads = SourceLoads.findLoads(state, sourceId);
      if (loads == null) {
        return SourceSummary.UNKNOWN;
      }
      List<LoadRecord> readLoads =
          loads.stream().filter(load -> source.getValue().contains(load.loadNumber())).toList();
      // A load that was replaced since is among the superseded content of its ID.
      boolean hasAllLoads = readLoads.size() == source.getValue().size();
      (hasAllLoads ? readLoads : loads).forEach(load -> summary.addEntries(load, !hasAllLoads));
      loads.forEach(load -> summary.addHistory(load, sourceId, sourceId == tableId));
      long sourceRowCount =
          readLoads.stream().mapToLong(load -> load.rowCount() - load.countDeletedRows()).sum();
      isSelective |=
          !hasAllLoads
              || (readLoads.size() > 1 && rowCount < sourceRowCount)
              || readLoads.stream()
                  .map(LoadRecord::findSourceSummary)
                  .anyMatch(inner -> inner != null && inner.isSelective());
    }
    boolean hasTimes = summary.times.getCount() > 0;
    return new SourceSummary(
        summary.loadKeys.joinItems(),
        summary.entries.joinItems(),
        summary.deletedEntries.joinItems(),
        hasTimes ? summary.times.getMin() : null,
        hasTimes ? summary.times.getMax() : null,
        isSelective,
        summary.changesTimes,
        expiredDays);
  }

  /** Returns those of {@code sourceIds} from which the table has never received a row. */
  private static Set<Long> findNewSources(CatalogState state, long tableId, Set<Long> sourceIds) {
    Set<Long> newIds = new HashSet<>(sourceIds);
    newIds.remove(tableId);
    state.getLoads(tableId).values().stream()
        .filter(load -> load.rowCount() > 0)
        .forEach(load -> load.listSourceTableIds().forEach(newIds::remove));
    return newIds;
  }

  private void addEntries(LoadRecord load, boolean includesSuperseded) {
    LoadedFiles files = load.files();
    entries.addItems(findOwnEntries(load));
    if (includesSuperseded && files != null) {
      entries.addItems(files.supersededEntries());
    }
    SourceSummary sources = load.findSourceSummary();
    if (sources != null) {
      entries.addItems(sources.entries());
      changesTimes |= sources.changesTimes();
    }
  }

  private static @Nullable String findOwnEntries(LoadRecord load) {
    LoadedFiles files = load.files();
    return load.getCoverage() == LoadedFiles.Coverage.PARTIAL
        ? null
        : files == null ? "" : files.entries();
  }

  /**
   * @param isInSameTable whether the copy's table has {@code load}, which then shows its own
   *     deleted rows
   */
  private void addHistory(LoadRecord load, long sourceId, boolean isInSameTable) {
    LoadedFiles files = load.files();
    listNames(load).forEach(name -> loadKeys.addItems(computeKey(name)));
    addTimes(load.origin());
    SourceSummary sources = load.findSourceSummary();
    if (sources != null) {
      // The unknown IDs of a staging table restrict neither the source nor its copy.
      if (sources.loadKeys() != null || SourceLoads.hasOlderSource(load, sourceId)) {
        loadKeys.addItems(sources.loadKeys());
      }
      addTimes(sources.firstTime(), sources.lastTime());
    }
    if (isInSameTable) {
      return;
    }
    if (load.hasDeletedRows()) {
      deletedEntries.addItems(findOwnEntries(load));
    }
    if (load.supersedesDeletedRows() && files != null) {
      deletedEntries.addItems(files.supersededEntries());
    }
    if (sources != null) {
      deletedEntries.addItems(load.hasDeletedRows() ? sources.entries() : sources.deletedEntries());
    }
  }

  private void addTimes(@Nullable LoadOrigin origin) {
    if (origin != null) {
      addTimes(origin.firstTime(), origin.lastTime());
    }
  }

  private void addTimes(@Nullable Long firstTime, @Nullable Long lastTime) {
    Stream.of(firstTime, lastTime).filter(Objects::nonNull).forEach(times::accept);
  }

  /** Returns those of {@code loads} that hold rows of a table with the load {@code loadId}. */
  static List<LoadRecord> findCopiesOfLoad(
      CatalogState state, List<LoadRecord> loads, String loadId) {
    return findCopies(state, loads, formatLoadName(loadId));
  }

  /** Like {@link #findCopiesOfLoad}, for the overwrite with {@code digest}. */
  static List<LoadRecord> findCopiesOfOverwrite(
      CatalogState state, List<LoadRecord> loads, String digest) {
    return findCopies(state, loads, formatOverwriteName(digest));
  }

  private static List<LoadRecord> findCopies(
      CatalogState state, List<LoadRecord> loads, String name) {
    String key = computeKey(name);
    List<LoadRecord> copies = new ArrayList<>();
    List<LoadRecord> unlistedCopies = new ArrayList<>();
    for (LoadRecord load : loads) {
      SourceSummary summary = load.findSourceSummary();
      if (summary == null || load.removed() || load.rowCount() == 0) {
        continue;
      }
      if (summary.loadKeys() == null) {
        unlistedCopies.add(load);
      } else if (hasKey(summary, key)) {
        copies.add(load);
      }
    }
    for (SourceLoads sources : SourceLoads.findSources(state, unlistedCopies)) {
      if (sources.sources().stream()
          .anyMatch(
              load -> listNames(load).contains(name) || hasKey(load.findSourceSummary(), key))) {
        copies.addAll(sources.copies());
      }
    }
    return copies;
  }

  /**
   * Returns those of {@code loads} that hold rows of a table whose load IDs are no longer known,
   * because that table is gone and no copy has listed them.
   */
  static List<LoadRecord> findCopiesOfUnknownIds(CatalogState state, List<LoadRecord> loads) {
    Map<Long, Boolean> resultsByTable = new HashMap<>();
    return loads.stream().filter(load -> hasUnknownIds(state, load, resultsByTable)).toList();
  }

  private static boolean hasUnknownIds(
      CatalogState state, LoadRecord copy, Map<Long, Boolean> resultsByTable) {
    SourceSummary summary = copy.findSourceSummary();
    if (summary == null || summary.loadKeys() != null || copy.removed() || copy.rowCount() == 0) {
      return false;
    }
    for (long sourceId : copy.listSourceTableIds()) {
      // The first value ends a cycle of copies.
      if (resultsByTable.putIfAbsent(sourceId, false) == null) {
        List<LoadRecord> loads = SourceLoads.findLoads(state, sourceId);
        resultsByTable.put(
            sourceId,
            loads == null
                || loads.stream()
                    .anyMatch(load ->
                        SourceLoads.hasOlderSource(load, sourceId)
                            && hasUnknownIds(state, load, resultsByTable)));
      }
      if (resultsByTable.getOrDefault(sourceId, false)) {
        return true;
      }
    }
    return false;
  }

  private static boolean hasKey(@Nullable SourceSummary summary, String key) {
    String keys = summary == null ? null : summary.loadKeys();
    return keys != null && Iterables.contains(splitItems(keys, KEY_LENGTH), key);
  }

  private static Iterable<String> splitItems(String concatenatedItems, int itemLength) {
    return Splitter.fixedLength(itemLength).omitEmptyStrings().split(concatenatedItems);
  }

  private static List<String> listNames(LoadRecord load) {
    return load.getOverwrites().applied().isEmpty()
        ? List.of(formatLoadName(load.loadId()))
        : List.of(formatLoadName(load.loadId()), formatOverwriteName(load.digest()));
  }

  private static String formatLoadName(String loadId) {
    return "load " + loadId;
  }

  private static String formatOverwriteName(String digest) {
    return "overwrite " + LoadDigests.computeContentDigest(digest);
  }

  private static String computeKey(String name) {
    return DigestingStream.hashStrings(List.of(name)).substring(0, KEY_LENGTH);
  }
}
