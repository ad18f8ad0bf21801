package dev.skipline.catalog.state;

import dev.skipline.core.schema.Projection;
import dev.skipline.core.schema.SchemaChange;
import dev.skipline.core.schema.TableSchema;
import java.util.ArrayList;
import java.util.List;

/** Passes each kind of schema change to its editor, which validates and applies it. */
final class SchemaEditor {
  private final StateEditor editor;

  SchemaEditor(StateEditor editor) {
    this.editor = editor;
  }

  void applyChange(SchemaChange change) {
    switch (change) {
      case SchemaChange.ChangeAll all -> all.changes().forEach(this::applyChange);
      case SchemaChange.AddColumn add -> AddColumnEditor.applyChange(editor, add);
      case SchemaChange.AlterProfile alter -> AlterProfileEditor.applyChange(editor, alter);
      case SchemaChange.AlterUser alter -> AlterUserEditor.applyChange(editor, alter);
      case SchemaChange.CreateProjection create ->
          CreateProjectionEditor.applyChange(editor, create);
      case SchemaChange.CreateTable create -> CreateTableEditor.applyChange(editor, create);
      case SchemaChange.CreateUser create -> CreateUserEditor.applyChange(editor, create);
      case SchemaChange.RevokeToken revoke -> RevokeTokenEditor.applyChange(editor, revoke);
      case SchemaChange.CreateWorkloadGroup create ->
          CreateWorkloadGroupEditor.applyChange(editor, create);
      case SchemaChange.DropProjection drop -> DropProjectionEditor.applyChange(editor, drop);
      case SchemaChange.DropTable drop -> DropTableEditor.applyChange(editor, drop);
      case SchemaChange.DropUser drop -> DropUserEditor.applyChange(editor, drop);
      case SchemaChange.DropWorkloadGroup drop -> DropWorkloadGroupEditor.applyChange(editor, drop);
      case SchemaChange.PurgeRemoval purge -> PurgeRemovalEditor.applyChange(editor, purge);
      case SchemaChange.RestoreTable restore -> RestoreTableEditor.applyChange(editor, restore);
      case SchemaChange.SetGracePeriod set -> SetGracePeriodEditor.applyChange(editor, set);
      case SchemaChange.SetRetention set -> SetRetentionEditor.applyChange(editor, set);
      case SchemaChange.SetWorkloadGroup set -> SetWorkloadGroupEditor.applyChange(editor, set);
      case SchemaChange.TruncateTable truncate -> TruncateTableEditor.applyChange(editor, truncate);
    }
  }

  /** Keeps the epoch: writers build a projection whether or not it is ready. */
  static TableSchema markReady(TableSchema schema, int projectionId) {
    List<Projection> projections = new ArrayList<>(schema.projections());
    projections.replaceAll(projection ->
        projection.id() == projectionId
            ? projection.copyWith(projectionId, projection.name(), true)
            : projection);
    return TableRules.replaceProjections(schema, schema.epoch(), projections);
  }
}
