package dev.skipline.catalog.state;

import dev.skipline.core.error.SqlException;
import dev.skipline.core.error.SqlState;
import dev.skipline.core.expression.Expressions;
import dev.skipline.core.schema.Column;
import dev.skipline.core.schema.LearnedProjection;
import dev.skipline.core.schema.LearnedProjection.Mode;
import dev.skipline.core.schema.Literals;
import dev.skipline.core.schema.Projection;
import dev.skipline.core.schema.SchemaChange;
import dev.skipline.core.schema.TableSchema;
import dev.skipline.storage.part.Part;
import dev.skipline.storage.part.Table;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;

/**
 * Changes learned projections and their settings, and discards what other changes make invalid. It
 * touches no schema epoch and no load version, so it fails no write of a client.
 */
final class LearningEditor {
  private final StateEditor editor;

  LearningEditor(StateEditor editor) {
    this.editor = editor;
  }

  void changeSetting(SchemaChange.SetLearning change) {
    editor.learning = editor.learning.withValue(change.field(), change.value());
    if (!editor.learning.isEnabled()) {
      // A session takes a change that stores a temporary table for one of that table alone.
      editor.tables.values().stream()
          .filter(table -> !table.learnedProjections().isEmpty())
          .forEach(this::putTable);
    }
  }

  void createProjection(SchemaChange.CreateLearnedProjection change) {
    Table table = editor.getTable(change.tableId());
    LearnedProjection learned = change.learned();
    if (!isValid(learned.projection(), table.schema(), table.schema())) {
      throw SqlException.of(
          SqlState.SERIALIZATION_FAILURE,
          "the columns of table \"%s\" have changed",
          table.schema().name());
    }
    int id = editor.allocateProjectionId();
    List<LearnedProjection> projections = new ArrayList<>(table.learnedProjections());
    projections.add(assignId(learned, id));
    putTable(table.withLearnedProjections(projections));
  }

  static LearnedProjection assignId(LearnedProjection learned, int id) {
    return learned.withProjection(learned.projection().copyWith(id, "learned_" + id, true));
  }

  void alterProjection(SchemaChange.AlterLearnedProjection change) {
    updateProjection(
        change.tableId(),
        change.projectionId(),
        learned -> learned.withMode(change.mode(), change.buildError()));
  }

  void extendProjection(SchemaChange.ExtendLearnedProjection change) {
    updateProjection(
        change.tableId(),
        change.projectionId(),
        learned -> learned.withDayCount(change.dayCount()));
  }

  private void updateProjection(
      long tableId, int projectionId, UnaryOperator<LearnedProjection> update) {
    Table table = editor.getTable(tableId);
    LearnedProjection learned = table.findLearnedProjection(projectionId);
    if (learned == null) {
      throw SqlException.of(
          SqlState.UNDEFINED_OBJECT,
          "table \"%s\" has no learned rollup or index with ID %d",
          table.schema().name(),
          projectionId);
    }
    List<LearnedProjection> projections = new ArrayList<>(table.learnedProjections());
    projections.set(projections.indexOf(learned), update.apply(learned));
    putTable(table.withLearnedProjections(projections));
  }

  void dropProjection(SchemaChange.DropLearnedProjection change) {
    putTable(
        dropProjections(
            editor.getTable(change.tableId()),
            learned ->
                learned.id() == change.projectionId() && learned.mode() == change.expectedMode()));
  }

  /** Drops the learned rollups whose definitions have a constant of a query, in any mode. */
  void dropRollupsWithLiterals() {
    for (Table table : editor.tables.values()) {
      editor.putTable(
          dropProjections(
              table,
              learned ->
                  learned.projection() instanceof Projection.Rollup rollup
                      && Literals.hasLiteral(rollup.keys(), rollup.aggregates())));
    }
  }

  /** Stores {@code table} without the projections and parts that the modes and settings forbid. */
  private void putTable(Table table) {
    Table changed =
        dropProjections(
            table, learned -> !editor.learning.isEnabled() && learned.mode() == Mode.AUTOMATIC);
    for (LearnedProjection learned : changed.learnedProjections()) {
      if (!acceptsParts(learned)) {
        changed = editor.releaseParts(changed, learned.id());
      }
    }
    editor.putTable(changed);
  }

  boolean acceptsParts(LearnedProjection learned) {
    return editor.learning.isEnabled() && !learned.isBanned();
  }

  /** Returns {@code table} without the projections whose columns differ from {@code oldSchema}. */
  Table dropInvalidProjections(Table table, TableSchema oldSchema) {
    return table.learnedProjections().isEmpty() || table.schema().equals(oldSchema)
        ? table
        : dropProjections(
            table, learned -> !isValid(learned.projection(), oldSchema, table.schema()));
  }

  private static boolean isValid(Projection projection, TableSchema oldSchema, TableSchema schema) {
    return switch (projection) {
      case Projection.Rollup rollup ->
          schema.hasColumns(Expressions.collectColumns(rollup.keys(), rollup.aggregates()));
      case Projection.Index index -> {
        Set<Integer> columnIds = oldSchema.collectStoredColumnIds(index);
        yield oldSchema.listLocatorColumnIds().equals(schema.listLocatorColumnIds())
            && schema.columns().stream()
                .map(Column::id)
                .toList()
                .containsAll(index.collectColumnIds())
            && schema.hasColumns(
                oldSchema.columns().stream()
                    .filter(column -> columnIds.contains(column.id()))
                    .map(Column::toReference)
                    .toList());
      }
    };
  }

  private Table dropProjections(Table table, Predicate<LearnedProjection> isDropped) {
    Table changed = table;
    for (LearnedProjection learned : table.learnedProjections()) {
      if (isDropped.test(learned)) {
        changed = editor.releaseParts(changed, learned.id());
      }
    }
    return changed.withLearnedProjections(
        table.learnedProjections().stream().filter(isDropped.negate()).toList());
  }

  /** Releases the learned parts of {@code days}, unless the table has been dropped. */
  void discardDays(long tableId, Set<Integer> days) {
    for (Table table : editor.tables.values()) {
      if (table.schema().id() == tableId && !table.learnedProjections().isEmpty()) {
        List<Part> parts = new ArrayList<>();
        for (LearnedProjection learned : table.learnedProjections()) {
          days.forEach(day -> parts.addAll(table.getParts(learned.id()).getDayParts(day)));
        }
        parts.forEach(editor::releasePart);
        editor.putTable(
            table.withParts(PartSets.replaceParts(table.partsByProjection(), parts, List.of())));
      }
    }
  }

  /** Releases the learned ones of the removed {@code parts}, and returns the others. */
  List<Part> releaseLearnedParts(long tableId, List<Part> parts) {
    Table table = editor.previous.findTable(tableId);
    Predicate<Part> isLearned = part -> table != null && table.isLearned(part.projectionId());
    parts.stream().filter(isLearned).forEach(editor::releasePart);
    return parts.stream().filter(isLearned.negate()).toList();
  }
}
