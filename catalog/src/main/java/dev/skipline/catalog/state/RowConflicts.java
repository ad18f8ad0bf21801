package dev.skipline.catalog.state;

import com.google.common.collect.Sets;
import dev.skipline.core.error.SqlException;
import dev.skipline.core.error.SqlState;
import dev.skipline.storage.part.Part;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.pcollections.TreePMap;

/**
 * Decides whether other transactions have changed the rows of a table since a snapshot, for brokers
 * and the catalog alike. Rows that appear date their load with a load version. Rows that leave or
 * return increment the table's row revision. Compaction does neither.
 */
public final class RowConflicts {
  /** From this feature level on, every restore dates the loads whose rows return. */
  public static final int FEATURE_LEVEL = 6;

  private RowConflicts() {}

  /**
   * Whether another transaction has added or restored rows of {@code load} after {@code
   * snapshotVersion}.
   *
   * @param state may include the transaction's own steps, which have the version after its own
   */
  public static boolean hasNewRows(
      long tableId, LoadRecord load, long snapshotVersion, CatalogState state) {
    long version = Math.max(load.loadVersion(), load.restoreVersion());
    // A temporary table has one writer, whose loads share their version with others' commits.
    return version > snapshotVersion
        && version <= state.loadVersion()
        && !state.getTable(tableId).schema().isTemporary();
  }

  /**
   * Throws if a live load that {@code isSelected} accepts {@linkplain #hasNewRows has new rows}.
   */
  public static void checkNoNewRows(
      CatalogState state, long tableId, long snapshotVersion, Predicate<LoadRecord> isSelected) {
    for (LoadRecord load : state.getLoads(tableId).values()) {
      if (!load.removed()
          && isSelected.test(load)
          && hasNewRows(tableId, load, snapshotVersion, state)) {
        throw SqlException.of(
            SqlState.SERIALIZATION_FAILURE,
            "load \"%s\" of table \"%s\" was restored or committed after this transaction copied the table or began to discard its rows",
            load.loadId(),
            state.getTable(tableId).schema().name());
      }
    }
  }

  /** Returns the sum of the {@linkplain CatalogState#getRowRevision revisions} of all days. */
  public static long computeRowRevision(CatalogState state, long tableId) {
    return state.rowRevisions().getOrDefault(tableId, TreePMap.empty()).values().stream()
        .mapToLong(Long::longValue)
        .sum();
  }

  /** Throws unless {@code check} holds in {@code committed}, which must include no step. */
  public static void checkRows(CatalogState committed, CatalogCommand.CheckRows check) {
    long tableId = check.tableId();
    String tableName = committed.getTable(tableId).schema().name();
    Long rowRevision = check.rowRevision();
    if (rowRevision != null && rowRevision != computeRowRevision(committed, tableId)) {
      throw SqlException.of(
          SqlState.SERIALIZATION_FAILURE,
          "rows of table \"%s\" were removed or restored after this transaction copied the table",
          tableName);
    }
    if (!check.toleratesNewLoads()) {
      checkNoNewRows(committed, tableId, check.loadVersion(), _ -> true);
    } else if (rowRevision == null && hasRestore(committed, tableId, check.loadVersion())) {
      throw SqlException.of(
          SqlState.SERIALIZATION_FAILURE,
          "a removal was restored during the erasure of table \"%s\"",
          tableName);
    }
  }

  private static boolean hasRestore(CatalogState committed, long tableId, long snapshotVersion) {
    return hasUndatedRestore(committed, tableId, snapshotVersion)
        || committed.getLoads(tableId).values().stream()
            .anyMatch(load -> load.restoreVersion() > snapshotVersion);
  }

  /**
   * Whether a restore below {@link #FEATURE_LEVEL} may have returned rows to the table after {@code
   * snapshotVersion}. Only the cluster's latest one is recorded, without its table.
   */
  public static boolean hasUndatedRestore(
      CatalogState committed, long tableId, long snapshotVersion) {
    return committed.erasures().restoreVersion() > snapshotVersion
        && computeRowRevision(committed, tableId) > 0;
  }

  /**
   * Returns what stands in for {@code check} below {@link #FEATURE_LEVEL}, once it has held in
   * {@code committed}. It is null for an erasure, whose own command detects later restores.
   */
  public static CatalogCommand.@Nullable CheckTable createLegacyCheck(
      CatalogState committed, CatalogCommand.CheckRows check) {
    if (check.toleratesNewLoads() && check.rowRevision() == null) {
      return null;
    }
    var table = committed.getTable(check.tableId());
    return new CatalogCommand.CheckTable(
        check.tableId(),
        table.schema().epoch(),
        committed.loadVersion(),
        check.rowRevision() == null ? null : TransactionRules.countRows(table));
  }

  /** Dates the loads that stay live while {@code restoration} returns some of their rows. */
  static void recordRestore(StateEditor editor, Restoration restoration) {
    int featureLevel = editor.previous.featureLevel();
    if (featureLevel >= FEATURE_LEVEL || restoration.joinsLiveRows()) {
      LoadEditor.updateLoads(
          editor,
          restoration.removal().schema().id(),
          Sets.intersection(
              Part.collectLoadNumbers(restoration.listSources()), restoration.loadNumbers()),
          load -> load.markRestored(editor.loadVersion, load.rootNumbers()));
    }
    if (featureLevel >= Erasure.FEATURE_LEVEL && featureLevel < FEATURE_LEVEL) {
      editor.erasures =
          new ErasureLog(
              editor.erasures.erasures(),
              editor.erasures.brokers(),
              editor.previous.loadVersion() + 1);
    }
  }
}
