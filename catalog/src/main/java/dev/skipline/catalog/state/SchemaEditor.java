package dev.skipline.catalog.state;

import dev.skipline.core.access.AccessChange;
import dev.skipline.core.schema.Namespace;
import dev.skipline.core.schema.Projection;
import dev.skipline.core.schema.SchemaChange;
import dev.skipline.core.schema.TableSchema;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** Passes each kind of schema change to its editor, which validates and applies it. */
final class SchemaEditor {
  private final StateEditor editor;

  SchemaEditor(StateEditor editor) {
    this.editor = editor;
  }

  void applyChange(SchemaChange change) {
    Set<String> rollupNames = new ViewGraph(editor).collectReadProjections();
    dispatchChange(change);
    // One change may drop a rollup and create its replacement, which the views then read.
    new ViewGraph(editor).checkSourcesRemain(rollupNames);
  }

  /**
   * Skips a change of access that has just left the same state unchanged. The log of an earlier
   * release may repeat one 100,000 times.
   */
  @SuppressWarnings("ReferenceEquality")
  private void dispatchChanges(List<SchemaChange> changes) {
    Set<SchemaChange> ineffectiveChanges = new HashSet<>();
    for (SchemaChange change : changes) {
      if (ineffectiveChanges.isEmpty() || !ineffectiveChanges.contains(change)) {
        Namespace namespace = editor.namespace;
        Object users = editor.users;
        Object tables = editor.tables;
        dispatchChange(change);
        if (change instanceof SchemaChange.ChangeAccess
            && namespace == editor.namespace
            && users == editor.users
            && tables == editor.tables) {
          ineffectiveChanges.add(change);
        } else if (!ineffectiveChanges.isEmpty()) {
          ineffectiveChanges = new HashSet<>();
        }
      }
    }
  }

  private void dispatchChange(SchemaChange change) {
    TrialLimits.checkTime();
    switch (change) {
      case SchemaChange.ChangeAll all -> dispatchChanges(all.changes());
      case SchemaChange.AddColumn add -> AddColumnEditor.applyChange(editor, add);
      case SchemaChange.AlterProfile alter -> AlterProfileEditor.applyChange(editor, alter);
      case SchemaChange.AlterUser alter -> AlterUserEditor.applyChange(editor, alter);
      case SchemaChange.BeginErasure begin -> new ErasureEditor(editor).beginErasure(begin);
      case SchemaChange.ChangeAccess(AccessChange access) -> dispatchAccessChange(access);
      case SchemaChange.CreateSchema create -> CreateSchemaEditor.applyChange(editor, create);
      case SchemaChange.DropSchemas drop -> DropSchemasEditor.applyChange(editor, drop);
      case SchemaChange.DefineView define -> DefineViewEditor.applyChange(editor, define);
      case SchemaChange.DropViews drop -> DropViewsEditor.applyChange(editor, drop);
      case SchemaChange.DropDependentViews drop -> DropViewsEditor.applyChange(editor, drop);
      case SchemaChange.CommentOnSchema comment -> CommentEditor.applyChange(editor, comment);
      case SchemaChange.CommentOnRelation comment -> CommentEditor.applyChange(editor, comment);
      case SchemaChange.RenameRelation rename -> RenameRelationEditor.applyChange(editor, rename);
      case SchemaChange.RenameColumn rename -> RenameColumnEditor.applyChange(editor, rename);
      case SchemaChange.DropColumn drop -> DropColumnEditor.applyChange(editor, drop);
      case SchemaChange.RestoreColumn restore -> RestoreColumnEditor.applyChange(editor, restore);
      case SchemaChange.WidenColumn widen -> WidenColumnEditor.applyChange(editor, widen);
      case SchemaChange.SetClusterColumns set -> SetClusterColumnsEditor.applyChange(editor, set);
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
      case SchemaChange.SetLearning set -> new LearningEditor(editor).changeSetting(set);
      case SchemaChange.CreateLearnedProjection create ->
          new LearningEditor(editor).createProjection(create);
      case SchemaChange.AlterLearnedProjection alter ->
          new LearningEditor(editor).alterProjection(alter);
      case SchemaChange.ExtendLearnedProjection extend ->
          new LearningEditor(editor).extendProjection(extend);
      case SchemaChange.DropLearnedProjection drop ->
          new LearningEditor(editor).dropProjection(drop);
      case SchemaChange.ExpireLoadRecords expire -> LoadExpiry.applyChange(editor, expire);
      case SchemaChange.PurgeRemoval purge -> PurgeRemovalEditor.applyChange(editor, purge);
      case SchemaChange.RestoreTable restore -> RestoreTableEditor.applyChange(editor, restore);
      case SchemaChange.SetGracePeriod set -> SetGracePeriodEditor.applyChange(editor, set);
      case SchemaChange.SetRetention set -> SetRetentionEditor.applyChange(editor, set);
      case SchemaChange.SetWorkloadGroup set -> SetWorkloadGroupEditor.applyChange(editor, set);
      case SchemaChange.TruncateTable truncate -> TruncateTableEditor.applyChange(editor, truncate);
    }
  }

  private void dispatchAccessChange(AccessChange change) {
    OwnerEditor owners = new OwnerEditor(editor);
    switch (change) {
      case AccessChange.ChangeGrants(var object, var clause) ->
          new GrantEditor(editor, clause).changeGrants(object);
      case AccessChange.ChangeDefaultGrants defaults ->
          new GrantEditor(editor, defaults.clause()).changeDefaults(defaults);
      case AccessChange.ChangeMembership membership ->
          new RoleEditor(editor).changeMembership(membership);
      case AccessChange.AlterRole alter -> new RoleEditor(editor).alterRole(alter);
      case AccessChange.SetOwner(var object, String owner) -> owners.setOwner(object, owner);
      case AccessChange.ReassignOwned reassign -> owners.reassignOwned(reassign);
      case AccessChange.DropOwned drop -> owners.dropOwned(drop);
      case AccessChange.CopySchemaAccess copy -> owners.copySchemaAccess(copy);
      case AccessChange.InitializeSchema initialize -> owners.initializeSchema(initialize);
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
