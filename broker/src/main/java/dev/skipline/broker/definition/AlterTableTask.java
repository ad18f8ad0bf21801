package dev.skipline.broker.definition;

import dev.skipline.core.access.ObjectPrivilege;
import dev.skipline.core.access.Requirement;
import dev.skipline.core.schema.TableSchema;
import dev.skipline.sql.SqlStatement;

/** ALTER TABLE. */
record AlterTableTask(SqlStatement.AlterTable statement) implements DefinitionTask {

  @Override
  public String getCommandTag() {
    return "ALTER TABLE";
  }

  @Override
  public boolean checksRequirements() {
    return statement.action() instanceof SqlStatement.DropLoad
        || changesDefinition(statement.action());
  }

  @Override
  public PendingDefinition resolveChange(DefinitionContext context) {
    TableSchema table =
        new RelationFinder(context)
            .findTable(
                statement.table(),
                statement.ifExists(),
                statement.action() instanceof SqlStatement.DropLoad
                    ? object -> Requirement.of(object, ObjectPrivilege.DELETE)
                    : Requirement::ofOwnership);
    return table == null
        ? PendingDefinition.NONE
        : createActionTask(statement.action()).resolveChange(table, context);
  }

  private static boolean changesDefinition(SqlStatement.TableAction action) {
    return switch (action) {
      case SqlStatement.TableActions(var actions) ->
          actions.stream().allMatch(AlterTableTask::changesDefinition);
      case SqlStatement.AddColumn _,
          SqlStatement.AlterColumnType _,
          SqlStatement.DropColumn _,
          SqlStatement.SetOptions _ ->
          true;
      default -> false;
    };
  }

  static TableActionTask createActionTask(SqlStatement.TableAction action) {
    return switch (action) {
      case SqlStatement.AddColumn add -> new AddColumnTask(add);
      case SqlStatement.AlterLearnedProjection alter -> new AlterLearnedProjectionTask(alter);
      case SqlStatement.AlterColumnType alter -> new AlterColumnTypeTask(alter);
      case SqlStatement.DiscardLostFiles _ -> new DiscardLostFilesTask();
      case SqlStatement.DropColumn drop -> new DropColumnTask(drop);
      case SqlStatement.DropLoad drop -> new DropLoadTask(drop);
      case SqlStatement.SetOptions set -> new SetOptionsTask(set);
      case SqlStatement.TableActions(var actions) -> new TableActionsTask(actions);
    };
  }
}
