package dev.skipline.catalog.state;

import dev.skipline.core.schema.TableSchema;
import dev.skipline.storage.part.Part;
import java.util.ArrayList;
import java.util.List;

/** Creates, ages and purges the removals of the {@link RetainedPartSet}. */
final class RemovalEditor {
  private final StateEditor editor;

  RemovalEditor(StateEditor editor) {
    this.editor = editor;
  }

  /** Whether rows that this entry removes get a grace period. */
  boolean retainsRows() {
    return editor.entry.hasRulesVersion(1) && editor.retained.gracePeriodMillis() > 0;
  }

  /**
   * Takes over {@code removedParts}, whose replicas are assigned, after the load version has grown.
   * Returns the removal's ID, or 0 without a grace period.
   */
  long addRemoval(
      Removal.Kind kind, TableSchema schema, List<LoadRecord> loads, List<Part> removedParts) {
    List<Part> parts = new LearningEditor(editor).releaseLearnedParts(schema.id(), removedParts);
    long removalId = 0;
    if (retainsRows()) {
      removalId = editor.nextId++;
      putRemoval(
          new Removal(
              removalId,
              kind,
              schema,
              editor.entry.timeMillis(),
              editor.loadVersion,
              loads,
              parts.stream().map(PartReference::of).toList(),
              editor.retained.gracePeriodMillis()),
          parts);
    } else {
      parts.forEach(editor::releasePart);
      if (kind == Removal.Kind.DROP_TABLE) {
        purgeTable(schema.id());
      }
    }
    return removalId;
  }

  /**
   * Ends a restored removal, unless some of its rows stay retained.
   *
   * @param retainedParts see {@link Commit#retainedParts}
   */
  void finishRestoration(Restoration restoration, List<Part> retainedParts) {
    RowConflicts.recordRestore(editor, restoration);
    Removal removal = restoration.removal();
    editor.retained = editor.retained.deleteRemoval(removal);
    restoration.mixedParts().forEach(editor::releasePart);
    restoration.discardedParts().forEach(editor::releasePart);
    List<Part> remaining = new ArrayList<>(restoration.remainingParts());
    if (removal.kind().keepsLoads()) {
      retainedParts.forEach(editor::assignPart);
      remaining.addAll(retainedParts);
    }
    if (!remaining.isEmpty()) {
      putRemoval(
          removal.copyWith(
              remaining.stream().map(PartReference::of).toList(), removal.remainingMillis()),
          remaining);
    }
  }

  /** Stores {@code removal} and the {@code parts} that it references. */
  private void putRemoval(Removal removal, List<Part> parts) {
    editor.retained =
        editor.retained.replaceParts(removal.schema().id(), List.of(), parts).putRemoval(removal);
  }

  void ageRemovals(CatalogCommand.AgeRemovals command) {
    for (Removal removal : editor.retained.removals().headMap(command.endRemovalId()).values()) {
      long remainingMillis = removal.remainingMillis() - command.elapsedMillis();
      if (remainingMillis <= 0) {
        purgeRemoval(removal.id());
      } else if (editor.retained.removals().containsKey(removal.id())) {
        editor.retained =
            editor.retained.putRemoval(removal.copyWith(removal.parts(), remainingMillis));
      }
    }
  }

  /** Releases the files of a removal, unless it was purged with its table. */
  void purgeRemoval(long removalId) {
    Removal removal = editor.retained.removals().get(removalId);
    if (removal != null) {
      editor.retained.listParts(removal).forEach(editor::releasePart);
      editor.retained = editor.retained.deleteRemoval(removal);
      if (removal.kind() == Removal.Kind.DROP_TABLE) {
        purgeTable(removal.schema().id());
      } else if (removal.kind() == Removal.Kind.DROP_COLUMN) {
        ColumnRules.releaseDroppedColumns(editor, removal.schema().id());
      }
    }
  }

  /** Deletes what remains of a table that can no longer be restored. */
  private void purgeTable(long tableId) {
    editor.rowRevisions = editor.rowRevisions.minus(tableId);

    for (Removal removal : editor.retained.removals().values()) {
      if (removal.schema().id() == tableId) {
        purgeRemoval(removal.id());
      }
    }
  }
}
