package dev.skipline.broker.definition;

import dev.skipline.sql.SqlStatement;

/** ALTER TABLE. */
record AlterTableTask(SqlStatement.AlterTable statement) implements DefinitionTask {

  @Override
  public String getCommandTag() {
    return "ALTER TABLE";
  }

  @Override
  public PendingDefinition resolveChange(DefinitionContext context) {
    if (statement.ifExists() && context.processor().findRelation(statement.table()) == null) {
      return PendingDefinition.NONE;
    }
    return createActionTask(statement.action())
        .resolveChange(context.processor().getTable(statement.table()), context);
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
