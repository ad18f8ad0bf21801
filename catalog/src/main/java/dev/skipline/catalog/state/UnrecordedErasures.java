package dev.skipline.catalog.state;

import dev.skipline.storage.part.Table;
import java.util.List;

/**
 * Erasures from below {@link LoadRecord#FEATURE_LEVEL}. No load record shows which rows they have
 * seen, so each counts as if it were repeated now on the loads that preceded it.
 */
public final class UnrecordedErasures {
  private UnrecordedErasures() {}

  /** Returns the load records of {@code table} after its unrecorded erasures in {@code state}. */
  public static List<LoadRecord> listLoads(CatalogState state, Table table) {
    long lastErasureId =
        state.erasures().erasures().stream()
            .filter(erasure ->
                erasure.tableId() == table.schema().id() && erasure.isInLoadRecords() == null)
            .mapToLong(Erasure::id)
            .max()
            .orElse(0);
    return state.getLoads(table.schema().id()).values().stream()
        .map(load ->
            load.loadNumber() < lastErasureId
                ? load.recordErasure(table)
                : load.rootNumbers().stream().anyMatch(root -> root < lastErasureId)
                    ? load.recordSupersededErasure()
                    : load)
        .toList();
  }
}
