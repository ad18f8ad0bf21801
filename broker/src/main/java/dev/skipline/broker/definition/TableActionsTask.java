package dev.skipline.broker.definition;

import dev.skipline.core.schema.Column;
import dev.skipline.core.schema.SchemaChange;
import dev.skipline.core.schema.TableSchema;
import dev.skipline.sql.SqlErrors;
import dev.skipline.sql.SqlLimits;
import dev.skipline.sql.SqlStatement;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Several actions of one ALTER TABLE, as one change. The catalog chooses the ID of a new column, so
 * no later action can name it.
 */
record TableActionsTask(List<SqlStatement.TableAction> actions) implements TableActionTask {
  @Override
  public PendingDefinition resolveChange(TableSchema table, DefinitionContext context) {
    context.checkSupportsNamespaces();
    List<SchemaChange> changes = new ArrayList<>();
    Set<String> addedNames = new HashSet<>();
    TableSchema remaining = table;
    for (SqlStatement.TableAction action : actions) {
      SqlStatement.TableAction resolved = action;
      if (action instanceof SqlStatement.AddColumn(boolean ifNotExists, var column)) {
        boolean exists =
            Column.findByName(remaining.columns(), column.name()) != null
                || !addedNames.add(column.name());
        if (exists && ifNotExists) {
          continue;
        }
        resolved = new SqlStatement.AddColumn(false, column);
      } else if (action instanceof SqlStatement.DropLoad
          || action instanceof SqlStatement.DiscardLostFiles) {
        throw SqlErrors.createUnsupportedError(
            "DROP LOAD or DISCARD LOST FILES with another action");
      }
      PendingDefinition pending =
          AlterTableTask.createActionTask(resolved).resolveChange(remaining, context);
      if (!pending.equals(PendingDefinition.NONE)) {
        changes.add(((PendingChange) pending).change());
      }
      if (action instanceof SqlStatement.DropColumn drop) {
        remaining =
            remaining.copyWith(
                copy -> copy.columns.removeIf(column -> column.name().equals(drop.name())));
      }
    }
    SqlLimits.checkCount(
        (long) remaining.columns().size() + addedNames.size(),
        SqlLimits.MAX_COLUMNS,
        "columns in a table");
    return context.prepareChanges(changes);
  }
}
