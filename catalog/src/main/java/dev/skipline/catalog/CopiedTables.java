package dev.skipline.catalog;

import dev.skipline.catalog.state.CatalogCommand;
import dev.skipline.catalog.state.CatalogState;
import dev.skipline.catalog.state.Commit;
import dev.skipline.catalog.state.LoadRecord;
import dev.skipline.catalog.state.RowConflicts;
import dev.skipline.catalog.state.TransactionConflictException;
import dev.skipline.catalog.state.TransactionRules;
import dev.skipline.core.error.SqlException;
import dev.skipline.storage.part.Table;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The tables whose rows a transaction has stored elsewhere. If it goes on to remove rows of one, it
 * is a <i>move</i>. A move would lose rows that its copy lacks, and would double or revive rows
 * that another transaction has moved or deleted meanwhile.
 *
 * <p>Every state here is a committed one, without the transaction's steps. Not thread-safe.
 */
final class CopiedTables {
  /** The first copy of a table, which read {@code snapshot} after {@code stepCount} steps. */
  private record Copy(int stepCount, CatalogState snapshot) {}

  private final Map<Long, Copy> copiesByTable = new HashMap<>();

  void recordCopy(long tableId, CatalogState snapshot, int stepCount) {
    Table table = snapshot.findTable(tableId);
    if (table != null && !table.schema().isTemporary()) {
      copiesByTable.putIfAbsent(tableId, new Copy(stepCount, snapshot));
    }
  }

  /** Forgets the copies that were made after {@code stepCount} or more steps. */
  void discardCopies(int stepCount) {
    copiesByTable.values().removeIf(copy -> copy.stepCount >= stepCount);
  }

  /**
   * Returns the precondition for removing rows of a table; null if that is no move. Throws if the
   * removal conflicts in {@code committed} already.
   *
   * @param isRemoved selects the loads that lose rows; null for all, including future ones
   */
  CatalogCommand.@Nullable CheckRows checkMove(
      CatalogState committed, long tableId, @Nullable Predicate<LoadRecord> isRemoved) {
    Copy copy = copiesByTable.get(tableId);
    if (copy == null) {
      Table table = copiesByTable.isEmpty() ? null : committed.findTable(tableId);
      if (table != null) {
        checkName(committed, committed.namespace().getLocalName(table.schema().name()), tableId);
      }
      return null;
    }
    long snapshotVersion = copy.snapshot.loadVersion();
    CatalogCommand.CheckRows check =
        new CatalogCommand.CheckRows(
            tableId,
            snapshotVersion,
            RowConflicts.computeRowRevision(copy.snapshot, tableId),
            isRemoved != null);
    try {
      RowConflicts.checkRows(committed, check);
      if (isRemoved != null) {
        RowConflicts.checkNoNewRows(committed, tableId, snapshotVersion, isRemoved);
      }
    } catch (SqlException rejection) {
      throw TransactionRules.convertRejection(rejection);
    }
    return check;
  }

  /** Like the other {@code checkMove}, for whatever {@code commit} removes. */
  CatalogCommand.@Nullable CheckRows checkMove(CatalogState committed, Commit commit) {
    Commit.Deletion deletion = commit.deletion();
    Commit.NewLoad newLoad = commit.load();
    // A load that replaces its own ID removes nothing if another transaction has done so.
    LoadRecord predecessor =
        newLoad == null ? null : committed.getLoads(commit.tableId()).get(newLoad.loadId());
    if (deletion == null
        && commit.overwrite() == null
        && commit.removedLoadIds().isEmpty()
        && (predecessor == null || !predecessor.removed())) {
      return null;
    }
    return checkMove(
        committed,
        commit.tableId(),
        load ->
            commit.removedLoadIds().contains(load.loadId())
                || (deletion != null && deletion.rowCountsByLoad().containsKey(load.loadNumber())));
  }

  /**
   * Throws if a copied table had {@code localName}, and another transaction has since made that
   * name mean the table {@code tableId}, or nothing if that is null. A missing name may be that of
   * the table's schema.
   */
  void checkName(CatalogState committed, String localName, @Nullable Long tableId) {
    copiesByTable.forEach((copiedId, copy) -> {
      CatalogState snapshot = copy.snapshot;
      String copiedName = snapshot.getTable(copiedId).schema().name();
      boolean hadName =
          snapshot.namespace().getLocalName(copiedName).equals(localName)
              || (tableId == null
                  && snapshot.namespace().getSchemaName(copiedName).equals(localName));
      if (hadName
          && (isRenamed(copiedId, snapshot, committed)
              || (tableId != null && isRenamed(tableId, snapshot, committed)))) {
        throw new TransactionConflictException(
            "table \"%s\" was dropped, renamed or replaced after this transaction copied it"
                .formatted(copiedName));
      }
    });
  }

  private static boolean isRenamed(long tableId, CatalogState before, CatalogState after) {
    return !Objects.equals(findName(before, tableId), findName(after, tableId));
  }

  private static @Nullable String findName(CatalogState state, long tableId) {
    Table table = state.findTable(tableId);
    return table == null ? null : table.schema().name();
  }
}
