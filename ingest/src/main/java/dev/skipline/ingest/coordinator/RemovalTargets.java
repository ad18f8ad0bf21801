package dev.skipline.ingest.coordinator;

import dev.skipline.catalog.state.CatalogState;
import dev.skipline.catalog.state.LoadRecord;
import dev.skipline.catalog.state.RowConflicts;
import dev.skipline.core.error.SqlException;
import dev.skipline.core.error.SqlState;
import java.util.List;
import java.util.Objects;
import java.util.Set;

/**
 * The loads that a statement removes or replaces. Their IDs are resolved once, so that a delayed
 * statement cannot remove a later load with the same ID.
 *
 * @param loads the live loads that had {@code loadIds} when the statement began
 * @param loadVersion the load version at which {@code loads} were resolved
 */
record RemovalTargets(
    long tableId, List<String> loadIds, List<LoadRecord> loads, long loadVersion) {
  static RemovalTargets resolveIds(CatalogState state, long tableId, List<String> loadIds) {
    return new RemovalTargets(
        tableId,
        loadIds,
        loadIds.stream()
            .map(state.getLoads(tableId)::get)
            .filter(Objects::nonNull)
            .filter(load -> !load.removed())
            .toList(),
        state.loadVersion());
  }

  List<Long> listLoadNumbers() {
    return loads.stream().map(LoadRecord::loadNumber).toList();
  }

  /** Throws if one of {@code removedIds} has a live load in {@code state} that is no target. */
  void checkTargets(CatalogState state, List<String> removedIds) {
    checkTargets(state, removedIds, SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE);
  }

  void checkTargets(CatalogState state, List<String> removedIds, SqlState errorState) {
    Set<Long> loadNumbers = Set.copyOf(listLoadNumbers());
    for (LoadRecord load : resolveIds(state, tableId, removedIds).loads) {
      if (!loadNumbers.contains(load.loadNumber())
          || RowConflicts.hasNewRows(load, loadVersion, state)) {
        throw SqlException.of(
            errorState,
            "load \"%s\" was committed or restored after this statement began; repeat the statement to remove that load",
            load.loadId());
      }
    }
  }
}
