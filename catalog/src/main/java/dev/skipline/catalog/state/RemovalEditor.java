package dev.skipline.catalog.state;

import com.google.common.collect.Sets;
import dev.skipline.core.schema.TableSchema;
import dev.skipline.storage.part.Part;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;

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
   * Takes over {@code parts}, whose replicas are assigned, after the load version has grown.
   *
   * @param successorNumbers the loads that take the place of {@code loads}
   */
  void addRemoval(
      Removal.Kind kind,
      TableSchema schema,
      List<LoadRecord> loads,
      List<Long> successorNumbers,
      List<Part> parts) {
    if (!successorNumbers.isEmpty()) {
      addSuccessors(loads.stream().map(LoadRecord::loadNumber).toList(), successorNumbers);
    }
    if (retainsRows()) {
      putRemoval(
          new Removal(
              editor.nextId++,
              kind,
              schema,
              editor.entry.timeMillis(),
              editor.loadVersion,
              loads,
              successorNumbers,
              List.of(),
              editor.retained.gracePeriodMillis()),
          parts);
    } else {
      parts.forEach(editor::releasePart);
      if (kind == Removal.Kind.DROP_TABLE) {
        purgeTable(schema.id());
      }
    }
  }

  /**
   * Ends a restored removal, unless some of its rows stay retained.
   *
   * @param retainedParts see {@link Commit#retainedParts}
   */
  void finishRestoration(Restoration restoration, List<Part> retainedParts) {
    Removal removal = restoration.removal();
    editor.retained = editor.retained.deleteRemoval(removal);
    linkDescendants(removal);
    restoration.mixedParts().forEach(editor::releasePart);
    restoration.discardedParts().forEach(editor::releasePart);
    List<Part> remaining = new ArrayList<>(restoration.remainingParts());
    if (removal.kind() == Removal.Kind.RETENTION) {
      retainedParts.forEach(editor::assignPart);
      remaining.addAll(retainedParts);
    }
    if (!remaining.isEmpty()) {
      putRemoval(removal, remaining);
    }
  }

  /**
   * Makes the loads of {@code restored} successors of the replaced loads that descend from them.
   * {@link #addSuccessors} does that only if the restore removes a live load.
   */
  private void linkDescendants(Removal restored) {
    if (!restored.listSuccessors(editor.previous).isEmpty()) {
      return;
    }
    for (Removal removal : editor.retained.removals().values()) {
      if (removal.kind() == Removal.Kind.REPLACEMENT
          && containsAnyLoad(removal, restored.successorNumbers())) {
        Set<Long> numbers = new TreeSet<>(removal.successorNumbers());
        restored.loads().forEach(load -> numbers.add(load.loadNumber()));
        editor.retained =
            editor.retained.putRemoval(
                removal.copyWith(List.copyOf(numbers), removal.parts(), removal.remainingMillis()));
      }
    }
  }

  /** Returns whether two removals had separate successors until one commit replaced both. */
  private boolean hasSeparateLineage(Removal first, Removal second) {
    Set<Long> firstNumbers = Set.copyOf(first.successorNumbers());
    Set<Long> secondNumbers = Set.copyOf(second.successorNumbers());
    return !containsAnyLoad(first, secondNumbers)
        && !containsAnyLoad(second, firstNumbers)
        && editor.retained.removals().values().stream()
            .anyMatch(removal ->
                containsAnyLoad(removal, Sets.difference(firstNumbers, secondNumbers))
                    && containsAnyLoad(removal, Sets.difference(secondNumbers, firstNumbers)));
  }

  private static boolean containsAnyLoad(Removal removal, Collection<Long> loadNumbers) {
    return removal.loads().stream().anyMatch(load -> loadNumbers.contains(load.loadNumber()));
  }

  /** Stores {@code removal} with {@code parts} as its parts. */
  private void putRemoval(Removal removal, List<Part> parts) {
    editor.retained =
        editor
            .retained
            .replaceParts(removal.schema().id(), List.of(), parts)
            .putRemoval(
                removal.copyWith(
                    removal.successorNumbers(),
                    parts.stream().map(PartReference::of).toList(),
                    removal.remainingMillis()));
  }

  /**
   * Makes the successors of {@code loadNumbers} successors of what those loads replaced. A load
   * that is replaced together with unrelated ones stays listed, so that a restore of them all does
   * not make the unrelated ones successors.
   */
  void addSuccessors(List<Long> loadNumbers, List<Long> successorNumbers) {
    Removal restored =
        editor.previous.retained().removals().values().stream()
            .filter(removal -> containsAnyLoad(removal, successorNumbers))
            .findFirst()
            .orElse(null);
    for (Removal removal : editor.retained.removals().values()) {
      Set<Long> numbers = new TreeSet<>(removal.successorNumbers());
      if (!Collections.disjoint(numbers, loadNumbers)
          && (restored == null || !hasSeparateLineage(removal, restored))) {
        if (numbers.containsAll(loadNumbers)) {
          loadNumbers.forEach(numbers::remove);
        }
        if (Collections.disjoint(numbers, successorNumbers)) {
          numbers.addAll(successorNumbers);
        }
        editor.retained =
            editor.retained.putRemoval(
                removal.copyWith(List.copyOf(numbers), removal.parts(), removal.remainingMillis()));
      }
    }
  }

  void ageRemovals(CatalogCommand.AgeRemovals command) {
    for (Removal removal : editor.retained.removals().headMap(command.endRemovalId()).values()) {
      long remainingMillis = removal.remainingMillis() - command.elapsedMillis();
      if (remainingMillis <= 0) {
        purgeRemoval(removal.id());
      } else if (editor.retained.removals().containsKey(removal.id())) {
        editor.retained =
            editor.retained.putRemoval(
                removal.copyWith(removal.successorNumbers(), removal.parts(), remainingMillis));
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
