package dev.skipline.catalog.state;

import dev.skipline.core.error.SqlException;
import dev.skipline.core.error.SqlState;
import dev.skipline.core.schema.LearnedProjection;
import dev.skipline.core.schema.Projection;
import dev.skipline.core.schema.SchemaChange;
import dev.skipline.storage.part.Part;
import dev.skipline.storage.part.Table;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;

/**
 * Changes learned projections and their settings. No change touches a schema epoch or a load
 * version.
 */
final class LearningEditor {
  private final StateEditor editor;

  LearningEditor(StateEditor editor) {
    this.editor = editor;
  }

  void changeSetting(SchemaChange.SetLearning change) {
    editor.learning = editor.learning.withValue(change.field(), change.value());
    if (!editor.learning.isEnabled()) {
      for (Table table : editor.tables.values()) {
        editor.putTable(
            dropProjections(table, learned -> learned.mode() != LearnedProjection.Mode.BANNED));
      }
    }
  }

  void createProjection(SchemaChange.CreateLearnedProjection change) {
    if (!editor.learning.isEnabled()) {
      throw new SqlException(SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE, "learning is off");
    }
    Table table = editor.getTable(change.tableId());
    LearnedProjection learned = change.learned();
    TableEditor.checkColumnsExist(table.schema(), learned.projection());
    int id = editor.nextProjectionId++;
    String name = "learned_" + id;
    Projection projection =
        switch (learned.projection()) {
          case Projection.Rollup rollup ->
              new Projection.Rollup(
                  id,
                  name,
                  true,
                  rollup.keys(),
                  rollup.aggregates(),
                  rollup.definition(),
                  rollup.timeZone(),
                  rollup.semanticsFingerprint());
          case Projection.Index index ->
              new Projection.Index(id, name, true, index.keyColumnIds(), index.includedColumnIds());
        };
    List<LearnedProjection> projections = new ArrayList<>(table.learnedProjections());
    projections.add(new LearnedProjection(projection, learned.dayCount(), learned.mode(), null));
    editor.putTable(table.withLearnedProjections(projections));
  }

  void alterProjection(SchemaChange.AlterLearnedProjection change) {
    Table table = editor.getTable(change.tableId());
    LearnedProjection learned = table.findLearnedProjection(change.projectionId());
    if (learned == null) {
      throw SqlException.of(
          SqlState.UNDEFINED_OBJECT,
          "table \"%s\" has no learned projection with ID %d",
          table.schema().name(),
          change.projectionId());
    }
    List<LearnedProjection> projections = new ArrayList<>(table.learnedProjections());
    projections.set(
        projections.indexOf(learned),
        new LearnedProjection(
            learned.projection(), learned.dayCount(), change.mode(), change.buildError()));
    if (change.mode() == LearnedProjection.Mode.BANNED) {
      table = editor.releaseParts(table, change.projectionId());
    } else if (!editor.learning.isEnabled()) {
      projections.removeIf(other -> other.projection().id() == change.projectionId());
    }
    editor.putTable(table.withLearnedProjections(projections));
  }

  void extendProjection(SchemaChange.ExtendLearnedProjection change) {
    Table table = editor.getTable(change.tableId());
    editor.putTable(
        table.withLearnedProjections(
            table.learnedProjections().stream()
                .map(learned ->
                    learned.projection().id() == change.projectionId()
                        ? new LearnedProjection(
                            learned.projection(),
                            Math.max(learned.dayCount(), change.dayCount()),
                            learned.mode(),
                            learned.buildError())
                        : learned)
                .toList()));
  }

  void dropProjection(SchemaChange.DropLearnedProjection change) {
    editor.putTable(
        dropProjections(
            editor.getTable(change.tableId()),
            learned ->
                learned.projection().id() == change.projectionId()
                    && learned.mode() == change.expectedMode()));
  }

  /** Returns {@code table} without the selected learned projections, whose files it releases. */
  Table dropProjections(Table table, Predicate<LearnedProjection> isDropped) {
    Table changed = table;
    for (LearnedProjection learned : table.learnedProjections()) {
      changed =
          isDropped.test(learned)
              ? editor.releaseParts(changed, learned.projection().id())
              : changed;
    }
    return changed.withLearnedProjections(
        table.learnedProjections().stream().filter(isDropped.negate()).toList());
  }

  /** Returns {@code table} without the learned parts of {@code days}, whose files it releases. */
  Table releaseDays(Table table, Set<Integer> days) {
    List<Part> parts = new ArrayList<>();
    for (LearnedProjection learned : table.learnedProjections()) {
      days.forEach(day -> parts.addAll(table.getParts(learned.projection().id()).getDayParts(day)));
    }
    parts.forEach(editor::releasePart);
    return table.withParts(PartSets.replaceParts(table.partsByProjection(), parts, List.of()));
  }
}
