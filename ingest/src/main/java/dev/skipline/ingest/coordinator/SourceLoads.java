package dev.skipline.ingest.coordinator;

import dev.skipline.catalog.state.CatalogState;
import dev.skipline.catalog.state.LoadRecord;
import dev.skipline.catalog.state.LoadedFiles;
import dev.skipline.catalog.state.Removal;
import dev.skipline.catalog.state.UnrecordedErasures;
import dev.skipline.storage.part.Table;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The loads whose rows some INSERT ... SELECT or CREATE TABLE AS may have copied, directly or
 * through other tables. Such a copy may hold the rows of any of their files.
 *
 * @param copies the loads of those statements, which have read the same tables
 * @param hasAllTables whether every one of those tables is still live or restorable
 */
record SourceLoads(List<LoadRecord> copies, List<LoadRecord> sources, boolean hasAllTables) {
  /** Groups those of {@code loads} that have read tables. */
  static List<SourceLoads> findSources(CatalogState state, List<LoadRecord> loads) {
    Map<List<Long>, List<LoadRecord>> copiesByTableIds =
        loads.stream()
            .filter(load -> !load.listSourceTableIds().isEmpty())
            .collect(Collectors.groupingBy(LoadRecord::listSourceTableIds));
    return copiesByTableIds.values().stream().map(copies -> collectSources(state, copies)).toList();
  }

  private static SourceLoads collectSources(CatalogState state, List<LoadRecord> copies) {
    long lastVersion = copies.stream().mapToLong(LoadRecord::loadVersion).max().orElseThrow();
    Deque<Long> pendingIds = new ArrayDeque<>(copies.getFirst().listSourceTableIds());
    Set<Long> visitedIds = new HashSet<>(pendingIds);
    List<LoadRecord> sources = new ArrayList<>();
    boolean hasAllTables = true;
    while (!pendingIds.isEmpty()) {
      List<LoadRecord> loads = findLoads(state, pendingIds.remove());
      if (loads == null) {
        hasAllTables = false;
        continue;
      }
      for (LoadRecord load : loads) {
        // The record of an ID has the version of only its latest load.
        if (load.loadVersion() <= lastVersion || !load.supersededDigests().isEmpty()) {
          sources.add(load);
          load.listSourceTableIds().stream().filter(visitedIds::add).forEach(pendingIds::add);
        }
      }
    }
    return new SourceLoads(copies, sources, hasAllTables);
  }

  /**
   * Returns whether a source of {@code copy} is older than its table, which may thus have taken
   * that source's place. A later table is a staging table.
   */
  static boolean hasOlderSource(LoadRecord copy, long tableId) {
    return copy.listSourceTableIds().stream().anyMatch(sourceId -> sourceId < tableId);
  }

  /** Returns whether each file of the sources has an entry in {@link #sources}. */
  boolean isComplete() {
    return hasAllTables
        && sources.stream().noneMatch(load -> load.getCoverage() == LoadedFiles.Coverage.PARTIAL);
  }

  /** Returns the unexpired load records of a live or restorable table, or null if it is gone. */
  static @Nullable List<LoadRecord> findLoads(CatalogState state, long tableId) {
    List<LoadRecord> loads = findAllLoads(state, tableId);
    return loads == null
        ? null
        : addSupersededCopies(loads.stream().filter(load -> !load.hasExpiredFiles()).toList());
  }

  /**
   * Returns {@code loads} and their {@linkplain LoadRecord#describeSupersededCopies predecessors}.
   */
  static List<LoadRecord> addSupersededCopies(List<LoadRecord> loads) {
    return Stream.concat(
            loads.stream(),
            loads.stream().flatMap(load -> Stream.ofNullable(load.describeSupersededCopies())))
        .toList();
  }

  private static @Nullable List<LoadRecord> findAllLoads(CatalogState state, long tableId) {
    Table table = state.findTable(tableId);
    if (table != null) {
      return UnrecordedErasures.listLoads(state, table);
    }
    return state.retained().removals().values().stream()
        .filter(removal ->
            removal.kind() == Removal.Kind.DROP_TABLE && removal.schema().id() == tableId)
        .map(Removal::loads)
        .findFirst()
        .orElse(null);
  }

  /** Returns the matches of a new load's files in {@link #sources}. */
  List<FileMatcher.Match> findMatches(FileMatcher matcher) {
    return sources.stream().flatMap(load -> matcher.findMatches(load).stream()).toList();
  }
}
